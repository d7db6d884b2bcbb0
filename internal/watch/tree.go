package watch

import (
	"bytes"
	"cmp"
	"hash/maphash"

	"github.com/voskar-cloud/revstore/internal/kv"
)

// prioritySeed affects only the shape of a tree, never the order in which feeds are visited.
var prioritySeed = maphash.MakeSeed()

// feedTree is an interval tree of feeds with distinct ranges: a treap ordered by range, in which each node knows
// the highest range end below it.
type feedTree struct {
	root *treeNode
}

type treeNode struct {
	feed        *feed
	left, right *treeNode
	priority    uint64
	// maxEnd is empty if a range in the subtree has no upper bound.
	maxEnd []byte
}

func compareRanges(a, b kv.Range) int {
	return cmp.Or(bytes.Compare(a.Start, b.Start), bytes.Compare(a.End, b.End))
}

func isBelowEnd(key, end []byte) bool {
	return len(end) == 0 || bytes.Compare(key, end) < 0
}

// findFeed returns the feed of exactly keys, or nil.
func (t *feedTree) findFeed(keys kv.Range) *feed {
	for node := t.root; node != nil; {
		switch order := compareRanges(keys, node.feed.keys); {
		case order < 0:
			node = node.left
		case order > 0:
			node = node.right
		default:
			return node.feed
		}
	}
	return nil
}

func (t *feedTree) insertFeed(feed *feed) {
	node := &treeNode{feed: feed, maxEnd: feed.keys.End}
	node.priority = maphash.Comparable(prioritySeed, node)
	left, right := splitTree(t.root, feed.keys)
	t.root = mergeTrees(mergeTrees(left, node), right)
}

func (t *feedTree) removeFeed(feed *feed) {
	t.root = mergeTrees(splitTree(t.root, feed.keys))
}

// visitContaining visits the feeds whose range contains key, in range order.
func (t *feedTree) visitContaining(key []byte, visit func(*feed)) { t.root.visitContaining(key, visit) }

// visitAll visits every feed, in range order.
func (t *feedTree) visitAll(visit func(*feed)) { t.root.visitAll(visit) }

func (n *treeNode) visitContaining(key []byte, visit func(*feed)) {
	for ; n != nil && isBelowEnd(key, n.maxEnd); n = n.right {
		n.left.visitContaining(key, visit)
		if bytes.Compare(key, n.feed.keys.Start) < 0 {
			return
		}
		if isBelowEnd(key, n.feed.keys.End) {
			visit(n.feed)
		}
	}
}

func (n *treeNode) visitAll(visit func(*feed)) {
	for ; n != nil; n = n.right {
		n.left.visitAll(visit)
		visit(n.feed)
	}
}

func (n *treeNode) setChildren(left, right *treeNode) *treeNode {
	n.left, n.right, n.maxEnd = left, right, n.feed.keys.End
	for _, child := range []*treeNode{left, right} {
		if child != nil && len(n.maxEnd) != 0 && isBelowEnd(n.maxEnd, child.maxEnd) {
			n.maxEnd = child.maxEnd
		}
	}
	return n
}

// splitTree returns the nodes ordered before and after keys. It drops the node of exactly keys.
func splitTree(node *treeNode, keys kv.Range) (left, right *treeNode) {
	if node == nil {
		return nil, nil
	}
	switch order := compareRanges(keys, node.feed.keys); {
	case order < 0:
		left, right = splitTree(node.left, keys)
		return left, node.setChildren(right, node.right)
	case order > 0:
		left, right = splitTree(node.right, keys)
		return node.setChildren(node.left, left), right
	default:
		return node.left, node.right
	}
}

// mergeTrees joins two trees. Every node of left is ordered before every node of right.
func mergeTrees(left, right *treeNode) *treeNode {
	switch {
	case left == nil || right == nil:
		return cmp.Or(left, right)
	case left.priority > right.priority:
		return left.setChildren(left.left, mergeTrees(left.right, right))
	default:
		return right.setChildren(mergeTrees(left, right.left), right.right)
	}
}
