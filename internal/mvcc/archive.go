package mvcc

import (
	"bytes"
	"cmp"
	"context"
	"sync"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/archivepb"
	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/changepage"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc/lease"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// changePageBytes is the size after which a page of ReadChanges ends. It bounds what an archiver gets in a round trip.
const changePageBytes = 4 << 20

// pointRequest is shared by the calls of CapturePoint that wait for the same Apply.
type pointRequest struct {
	done  chan struct{}
	point *archivepb.Point
	// getState encodes point.State, off the apply goroutine.
	getState func() []byte
}

// CapturePoint returns the state at the end of an Apply that ends after this call has begun. It leaves the fields unset
// that describe the cluster.
func (s *Store) CapturePoint(ctx context.Context) (*archivepb.Point, error) {
	var request *pointRequest
	for request == nil {
		s.pointRequest.CompareAndSwap(nil, &pointRequest{done: make(chan struct{})})
		request = s.pointRequest.Load()
	}
	select {
	case <-request.done:
		point := proto.CloneOf(request.point)
		point.State = request.getState()
		return point, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// EstimatePointBytes returns about the size of the next result of CapturePoint.
func (s *Store) EstimatePointBytes() int {
	const encodedLeaseBytes = 32
	return s.CountLeases()*encodedLeaseBytes + proto.Size(s.GetAccess().GetMessage())
}

// answerPointRequest runs at the end of Apply.
func (s *Store) answerPointRequest() {
	if s.pointRequest.Load() == nil || s.clusterUnixNanos.Load() == 0 {
		return
	}
	request := s.pointRequest.Swap(nil)
	request.point = &archivepb.Point{
		Revision: int64(s.applier.revision), UnixNanos: max(s.clusterUnixNanos.Load(), s.applier.commitUnixNanos),
		Hash: s.applier.hash,
	}
	appendState := s.CaptureState()
	request.getState = sync.OnceValue(func() []byte { return appendState(nil) })
	close(request.done)
}

// ReadChanges implements that method of the Archive service, apart from the cluster id. It rebuilds no value that is
// stored as a delta.
func (s *Store) ReadChanges(request *archivepb.ReadChangesRequest) (*archivepb.ReadChangesResponse, error) {
	return s.ReadChangesWithBudget(request, NewUnsharedBudget())
}

// ReadChangesWithBudget is ReadChanges that reserves the page and its encoding as they grow.
func (s *Store) ReadChangesWithBudget(request *archivepb.ReadChangesRequest, budget Budget) (*archivepb.ReadChangesResponse, error) {
	view := s.acquireView()
	defer view.Release()
	query := storage.EventQuery{
		MinRevision: kv.Revision(request.MinRevision), MaxRevision: kv.Revision(request.MaxRevision),
		AfterKey: request.AfterKey, AcceptsDelta: func([]byte) bool { return true }, ReadAheadBytes: changePageBytes,
	}
	response := &archivepb.ReadChangesResponse{}
	switch {
	case query.MinRevision < view.window.getOldestWatchRevision():
		return nil, rpctypes.ErrGRPCCompacted
	case query.MaxRevision > view.GetRevision():
		return nil, rpctypes.ErrGRPCFutureRev
	case query.MinRevision > query.MaxRevision:
		return response, nil
	}
	// An event is read before its size is known, so the page needs a slot. More work would make it yield to the writes.
	if err := budget.AddWork(storage.VersionWork); err != nil {
		return nil, err
	}
	var writer changepage.Writer
	var budgetErr error
	err := view.ScanEvents(query, func(header *kv.RevisionHeader, event *kv.Event) bool {
		current := &event.Current
		archived := changepage.Event{
			RevisionHeader: *header, Key: current.Key, Payload: current.Value,
			Version: current.Version, CreateRevision: current.CreateRevision, Lease: current.Lease,
		}
		if len(event.Delta) > 0 {
			archived.Payload, archived.IsDelta = event.Delta, true
		}
		previousBytes := len(writer.Page)
		writer.AppendEvent(&archived)
		// The limit on the second copy lets a page with the largest value fit every budget.
		if addedBytes := len(writer.Page) - previousBytes; !budget.Reserve(addedBytes + min(addedBytes, changePageBytes)) {
			budgetErr = ErrBudgetExceeded
			return false
		}
		if len(writer.Page) >= changePageBytes {
			response.Next = &archivepb.ReadChangesRequest{
				MinRevision: int64(header.Revision),
				MaxRevision: request.MaxRevision,
				AfterKey:    bytes.Clone(current.Key),
			}
		}
		return response.Next == nil
	})
	response.Page = writer.Page
	return response, cmp.Or(err, budgetErr)
}

// CopyAccess returns encodedState with the users and roles of laterState, if that has ever had any. Both are results of
// MarshalState.
func CopyAccess(encodedState, laterState []byte) ([]byte, error) {
	later, _, err := unmarshalState(laterState)
	if err != nil || later.access == auth.Initial {
		return encodedState, err
	}
	copied, leases, err := unmarshalState(encodedState)
	if err != nil {
		return nil, err
	}
	copied.access = later.access
	copied.clusterVersion = max(copied.clusterVersion, clusterversion.Version(clusterversion.AccessControl))
	return appendState(nil, &copied, lease.NewSnapshot(leases)), nil
}
