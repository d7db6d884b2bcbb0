package rejoin

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
)

// incarnationBytes is the size of a member id and its number.
const incarnationBytes = 8 + 8

// Incarnations holds the highest known incarnation number of each member. It is not safe for concurrent use.
type Incarnations struct {
	memberID uint64
	numbers  map[uint64]uint64
	encoded  []byte
}

// Comparison is the result of Incarnations.Merge.
type Comparison struct {
	// IsChanged reports that the result of GetEncoding has changed.
	IsChanged bool
	// IsSenderSuperseded reports that a later incarnation of the sender is known.
	IsSenderSuperseded bool
	// SupersedingNumber, if not zero, is a number of this member that is above its own.
	SupersedingNumber uint64
}

// NewIncarnations continues from stored, which is an earlier result of GetEncoding, or empty.
func NewIncarnations(memberID uint64, stored []byte) *Incarnations {
	i := &Incarnations{memberID: memberID, numbers: map[uint64]uint64{memberID: 0}}
	maps.Insert(i.numbers, decodeIncarnations(stored))
	i.encodeNumbers()
	return i
}

// GetEncoding returns the numbers, always including this member's. The bytes never change.
func (i *Incarnations) GetEncoding() []byte { return i.encoded }

// RaiseOwnNumber starts a new incarnation, whose number exceeds the last one and lowerBound by increment.
func (i *Incarnations) RaiseOwnNumber(lowerBound, increment uint64) {
	i.numbers[i.memberID] = max(i.numbers[i.memberID], lowerBound) + increment
	i.encodeNumbers()
}

// Merge adopts the higher numbers of other members from the message of member from, and forgets removed members.
func (i *Incarnations) Merge(from uint64, encoded []byte, isRemoved func(id uint64) bool) (result Comparison) {
	if len(encoded) == 0 || bytes.Equal(encoded, i.encoded) {
		return result
	}
	for id, number := range decodeIncarnations(encoded) {
		known, isKnown := i.numbers[id]
		switch {
		case isKnown && number <= known:
			result.IsSenderSuperseded = result.IsSenderSuperseded || id == from && number < known
		case id == i.memberID:
			result.SupersedingNumber = number
		default:
			i.numbers[id] = number
		}
	}
	maps.DeleteFunc(i.numbers, func(id, _ uint64) bool { return id != i.memberID && isRemoved(id) })
	previous := i.encoded
	i.encodeNumbers()
	result.IsChanged = !bytes.Equal(previous, i.encoded)
	return result
}

func (i *Incarnations) encodeNumbers() {
	i.encoded = make([]byte, 0, len(i.numbers)*incarnationBytes)
	for _, id := range slices.Sorted(maps.Keys(i.numbers)) {
		i.encoded = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(i.encoded, id), i.numbers[id])
	}
}

func decodeIncarnations(encoded []byte) func(yield func(id, number uint64) bool) {
	return func(yield func(id, number uint64) bool) {
		for rest := encoded; len(rest) >= incarnationBytes; rest = rest[incarnationBytes:] {
			if !yield(binary.LittleEndian.Uint64(rest), binary.LittleEndian.Uint64(rest[8:])) {
				return
			}
		}
	}
}
