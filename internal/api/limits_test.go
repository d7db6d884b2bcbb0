package api_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/metadata"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/status"
)

func TestExpensiveWritesWaitOutsideLog(t *testing.T) {
	const txnCount = 100
	var puts []clientv3.Op
	for index := range 128 {
		puts = append(puts, clientv3.OpPut(fmt.Sprint(index), "value"))
	}
	for name, test := range map[string]struct {
		compares             []clientv3.Cmp
		ops                  []clientv3.Op
		expectedPendingCount int
	}{
		"ignore_value":     {nil, []clientv3.Op{clientv3.OpPut("key", "", clientv3.WithIgnoreValue())}, 64},
		"many puts":        {nil, puts, 32},
		"nested puts":      {nil, []clientv3.Op{clientv3.OpTxn(nil, nil, puts[:64])}, 64},
		"range deletion":   {nil, []clientv3.Op{clientv3.OpDelete("a", clientv3.WithPrefix())}, 16},
		"range read":       {nil, []clientv3.Op{clientv3.OpGet("a", clientv3.WithPrefix()), puts[0]}, 15},
		"range comparison": {[]clientv3.Cmp{clientv3.Compare(clientv3.Version("a"), "=", 0).WithPrefix()}, puts[:1], 15},
	} {
		t.Run(name, func(t *testing.T) {
			registry := prometheus.NewRegistry()
			server := startTestServer(t, api.Config{Registry: registry})
			_, err := server.client.Put(server.ctx, "key", "value")
			require.NoError(t, err)
			var txns errgroup.Group
			func() {
				server.backend.commitMutex.Lock()
				defer server.backend.commitMutex.Unlock()
				for range txnCount {
					txns.Go(func() error {
						_, err := server.client.Txn(server.ctx).If(test.compares...).Then(test.ops...).Commit()
						return err
					})
				}
				waitForMetric(t, registry, "revstore_expensive_writes_waiting", txnCount-test.expectedPendingCount)
			}()
			require.NoError(t, txns.Wait())
		})
	}
}

func TestExpensiveWriteIsRefusedAfterItsQueueTimeout(t *testing.T) {
	t.Parallel()
	const pendingCount = 16
	registry := prometheus.NewRegistry()
	server := startTestServer(t, api.Config{Registry: registry})
	deleteRange := func(ctx context.Context) error {
		_, err := server.client.Delete(ctx, "a", clientv3.WithPrefix())
		return err
	}
	server.backend.commitMutex.Lock()
	defer server.backend.commitMutex.Unlock()
	for range pendingCount + 1 {
		go func() { _ = deleteRange(server.ctx) }()
	}
	waitForMetric(t, registry, "revstore_expensive_writes_waiting", 1)
	lateCtx := metadata.AppendToOutgoingContext(server.ctx, rpcmeta.ElapsedKey, "4000")
	require.ErrorIs(t, deleteRange(lateCtx), rpctypes.ErrTooManyRequests)
}

func TestExecuteTxnsChargesDecodedBatches(t *testing.T) {
	registry := prometheus.NewRegistry()
	server := startTestServer(t, api.Config{Registry: registry, Memory: membudget.MinBudget})
	stream, err := deltapb.NewDeltaClient(server.connection).ExecuteTxns(server.ctx)
	require.NoError(t, err)
	executeBatch := func(txnCount int) error {
		err := stream.Send(&deltapb.ExecuteTxnsRequest{Txns: slices.Repeat([]*deltapb.Txn{{}}, txnCount)})
		for txnCount > 0 && err == nil {
			var response *deltapb.ExecuteTxnsResponse
			response, err = stream.Recv()
			txnCount -= len(response.GetResults())
		}
		return err
	}
	for range 8 {
		require.NoError(t, executeBatch(10_000))
	}
	waitForMetric(t, registry, "revstore_message_memory_bytes", 0)
	require.ErrorIs(t, executeBatch(100_000), status.ErrWriteNotSent)
}

func TestConcurrentBackupsAreLimited(t *testing.T) {
	server := startTestServer(t, api.Config{RequestTimeout: 200 * time.Millisecond})
	server.backend.backup = make([]byte, 32<<20)
	var cancels []func()
	for range 3 {
		cancel, _, err := server.stallResponse(t, pb.Maintenance_Snapshot_FullMethodName, &pb.SnapshotRequest{})
		require.NoError(t, err)
		cancels = append(cancels, cancel)
	}
	startBackup := func() error {
		_, _, err := server.stallResponse(t, pb.Maintenance_Snapshot_FullMethodName, &pb.SnapshotRequest{})
		return err
	}
	require.ErrorContains(t, startBackup(), "3 backups of this member are in progress")
	cancels[0]()
	require.Eventually(t, func() bool { return startBackup() == nil }, testTimeout, time.Millisecond)
}

