package api_test

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/memory"
	"github.com/voskar-cloud/revstore/internal/watch"
)

const testTimeout = time.Minute

// localBackend applies commands directly. A test sets its status.
type localBackend struct {
	api.Member // The membership methods are tested on real clusters.
	store      *mvcc.Store
	hub        *watch.Hub
	backup     []byte
	// failedBackupCount counts the calls of WriteBackup that have returned an error.
	failedBackupCount atomic.Int64
	// refusalCount counts the commands that were refused because of isOverloaded.
	isOverloaded atomic.Bool
	refusalCount atomic.Int64
	// isDiskFull refuses commands as not sent, and leaves the status as it is.
	isDiskFull atomic.Bool
	// refusesWithoutLeader makes commands fail with the no-leader error.
	refusesWithoutLeader atomic.Bool
	// queuedProposalCount counts the calls of QueueProposal.
	queuedProposalCount atomic.Int64
	// appliesInline makes QueueProposal wait for the result.
	appliesInline atomic.Bool
	// commitMutex delays all commands while a test holds it.
	commitMutex sync.Mutex
	// catchUp, if set, runs in the next call of WaitForReadIndex.
	catchUp atomic.Pointer[func()]
	// beforeCommit, if set, runs when the next command has been proposed.
	beforeCommit atomic.Pointer[func()]
	// lastCaller is that of the last QueueProposal.
	lastCaller atomic.Pointer[status.Caller]
	// executionCount counts the commands that have reached Execute, directly or through QueueProposal.
	executionCount atomic.Int64
	// dropsProposals leaves the commands of QueueProposal without a result.
	dropsProposals atomic.Bool
	// isLeaderUnreachable makes the member behave as if it had no leader, although it reports one.
	isLeaderUnreachable atomic.Bool
	// hasSlowLink delays each barrier and commit by slowRoundTripDuration.
	hasSlowLink atomic.Bool

	// mutex guards the fields below and makes its holder the apply goroutine.
	mutex    sync.Mutex
	status   status.Status
	commands [][]byte
}

func (b *localBackend) updateStatus(update func(*status.Status)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	update(&b.status)
}

func (b *localBackend) GetStatus() status.Status {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.status
}

// WaitForReadIndex times out without a leader.
const slowRoundTripDuration = 700 * time.Millisecond

