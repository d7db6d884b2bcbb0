package wire_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/wire"
)

func TestRangeEncoderMatchesProtobuf(t *testing.T) {
	var encoder wire.RangeEncoder
	rapid.Check(t, func(t *rapid.T) {
		summary := &etcdserverpb.RangeResponse{Count: rapid.Int64().Draw(t, "count")}
		expected := proto.CloneOf(summary)
		for index, valueBytes := range rapid.SliceOfN(rapid.IntRange(0, 70_000), 0, 20).Draw(t, "valueSizes") {
			key, value := []byte{byte(index)}, bytes.Repeat([]byte{byte(index)}, valueBytes)
			encoder.AddKey(&kv.KeyValue{Key: key, Value: value, ModRevision: 2, Lease: -1})
			expected.Kvs = append(expected.Kvs, &mvccpb.KeyValue{Key: key, Value: value, ModRevision: 2, Lease: -1})
		}
		buffers := encoder.EncodeChunk(summary)
		defer buffers.Free()
		actual := &etcdserverpb.RangeStreamResponse{}
		require.NoError(t, proto.Unmarshal(buffers.Materialize(), actual))
		require.True(t, proto.Equal(expected, actual.RangeResponse))
	})
}

func TestRangePartsHaveAnnouncedSizeAndMatchProtobuf(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var encoder wire.RangeEncoder
		var buffers mem.BufferSlice
		integers := rapid.SliceOfN(rapid.Uint64(), 5, 5).Draw(t, "integers")
		expected := &etcdserverpb.RangeResponse{Count: int64(integers[0]), More: rapid.Bool().Draw(t, "more"), Header: &etcdserverpb.ResponseHeader{
			ClusterId: integers[1], MemberId: integers[2], Revision: int64(integers[3]), RaftTerm: integers[4],
		}}
		expectedBytes := wire.FixedSummaryBytes
		for index, valueBytes := range rapid.SliceOfN(rapid.IntRange(0, 70_000), 0, 20).Draw(t, "valueSizes") {
			version := kv.KeyValue{Key: []byte{byte(index)}, ModRevision: 2}
			expectedBytes += wire.GetRangeKeySize(&version, valueBytes)
			version.Value = bytes.Repeat(version.Key, valueBytes)
			encoder.AddKey(&version)
			expected.Kvs = append(expected.Kvs, &mvccpb.KeyValue{Key: version.Key, Value: version.Value, ModRevision: 2})
			if rapid.Bool().Draw(t, "endsPart") {
				buffers = append(buffers, encoder.TakeKeys()...)
			}
			require.Equal(t, expectedBytes-wire.FixedSummaryBytes-buffers.Len(), encoder.GetHeldBytes())
		}
		buffers = append(append(buffers, encoder.TakeKeys()...), wire.EncodeFixedSummary(expected))
		require.Equal(t, expectedBytes, buffers.Len())
		actual := &etcdserverpb.RangeResponse{}
		require.NoError(t, proto.Unmarshal(buffers.Materialize(), actual))
		require.True(t, proto.Equal(expected, actual))
	})
}

func TestRangePaddingIsValidMessageOfRequestedSize(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sizeBytes := rapid.IntRange(wire.FixedSummaryBytes, 100_000).Draw(t, "sizeBytes")
		padding := wire.EncodeRangePadding(sizeBytes).Materialize()
		require.Len(t, padding, sizeBytes)
		require.NoError(t, proto.Unmarshal(padding, &etcdserverpb.RangeResponse{}))
	})
}

func TestRangeEncoderRetainsAtMostTwiceItsSize(t *testing.T) {
	for valueBytes := 4 << 10; valueBytes < 2<<20; valueBytes += valueBytes / 4 {
		var encoder wire.RangeEncoder
		for range 8 {
			encoder.AddKey(&kv.KeyValue{Value: make([]byte, valueBytes)})
		}
		buffers, retainedBytes := encoder.Encode(nil), 0
		for _, buffer := range buffers {
			retainedBytes += cap(buffer.ReadOnlyData())
		}
		require.LessOrEqual(t, retainedBytes, 2*buffers.Len(), "values of %d bytes", valueBytes)
		buffers.Free()
	}
}
