package watch_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/watch"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// swapValue applies a compare-and-swap, which is a delta, to the key that was written last.
func (m *stateMachine) swapValue(key string, valueBytes int) {
	guard := &pb.Compare{Key: []byte(key), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: int64(m.store.GetRevision())}}
	command, err := m.store.EncodeWriteTxn(&pb.TxnRequest{Compare: []*pb.Compare{guard}, Success: []*pb.RequestOp{newPut(key, valueBytes)}})
	require.NoError(m.t, err)
	m.applyCommand(command)
}

func pollDeltaEvent(t *testing.T, subscription *watch.Subscription) *wire.DeltaEvent {
	page, err := subscription.Poll(t.Context())
	require.NoError(t, err)
	require.Len(t, page.Events, 1)
	event, err := wire.ParseDeltaEvent(page.Events[0])
	require.NoError(t, err)
	return event
}

func TestEventsWithoutValuesReachOnlySubscribersThatHoldTheKey(t *testing.T) {
	m, keys := newStateMachine(t), kv.NewRangeSet(kv.ParseRange([]byte("a"), []byte("a\xff")))
	m.applyOperations(newPut("a1", 1000))
	subscription, err := m.hub.OpenSubscription(0, nil)
	require.NoError(t, err)
	defer subscription.Close()
	subscription.SetSelection(wire.Selection{Keys: keys, HeldKeys: keys})
	m.swapValue("a1", 1001)
	require.NotNil(t, pollDeltaEvent(t, subscription).Checksum)
	require.Zero(t, m.readCount)
	m.swapValue("a1", 1002)
	require.EqualValues(t, 2, m.store.GetOmittedValueCount())

	subscription.SetSelection(wire.Selection{Keys: keys})
	event, err := pollDeltaEvent(t, subscription).BuildEvent(nil)
	require.NoError(t, err)
	require.Equal(t, []int{1001, 1002}, []int{len(event.Previous.Value), len(event.Current.Value)})

	stream := m.openStream(watch.StreamOptions{})
	stream.createWatcher(&pb.WatchCreateRequest{Key: keys[0].Start, RangeEnd: keys[0].End, StartRevision: 3, PrevKv: true})
	m.swapValue("a1", 1003)
	require.EqualValues(t, 2, m.store.GetOmittedValueCount())
	var valueSizes []int
	for _, response := range stream.pollAll() {
		for _, received := range response.Events {
			valueSizes = append(valueSizes, len(received.PrevKv.Value), len(received.Kv.Value))
		}
	}
	require.Equal(t, []int{1000, 1001, 1001, 1002, 1002, 1003}, valueSizes)
}

func TestValuesAreNeededOnlyForWatchedKeys(t *testing.T) {
	m := newStateMachine(t)
	listDemand := func() []bool {
		for range m.hub.GetStats().WatcherCount + 1 {
			m.applyOperations(newPut("z", 1))
		}
		return []bool{m.hub.NeedsValues([]byte("a1")), m.hub.NeedsValues([]byte("a2")), m.hub.NeedsValues([]byte("b"))}
	}
	wide := m.watchPrefix("a")
	require.True(t, m.hub.NeedsValues([]byte("a1")))
	require.Equal(t, []bool{true, true, false}, listDemand())
	narrow := m.watchPrefix("a1")
	wide.Close()
	require.Equal(t, []bool{true, false, false}, listDemand())
	narrow.Close()
	require.Equal(t, []bool{false, false, false}, listDemand())
}
