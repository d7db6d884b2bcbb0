package api

import (
	"cmp"

	"github.com/voskar-cloud/revstore/api/deltapb"
)

// combineSubscribeRequests receives the requests after the first one until the stream ends. The returned function
// replaces stream.Recv, and combines all requests since its last call, so that a proxy synchronizes once for them.
// A barrier does not depend on that synchronization, so requestBarrier receives its id on arrival.
func combineSubscribeRequests(
	stream deltapb.Delta_SubscribeServer, requestBarrier func(barrierID uint64),
) func() (*deltapb.SubscribeRequest, error) {
	pending := make(chan *deltapb.SubscribeRequest, 1)
	var endErr error
	go func() {
		defer close(pending)
		for {
			request, err := stream.Recv()
			if err != nil {
				endErr = err
				return
			}
			requestBarrier(request.BarrierId)
			select {
			case earlier := <-pending:
				request.Selection = cmp.Or(request.Selection, earlier.Selection)
				request.ReadRevision = max(request.ReadRevision, earlier.ReadRevision)
				request.ProbeId = max(request.ProbeId, earlier.ProbeId)
				request.SyncId, request.BarrierId = max(request.SyncId, earlier.SyncId), max(request.BarrierId, earlier.BarrierId)
			default:
			}
			pending <- request
		}
	}()
	return func() (*deltapb.SubscribeRequest, error) {
		if request, isOpen := <-pending; isOpen {
			return request, nil
		}
		return nil, endErr
	}
}
