package kv

import (
	"bytes"
	"slices"
	"sort"
)

// RangeSet is an immutable set of keys. Its ranges are in key order, not empty, and neither overlap nor touch.
type RangeSet []Range

// NewRangeSet returns the union of ranges.
func NewRangeSet(ranges ...Range) RangeSet {
	sorted := slices.DeleteFunc(slices.Clone(ranges), Range.IsEmpty)
	slices.SortFunc(sorted, func(a, b Range) int { return bytes.Compare(a.Start, b.Start) })
	set := sorted[:0]
	for _, next := range sorted {
		lastIndex := len(set) - 1
		switch {
		case lastIndex < 0 || !set[lastIndex].Contains(next.Start) && !bytes.Equal(set[lastIndex].End, next.Start):
			set = append(set, next)
		case !set[lastIndex].ContainsRange(next):
			set[lastIndex].End = next.End
		}
	}
	return set
}

// FindRange returns the index of the range that contains key, or -1.
func (s RangeSet) FindRange(key []byte) int {
	index := sort.Search(len(s), func(index int) bool { return bytes.Compare(s[index].Start, key) > 0 }) - 1
	if index < 0 || !s[index].Contains(key) {
		return -1
	}
	return index
}

// Contains reports whether key is in the set.
func (s RangeSet) Contains(key []byte) bool { return s.FindRange(key) >= 0 }

// ContainsRange reports whether every key of keys, which is not empty, is in the set.
func (s RangeSet) ContainsRange(keys Range) bool {
	index := s.FindRange(keys.Start)
	return index >= 0 && s[index].ContainsRange(keys)
}

// GetBounds returns the smallest range that contains the set, which is not empty.
func (s RangeSet) GetBounds() Range { return Range{Start: s[0].Start, End: s[len(s)-1].End} }

// ContainsRange reports whether every key of other, which is not empty, is in the range.
func (r Range) ContainsRange(other Range) bool {
	return r.Contains(other.Start) && (len(r.End) == 0 || len(other.End) != 0 && bytes.Compare(other.End, r.End) <= 0)
}

// OverlapsRange reports whether the ranges, which are not empty, have a key in common.
func (r Range) OverlapsRange(other Range) bool {
	return r.Contains(other.Start) || other.Contains(r.Start)
}

// ShortenBounds returns the smallest range that contains r and has bounds of at most maxBytes.
func (r Range) ShortenBounds(maxBytes int) Range {
	r.Start = r.Start[:min(len(r.Start), maxBytes)]
	if len(r.End) <= maxBytes {
		return r
	}
	for r.End = bytes.Clone(r.End[:maxBytes]); len(r.End) > 0; r.End = r.End[:len(r.End)-1] {
		lastByte := &r.End[len(r.End)-1]
		*lastByte++
		if *lastByte != 0 {
			break
		}
	}
	return r
}

// IsEqual reports whether both ranges have the same bounds.
func (r Range) IsEqual(other Range) bool {
	return bytes.Equal(r.Start, other.Start) && bytes.Equal(r.End, other.End)
}
