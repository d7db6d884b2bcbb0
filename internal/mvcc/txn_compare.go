package mvcc

import (
	"bytes"
	"cmp"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// evaluateCompare reports whether every key of the comparison's range matches. An empty range counts as one absent key.
func (e *txnEvaluator) evaluateCompare(c *compare) (bool, error) {
	if len(c.rangeEnd) == 0 {
		current, err := e.getCurrent(c.key)
		return c.matches(&current), err
	}
	query := newKeyQuery(c.key, c.rangeEnd, e.GetRevision())
	if keyCount, err := e.Count(query.Keys, query.Revision); err != nil || keyCount == 0 {
		return c.matches(&kv.KeyValue{}), err
	}
	query.Filter, query.WithValues = c.getMismatchFilter(), c.target == pb.Compare_VALUE
	isMatch := true
	err := e.ScanKeys(query, func(version *kv.KeyValue) bool {
		isMatch = c.matches(version)
		return isMatch
	})
	return isMatch, err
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
	var order int
	switch c.target {
	case pb.Compare_VALUE:
		if !version.Exists() {
			return false
		}
		order = bytes.Compare(version.Value, c.bytes)
	case pb.Compare_VERSION:
		order = cmp.Compare(version.Version, c.integer)
	case pb.Compare_CREATE:
		order = cmp.Compare(int64(version.CreateRevision), c.integer)
	case pb.Compare_MOD:
		order = cmp.Compare(int64(version.ModRevision), c.integer)
	case pb.Compare_LEASE:
		order = cmp.Compare(int64(version.Lease), c.integer)
	}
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
