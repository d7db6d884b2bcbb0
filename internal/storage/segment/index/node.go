package index

import (
	"math"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

const (
	// maxLeafKeys trades the bytes that an insertion copies against the objects that the garbage collector marks.
	maxLeafKeys = 128
	// maxLeafBytes bounds the bytes that an insertion copies if keys are long.
	maxLeafBytes = 16 << 10
	maxChildren  = 32

	noTombstone = kv.Revision(math.MaxInt64)
)

// Head describes the newest record of a key.
type Head struct {
	Address  record.Address
	Revision kv.Revision
	// MembershipRevision is the revision of the key's last creation or deletion. Tree.SetHead computes it.
	MembershipRevision kv.Revision
	// FirstLiveRevision is zero, or the revision of the key's last creation if the key was not live at any earlier one
	// that is retained. For a tombstone, Tree.SetHead computes it.
	FirstLiveRevision kv.Revision
	IsLive            bool
	HasLease          bool
	// ValueHash is kv.Event.ValueHash. It is not persisted, so it is zero until the first put since the engine was opened.
	ValueHash uint64
}

// NewHead returns the head that describes newest.
func NewHead(newest *record.Record) Head {
	head := Head{Address: newest.Address, Revision: newest.Revision, IsLive: newest.IsPut(), HasLease: newest.Lease != 0}
	if newest.Kind == record.Create && newest.Sequence == 0 {
		head.FirstLiveRevision = newest.Revision
	}
	return head
}

// WasLive reports whether the key was live at revision, unless only its records can tell.
func (h *Head) WasLive(revision kv.Revision) (wasLive, isKnown bool) {
	switch {
	case h.MembershipRevision <= revision:
		return h.IsLive, true
	case h.FirstLiveRevision == 0:
		return false, false
	default:
		return h.FirstLiveRevision <= revision, true
	}
}

// inheritFirstLiveRevision completes a tombstone that replaces previous.
func (h *Head) inheritFirstLiveRevision(previous Head) {
	if h.FirstLiveRevision = previous.FirstLiveRevision; h.Revision-h.FirstLiveRevision >= maxPackedLifetime {
		h.FirstLiveRevision = 0
	}
}

// firstLiveFlag is set in the membership of a live slot whose FirstLiveRevision is its MembershipRevision.
const firstLiveFlag = 1 << 63

// The lowest flagBitCount bits of slot.location are flags.
const (
	liveFlag     = 1
	leaseFlag    = 2
	flagBitCount = 2
)

// slot is a Head that can be overwritten while it is read. The writer stores location last and readers load it
// first, so the address that a reader gets is never newer than the other fields.
type slot struct {
	// location is the address, followed by the flags.
	location uint64
	revision int64
	// valueHash holds FirstLiveRevision in a tombstone.
	valueHash uint64
	// membership is MembershipRevision and firstLiveFlag. It changes only in a node that no snapshot shares.
	membership uint64
}

func newSlot(head Head) slot {
	location := uint64(head.Address) << flagBitCount
	if head.HasLease {
		location |= leaseFlag
	}
	entry := slot{location: location, revision: int64(head.Revision), membership: uint64(head.MembershipRevision)}
	if !head.IsLive {
		entry.valueHash = uint64(head.FirstLiveRevision)
		return entry
	}
	if entry.location, entry.valueHash = location|liveFlag, head.ValueHash; head.FirstLiveRevision != 0 {
		entry.membership |= firstLiveFlag
	}
	return entry
}

func (s *slot) loadHead() (head Head) {
	location := atomic.LoadUint64(&s.location)
	head.Address = record.Address(location >> flagBitCount)
	head.IsLive, head.HasLease = location&liveFlag != 0, location&leaseFlag != 0
	head.Revision, head.ValueHash = kv.Revision(atomic.LoadInt64(&s.revision)), atomic.LoadUint64(&s.valueHash)
	head.MembershipRevision = kv.Revision(s.membership &^ firstLiveFlag)
	if !head.IsLive {
		head.FirstLiveRevision, head.ValueHash = kv.Revision(head.ValueHash), 0
	} else if s.membership&firstLiveFlag != 0 {
		head.FirstLiveRevision = head.MembershipRevision
	}
	return head
}

// getHead, like the other methods with a value receiver, is for a slot that no other goroutine overwrites.
func (s slot) getHead() Head { return s.loadHead() }

func (s slot) getMembershipRevision() kv.Revision { return kv.Revision(s.membership &^ firstLiveFlag) }

func (s slot) getFirstLiveRevision() kv.Revision {
	switch {
	case !s.isLive():
		return kv.Revision(s.valueHash)
	case s.membership&firstLiveFlag != 0:
		return s.getMembershipRevision()
	default:
		return 0
	}
}

func (s slot) getAddress() record.Address { return record.Address(s.location >> flagBitCount) }

func (s slot) isLive() bool { return s.location&liveFlag != 0 }

// storeUpdate overwrites the head of a key that stays live.
func (s *slot) storeUpdate(head Head) {
	packed := newSlot(head)
	atomic.StoreInt64(&s.revision, packed.revision)
	atomic.StoreUint64(&s.valueHash, packed.valueHash)
	atomic.StoreUint64(&s.location, packed.location)
}

// node is a leaf, with one head per key, or an inner node, whose keys separate its children: key i is above every
// key of child i, and at or below every key of child i+1.
type node struct {
	// isReplaced is set when other nodes replace a leaf, which outdates its cursors. Snapshots do not read it.
	isReplaced bool
	keys       keyList
	children   []*node
	heads      headList
	summary
	// generation is the Tree's generation when the node was allocated. Older nodes are shared with snapshots.
	generation uint64
}

// summary describes a subtree.
type summary struct {
	liveCount int64
	// memoryBytes is the sum of getOwnBytes.
	memoryBytes int64
	// membershipRevision is the highest MembershipRevision.
	membershipRevision kv.Revision
	// tombstoneRevision is at or below the revision of every tombstone.
	tombstoneRevision kv.Revision
	// firstLiveRevision is at or below every FirstLiveRevision.
	firstLiveRevision kv.Revision
}

func summarizeSlot(entry slot) summary {
	result := summary{
		membershipRevision: entry.getMembershipRevision(), tombstoneRevision: kv.Revision(entry.revision),
		firstLiveRevision: entry.getFirstLiveRevision(),
	}
	if entry.isLive() {
		result.liveCount, result.tombstoneRevision = 1, noTombstone
	} else {
		result.membershipRevision = result.tombstoneRevision
	}
	return result
}

func (s *summary) addSummary(other summary) {
	s.liveCount += other.liveCount
	s.memoryBytes += other.memoryBytes
	s.membershipRevision = max(s.membershipRevision, other.membershipRevision)
	s.tombstoneRevision = min(s.tombstoneRevision, other.tombstoneRevision)
	s.firstLiveRevision = min(s.firstLiveRevision, other.firstLiveRevision)
}

// newNode returns a leaf with copies of keys and slots, or an inner node with copies of keys and children.
func newNode(generation uint64, keys [][]byte, slots []slot, children []*node) *node {
	n := &node{keys: newKeyList(keys), heads: newHeadList(slots), children: slices.Clone(children), generation: generation}
	n.computeSummary()
	return n
}

func (n *node) computeSummary() {
	n.summary = summary{memoryBytes: n.getOwnBytes(), tombstoneRevision: noTombstone, firstLiveRevision: math.MaxInt64}
	if n.isLeaf() {
		for _, entry := range n.heads.expandSlots(new(slotBuffer)) {
			n.addSummary(summarizeSlot(entry))
		}
	}
	for _, child := range n.children {
		n.addSummary(child.summary)
	}
}

// getOwnBytes returns the memory of the node without its children, and without the allocator's rounding.
func (n *node) getOwnBytes() int64 {
	ownBytes := int(unsafe.Sizeof(*n)) + len(n.keys.data) + getSliceBytes(n.keys.offsets) + getSliceBytes(n.children) + getSliceBytes(n.heads.slots)
	if n.heads.packed != nil {
		ownBytes += int(unsafe.Sizeof(*n.heads.packed)) + getSliceBytes(n.heads.packed.offsets) +
			getSliceBytes(n.heads.packed.lifetimes)
	}
	return int64(ownBytes)
}

func getSliceBytes[T any](elements []T) int { return len(elements) * int(unsafe.Sizeof(elements[0])) }

func (n *node) isLeaf() bool { return len(n.children) == 0 }

func (n *node) isEmpty() bool { return len(n.children) == 0 && n.heads.getCount() == 0 }

func (n *node) isOverfull() bool {
	return len(n.children) > maxChildren || n.heads.getCount() > maxLeafKeys ||
		(n.heads.getCount() > 1 && len(n.keys.data) > maxLeafBytes)
}

// findChild returns the position of the child whose key range contains key.
func (n *node) findChild(key []byte) int {
	position, isFound := n.keys.searchKey(key)
	if isFound {
		position++
	}
	return position
}

// splitNode returns the two halves of the node and the key that separates them.
func (n *node) splitNode() (left, right *node, separator []byte) {
	n.isReplaced = true
	keys := n.keys.expandKeys()
	middle := len(keys) / 2
	if !n.isLeaf() {
		return newNode(n.generation, keys[:middle], nil, n.children[:middle+1]),
			newNode(n.generation, keys[middle+1:], nil, n.children[middle+1:]), keys[middle]
	}
	slots := n.heads.expandSlots(new(slotBuffer))
	return newNode(n.generation, keys[:middle], slots[:middle], nil),
		newNode(n.generation, keys[middle:], slots[middle:], nil), getSeparator(keys[middle-1], keys[middle])
}
