package api_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/linkemu"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/relay"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/upstream"
)

// startLink returns a link with a session, and the result of its Run.
func startLink(t *testing.T, config upstream.Config, addresses ...string) (*relay.Forwarder, <-chan error) {
	config.Logger = slog.New(slog.DiscardHandler)
	config.ListEndpoints = func() (endpoints []url.URL) {
		for _, address := range addresses {
			endpoints = append(endpoints, url.URL{Scheme: "http", Host: address})
		}
		return endpoints
	}
	link, result := relay.NewForwarder(config), make(chan error, 1)
	var runner sync.WaitGroup
	runner.Go(func() { result <- link.Run(t.Context()) })
	t.Cleanup(runner.Wait)
	_, err := link.WaitForSession(t.Context())
	require.NoError(t, err)
	return link, result
}

func (s *testServer) getAddress() string { return s.client.Endpoints()[0] }

// startMembers returns servers whose member ids are their indexes.
func startMembers(t *testing.T, memberCount int) (servers []*testServer, addresses []string) {
	for memberID := range uint64(memberCount) {
		server := startTestServer(t, api.Config{})
		server.backend.updateStatus(func(member *status.Status) { member.MemberID = memberID })
		servers, addresses = append(servers, server), append(addresses, server.getAddress())
	}
	return servers, addresses
}

func encodePutCommand(t *testing.T, valueBytes int) []byte {
	put := &pb.PutRequest{Key: []byte("a"), Value: make([]byte, valueBytes)}
	command, err := mvcc.EncodeTxn(&pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}}})
	require.NoError(t, err)
	return command
}

func TestMemberLearnsThatCallerOfStreamedTxnHasGone(t *testing.T) {
	server := startTestServer(t, api.Config{})
	link, _ := startLink(t, upstream.Config{}, server.getAddress())
	server.backend.commitMutex.Lock()
	defer server.backend.commitMutex.Unlock()
	startTxn := func(ctx context.Context) status.Caller {
		server.backend.lastCaller.Store(nil)
		command := encodePutCommand(t, 0)
		go func() { _, _ = link.ExecuteTxn(ctx, command) }()
		require.Eventually(t, func() bool { return server.backend.lastCaller.Load() != nil }, testTimeout, time.Millisecond)
		return *server.backend.lastCaller.Load()
	}
	ctx, cancel := context.WithCancel(server.ctx)
	canceled, waiting := startTxn(ctx), startTxn(server.ctx)
	cancel()
	require.Eventually(t, func() bool { return canceled.Err() != nil }, testTimeout, time.Millisecond)
	require.NoError(t, waiting.Err())
}

func TestWriteThatBeginsAfterServerWentSilentSucceedsOnAnother(t *testing.T) {
	servers, addresses := startMembers(t, 2)
	var networks []*linkemu.Link
	for index, address := range addresses {
		network, endpoints := clustertest.StartLink(t, linkemu.Config{}, "http://"+address)
		networks, addresses[index] = append(networks, network), endpoints[0][len("http://"):]
	}
	link, _ := startLink(t, upstream.Config{}, addresses...)
	silentID := link.GetStatus().MemberID
	networks[silentID].ToClients.Block()
	time.Sleep(400 * time.Millisecond)
	var writers sync.WaitGroup
	writers.Go(func() {
		_, err := link.ForwardUnary(t.Context(), pb.KV_Put_FullMethodName, &pb.PutRequest{Key: []byte("a")}, false, 1<<20)
		assert.NoError(t, err)
	})
	_, err := link.ExecuteTxn(t.Context(), encodePutCommand(t, 0))
	writers.Wait()
	require.NoError(t, err)
	require.EqualValues(t, 1, servers[silentID].backend.store.GetRevision())
}

func TestLinkLeavesServerThatConfirmsNoBarrierOnlyForOneThatDoes(t *testing.T) {
	servers, addresses := startMembers(t, 2)
	for _, server := range servers {
		server.backend.isLeaderUnreachable.Store(true)
	}
	link, _ := startLink(t, upstream.Config{}, addresses...)
	firstID := link.GetStatus().MemberID
	hasMoved := func() bool { return link.GetStatus().MemberID != firstID }
	require.Never(t, hasMoved, 4*time.Second, 10*time.Millisecond)
	servers[1-firstID].backend.isLeaderUnreachable.Store(false)
	require.Eventually(t, hasMoved, testTimeout, time.Millisecond)
}

