package index

import (
	"slices"

	"github.com/voskar-cloud/revstore/internal/kv"
)

// Tree is the mutable index. Its embedded Snapshot reads the current state, on the modifying goroutine only.
type Tree struct {
	Snapshot
	generation uint64
	// lastPath lists the nodes from the leaf to the root, all writable, in which the last change of membership found its
	// key. It is empty once the tree's structure has changed.
	lastPath []*node
}

// NewTree returns an empty tree.
func NewTree() *Tree { return newTreeWithRoot(newNode(0, nil, nil, nil)) }

func newTreeWithRoot(root *node) *Tree {
	return &Tree{Snapshot: Snapshot{root: root, pastCounts: new(pastCounts)}}
}

// Freeze returns a snapshot of the current key set. It takes constant time.
func (t *Tree) Freeze() Snapshot {
	t.generation++
	t.lastPath = t.lastPath[:0]
	return t.Snapshot
}

// SetHead records the newest record of key. It does not retain key.
func (t *Tree) SetHead(key []byte, head Head) { t.SetHeadAt(Cursor{}, key, head) }

// setMembership is SetHead for a creation or a deletion.
func (t *Tree) setMembership(key []byte, head Head) {
	head.MembershipRevision = head.Revision
	if t.changeInLastLeaf(key, head) {
		return
	}
	t.root = t.makeWritable(t.root)
	t.changeMembership(t.root, key, head)
	if t.root.isOverfull() {
		left, right, separator := t.root.splitNode()
		t.root = newNode(t.generation, [][]byte{separator}, nil, []*node{left, right})
		t.lastPath = t.lastPath[:0]
	}
}

// changeInLastLeaf replaces the head of key if the leaf of lastPath has it, as it mostly does when a range is deleted.
func (t *Tree) changeInLastLeaf(key []byte, head Head) (isFound bool) {
	if len(t.lastPath) == 0 {
		return false
	}
	position, isFound := t.lastPath[0].keys.searchKey(key)
	if isFound {
		change := t.lastPath[0].replaceHead(position, head)
		for _, n := range t.lastPath {
			n.addSummary(change)
		}
	}
	return isFound
}

// replaceHead overwrites a head of a writable leaf, and returns the change of its summary.
func (n *node) replaceHead(position int, head Head) summary {
	previous := n.heads.loadHead(position)
	if !head.IsLive {
		head.inheritFirstLiveRevision(previous)
	}
	change := summarizeSlot(newSlot(head))
	if previous.IsLive {
		change.liveCount--
	}
	n.heads.replaceHead(position, head, int(n.liveCount+change.liveCount))
	change.memoryBytes = n.getOwnBytes() - n.memoryBytes
	return change
}

// changeMembership applies a creation or deletion below the writable node n, and returns the change of its summary.
func (t *Tree) changeMembership(n *node, key []byte, head Head) (change summary) {
	if n.isLeaf() {
		if position, isFound := n.keys.searchKey(key); isFound {
			change, t.lastPath = n.replaceHead(position, head), append(t.lastPath[:0], n)
		} else {
			change, t.lastPath = summarizeSlot(newSlot(head)), t.lastPath[:0]
			n.keys = n.keys.insertKey(position, key)
			n.heads.insertHead(position, head)
			change.memoryBytes = n.getOwnBytes() - n.memoryBytes
		}
	} else {
		position := n.findChild(key)
		child := t.makeWritable(n.children[position])
		n.children[position] = child
		change = t.changeMembership(child, key, head)
		if child.isOverfull() {
			previousBytes := n.getOwnBytes() + child.memoryBytes
			left, right, separator := child.splitNode()
			n.keys = n.keys.insertKey(position, separator)
			n.children = slices.Replace(n.children, position, position+1, left, right)
			change.memoryBytes += n.getOwnBytes() + left.memoryBytes + right.memoryBytes - previousBytes
			t.lastPath = t.lastPath[:0]
		} else if len(t.lastPath) > 0 {
			t.lastPath = append(t.lastPath, n)
		}
	}
	n.addSummary(change)
	return change
}

// makeWritable returns n, or a copy if a snapshot shares it.
func (t *Tree) makeWritable(n *node) *node {
	if n.generation == t.generation {
		return n
	}
	n.isReplaced = true
	return &node{
		keys: n.keys, children: slices.Clone(n.children), heads: headList{slots: slices.Clone(n.heads.slots), packed: n.heads.packed},
		summary: n.summary, generation: t.generation,
	}
}

// PruneTombstones removes the tombstones at or below revision from at most maxLeafCount leaves.
func (t *Tree) PruneTombstones(revision kv.Revision, maxLeafCount int) {
	t.lastPath = t.lastPath[:0]
	for ; maxLeafCount > 0 && t.root.tombstoneRevision <= revision; maxLeafCount-- {
		t.root = t.pruneFirstLeaf(t.root, revision)
		for len(t.root.children) == 1 {
			t.root = t.root.children[0]
		}
	}
}

// pruneFirstLeaf returns the replacement of n, in which the first leaf that may have such tombstones is pruned.
func (t *Tree) pruneFirstLeaf(n *node, revision kv.Revision) *node {
	if n.isLeaf() {
		n.isReplaced = true
		keys, slots := n.keys.expandKeys(), n.heads.expandSlots(new(slotBuffer))
		keptKeys, keptSlots := keys[:0], slots[:0]
		for position, entry := range slots {
			if entry.isLive() || kv.Revision(entry.revision) > revision {
				keptKeys, keptSlots = append(keptKeys, keys[position]), append(keptSlots, entry)
			}
		}
		return newNode(t.generation, keptKeys, keptSlots, nil)
	}
	n = t.makeWritable(n)
	position := slices.IndexFunc(n.children, func(child *node) bool { return child.tombstoneRevision <= revision })
	if position >= 0 {
		n.children[position] = t.pruneFirstLeaf(n.children[position], revision)
		if n.children[position].isEmpty() {
			n.children = slices.Delete(n.children, position, position+1)
			if keys := n.keys.expandKeys(); len(keys) > 0 {
				separatorPosition := max(position-1, 0)
				n.keys = newKeyList(slices.Delete(keys, separatorPosition, separatorPosition+1))
			}
		}
	}
	n.computeSummary()
	return n
}
