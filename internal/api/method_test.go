package api_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/api/migrationpb"
	"github.com/voskar-cloud/revstore/api/versionpb"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/relay/reads"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/storage/memory"
)

const methodResultsPath = "testdata/method_results.txt"

var updatesMethodResults = flag.Bool("update-method-results", false, "rewrite "+methodResultsPath)

// namedUpstream fails every call with its name.
type namedUpstream struct {
	stubForwarder
	api.Renewer
	name string
}

func (u namedUpstream) newError() error { return grpcstatus.Error(codes.Aborted, "sent to "+u.name) }

func (u namedUpstream) ForwardUnary(context.Context, string, any, bool, int) (mem.BufferSlice, error) {
	return nil, u.newError()
}

func (u namedUpstream) ForwardRangeStream(*pb.RangeRequest, reads.Order, pb.KV_RangeStreamServer) error {
	return u.newError()
}

func (u namedUpstream) RenewLease(
	_ context.Context, _ *pb.LeaseKeepAliveRequest, callback func(*pb.LeaseKeepAliveResponse, error),
) {
	callback(nil, u.newError())
}

func (u namedUpstream) ForwardStream(string, grpc.ServerStream) error      { return u.newError() }
func (namedUpstream) ProbeEndpoints(context.Context, []byte, uint64) error { return nil }
func (namedUpstream) ProbeLeader(context.Context) error                    { return nil }

func (u namedUpstream) RenewLeases(context.Context, []int64, func(*pb.LeaseKeepAliveResponse) error) error {
	return u.newError()
}

// emptyCluster is a member whose administrative calls succeed without effect.
type emptyCluster struct{ *localBackend }

func (emptyCluster) GetVersionState() *versionpb.State                      { return &versionpb.State{} }
func (emptyCluster) FinalizeClusterVersion(context.Context) error           { return nil }
func (emptyCluster) ListMembers() []*pb.Member                              { return nil }
func (emptyCluster) PromoteMember(context.Context, uint64) error            { return nil }
func (emptyCluster) RemoveMember(context.Context, uint64) error             { return nil }
func (emptyCluster) MoveLeader(context.Context, uint64) error               { return nil }
func (emptyCluster) Attest(context.Context, *historypb.AttestRequest) error { return nil }

// emptyProxy holds no keys.
type emptyProxy struct{ api.Proxy }

func (emptyProxy) HoldsRange(kv.Range, kv.Revision) bool                   { return false }
func (emptyProxy) MayBeIntermediate(kv.Revision) bool                      { return false }
func (emptyProxy) HasBacklog() bool                                        { return false }
func (emptyProxy) WaitForBarrier(context.Context) error                    { return nil }
func (emptyProxy) Synchronize(context.Context, []kv.Range) (func(), error) { return func() {}, nil }

// serverState is the state of a server, and the metadata of its caller.
type serverState struct {
	name                               string
	status                             status.Status
	hasForwarder, isMigrating, isProxy bool
	addMetadata                        func(context.Context) context.Context
}

var serverStates = []serverState{
	{name: "serving", status: status.Status{IsServing: true, LeaderID: 1}, hasForwarder: true},
	{name: "leaderless", status: status.Status{IsServing: true}, hasForwarder: true},
	{name: "leader-required", status: status.Status{IsServing: true}, addMetadata: clientv3.WithRequireLeader},
	{name: "stalled", status: status.Status{IsServing: true, LeaderID: 1, IsStalled: true}, hasForwarder: true},
	{name: "lagging", status: status.Status{LeaderID: 2}, hasForwarder: true},
	{name: "lagging-alone", status: status.Status{LeaderID: 2}},
	{name: "without-quorum", addMetadata: rpcmeta.AllowWithoutQuorum},
	{name: "bandwidth-limited", status: status.Status{LeaderID: 2, IsBandwidthLimited: true}, hasForwarder: true},
	{name: "hash-unconfirmed", status: status.Status{LeaderID: 2, IsHashUnconfirmed: true}, hasForwarder: true},
	{name: "migrating", status: status.Status{IsServing: true, LeaderID: 1}, isMigrating: true},
	{name: "proxy", status: status.Status{IsServing: true, LeaderID: 1}, isProxy: true, hasForwarder: true},
	{name: "starting-proxy", isProxy: true, hasForwarder: true},
}

// lockedBuffer collects the log of a server.
type lockedBuffer struct {
	mutex   sync.Mutex
	content []byte
}

