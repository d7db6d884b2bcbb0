package wire_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/wire"
)

var heldVersion = kv.KeyValue{Key: []byte("a"), Value: bytes.Repeat([]byte("value"), 60), CreateRevision: 2, ModRevision: 3, Version: 2}

func newUpdate(value []byte) *kv.Event {
	return &kv.Event{Previous: heldVersion, Current: kv.KeyValue{Key: heldVersion.Key, Value: value, CreateRevision: 2, ModRevision: 7, Version: 3, Lease: 9}}
}

func rebuildEvent(encoded []byte, held *kv.KeyValue) (kv.Event, error) {
	parsed, err := wire.ParseDeltaEvent(encoded)
	if err != nil {
		return kv.Event{}, err
	}
	return parsed.BuildEvent(held)
}

func TestDeltaEventRejectsWrongBase(t *testing.T) {
	encoded := wire.EncodeDeltaEvent(newUpdate(slices.Concat(heldVersion.Value, []byte("!"))), true)
	for name, changeBase := range map[string]func(*kv.KeyValue){
		"absent":          func(base *kv.KeyValue) { *base = kv.KeyValue{} },
		"version":         func(base *kv.KeyValue) { base.Version-- },
		"create revision": func(base *kv.KeyValue) { base.CreateRevision++ },
		"shorter value":   func(base *kv.KeyValue) { base.Value = base.Value[:10] },
		"other value":     func(base *kv.KeyValue) { base.Value = bytes.ToUpper(base.Value) },
	} {
		base := heldVersion
		changeBase(&base)
		_, err := rebuildEvent(encoded, &base)
		require.ErrorIs(t, err, wire.ErrWrongBase, name)
	}
}

// FuzzDeltaEvent checks that an event is refused, or reaches the next proxy of a chain unchanged.
func FuzzDeltaEvent(f *testing.F) {
	deletion := &kv.Event{Previous: heldVersion, Current: kv.KeyValue{Key: heldVersion.Key, ModRevision: 7}}
	for _, event := range []*kv.Event{deletion, newUpdate(nil), newUpdate(make([]byte, 200)), newUpdate(heldVersion.Value[3:])} {
		f.Add(wire.EncodeDeltaEvent(event, true), true)
		f.Add(wire.EncodeDeltaEvent(event, false), false)
	}
	f.Fuzz(func(t *testing.T, encoded []byte, isHeld bool) {
		var held *kv.KeyValue
		if isHeld {
			held = &heldVersion
		}
		expected, err := rebuildEvent(encoded, held)
		if err != nil {
			return
		}
		actual, err := rebuildEvent(wire.EncodeDeltaEvent(&expected, isHeld), held)
		require.NoError(t, err)
		require.Equal(t, wire.AppendEvent(nil, &expected, true), wire.AppendEvent(nil, &actual, true))
	})
}
