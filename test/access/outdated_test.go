package access

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/archivepb"
	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/api/lockpb"
	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/bench/target"
	"github.com/voskar-cloud/revstore/internal/linkemu"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

const (
	// laterValue is written after a change of the users.
	laterValue = "written after the change"
	// The first group of calls waits longer than a barrier before a denial, and the second does not.
	longOutageDuration, shortOutageDuration = 2200 * time.Millisecond, 200 * time.Millisecond
	// Each of these errors makes a client give up.
	finalDenialPattern = "permission denied|invalid auth token|authentication failed, invalid user ID or password$"
)

// methodsWithoutMajority are checked against the users and roles that the member has applied.
var methodsWithoutMajority = []string{
	pb.Maintenance_Status_FullMethodName, pb.Maintenance_Defragment_FullMethodName, pb.Maintenance_Hash_FullMethodName,
	pb.Maintenance_HashKV_FullMethodName, historypb.History_Attest_FullMethodName,
}

// watchMethods can answer from the applied state, and must end before they send a later event.
var watchMethods = []string{
	pb.Watch_Watch_FullMethodName, historypb.History_WatchBatches_FullMethodName, deltapb.Delta_Subscribe_FullMethodName,
}

// outdatedServer misses the changes that the cluster acknowledges between disconnect and reconnect.
type outdatedServer struct {
	url                   string
	disconnect, reconnect func()
	// startCalls, if set, runs after the changes.
	startCalls func()
}

// startRelayedFixture returns a cluster whose first member can be cut off, and is unknown to f.root.
func startRelayedFixture(t *testing.T) (*fixture, outdatedServer) {
	ctx := clustertest.NewContext(t)
	opened, err := target.Open(ctx, target.Config{
		Local: localcluster.Config{
			Binary: clustertest.BuildProgram(t, "revstore"), MemberCount: 3, Directory: t.TempDir(),
			ExtraFlags: []string{"--bcrypt-cost=4", "--election-timeout=1000"},
		},
		RelaysPeers: true, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	members := opened.Cluster.GetMembers()
	f := &fixture{Fixture: &processtest.Fixture{Cluster: opened.Cluster, T: t, Context: ctx, Members: members}}
	f.MoveLeader(members[1])
	f.root = f.newClient("root", f.GetEndpoints()[1:]...)
	f.addUsers()
	return f, outdatedServer{
		url: members[0].ClientURL, reconnect: opened.Peers.UnblockLinks,
		disconnect: func() { opened.Peers.PartitionMembers(members[:1], members[1:]) },
	}
}

var outdatedRoutes = map[string]func(f *fixture, member outdatedServer) outdatedServer{
	"member": func(_ *fixture, member outdatedServer) outdatedServer { return member },
	"proxy of member": func(f *fixture, member outdatedServer) outdatedServer {
		proxy := f.addProxy("proxy", member.url)
		f.waitForCopy(proxy)
		member.url = proxy.ClientURL
		return member
	},
	"proxy": func(f *fixture, _ outdatedServer) outdatedServer {
		link, relayURLs := clustertest.StartLink(f.T, linkemu.Config{}, f.GetEndpoints()[1:]...)
		proxy := f.addProxy("proxy", relayURLs...)
		f.waitForCopy(proxy)
		return outdatedServer{url: proxy.ClientURL, disconnect: link.Partition, reconnect: link.Heal}
	},
	"forwarding member": func(f *fixture, _ outdatedServer) outdatedServer {
		member := f.Members[0]
		return outdatedServer{
			url: member.ClientURL, reconnect: func() {},
			disconnect: func() { require.NoError(f.T, member.Stop()) },
			startCalls: func() {
				// The others cannot reach the member at this address.
				require.NoError(f.T, member.Start("--listen-peer-urls=http://"+processtest.ReserveAddress(f.T)))
				f.waitUntilServing(member.ClientURL)
			},
		}
	},
}

func (f *fixture) waitUntilServing(url string) {
	send := f.newGRPCSender(url, f.newTokenCaller("root"))
	processtest.WaitUntilSucceeds(f.T, func() error {
		return send(pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: []byte(ownPrefix)})
	})
}

// outdatedCaller is a caller whose permissions an outdatedServer has not applied.
type outdatedCaller struct {
	caller
	// allowedAccess has the classes that the caller may still use. isGranted means that it may use all.
	allowedAccess []api.Access
	isGranted     bool
}

// listOutdatedRequests omits the requests that the applied state answers: serializable reads, and those of past events.
func (f *fixture) listOutdatedRequests(method string, access api.Access, from outdatedCaller) []proto.Message {
	keys := deniedScopes[0]
	switch {
	case slices.Contains(methodsWithoutMajority, method), slices.Contains(from.allowedAccess, access):
		return nil
	case from.isGranted && method == pb.Auth_AuthDisable_FullMethodName:
		return nil // It would allow all other calls.
	case from.isGranted:
		keys = allowedScope
	case method == pb.Maintenance_Alarm_FullMethodName:
		return []proto.Message{&pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE}}
	}
	current, err := f.root.Get(f.Context, ownPrefix)
	require.NoError(f.T, err)
	revision := current.Header.Revision
	switch method {
	case pb.Auth_Authenticate_FullMethodName:
		return []proto.Message{&pb.AuthenticateRequest{Name: "added", Password: password}}
	case pb.Cluster_MemberList_FullMethodName:
		return []proto.Message{&pb.MemberListRequest{Linearizable: true}}
	case archivepb.Archive_ReadChanges_FullMethodName:
		return []proto.Message{&archivepb.ReadChangesRequest{MinRevision: revision, MaxRevision: revision}}
	}
	requests := buildKeyRequests(f.T, keys)[method]
	if requests == nil {
		return []proto.Message{newMessage(f.T, findMethod(f.T, method).Input())}
	}
	switch request := requests[0].(type) {
	case *deltapb.ReadEventsRequest:
		request.MinRevision, request.MaxRevision = revision, revision
	case *pb.RangeRequest:
		return requests[:2]
	case *pb.TxnRequest:
		return []proto.Message{requests[1], requests[len(requests)-1]} // A write and a read.
	}
	return requests[:1]
}

