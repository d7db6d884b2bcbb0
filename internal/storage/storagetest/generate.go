package storagetest

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"pgregory.net/rapid"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

const (
	// tokenBytes is the size of the unique random prefix of a value, by which the erase check finds it in files.
	tokenBytes = 16
	// numberedKeyCount is large enough to split the nodes of an index.
	numberedKeyCount = 600
	keysPerNamespace = 20
)

var keySubstrings = []string{"", "", "a", "1", "/team-00/", "1/web"}

// newKeyGenerator favors keys that are prefixes of each other and contain the extreme bytes. Parallel tests cannot share
// a generator, because rapid sets its label lazily and reads it without synchronization.
func newKeyGenerator() *rapid.Generator[[]byte] {
	return rapid.OneOf(
		rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 'a', 0xff}), 1, 3),
		rapid.Map(rapid.IntRange(0, numberedKeyCount), formatNumberedKey),
	)
}

func formatNumberedKey(number int) []byte {
	return fmt.Appendf(nil, "/registry/pods/team-%02d/web-%04d", number/keysPerNamespace, number)
}

func drawRange(t *rapid.T) kv.Range {
	switch rapid.IntRange(0, 4).Draw(t, "rangeKind") {
	case 0:
		return kv.Range{}
	case 1:
		return kv.NewKeyRange(newKeyGenerator().Draw(t, "key"))
	case 2:
		return kv.Range{Start: newKeyGenerator().Draw(t, "start")}
	case 3:
		namespace := rapid.IntRange(0, numberedKeyCount/keysPerNamespace).Draw(t, "namespace")
		prefix := fmt.Sprintf("/registry/pods/team-%02d", namespace)
		return kv.Range{Start: []byte(prefix + "/"), End: []byte(prefix + "0")}
	default:
		return kv.Range{Start: newKeyGenerator().Draw(t, "start"), End: newKeyGenerator().Draw(t, "end")}
	}
}

func drawRevision(t *rapid.T, minRevision, maxRevision kv.Revision) kv.Revision {
	return maxRevision - kv.Revision(rapid.Int64Range(0, int64(maxRevision-minRevision)).Draw(t, "revisionAge"))
}

// drawRevisionFilter sets each bound with a probability of a quarter.
func drawRevisionFilter(t *rapid.T, maxRevision kv.Revision) (filter storage.RevisionFilter) {
	for _, bound := range []*kv.Revision{&filter.MinModRevision, &filter.MaxModRevision, &filter.MinCreateRevision, &filter.MaxCreateRevision} {
		if rapid.IntRange(0, 3).Draw(t, "hasBound") == 3 {
			*bound = drawRevision(t, 0, maxRevision)
		}
	}
	return filter
}

func appendRandomBytes(buffer []byte, random *rand.Rand, count int) []byte {
	size := len(buffer) + count
	for len(buffer) < size {
		buffer = binary.LittleEndian.AppendUint64(buffer, random.Uint64())
	}
	return buffer[:size]
}

// appendText appends bytes that compress to about a third.
func appendText(buffer []byte, random *rand.Rand, count int) []byte {
	size := len(buffer) + count
	for len(buffer) < size {
		buffer = fmt.Appendf(buffer, `"f:field-%d":{"value":%x},`, random.IntN(20), random.Uint32())
	}
	return buffer[:size]
}

// generateValue usually returns a small edit of previous, so that delta encodings are exercised.
func generateValue(random *rand.Rand, previous []byte) []byte {
	token := appendRandomBytes(nil, random, tokenBytes)
	switch kind := random.IntN(200); {
	case kind == 0:
		return appendRandomBytes(token, random, random.IntN(100<<10))
	case kind < 10:
		return token[:random.IntN(3)]
	case kind < 20:
		return appendRandomBytes(token, random, random.IntN(500))
	case kind < 40 || len(previous) <= tokenBytes:
		return appendText(token, random, random.IntN(1500))
	default:
		body := previous[tokenBytes:]
		editStart := random.IntN(len(body))
		editEnd := min(len(body), editStart+random.IntN(20))
		return slices.Concat(token, body[:editStart], appendText(nil, random, random.IntN(20)), body[editEnd:])
	}
}

// generateEncryptedValue returns random bytes, or rarely a value that compresses or is a small edit of previous.
func generateEncryptedValue(random *rand.Rand, previous []byte) []byte {
	if random.IntN(40) == 0 {
		return generateValue(random, previous)
	}
	return appendRandomBytes(nil, random, 200+random.IntN(1500))
}

// valueGenerator returns the next value of a key.
type valueGenerator func(random *rand.Rand, previous []byte) []byte

func buildPutEvent(key, value []byte, revision kv.Revision, previous kv.KeyValue) kv.Event {
	current := kv.KeyValue{Key: key, Value: value, CreateRevision: revision, ModRevision: revision, Version: previous.Version + 1}
	if previous.Exists() {
		current.CreateRevision = previous.CreateRevision
	}
	return kv.Event{Current: current, Previous: previous}
}

func buildDeleteEvent(revision kv.Revision, previous kv.KeyValue) kv.Event {
	previous.Value = nil
	return kv.Event{Current: kv.KeyValue{Key: previous.Key, ModRevision: revision}, Previous: previous}
}

func (generate valueGenerator) generateEvent(
	random *rand.Rand, key []byte, revision kv.Revision, previous kv.KeyValue, deletePercent int,
) kv.Event {
	if previous.Exists() && random.IntN(100) < deletePercent {
		return buildDeleteEvent(revision, previous)
	}
	event := buildPutEvent(key, generate(random, previous.Value), revision, previous)
	if random.IntN(4) == 0 {
		event.Current.Lease = kv.LeaseID(random.Uint64())
	}
	if !previous.Exists() && random.IntN(10) == 0 { // an imported key, whose earlier versions are unknown
		event.Current.CreateRevision = 1 + kv.Revision(random.Int64N(int64(revision)))
		event.Current.Version += random.Int64N(1 << 40)
	}
	return event
}
