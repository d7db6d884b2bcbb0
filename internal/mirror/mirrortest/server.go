// Package mirrortest serves a mirror.Cache from a store and a hub in synchronous steps, as package api does with
// goroutines and gRPC. The caller decides when each message arrives.
package mirrortest

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mirror"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/watch"
	"github.com/voskar-cloud/revstore/internal/wire"
)

const chunkCount = 3

// ReadEvents implements that method of mirror.Source.
func ReadEvents(ctx context.Context, hub *watch.Hub, request *deltapb.ReadEventsRequest) (*deltapb.ReadEventsResponse, error) {
	selection, err := wire.DecodeSelection(request.Selection)
	if err != nil {
		return nil, err
	}
	page, err := hub.ReadPage(ctx, watch.PageQuery{
		Selection: selection, MinRevision: kv.Revision(request.MinRevision), MaxRevision: kv.Revision(request.MaxRevision),
		AfterKey: request.AfterKey, MaxBytes: int(request.MaxBytes), OmitPrevious: request.OmitPrevious, OmitCompression: request.OmitCompression,
	})
	return &deltapb.ReadEventsResponse{Events: page.Events, Revision: int64(page.Revision)}, err
}

// ScanRange implements that method of mirror.Source with the store of a member.
func ScanRange(store *mvcc.Store, request *pb.RangeRequest, visit func([]*mvccpb.KeyValue) error) (*pb.RangeResponse, error) {
	response, err := store.Range(request)
	if err != nil {
		return nil, err
	}
	for chunk := range slices.Chunk(response.Kvs, 1+len(response.Kvs)/chunkCount) {
		err = visit(chunk)
		if err != nil {
			return nil, err
		}
	}
	return response, nil
}

// Subscriber is the server's side of one call of Subscribe.
type Subscriber struct {
	store *mvcc.Store
	hub   *watch.Hub
	// cache is nil on a member.
	cache          *mirror.Cache
	requestBarrier func() (isConfirmed func() bool)

	subscription           *watch.Subscription
	requests               []request
	barriers               []barrier
	completions            watch.CompletionQueue
	requestedBarrierID     uint64
	sentBoundaries         mvcc.Boundaries
	sentConsistentRevision int64
}

// request waits for its ticket on a proxy.
type request struct {
	*deltapb.SubscribeRequest
	selection wire.Selection
	ticket    mirror.Ticket
	release   func()
}

type barrier struct {
	id          uint64
	isConfirmed func() bool
}

// NewMemberSubscriber returns a subscriber whose barriers are complete when the result of requestBarrier says so.
func NewMemberSubscriber(store *mvcc.Store, hub *watch.Hub, requestBarrier func() (isConfirmed func() bool)) *Subscriber {
	return &Subscriber{store: store, hub: hub, requestBarrier: requestBarrier}
}

// NewProxySubscriber returns a subscriber of cache.
func NewProxySubscriber(cache *mirror.Cache) *Subscriber {
	return &Subscriber{store: cache.GetStore(), hub: cache.GetHub(), cache: cache, requestBarrier: func() func() bool {
		ticket := cache.RequestBarrier()
		return func() bool { return IsComplete(cache, ticket) }
	}}
}

// IsComplete returns the first result of CheckTicket.
func IsComplete(cache *mirror.Cache, ticket mirror.Ticket) bool {
	isComplete, _ := cache.CheckTicket(ticket)
	return isComplete
}

// AddRequest queues message for Poll.
func (s *Subscriber) AddRequest(message *deltapb.SubscribeRequest) error {
	selection, err := wire.DecodeSelection(message.Selection)
	added := request{SubscribeRequest: message, selection: selection, release: func() {}}
	if s.cache != nil {
		added.ticket, added.release = s.cache.Synchronize(selection.Keys...)
	}
	s.requests = append(s.requests, added)
	return err
}