func (b *lockedBuffer) Write(line []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.content = append(b.content, line...)
	return len(line), nil
}

// takeAuditLine empties b, and reports whether it had an audit line.
func (b *lockedBuffer) takeAuditLine() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	defer func() { b.content = nil }()
	return bytes.Contains(b.content, []byte("msg=audit"))
}

// serveInMemory starts a server that works in a synctest bubble.
func serveInMemory(t *testing.T, config api.Config) (*api.Server, *grpc.ClientConn) {
	server, listener := api.NewServer(config), bufconn.Listen(1<<20)
	go func() { _ = server.GRPC.Serve(listener) }()
	connection, err := grpc.NewClient("passthrough:server", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
	require.NoError(t, err)
	t.Cleanup(func() {
		_ = connection.Close()
		server.Shutdown(t.Context())
		time.Sleep(time.Minute) // The goroutines that poll end.
	})
	return server, connection
}

// startMigration applies the first step of a migration.
func (b *localBackend) startMigration(t *testing.T) {
	step := &migrationpb.Step{Source: &migrationpb.Source{ClusterId: 7}}
	for _, command := range [][]byte{mvcc.EncodeClusterVersion(clusterversion.V4), mvcc.EncodeMigrationStep(step)} {
		result, err := b.Execute(t.Context(), command)
		require.NoError(t, err)
		require.NoError(t, result.Err)
	}
	require.True(t, b.store.IsMigrating())
}

func (s serverState) newConfig(t *testing.T) api.Config {
	backend, other := newLocalBackend(t, memory.New()), namedUpstream{name: "another server"}
	config := api.Config{Backend: backend, Member: emptyCluster{backend}, Etcd: namedUpstream{name: "etcd"}}
	if s.isMigrating {
		backend.startMigration(t)
	}
	if s.isProxy {
		config = api.Config{Backend: backend, Proxy: emptyProxy{}, Renewer: other}
	}
	if s.hasForwarder {
		config.Forwarder, config.Renewer = other, other
	}
	backend.status = s.status
	return config
}

// callWithEmptyRequest returns the error of the call, or nil after its first response.
func callWithEmptyRequest(ctx context.Context, connection *grpc.ClientConn, method grpc.StreamServerInfo) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(20*time.Second, cancel).Stop()
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method.FullMethod)
	if err != nil {
		return err
	}
	_ = stream.SendMsg(&emptypb.Empty{}) // RecvMsg reports the error.
	if !method.IsClientStream || !method.IsServerStream {
		_ = stream.CloseSend()
	}
	return stream.RecvMsg(&emptypb.Empty{})
}

// describeResults returns the result of each method in state.
func describeResults(t *testing.T, state serverState) map[string]string {
	results, log, config := map[string]string{}, &lockedBuffer{}, state.newConfig(t)
	config.Logger = slog.New(slog.NewTextHandler(log, nil))
	server, connection := serveInMemory(t, config)
	ctx := t.Context()
	if state.addMetadata != nil {
		ctx = state.addMetadata(ctx)
	}
	methods := server.GRPC.ListMethods()
	// The result of a call of Lock or Election depends on the earlier ones.
	slices.SortFunc(methods, func(a, b grpc.StreamServerInfo) int { return strings.Compare(b.FullMethod, a.FullMethod) })
	for _, method := range methods {
		result := grpcstatus.Convert(callWithEmptyRequest(ctx, connection, method))
		description := strings.TrimSpace(fmt.Sprintf("%s %.48s", result.Code(), result.Message()))
		synctest.Wait()
		if log.takeAuditLine() {
			description += " (audited)"
		}
		results[method.FullMethod] = description
	}
	return results
}

func TestResultOfEachMethodInEachServerState(t *testing.T) {
	statesByResult := map[string][]string{}
	for _, state := range serverStates {
		synctest.Test(t, func(t *testing.T) {
			for method, result := range describeResults(t, state) {
				statesByResult[method+" "+result] = append(statesByResult[method+" "+result], state.name)
			}
		})
	}
	var lines []string
	for result, stateNames := range statesByResult {
		lines = append(lines, fmt.Sprintln(result, stateNames))
	}
	slices.Sort(lines)
	if *updatesMethodResults {
		require.NoError(t, os.WriteFile(methodResultsPath, []byte(strings.Join(lines, "")), 0o600))
	}
	expected, err := os.ReadFile(methodResultsPath)
	require.NoError(t, err)
	require.Equal(t, string(expected), strings.Join(lines, ""), "-update-method-results accepts the difference")
}
