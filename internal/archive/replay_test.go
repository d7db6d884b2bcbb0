package archive

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/changepage"
	"github.com/voskar-cloud/revstore/internal/delta"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/storage"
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
		for _, isFirstAppended := range []bool{false, true} {
			replay := startReplayer(openEngine(t, t.TempDir()))
			require.NoError(t, replay.addEvents("first", []changepage.Event{newPut(2, "key", 1, nil)}))
			if isFirstAppended {
				require.NoError(t, replay.FinishLoad())
			}
			err := cmp.Or(replay.addEvents("second", []changepage.Event{next}), replay.FinishLoad())
			require.ErrorIs(t, err, ErrDamaged, name)
			require.ErrorContains(t, err, "second", name)
			replay.StopLoad()
		}
	}
}

// openEngine returns an engine whose small files often change their dictionary.
func openEngine(t *testing.T, directory string) *segment.Engine {
	options := segment.NewOptions(membudget.Ample)
	options.FileBytes, options.MinReplayCount = 16<<10, 1000
	engine, err := options.Open(vfs.OS{}, directory)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	return engine.(*segment.Engine)
}

// generateHistory returns events of hot and cold keys, and the version that each writes. Some deltas are too large or
// too deep for the engine, and some whole values compress well.
func generateHistory(random *rand.Rand, eventCount int) (events []changepage.Event, versions []kv.KeyValue) {
	var encoder delta.Encoder
	zipf, liveVersions := rand.NewZipf(random, 1.1, 1, 3000), map[string]kv.KeyValue{}
	revision, revisionKeys := kv.InitialRevision+1, map[string]bool{}
	for range eventCount {
		key := fmt.Sprint("/key/", zipf.Uint64())
		if revisionKeys[key] || len(events) > 0 && random.IntN(3) > 0 {
			revision++
			clear(revisionKeys)
		}
		previous := liveVersions[key]
		value := slices.Clone(previous.Value)
		switch choice := random.IntN(40); {
		case choice == 0:
			value = nil
		case choice == 1:
			value = make([]byte, random.IntN(500))
		case choice == 2 || len(value) == 0:
			value = fmt.Append(nil, random.Perm(100))
		default:
			value[random.IntN(len(value))]++
		}
		event := newPut(revision, key, previous.Version+1, value)
		event.CreateRevision, event.Lease = cmp.Or(previous.CreateRevision, revision), kv.LeaseID(random.IntN(2))
		if choice := random.IntN(30); previous.Exists() && choice == 0 {
			event = changepage.Event{RevisionHeader: event.RevisionHeader, Key: event.Key}
		} else if previous.Exists() && len(value) > 0 && choice > 1 {
			event.Payload, event.IsDelta = encoder.Encode(nil, previous.Value, value), true
		}
		liveVersions[key], revisionKeys[key] = NewVersion(&event, value), true
		events, versions = append(events, event), append(versions, liveVersions[key])
	}
	return events, versions
}

var replaySeedCount = flag.Uint64("seeds", 2, "number of histories that are replayed")

func TestReplayedEngineHasEveryVersionAndAnIndexFile(t *testing.T) {
	for seed := range *replaySeedCount {
		random, directory := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
		events, versions := generateHistory(random, 12_000)
		// The result of the first replay is the base of the second, which also gets some of its events.
		baseCount := random.IntN(len(events) / 2)
		for baseCount > 0 && events[baseCount].Revision == events[baseCount-1].Revision {
			baseCount--
		}
		for _, remaining := range [][]changepage.Event{events[:baseCount], events[baseCount/2:]} {
			engine := openEngine(t, directory)
			replay := startReplayer(engine)
			for len(remaining) > 0 {
				count := min(len(remaining), 1+random.IntN(1+random.IntN(1500)))
				require.NoError(t, replay.addEvents("file", remaining[:count]))
				remaining = remaining[count:]
			}
			require.NoError(t, replay.finishReplay())
			requireState(t, engine, events, versions)
			require.NoError(t, engine.Close())
		}
		indexPaths, err := filepath.Glob(filepath.Join(directory, "*.index"))
		require.NoError(t, err)
		require.NotEmpty(t, indexPaths)
		engine := openEngine(t, directory)
		requireState(t, engine, events, versions)
		requireVersions(t, engine, events, versions)
	}
}

// requireState compares the counts of live keys, which the index answers, and the leases at the reader's revision.
func requireState(t *testing.T, reader storage.Writer, events []changepage.Event, versions []kv.KeyValue) {
	liveLeases := map[string]kv.LeaseID{}
	for index := 0; index < len(events) && events[index].Revision <= reader.GetRevision(); index++ {
		event := events[index]
		if liveLeases[string(event.Key)] = event.Lease; !versions[index].Exists() {
			delete(liveLeases, string(event.Key))
		}
		if index%100 == 0 && events[index+1].Revision != event.Revision {
			count, err := reader.Count(kv.Range{}, event.Revision)
			require.NoError(t, err)
			require.EqualValues(t, len(liveLeases), count, "revision %d", event.Revision)
		}
	}
	maps.DeleteFunc(liveLeases, func(_ string, lease kv.LeaseID) bool { return lease == 0 })
	actual := map[string]kv.LeaseID{}
	require.NoError(t, reader.ScanLeasedKeys(func(key []byte, lease kv.LeaseID) { actual[string(key)] = lease }))
	require.Equal(t, liveLeases, actual)
}

func requireVersions(t *testing.T, reader storage.Reader, events []changepage.Event, versions []kv.KeyValue) {
	for index, event := range events {
		actual, err := reader.Get(event.Key, event.Revision, true)
		require.NoError(t, err)
		expected := versions[index]
		require.Equal(t, string(expected.Value), string(actual.Value), "event %d", index)
		expected.Value, actual.Value = nil, nil
		require.Equal(t, expected, actual, "event %d", index)
	}
}
