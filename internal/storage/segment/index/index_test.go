package index_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment/index"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// keyCount gives a tree of three levels.
const keyCount = 8000

func formatKey(number int) []byte {
	key := fmt.Appendf(nil, "/%d/%d", number%7, number)
	if number%1000 == 0 {
		key = append(key, strings.Repeat("long", 5000)...)
	}
	return key
}

// resolverFunc is an index.Resolver that permits any work.
type resolverFunc func(index.Head) (bool, error)

func (resolverFunc) AddHeadWork(int) error { return nil }

func (f resolverFunc) ReadWasLive(head index.Head, _ kv.Revision) (bool, error) { return f(head) }

// model holds every head of every key. A head's address is its revision.
type model struct {
	heads    map[string][]index.Head
	keys     []string // by revision
	revision kv.Revision
	// cursors holds one for some keys. Many are outdated when they are used.
	cursors map[string]index.Cursor
}

func (m *model) findCursors(t *testing.T, tree *index.Tree, keys ...[]byte) {
	cursors := make([]index.Cursor, len(keys))
	tree.FindCursors(keys, cursors)
	for position, key := range keys {
		require.Equal(t, tree.GetHead(key), cursors[position].GetHead())
		m.cursors[string(key)] = cursors[position]
	}
}

func (m *model) isLive(key string, revision kv.Revision) bool {
	for _, head := range slices.Backward(m.heads[key]) {
		if head.Revision <= revision {
			return head.IsLive
		}
	}
	return false
}

func (m *model) writeKey(tree *index.Tree, key []byte, prefersDeletion bool) {
	isLive := !prefersDeletion || !m.isLive(string(key), m.revision)
	m.revision++
	head := index.Head{Address: record.Address(m.revision), Revision: m.revision, IsLive: isLive, HasLease: isLive && m.revision%3 == 0}
	if len(m.heads[string(key)]) == 0 {
		head.FirstLiveRevision = m.revision
	}
	m.heads[string(key)], m.keys = append(m.heads[string(key)], head), append(m.keys, string(key))
	tree.SetHeadAt(m.cursors[string(key)], key, head)
}

func (m *model) checkSnapshot(t *testing.T, snapshot index.Snapshot, keys kv.Range, revision kv.Revision) {
	var expectedKeys, actualKeys []string
	for _, key := range slices.Sorted(maps.Keys(m.heads)) {
		if keys.Contains([]byte(key)) && m.isLive(key, revision) {
			expectedKeys = append(expectedKeys, key)
		}
	}
	snapshot.Scan(keys, revision, func(key []byte, head index.Head) bool {
		if head != snapshot.GetHead(key) || m.keys[head.Address] != string(key) {
			t.Fatalf("key %.20q has head %+v", key, head)
		}
		if m.isLive(string(key), revision) {
			actualKeys = append(actualKeys, string(key))
		}
		return true
	})
	require.Equal(t, expectedKeys, actualKeys)
	actualKeys = nil
	snapshot.ScanHeads(keys, revision, func(head index.Head) bool {
		key := m.keys[head.Address]
		if wasLive, isKnown := head.WasLive(revision); wasLive || !isKnown && m.isLive(key, revision) {
			actualKeys = append(actualKeys, key)
		}
		return true
	})
	require.Equal(t, expectedKeys, actualKeys)
	for range 2 { // The second count is cached.
		count, err := snapshot.Count(keys, revision, resolverFunc(func(head index.Head) (bool, error) {
			require.Zero(t, head.FirstLiveRevision)
			return m.isLive(m.keys[head.Address], revision), nil
		}))
		require.NoError(t, err)
		require.EqualValues(t, len(expectedKeys), count)
	}
}

func encodeBlocks(snapshot index.Snapshot) (blocks [][]byte) {
	encoder := index.BlockEncoder{HasLifetimes: true}
	snapshot.Scan(kv.Range{}, 0, func(key []byte, head index.Head) bool {
		if encoder.AddKey(key, head); encoder.GetBlockBytes() > 4000 {
			blocks = append(blocks, slices.Clone(encoder.FinishBlock()))
		}
		return true
	})
	return append(blocks, encoder.FinishBlock())
}

func decodeTree(blocks ...[]byte) (*index.Tree, error) {
	loader := index.Loader{HasLifetimes: true}
	for _, block := range blocks {
		if err := loader.AddBlock(block); err != nil {
			return nil, err
		}
	}
	for position := range loader.GetPartCount() {
		if err := loader.MergePart(position); err != nil {
			return nil, err
		}
	}
	return loader.BuildTree()
}

func TestTreeMatchesModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	m := &model{heads: map[string][]index.Head{}, keys: make([]string, 2), revision: kv.InitialRevision, cursors: map[string]index.Cursor{}}
	tree, baseRevision := index.NewTree(), kv.InitialRevision
	for round := range 24 {
		frozen, frozenRevision, frozenBase := tree.Freeze(), m.revision, baseRevision
		for range random.IntN(4000) {
			number := random.IntN(keyCount)
			m.findCursors(t, tree, formatKey(random.IntN(keyCount)), formatKey(number+random.IntN(2)))
			m.writeKey(tree, formatKey(number), random.IntN(3) == 0)
			if random.IntN(50) == 0 {
				tree.Freeze()
			}
		}
		if round%8 == 7 { // Empties whole subtrees, and in the last round the tree.
			for _, key := range slices.Sorted(maps.Keys(m.heads)) {
				if m.isLive(key, m.revision) && (key < "/5" || round == 23) {
					m.writeKey(tree, []byte(key), true)
				}
			}
		}
		baseRevision += kv.Revision(random.Int64N(int64(m.revision-baseRevision) + 1))
		tree.PruneTombstones(baseRevision, random.IntN(300))
		for _, keys := range []kv.Range{{}, {Start: formatKey(random.IntN(keyCount)), End: formatKey(random.IntN(keyCount))}} {
			m.checkSnapshot(t, frozen, keys, frozenRevision)
			m.checkSnapshot(t, frozen, keys, frozenBase)
			m.checkSnapshot(t, tree.Snapshot, keys, baseRevision)
		}
		if round%5 == 4 {
			var err error
			clear(m.cursors)
			tree, err = decodeTree(encodeBlocks(tree.Freeze())...)
			require.NoError(t, err)
		}
	}
	tree.PruneTombstones(m.revision, keyCount)
	require.Equal(t, [][]byte{nil}, encodeBlocks(tree.Snapshot), "tombstones remain")
}

func FuzzDecodeBlock(f *testing.F) {
	encoder := index.BlockEncoder{HasLifetimes: true}
	for _, key := range []string{"a", "ab", "b"} {
		encoder.AddKey([]byte(key), index.Head{Address: 300, Revision: 2, IsLive: true})
	}
	f.Add(encoder.FinishBlock(), []byte{0, 1, 'c', 5, 9, 1, 1})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		tree, err := decodeTree(first, second)
		if err != nil {
			require.ErrorIs(t, err, storage.ErrCorrupt)
			return
		}
		tree.Scan(kv.Range{}, 0, func(key []byte, head index.Head) bool {
			require.Equal(t, head, tree.GetHead(key))
			return true
		})
	})
}
