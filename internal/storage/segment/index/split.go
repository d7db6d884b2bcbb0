package index

// FindKeyAfter returns the live key that follows keyCount live keys from start on, or nil.
func (s Snapshot) FindKeyAfter(start []byte, keyCount int64) []byte {
	return s.root.findKeyAfter(start, &keyCount)
}

// findKeyAfter subtracts the keys that it skips from remainingCount.
func (n *node) findKeyAfter(start []byte, remainingCount *int64) []byte {
	if len(start) == 0 && n.liveCount <= *remainingCount {
		*remainingCount -= n.liveCount
		return nil
	}
	if n.isLeaf() {
		for position, _ := n.keys.searchKey(start); position < n.keys.getCount(); position++ {
			if !n.heads.loadHead(position).IsLive {
				continue
			}
			if *remainingCount == 0 {
				return n.keys.appendKey(nil, position)
			}
			*remainingCount--
		}
		return nil
	}
	for _, child := range n.children[n.findChild(start):] {
		key := child.findKeyAfter(start, remainingCount)
		if key != nil {
			return key
		}
		start = nil
	}
	return nil
}
