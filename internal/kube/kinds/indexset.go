package kinds

import (
	"cmp"
	"slices"
	"sort"
	"strconv"
	"strings"
)

// indexInterval holds the completion indexes from first to last, inclusive.
type indexInterval struct{ first, last int }

// indexSet holds the completion indexes of an Indexed Job as ascending intervals that neither overlap nor touch. Its
// size is bounded by that of its text, which any writer of the Job's status determines.
type indexSet []indexInterval

// parseIndex accepts the range of int32, which is the type of spec.completions.
func parseIndex(text string) (index int, isValid bool) {
	parsed, err := strconv.ParseInt(text, 10, 32)
	return int(parsed), err == nil && parsed >= 0
}

// parseIndexSet reads a list of intervals such as "1-3,7", and ignores the invalid ones.
func parseIndexSet(text string) indexSet {
	var intervals []indexInterval
	for interval := range strings.SplitSeq(text, ",") {
		firstText, lastText, _ := strings.Cut(interval, "-")
		first, isFirstValid := parseIndex(firstText)
		if last, isLastValid := parseIndex(cmp.Or(lastText, firstText)); isFirstValid && isLastValid {
			intervals = append(intervals, indexInterval{first, last})
		}
	}
	return mergeIntervals(intervals)
}

// mergeIntervals returns the union of intervals, which it reorders. They may be empty.
func mergeIntervals(intervals []indexInterval) (set indexSet) {
	slices.SortFunc(intervals, func(a, b indexInterval) int { return cmp.Compare(a.first, b.first) })
	for _, interval := range intervals {
		switch end := len(set) - 1; {
		case interval.first > interval.last:
		case end >= 0 && interval.first <= set[end].last+1:
			set[end].last = max(set[end].last, interval.last)
		default:
			set = append(set, interval)
		}
	}
	return set
}

// findInterval returns the position of the interval that contains index.
func (s indexSet) findInterval(index int) (position int, isFound bool) {
	position = sort.Search(len(s), func(position int) bool { return s[position].last >= index })
	return position, position < len(s) && s[position].first <= index
}

func (s indexSet) hasIndex(index int) bool {
	_, isFound := s.findInterval(index)
	return isFound
}

func (s *indexSet) addIndex(index int) { *s = mergeIntervals(append(*s, indexInterval{index, index})) }

func (s *indexSet) removeIndex(index int) {
	if position, isFound := s.findInterval(index); isFound {
		before, after := indexInterval{(*s)[position].first, index - 1}, indexInterval{index + 1, (*s)[position].last}
		*s = mergeIntervals(slices.Replace(*s, position, position+1, before, after))
	}
}

func (s indexSet) countIndexes() (indexCount int) {
	for _, interval := range s {
		indexCount += interval.last - interval.first + 1
	}
	return indexCount
}

// String returns the text that the Job controller writes.
func (s indexSet) String() string {
	texts := make([]string, len(s))
	for position, interval := range s {
		if texts[position] = strconv.Itoa(interval.first); interval.last > interval.first {
			texts[position] += "-" + strconv.Itoa(interval.last)
		}
	}
	return strings.Join(texts, ",")
}
