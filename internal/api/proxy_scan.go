package api

import (
	"context"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/status"
)

// maxClientScanCount bounds the calls of forwardScan that one client has on the upstream server. It is the number of
// writes of a range that a member admits to its log.
const maxClientScanCount = maxPendingCost / rangeCost

// clientScanLimiter has an entry for each client with a call in forwardScan.
type clientScanLimiter struct {
	mutex   sync.Mutex
	entries map[*admission.Client]*clientScanEntry
}

type clientScanEntry struct {
	slots     *admission.FairSemaphore
	callCount int
}

// addCalls changes the number of running and waiting calls of client by callCount, and returns the client's slots.
func (l *clientScanLimiter) addCalls(client *admission.Client, callCount int) *admission.FairSemaphore {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.entries == nil {
		l.entries = map[*admission.Client]*clientScanEntry{}
	}
	entry := l.entries[client]
	if entry == nil {
		entry = &clientScanEntry{slots: admission.NewFairSemaphore(maxClientScanCount)}
		l.entries[client] = entry
	}
	entry.callCount += callCount
	if entry.callCount == 0 {
		delete(l.entries, client)
	}
	return entry.slots
}

// forwardScan is forwardInOrder within maxClientScanCount. A member queues the calls of a proxy in arrival order, so each
// one that is forwarded delays those of the proxy's other clients.
func (s *service) forwardScan(ctx context.Context, method string, request any) (any, error) {
	client, startTime := admission.GetClient(ctx), time.Now()
	slots := s.clientScans.addCalls(client, 1)
	defer s.clientScans.addCalls(client, -1)
	if err := slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer slots.Release(1)
	if s.Forwarder.IsQueuedCallExpired(startTime) {
		return nil, status.ErrWriteNotSent
	}
	return s.forwardInOrder(ctx, method, request)
}

// isScanRequest reports whether request can load a whole range for a small response. The memory that is reserved for
// responses does not bound the number of such calls.
func isScanRequest(request any) bool {
	switch request := request.(type) {
	case *pb.RangeRequest:
		return len(request.GetRangeEnd()) > 0 && (request.SortTarget != pb.RangeRequest_KEY || request.SortOrder == pb.RangeRequest_DESCEND ||
			request.MinModRevision != 0 || request.MaxModRevision != 0 || request.MinCreateRevision != 0 || request.MaxCreateRevision != 0)
	case *pb.DeleteRangeRequest:
		return len(request.GetRangeEnd()) > 0
	case *pb.TxnRequest:
		if isReadOnly, _ := classifyTxn(request); !isReadOnly {
			return estimateCost(request) >= rangeCost
		}
		return slices.ContainsFunc(request.Compare, func(compare *pb.Compare) bool { return len(compare.GetRangeEnd()) > 0 }) ||
			slices.ContainsFunc(slices.Concat(request.Success, request.Failure), func(op *pb.RequestOp) bool { return isScanRequest(op.GetRequestRange()) })
	default:
		return false
	}
}