func TestRestoreStreamIsChargedToRequestMemory(t *testing.T) {
	const valueBytes = 1 << 20
	registry := prometheus.NewRegistry()
	server := startTestServer(t, api.Config{Registry: registry, Memory: membudget.MinBudget, RequestTimeout: testTimeout})
	ctx, cancel := context.WithCancel(server.ctx)
	defer cancel()
	stream, err := historypb.NewHistoryClient(server.connection).RestoreStream(ctx)
	require.NoError(t, err)
	for index := range 4 {
		require.Eventually(t, func() bool {
			return getMetricSum(registry, "revstore_message_memory_bytes") >= index*valueBytes
		}, testTimeout, time.Millisecond)
		write := &historypb.RestoreWrite{Key: fmt.Append(nil, index), Action: &historypb.RestoreWrite_Value{Value: make([]byte, valueBytes)}}
		require.NoError(t, stream.Send(&historypb.RestoreWrites{Writes: []*historypb.RestoreWrite{write}}))
	}
	_, err = stream.CloseAndRecv()
	require.ErrorContains(t, err, "4 MiB in one stream")
	waitForMetric(t, registry, "revstore_message_memory_bytes", 0)
}

func TestRestoreWaitsUntilAbandonedRestoreIsApplied(t *testing.T) {
	server := startTestServer(t, api.Config{})
	_, err := server.client.Put(server.ctx, "key", "value")
	require.NoError(t, err)
	restoreKey := func(timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(server.ctx, timeout)
		defer cancel()
		_, err := historypb.NewHistoryClient(server.connection).Restore(ctx,
			&historypb.RestoreRequest{Key: []byte("key"), Source: &historypb.RestoreRequest_Revision{Revision: 1}})
		return err
	}
	func() {
		server.backend.commitMutex.Lock()
		defer server.backend.commitMutex.Unlock()
		for range 8 {
			require.Error(t, restoreKey(50*time.Millisecond))
		}
	}()
	require.NoError(t, restoreKey(testTimeout))
	server.backend.mutex.Lock()
	defer server.backend.mutex.Unlock()
	// The put, the first and the last restore, and one whose cancellation may have been in transit.
	require.LessOrEqual(t, len(server.backend.commands), 4)
}

func TestWatchersAndTheirKeysAreChargedToTheBudget(t *testing.T) {
	server := startTestServer(t, api.Config{Memory: membudget.MinBudget})
	keyBytes := membudget.MinBudget.GetMaxWatcherBytes() / 4
	keys := &deltapb.KeyRange{Start: []byte("a"), End: bytes.Repeat([]byte("b"), keyBytes)}
	ctx, closeStream := context.WithCancel(server.ctx)
	defer closeStream()
	stream := server.openWatchStream(ctx, t)
	exchangeMessages := func(request *pb.WatchRequest) *pb.WatchResponse {
		require.NoError(t, stream.Send(request))
		response, err := stream.Recv()
		require.NoError(t, err)
		return response
	}
	create := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: keys.Start, RangeEnd: keys.End}}}
	for range 3 {
		require.False(t, exchangeMessages(create).Canceled)
	}
	require.Contains(t, exchangeMessages(create).CancelReason, "allows no more watchers")
	created := <-server.client.Watch(server.ctx, "key", clientv3.WithCreatedNotify())
	require.NoError(t, created.Err(), "another connection has its guaranteed amount")
	exchangeMessages(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: 1}}})
	require.False(t, exchangeMessages(create).Canceled)

	subscribeToKeys := func() error {
		subscription, err := deltapb.NewDeltaClient(server.connection).Subscribe(server.ctx)
		if err == nil {
			_ = subscription.Send(&deltapb.SubscribeRequest{Selection: &deltapb.Selection{Ranges: []*deltapb.KeyRange{keys}}}) // Recv returns the status.
			_, err = subscription.Recv()
		}
		return err
	}
	require.NoError(t, subscribeToKeys(), "watchers cannot take the reserve of selections")
	require.ErrorContains(t, subscribeToKeys(), "allows no more watchers")
	closeStream()
	require.Eventually(t, func() bool { return subscribeToKeys() == nil }, testTimeout, time.Millisecond)
}

func TestCostOfWriteGrowsWithTheKeysThatItScans(t *testing.T) {
	const txnCount, keyCount, expectedPendingCount = 20, 2000, 2
	for name, txn := range map[string]clientv3.Op{
		"comparison": clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Version("a"), "=", 0).WithPrefix()}, []clientv3.Op{clientv3.OpPut("b", "")}, nil),
		"deletion":   clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpDelete("a", clientv3.WithPrefix())}, nil)}, nil),
	} {
		t.Run(name, func(t *testing.T) {
			registry := prometheus.NewRegistry()
			server := startTestServer(t, api.Config{Registry: registry, MaxTxnOps: keyCount})
			var puts []clientv3.Op
			for index := range keyCount {
				puts = append(puts, clientv3.OpPut(fmt.Sprint("a", index), ""))
			}
			_, err := server.client.Txn(server.ctx).Then(puts...).Commit()
			require.NoError(t, err)
			var txns errgroup.Group
			func() {
				server.backend.commitMutex.Lock()
				defer server.backend.commitMutex.Unlock()
				for range txnCount {
					txns.Go(func() error {
						_, err := server.client.Do(server.ctx, txn)
						return err
					})
				}
				waitForMetric(t, registry, "revstore_expensive_writes_waiting", txnCount-expectedPendingCount)
			}()
			require.NoError(t, txns.Wait())
		})
	}
}