// The flow control window of the stream takes 8 s on the link, and a barrier's completion waits behind it.
func TestLinkKeepsSessionWhoseBarrierWaitsBehindResponses(t *testing.T) {
	t.Parallel()
	server := startTestServer(t, api.Config{})
	value := make([]byte, 1<<20)
	_, _ = rand.Read(value)
	_, err := server.kv.Put(server.ctx, &pb.PutRequest{Key: []byte("a"), Value: value})
	require.NoError(t, err)
	_, slowEndpoints := clustertest.StartLink(t, linkemu.Config{BitsPerSecond: 1e6, QueueBytes: 2 << 20}, "http://"+server.getAddress())
	var dialCount atomic.Int64
	link, _ := startLink(t, upstream.Config{Dial: func(ctx context.Context, _ url.URL) (net.Conn, error) {
		address := server.getAddress()
		if dialCount.Add(1) == 1 {
			address = slowEndpoints[0][len("http://"):]
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}}, server.getAddress())
	_, err = link.ForwardUnary(server.ctx, pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: []byte("a")}, true, 2<<20)
	require.NoError(t, err)
	require.EqualValues(t, 1, dialCount.Load())
}

func TestLeaderlessSurvivorDoesNotHideNewCluster(t *testing.T) {
	servers, addresses := startMembers(t, 3)
	link, result := startLink(t, upstream.Config{}, addresses...)
	survivorID := link.GetStatus().MemberID
	for _, server := range servers {
		server.backend.updateStatus(func(member *status.Status) {
			if member.MemberID == survivorID {
				member.LeaderID = 0
			} else {
				member.ClusterID++
			}
		})
	}
	requireClusterReplaced(t, result)
}

func requireClusterReplaced(t *testing.T, result <-chan error) {
	select {
	case err := <-result:
		require.ErrorIs(t, err, upstream.ErrClusterReplaced)
	case <-time.After(testTimeout):
		require.FailNow(t, "the link still uses the old cluster")
	}
}

func TestFailedReadIsRepeatedOnlyOnMemberThatRefusesItQuickly(t *testing.T) {
	for name, test := range map[string]struct {
		hopCount      uint32
		err           error
		expectedCount int64
	}{
		"refusal of a member": {0, rpctypes.ErrGRPCNoLeader, 4},
		"refusal of a proxy":  {1, rpctypes.ErrGRPCNoLeader, 1},
		"timeout of a member": {0, rpctypes.ErrGRPCTimeout, 1},
	} {
		server := startTestServer(t, api.Config{})
		server.backend.updateStatus(func(member *status.Status) { member.HopCount = test.hopCount })
		var attemptCount atomic.Int64
		link, _ := startLink(t, upstream.Config{}, clustertest.StartProxy(t, server.getAddress(), clustertest.ProxyHooks{BeforeCall: func(method string) error {
			if method != pb.KV_Range_FullMethodName {
				return nil
			}
			attemptCount.Add(1)
			return test.err
		}}))
		_, err := link.ForwardUnary(t.Context(), pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: []byte("a")}, true, 1<<20)
		require.ErrorIs(t, err, test.err, name)
		require.Equal(t, test.expectedCount > 1, attemptCount.Load() > 1, name)
		require.LessOrEqual(t, attemptCount.Load(), test.expectedCount, name)
	}
}

func TestFloodOfForwardedCallsLeavesTurnsAndQuotaToAnotherClient(t *testing.T) {
	const floodCount = 1500
	server := startTestServer(t, api.Config{Memory: 512 << 20})
	link, _ := startLink(t, upstream.Config{}, server.getAddress())
	server.backend.commitMutex.Lock()
	var callers sync.WaitGroup
	var startedCount atomic.Int64
	grantLease := func(ctx context.Context, leaseID int64) {
		callers.Go(func() {
			startedCount.Add(1)
			_, err := link.ForwardUnary(ctx, pb.Lease_LeaseGrant_FullMethodName, &pb.LeaseGrantRequest{ID: leaseID, TTL: 60}, false, 1<<20)
			assert.NoError(t, err)
		})
	}
	floodCtx := admission.WithClient(server.ctx, admission.NewClient())
	for index := range int64(floodCount) {
		grantLease(floodCtx, 2+index)
	}
	assert.Eventually(t, func() bool { return startedCount.Load() == floodCount }, testTimeout, time.Millisecond)
	time.Sleep(300 * time.Millisecond)
	grantLease(admission.WithClient(server.ctx, admission.NewClient()), 1)
	time.Sleep(100 * time.Millisecond)
	server.backend.commitMutex.Unlock()
	callers.Wait()
}

