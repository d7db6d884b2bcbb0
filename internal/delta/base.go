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
	// tagShift selects the bits of a hash below those that select its slot.
	tagShift = 12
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

// taggedTable is a hashTable whose entries hold more bits of the hash above their position. A lookup of an absent string
// then reads no byte of the base, which for a dictionary is a second, dependent cache miss.
type taggedTable struct {
	hashTable
	positionMask uint32
}

func (t *taggedTable) resetTable(entryCount, maxTableBits, dataBytes int) {
	t.hashTable.resetTable(entryCount, maxTableBits)
	t.positionMask = 1<<bits.Len(uint(dataBytes)) - 1
}

func (t *taggedTable) getTag(hash uint64) uint32 { return uint32(hash>>tagShift) &^ t.positionMask }

func (t *taggedTable) addPosition(hash uint64, position int) {
	*t.getSlot(hash) = t.getTag(hash) | uint32(position)
}

func (t *taggedTable) mayContain(hash uint64) bool {
	return *t.getSlot(hash)^t.getTag(hash) <= t.positionMask
}

func (t *taggedTable) getPosition(hash uint64) int { return int(*t.getSlot(hash) & t.positionMask) }

// indexedBase is a string that deltas copy from.
type indexedBase struct {
	data  []byte
	words taggedTable
	// long is set only for a dictionary. In repetitive text a word occurs at many positions, and a longer string
	// tells which of them continues like the target.
	long taggedTable
}

// indexVersion makes data the base, with a sparse index that is quick to build.
func (b *indexedBase) indexVersion(data []byte) {
	b.data = data
	b.words.resetTable(len(data)/versionStride, maxWordTableBits, len(data))
	for position := 0; position+wordBytes <= len(data); position += versionStride {
		b.words.addPosition(loadWord(data, position)*hashMultiplier, position)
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
	b.words.resetTable(len(data), wordTableBits, len(data))
	b.long.resetTable(len(data), longTableBits, len(data))
	for position := 0; position+longBytes <= len(data); position += stride {
		b.words.addPosition(loadWord(data, position)*hashMultiplier, position)
		b.long.addPosition(hashLong(data[position:]), position)
	}
}

// findCandidate returns a position of the base that probably starts like text, whose first word has wordHash. It
// requires b.words.mayContain(wordHash).
func (b *indexedBase) findCandidate(text []byte, wordHash uint64) int {
	if b.long.positions != nil && len(text) >= longBytes {
		if longHash := hashLong(text); b.long.mayContain(longHash) {
			return b.long.getPosition(longHash)
		}
	}
	return b.words.getPosition(wordHash)
}

// findContinuation returns the source and length of a match at position, where the previous one ended. It looks up the
// long string that ends with the word at position, because too little may follow for findCandidate to use one.
func (b *indexedBase) findContinuation(target []byte, position int) (source, length int) {
	const contextBytes = longBytes - wordBytes
	if b.long.positions == nil || position < contextBytes || len(b.data) < longBytes {
		return 0, 0
	}
	hash := hashLong(target[position-contextBytes:])
	if !b.long.mayContain(hash) {
		return 0, 0
	}
	source = b.long.getPosition(hash) + contextBytes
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
