package memfs

import (
	"maps"
	"slices"
)

const sectorBytes = 512

// contentChange is a write of data at offset, or a truncation to offset.
type contentChange struct {
	offset       int64
	data         []byte
	isTruncation bool
}

func (c contentChange) applyTo(content []byte) []byte {
	end := int(c.offset) + len(c.data)
	if end > len(content) {
		content = append(content, make([]byte, end-len(content))...)
	}
	if c.isTruncation {
		return content[:end]
	}
	copy(content[c.offset:], c.data)
	return content
}

func (f *FS) changeContent(node *inode, change contentChange) {
	node.data = change.applyTo(node.data)
	node.unsyncedContent = append(node.unsyncedContent, change)
	node.changeTime = f.readWall()
}

func (n *inode) syncContent() {
	for _, change := range n.unsyncedContent {
		n.durableData = change.applyTo(n.durableData)
	}
	n.durableData = contentChange{offset: int64(len(n.data)), isTruncation: true}.applyTo(n.durableData)
	n.unsyncedContent = nil
}

// drawSurvivalProbability favors the extremes, which independent draws would almost never produce.
func (f *FS) drawSurvivalProbability() float64 {
	return []float64{0, 0.5, 0.9, 1}[f.random.IntN(4)]
}

// tearContent makes a random part of the unsynced content of node durable, and forgets the rest.
func (f *FS) tearContent(node *inode) {
	if len(node.unsyncedContent) == 0 {
		return
	}
	probability := f.drawSurvivalProbability()
	for _, change := range node.unsyncedContent {
		if change.isTruncation && f.random.Float64() < probability {
			node.durableData = change.applyTo(node.durableData)
		}
		for len(change.data) > 0 {
			byteCount := min(int64(len(change.data)), sectorBytes-change.offset%sectorBytes)
			if f.random.Float64() < probability {
				node.durableData = contentChange{offset: change.offset, data: change.data[:byteCount]}.applyTo(node.durableData)
			}
			change.offset, change.data = change.offset+byteCount, change.data[byteCount:]
		}
	}
	node.unsyncedContent = nil
}

// slot is a name in a directory.
type slot struct {
	directory *inode
	name      string
}

func (s slot) getInode() *inode { return s.directory.children[s.name] }

// assignment binds a slot to node, or vacates it if node is nil.
type assignment struct {
	slot
	node *inode
}

func (a assignment) applyTo(children map[string]*inode) {
	if a.node == nil {
		delete(children, a.name)
	} else {
		children[a.name] = a.node
	}
}

// nameChange is an atomic operation on names.
type nameChange []assignment

func (c nameChange) makeDurable() {
	for _, a := range c {
		a.applyTo(a.directory.durableChildren)
	}
}

func (c nameChange) addSlotsTo(slots map[slot]bool) {
	for _, a := range c {
		slots[a.slot] = true
	}
}

func (f *FS) changeNames(change ...assignment) {
	now := f.readWall()
	for _, a := range change {
		a.applyTo(a.directory.children)
		a.directory.changeTime = now
		if a.node != nil {
			a.node.changeTime = now
		}
	}
	f.unsyncedNames = append(f.unsyncedNames, change)
}

// syncNames makes the changes to directory durable, and the earlier changes that they depend on.
func (f *FS) syncNames(directory *inode) {
	requiredSlots := map[slot]bool{}
	var required, remaining []nameChange
	for _, change := range slices.Backward(f.unsyncedNames) {
		if slices.ContainsFunc(change, func(a assignment) bool { return a.directory == directory || requiredSlots[a.slot] }) {
			change.addSlotsTo(requiredSlots)
			required = append(required, change)
		} else {
			remaining = append(remaining, change)
		}
	}
	for _, change := range slices.Backward(required) {
		change.makeDurable()
	}
	slices.Reverse(remaining)
	f.unsyncedNames = remaining
}

// dropUnsyncedState keeps a random part of what is unsynced, and makes the durable state the visible one.
func (f *FS) dropUnsyncedState() {
	probability := f.drawSurvivalProbability()
	lostSlots := map[slot]bool{}
	for _, change := range f.unsyncedNames {
		if f.random.Float64() >= probability || slices.ContainsFunc(change, func(a assignment) bool { return lostSlots[a.slot] }) {
			change.addSlotsTo(lostSlots)
		} else {
			change.makeDurable()
		}
	}
	f.unsyncedNames = nil
	f.root.visitTree(map[*inode]bool{}, func(node *inode) {
		f.tearContent(node)
		node.children, node.data = maps.Clone(node.durableChildren), slices.Clone(node.durableData)
	})
}
