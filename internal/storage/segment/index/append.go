package index

import (
	"bytes"
	"fmt"
)

// AppendKeys adds live keys that are above every key of the tree, in ascending order, each with the head of the same
// index. It builds each leaf once, whereas SetHead copies a leaf for each key. It does not retain keys.
func (t *Tree) AppendKeys(keys [][]byte, heads []Head) error {
	if len(keys) == 0 {
		return nil
	}
	lastKey := t.root.getLastKey()
	var builder leafBuilder
	for position, previous := 0, lastKey; position < len(keys); position, previous = position+1, keys[position] {
		if bytes.Compare(previous, keys[position]) >= 0 {
			return fmt.Errorf("append key %q: it is not above %q", keys[position], previous)
		}
		head := heads[position]
		head.MembershipRevision = head.Revision
		builder.setSlot(keys[position], newSlot(head))
	}
	builder.finishLeaf()
	t.lastPath = t.lastPath[:0]
	for _, leaf := range builder.leaves {
		leaf.generation = t.generation
		if t.root.isEmpty() {
			t.root.isReplaced, t.root = true, leaf
			continue
		}
		separator := getSeparator(t.root.getLastKey(), leaf.keys.appendKey(nil, 0))
		if t.root.isLeaf() {
			t.root = newNode(t.generation, nil, nil, []*node{t.root})
		}
		t.root = t.appendLeaf(t.root, separator, leaf)
		if t.root.isOverfull() {
			left, right, separator := t.root.splitNode()
			t.root = newNode(t.generation, [][]byte{separator}, nil, []*node{left, right})
		}
	}
	return nil
}

// getLastKey returns nil if the subtree is empty.
func (n *node) getLastKey() []byte {
	for !n.isLeaf() {
		n = n.children[len(n.children)-1]
	}
	if n.isEmpty() {
		return nil
	}
	return n.keys.appendKey(nil, n.keys.getCount()-1)
}

// appendLeaf returns the replacement of the inner node n, which can be overfull.
func (t *Tree) appendLeaf(n *node, separator []byte, leaf *node) *node {
	n = t.makeWritable(n)
	lastPosition, added := len(n.children)-1, leaf
	if !n.children[lastPosition].isLeaf() {
		child := t.appendLeaf(n.children[lastPosition], separator, leaf)
		n.children[lastPosition], added = child, nil
		if child.isOverfull() {
			n.children[lastPosition], added, separator = child.splitNode()
		}
	}
	if added != nil {
		n.keys, n.children = n.keys.insertKey(lastPosition, separator), append(n.children, added)
	}
	n.computeSummary()
	return n
}
