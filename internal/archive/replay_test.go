package archive

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime/pprof"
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
		replay := startReplayer(memory.New())
		require.NoError(t, replay.addEvents("file", []changepage.Event{newPut(2, "key", 1, nil), next}))
		require.ErrorIs(t, replay.appendPending(0), ErrDamaged, name)
		require.NoError(t, replay.stopReplayer())
	}
}

var replayKeyCount = flag.Int("replay.keys", 100_000, "number of objects in BenchmarkReplay")

// BenchmarkReplay updates 40 bytes in objects of 2 KB, half of them chosen by a Zipf distribution as in the storm. As
// in a member's history, every 16th version is whole.
func BenchmarkReplay(b *testing.B) {
	const eventsPerFile, versionOffset = 8000, 1000
	engine, err := segment.Open(vfs.OS{}, b.TempDir())
	require.NoError(b, err)
	defer engine.Close()
	random, revision, keyCount := rand.New(rand.NewPCG(1, 2)), kv.InitialRevision, *replayKeyCount
	zipf, versions := rand.NewZipf(random, 1.1, 1, uint64(keyCount-1)), make([]int64, keyCount)
	template, placeholder := fmt.Append(nil, random.Perm(540)), []byte("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmn")
	edited := slices.Concat(template[:versionOffset], placeholder, template[versionOffset+len(placeholder):])
	templateDelta := new(delta.Encoder).Encode(nil, template, edited)
	buildEvent := func(index int) changepage.Event {
		revision++
		versions[index]++
		key := fmt.Sprintf("/registry/pods/namespace-%d/pod-%d", index%100, index)
		next := newPut(revision, key, versions[index], nil)
		// The keys reach their first whole version at different times.
		if next.IsDelta = versions[index] > 1 && (versions[index]+int64(index))%16 != 1; next.IsDelta {
			next.Payload = slices.Clone(templateDelta)
		} else {
			next.Payload = slices.Clone(edited)
			copy(next.Payload, fmt.Sprintf("%020d%020d", index, index*7919))
		}
		copy(next.Payload[bytes.Index(next.Payload, placeholder):], fmt.Sprintf("%020d%020d", random.Uint64(), random.Uint64()))
		return next
	}
	replay := startReplayer(engine)
	defer func() { require.NoError(b, replay.stopReplayer()) }()
	for index := 0; index < keyCount; {
		var file []changepage.Event
		for ; index < keyCount && len(file) < eventsPerFile; index++ {
			file = append(file, buildEvent(index))
		}
		require.NoError(b, replay.addEvents("", file))
	}
	events := make([]changepage.Event, b.N)
	for index := range events {
		if index%2 == 0 {
			events[index] = buildEvent(random.IntN(keyCount))
		} else {
			events[index] = buildEvent(int(zipf.Uint64()))
		}
	}
	b.ResetTimer()
	pprof.Do(b.Context(), pprof.Labels("phase", "replay"), func(context.Context) {
		for file := range slices.Chunk(events, eventsPerFile) {
			require.NoError(b, replay.addEvents("", file))
		}
		require.NoError(b, replay.appendPending(0))
	})
}
