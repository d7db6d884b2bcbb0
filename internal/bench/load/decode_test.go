package load

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

var exampleResponse = &pb.WatchResponse{WatchId: 3, Events: []*mvccpb.Event{
	{Kv: &mvccpb.KeyValue{Key: []byte("a"), Value: []byte("b"), CreateRevision: 2, ModRevision: 1 << 51, Version: 4, Lease: -5}},
	{Type: mvccpb.Event_DELETE, Kv: &mvccpb.KeyValue{Key: []byte("c")}, PrevKv: &mvccpb.KeyValue{Key: []byte("c"), Version: 1}},
}}

// FuzzDecodeWatchEvents requires no panic on any input, and protobuf's result on canonical input.
func FuzzDecodeWatchEvents(f *testing.F) {
	encoded, err := proto.Marshal(exampleResponse)
	require.NoError(f, err)
	f.Add(encoded)
	f.Add(encoded[:len(encoded)-1])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		_, _ = decodeWatchEvents(encoded, new(event), func(*event) error { return nil })
		require.LessOrEqual(t, (&pageVerifier{rangeEnd: []byte{0xff}}).consumeFields(encoded), len(encoded))
		var response pb.WatchResponse
		if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(encoded, &response) != nil {
			return
		}
		canonical, err := proto.Marshal(&response)
		require.NoError(t, err)
		require.NoError(t, proto.Unmarshal(canonical, &response))
		var expected, actual []event
		for _, decoded := range response.Events {
			expected = append(expected, convertEvent(decoded))
		}
		_, err = decodeWatchEvents(canonical, new(event), func(e *event) error {
			actual = append(actual, *e)
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func TestDecodeWatchEventsDoesNotAllocate(t *testing.T) {
	encoded, err := proto.Marshal(exampleResponse)
	require.NoError(t, err)
	scratch := new(event)
	require.Zero(t, testing.AllocsPerRun(100, func() { _, err = decodeWatchEvents(encoded, scratch, func(*event) error { return nil }) }))
	require.NoError(t, err)
}
