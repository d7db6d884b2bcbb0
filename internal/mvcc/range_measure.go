package mvcc

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// MeasureRange returns the least memory that VisitRange reserves for request, without holding any. It stops once that
// exceeds maxBytes.
func (s *Store) MeasureRange(request *pb.RangeRequest, maxBytes int, meter storage.Meter) (sizeBytes int, err error) {
	view := s.acquireView()
	defer view.Release()
	revision, err := view.resolveRevision(request.Revision)
	if err != nil {
		return 0, err
	}
	sortsValues, isSelection := request.SortTarget == pb.RangeRequest_VALUE, !isKeyOrder(request) || hasRevisionFilter(request)
	query := newKeyQuery(request.Key, request.RangeEnd, revision)
	query.Filter, query.Limit, query.WithValues = getRevisionFilter(request), getLimit(request), sortsValues || !request.KeysOnly
	if !stopsAtLimit(request) {
		query.Limit = getSortBatchSize(request)
	} else if !isKeyOrder(request) {
		query.Limit++ // The key after the limit is sorted too.
	}
	var selectionBytes, outputBytes int
	var keyCount int64
	err = view.newMeteredReader(meter).ScanKeys(query, func(version *kv.KeyValue) bool {
		if isSelection {
			selectionBytes += getPartialSizeBytes(version, sortsValues)
		}
		outputBytes += getPartialSizeBytes(version, !request.KeysOnly)
		keyCount++
		if keyCount > getLimit(request) {
			outputBytes = 0 // The sort decides which keys are returned.
		}
		isOutputCertain := isKeyOrder(request) || request.Limit <= 0
		return selectionBytes <= maxBytes && (!isOutputCertain || selectionBytes+outputBytes <= maxBytes)
	})
	return selectionBytes + outputBytes, err
}

func getPartialSizeBytes(version *kv.KeyValue, withValue bool) int {
	if withValue {
		return getSizeBytes(version)
	}
	return getSizeBytes(version) - len(version.Value)
}
