package mvcc

import (
	"bytes"
	"cmp"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// compareTable evaluates a transaction's comparisons of one target, and visits each key at most once however their
// ranges overlap. That is possible because all of them, nested or not, read the state before the transaction.
//
// The bounds of the ranges divide the keys into intervals. For each interval, the table records the ranks of the keys
// that it has visited. Rank 2i+1 means that the target field equals the operand of compares[i], for the lowest such i,
// and rank 2i that it lies between that operand and the preceding one. So ranks are ordered as fields and operands are.
type compareTable struct {
	// compares is sorted by operand.
	compares []*compare
	// bounds is sorted. intervals[i] starts at bounds[i], and ends before the next bound if there is one.
	bounds    [][]byte
	intervals []compareInterval
}

type compareInterval struct {
	// ranks is sorted, and has no duplicates.
	ranks []int
	// unvisitedKeys is the rest of the interval, unless isComplete. A scan ends at its comparison's first mismatch.
	unvisitedKeys kv.Range
	isComplete    bool
}

// newCompareTable retains and sorts compares, which must have the same target.
func newCompareTable(compares []*compare) *compareTable {
	slices.SortFunc(compares, compareOperands)
	var bounds [][]byte
	for _, c := range compares {
		keys := kv.ParseRange(c.key, c.rangeEnd)
		if bounds = append(bounds, keys.Start); len(keys.End) > 0 {
			bounds = append(bounds, keys.End)
		}
	}
	slices.SortFunc(bounds, bytes.Compare)
	bounds = slices.CompactFunc(bounds, bytes.Equal)
	intervals := make([]compareInterval, len(bounds))
	for i, bound := range bounds {
		if intervals[i].unvisitedKeys.Start = bound; i > 0 {
			intervals[i-1].unvisitedKeys.End = bound
		}
	}
	return &compareTable{compares: compares, bounds: bounds, intervals: intervals}
}

func compareOperands(left, right *compare) int {
	if left.target == pb.Compare_VALUE {
		return bytes.Compare(left.bytes, right.bytes)
	}
	return cmp.Compare(left.integer, right.integer)
}

// evaluateCompare reports whether every live key in the range of c, which is one of the table's comparisons, matches.
func (t *compareTable) evaluateCompare(source storage.Reader, c *compare) (bool, error) {
	keys, operandRank := kv.ParseRange(c.key, c.rangeEnd), computeRank(slices.BinarySearchFunc(t.compares, c, compareOperands))
	for i, _ := slices.BinarySearchFunc(t.bounds, keys.Start, bytes.Compare); i < len(t.bounds) && keys.Contains(t.bounds[i]); i++ {
		interval := &t.intervals[i]
		if slices.ContainsFunc(interval.ranks, func(rank int) bool { return !c.acceptsOrder(rank - operandRank) }) {
			return false, nil
		}
		if !interval.isComplete {
			if isMatch, err := t.scanInterval(source, interval, c); !isMatch || err != nil {
				return false, err
			}
		}
	}
	return true, nil
}

// scanInterval records the ranks of the unvisited keys, and returns false after the first key that does not match c.
func (t *compareTable) scanInterval(source storage.Reader, interval *compareInterval, c *compare) (isMatch bool, err error) {
	query := storage.KeyQuery{Keys: interval.unvisitedKeys, Revision: source.GetRevision(), WithValues: c.target == pb.Compare_VALUE}
	interval.isComplete, err = matchAllKeys(source, query, func(version *kv.KeyValue) bool {
		rank := computeRank(slices.BinarySearchFunc(t.compares, version, func(other *compare, version *kv.KeyValue) int {
			return -other.compareToOperand(version)
		}))
		if index, isFound := slices.BinarySearch(interval.ranks, rank); !isFound {
			interval.ranks = slices.Insert(interval.ranks, index, rank)
		}
		if !c.matches(version) {
			interval.unvisitedKeys.Start = getNextKey(version.Key)
			return false
		}
		return true
	})
	return interval.isComplete, err
}

// computeRank converts the result of a binary search in compareTable.compares.
func computeRank(index int, isFound bool) int {
	if isFound {
		return 2*index + 1
	}
	return 2 * index
}
