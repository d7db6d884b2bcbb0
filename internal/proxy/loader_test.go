package proxy

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/voskar-cloud/revstore/internal/kv"
)

var errScanFailed = errors.New("injected failure")

// listScanner serves versions, and fails at failingKey.
type listScanner struct {
	versions   []*mvccpb.KeyValue
	failingKey string
}

func (s listScanner) ScanRange(_ context.Context, request *pb.RangeRequest, visit func([]*mvccpb.KeyValue) error) (*pb.RangeResponse, error) {
	keys := kv.ParseRange(request.Key, request.RangeEnd)
	selected := slices.DeleteFunc(slices.Clone(s.versions), func(version *mvccpb.KeyValue) bool { return !keys.Contains(version.Key) })
	for chunk := range slices.Chunk(selected, 3) {
		if slices.ContainsFunc(chunk, func(version *mvccpb.KeyValue) bool { return string(version.Key) == s.failingKey }) {
			return nil, errScanFailed
		}
		if err := visit(chunk); err != nil {
			return nil, err
		}
	}
	return &pb.RangeResponse{}, nil
}

func TestParallelScanVisitsEveryKeyInOrderOrFails(t *testing.T) {
	var versions []*mvccpb.KeyValue
	for index := range 500 {
		versions = append(versions, &mvccpb.KeyValue{Key: fmt.Appendf(nil, "%03d", index), Value: make([]byte, index%7*index)})
	}
	for _, failing := range []struct{ plannerKey, readerKey, visitorKey string }{{}, {plannerKey: "250"}, {readerKey: "250"}, {readerKey: "499"}, {visitorKey: "250"}} {
		scan := parallelScan{request: &pb.RangeRequest{Key: []byte("010"), RangeEnd: []byte{0}}, partBytes: 8 << 10}
		scan.recordVersions(versions[:10])
		visited := versions[:10:10]
		readers := slices.Repeat([]rangeScanner{listScanner{versions, failing.readerKey}}, readerCount)
		err := scan.run(t.Context(), listScanner{versions, failing.plannerKey}, readers, func(chunk []*mvccpb.KeyValue) error {
			_, err := listScanner{chunk, failing.visitorKey}.ScanRange(t.Context(), scan.request, func(part []*mvccpb.KeyValue) error {
				visited = append(visited, part...)
				return nil
			})
			return err
		})
		if failing.plannerKey+failing.readerKey+failing.visitorKey == "" {
			require.NoError(t, err)
			require.Len(t, visited, len(versions))
		} else {
			require.ErrorIs(t, err, errScanFailed, "%+v", failing)
		}
		require.True(t, slices.Equal(versions[:len(visited)], visited), "%+v", failing)
	}
}
