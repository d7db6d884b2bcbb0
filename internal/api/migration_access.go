package api

import (
	"cmp"
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/auth/accesspb"
)

// etcdAccessPollInterval is about the time for which a revocation on etcd has no effect on a member.
const etcdAccessPollInterval = time.Second

// etcdAccess holds users and roles of etcd that the store has not copied. That takes a snapshot, and a running revctl.
type etcdAccess struct {
	// read has no password hashes. merged is base, restricted to read and to the earlier reads since base was copied.
	read         *accesspb.State
	base, merged *auth.State
}

// getAccess returns the users and roles against which calls are checked. It returns the same pointer until they change.
func (s *service) getAccess() *auth.State {
	for {
		store, newer := s.Backend.GetStore(), s.etcdAccess.Load()
		copied := store.GetAccess()
		if newer == nil || !store.IsMigrating() || !copied.IsEnabled() || copied.GetMessage().Revision >= newer.read.Revision {
			return copied
		}
		if newer.base == copied {
			return newer.merged
		}
		s.etcdAccess.CompareAndSwap(newer, &etcdAccess{newer.read, copied, copied.RestrictTo(newer.read)})
	}
}

// pollEtcdAccess runs until stopping is closed. While etcd does not answer, the last result stays in force.
func (s *service) pollEtcdAccess(stopping <-chan struct{}) {
	for ticks := time.Tick(etcdAccessPollInterval); ; {
		select {
		case <-ticks:
		case <-stopping:
			return
		}
		if store := s.Backend.GetStore(); !store.IsMigrating() || !store.GetAccess().IsEnabled() {
			s.etcdAccess.Store(nil)
		} else if err := s.refreshEtcdAccess(); err != nil {
			s.Logger.Debug("cannot read the users and roles of etcd", "error", err)
		}
	}
}

func (s *service) refreshEtcdAccess() error {
	current, knownRevision := &pb.AuthStatusResponse{}, s.Backend.GetStore().GetAccess().GetMessage().Revision
	if last := s.etcdAccess.Load(); last != nil {
		knownRevision = max(knownRevision, last.read.Revision)
	}
	err := s.readFromEtcd(pb.Auth_AuthStatus_FullMethodName, &pb.AuthStatusRequest{}, current)
	if err != nil || current.AuthRevision <= knownRevision ||
		current.GetHeader().GetClusterId() != s.Backend.GetStore().GetMigration().ClusterID {
		return err
	}
	// A change during these reads raises the revision, so the next poll repeats them.
	users, roles := &pb.AuthUserListResponse{}, &pb.AuthRoleListResponse{}
	err = cmp.Or(s.readFromEtcd(pb.Auth_UserList_FullMethodName, &pb.AuthUserListRequest{}, users),
		s.readFromEtcd(pb.Auth_RoleList_FullMethodName, &pb.AuthRoleListRequest{}, roles))
	read := &accesspb.State{Revision: current.AuthRevision}
	for index := 0; index < len(users.Users) && err == nil; index++ {
		user, response := &accesspb.User{Name: []byte(users.Users[index])}, &pb.AuthUserGetResponse{}
		err = s.readFromEtcd(pb.Auth_UserGet_FullMethodName, &pb.AuthUserGetRequest{Name: users.Users[index]}, response)
		for _, role := range response.Roles {
			user.Roles = append(user.Roles, []byte(role))
		}
		read.Users = append(read.Users, user)
	}
	for index := 0; index < len(roles.Roles) && err == nil; index++ {
		role, response := &accesspb.Role{Name: []byte(roles.Roles[index])}, &pb.AuthRoleGetResponse{}
		err = s.readFromEtcd(pb.Auth_RoleGet_FullMethodName, &pb.AuthRoleGetRequest{Role: roles.Roles[index]}, response)
		for _, granted := range response.Perm {
			role.Permissions = append(role.Permissions, &accesspb.Permission{
				Type: int32(granted.PermType), Key: granted.Key, RangeEnd: granted.RangeEnd,
			})
		}
		read.Roles = append(read.Roles, role)
	}
	if err == nil {
		base := s.Backend.GetStore().GetAccess() // If a newer copy follows, getAccess replaces the result.
		s.etcdAccess.Store(&etcdAccess{read, base, s.getAccess().RestrictTo(read)})
	}
	return err
}

// readFromEtcd leaves response empty for a user or a role that has just been deleted.
func (s *service) readFromEtcd(method string, request any, response proto.Message) error {
	ctx, cancel := context.WithTimeout(context.Background(), s.RequestTimeout)
	defer cancel()
	encoded, err := s.Etcd.ForwardUnary(ctx, method, request, true, s.limiter.GetMaxResponseBytes())
	defer encoded.Free()
	if errors.Is(err, rpctypes.ErrGRPCUserNotFound) || errors.Is(err, rpctypes.ErrGRPCRoleNotFound) {
		return nil
	}
	return cmp.Or(err, proto.Unmarshal(encoded.Materialize(), response))
}