func (b *localBackend) WaitForReadIndex(ctx context.Context) error {
	if b.hasSlowLink.Load() {
		select {
		case <-time.After(slowRoundTripDuration):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	catchUp := b.catchUp.Swap(nil)
	if catchUp != nil {
		(*catchUp)()
	}
	if b.GetStatus().LeaderID == 0 || b.isLeaderUnreachable.Load() {
		return rpctypes.ErrGRPCTimeout
	}
	return nil
}

func (b *localBackend) Execute(ctx context.Context, command []byte) (mvcc.Result, error) {
	b.executionCount.Add(1)
	if b.refusesWithoutLeader.Load() {
		return mvcc.Result{}, rpctypes.ErrGRPCNoLeader
	}
	if b.isDiskFull.Load() {
		return mvcc.Result{}, status.ErrWriteNotSent
	}
	if b.isOverloaded.Load() {
		b.refusalCount.Add(1)
		return mvcc.Result{}, rpctypes.ErrGRPCRequestTooManyRequests
	}
	if err := b.WaitForReadIndex(ctx); err != nil {
		return mvcc.Result{}, err
	}
	beforeCommit := b.beforeCommit.Swap(nil)
	if beforeCommit != nil {
		(*beforeCommit)()
	}
	b.commitMutex.Lock()
	defer b.commitMutex.Unlock()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.commands = append(b.commands, command)
	results, err := b.store.Apply([]mvcc.Batch{{Commands: [][]byte{command}, NeedsResults: true}})
	if err != nil {
		return mvcc.Result{}, err
	}
	return results[0][0], nil
}

func (*localBackend) FlushProposals() {}

func (b *localBackend) ConfirmLeader(ctx context.Context) error { return b.WaitForReadIndex(ctx) }

func (*localBackend) SendReadNotice(kv.Revision) {}

func (b *localBackend) QueueProposal(caller status.Caller, command []byte, callback func(mvcc.Result, error)) {
	b.lastCaller.Store(&caller)
	b.queuedProposalCount.Add(1)
	if b.dropsProposals.Load() {
		return
	}
	execute := func() { callback(b.Execute(context.Background(), command)) }
	if b.appliesInline.Load() {
		execute()
	} else {
		go execute()
	}
}

func (b *localBackend) WriteBackup(ctx context.Context, writer io.Writer, reportSize func(int64)) error {
	_ = b.WaitForReadIndex(ctx) // A backup without a quorum also succeeds.
	reportSize(int64(len(b.backup)))
	_, err := writer.Write(b.backup)
	if err != nil {
		b.failedBackupCount.Add(1)
	}
	return err
}

func (b *localBackend) GetStore() *mvcc.Store  { return b.store }
func (b *localBackend) GetHub() *watch.Hub     { return b.hub }
func (b *localBackend) GetUsage() status.Usage { return status.Usage{StorageBytes: 4096} }
func (b *localBackend) GetQuotaBytes() int64   { return 8192 }

// testServer is an API server on loopback, with a client of it.
type testServer struct {
	*api.Server
	ctx     context.Context
	backend *localBackend
	client  *clientv3.Client
	// connection and kv bypass the retries of client.
	connection *grpc.ClientConn
	kv         pb.KVClient
}

func startTestServer(t *testing.T, config api.Config) *testServer {
	return startTestServerOn(t, config, memory.New())
}

func newLocalBackend(t testing.TB, engine storage.Engine) *localBackend {
	backend := &localBackend{
		hub:    watch.NewHub(watch.Config{}),
		status: status.Status{ClusterID: 7, MemberID: 1, LeaderID: 1, Term: 3, IsServing: true},
	}
	var err error
	backend.store, err = mvcc.Open(engine, nil, backend.hub)
	require.NoError(t, err)
	backend.hub.SetSource(backend.store)
	return backend
}

func startTestServerOn(t *testing.T, config api.Config, engine storage.Engine) *testServer {
	backend := newLocalBackend(t, engine)
	config.Backend, config.Member = backend, backend
	if proxy, isProxy := config.Proxy.(*laggingProxy); isProxy {
		proxy.backend, config.Member = backend, nil
	}
	server := api.NewServer(config)
	server.GRPC.HTTPHandler = server.Gateway

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.GRPC.Serve(listener) }()
	t.Cleanup(server.GRPC.Stop)
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{listener.Addr().String()}, Logger: zap.NewNop()})
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	s := &testServer{Server: server, ctx: ctx, backend: backend, client: client}
	s.connection = s.dialServer(t)
	s.kv = pb.NewKVClient(s.connection)
	return s
}

func (s *testServer) dialServer(t *testing.T) *grpc.ClientConn {
	connection, err := grpc.NewClient(s.client.Endpoints()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func (s *testServer) removeLeader() {
	s.backend.updateStatus(func(member *status.Status) { member.LeaderID = 0 })
}

func (s *testServer) setServing(isServing bool) {
	s.backend.updateStatus(func(member *status.Status) { member.IsServing = isServing })
}

// openWatchStream returns a stream with one created watcher.
func (s *testServer) openWatchStream(ctx context.Context, t *testing.T) pb.Watch_WatchClient {
	return s.createWatcher(ctx, t, &pb.WatchCreateRequest{Key: []byte("a")})
}

func (s *testServer) createWatcher(ctx context.Context, t *testing.T, request *pb.WatchCreateRequest) pb.Watch_WatchClient {
	stream, err := pb.NewWatchClient(s.connection).Watch(ctx)
	require.NoError(t, err)
	create := &pb.WatchRequest_CreateRequest{CreateRequest: request}
	require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: create}))
	response, err := stream.Recv()
	require.NoError(t, err)
	require.True(t, response.Created)
	return stream
}

// stubForwarder is the base of the fake forwarders. Their calls never expire.
type stubForwarder struct{ api.Forwarder }

func (stubForwarder) IsQueuedCallExpired(time.Time) bool { return false }
