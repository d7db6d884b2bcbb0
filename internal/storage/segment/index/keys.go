package index

import (
	"bytes"
	"math"
	"slices"

	"github.com/voskar-cloud/revstore/internal/cpucache"
	"github.com/voskar-cloud/revstore/internal/delta"
)

// probeBytes is the part of a suffix that usually decides a comparison.
const probeBytes = 16

// keyList is an immutable, sorted list of keys that stores their common prefix once.
type keyList struct {
	// data is the common prefix followed by the suffixes.
	data []byte
	// The prefix ends at offsets[0], and suffix i at offsets[i+1]. It is nil in the empty list.
	offsets []uint32
}

func newKeyList(keys [][]byte) keyList {
	if len(keys) == 0 {
		return keyList{}
	}
	prefixBytes := delta.CountCommonBytes(keys[0], keys[len(keys)-1])
	totalBytes := prefixBytes
	for _, key := range keys {
		totalBytes += len(key) - prefixBytes
	}
	list := keyList{data: make([]byte, 0, totalBytes), offsets: make([]uint32, len(keys)+1)}
	list.data = append(list.data, keys[0][:prefixBytes]...)
	list.offsets[0] = uint32(prefixBytes)
	for position, key := range keys {
		list.data = append(list.data, key[prefixBytes:]...)
		list.offsets[position+1] = uint32(len(list.data))
	}
	return list
}

func (l *keyList) getCount() int { return max(len(l.offsets)-1, 0) }

func (l *keyList) getPrefix() []byte { return l.data[:l.offsets[0]] }

func (l *keyList) getSuffix(position int) []byte {
	return l.data[l.offsets[position]:l.offsets[position+1]]
}

func (l *keyList) appendKey(output []byte, position int) []byte {
	return append(append(output, l.getPrefix()...), l.getSuffix(position)...)
}

// expandKeys returns copies of all keys.
func (l *keyList) expandKeys() [][]byte {
	if l.getCount() == 0 {
		return nil
	}
	keys := make([][]byte, l.getCount(), l.getCount()+1)
	buffer := make([]byte, 0, len(l.data)+len(keys)*len(l.getPrefix()))
	for position := range keys {
		start := len(buffer)
		buffer = l.appendKey(buffer, position)
		keys[position] = buffer[start:]
	}
	return keys
}

// searchKey returns the position of the first key at or above key, and whether it equals key.
func (l *keyList) searchKey(key []byte) (position int, isFound bool) {
	search := l.startSearch(key)
	l.continueSearch(&search, math.MaxInt)
	return search.low, search.isFound
}

// keySearch is a binary search whose result is in [low, high].
type keySearch struct {
	suffix    []byte
	low, high int
	isFound   bool
}

func (l *keyList) startSearch(key []byte) keySearch {
	count := l.getCount()
	if count == 0 {
		return keySearch{}
	}
	prefix := l.getPrefix()
	switch bytes.Compare(key[:min(len(key), len(prefix))], prefix) {
	case -1:
		return keySearch{}
	case 1:
		return keySearch{low: count, high: count}
	default:
		return keySearch{suffix: key[len(prefix):], high: count}
	}
}

// continueSearch makes up to probeCount comparisons.
func (l *keyList) continueSearch(search *keySearch, probeCount int) {
	low, high := search.low, search.high
	for ; low < high && probeCount > 0; probeCount-- {
		middle := (low + high) / 2
		switch bytes.Compare(l.getSuffix(middle), search.suffix) {
		case 0:
			low, high, search.isFound = middle, middle, true
		case -1:
			low = middle + 1
		default:
			high = middle
		}
	}
	search.low, search.high = low, high
}

// prefetchProbes prefetches the keys with which the next probeCount comparisons of a search in [low, high] can be.
func (l *keyList) prefetchProbes(low, high, probeCount int) {
	for ; low < high && probeCount > 0; probeCount-- {
		middle := (low + high) / 2
		cpucache.PrefetchBytes(l.getSuffix(middle), probeBytes)
		l.prefetchProbes(low, middle, probeCount-1)
		low = middle + 1
	}
}

// insertKey returns a list that also has key, at position.
func (l *keyList) insertKey(position int, key []byte) keyList {
	if l.getCount() == 0 || !bytes.HasPrefix(key, l.getPrefix()) {
		return newKeyList(slices.Insert(l.expandKeys(), position, key))
	}
	suffix, start := key[l.offsets[0]:], l.offsets[position]
	offsets := slices.Concat(l.offsets[:position+1], l.offsets[position:])
	for later := position + 1; later < len(offsets); later++ {
		offsets[later] += uint32(len(suffix))
	}
	return keyList{data: bytes.Join([][]byte{l.data[:start], suffix, l.data[start:]}, nil), offsets: offsets}
}

// getSeparator returns the shortest key above left and at or below right. left is below right.
func getSeparator(left, right []byte) []byte {
	return right[:delta.CountCommonBytes(left, right)+1]
}
