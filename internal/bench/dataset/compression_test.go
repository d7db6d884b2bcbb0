package dataset_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/dict"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/bench/dataset"
	"github.com/voskar-cloud/revstore/internal/delta"
)

// measureRatio compresses values with zstd's fastest level, in blocks of at least blockBytes.
func measureRatio(t *testing.T, values [][]byte, blockBytes int, options ...zstd.EOption) float64 {
	encoder, err := zstd.NewWriter(nil, append(options, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false))...)
	require.NoError(t, err)
	var block []byte
	rawBytes, compressedBytes := 0, 0
	for _, value := range values {
		if block = append(block, value...); len(block) >= blockBytes {
			rawBytes, compressedBytes = rawBytes+len(block), compressedBytes+len(encoder.EncodeAll(block, nil))
			block = block[:0]
		}
	}
	return float64(rawBytes) / float64(compressedBytes)
}

// measureStorageRatio encodes values as the storage engine does, with samples as the dictionary.
func measureStorageRatio(values [][]byte, samples []byte) float64 {
	var encoder delta.Encoder
	var dictionary delta.Dictionary
	dictionary.Reset(samples)
	var encoded []byte
	for _, value := range values {
		encoded = encoder.EncodeWithDictionary(encoded, &dictionary, value)
	}
	return float64(len(slices.Concat(values...))) / float64(len(encoded))
}

func getMeanBytes(values [][]byte) float64 {
	return float64(len(slices.Concat(values...))) / float64(len(values))
}

// generateHistory returns the final objects in key order, random updates, and their deltas.
func generateHistory() (liveValues, updates, deltas [][]byte) {
	const objectCount, updateCount = 10000, 10000
	keyspace, random := dataset.Keyspace{Prefix: "/test/", ResourceCount: 100}, rand.New(rand.NewPCG(2, 2))
	liveSet, versions := map[string][]byte{}, make([]int64, objectCount)
	var encoder delta.Encoder
	for writeIndex := range objectCount + updateCount {
		index := writeIndex
		if writeIndex >= objectCount {
			index = random.IntN(objectCount)
		}
		versions[index]++
		key := keyspace.GetObjectKey(index)
		trailer := dataset.Trailer{ScheduledTime: time.Duration(writeIndex*125_000 + random.IntN(125_000)), PreviousHash: random.Uint64()}
		value, _ := dataset.AppendTrailer(keyspace.AppendBody(nil, uint64(index), versions[index]), key, versions[index], trailer)
		if previous := liveSet[string(key)]; previous != nil {
			updates, deltas = append(updates, value), append(deltas, encoder.Encode(nil, previous, value))
		}
		liveSet[string(key)] = value
	}
	for _, key := range slices.Sorted(maps.Keys(liveSet)) {
		liveValues = append(liveValues, liveSet[key])
	}
	return liveValues, updates, deltas
}

// The limits are the figures of the Kubernetes trace with the same encoders; see journal/value-encoding.md.
// Changed bytes do not grow with the value, so deltas are compared in bytes, not in ratios.
func TestValuesCompressNoBetterThanTrace(t *testing.T) {
	liveValues, updates, deltas := generateHistory()
	require.InDelta(t, 2048, getMeanBytes(liveValues), 32)
	dictionary, err := dict.BuildZstdDict(updates[:500], dict.Options{MaxDictSize: 64 << 10, HashBytes: 6, ZstdLevel: zstd.SpeedFastest})
	require.NoError(t, err)
	requireOrder := func(name string, lower, higher float64) {
		t.Logf("%s: %.2f <= %.2f", name, lower, higher)
		require.LessOrEqual(t, lower, higher, name)
	}
	requireOrder("ratio of single values", measureRatio(t, updates[:1000], 1), 2.5)
	requireOrder("ratio with a trained dictionary", measureRatio(t, updates[500:1500], 1, zstd.WithEncoderDict(dictionary)), 4.6)
	requireOrder("ratio of blocks in key order", measureRatio(t, liveValues, 64<<10), 7.6)
	requireOrder("ratio of blocks in random order", measureRatio(t, updates, 256<<10), 5.5)
	requireOrder("storage ratio of single values", measureStorageRatio(updates[:1000], nil), 1.97)
	requireOrder("storage ratio with a dictionary", measureStorageRatio(updates[128:1128], slices.Concat(updates[:128]...)), 4.2)
	requireOrder("mean delta bytes", 115, getMeanBytes(deltas))
	requireOrder("mean delta bytes in compressed blocks", 51, getMeanBytes(deltas)/measureRatio(t, deltas, 64<<10))
	slices.SortFunc(deltas, func(a, b []byte) int { return len(a) - len(b) })
	requireOrder("median delta bytes", 57, float64(len(deltas[len(deltas)/2])))
	requireOrder("90th percentile of delta bytes", 340, float64(len(deltas[len(deltas)*9/10])))
}

func TestEncryptedValuesDoNotCompress(t *testing.T) {
	var values [][]byte
	for version := range int64(500) {
		values = append(values, dataset.AppendEncryptedBody(nil, 7, version))
	}
	require.Less(t, measureRatio(t, values, 256<<10), 1.02)
}
