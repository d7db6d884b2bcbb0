package wire_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/wire"
)

func FuzzParseDeltaEventAgreesWithGeneratedCode(f *testing.F) {
	complete := &deltapb.Event{
		Key: []byte("key"), ModRevision: 2, CreateRevision: 3, Version: 4, Lease: -5,
		Value: []byte("value"), CompressedValue: []byte("compressed"), ValueDelta: []byte("delta"),
		Checksum: new(uint32(0xfedcba98)),
	}
	complete.Previous = proto.CloneOf(complete)
	fields := complete.ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		require.True(f, complete.ProtoReflect().Has(fields.Get(index)), "the seed lacks %s", fields.Get(index).Name())
	}
	seed, err := proto.Marshal(complete)
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		_, _ = wire.ParseDeltaEvent(encoded) // No input may cause a panic.
		expected := new(deltapb.Event)
		err := proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, expected)
		if err != nil || len(expected.Key) == 0 || expected.ModRevision <= 0 || expected.Previous.GetPrevious() != nil {
			return
		}
		canonical, err := proto.Marshal(expected)
		require.NoError(t, err)
		actual, err := wire.ParseDeltaEvent(canonical)
		require.NoError(t, err)
		require.True(t, proto.Equal(expected, &actual.Event), "parsed %v, expected %v", &actual.Event, expected)
	})
}

func TestParseDeltaEventCopiesOnlyKey(t *testing.T) {
	encoded, err := proto.Marshal(&deltapb.Event{Key: []byte("key"), ModRevision: 2, Value: []byte{1}})
	require.NoError(t, err)
	parsed, err := wire.ParseDeltaEvent(encoded)
	require.NoError(t, err)
	clear(encoded)
	require.Equal(t, []byte("key"), parsed.Key)
	require.Equal(t, []byte{0}, parsed.Value)
}
