package mvcc

import (
	"bytes"
	"cmp"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// A transaction evaluates this many comparisons by themselves, which is faster for a few. Later ones use a compareTable.
const (
	maxDirectKeyCompareCount = 128
	maxIndexScanCompareCount = 8
)

// evaluateCompare reports whether every key of the comparison's range matches. An empty range counts as one absent key.
func (e *txnEvaluator) evaluateCompare(c *compare) (bool, error) {
	if c.target < 0 || int(c.target) >= len(e.compareTables) {
		return c.matches(&kv.KeyValue{}), nil // An unknown target has the same result for every key.
	}
	if len(c.rangeEnd) == 0 && e.directKeyCompareCount < maxDirectKeyCompareCount {
		e.directKeyCompareCount++
		current, err := e.getCurrent(c.key, c.target == pb.Compare_VALUE || !e.request.omitsValues())
		return c.matches(&current), err
	}
	query := newKeyQuery(c.key, c.rangeEnd, e.GetRevision())
	if keyCount, err := e.Count(query.Keys, query.Revision); err != nil || keyCount == 0 {
		return c.matches(&kv.KeyValue{}), err
	}
	if query.Filter = c.getMismatchFilter(); query.Filter != (storage.RevisionFilter{}) && e.indexScanCompareCount < maxIndexScanCompareCount {
		e.indexScanCompareCount++
		return matchAllKeys(e.reader, query, c.matches)
	}
	if e.compareTables[c.target] == nil {
		e.compareTables[c.target] = newCompareTable(e.request.appendCompares(nil, c.target))
	}
	return e.compareTables[c.target].evaluateCompare(e.reader, c)
}

// matchAllKeys scans until matches returns false, and reports whether it never did.
func matchAllKeys(source storage.Reader, query storage.KeyQuery, matches func(*kv.KeyValue) bool) (bool, error) {
	isMatch := true
	err := source.ScanKeys(query, func(version *kv.KeyValue) bool {
		isMatch = matches(version)
		return isMatch
	})
	return isMatch, err
}

// appendCompares appends the comparisons with the given target, including those in both branches.
func (t *txn) appendCompares(compares []*compare, target pb.Compare_CompareTarget) []*compare {
	for i := range t.compares {
		if t.compares[i].target == target {
			compares = append(compares, &t.compares[i])
		}
	}
	for _, branch := range [][]operation{t.success, t.failure} {
		for i := range branch {
			if branch[i].kind == operationTxn {
				compares = branch[i].nested.appendCompares(compares, target)
			}
		}
	}
	return compares
}

// getMismatchFilter returns a filter that selects at least the live keys that do not match. The engine skips most
// others without reading their records, which matters because a comparison stops all writes.
func (c *compare) getMismatchFilter() storage.RevisionFilter {
	operand := kv.Revision(c.integer)
	isPositiveTarget := c.target == pb.Compare_MOD || c.target == pb.Compare_CREATE || c.target == pb.Compare_VERSION
	isLowerBound := c.result == pb.Compare_GREATER || c.result == pb.Compare_NOT_EQUAL
	switch {
	case isPositiveTarget && isLowerBound && operand <= 0:
		return storage.RevisionFilter{MaxModRevision: -1} // Every live key matches.
	case c.target == pb.Compare_MOD && isLowerBound:
		return storage.RevisionFilter{MaxModRevision: operand}
	case c.target == pb.Compare_MOD && c.result == pb.Compare_LESS:
		return storage.RevisionFilter{MinModRevision: operand}
	case c.target == pb.Compare_CREATE && c.result == pb.Compare_LESS:
		return storage.RevisionFilter{MinCreateRevision: operand}
	}
	return storage.RevisionFilter{}
}

func (c *compare) matches(version *kv.KeyValue) bool {
	return (c.target != pb.Compare_VALUE || version.Exists()) && c.acceptsOrder(c.compareToOperand(version))
}

// compareToOperand returns the order of the target field of version relative to the operand.
func (c *compare) compareToOperand(version *kv.KeyValue) int {
	switch c.target {
	case pb.Compare_VALUE:
		return bytes.Compare(version.Value, c.bytes)
	case pb.Compare_VERSION:
		return cmp.Compare(version.Version, c.integer)
	case pb.Compare_CREATE:
		return cmp.Compare(int64(version.CreateRevision), c.integer)
	case pb.Compare_MOD:
		return cmp.Compare(int64(version.ModRevision), c.integer)
	case pb.Compare_LEASE:
		return cmp.Compare(int64(version.Lease), c.integer)
	}
	return 0
}

func (c *compare) acceptsOrder(order int) bool {
	switch c.result {
	case pb.Compare_EQUAL:
		return order == 0
	case pb.Compare_NOT_EQUAL:
		return order != 0
	case pb.Compare_GREATER:
		return order > 0
	case pb.Compare_LESS:
		return order < 0
	}
	return true
}
