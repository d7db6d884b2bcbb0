package index

import (
	"bytes"
	"math"
	"slices"

	"github.com/voskar-cloud/revstore/internal/kv"
)

// Snapshot is a fixed key set. It is safe for concurrent use.
type Snapshot struct {
	root *node
	// pastCounts is shared by all snapshots of a Tree.
	pastCounts *pastCounts
}

// GetHead returns the head of key, which can be a tombstone, or the zero value.
func (s Snapshot) GetHead(key []byte) Head {
	cursor := s.findCursor(key)
	return cursor.GetHead()
}

// GetLiveCount returns the number of live keys.
func (s Snapshot) GetLiveCount() int64 { return s.root.liveCount }

// GetMemoryBytes returns the size of the nodes, including tombstones.
func (s Snapshot) GetMemoryBytes() int64 { return s.root.memoryBytes }

// Scan visits, in ascending order, the keys in the range except those deleted at or below revision, until visit
// returns false. The key passed to visit is valid only during that call.
//
// It keeps no reference to the leaves that it has passed, so a slow scan lets those that the Tree replaces be collected.
func (s Snapshot) Scan(keys kv.Range, revision kv.Revision, visit func(key []byte, head Head) bool) {
	var key []byte
	visitPosition := func(leaf *node, position int, head Head) bool {
		key = leaf.keys.appendKey(key[:0], position)
		return visit(key, head)
	}
	for pending := []*node{s.root}; len(pending) > 0 && !keys.IsEmpty(); {
		n := pending[len(pending)-1]
		pending = slices.Delete(pending, len(pending)-1, len(pending))
		if !n.isLeaf() && !n.isDeletedAt(revision) {
			start, end := n.findPositions(keys)
			for _, child := range slices.Backward(n.children[start:end]) {
				pending = append(pending, child)
			}
		} else if !n.scanNode(keys, revision, math.MaxInt64, visitPosition) {
			return
		}
	}
}

// ScanHeads is Scan without the keys, which are most of the memory of a leaf. It can omit those that were first live
// after revision.
func (s Snapshot) ScanHeads(keys kv.Range, revision kv.Revision, visit func(Head) bool) {
	if !keys.IsEmpty() {
		s.root.scanNode(keys, revision, revision, func(_ *node, _ int, head Head) bool { return visit(head) })
	}
}

// scanNode skips the subtrees whose keys were all first live after maxFirstLiveRevision.
func (n *node) scanNode(
	keys kv.Range, revision, maxFirstLiveRevision kv.Revision, visit func(*node, int, Head) bool,
) (shouldContinue bool) {
	if n.isDeletedAt(revision) || n.firstLiveRevision > maxFirstLiveRevision {
		return true
	}
	start, end := n.findPositions(keys)
	for position := start; position < end; position++ {
		if !n.isLeaf() {
			childKeys := narrowRange(keys, position, start, end)
			if !n.children[position].scanNode(childKeys, revision, maxFirstLiveRevision, visit) {
				return false
			}
		} else if head := n.heads.loadHead(position); (head.IsLive || head.Revision > revision) && !visit(n, position, head) {
			return false
		}
	}
	return true
}

// isDeletedAt reports whether every key of the subtree was deleted at or below revision.
func (n *node) isDeletedAt(revision kv.Revision) bool {
	return n.liveCount == 0 && n.membershipRevision <= revision
}

// findPositions returns the half-open interval of the heads or children that overlap keys.
func (n *node) findPositions(keys kv.Range) (start, end int) {
	end = n.keys.getCount()
	if len(keys.End) > 0 {
		end, _ = n.keys.searchKey(keys.End)
	}
	switch {
	case !n.isLeaf():
		return n.findChild(keys.Start), end + 1
	case len(keys.Start) > 0:
		start, _ = n.keys.searchKey(keys.Start)
	}
	return start, end
}

// narrowRange drops the bounds of keys that do not cut the child at position, given the result of findPositions.
func narrowRange(keys kv.Range, position, start, end int) kv.Range {
	if position > start {
		keys.Start = nil
	}
	if position < end-1 {
		keys.End = nil
	}
	return keys
}

// Resolver serves a count at a past revision. Its errors end the count.
type Resolver interface {
	// AddHeadWork is called before headCount heads are examined one by one.
	AddHeadWork(headCount int) error
	// ReadWasLive is Head.WasLive for a key of which only the records can tell.
	ReadWasLive(head Head, revision kv.Revision) (bool, error)
}

// Count returns the number of keys in the range that were live at revision. It examines the leaves with a later
// creation or deletion. For a later page of a list, those are only the leaves of the pages since the last call.
func (s Snapshot) Count(keys kv.Range, revision kv.Revision, resolver Resolver) (int64, error) {
	if keys.IsEmpty() || revision <= kv.InitialRevision {
		return 0, nil
	}
	if s.root.membershipRevision <= revision || keys.IsSingleKey() {
		return s.root.countRange(keys, revision, resolver)
	}
	list, countedKeys := listID{revision, string(keys.End)}, keys
	preceding, hasPreceding := s.pastCounts.findPreceding(list, keys.Start)
	if hasPreceding {
		if bytes.Equal(preceding.start, keys.Start) {
			return preceding.liveCount, nil
		}
		countedKeys = kv.Range{Start: preceding.start, End: keys.Start}
	}
	liveCount, err := s.root.countRange(countedKeys, revision, resolver)
	if err != nil {
		return 0, err
	}
	if hasPreceding {
		liveCount = preceding.liveCount - liveCount
	}
	s.pastCounts.addCount(list, keys.Start, liveCount)
	return liveCount, nil
}

func (n *node) countRange(keys kv.Range, revision kv.Revision, resolver Resolver) (liveCount int64, err error) {
	isWhole := len(keys.Start) == 0 && len(keys.End) == 0
	switch {
	case isWhole && n.membershipRevision <= revision:
		return n.liveCount, nil
	case n.firstLiveRevision > revision:
		return 0, nil
	case isWhole && n.isLeaf():
		if err := resolver.AddHeadWork(n.heads.getCount()); err != nil {
			return 0, err
		}
		return n.heads.countLive(revision, resolver)
	}
	start, end := n.findPositions(keys)
	for position := start; position < end && err == nil; position++ {
		if n.isLeaf() {
			liveCount, err = addIfLive(liveCount, n.heads.loadHead(position), revision, resolver)
			continue
		}
		var childCount int64
		childCount, err = n.children[position].countRange(narrowRange(keys, position, start, end), revision, resolver)
		liveCount += childCount
	}
	return liveCount, err
}

// addIfLive returns liveCount, plus one if the key of head was live at revision.
func addIfLive(liveCount int64, head Head, revision kv.Revision, resolver Resolver) (_ int64, err error) {
	wasLive, isKnown := head.WasLive(revision)
	if !isKnown {
		wasLive, err = resolver.ReadWasLive(head, revision)
	}
	if wasLive {
		liveCount++
	}
	return liveCount, err
}
