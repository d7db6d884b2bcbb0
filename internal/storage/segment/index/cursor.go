package index

import (
	"math"

	"github.com/voskar-cloud/revstore/internal/cpucache"
)

const (
	// searchGroupSize searches overlap their cache misses.
	searchGroupSize = 16
	// firstProbeCount comparisons leave an eighth of a leaf, which is then prefetched up to maxPrefetchedKeyBytes.
	firstProbeCount       = 3
	maxPrefetchedKeyBytes = 1 << 10
)

// Cursor is the result of a search of a Tree or of one of its snapshots. It saves the Tree another search for the same
// key. The zero value refers to no key.
type Cursor struct {
	leaf     *node
	position int
	isFound  bool
	// keyCount is that of leaf during the search. A leaf that is not replaced can only gain keys.
	keyCount int
}

func (c *Cursor) isCurrent() bool {
	return c.leaf != nil && !c.leaf.isReplaced && c.leaf.keys.getCount() == c.keyCount
}

// GetHead returns the head of the key, which can be a tombstone, or the zero value. After a change of the tree, it
// requires RefreshCursor.
func (c *Cursor) GetHead() Head {
	if !c.isFound {
		return Head{}
	}
	return c.leaf.heads.loadHead(c.position)
}

// FindCursors sets each cursor to the key with the same index. On a Tree, it is safe for concurrent use while that does
// not change.
//
// A search takes several dependent cache misses at each of the lowest levels. The keys therefore descend together, and
// each step prefetches for the next, so that the misses overlap.
func (s Snapshot) FindCursors(keys [][]byte, cursors []Cursor) {
	for start := 0; start < len(cursors); start += searchGroupSize {
		end := min(start+searchGroupSize, len(cursors))
		s.findLeaves(keys[start:end], cursors[start:end])
		searchLeaves(keys[start:end], cursors[start:end])
	}
}

// findLeaves sets only the leaf of each cursor. cursors is not empty.
func (s Snapshot) findLeaves(keys [][]byte, cursors []Cursor) {
	for position := range cursors {
		cursors[position] = Cursor{leaf: s.root}
	}
	// All leaves are at the same depth.
	for depth := 0; !cursors[0].leaf.isLeaf(); depth++ {
		for position := 0; position < len(cursors) && depth > 0; position++ {
			parent := cursors[position].leaf
			cpucache.PrefetchSlice(parent.keys.offsets)
			cpucache.PrefetchBytes(parent.keys.data, maxPrefetchedKeyBytes)
			cpucache.PrefetchSlice(parent.children)
		}
		for position := range cursors {
			parent := cursors[position].leaf
			cursors[position].leaf = parent.children[parent.findChild(keys[position])]
			cpucache.PrefetchValue(cursors[position].leaf)
		}
	}
}

// searchLeaves completes at most searchGroupSize results of findLeaves, and prefetches their heads.
func searchLeaves(keys [][]byte, cursors []Cursor) {
	for position := range cursors {
		leaf := cursors[position].leaf
		cpucache.PrefetchSlice(leaf.keys.offsets)
		cpucache.PrefetchBytes(leaf.keys.data, len(keys[position]))
		if leaf.heads.packed != nil {
			cpucache.PrefetchValue(leaf.heads.packed)
		}
	}
	for position := range cursors {
		list := &cursors[position].leaf.keys
		list.prefetchProbes(0, list.getCount(), firstProbeCount)
	}
	var searches [searchGroupSize]keySearch
	for position := range cursors {
		list, search := &cursors[position].leaf.keys, &searches[position]
		*search = list.startSearch(keys[position])
		list.continueSearch(search, firstProbeCount)
		if search.low < search.high {
			cpucache.PrefetchBytes(list.data[list.offsets[search.low]:list.offsets[search.high]], maxPrefetchedKeyBytes)
		}
	}
	for position := range cursors {
		leaf, search := cursors[position].leaf, &searches[position]
		leaf.keys.continueSearch(search, math.MaxInt)
		keyCount := leaf.keys.getCount()
		cursors[position] = Cursor{leaf: leaf, position: search.low, isFound: search.isFound, keyCount: keyCount}
		if search.isFound {
			leaf.heads.prefetchHead(search.low)
		}
	}
}

// findCursor is FindCursors for one key, whose misses in a node then overlap.
func (s Snapshot) findCursor(key []byte) Cursor {
	var cursors [1]Cursor
	s.FindCursors([][]byte{key}, cursors[:])
	return cursors[0]
}

// RefreshCursor repeats the search for key if its cursor is outdated or zero.
func (t *Tree) RefreshCursor(cursor *Cursor, key []byte) {
	if !cursor.isCurrent() {
		*cursor = t.findCursor(key)
	}
}

// SetHeadAt is SetHead with a cursor of key, which may be outdated or zero.
func (t *Tree) SetHeadAt(cursor Cursor, key []byte, head Head) {
	if head.IsLive {
		t.RefreshCursor(&cursor, key)
		if cursor.isFound && cursor.leaf.heads.storeUpdate(cursor.position, head) {
			return
		}
	}
	t.setMembership(key, head)
}
