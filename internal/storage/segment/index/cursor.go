package index

import "runtime"

const (
	cacheLineBytes = 64
	// offsetBytes is the size of an element of keyList.offsets.
	offsetBytes = 4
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

func newCursor(leaf *node, key []byte) Cursor {
	position, isFound := leaf.keys.searchKey(key)
	return Cursor{leaf: leaf, position: position, isFound: isFound, keyCount: leaf.keys.getCount()}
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
// each node is touched before it is searched, so that the misses overlap.
func (s Snapshot) FindCursors(keys [][]byte, cursors []Cursor) {
	for position := range cursors {
		cursors[position] = Cursor{leaf: s.root}
	}
	// All leaves are at the same depth.
	for len(cursors) > 0 && !cursors[0].leaf.isLeaf() {
		for position := range cursors {
			parent := cursors[position].leaf
			cursors[position].leaf = parent.children[parent.findChild(keys[position])]
		}
		touchKeys(cursors)
	}
	for position := range cursors {
		cursors[position] = newCursor(cursors[position].leaf, keys[position])
	}
}

// touchKeys loads the key list of each cursor's node into the cache.
func touchKeys(cursors []Cursor) {
	var sum int
	for position := range cursors {
		sum += len(cursors[position].leaf.keys.data)
	}
	for position := range cursors {
		keys := &cursors[position].leaf.keys
		for index := 0; index < len(keys.offsets); index += cacheLineBytes / offsetBytes {
			sum += int(keys.offsets[index])
		}
		for index := 0; index < len(keys.data); index += cacheLineBytes {
			sum += int(keys.data[index])
		}
	}
	runtime.KeepAlive(sum)
}

// RefreshCursor repeats the search for key if its cursor is outdated or zero.
func (t *Tree) RefreshCursor(cursor *Cursor, key []byte) {
	if !cursor.isCurrent() {
		*cursor = newCursor(t.root.findLeaf(key), key)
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
