package index_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment/index"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

func listSortedKeys() (keys [][]byte) {
	for number := range keyCount {
		keys = append(keys, formatKey(number))
	}
	slices.SortFunc(keys, bytes.Compare)
	return keys
}

func newModel() *model {
	return &model{heads: map[string][]index.Head{}, keys: make([]string, 2), revision: kv.InitialRevision}
}

func (m *model) appendKeys(t *testing.T, tree *index.Tree, keys [][]byte) {
	var heads []index.Head
	for _, key := range keys {
		m.revision++
		heads = append(heads, index.Head{Address: record.Address(m.revision), Revision: m.revision, IsLive: true})
		m.heads[string(key)], m.keys = []index.Head{heads[len(heads)-1]}, append(m.keys, string(key))
	}
	require.NoError(t, tree.AppendKeys(keys, heads))
}

func TestAppendedKeysMatchModelAndLeaveSnapshotsUnchanged(t *testing.T) {
	for _, batchSize := range []int{3, 700} {
		random, m, tree := rand.New(rand.NewPCG(1, 2)), newModel(), index.NewTree()
		snapshots := map[kv.Revision]index.Snapshot{}
		for keys := range slices.Chunk(listSortedKeys(), batchSize) {
			if random.IntN(1000) < batchSize {
				snapshots[m.revision] = tree.Freeze()
			}
			m.appendKeys(t, tree, keys)
		}
		for range keyCount {
			m.writeKey(tree, formatKey(random.IntN(2*keyCount)), random.IntN(3) == 0)
		}
		snapshots[m.revision] = tree.Freeze()
		for revision, snapshot := range snapshots {
			m.checkSnapshot(t, snapshot, kv.Range{}, revision)
			m.checkSnapshot(t, snapshot, kv.Range{Start: []byte("/1/5"), End: []byte("/4/2")}, revision)
		}
	}
}

func TestAppendKeysRefusesKeysOutOfOrder(t *testing.T) {
	tree, heads := index.NewTree(), []index.Head{{Address: 1, IsLive: true}, {Address: 2, IsLive: true}}
	require.ErrorContains(t, tree.AppendKeys([][]byte{[]byte("b"), []byte("a")}, heads), `"a": it is not above "b"`)
	require.NoError(t, tree.AppendKeys([][]byte{[]byte("a"), []byte("b")}, heads))
	require.ErrorContains(t, tree.AppendKeys([][]byte{[]byte("b")}, heads), `"b": it is not above "b"`)
}
