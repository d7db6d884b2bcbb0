package index

import "runtime"

const (
	cacheLineBytes = 64
	// offsetBytes is the size of an element of keyList.offsets.
	offsetBytes = 4
)

// Cursor is the result of a search of a Tree. It saves Tree.SetHeadAt a second search for the same key. The zero value
// refers to no key.
type Cursor struct {
	leaf        *node
	position    int
	isFound     bool
	changeCount uint64
}

// GetHead returns the head of the key, which can be a tombstone, or the zero value. The tree must not have changed since
// the search.
func (c *Cursor) GetHead() Head {
	if !c.isFound {
		return Head{}
	}
	return c.leaf.heads.loadHead(c.position)
}

// FindCursors sets each cursor to the key with the same index. It is safe for concurrent use while the tree does not
// change.
//
// A search takes several dependent cache misses at each of the lowest levels. The keys therefore descend together, and
// each node is touched before it is searched, so that the misses overlap.
func (t *Tree) FindCursors(keys [][]byte, cursors []Cursor) {
	for position := range cursors {
		cursors[position] = Cursor{leaf: t.root}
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
		cursor := &cursors[position]
		cursor.position, cursor.isFound = cursor.leaf.keys.searchKey(keys[position])
		cursor.changeCount = cursor.leaf.changeCount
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

// SetHeadAt is SetHead with a cursor of key, which may be outdated or zero.
func (t *Tree) SetHeadAt(cursor Cursor, key []byte, head Head) {
	isCurrent := cursor.isFound && cursor.changeCount == cursor.leaf.changeCount
	if !head.IsLive || !isCurrent || !cursor.leaf.heads.storeUpdate(cursor.position, head) {
		t.SetHead(key, head)
	}
}
