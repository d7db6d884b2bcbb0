package delta

import (
	"encoding/binary"
	"math/bits"
)

const (
	wordBytes = 8
	// longBytes is the length of the strings in a dictionary's second table.
	longBytes        = 32
	minTableBits     = 8
	maxWordTableBits = 16
	// The table of long strings is read only after a word matched, so its size costs few cache misses.
	maxLongTableBits = 18
	// versionStride is the distance between the indexed positions of a base that is used once. Backward extension
	// recovers the bytes in between.
	versionStride = 4
	// In a dense index of more than maxDenseBytes, later positions would displace all earlier ones. Such a dictionary
	// gets tables in proportion to its size, with one position of every sparseStride.
	maxDenseBytes  = 320 << 10
	sparseStride   = 8
	hashMultiplier = 0x9E3779B97F4A7C15
)

// hashTable maps a hash to the last position that was added with it, or to zero.
type hashTable struct {
	positions []uint32
	shift     uint
}

func (t *hashTable) resetTable(entryCount, maxTableBits int) {
	tableBits := min(max(bits.Len(uint(entryCount)), minTableBits), maxTableBits)
	if cap(t.positions) < 1<<tableBits {
		t.positions = make([]uint32, 1<<tableBits)
	}
	t.positions, t.shift = t.positions[:1<<tableBits], uint(64-tableBits)
	clear(t.positions)
}

func (t *hashTable) getSlot(hash uint64) *uint32 { return &t.positions[hash>>(t.shift&63)] }

// indexedBase is a string that deltas copy from.
type indexedBase struct {
	data  []byte
	words hashTable
	// long is set only for a dictionary. In repetitive text a word occurs at many positions, and a longer string
	// tells which of them continues like the target.
	long hashTable
}

// indexVersion makes data the base, with a sparse index that is quick to build.
func (b *indexedBase) indexVersion(data []byte) {
	b.data = data
	b.words.resetTable(len(data)/versionStride, maxWordTableBits)
	for position := 0; position+wordBytes <= len(data); position += versionStride {
		*b.words.getSlot(loadWord(data, position) * hashMultiplier) = uint32(position)
	}
}

// Dictionary is a base with a dense index, which repays its cost over many targets. The zero value is empty.
type Dictionary struct{ base indexedBase }

// Reset makes data, which it retains, the content of the dictionary.
func (d *Dictionary) Reset(data []byte) {
	b := &d.base
	b.data = data
	stride, wordTableBits, longTableBits := 1, maxWordTableBits, maxLongTableBits
	if len(data) > maxDenseBytes {
		stride = sparseStride
		wordTableBits = bits.Len(uint(len(data) / sparseStride))
		longTableBits = wordTableBits
	}
	b.words.resetTable(len(data), wordTableBits)
	b.long.resetTable(len(data), longTableBits)
	for position := 0; position+longBytes <= len(data); position += stride {
		*b.words.getSlot(loadWord(data, position) * hashMultiplier) = uint32(position)
		*b.long.getSlot(hashLong(data[position:])) = uint32(position)
	}
}

// findMatch returns a position at which the base has word, the first word of text, or -1. It prefers expected.
func (b *indexedBase) findMatch(text []byte, word uint64, expected int) int {
	if expected+wordBytes <= len(b.data) && loadWord(b.data, expected) == word {
		return expected
	}
	if len(b.data) < wordBytes {
		return -1
	}
	candidate := int(*b.words.getSlot(word * hashMultiplier))
	if loadWord(b.data, candidate) != word {
		return -1
	}
	if b.long.positions != nil && len(text) >= longBytes {
		if longCandidate := int(*b.long.getSlot(hashLong(text))); loadWord(b.data, longCandidate) == word {
			return longCandidate
		}
	}
	return candidate
}

// findContinuation returns the source and length of a match at position, where the previous one ended. It looks up the
// long string that ends with the word at position, because too little may follow for findMatch to use one.
func (b *indexedBase) findContinuation(target []byte, position int) (source, length int) {
	const contextBytes = longBytes - wordBytes
	if b.long.positions == nil || position < contextBytes || len(b.data) < longBytes {
		return 0, 0
	}
	source = int(*b.long.getSlot(hashLong(target[position-contextBytes:]))) + contextBytes
	return source, CountCommonBytes(b.data[source:], target[position:])
}

func hashLong(text []byte) uint64 {
	text = text[:longBytes]
	low := loadWord(text, 0)*hashMultiplier ^ bits.RotateLeft64(loadWord(text, 8), 17)
	high := loadWord(text, 16)*hashMultiplier ^ bits.RotateLeft64(loadWord(text, 24), 41)
	return (low ^ bits.RotateLeft64(high*hashMultiplier, 32)) * hashMultiplier
}

func loadWord(data []byte, position int) uint64 {
	return binary.LittleEndian.Uint64(data[position : position+wordBytes])
}