// checkOutdatedCall checks the first response or, for a watch of a caller without permission, all of them.
func (f *fixture) checkOutdatedCall(
	ctx context.Context, connection *grpc.ClientConn, from outdatedCaller, description, method string, request proto.Message,
) {
	isRefusedWatch := !from.isGranted && slices.Contains(watchMethods, method)
	err := sendRequest(ctx, f.T, connection, method, request, func(response proto.Message) bool {
		encoded, _ := proto.Marshal(response)
		assert.True(f.T, from.isGranted || !bytes.Contains(encoded, []byte(laterValue)), description)
		return isRefusedWatch
	})
	switch {
	case from.isGranted:
		assert.NotRegexp(f.T, finalDenialPattern, fmt.Sprint(err), description)
	case grpcstatus.Code(err) != codes.Unavailable:
		assert.Regexp(f.T, "permission denied|user name is empty|invalid auth token|there is no connection available|"+
			"etcdserver: (no leader|request timed out|leader changed)|reaches no majority", fmt.Sprint(err), description)
	}
}

// checkOutdatedServer sends each method of the method table as each of callers, and then reconnects server.
func (f *fixture) checkOutdatedServer(server outdatedServer, callers map[string]outdatedCaller) {
	f.requireSuccess(f.root.Put(f.Context, otherPrefix+"key", laterValue))
	if server.startCalls != nil {
		server.startCalls()
	}
	var calls []func()
	for name, from := range callers {
		ctx, connection := f.dialServer(server.url, from.caller)
		ctx = metadata.AppendToOutgoingContext(ctx, rpcmeta.AcceptsZstdKey, "true", rpcmeta.LinkKey, rpcmeta.ClientLink)
		for method, access := range api.ListMethodAccess() {
			for _, request := range f.listOutdatedRequests(method, access, from) {
				description := fmt.Sprintf("%s %s: %v", name, method, request)
				calls = append(calls, func() { f.checkOutdatedCall(ctx, connection, from, description, method, request) })
			}
		}
	}
	var running sync.WaitGroup
	for _, outageDuration := range []time.Duration{longOutageDuration, shortOutageDuration} {
		for _, call := range calls {
			running.Go(call)
		}
		time.Sleep(outageDuration)
	}
	server.reconnect()
	running.Wait()
	f.waitUntilServing(server.url)
}

func TestEveryMethodOnServerThatMissedChangeOfUsers(t *testing.T) {
	t.Parallel()
	for name, selectServer := range outdatedRoutes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, member := startRelayedFixture(t)
			addRootUser := func(user string) {
				f.requireSuccess(f.root.UserAdd(f.Context, user, password))
				f.requireSuccess(f.root.UserGrantRole(f.Context, user, auth.RootRole))
			}
			addRootUser("revoked")
			addRootUser("deleted")
			f.requireSuccess(lockpb.NewElectionClient(f.root.ActiveConnection()).Campaign(
				f.Context, &lockpb.CampaignRequest{Name: []byte(ownPrefix + "observed"), Lease: ownLease},
			))
			server := selectServer(f, member)
			f.requireSuccess(f.newClient("", server.url).Get(f.Context, ownPrefix))

			server.disconnect()
			f.enableAuthentication()
			addRootUser("added")
			f.checkOutdatedServer(server, map[string]outdatedCaller{
				"anonymous": {allowedAccess: []api.Access{api.PublicAccess}},
				"added":     {caller: f.newTokenCaller("added"), isGranted: true},
			})

			callers := map[string]outdatedCaller{
				"revoked": {caller: f.newTokenCaller("revoked"), allowedAccess: []api.Access{api.PublicAccess, api.UserAccess}},
				"deleted": {caller: f.newTokenCaller("deleted"), allowedAccess: []api.Access{api.PublicAccess}},
			}
			f.requireSuccess(f.root.UserChangePassword(f.Context, "added", "earlier password"))
			f.requireSuccess(f.root.UserRevokeRole(f.Context, "tenant", "tenant"))
			f.waitUntilServing(server.url)
			server.disconnect()
			f.requireSuccess(f.root.UserRevokeRole(f.Context, "revoked", auth.RootRole))
			f.requireSuccess(f.root.UserDelete(f.Context, "deleted"))
			f.requireSuccess(f.root.UserGrantRole(f.Context, "tenant", auth.RootRole))
			f.requireSuccess(f.root.UserDelete(f.Context, "added"))
			addRootUser("added")
			callers["granted"] = outdatedCaller{caller: f.newTokenCaller("tenant"), isGranted: true}
			callers["added again"] = outdatedCaller{caller: f.newTokenCaller("added"), isGranted: true}
			f.checkOutdatedServer(server, callers)
		})
	}
}
