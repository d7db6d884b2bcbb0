package differential

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/voskar-cloud/revstore/internal/api/lockpb"
	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

const userPassword = "password"

var (
	userNames = []string{"root", "first", "second", "passwordless"}
	roleNames = []string{"root", "first", "second", "third"}
)

// callAuth sends request to the method of the Auth service that takes its type.
func (s *server) callAuth(request proto.Message) (response, error) {
	methods := pb.File_rpc_proto.Services().ByName("Auth").Methods()
	for index := range methods.Len() {
		if method := methods.Get(index); method.Input() == request.ProtoReflect().Descriptor() {
			return s.invokeMethod(method, request)
		}
	}
	panic(fmt.Sprintf("the Auth service has no method for %T", request))
}

func (s *server) invokeMethod(method protoreflect.MethodDescriptor, request proto.Message) (response, error) {
	outputType, err := protoregistry.GlobalTypes.FindMessageByName(method.Output().FullName())
	if err != nil {
		return nil, err
	}
	output := outputType.New().Interface().(response)
	return output, s.connection.Invoke(
		s.ctx,
		fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name()),
		request,
		output,
	)
}

// authComparison keeps the last token that each server has issued to each user.
type authComparison struct {
	*comparison
	tokens            map[*server]map[string]string
	anonymous         context.Context
	deniedCount       int
	allowedWriteCount int
}

func startAuthComparison(c *comparison) *authComparison {
	tokens := map[*server]map[string]string{c.etcd: {}, c.revstore: {}}
	return &authComparison{comparison: c, tokens: tokens, anonymous: c.etcd.ctx}
}

// selectUser makes later calls carry the token of user, if there is one.
func (c *authComparison) selectUser(user string) {
	for s, tokens := range c.tokens {
		if s.ctx = c.anonymous; tokens[user] != "" {
			s.ctx = metadata.AppendToOutgoingContext(s.ctx, rpctypes.TokenFieldNameGRPC, tokens[user])
		}
	}
}

func (c *authComparison) compareAuthCall(request proto.Message) {
	c.t.Helper()
	outcomes := map[*server]string{}
	for s, tokens := range c.tokens {
		message, err := s.callAuth(request)
		if issued, isToken := message.(*pb.AuthenticateResponse); isToken && err == nil {
			tokens[request.(*pb.AuthenticateRequest).Name], issued.Token = issued.Token, ""
		}
		outcomes[s] = formatOutcome(message, err)
	}
	require.Equal(c.t, outcomes[c.etcd], outcomes[c.revstore], "%T %v", request, request)
}

func (c *authComparison) drawName(names []string) string {
	if c.drawChance(3) {
		return ""
	}
	return names[c.IntN(len(names))]
}

// drawPermission has one range_end for each key, because etcd updates only the first permission that starts at a key.
func (c *authComparison) drawPermission() *authpb.Permission {
	ranges := [][2]string{{"a", "c"}, {"b", "d"}, {"c", "\x00"}, {"d", ""}, {"\x00", "a"}, {"e", "a"}, {"", ""}}
	keys := ranges[c.IntN(len(ranges))]
	return &authpb.Permission{
		PermType: authpb.Permission_Type(min(c.IntN(6), 2)),
		Key:      []byte(keys[0]),
		RangeEnd: []byte(keys[1]),
	}
}

