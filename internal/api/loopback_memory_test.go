package api_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/api/lockpb"
	"github.com/voskar-cloud/revstore/internal/membudget"
)

func TestObserverSkipsNoValueWhileItWaitsForMemory(t *testing.T) {
	t.Parallel()
	// No response is taken for stalled, so each wait for their memory fails after RequestTimeout.
	s := startServerWithLargeValues(t, api.Config{StallTimeout: time.Hour, RequestTimeout: 100 * time.Millisecond})
	putValue := func(sizeBytes int) {
		require.NoError(t, getError(s.kv.Put(s.ctx, &pb.PutRequest{Key: []byte("election/1"), Value: make([]byte, sizeBytes)})))
	}
	putValue(1)
	stream, err := lockpb.NewElectionClient(s.connection).Observe(s.ctx, &lockpb.LeaderRequest{Name: []byte("election")})
	require.NoError(t, err)
	require.NoError(t, getError(stream.Recv()))
	var cancelFunctions []func()
	for err == nil {
		var cancel func()
		cancel, _, err = s.stallResponse(t, pb.KV_Range_FullMethodName, newLimitedRange(0))
		cancelFunctions = append(cancelFunctions, cancel)
	}
	valueSizes := []int{1500 << 10, 1501 << 10, 2}
	for _, sizeBytes := range valueSizes {
		putValue(sizeBytes)
	}
	for _, cancel := range cancelFunctions {
		time.AfterFunc(500*time.Millisecond, cancel)
	}
	for _, sizeBytes := range valueSizes {
		leader, err := stream.Recv()
		require.NoError(t, err)
		require.Equal(t, sizeBytes, len(leader.Kv.Value))
	}
}

func TestObserverPassesRevisionAboveResponseLimit(t *testing.T) {
	t.Parallel()
	s := startTestServer(t, api.Config{Memory: membudget.MinBudget})
	putKey := func(key, value string) {
		require.NoError(t, getError(s.kv.Put(s.ctx, &pb.PutRequest{Key: []byte(key), Value: []byte(value)})))
	}
	putKey("election/1", "first")
	stream, err := lockpb.NewElectionClient(s.connection).Observe(s.ctx, &lockpb.LeaderRequest{Name: []byte("election")})
	require.NoError(t, err)
	require.NoError(t, getError(stream.Recv()))
	for index := range 8 {
		putKey(fmt.Sprint("election/2", index, strings.Repeat("k", 1<<20)), "")
	}
	require.NoError(t, getError(s.kv.DeleteRange(s.ctx, &pb.DeleteRangeRequest{Key: []byte("election/2"), RangeEnd: []byte("election/3")})))
	values := []string{"second", "third"}
	for _, value := range values {
		putKey("election/1", value)
	}
	for _, value := range values {
		leader, err := stream.Recv()
		require.NoError(t, err)
		require.Equal(t, value, string(leader.Kv.Value))
	}
}
