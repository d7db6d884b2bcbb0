package lease

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"iter"
	"math/bits"
)

const (
	// maxUnindexedCount is the number of entries up to which a removal searches them all.
	maxUnindexedCount = 8
	// removedFlag is set in the header of an entry whose key was removed.
	removedFlag = 1
)

// hashSeed keeps a client from choosing keys that collide. It does not affect the order of iteration.
var hashSeed = maphash.MakeSeed()

// keySet holds the keys of a lease without a pointer for each. Millions of Kubernetes Events have a lease, and maps
// of their keys would be most of what the garbage collector marks and a restart allocates.
type keySet struct {
	// entries is a sequence of a varint header, which is twice the length of a key plus removedFlag, and that key.
	entries []byte
	// index is a hash table with linear probing. A slot is the offset of an entry plus one, or zero. It is nil until a
	// removal needs it.
	index                          []int
	entryCount, keyCount, keyBytes int
	// minOffset and maxOffset locate the entries with the lowest and the highest key, which may be removed.
	minOffset, maxOffset int
	// cursors has an offset for some sets of ranges, before which the set contains each key. Entries are only appended or
	// marked, so it stays valid until the keySet is replaced. Table.cursorMutex guards it.
	cursors map[rangeSetID]int
}

// addKey takes a key that is not in the set.
func (s *keySet) addKey(key []byte) {
	if minKey, maxKey := s.getBounds(); bytes.Compare(key, maxKey) > 0 {
		s.maxOffset = len(s.entries)
	} else if bytes.Compare(key, minKey) < 0 {
		s.minOffset = len(s.entries)
	}
	if s.entryCount >= len(s.index)*3/4 {
		s.index = nil
	} else {
		s.addToIndex(key, len(s.entries))
	}
	s.entries = append(binary.AppendUvarint(s.entries, uint64(len(key))<<1), key...)
	s.entryCount, s.keyCount, s.keyBytes = s.entryCount+1, s.keyCount+1, s.keyBytes+len(key)
}

// getBounds returns inclusive bounds of the keys.
func (s *keySet) getBounds() (minKey, maxKey []byte) {
	if s.entryCount > 0 {
		minKey, _, _ = s.decodeEntry(s.minOffset)
		maxKey, _, _ = s.decodeEntry(s.maxOffset)
	}
	return minKey, maxKey
}

// removeKey does nothing unless key is in the set.
func (s *keySet) removeKey(key []byte) {
	offset, isFound := s.findEntry(key)
	if !isFound {
		return
	}
	s.entries[offset] |= removedFlag
	s.keyCount, s.keyBytes = s.keyCount-1, s.keyBytes-len(key)
	if s.entryCount > 2*s.keyCount || len(s.entries) > 2*s.measureMemory() {
		var compacted keySet
		for _, remaining := range s.iterateEntries() {
			compacted.addKey(remaining)
		}
		*s = compacted
	}
}

func (s *keySet) findEntry(key []byte) (offset int, isFound bool) {
	if s.entryCount <= maxUnindexedCount {
		for offset, candidate := range s.iterateEntries() {
			if bytes.Equal(candidate, key) {
				return offset, true
			}
		}
		return 0, false
	}
	if s.index == nil {
		s.index = make([]int, 1<<bits.Len(uint(s.entryCount*3/2)))
		for offset, candidate := range s.iterateEntries() {
			s.addToIndex(candidate, offset)
		}
	}
	for slot := s.getFirstSlot(key); s.index[slot] != 0; slot = (slot + 1) % len(s.index) {
		if candidate, isRemoved, _ := s.decodeEntry(s.index[slot] - 1); !isRemoved && bytes.Equal(candidate, key) {
			return s.index[slot] - 1, true
		}
	}
	return 0, false
}

func (s *keySet) getFirstSlot(key []byte) int {
	return int(maphash.Bytes(hashSeed, key) % uint64(len(s.index)))
}

func (s *keySet) addToIndex(key []byte, offset int) {
	slot := s.getFirstSlot(key)
	for s.index[slot] != 0 {
		slot = (slot + 1) % len(s.index)
	}
	s.index[slot] = offset + 1
}

func (s *keySet) decodeEntry(offset int) (key []byte, isRemoved bool, end int) {
	header, headerBytes := binary.Uvarint(s.entries[offset:])
	end = offset + headerBytes + int(header>>1)
	return s.entries[offset+headerBytes : end : end], header&removedFlag != 0, end
}

// iterateEntries yields the offset and the key of each entry that is not removed.
func (s *keySet) iterateEntries() iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for offset := 0; offset < len(s.entries); {
			key, isRemoved, end := s.decodeEntry(offset)
			if !isRemoved && !yield(offset, key) {
				return
			}
			offset = end
		}
	}
}

func (s *keySet) measureMemory() int { return s.keyCount*keyOverheadBytes + s.keyBytes }
