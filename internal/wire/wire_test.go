package wire_test

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/wire"
)

func drawKeyValue(t *rapid.T) (kv.KeyValue, *mvccpb.KeyValue) {
	message := &mvccpb.KeyValue{Key: rapid.SliceOfN(rapid.Byte(), 1, 200).Draw(t, "key"), ModRevision: rapid.Int64().Draw(t, "mod")}
	if rapid.Bool().Draw(t, "exists") {
		message.Value = bytes.Repeat([]byte{7}, rapid.IntRange(0, 20000).Draw(t, "valueBytes"))
		message.Version = rapid.Int64Min(1).Draw(t, "version")
		message.CreateRevision = rapid.Int64().Draw(t, "create")
		message.Lease = rapid.Int64().Draw(t, "lease")
	}
	return kv.KeyValue{
		Key: message.Key, Value: message.Value, Version: message.Version, Lease: kv.LeaseID(message.Lease),
		CreateRevision: kv.Revision(message.CreateRevision), ModRevision: kv.Revision(message.ModRevision),
	}, message
}

// drawEvents returns equal events as shared buffers, as copied bytes and as messages.
func drawEvents(t *rapid.T) (shared mem.BufferSlice, copied []byte, messages []*mvccpb.Event) {
	for range rapid.IntRange(0, 5).Draw(t, "eventCount") {
		event, message := &kv.Event{}, &mvccpb.Event{}
		event.Current, message.Kv = drawKeyValue(t)
		event.Previous, message.PrevKv = drawKeyValue(t)
		withPrevious := rapid.Bool().Draw(t, "withPrevious")
		if !withPrevious || !event.Previous.Exists() {
			message.PrevKv = nil
		}
		if event.IsDelete() {
			message.Type = mvccpb.Event_DELETE
		}
		shared = wire.NewSharedEvent(event, withPrevious).AppendTo(shared)
		copied = wire.AppendEvent(copied, event, withPrevious)
		messages = append(messages, message)
	}
	return shared, copied, messages
}

func TestEventListEqualsCopiedEvents(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		withPrevious := rapid.Bool().Draw(t, "withPrevious")
		var events []*kv.Event
		var expected []byte
		for range rapid.IntRange(0, 5).Draw(t, "eventCount") {
			event := &kv.Event{}
			event.Current, _ = drawKeyValue(t)
			event.Previous, _ = drawKeyValue(t)
			events, expected = append(events, event), wire.AppendEvent(expected, event, withPrevious)
		}
		require.Equal(t, expected, wire.AppendEvents(nil, events, withPrevious).Materialize())
	})
}

func TestEncodingsEqualProtobuf(t *testing.T) {
	var decoder wire.BatchDecoder // Reused, so that no field of an earlier event may remain.
	rapid.Check(t, func(t *rapid.T) {
		shared, copied, events := drawEvents(t)
		require.Equal(t, copied, shared.Materialize())
		origin := rapid.Make[wire.Origin]().Draw(t, "origin")
		response := wire.WatchResponse{
			Revision: rapid.Make[kv.Revision]().Draw(t, "revision"), WatchID: rapid.Int64().Draw(t, "id"),
			Created: rapid.Bool().Draw(t, "created"), Canceled: rapid.Bool().Draw(t, "canceled"),
			Fragment: rapid.Bool().Draw(t, "fragment"), CancelReason: rapid.String().Draw(t, "reason"),
			CompactRevision: rapid.Make[kv.Revision]().Draw(t, "compactRevision"), Events: shared,
		}
		expected := &pb.WatchResponse{
			Header: &pb.ResponseHeader{
				ClusterId: origin.ClusterID, MemberId: origin.MemberID, RaftTerm: origin.RaftTerm,
				Revision: int64(response.Revision),
			},
			WatchId: response.WatchID, Created: response.Created, Canceled: response.Canceled, Events: events,
			Fragment: response.Fragment, CancelReason: response.CancelReason,
			CompactRevision: int64(response.CompactRevision),
		}
		expectedBytes, err := wire.Codec{}.Marshal(expected)
		require.NoError(t, err)
		actualBytes, err := wire.Codec{}.Marshal(response.Encode(origin))
		require.NoError(t, err)
		require.Equal(t, expectedBytes.Materialize(), actualBytes.Materialize())

		format := rapid.SampledFrom(blockFormats).Draw(t, "format")
		response.Events = mem.BufferSlice{mem.SliceBuffer(wire.AppendBlocks(nil, copied, format))}
		batch, actual := response.EncodeBatch(origin).Materialize(), &pb.WatchResponse{}
		require.NoError(t, decoder.DecodeBatch(batch, math.MaxInt32, actual))
		require.True(t, proto.Equal(expected, actual))

		envelope := &historypb.WatchBatchesResponse{}
		require.NoError(t, proto.Unmarshal(batch, envelope))
		require.Len(t, envelope.Blocks, min(1, len(events)))
		require.NoError(t, proto.Unmarshal(envelope.WatchResponse, actual))
		require.Equal(t, expected.WatchId, actual.WatchId)
	})
}

