package api

import pb "go.etcd.io/etcd/api/v3/etcdserverpb"

// exceedsOperationLimit applies etcd's rule: a nested transaction gets what its parent's longest list leaves.
func exceedsOperationLimit(request *pb.TxnRequest, limit int) bool {
	limit -= max(len(request.Compare), len(request.Success), len(request.Failure))
	for _, branch := range [][]*pb.RequestOp{request.Success, request.Failure} {
		for _, op := range branch {
			if nested := op.GetRequestTxn(); nested != nil && exceedsOperationLimit(nested, limit) {
				return true
			}
		}
	}
	return limit < 0
}

// exceedsReadLimit bounds the time for which a transaction occupies Apply. Under etcd's rule alone, nesting lets one
// request scan the store over 100,000 times. An execution may compare as many ranges as a flat transaction can, and make
// the square of that number of reads.
func exceedsReadLimit(request *pb.TxnRequest, maxTxnOps int) bool {
	limit := max(maxTxnOps, DefaultMaxTxnOps)
	readCount, rangeCompareCount := countReads(request)
	return rangeCompareCount > limit || (readCount-1)/limit >= limit
}

// countReads returns the most comparisons and ranges that an execution of request can evaluate, and the most
// comparisons with a range end.
func countReads(request *pb.TxnRequest) (readCount, rangeCompareCount int) {
	for _, branch := range [][]*pb.RequestOp{request.Success, request.Failure} {
		var branchReadCount, branchCompareCount int
		for _, op := range branch {
			if op.GetRequestRange() != nil {
				branchReadCount++
			} else if nested := op.GetRequestTxn(); nested != nil {
				nestedReadCount, nestedCompareCount := countReads(nested)
				branchReadCount += nestedReadCount
				branchCompareCount += nestedCompareCount
			}
		}
		readCount, rangeCompareCount = max(readCount, branchReadCount), max(rangeCompareCount, branchCompareCount)
	}
	for _, compare := range request.Compare {
		if len(compare.GetRangeEnd()) > 0 {
			rangeCompareCount++
		}
	}
	return readCount + len(request.Compare), rangeCompareCount
}
