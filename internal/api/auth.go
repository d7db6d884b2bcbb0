package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"runtime"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/auth/accesspb"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// errNoPasswordUser has etcd's code and text.
var errNoPasswordUser = grpcstatus.Error(codes.Unknown,
	"auth: authentication failed, password was given for no password user")

// authServer implements pb.AuthServer.
type authServer struct {
	pb.UnimplementedAuthServer
	*service
	hashers *passwordHashers
}

func newAuthServer(base *service) *authServer {
	return &authServer{service: base, hashers: newPasswordHashers(runtime.GOMAXPROCS(0))}
}

// registerService registers the service, with a handler of Authenticate that can return an encoded response.
func (s *authServer) registerService(server grpc.ServiceRegistrar) {
	description := pb.Auth_ServiceDesc
	replaceHandler(&description, pb.Auth_Authenticate_FullMethodName, s.handleAuthenticate)
	server.RegisterService(&description, s)
}

func (s *authServer) hashPassword(ctx context.Context, password string) (hash []byte, err error) {
	hash, err = s.hashers.hashPassword(ctx, password, s.BcryptCost)
	if errors.Is(err, bcrypt.ErrPasswordTooLong) {
		err = grpcstatus.Error(codes.Unknown, err.Error())
	}
	return hash, err
}

func (s *authServer) executeChange(ctx context.Context, change *accesspb.Change) (*pb.ResponseHeader, error) {
	if store := s.Backend.GetStore(); !store.GetClusterVersion().Has(clusterversion.AccessControl) {
		// Another member may have applied the version.
		err := s.prepareRead(ctx, false)
		if err != nil || !store.GetClusterVersion().Has(clusterversion.AccessControl) {
			return nil, cmp.Or(err, mvcc.ErrUsersUnavailable)
		}
	}
	change.Entropy = []byte(rand.Text())
	return executeCommand[pb.ResponseHeader](ctx, s.service, mvcc.EncodeAccessChange(change))
}

// readAccess is a linearizable read.
func (s *authServer) readAccess(ctx context.Context) (*auth.State, error) {
	err := s.prepareRead(ctx, false)
	return s.Backend.GetStore().GetAccess(), err
}

func (s *authServer) AuthEnable(ctx context.Context, _ *pb.AuthEnableRequest) (*pb.AuthEnableResponse, error) {
	if s.CheckPeerRestriction != nil && !s.Backend.GetStore().GetAccess().IsEnabled() {
		if err := s.CheckPeerRestriction(); err != nil {
			return nil, err
		}
	}
	header, err := s.executeChange(ctx, &accesspb.Change{Action: accesspb.Change_ENABLE})
	return &pb.AuthEnableResponse{Header: header}, err
}

func (s *authServer) AuthDisable(ctx context.Context, _ *pb.AuthDisableRequest) (*pb.AuthDisableResponse, error) {
	header, err := s.executeChange(ctx, &accesspb.Change{Action: accesspb.Change_DISABLE})
	if errors.Is(err, mvcc.ErrUsersUnavailable) {
		header, err = s.newHeader(), nil
	}
	return &pb.AuthDisableResponse{Header: header}, err
}

func (s *authServer) AuthStatus(ctx context.Context, _ *pb.AuthStatusRequest) (*pb.AuthStatusResponse, error) {
	access, err := s.readAccess(ctx)
	return &pb.AuthStatusResponse{
		Header: s.newHeader(), Enabled: access.IsEnabled(), AuthRevision: access.GetMessage().Revision,
	}, err
}

func (s *authServer) UserAdd(
	ctx context.Context,
	request *pb.AuthUserAddRequest,
) (_ *pb.AuthUserAddResponse, err error) {
	change := &accesspb.Change{
		Action: accesspb.Change_ADD_USER, User: []byte(request.Name), HasNoPassword: request.Options.GetNoPassword(),
	}
	if !change.HasNoPassword {
		if change.PasswordHash, err = s.hashPassword(ctx, request.Password); err != nil {
			return nil, err
		}
	}
	header, err := s.executeChange(ctx, change)
	return &pb.AuthUserAddResponse{Header: header}, err
}

func (s *authServer) UserChangePassword(
	ctx context.Context, request *pb.AuthUserChangePasswordRequest,
) (_ *pb.AuthUserChangePasswordResponse, err error) {
	change := &accesspb.Change{Action: accesspb.Change_CHANGE_PASSWORD, User: []byte(request.Name)}
	if request.Password != "" {
		change.PasswordHash, err = s.hashPassword(ctx, request.Password)
	} else if change.PasswordHash, err = base64.StdEncoding.DecodeString(request.HashedPassword); err != nil {
		err = errNoPasswordUser
	}
	if err != nil {
		return nil, err
	}
	header, err := s.executeChange(ctx, change)
	return &pb.AuthUserChangePasswordResponse{Header: header}, err
}

func (s *authServer) UserDelete(
	ctx context.Context, request *pb.AuthUserDeleteRequest,
) (*pb.AuthUserDeleteResponse, error) {
	header, err := s.executeChange(
		ctx,
		&accesspb.Change{Action: accesspb.Change_DELETE_USER, User: []byte(request.Name)},
	)
	return &pb.AuthUserDeleteResponse{Header: header}, err
}

