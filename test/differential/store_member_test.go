package differential

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/memory"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/watch"
)

// memberOptions holds the properties of a member that must not affect the result of an entry.
type memberOptions struct {
	usesReferenceEngine bool
	memory              membudget.Budget
	// localPercent of the entries need results, and preparedPercent are prepared before their round is applied.
	localPercent, preparedPercent int
	// In watchedPercent of the rounds a watcher needs the values, and restartPercent start with empty caches.
	watchedPercent, restartPercent int
}

// storeMember is the state machine of a member.
type storeMember struct {
	memberOptions
	generator
	t         *testing.T
	path      string
	engine    storage.Engine
	store     *mvcc.Store
	isWatched bool
	// If every round is watched, stream watches all keys of hub with prev_kv. Otherwise both are nil.
	hub    *watch.Hub
	stream *watch.Stream
}

func openStoreMember(t *testing.T, seed uint64, options memberOptions) *storeMember {
	m := &storeMember{memberOptions: options, generator: generator{Rand: rand.New(rand.NewPCG(seed, 1))}, t: t, path: t.TempDir()}
	m.openStore()
	t.Cleanup(m.closeStore)
	if options.watchedPercent == 100 {
		m.hub = watch.NewHub(watch.Config{})
		m.hub.SetSource(m.store)
		m.stream = m.hub.OpenStream(watch.StreamOptions{})
		m.stream.HandleRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
			CreateRequest: &pb.WatchCreateRequest{RangeEnd: []byte{0}, PrevKv: true},
		}})
		t.Cleanup(m.stream.Close)
	}
	return m
}

func (m *storeMember) openStore() {
	var err error
	if m.usesReferenceEngine {
		m.engine = memory.New()
	} else {
		m.engine, err = segment.NewOptions(m.memory).Open(vfs.OS{}, m.path)
		require.NoError(m.t, err)
	}
	m.store, err = mvcc.Open(m.engine, m.engine.GetMetadata(), m)
	require.NoError(m.t, err)
	m.store.SetMemoryBudget(m.memory)
}

func (m *storeMember) closeStore() {
	m.store.Close()
	require.NoError(m.t, m.engine.Close())
}

// NeedsValues implements mvcc.Observer.
func (m *storeMember) NeedsValues([]byte) bool { return m.isWatched }

// OmitEvent implements mvcc.Observer.
func (*storeMember) OmitEvent([]byte, kv.Revision) {}

// Publish implements mvcc.Observer.
func (m *storeMember) Publish(changes []kv.Change, revision, oldestWatchRevision kv.Revision) {
	if m.hub != nil {
		m.hub.Publish(changes, revision, oldestWatchRevision)
	}
}

// readEvents returns the events since its last call.
func (m *storeMember) readEvents() (events []string) {
	for hasMore := true; hasMore; {
		responses, hasMoreResponses, err := m.stream.Poll()
		require.NoError(m.t, err)
		for index := range responses {
			decoded, err := responses[index].Decode()
			require.NoError(m.t, err)
			for _, event := range decoded.Events {
				events = append(events, event.String())
			}
		}
		hasMore = hasMoreResponses
	}
	return events
}

// applyRoundCopy is applyRound for commands that share one buffer, as those of a log entry do. The member must not
// modify the buffer. It must not retain it either, so the buffer is cleared afterwards.
func (m *storeMember) applyRoundCopy(batches []mvcc.Batch) map[uint64][]string {
	var original []byte
	for _, batch := range batches {
		original = append(original, bytes.Join(batch.Commands, nil)...)
	}
	buffer, offset := bytes.Clone(original), 0
	batches = slices.Clone(batches)
	for index := range batches {
		batches[index].Commands = slices.Clone(batches[index].Commands)
		for position, command := range batches[index].Commands {
			batches[index].Commands[position] = buffer[offset : offset+len(command)]
			offset += len(command)
		}
	}
	outcomes := m.applyRound(batches)
	require.Equal(m.t, original, buffer, "commands were modified with %+v", m.memberOptions)
	clear(buffer)
	return outcomes
}

// applyRound splits batches into a random number of Apply calls, and returns the outcomes of local entries by log index.
func (m *storeMember) applyRound(batches []mvcc.Batch) map[uint64][]string {
	batches, m.isWatched = slices.Clone(batches), m.drawChance(m.watchedPercent)
	if m.drawChance(m.restartPercent) {
		require.NoError(m.t, m.engine.Checkpoint(m.store.MarshalState())())
		m.closeStore()
		m.openStore()
	}
	for index := range batches {
		batches[index].NeedsResults = m.drawChance(m.localPercent)
		if m.drawChance(m.preparedPercent) {
			batches[index].Prepared = m.store.PrepareCommands(batches[index].Commands, m.memory.GetBytes(membudget.PreparedEntries))
		}
	}
	outcomes := map[uint64][]string{}
	for applied := range slices.Chunk(batches, 1+m.IntN(len(batches))) {
		results, err := m.store.Apply(applied)
		require.NoError(m.t, err)
		for position, batch := range applied {
			for _, result := range results[position] {
				outcomes[batch.Index] = append(outcomes[batch.Index], m.formatResult(result))
			}
		}
	}
	return outcomes
}

func (m *storeMember) formatResult(result mvcc.Result) string {
	if pending, isPending := result.Response.(*mvcc.PendingTxn); isPending {
		result.Response, result.Err = m.store.CompleteTxn(pending, unlimitedBudget{})
	}
	message, hasHeader := result.Response.(response)
	if !hasHeader && result.Err == nil {
		return ""
	}
	return formatOutcome(message, result.Err)
}

func (m *storeMember) readKeys() string {
	return formatOutcome(m.store.Range(&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}))
}

// unlimitedBudget implements mvcc.Budget.
type unlimitedBudget struct{}

func (unlimitedBudget) AddWork(int) error { return nil }

func (unlimitedBudget) Reserve(int) bool { return true }
