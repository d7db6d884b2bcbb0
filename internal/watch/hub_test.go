package watch_test

import (
	"bytes"
	"fmt"
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
	"github.com/voskar-cloud/revstore/internal/watch"
)

// stateMachine connects a hub to the real state machine, and counts the hub's reads from storage.
type stateMachine struct {
	*testStore
	store     *mvcc.Store
	index     uint64
	readCount int
}

func newStateMachine(t *testing.T) *stateMachine {
	hub := watch.NewHub(watch.Config{})
	engine, err := segment.Open(memfs.New(1), "/data")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	store, err := mvcc.Open(engine, nil, hub)
	require.NoError(t, err)
	machine := &stateMachine{testStore: &testStore{t: t, hub: hub}, store: store}
	hub.SetSource(machine)
	machine.readCount = 0
	return machine
}

func (m *stateMachine) AcquireWatchView() (storage.View, kv.Revision) {
	m.readCount++
	return m.store.AcquireWatchView()
}

// applyOperations applies one transaction, and returns a weak pointer to its command.
func (m *stateMachine) applyOperations(operations ...*pb.RequestOp) weak.Pointer[byte] {
	command, err := m.store.EncodeWriteTxn(&pb.TxnRequest{Success: operations})
	require.NoError(m.t, err)
	m.applyCommand(command)
	return weak.Make(&command[0])
}

func (m *stateMachine) applyCommand(command []byte) {
	m.index++
	_, err := m.store.Apply([]mvcc.Batch{{Index: m.index, Commands: [][]byte{command}}})
	require.NoError(m.t, err)
}

func newPut(key string, valueBytes int) *pb.RequestOp {
	request := &pb.PutRequest{Key: []byte(key), Value: bytes.Repeat([]byte("v"), valueBytes)}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: request}}
}

func newPrefixDeletion(prefix string) *pb.RequestOp {
	request := &pb.DeleteRangeRequest{Key: []byte(prefix), RangeEnd: []byte(prefix + "\xff")}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: request}}
}

// watchPrefix returns a stream with one idle watcher.
func (s *testStore) watchPrefix(prefix string) *testStream {
	stream := s.openStream(watch.StreamOptions{})
	stream.createWatcher(&pb.WatchCreateRequest{Key: []byte(prefix), RangeEnd: []byte(prefix + "\xff")})
	stream.pollAll()
	return stream
}

func TestOversizedRevisionAffectsOnlyTheFeedsOfItsKeys(t *testing.T) {
	machine := newStateMachine(t)
	machine.applyOperations(newPut("a", 1), newPut("e", 1))
	for index := range 10 {
		machine.applyOperations(newPut(fmt.Sprint("c", index), 1<<20))
	}
	first, large, last := machine.watchPrefix("a"), machine.watchPrefix("c"), machine.watchPrefix("e")
	idle, unread := machine.watchPrefix("c5x"), machine.watchPrefix("d")
	machine.applyOperations(newPut("d", 1))

	machine.applyOperations(newPrefixDeletion("a"), newPrefixDeletion("c"), newPrefixDeletion("e"))
	require.False(t, idle.consumeWake())
	machine.applyOperations(newPut("c5x", 1))
	idle.requireResponses("id=0 revision=15 events=1")
	unread.requireResponses("id=0 revision=15 events=1")
	require.Zero(t, machine.readCount)

	first.requireResponses("id=0 revision=15 events=1")
	large.requireResponses("id=0 revision=15 events=11")
	last.requireResponses("id=0 revision=15 events=1")
	require.Equal(t, 3, machine.readCount)
}

func TestRecentEventsDoNotRetainTheirCommands(t *testing.T) {
	machine := newStateMachine(t)
	stream := machine.watchPrefix("pointer")
	var commands []weak.Pointer[byte]
	for _, valueBytes := range []int{10, 10, 0} {
		commands = append(commands, machine.applyOperations(newPut("pointer", valueBytes), newPut("blob", 100_000)))
	}
	machine.applyOperations(newPut("other", 1))
	runtime.GC()
	for index, command := range commands {
		require.True(t, command.Value() == nil, "command %d is retained", index)
	}
	stream.requireResponses("id=0 revision=5 events=3")
	require.Zero(t, machine.readCount)
}

func TestValueFromDeltaIsNotCopied(t *testing.T) {
	store := newTestStore(t, watch.Config{})
	store.putValues("a", 1, 1000)
	stream := store.watchPrefix("a")
	store.applyWrites(write{"a", string(make([]byte, 1000))})
	event := &store.unpublished[0].Events[0]
	event.Delta = make([]byte, 100)
	value, valueDelta := event.Current.Value, weak.Make(&event.Delta[0])
	store.publishChanges()
	event.Delta = nil

	runtime.GC()
	require.True(t, valueDelta.Value() == nil, "the delta is retained")
	responses, _, err := stream.Poll()
	require.NoError(t, err)
	require.Same(t, &value[0], &responses[0].Events[1].ReadOnlyData()[0])
}

// This test is expected to fail: see journal/bugs/idle-watcher-of-member-compacted.md.
func TestIdleWatcherSurvivesSnapshotAfterPurge(t *testing.T) {
	store := newTestStore(t, watch.Config{})
	idle := store.watchPrefix("idle")
	for range 3 {
		store.applyWrites(write{"other", "value"})
	}
	store.unpublished = nil // A snapshot publishes a revision without its changes.
	store.discardBefore(store.engine.GetRevision())

	responses := idle.pollAll()
	require.Len(t, responses, 1, "the expected failure did not occur: remove the skip, and the known issue")
	require.NotZero(t, responses[0].CompactRevision)
	t.Skip("expected failure: an idle watcher ends as compacted if its member has missed revisions that are purged")
}