func (s *authServer) UserGrantRole(
	ctx context.Context, request *pb.AuthUserGrantRoleRequest,
) (*pb.AuthUserGrantRoleResponse, error) {
	header, err := s.executeChange(ctx, &accesspb.Change{
		Action: accesspb.Change_GRANT_ROLE, User: []byte(request.User), Role: []byte(request.Role),
	})
	return &pb.AuthUserGrantRoleResponse{Header: header}, err
}

func (s *authServer) UserRevokeRole(
	ctx context.Context, request *pb.AuthUserRevokeRoleRequest,
) (*pb.AuthUserRevokeRoleResponse, error) {
	header, err := s.executeChange(ctx, &accesspb.Change{
		Action: accesspb.Change_REVOKE_ROLE, User: []byte(request.Name), Role: []byte(request.Role),
	})
	return &pb.AuthUserRevokeRoleResponse{Header: header}, err
}

func (s *authServer) UserGet(ctx context.Context, request *pb.AuthUserGetRequest) (*pb.AuthUserGetResponse, error) {
	access, err := s.readAccess(ctx)
	found := access.FindUser(request.Name)
	if err != nil || found == nil {
		return nil, cmp.Or(err, rpctypes.ErrGRPCUserNotFound)
	}
	response := &pb.AuthUserGetResponse{Header: s.newHeader()}
	for _, role := range found.Roles {
		response.Roles = append(response.Roles, string(role))
	}
	return response, nil
}

func (s *authServer) UserList(ctx context.Context, _ *pb.AuthUserListRequest) (*pb.AuthUserListResponse, error) {
	access, err := s.readAccess(ctx)
	return &pb.AuthUserListResponse{Header: s.newHeader(), Users: listNames(access.GetMessage().Users)}, err
}

func listNames[Element interface{ GetName() []byte }](elements []Element) (names []string) {
	for _, element := range elements {
		names = append(names, string(element.GetName()))
	}
	return names
}

func (s *authServer) RoleAdd(ctx context.Context, request *pb.AuthRoleAddRequest) (*pb.AuthRoleAddResponse, error) {
	header, err := s.executeChange(ctx, &accesspb.Change{Action: accesspb.Change_ADD_ROLE, Role: []byte(request.Name)})
	return &pb.AuthRoleAddResponse{Header: header}, err
}

func (s *authServer) RoleDelete(
	ctx context.Context, request *pb.AuthRoleDeleteRequest,
) (*pb.AuthRoleDeleteResponse, error) {
	header, err := s.executeChange(
		ctx,
		&accesspb.Change{Action: accesspb.Change_DELETE_ROLE, Role: []byte(request.Role)},
	)
	return &pb.AuthRoleDeleteResponse{Header: header}, err
}

func (s *authServer) RoleGrantPermission(
	ctx context.Context, request *pb.AuthRoleGrantPermissionRequest,
) (*pb.AuthRoleGrantPermissionResponse, error) {
	change := &accesspb.Change{Action: accesspb.Change_GRANT_PERMISSION, Role: []byte(request.Name)}
	if granted := request.Perm; granted != nil {
		change.Permission = &accesspb.Permission{
			Type:     int32(granted.PermType),
			Key:      granted.Key,
			RangeEnd: granted.RangeEnd,
		}
	}
	header, err := s.executeChange(ctx, change)
	return &pb.AuthRoleGrantPermissionResponse{Header: header}, err
}

func (s *authServer) RoleRevokePermission(
	ctx context.Context, request *pb.AuthRoleRevokePermissionRequest,
) (*pb.AuthRoleRevokePermissionResponse, error) {
	header, err := s.executeChange(ctx, &accesspb.Change{
		Action: accesspb.Change_REVOKE_PERMISSION, Role: []byte(request.Role),
		Permission: &accesspb.Permission{Key: request.Key, RangeEnd: request.RangeEnd},
	})
	return &pb.AuthRoleRevokePermissionResponse{Header: header}, err
}

func (s *authServer) RoleGet(ctx context.Context, request *pb.AuthRoleGetRequest) (*pb.AuthRoleGetResponse, error) {
	access, err := s.readAccess(ctx)
	found := access.FindRole(request.Role)
	if err != nil || found == nil {
		return nil, cmp.Or(err, rpctypes.ErrGRPCRoleNotFound)
	}
	response := &pb.AuthRoleGetResponse{Header: s.newHeader()}
	if request.Role == auth.RootRole {
		response.Perm = []*authpb.Permission{{PermType: authpb.Permission_READWRITE, RangeEnd: []byte{0}}}
		return response, nil
	}
	for _, granted := range found.Permissions {
		response.Perm = append(response.Perm, &authpb.Permission{
			PermType: authpb.Permission_Type(granted.Type), Key: granted.Key, RangeEnd: granted.RangeEnd,
		})
	}
	return response, nil
}

func (s *authServer) RoleList(ctx context.Context, _ *pb.AuthRoleListRequest) (*pb.AuthRoleListResponse, error) {
	access, err := s.readAccess(ctx)
	return &pb.AuthRoleListResponse{Header: s.newHeader(), Roles: listNames(access.GetMessage().Roles)}, err
}