func TestLinkQueuesWritesUpToItsConfiguredLimit(t *testing.T) {
	const writeCount, valueBytes = 400, 32 << 10
	server := startTestServer(t, api.Config{})
	var isCongested sync.RWMutex
	link, _ := startLink(t, upstream.Config{MaxUnsentBytes: 2 * writeCount * valueBytes, Dial: func(ctx context.Context, endpoint url.URL) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", endpoint.Host)
		return congestedConnection{connection, &isCongested}, err
	}}, server.getAddress())
	command := encodePutCommand(t, valueBytes)
	isCongested.Lock()
	var writers sync.WaitGroup
	for range writeCount {
		writers.Go(func() {
			_, err := link.ExecuteTxn(server.ctx, command)
			assert.NoError(t, err)
		})
	}
	time.Sleep(500 * time.Millisecond)
	isCongested.Unlock()
	writers.Wait()
}

// congestedConnection writes nothing while its mutex is locked.
type congestedConnection struct {
	net.Conn
	mutex *sync.RWMutex
}

func (c congestedConnection) Write(data []byte) (int, error) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.Conn.Write(data)
}

func TestSessionEndsAfterRepeatedlyRefusedSubscriptions(t *testing.T) {
	link, _ := startLink(t, upstream.Config{}, startTestServer(t, api.Config{}).getAddress())
	session, err := link.WaitForSession(t.Context())
	require.NoError(t, err)
	for range 20 {
		session.RecordSubscriptionError(grpcstatus.Error(codes.Unavailable, "refused"))
		session.RecordSubscriptionError(rpctypes.ErrGRPCCompacted)
	}
	require.NoError(t, session.Context.Err())
	for range 20 {
		session.RecordSubscriptionError(grpcstatus.Error(codes.Unavailable, "refused"))
	}
	require.Error(t, session.Context.Err())
}

