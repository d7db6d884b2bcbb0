package archive

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/changepage"
	"github.com/voskar-cloud/revstore/internal/delta"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/memory"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

func newPut(revision kv.Revision, key string, version int64, value []byte) changepage.Event {
	return changepage.Event{
		RevisionHeader: kv.RevisionHeader{Revision: revision},
		Key:            []byte(key), Version: version, CreateRevision: 2, Payload: value,
	}
}

func TestEventThatDoesNotContinueTheStoreIsRefused(t *testing.T) {
	for name, next := range map[string]changepage.Event{
		"skipped revision":       newPut(4, "key", 2, nil),
		"skipped version":        newPut(3, "key", 3, nil),
		"deletion of absent key": newPut(3, "other", 0, nil),
	} {
		err := newReplayer(memory.New()).appendEvents([]changepage.Event{newPut(2, "key", 1, nil), next})
		require.ErrorIs(t, err, ErrDamaged, name)
	}
}

// BenchmarkReplay updates 40 bytes in random objects of 2 KB. As in a member's history, every 16th version is whole.
func BenchmarkReplay(b *testing.B) {
	const keyCount, eventsPerFile = 100_000, 8000
	engine, err := segment.Open(vfs.OS{}, b.TempDir())
	require.NoError(b, err)
	defer engine.Close()
	random, replay, revision := rand.New(rand.NewPCG(1, 2)), newReplayer(engine), kv.InitialRevision
	template := fmt.Append(nil, random.Perm(540))
	values, versions := make([][]byte, keyCount), make([]int64, keyCount)
	var deltas delta.Encoder
	buildEvent := func(index int) changepage.Event {
		previous := values[index]
		values[index] = slices.Clone(template)
		copy(values[index], fmt.Sprintf("%020d%020d", index, index*7919))
		copy(values[index][1000:], fmt.Sprintf("%020d%020d", random.Uint64(), random.Uint64()))
		revision++
		versions[index]++
		next := newPut(
			revision,
			fmt.Sprintf("/registry/pods/namespace-%d/pod-%d", index%100, index),
			versions[index],
			values[index],
		)
		if previous != nil && versions[index]%16 != 1 {
			next.IsDelta, next.Payload = true, deltas.Encode(nil, previous, values[index])
		}
		return next
	}
	for index := range keyCount {
		require.NoError(b, replay.appendEvents([]changepage.Event{buildEvent(index)}))
	}
	events := make([]changepage.Event, b.N)
	for index := range events {
		events[index] = buildEvent(random.IntN(keyCount))
	}
	b.ResetTimer()
	for file := range slices.Chunk(events, eventsPerFile) {
		require.NoError(b, replay.appendEvents(file))
	}
}
