package rejoin

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math"
	"slices"
)

const (
	// incarnationBytes is the size of a member id and its number.
	incarnationBytes = 8 + 8
	// These are no member's ids. They precede Incarnations.epoch, and each of earlierNumbers in the stored encoding.
	epochID               = 0
	earlierNumberID       = math.MaxUint64
	maxEarlierNumberCount = 64
)

// Incarnations holds the highest known incarnation number of each member, and the highest epoch of which any member is
// known to have applied an entry. It is not safe for concurrent use.
type Incarnations struct {
	memberID uint64
	numbers  map[uint64]incarnation
	epoch    uint64
	// earlierNumbers are those that this member has had on this directory since its last active one. Peers can have activated
	// any of them without its knowledge.
	earlierNumbers []uint64
	encoded        []byte
}

// incarnation describes one member. activeNumber is at most number, and is that of the last incarnation that has been admitted
// to Raft. One that has only probed has promised nothing.
type incarnation struct{ number, activeNumber uint64 }

// Comparison is the result of Incarnations.Merge.
type Comparison struct {
	// IsChanged reports that the result of GetEncoding has changed, and HasNewNumber that more than an activation has.
	IsChanged, HasNewNumber bool
	// IsSenderSuperseded reports that a later incarnation of the sender is known.
	IsSenderSuperseded bool
	// SupersedingNumber, if not zero, is a number of this member that is above its own.
	SupersedingNumber uint64
	// OtherActiveNumber, if not zero, is an active number of this member that is above the last one that it knows, and that it
	// has never had on this directory.
	OtherActiveNumber uint64
}

// NewIncarnations continues from stored, which is an earlier result of GetStoredEncoding, or empty.
func NewIncarnations(memberID uint64, stored []byte) *Incarnations {
	i := &Incarnations{memberID: memberID, numbers: map[uint64]incarnation{memberID: {}}}
	var numbers map[uint64]incarnation
	numbers, i.earlierNumbers = decodeIncarnations(stored)
	maps.Copy(i.numbers, numbers)
	i.epoch = DecodeEpoch(stored)
	i.encodeNumbers()
	return i
}

// GetEncoding returns the numbers, always including this member's. The bytes never change.
func (i *Incarnations) GetEncoding() []byte { return i.encoded }

// GetStoredEncoding returns the result of GetEncoding, followed by what only this directory needs.
func (i *Incarnations) GetStoredEncoding() []byte {
	encoded := slices.Clip(i.encoded)
	for _, number := range i.earlierNumbers {
		encoded = appendIncarnation(encoded, earlierNumberID, number)
	}
	return encoded
}

// GetEpoch returns the highest argument of RaiseEpoch, also of earlier processes.
func (i *Incarnations) GetEpoch() uint64 { return i.epoch }

// RaiseEpoch reports whether epoch is new.
func (i *Incarnations) RaiseEpoch(epoch uint64) (isChanged bool) {
	if isChanged = epoch > i.epoch; isChanged {
		i.epoch = epoch
		i.encodeNumbers()
	}
	return isChanged
}

// DecodeEpoch returns the epoch in an encoding of Incarnations. Merge ignores it.
func DecodeEpoch(encoded []byte) uint64 {
	if len(encoded) < incarnationBytes || binary.LittleEndian.Uint64(encoded) != epochID {
		return 0
	}
	return binary.LittleEndian.Uint64(encoded[8:])
}

// RaiseOwnNumber starts a new, inactive incarnation, whose number exceeds the last one and lowerBound by increment.
func (i *Incarnations) RaiseOwnNumber(lowerBound, increment uint64) {
	own := i.numbers[i.memberID]
	if own.activeNumber == own.number {
		i.earlierNumbers = nil
	} else if len(i.earlierNumbers) < maxEarlierNumberCount {
		i.earlierNumbers = append(i.earlierNumbers, own.number)
	}
	i.numbers[i.memberID] = incarnation{max(own.number, lowerBound) + increment, own.activeNumber}
	i.encodeNumbers()
}

// Activate records that the last incarnation of member id takes part in Raft, and reports whether that is new.
func (i *Incarnations) Activate(id uint64) (isChanged bool) {
	known := i.numbers[id]
	if known.activeNumber == known.number {
		return false
	}
	i.numbers[id] = incarnation{known.number, known.number}
	i.encodeNumbers()
	return true
}

// Merge adopts the higher numbers of other members from the message of member from, and forgets removed members.
func (i *Incarnations) Merge(from uint64, encoded []byte, isRemoved func(id uint64) bool) (result Comparison) {
	if len(encoded) == 0 || bytes.Equal(encoded, i.encoded) {
		return result
	}
	numbers, _ := decodeIncarnations(encoded)
	for id, received := range numbers {
		known, isKnown := i.numbers[id]
		result.IsSenderSuperseded = result.IsSenderSuperseded || id == from && received.number < known.number
		switch {
		case id == i.memberID:
			if received.number > known.number {
				result.SupersedingNumber = received.number
			}
			if received.activeNumber == known.number {
				i.numbers[id] = incarnation{known.number, known.number}
			} else if received.activeNumber > known.activeNumber && !slices.Contains(i.earlierNumbers, received.activeNumber) {
				result.OtherActiveNumber = received.activeNumber
			}
		case !isRemoved(id):
			result.HasNewNumber = result.HasNewNumber || !isKnown || received.number > known.number
			i.numbers[id] = incarnation{max(known.number, received.number), max(known.activeNumber, received.activeNumber)}
		}
	}
	maps.DeleteFunc(i.numbers, func(id uint64, _ incarnation) bool { return id != i.memberID && isRemoved(id) })
	previous := i.encoded
	i.encodeNumbers()
	result.IsChanged = !bytes.Equal(previous, i.encoded)
	return result
}

// encodeNumbers follows the number of an inactive incarnation with the complement of its id and the active number.
// Earlier releases take that for a further member.
func (i *Incarnations) encodeNumbers() {
	i.encoded = make([]byte, 0, len(i.numbers)*incarnationBytes)
	if i.epoch > 0 {
		i.encoded = appendIncarnation(i.encoded, epochID, i.epoch)
	}
	for _, id := range slices.Sorted(maps.Keys(i.numbers)) {
		known := i.numbers[id]
		i.encoded = appendIncarnation(i.encoded, id, known.number)
		if known.activeNumber < known.number {
			i.encoded = appendIncarnation(i.encoded, ^id, known.activeNumber)
		}
	}
}

func appendIncarnation(encoded []byte, id, number uint64) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(encoded, id), number)
}

func decodeIncarnations(encoded []byte) (decoded map[uint64]incarnation, earlierNumbers []uint64) {
	decoded = map[uint64]incarnation{}
	for rest := encoded; len(rest) >= incarnationBytes; rest = rest[incarnationBytes:] {
		id, number := binary.LittleEndian.Uint64(rest), binary.LittleEndian.Uint64(rest[8:])
		// An earlier release sorts the two pairs of a member by id. The lower number is the active one.
		other, isPaired := decoded[^id]
		switch {
		case id == epochID:
		case id == earlierNumberID:
			earlierNumbers = append(earlierNumbers, number)
		case !isPaired:
			decoded[id] = incarnation{number, number}
		case number <= other.number:
			decoded[^id] = incarnation{other.number, number}
		default:
			delete(decoded, ^id)
			decoded[id] = incarnation{number, other.number}
		}
	}
	return decoded, earlierNumbers
}
