package index

import (
	"math"
	"math/bits"
	"slices"

	"github.com/voskar-cloud/revstore/internal/cpucache"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

const (
	// packedRevisionBits leaves 37 bits for the address, so a leaf packs the tombstones that are within 134 million
	// revisions and 128 GiB of its oldest one.
	packedRevisionBits = 27
	// A tombstone of a key that was live for maxPackedLifetime revisions has no FirstLiveRevision.
	maxPackedLifetime = math.MaxUint32
	// maxUnpackedTombstones lets a range deletion pack each leaf only about twice.
	maxUnpackedTombstones = 48
)

// headList holds the heads of a leaf. A tombstone stays for the whole history window, so tombstones can far outnumber
// the live keys. Most are therefore packed into 12 of the 32 bytes of a slot. See journal/key-index.md.
type headList struct {
	// slots holds the heads that are not packed, in key order.
	slots []slot
	// packed is nil if no head is packed.
	packed *packedTombstones
}

// packedTombstones is immutable.
type packedTombstones struct {
	// positionBits has a set bit for each position in the leaf whose head is in offsets.
	positionBits [maxLeafKeys/64 + 1]uint64
	// offsets holds (Address-baseAddress)<<packedRevisionBits | (Revision-baseRevision), in key order.
	offsets []uint64
	// lifetimes holds Revision-FirstLiveRevision+1 for each offset, or zero without a FirstLiveRevision.
	lifetimes    []uint32
	baseAddress  record.Address
	baseRevision kv.Revision
}

// slotBuffer has room for the heads of an overfull leaf.
type slotBuffer [maxLeafKeys + 1]slot

// newHeadList packs every tombstone that it can. It does not retain slots.
func newHeadList(slots []slot) headList {
	packed := packedTombstones{baseAddress: math.MaxUint64, baseRevision: noTombstone}
	for _, entry := range slots {
		if !entry.isLive() {
			packed.baseAddress = min(packed.baseAddress, entry.getAddress())
			packed.baseRevision = min(packed.baseRevision, entry.getMembershipRevision())
		}
	}
	if packed.baseRevision == noTombstone {
		return headList{slots: append([]slot(nil), slots...)}
	}
	unpacked, offsets := new(slotBuffer)[:0], make([]uint64, 0, len(slotBuffer{}))
	lifetimes := make([]uint32, 0, len(slotBuffer{}))
	for position, entry := range slots {
		if offset, lifetime := packed.packSlot(entry); !entry.isLive() && packed.unpackSlot(offset, lifetime) == entry {
			packed.positionBits[position/64] |= 1 << (position % 64)
			offsets, lifetimes = append(offsets, offset), append(lifetimes, lifetime)
		} else {
			unpacked = append(unpacked, entry)
		}
	}
	packed.offsets, packed.lifetimes = append([]uint64(nil), offsets...), append([]uint32(nil), lifetimes...)
	return headList{slots: append([]slot(nil), unpacked...), packed: new(packed)}
}

// packSlot loses information unless entry is a tombstone near the base.
func (p *packedTombstones) packSlot(entry slot) (offset uint64, lifetime uint32) {
	if entry.valueHash != 0 {
		lifetime = uint32(entry.membership - entry.valueHash + 1)
	}
	revisionOffset := entry.membership - uint64(p.baseRevision)
	return uint64(entry.getAddress()-p.baseAddress)<<packedRevisionBits | revisionOffset, lifetime
}

func (p *packedTombstones) unpackSlot(offset uint64, lifetime uint32) slot {
	address := p.baseAddress + record.Address(offset>>packedRevisionBits)
	revision := uint64(p.baseRevision) + offset%(1<<packedRevisionBits)
	entry := slot{location: uint64(address) << flagBitCount, revision: int64(revision), membership: revision}
	if lifetime != 0 {
		entry.valueHash = revision - uint64(lifetime) + 1
	}
	return entry
}

func (p *packedTombstones) getSlot(index int) slot {
	return p.unpackSlot(p.offsets[index], p.lifetimes[index])
}

// countLive returns the number of keys that were live at revision.
func (l *headList) countLive(revision kv.Revision, resolver Resolver) (liveCount int64, err error) {
	for index := 0; index < len(l.slots) && err == nil; index++ {
		liveCount, err = addIfLive(liveCount, l.slots[index].loadHead(), revision, resolver)
	}
	for index := 0; l.packed != nil && index < len(l.packed.offsets) && err == nil; index++ {
		// Most tombstones are those of keys that were created after revision, or deleted before.
		entry := l.packed.getSlot(index)
		if kv.Revision(entry.valueHash) <= revision && revision < kv.Revision(entry.revision) {
			liveCount, err = addIfLive(liveCount, entry.getHead(), revision, resolver)
		}
	}
	return liveCount, err
}

func (l *headList) getCount() int {
	if l.packed == nil {
		return len(l.slots)
	}
	return len(l.slots) + len(l.packed.offsets)
}

// findIndex returns the index in packed.offsets or in slots of the head at position.
func (l *headList) findIndex(position int) (index int, isPacked bool) {
	if l.packed == nil {
		return position, false
	}
	word, bit := l.packed.positionBits[position/64], uint64(1)<<(position%64)
	packedCount := bits.OnesCount64(word & (bit - 1))
	for _, earlierWord := range l.packed.positionBits[:position/64] {
		packedCount += bits.OnesCount64(earlierWord)
	}
	if word&bit != 0 {
		return packedCount, true
	}
	return position - packedCount, false
}

func (l *headList) loadHead(position int) Head {
	index, isPacked := l.findIndex(position)
	if isPacked {
		return l.packed.getSlot(index).getHead()
	}
	return l.slots[index].loadHead()
}

func (l *headList) prefetchHead(position int) {
	if index, isPacked := l.findIndex(position); !isPacked {
		cpucache.PrefetchValue(&l.slots[index])
	}
}

// storeUpdate overwrites the head at position with a live one, unless it is a tombstone.
func (l *headList) storeUpdate(position int, head Head) (isStored bool) {
	index, isPacked := l.findIndex(position)
	if isPacked || !l.slots[index].isLive() {
		return false
	}
	l.slots[index].storeUpdate(head)
	return true
}

// expandSlots returns a slot for each head, in buffer. Only the goroutine that modifies the Tree may call it.
func (l *headList) expandSlots(buffer *slotBuffer) []slot {
	if l.packed == nil {
		return append(buffer[:0], l.slots...)
	}
	slots := buffer[:l.getCount()]
	packedCount := 0
	for position := range slots {
		if l.packed.positionBits[position/64]&(1<<(position%64)) != 0 {
			slots[position] = l.packed.getSlot(packedCount)
			packedCount++
		} else {
			slots[position] = l.slots[position-packedCount]
		}
	}
	return slots
}

// insertHead adds head at position, in a leaf that no snapshot shares.
func (l *headList) insertHead(position int, head Head) {
	*l = newHeadList(slices.Insert(l.expandSlots(new(slotBuffer)), position, newSlot(head)))
}

// replaceHead overwrites the head at position, in a leaf that no snapshot shares and that then has liveCount live keys.
func (l *headList) replaceHead(position int, head Head, liveCount int) {
	if index, isPacked := l.findIndex(position); !isPacked && liveCount > 0 && len(l.slots)-liveCount <= maxUnpackedTombstones {
		l.slots[index] = newSlot(head)
		return
	}
	slots := l.expandSlots(new(slotBuffer))
	slots[position] = newSlot(head)
	*l = newHeadList(slots)
}
