package index_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/storage/segment/index"
)

func TestFindKeyAfterCountsOnlyLiveKeys(t *testing.T) {
	random, m, tree, keys := rand.New(rand.NewPCG(1, 2)), newModel(), index.NewTree(), listSortedKeys()
	m.appendKeys(t, tree, keys)
	for range keyCount / 2 {
		m.writeKey(tree, keys[random.IntN(keyCount)], true)
	}
	for range 300 {
		start, skippedCount := random.IntN(keyCount), random.IntN(1<<random.IntN(13))
		var liveKeys [][]byte
		for _, key := range keys[start:] {
			if m.isLive(string(key), m.revision) {
				liveKeys = append(liveKeys, key)
			}
		}
		expected := append(liveKeys, nil)[min(skippedCount, len(liveKeys))]
		require.Equal(t, expected, tree.FindKeyAfter(keys[start], int64(skippedCount)))
	}
}