func (c *authComparison) drawAuthRequest() proto.Message {
	user, role, permission := c.drawName(userNames), c.drawName(roleNames), c.drawPermission()
	growingRequests := []proto.Message{
		&pb.AuthUserAddRequest{
			Name:     user,
			Password: userPassword,
			Options:  &authpb.UserAddOptions{NoPassword: user == "passwordless"},
		},
		&pb.AuthRoleAddRequest{Name: role},
		&pb.AuthUserGrantRoleRequest{User: user, Role: c.drawName(roleNames[1:])},
		&pb.AuthRoleGrantPermissionRequest{Name: role, Perm: permission},
		&pb.AuthRoleGrantPermissionRequest{Name: c.drawName(roleNames), Perm: c.drawPermission()},
		&pb.AuthUserGrantRoleRequest{User: "root", Role: "root"},
		&pb.AuthEnableRequest{},
	}
	otherRequests := []proto.Message{
		&pb.AuthDisableRequest{},
		&pb.AuthUserDeleteRequest{Name: user},
		&pb.AuthUserChangePasswordRequest{Name: user, Password: userPassword},
		&pb.AuthUserRevokeRoleRequest{Name: user, Role: role},
		&pb.AuthRoleDeleteRequest{Role: role},
		&pb.AuthRoleRevokePermissionRequest{Role: role, Key: permission.Key, RangeEnd: permission.RangeEnd},
		&pb.AuthRoleGrantPermissionRequest{Name: role},
		&pb.AuthUserGetRequest{Name: cmp.Or(user, "absent")}, // etcd takes "" for the anonymous caller's own name.
		&pb.AuthRoleGetRequest{Role: role},
		&pb.AuthUserListRequest{},
		&pb.AuthRoleListRequest{},
	}
	if c.drawChance(60) {
		return growingRequests[c.IntN(len(growingRequests))]
	}
	return otherRequests[c.IntN(len(otherRequests))]
}

// drawValidRequest omits what etcd refuses as malformed before it checks permissions.
func (c *authComparison) drawValidRequest() proto.Message {
	for {
		var request proto.Message
		txn := &pb.TxnRequest{}
		switch c.IntN(5) {
		case 0:
			put := c.drawPut()
			request, txn.Success = put, []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}}
		case 1:
			deletion := c.drawDelete()
			request, txn.Success = deletion, []*pb.RequestOp{
				{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: deletion}},
			}
		case 2:
			read := c.drawRange()
			request, txn.Success = read, []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: read}}}
		case 3:
			txn = c.drawTxn(0)
			request = txn
		default:
			return c.drawLeaseRequest()
		}
		isEmpty := len(txn.Compare)+len(txn.Success)+len(txn.Failure) == 0
		if _, err := mvcc.EncodeTxn(txn); err == nil && !isEmpty && !hasInvertedRange(txn) {
			return request
		}
	}
}

// hasInvertedRange selects a request for which etcd's check depends on the shape of its tree of permissions.
func hasInvertedRange(request proto.Message) (isInverted bool) {
	_ = protorange.Range(request.ProtoReflect(), func(path protopath.Values) error {
		message, _ := path.Index(-1).Value.Interface().(protoreflect.Message)
		if message == nil {
			return nil
		}
		keys, hasRange := message.Interface().(interface {
			GetKey() []byte
			GetRangeEnd() []byte
		})
		isInverted = isInverted || hasRange && kv.ParseRange(keys.GetKey(), keys.GetRangeEnd()).IsEmpty()
		return nil
	})
	return isInverted
}

func (c *authComparison) runAuthStep() {
	user := c.drawName(userNames)
	switch choice := c.IntN(100); {
	case choice < 8:
		c.selectUser("")
		c.compareAuthCall(&pb.AuthenticateRequest{Name: user, Password: userPassword[c.IntN(8)/7:]})
		c.compareAuthCall(&pb.AuthStatusRequest{})
	case choice < 25:
		c.selectUser("")
		c.compareAuthCall(&pb.AuthenticateRequest{Name: "root", Password: userPassword})
		c.selectUser("root")
		c.compareAuthCall(c.drawAuthRequest())
	case choice < 35:
		c.selectUser(user)
		c.compareAuthCall(c.drawAuthRequest())
	default:
		c.selectUser(user)
		revision := c.revision
		isAllowed := c.compareCall(c.drawValidRequest())
		if !isAllowed {
			c.deniedCount++
		} else if c.revision > revision && user != "root" {
			c.allowedWriteCount++
		}
	}
}

