package index

import (
	"math"
	"math/bits"
	"slices"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// packedRevisionBits leaves 37 bits for the address, so a leaf packs the tombstones that are within 134 million revisions
// and 128 GiB of its oldest one.
const packedRevisionBits = 27

// headList holds the heads of a leaf. A tombstone stays for the whole history window, so tombstones can far outnumber
// the live keys. Most are therefore packed into a third of the size of a slot. See journal/key-index.md.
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
	offsets      []uint64
	baseAddress  record.Address
	baseRevision kv.Revision
}

// slotBuffer has room for the heads of an overfull leaf.
type slotBuffer [maxLeafKeys + 1]slot

// newHeadList packs every tombstone that it can. It does not retain slots.
func newHeadList(slots []slot) headList {
	packed := packedTombstones{baseAddress: math.MaxUint64, baseRevision: noTombstone}
	for position := range slots {
		if head := slots[position].loadHead(); !head.IsLive {
			packed.baseAddress, packed.baseRevision = min(packed.baseAddress, head.Address), min(packed.baseRevision, head.Revision)
		}
	}
	unpacked, offsets := make([]slot, 0, len(slotBuffer{})), make([]uint64, 0, len(slotBuffer{}))
	for position := range slots {
		head := slots[position].loadHead()
		if offset := packed.packHead(head); packed.unpackHead(offset) == head {
			packed.positionBits[position/64] |= 1 << (position % 64)
			offsets = append(offsets, offset)
		} else {
			unpacked = append(unpacked, slots[position])
		}
	}
	list := headList{slots: append([]slot(nil), unpacked...)}
	if len(offsets) > 0 {
		packed.offsets = append([]uint64(nil), offsets...)
		list.packed = new(packed)
	}
	return list
}

// packHead loses information unless head is a tombstone near the base.
func (p *packedTombstones) packHead(head Head) (offset uint64) {
	return uint64(head.Address-p.baseAddress)<<packedRevisionBits | uint64(head.Revision-p.baseRevision)
}

func (p *packedTombstones) unpackHead(offset uint64) Head {
	revision := p.baseRevision + kv.Revision(offset%(1<<packedRevisionBits))
	return Head{Address: p.baseAddress + record.Address(offset>>packedRevisionBits), Revision: revision, MembershipRevision: revision}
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
		return l.packed.unpackHead(l.packed.offsets[index])
	}
	return l.slots[index].loadHead()
}

// storeUpdate overwrites the head at position with a live one, unless it is a tombstone.
func (l *headList) storeUpdate(position int, head Head) (isStored bool) {
	index, isPacked := l.findIndex(position)
	if isPacked || !l.slots[index].loadHead().IsLive {
		return false
	}
	l.slots[index].storeUpdate(head)
	return true
}

// expandSlots returns a slot for each head, in buffer.
func (l *headList) expandSlots(buffer *slotBuffer) []slot {
	if l.packed == nil {
		return append(buffer[:0], l.slots...)
	}
	slots := buffer[:l.getCount()]
	for position := range slots {
		slots[position] = newSlot(l.loadHead(position))
	}
	return slots
}

// insertHead adds head at position, in a leaf that no snapshot shares.
func (l *headList) insertHead(position int, head Head) {
	*l = newHeadList(slices.Insert(l.expandSlots(new(slotBuffer)), position, newSlot(head)))
}

// replaceHead overwrites the head at position, in a leaf that no snapshot shares and that then has liveCount live keys.
// It packs only when most slots hold tombstones, so that deleting all keys of a leaf takes linear time.
func (l *headList) replaceHead(position int, head Head, liveCount int) {
	if index, isPacked := l.findIndex(position); !isPacked && 2*liveCount >= len(l.slots) {
		l.slots[index] = newSlot(head)
		return
	}
	slots := l.expandSlots(new(slotBuffer))
	slots[position] = newSlot(head)
	*l = newHeadList(slots)
}
