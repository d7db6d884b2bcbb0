package overload

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/internal/bench/rpc"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

const connectionCount = 30

// retryingWriters repeat each failed write after retryDelay, without backoff.
type retryingWriters struct {
	pool       *rpc.Pool
	retryDelay time.Duration
	ctx        context.Context
	incomplete sync.WaitGroup

	appliedCount, refusedCount, failedCount atomic.Int64
}

func startCluster(t *testing.T, memberCount int, retryDelay time.Duration) (*localcluster.Cluster, *retryingWriters) {
	cluster := clustertest.StartCluster(t, localcluster.Config{MemberCount: memberCount, Environment: []string{"GOMAXPROCS=1"}})
	pool, err := rpc.NewPool(t.Context(), cluster.GetEndpoints(), 0, connectionCount, rpc.Options{Timeout: time.Hour})
	require.NoError(t, err)
	return cluster, &retryingWriters{pool: pool, retryDelay: retryDelay, ctx: clustertest.NewContext(t)}
}

// startWriter sends request until it succeeds, and then again as long as endTime has not passed.
func (w *retryingWriters) startWriter(request rpc.Message, endTime time.Time) {
	w.incomplete.Add(1)
	var sendRequest func()
	handleEnd := func(_ string, _ []byte, err error) {
		switch {
		case err == nil:
			w.appliedCount.Add(1)
		case errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests):
			w.refusedCount.Add(1)
		default:
			w.failedCount.Add(1)
		}
		switch {
		case w.ctx.Err() != nil || err == nil && time.Now().After(endTime):
			w.incomplete.Done()
		case err == nil:
			go sendRequest()
		default:
			time.AfterFunc(w.retryDelay, sendRequest)
		}
	}
	sendRequest = func() {
		err := w.pool.StartCall(pb.KV_Txn_FullMethodName, request, handleEnd)
		if err != nil {
			handleEnd("", nil, err)
		}
	}
	sendRequest()
}

func encodePut(key string, valueBytes int, compares ...*pb.Compare) rpc.Message {
	put := &pb.PutRequest{Key: []byte(key), Value: make([]byte, valueBytes)}
	_, _ = rand.Read(put.Value)
	return rpc.EncodeMessage(&pb.TxnRequest{Compare: compares, Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}}})
}

// Refusals and readers can take all of the processor. Admitted writes then time out and join the retries.
func TestRetriesAfterPauseDoNotSustainOverload(t *testing.T) {
	const writeCount = 100_000
	cluster, writers := startCluster(t, 1, 200*time.Millisecond)
	member := cluster.GetMembers()[0]
	require.NoError(t, member.Pause())
	for index := range writeCount {
		writers.startWriter(encodePut(fmt.Sprint("key", index), 2000), time.Time{})
	}
	require.NoError(t, member.Resume())
	writers.incomplete.Wait()

	t.Logf("%d refusals", writers.refusedCount.Load())
	require.EqualValues(t, writeCount, writers.appliedCount.Load())
	require.Zero(t, writers.failedCount.Load(), "writes with an unknown outcome")
	response, err := clustertest.NewClient(t, cluster).Get(writers.ctx, "key0")
	require.NoError(t, err)
	require.EqualValues(t, 1+writeCount, response.Header.Revision, "a refused write was applied")
}

func TestLeasesSurviveOverloadOfExpensiveWrites(t *testing.T) {
	const leaseCount, ttlSeconds, comparedKeyCount, writerCount = 300, 3, 1000, 12_000
	cluster, writers := startCluster(t, 3, time.Second)
	for index := range comparedKeyCount {
		writers.startWriter(encodePut(fmt.Sprint("a", index), 0), time.Time{})
	}
	writers.incomplete.Wait()
	client := clustertest.NewClient(t, cluster)
	var lostCount atomic.Int64
	for range leaseCount {
		lease, err := client.Grant(writers.ctx, ttlSeconds)
		require.NoError(t, err)
		renewals, err := client.KeepAlive(t.Context(), lease.ID)
		require.NoError(t, err)
		go func() {
			for range renewals { // Only the end of the channel matters.
			}
			lostCount.Add(1)
		}()
	}

	compare := &pb.Compare{Key: []byte("a"), RangeEnd: []byte("b"), Target: pb.Compare_VALUE}
	endTime := time.Now().Add(3 * ttlSeconds * time.Second)
	for index := range writerCount {
		writers.startWriter(encodePut(fmt.Sprint("key", index), 500, compare), endTime)
	}
	writers.incomplete.Wait()
	t.Logf("%d writes, %d refusals, %d timeouts", writers.appliedCount.Load(), writers.refusedCount.Load(), writers.failedCount.Load())
	require.Zero(t, lostCount.Load())
}

func TestBulkLoadWithBoundedConcurrencyIsNotRefused(t *testing.T) {
	cluster, writers := startCluster(t, 3, 200*time.Millisecond)
	endTime := time.Now().Add(4 * time.Second)
	for index := range 2000 {
		writers.startWriter(encodePut(fmt.Sprint("key", index), 200), endTime)
	}
	for _, member := range cluster.GetMembers() {
		require.NoError(t, member.Pause())
		time.Sleep(time.Second)
		require.NoError(t, member.Resume())
	}
	writers.incomplete.Wait()
	require.NoError(t, writers.ctx.Err())
	require.Zero(t, writers.refusedCount.Load())
}
