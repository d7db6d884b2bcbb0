package wire_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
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

func TestRangeResponseRetainsLittleMoreThanItsSize(t *testing.T) {
	for _, keyCount := range []int{1, 2, 20} {
		for _, valueBytes := range []int{16 << 10, 17 << 10, 32 << 10, 64 << 10, 128 << 10, 512 << 10, 1 << 20} {
			var encoder wire.RangeEncoder
			value := bytes.Repeat([]byte("abc"), valueBytes)[:valueBytes]
			for range keyCount {
				encoder.AddKey(&kv.KeyValue{Key: []byte("key"), Value: value, ModRevision: 2})
			}
			encoded, capacityBytes := encoder.Encode(nil), 0
			for _, buffer := range encoded {
				capacityBytes += cap(buffer.ReadOnlyData())
			}
			require.LessOrEqual(t, capacityBytes, encoded.Len()*5/4, "%d values of %d bytes", keyCount, valueBytes)
			var decoded etcdserverpb.RangeResponse
			require.NoError(t, wire.Codec{}.Unmarshal(encoded, &decoded))
			require.Len(t, decoded.Kvs, keyCount)
			require.Equal(t, value, decoded.Kvs[keyCount-1].Value)
			encoded.Free()
		}
	}
}

func FuzzDecodeStreamedKeysMatchesProtobuf(f *testing.F) {
	seed, err := proto.Marshal(&etcdserverpb.RangeStreamResponse{RangeResponse: &etcdserverpb.RangeResponse{
		Header: &etcdserverpb.ResponseHeader{Revision: 9}, Count: 2, More: true,
		Kvs: []*mvccpb.KeyValue{
			{Key: []byte("a"), Value: []byte("value"), CreateRevision: 2, ModRevision: 3, Version: 4, Lease: -5},
			{Key: []byte("b")},
		},
	}})
	require.NoError(f, err)
	f.Add(seed)
	f.Add(seed[:len(seed)-7])
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, message []byte) {
		actual, err := wire.DecodeStreamedKeys(message)
		var expected etcdserverpb.RangeStreamResponse
		if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(message, &expected) != nil {
			return
		}
		// The decoder is defined for the canonical encoding, which every server sends.
		if canonical, _ := proto.Marshal(&expected); bytes.Equal(canonical, message) {
			require.NoError(t, err)
			require.True(t, slices.EqualFunc(expected.GetRangeResponse().GetKvs(), actual,
				func(left, right *mvccpb.KeyValue) bool { return proto.Equal(left, right) }))
		}
	})
}
