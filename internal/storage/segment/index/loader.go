package index

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// Loaded nodes have room for insertions, so that the first ones do not split them all.
const (
	loadedLeafKeys = maxLeafKeys * 7 / 8
	loadedChildren = maxChildren * 7 / 8
)

// Loader builds a tree from encoded blocks and the records appended since. Merging those into each block, in
// parallel, is several times faster than calling SetHead for them. The zero value is ready.
//
// Call AddBlock for all blocks, then AddRecord for all records of each NewChangeList, then MergePart for each
// part, then BuildTree.
type Loader struct {
	// HasLifetimes is that of the BlockEncoder.
	HasLifetimes bool
	parts        []part
	changeLists  []*ChangeList
}

// ChangeList holds some of the records that a Loader applies. Different lists can be filled concurrently.
type ChangeList struct {
	parts []part
	// changes has an element for each part.
	changes   [][]change
	keyBuffer []byte
}

// part is a block, and the key range up to the next one.
type part struct {
	block, firstKey []byte
	leaves          []*node
}

// change is a slot whose membership is zero if it is an update.
type change struct {
	key []byte
	slot
}

// AddBlock adds the next result of BlockEncoder.FinishBlock, which must stay valid until BuildTree.
func (l *Loader) AddBlock(block []byte) error {
	return decodeBlock(block, l.HasLifetimes, func(key []byte, _ slot) bool {
		l.parts = append(l.parts, part{block: block, firstKey: key})
		return false
	})
}

// NewChangeList returns an empty list. The order of the lists is irrelevant.
func (l *Loader) NewChangeList() *ChangeList {
	if len(l.parts) == 0 {
		l.parts = []part{{}}
	}
	list := &ChangeList{parts: l.parts, changes: make([][]change, len(l.parts))}
	l.changeLists = append(l.changeLists, list)
	return list
}

// AddRecord adds an event.
func (l *ChangeList) AddRecord(event *record.Record) {
	const keyBufferBytes = 256 << 10
	if cap(l.keyBuffer)-len(l.keyBuffer) < event.GetKeyBytes() {
		l.keyBuffer = make([]byte, 0, max(keyBufferBytes, event.GetKeyBytes()))
	}
	start := len(l.keyBuffer)
	l.keyBuffer = event.AppendKey(l.keyBuffer)
	head := NewHead(event)
	if event.Kind != record.Update {
		head.MembershipRevision = event.Revision
	}
	added := change{key: l.keyBuffer[start:], slot: newSlot(head)}
	position := sort.Search(len(l.parts)-1, func(position int) bool {
		return bytes.Compare(l.parts[position+1].firstKey, added.key) > 0
	})
	l.changes[position] = append(l.changes[position], added)
}

// GetPartCount returns the number of parts.
func (l *Loader) GetPartCount() int { return len(l.parts) }

// MergePart builds the leaves of one part. It can run concurrently for different positions.
func (l *Loader) MergePart(position int) error {
	merged := &l.parts[position]
	var changes []change
	for _, list := range l.changeLists {
		changes, list.changes[position] = append(changes, list.changes[position]...), nil
	}
	slices.SortFunc(changes, func(left, right change) int {
		return cmp.Or(bytes.Compare(left.key, right.key), cmp.Compare(left.location, right.location))
	})
	var builder leafBuilder
	err := decodeBlock(merged.block, l.HasLifetimes, func(key []byte, entry slot) bool {
		for ; len(changes) > 0 && bytes.Compare(changes[0].key, key) < 0; changes = changes[1:] {
			builder.setSlot(changes[0].key, changes[0].slot)
		}
		builder.setSlot(key, entry)
		return true
	})
	for _, remaining := range changes {
		builder.setSlot(remaining.key, remaining.slot)
	}
	if len(builder.keys) > 0 {
		builder.finishLeaf()
	}
	*merged = part{leaves: builder.leaves}
	return err
}

// ScanPart visits the length and the head of each key of a merged part. It can run concurrently like MergePart.
func (l *Loader) ScanPart(position int, visit func(keyBytes int, head Head)) {
	var key []byte
	for _, leaf := range l.parts[position].leaves {
		for keyPosition := range leaf.keys.getCount() {
			key = leaf.keys.appendKey(key[:0], keyPosition)
			visit(len(key), leaf.heads.loadHead(keyPosition))
		}
	}
}

// leafBuilder cuts keys in ascending order into leaves.
type leafBuilder struct {
	leaves []*node
	keys   [][]byte
	slots  []slot
	buffer []byte
}

// setSlot adds a key, or replaces the slot of the last one.
func (b *leafBuilder) setSlot(key []byte, entry slot) {
	if last := len(b.keys) - 1; last >= 0 && bytes.Equal(b.keys[last], key) {
		if head := entry.getHead(); !head.IsLive {
			head.inheritFirstLiveRevision(b.slots[last].getHead())
			entry = newSlot(head)
		}
		entry.membership = cmp.Or(entry.membership, b.slots[last].membership)
		b.slots[last] = entry
		return
	}
	if len(b.keys) == loadedLeafKeys || len(b.buffer) >= maxLeafBytes {
		b.finishLeaf()
	}
	b.buffer = append(b.buffer, key...)
	b.keys, b.slots = append(b.keys, b.buffer[len(b.buffer)-len(key):]), append(b.slots, entry)
}

func (b *leafBuilder) finishLeaf() {
	b.leaves = append(b.leaves, newNode(0, b.keys, b.slots, nil))
	b.keys, b.slots, b.buffer = b.keys[:0], b.slots[:0], b.buffer[:0]
}

// BuildTree joins the leaves of all parts.
func (l *Loader) BuildTree() (*Tree, error) {
	// separators[i] is the lower bound of nodes[i].
	var nodes []*node
	var separators [][]byte
	var lastKey []byte
	for _, merged := range l.parts {
		for _, leaf := range merged.leaves {
			firstKey := leaf.keys.appendKey(nil, 0)
			if len(nodes) > 0 {
				if bytes.Compare(lastKey, firstKey) >= 0 {
					return nil, fmt.Errorf("index block after %q is not ascending: %w", lastKey, storage.ErrCorrupt)
				}
				firstKey = getSeparator(lastKey, firstKey)
			}
			nodes, separators = append(nodes, leaf), append(separators, firstKey)
			lastKey = leaf.keys.appendKey(lastKey[:0], leaf.keys.getCount()-1)
		}
	}
	if len(nodes) == 0 {
		return NewTree(), nil
	}
	for len(nodes) > 1 {
		var parents []*node
		var parentSeparators [][]byte
		for children := range slices.Chunk(nodes, loadedChildren) {
			parents = append(parents, newNode(0, separators[1:len(children)], nil, children))
			parentSeparators = append(parentSeparators, separators[0])
			separators = separators[len(children):]
		}
		nodes, separators = parents, parentSeparators
	}
	return newTreeWithRoot(nodes[0]), nil
}