func TestRandomRequestsWithAuthentication(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount/2; seed++ {
		memberCount, proxyCount := 1+2*int(seed%2), int(seed%3)
		t.Run(fmt.Sprintf("seed=%d,members=%d,proxies=%d", seed, memberCount, proxyCount), func(t *testing.T) {
			t.Parallel()
			c := startAuthComparison(startComparison(t, seed, memberCount, proxyCount, false))
			c.addProxyUser()
			for range *stepCount {
				c.runAuthStep()
			}
			require.Greater(t, min(c.deniedCount, c.allowedWriteCount), *stepCount/300)
		})
	}
}

// addProxyUser adds the user as which startServer runs proxies.
func (c *authComparison) addProxyUser() {
	c.compareAuthCall(&pb.AuthUserAddRequest{Name: auth.ProxyRole, Password: userPassword})
	c.compareAuthCall(&pb.AuthRoleAddRequest{Name: auth.ProxyRole})
	c.compareAuthCall(&pb.AuthUserGrantRoleRequest{User: auth.ProxyRole, Role: auth.ProxyRole})
}

func TestDenialsOfStreamsAdministrationAndGateway(t *testing.T) {
	compareWithAndWithoutProxy(t, func(base *comparison) {
		c := startAuthComparison(base)
		c.addProxyUser()
		for _, request := range []proto.Message{
			&pb.AuthUserAddRequest{Name: "root", Password: userPassword},
			&pb.AuthUserAddRequest{Name: "first", Password: userPassword},
			&pb.AuthUserAddRequest{Name: "second", Password: strings.Repeat("x", 73)},
			&pb.AuthUserChangePasswordRequest{Name: "first", HashedPassword: "not base64"},
			&pb.AuthUserGrantRoleRequest{User: "root", Role: "root"},
			&pb.AuthEnableRequest{},
			&pb.AuthenticateRequest{Name: "first", Password: userPassword},
		} {
			c.compareAuthCall(request)
		}
		for _, user := range []string{"", "first", "invalid"} {
			c.tokens[c.etcd]["invalid"], c.tokens[c.revstore]["invalid"] = "abc.1", "abc.1"
			c.selectUser(user)
			c.compareScript(func(t *testing.T, s *server, outcomes *transcript) {
				runDeniedCalls(t, s, outcomes)
				*outcomes = append(*outcomes, s.postJSON(t, "/v3/kv/range", `{"key": "YQ=="}`, c.tokens[s][user]))
			})
		}
	})
}

func runDeniedCalls(t *testing.T, s *server, outcomes *transcript) {
	maintenance := pb.File_rpc_proto.Services().ByName("Maintenance").Methods()
	for _, name := range []protoreflect.Name{"Alarm", "Defragment", "Hash", "HashKV", "MoveLeader", "Downgrade"} {
		outcomes.addOutcome(s.invokeMethod(maintenance.ByName(name), &pb.StatusRequest{})) // It has no fields.
	}
	members := pb.NewClusterClient(s.connection)
	outcomes.addOutcome(members.MemberRemove(s.ctx, &pb.MemberRemoveRequest{ID: 1}))
	_, listErr := members.MemberList(s.ctx, &pb.MemberListRequest{})
	_, statusErr := s.Status(s.ctx, &pb.StatusRequest{})
	*outcomes = append(*outcomes, fmt.Sprint(listErr, statusErr))
	outcomes.addOutcome(s.Compact(s.ctx, &pb.CompactionRequest{Revision: 1}))
	outcomes.addOutcome(s.readRangeStream(&pb.RangeRequest{Key: []byte("a")}))
	outcomes.addOutcome(
		lockpb.NewLockClient(s.connection).Lock(s.ctx, &lockpb.LockRequest{Name: []byte("m"), Lease: 1}),
	)
	backup, err := s.Snapshot(s.ctx, &pb.SnapshotRequest{})
	require.NoError(t, err)
	outcomes.addOutcome(backup.Recv())
	watch, err := pb.NewWatchClient(s.connection).Watch(s.ctx)
	require.NoError(t, err)
	create := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("a")}}
	require.NoError(t, watch.Send(&pb.WatchRequest{RequestUnion: create}))
	outcomes.addOutcome(watch.Recv())
}