func TestCurrentScanSurvivesCompactionBetweenItsCalls(t *testing.T) {
	server := startTestServer(t, api.Config{})
	putKey := func() (int64, error) {
		response, err := server.kv.Put(server.ctx, &pb.PutRequest{Key: []byte("a")})
		return response.GetHeader().GetRevision(), err
	}
	_, err := putKey()
	require.NoError(t, err)
	var purgeOnce sync.Once
	link, _ := startLink(t, upstream.Config{}, clustertest.StartProxy(t, server.getAddress(), clustertest.ProxyHooks{BeforeCall: func(method string) (err error) {
		if method == pb.KV_RangeStream_FullMethodName {
			purgeOnce.Do(func() {
				_, err = putKey()
				_, _ = server.backend.Execute(server.ctx, mvcc.EncodePurge(&historypb.PurgeRequest{}))
			})
		}
		return err
	}}))
	keyCount := 0
	summary, err := link.ScanRange(server.ctx, &pb.RangeRequest{Key: []byte("a")}, func(versions []*mvccpb.KeyValue) error {
		keyCount += len(versions)
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, 1, keyCount)
	require.EqualValues(t, 3, summary.Header.Revision)
}

// routeToServers returns a Dial that connects each of hostCount hosts to the address in its element of routes, or refuses.
func routeToServers(hostCount int) (dial func(context.Context, url.URL) (net.Conn, error), hosts []string, routes *sync.Map) {
	routes = new(sync.Map)
	for index := range hostCount {
		hosts = append(hosts, fmt.Sprint("host", index))
	}
	return func(ctx context.Context, endpoint url.URL) (net.Conn, error) {
		address, isRouted := routes.Load(endpoint.Host)
		if !isRouted {
			return nil, errors.New("connection refused")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address.(string))
	}, hosts, routes
}

func startOwnAndForeignServer(t *testing.T) (own, foreign *testServer) {
	own, foreign = startTestServer(t, api.Config{}), startTestServer(t, api.Config{})
	foreign.backend.updateStatus(func(member *status.Status) { member.ClusterID++ })
	return own, foreign
}

func TestLinkStartsOnClusterOfMostEndpoints(t *testing.T) {
	own, foreign := startOwnAndForeignServer(t)
	dial, hosts, routes := routeToServers(3)
	for index, server := range []*testServer{own, own, foreign} {
		routes.Store(hosts[index], server.getAddress())
	}
	for range 30 {
		link, _ := startLink(t, upstream.Config{Dial: dial}, hosts...)
		require.Equal(t, own.backend.GetStatus().ClusterID, link.GetStatus().ClusterID)
	}
}

func TestLinkLeavesClusterThatOnlyMinorityOfEndpointsHadReported(t *testing.T) {
	own, foreign := startOwnAndForeignServer(t)
	dial, hosts, routes := routeToServers(3)
	routes.Store(hosts[0], foreign.getAddress())
	_, result := startLink(t, upstream.Config{Dial: dial}, hosts...)
	routes.Store(hosts[1], own.getAddress())
	routes.Store(hosts[2], own.getAddress())
	requireClusterReplaced(t, result)
}

func TestLinkDoesNotReturnToPreferredEndpointOfAnotherCluster(t *testing.T) {
	own, foreign := startOwnAndForeignServer(t)
	dial, hosts, routes := routeToServers(3)
	clusterID := own.backend.GetStatus().ClusterID
	routes.Store(hosts[0], own.getAddress())
	routes.Store(hosts[1], own.getAddress())
	var links []*relay.Forwarder
	for range 30 {
		link, _ := startLink(
			t, upstream.Config{Dial: dial, ClusterID: clusterID, FailbackDelay: 100 * time.Millisecond}, hosts...,
		)
		links = append(links, link)
	}
	routes.Store(hosts[2], foreign.getAddress())
	require.Never(t, func() bool {
		return slices.ContainsFunc(
			links, func(link *relay.Forwarder) bool { return link.GetStatus().ClusterID != clusterID },
		)
	}, time.Second, 10*time.Millisecond)
}

func TestTxnWaitsBeyondTimeoutForResultBehindLargeOnes(t *testing.T) {
	t.Parallel()
	// The results need 10 s on the link.
	const txnCount, valueBytes, bitsPerSecond = 40, 250_000, 8e6
	server := startTestServer(t, api.Config{StallTimeout: time.Hour})
	value := make([]byte, valueBytes)
	_, _ = rand.Read(value)
	_, err := server.kv.Put(server.ctx, &pb.PutRequest{Key: []byte("a"), Value: value})
	require.NoError(t, err)
	_, endpoints := clustertest.StartLink(t, linkemu.Config{BitsPerSecond: bitsPerSecond, QueueBytes: 2 << 20}, "http://"+server.getAddress())
	link, _ := startLink(t, upstream.Config{}, endpoints[0][len("http://"):])
	conflict, err := mvcc.EncodeTxn(&pb.TxnRequest{
		Compare: []*pb.Compare{{Key: []byte("a"), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: 1}}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("a")}}}},
		Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("a")}}}},
	})
	require.NoError(t, err)
	var writers sync.WaitGroup
	for range txnCount {
		writers.Go(func() {
			response, err := link.ExecuteTxn(server.ctx, conflict)
			if assert.NoError(t, err) {
				assert.Greater(t, len(response), valueBytes)
			}
		})
	}
	writers.Wait()
}

func TestForwardedCallsOfOneConnectionKeepItsIdentity(t *testing.T) {
	serving := startTestServer(t, api.Config{})
	forwarding, _ := startForwardingServer(t, serving.listenForPeers(t))
	var identities []*admission.Client
	for range 20 {
		_, err := forwarding.kv.Put(forwarding.ctx, &pb.PutRequest{Key: []byte("a")})
		require.NoError(t, err)
		identities = append(identities, admission.GetClient(*serving.backend.lastCaller.Load()))
	}
	require.Len(t, slices.Compact(identities), 1)
}

func TestSerializableRangeStreamOfProxyNeedsNoQuorum(t *testing.T) {
	member := startTestServer(t, api.Config{})
	proxy := startTestServer(t, api.Config{Proxy: &laggingProxy{}, Forwarder: startLinkToAny(t, member)})
	member.backend.isLeaderUnreachable.Store(true)
	stream, err := proxy.kv.RangeStream(proxy.ctx, &pb.RangeRequest{Key: []byte("a"), Serializable: true})
	require.NoError(t, err)
	_, err = stream.Recv()
	require.NoError(t, err)
}
