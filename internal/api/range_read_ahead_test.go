package api_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

const streamedKeyCount = 600

func formatStreamedKey(index int) string { return fmt.Sprintf("/registry/pods/%04d", index) }

// startStreamedServer returns a server whose engine can divide ranges, and the revision of its last key. The values
// have 20 KB, apart from a run of 300 KB that makes a predicted chunk too large.
func startStreamedServer(t *testing.T, registry *prometheus.Registry) (s *testServer, revision int64) {
	engine, err := segment.Open(vfs.OS{}, t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { _ = engine.Close() })
	s = startTestServerOn(t, api.Config{Registry: registry}, engine)
	for index := range streamedKeyCount {
		repeatCount := 5000
		if index/20 == 20 {
			repeatCount = 75_000
		}
		value := strings.Repeat(fmt.Sprintf("%04d", index), repeatCount)
		response, err := s.client.Put(s.ctx, formatStreamedKey(index), value)
		require.NoError(t, err)
		revision = response.Header.Revision
	}
	return s, revision
}

func (s *testServer) receiveRangeStream(request *pb.RangeRequest) (*pb.RangeResponse, error) {
	merged := &pb.RangeResponse{}
	stream, err := s.kv.RangeStream(s.ctx, request)
	for err == nil {
		var chunk *pb.RangeStreamResponse
		chunk, err = stream.Recv()
		proto.Merge(merged, chunk.GetRangeResponse())
	}
	if errors.Is(err, io.EOF) {
		return merged, nil
	}
	return merged, err
}

func TestRangeStreamEqualsRangeWhateverTheChunksThatAreReadAhead(t *testing.T) {
	registry := prometheus.NewRegistry()
	s, revision := startStreamedServer(t, registry)
	// At revision, the newest keys predict too few keys in one part of the range, and keys in an empty part.
	_, err := s.client.Delete(s.ctx, formatStreamedKey(200), clientv3.WithRange(formatStreamedKey(230)))
	require.NoError(t, err)
	for index := range 150 {
		_, err = s.client.Put(s.ctx, fmt.Sprint(formatStreamedKey(300), "/", index), "later")
		require.NoError(t, err)
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 24 {
		request := &pb.RangeRequest{
			Key:      []byte(formatStreamedKey(random.IntN(350))),
			RangeEnd: []byte(formatStreamedKey(350 + random.IntN(300))),
			Revision: revision * random.Int64N(2), Limit: random.Int64N(400) * random.Int64N(2),
		}
		expected, err := s.backend.store.Range(request)
		require.NoError(t, err)
		actual, err := s.receiveRangeStream(request)
		require.NoError(t, err)
		actual.Header = &pb.ResponseHeader{Revision: actual.Header.Revision}
		require.True(t, proto.Equal(expected, actual), "response to %v differs from the store", request)
	}

	ctx, cancel := context.WithCancel(s.ctx)
	stream, err := s.kv.RangeStream(ctx, &pb.RangeRequest{Key: []byte("/"), RangeEnd: []byte("0")})
	require.NoError(t, err)
	_, err = stream.Recv()
	require.NoError(t, err)
	cancel()
	waitForMetric(t, registry, "revstore_message_memory_bytes", 0)
}

func TestRangeStreamHidesSecretInChunkThatIsReadAhead(t *testing.T) {
	s, _ := startStreamedServer(t, prometheus.NewRegistry())
	var revision int64
	for index := range 300 {
		resource := []string{"roles", "secrets", "services"}[(index+149)/150]
		key := fmt.Sprintf("/registry/%s/default/%03d", resource, index)
		response, err := s.client.Put(s.ctx, key, strings.Repeat("v", 20_000))
		require.NoError(t, err)
		revision = response.Header.Revision
	}
	_, err := s.client.Compact(s.ctx, revision)
	require.NoError(t, err)
	received, err := s.receiveRangeStream(&pb.RangeRequest{
		Key: []byte(formatStreamedKey(430)), RangeEnd: []byte("0"), Revision: revision - 1,
	})
	require.ErrorIs(t, err, rpctypes.ErrGRPCCompacted)
	for _, version := range received.Kvs {
		require.NotContains(t, string(version.Key), "secrets")
	}
}
