// Package reads runs reads on other servers, which can fail or be behind. It links no server code, because the public
// client uses it.
package reads

import (
	"errors"
	"slices"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"
)

// HighWaterMark is the highest of the recorded revisions. The zero value is ready, and safe for concurrent use.
type HighWaterMark struct{ revision atomic.Int64 }

// GetRevision returns zero before the first RecordRevision.
func (m *HighWaterMark) GetRevision() int64 { return m.revision.Load() }

// RecordRevision raises m to revision, unless it is higher already.
func (m *HighWaterMark) RecordRevision(revision int64) {
	for known := m.revision.Load(); known < revision && !m.revision.CompareAndSwap(known, revision); {
		known = m.revision.Load()
	}
}

// Order says which answers to a serializable read are stale.
type Order struct {
	// Mark has the revisions that the process has returned, apart from those of its current store.
	Mark *HighWaterMark
	// An answer below MinRevision or Mark is stale.
	MinRevision int64
	// ErrGRPCFutureRev is stale if the requested revision is at most KnownRevision, MinRevision or Mark.
	KnownRevision int64
	// RetryCount repetitions stay serializable. They need no quorum, and help if each reaches another server.
	RetryCount int
}

// RunInOrder calls read, which returns the revision of its answer, and records that. If request is a serializable
// RangeRequest or TxnRequest, it repeats read after a stale answer, finally with a linearizable copy of request.
func RunInOrder[Request any](order Order, request Request, read func(Request) (revision int64, err error)) error {
	markedRevision := order.Mark.GetRevision()
	minRevision := max(markedRevision, order.MinRevision)
	rangeRequest, _ := any(request).(*pb.RangeRequest)
	isRevisionKnown := rangeRequest.GetRevision() <= max(minRevision, order.KnownRevision)
	for retryCount := 0; ; retryCount++ {
		revision, err := read(request)
		isStale := err == nil && revision < minRevision || isRevisionKnown && errors.Is(err, rpctypes.ErrGRPCFutureRev)
		if isRead, isSerializable := Classify(request); !isStale || !isSerializable {
			if isRead && err == nil && revision < markedRevision {
				// A linearizable read is older only if the cluster was replaced, or an earlier store had diverged.
				order.Mark.revision.CompareAndSwap(markedRevision, revision)
			}
			order.Mark.RecordRevision(revision)
			return err
		}
		if retryCount == order.RetryCount {
			request = CopyAsLinearizable(request)
		}
	}
}

// Classify reports whether request is a range or a transaction of ranges, and whether all of those are serializable. A
// transaction of only comparisons has not asked for a serializable read.
func Classify(request any) (isRead, isSerializable bool) {
	switch request := request.(type) {
	case *pb.RangeRequest:
		return true, request.Serializable
	case *pb.TxnRequest:
		isSerializable = len(request.Success)+len(request.Failure) > 0
		for _, branch := range [][]*pb.RequestOp{request.Success, request.Failure} {
			for _, op := range branch {
				if op.GetRequestRange() == nil {
					return false, false
				}
				isSerializable = isSerializable && op.GetRequestRange().Serializable
			}
		}
		return true, isSerializable
	default:
		return false, false
	}
}

// CopyAsLinearizable takes a RangeRequest, or a TxnRequest that Classify reports as serializable.
func CopyAsLinearizable[Request any](request Request) Request {
	copied := proto.Clone(any(request).(proto.Message))
	rangeRequest, _ := copied.(*pb.RangeRequest)
	if txn, isTxn := copied.(*pb.TxnRequest); isTxn {
		rangeRequest = slices.Concat(txn.Success, txn.Failure)[0].GetRequestRange()
	}
	rangeRequest.Serializable = false
	return copied.(Request)
}