// Close ends the subscription.
func (s *Subscriber) Close() {
	for _, waiting := range s.requests {
		waiting.release()
	}
	if s.subscription != nil {
		s.subscription.Close()
	}
}

// IsPollDue reports that a request, a barrier or an event has become ready since the last Poll.
func (s *Subscriber) IsPollDue() bool {
	return s.isRequestReady() || s.isBarrierReady() || s.subscription != nil && len(s.subscription.GetWakeChannel()) > 0
}

func (s *Subscriber) isRequestReady() bool {
	return len(s.requests) > 0 && (s.cache == nil || IsComplete(s.cache, s.requests[0].ticket))
}

func (s *Subscriber) isBarrierReady() bool { return len(s.barriers) > 0 && s.barriers[0].isConfirmed() }

// Poll returns the next response, or nil if there is nothing to report. After an error, the caller must call Close.
func (s *Subscriber) Poll(isHeartbeatDue bool) (response *deltapb.SubscribeResponse, hasMore bool, err error) {
	err = s.HandleRequests()
	if err != nil || s.subscription == nil {
		return nil, false, err
	}
	for ; s.isBarrierReady(); s.barriers = s.barriers[1:] {
		s.completions.AddIDs(s.subscription, watch.RequestIDs{BarrierID: s.barriers[0].id})
	}
	if len(s.subscription.GetWakeChannel()) > 0 {
		<-s.subscription.GetWakeChannel()
	}
	page, err := s.subscription.Poll(context.Background())
	state := s.takeStateChange()
	isDue := s.completions.CompleteIDs(page) || isHeartbeatDue || len(page.Events) > 0 || page.Omission != nil || state != nil
	if err != nil || !isDue {
		return nil, page.HasMore, err
	}
	completed := s.completions.Completed
	return &deltapb.SubscribeResponse{
		Events: page.Events, Revision: int64(page.Revision), State: state, SyncId: completed.SyncID, BarrierId: completed.BarrierID,
		Omission: page.Omission, IsIntermediate: page.HasMore || s.cache != nil && s.cache.MayBeIntermediate(page.Revision),
	}, page.HasMore, nil
}

// HandleRequests is the first step of Poll. A server can apply further revisions between the two.
func (s *Subscriber) HandleRequests() (err error) {
	for err == nil && s.isRequestReady() {
		next := s.requests[0]
		s.requests, err = s.requests[1:], s.handleRequest(next)
	}
	return err
}

func (s *Subscriber) handleRequest(next request) (err error) {
	defer next.release()
	if s.subscription == nil {
		s.subscription, err = s.hub.OpenSubscription(kv.Revision(next.StartRevision), nil)
		if err != nil {
			return err
		}
	}
	s.subscription.RecordOmissionFields(next.SubscribeRequest)
	if next.Selection != nil {
		s.subscription.SetSelection(next.selection)
	}
	s.completions.AddIDs(s.subscription, watch.RequestIDs{SyncID: next.SyncId})
	if next.BarrierId > s.requestedBarrierID {
		s.requestedBarrierID, s.barriers = next.BarrierId, append(s.barriers, barrier{next.BarrierId, s.requestBarrier()})
	}
	return nil
}

func (s *Subscriber) takeStateChange() *deltapb.ServerState {
	current := s.store.GetBoundaries()
	var minConsistentRevision int64
	if s.cache == nil {
		minConsistentRevision = s.hub.GetMinConsistentRevision()
	}
	if current == s.sentBoundaries && minConsistentRevision == s.sentConsistentRevision {
		return nil
	}
	s.sentBoundaries, s.sentConsistentRevision = current, minConsistentRevision
	return &deltapb.ServerState{
		MinConsistentRevision: minConsistentRevision,
		OldestRevision:        int64(current.OldestRevision), OldestWatchRevision: int64(current.OldestWatchRevision), PurgeRevision: int64(current.PurgeRevision),
	}
}
