package api_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/membudget"
)

func TestPutsThatCopyValuesWaitOutsideLog(t *testing.T) {
	const putCount, expectedPendingCount = 100, 64
	registry := prometheus.NewRegistry()
	server := startTestServer(t, api.Config{Registry: registry})
	_, err := server.client.Put(server.ctx, "key", "value")
	require.NoError(t, err)
	var puts errgroup.Group
	func() {
		server.backend.commitMutex.Lock()
		defer server.backend.commitMutex.Unlock()
		for range putCount {
			puts.Go(func() error {
				_, err := server.client.Put(server.ctx, "key", "", clientv3.WithIgnoreValue())
				return err
			})
		}
		waitForMetric(t, registry, "revstore_copying_writes_waiting", putCount-expectedPendingCount)
	}()
	require.NoError(t, puts.Wait())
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