func TestSplitKeepsEventsAndRespectsLimit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shared, copied, _ := drawEvents(t)
		limitBytes := rapid.IntRange(1, 30000).Draw(t, "limitBytes")
		fragments := (&wire.WatchResponse{Events: shared}).Split(limitBytes)
		var joined []byte
		for index, fragment := range fragments {
			events := fragment.Events.Materialize()
			joined = append(joined, events...)
			message, err := fragment.Decode()
			require.NoError(t, err)
			require.Equal(t, index < len(fragments)-1, message.Fragment)
			require.True(t, len(events) < limitBytes || len(message.Events) == 1)
		}
		require.Equal(t, copied, joined)
	})
}

func TestSplitCopiesNoEvent(t *testing.T) {
	version := kv.KeyValue{Key: []byte("key"), Value: make([]byte, 1000), ModRevision: 2, Version: 1}
	event := wire.AppendEvent(nil, &kv.Event{Current: version}, false)
	events := slices.Concat(event, event)
	fragments := (&wire.WatchResponse{Events: mem.BufferSlice{mem.SliceBuffer(events)}}).Split(len(event))
	require.Len(t, fragments, 2)
	require.Same(t, &events[len(event)], &fragments[1].Events[0].ReadOnlyData()[0])
}

var blockFormats = []wire.BlockFormat{wire.ZstdBlocks, wire.LZ4Blocks}

func encodeBatch(valueBytes int, format wire.BlockFormat) []byte {
	version := kv.KeyValue{Key: []byte("key"), Value: bytes.Repeat([]byte("v"), valueBytes), ModRevision: 2, Version: 1}
	events := wire.AppendEvent(nil, &kv.Event{Current: version, Previous: version}, true)
	blocks := mem.SliceBuffer(wire.AppendBlocks(nil, events, format))
	response := wire.WatchResponse{Revision: 2, Events: mem.BufferSlice{blocks}}
	return response.EncodeBatch(wire.Origin{}).Materialize()
}

func TestEventCanSpanBlocks(t *testing.T) {
	for _, format := range blockFormats {
		message, response := encodeBatch(wire.MaxBlockBytes, format), &pb.WatchResponse{}
		require.NoError(t, new(wire.BatchDecoder).DecodeBatch(message, math.MaxInt32, response))
		require.Equal(t, wire.MaxBlockBytes, bytes.Count(response.Events[0].PrevKv.Value, []byte("v")))
	}
}

func TestDecodeBatchRefusesMalformedMessages(t *testing.T) {
	encodeBlock := func(block ...byte) []byte {
		message, err := proto.Marshal(&historypb.WatchBatchesResponse{Blocks: [][]byte{block}})
		require.NoError(t, err)
		return message
	}
	valid := encodeBatch(100, wire.ZstdBlocks)
	for name, message := range map[string][]byte{
		"truncated message":     valid[:len(valid)-1],
		"empty block":           encodeBlock(),
		"truncated block":       encodeBlock(2, 0),
		"unknown format":        encodeBlock(4, 0),
		"truncated LZ4 header":  encodeBlock(3, 0),
		"LZ4 above block limit": encodeBlock(3, 1, 0, 0x80, 0),
		"LZ4 below stated size": encodeBlock(3, 3, 0, 0, 0, 0x20, 8, 1),
		"LZ4 above stated size": encodeBlock(3, 1, 0, 0, 0, 0x20, 8, 1),
		"LZ4 above limit":       encodeBatch(1000, wire.LZ4Blocks),
		"above limit":           encodeBatch(1000, wire.ZstdBlocks),
		"event without key":     wire.AppendBlocks(nil, wire.AppendEvent(nil, &kv.Event{}, false), wire.ZstdBlocks),
		"truncated event":       wire.AppendBlocks(nil, []byte{0x5a, 9}, wire.ZstdBlocks),
	} {
		require.ErrorIs(t, new(wire.BatchDecoder).DecodeBatch(message, 1000, &pb.WatchResponse{}), wire.ErrMalformed, name)
	}
}

// FuzzDecodeBatch treats its input both as a message and as the content of a valid block.
func FuzzDecodeBatch(f *testing.F) {
	f.Add(encodeBatch(300, wire.ZstdBlocks))
	f.Add(encodeBatch(300, wire.LZ4Blocks))
	f.Add(wire.AppendEvent(nil, &kv.Event{Current: kv.KeyValue{Key: []byte("key"), ModRevision: 5}}, false))
	f.Fuzz(func(t *testing.T, input []byte) {
		for _, message := range [][]byte{input, wire.AppendBlocks(nil, input, wire.LZ4Blocks)} {
			response := &pb.WatchResponse{}
			if err := new(wire.BatchDecoder).DecodeBatch(message, 1<<16, response); err != nil {
				require.ErrorIs(t, err, wire.ErrMalformed)
				continue
			}
			for _, event := range response.Events {
				require.NotEmpty(t, event.Kv.Key)
			}
		}
	})
}
