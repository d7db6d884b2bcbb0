package api

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/clock"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/watch"
	"github.com/voskar-cloud/revstore/internal/wire"
)

const (
	// barrierRetryDelay separates the attempts of a subscription's barrier, which fail at once without a leader.
	barrierRetryDelay = 50 * time.Millisecond
	// barrierOverlapDelay is the time after which a proxy starts a subscription's next barrier beside an incomplete
	// one. Waiting for that one would double the latency at each proxy of a chain.
	barrierOverlapDelay        = 50 * time.Millisecond
	maxOverlappingBarrierCount = 32
)

// deltaServer implements deltapb.DeltaServer.
type deltaServer struct {
	deltapb.UnimplementedDeltaServer
	*inlineWriter
	pacer          *watch.Pacer
	stripeRegistry stripeRegistry
}

func (s *deltaServer) ReadEvents(ctx context.Context, request *deltapb.ReadEventsRequest) (*deltapb.ReadEventsResponse, error) {
	selection, err := wire.DecodeSelection(request.Selection)
	if err == nil && kv.Revision(request.MaxRevision) > s.Backend.GetStore().GetRevision() {
		// The client has that revision from a server that is ahead of this one.
		err = s.Backend.WaitForReadIndex(ctx)
	}
	if err != nil {
		return nil, err
	}
	page, err := s.Backend.GetHub().ReadPage(ctx, watch.PageQuery{
		Selection: selection, MinRevision: kv.Revision(request.MinRevision), MaxRevision: kv.Revision(request.MaxRevision),
		AfterKey: request.AfterKey, MaxBytes: int(request.MaxBytes), OmitPrevious: request.OmitPrevious, OmitCompression: request.OmitCompression,
		Memory: grpcserver.GetStream(ctx),
	})
	if err != nil {
		return nil, err
	}
	return &deltapb.ReadEventsResponse{Events: page.Events, Revision: int64(page.Revision)}, nil
}

// subscriber is the state of one call of Subscribe. The mutex of its liveStream guards it, apart from the barrier requests.
type subscriber struct {
	*deltaServer
	*liveStream
	subscription *watch.Subscription
	stripes      *stripeSet
	guard        migrationGuard
	authorizer   subscriptionAuthorizer
	// readError is the first failure of checkReads.
	readError error
	// selectionBytes is the charge for the current selection.
	selectionBytes            int
	hasSelection, omitsValues bool
	completions               watch.CompletionQueue
	sentState                 serverState
	// A syncID above the last opens progress. sentReadRevision is the last one in a response.
	syncID           uint64
	progress         progressWindow
	sentReadRevision kv.Revision
	// probeID is the highest received one, and sentProbeID the last echoed one.
	probeID, sentProbeID uint64

	// runBarriers confirms requestedBarrierID after each element of barrierRequests.
	requestedBarrierID atomic.Uint64
	barrierRequests    chan struct{}
	confirmedBarriers  chan uint64
}

// subscribeRequest is a deltapb.SubscribeRequest with its selection, which is nil if absent.
type subscribeRequest struct {
	*deltapb.SubscribeRequest
	selection *wire.Selection
}

func (s *deltaServer) Subscribe(stream deltapb.Delta_SubscribeServer) error {
	if names := grpcserver.GetStream(stream.Context()).ListMetadata(rpcmeta.StripeKey); len(names) > 0 {
		return s.stripeRegistry.serveStripe(stream.Context(), names[0])
	}
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	current := &subscriber{deltaServer: s, barrierRequests: make(chan struct{}, 1), confirmedBarriers: make(chan uint64)}
	current.guard, current.authorizer.guard = newMigrationGuard(s.Backend.GetStore()), getAccessGuard(ctx)
	current.stripes = s.stripeRegistry.addSubscription(ctx, cancel)
	current.omitsValues = rpcmeta.HasKey(ctx, rpcmeta.OmitValuesKey)
	if current.omitsValues { // Its stripes follow, and other proxies must not move here meanwhile.
		s.stripeRegistry.countSubscription(current.stripes)
	}
	current.liveStream = s.dispatcher.newLiveStream(ctx, current.queueResponse)
	defer func() {
		if current.subscription != nil {
			current.subscription.Close()
		}
	}()
	// A barrier's completion needs the subscription, which the first request opens.
	startBarriers := sync.OnceFunc(func() { go current.runBarriers(ctx) })
	receive := current.authorizer.wrapReceiver(s.newSubscribeReceiver(ctx, stream, current.requestBarrier))
	requests := receiveWatchRequests(ctx, cancel, s.Proxy, receive)
	heartbeats := time.NewTicker(deltapb.HeartbeatInterval)
	defer heartbeats.Stop()

	var wake <-chan struct{}
	var err error
	for err == nil {
		var received watchRequest[subscribeRequest]
		var confirmedBarrierID uint64
		isHeartbeatDue := false
		current.mutex.Unlock()
		select {
		case <-wake:
		case <-current.handlerWake:
		case <-s.stripeRegistry.getCount().replaced:
		case received = <-requests:
		case confirmedBarrierID = <-current.confirmedBarriers:
		case _, isHeartbeatDue = <-heartbeats.C:
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
		current.mutex.Lock()
		if confirmedBarrierID != 0 {
			current.completions.AddIDs(current.subscription, watch.RequestIDs{BarrierID: confirmedBarrierID})
		}
		if received.release != nil {
			err = current.handleRequest(received.request)
			received.release()
			startBarriers()
		}
		if err == nil && current.subscription != nil {
			wake, err = current.sendEvents(ctx, isHeartbeatDue)
		}
	}
	return err
}

func (s *deltaServer) newSubscribeReceiver(
	ctx context.Context, stream deltapb.Delta_SubscribeServer, requestBarrier func(barrierID uint64),
) func() (watchRequest[subscribeRequest], error) {
	var previous *deltapb.SubscribeRequest
	receiveRequest := stream.Recv
	return func() (received watchRequest[subscribeRequest], err error) {
		request, err := receiveRequest()
		if err != nil {
			return received, err
		}
		received.request.SubscribeRequest = request
		received.needsSync = previous == nil || request.SyncId > previous.SyncId || request.Selection != nil
		if previous == nil && s.Proxy != nil && request.Selection == nil && request.SyncId == 0 && request.StartRevision == 0 {
			received.needsSync = !s.probeUpstream(ctx)
		}
		if previous == nil && s.Proxy != nil {
			requestBarrier(request.BarrierId)
			receiveRequest = combineSubscribeRequests(stream, requestBarrier)
		}
		previous = request
		if request.Selection != nil {
			var selection wire.Selection
			selection, err = wire.DecodeSelection(request.Selection)
			received.request.selection, received.ranges = &selection, selection.Keys
		}
		return received, err
	}
}

// probeUpstream reports whether a proxy may start the heartbeats of a session. They select no keys, and their client
// disconnects after a second of silence, so they must not wait for a backlog. Without a leader they still wait, or the
// proxy's own upstream proxy could select it after losing its member. That loss arrives within one heartbeat interval for
// each hop. A longer wait would cover longer cycles, but the client's renewals wait for the session.
func (s *deltaServer) probeUpstream(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, deltapb.HeartbeatInterval)
	defer cancel()
	release, err := s.Proxy.Synchronize(ctx, nil)
	if err != nil {
		return s.Backend.GetStatus().LeaderID != 0
	}
	release()
	return true
}

func (s *subscriber) handleRequest(request subscribeRequest) (err error) {
	if s.subscription == nil {
		s.subscription, err = s.Backend.GetHub().OpenSubscription(kv.Revision(request.StartRevision), s.notifyEvents)
		if err != nil {
			return err
		}
		s.subscription.SetPageMemory(s.connection)
		s.subscription.IsExempt = s.omitsValues // Its reads take little of the link, which the background share protects.
	}
	s.subscription.RecordOmissionFields(request.SubscribeRequest)
	if request.selection != nil {
		if err := s.authorizer.setSelection(request.selection.Keys); err != nil {
			return err
		}
		sizeBytes := watch.EstimateWatcherBytes(request.selection.Keys...) + watch.EstimateWatcherBytes(request.selection.HeldKeys...)
		if !s.connection.ChargeSelection(sizeBytes - s.selectionBytes) {
			return grpcstatus.Error(codes.Unavailable, watch.ReasonNoMemory) // A proxy then tries another server.
		}
		s.selectionBytes, s.hasSelection = sizeBytes, true
		s.subscription.SetSelection(*request.selection)
	}
	s.probeID = max(s.probeID, request.ProbeId)
	s.completions.AddIDs(s.subscription, watch.RequestIDs{SyncID: request.SyncId})
	if request.ReadRevision != 0 {
		s.readNotices.recordRead(s.Backend, min(kv.Revision(request.ReadRevision), s.Backend.GetStore().GetRevision()))
	}
	if request.SyncId > s.syncID {
		// A proxy synchronizes for each progress request, and its watchers then need the next read revisions too.
		s.syncID = request.SyncId
		s.progress.openWindow()
	}
	if s.Proxy == nil { // A proxy has requested it on arrival.
		s.requestBarrier(request.BarrierId)
	}
	return nil
}

// requestBarrier ignores a barrierID that is not new. Its calls must not overlap.
func (s *subscriber) requestBarrier(barrierID uint64) {
	if barrierID > s.requestedBarrierID.Load() {
		s.requestedBarrierID.Store(barrierID)
		select {
		case s.barrierRequests <- struct{}{}:
		default:
		}
	}
}

func (s *subscriber) runBarriers(ctx context.Context) {
	waitForBarrier, maxRunningCount := s.Backend.WaitForReadIndex, 1
	if s.Proxy != nil {
		// A retry would wait for the whole backlog again, so no barrier would complete while the lag exceeds the timeout.
		waitForBarrier, maxRunningCount = s.Proxy.WaitForBarrier, maxOverlappingBarrierCount
	}
	slots := semaphore.NewWeighted(int64(maxRunningCount))
	for slots.Acquire(ctx, 1) == nil {
		select {
		case <-s.barrierRequests:
		case <-ctx.Done():
			return
		}
		done := make(chan struct{})
		go func() {
			s.confirmBarrier(ctx, waitForBarrier)
			slots.Release(1)
			close(done)
		}()
		select {
		case <-done:
		case <-time.After(barrierOverlapDelay):
		}
	}
}

// confirmBarrier confirms the barrier ids that were requested before the call.
func (s *subscriber) confirmBarrier(ctx context.Context, waitForBarrier func(context.Context) error) {
	barrierID := s.requestedBarrierID.Load()
	for waitForBarrier(ctx) != nil {
		select {
		case <-time.After(barrierRetryDelay):
		case <-ctx.Done():
			return
		}
	}
	select {
	case s.confirmedBarriers <- barrierID:
	case <-ctx.Done():
	}
}

// checkReads exempts a member's subscription without keys, which only monitors its connection. A failure is final even
// if the permission is granted again, because queueResponse has discarded a page.
func (s *subscriber) checkReads() error {
	if s.readError == nil && (s.hasSelection || !s.connection.IsFromMember()) {
		s.readError = cmp.Or(s.guard.checkReads(), s.authorizer.checkSelection())
	}
	return s.readError
}

// closedChannel is always ready.
var closedChannel = func() <-chan struct{} {
	channel := make(chan struct{})
	close(channel)
	return channel
}()

// sendEvents sends at most one response, and returns a channel that is ready if the next call has work.
func (s *subscriber) sendEvents(ctx context.Context, isHeartbeatDue bool) (wake <-chan struct{}, err error) {
	err = cmp.Or(s.connection.WaitUntilWritable(), s.stripes.waitUntilWritable())
	if err != nil {
		return nil, err
	}
	page, err := s.subscription.Poll(ctx)
	err = cmp.Or(s.checkReads(), err)
	if err != nil {
		return nil, err
	}
	response := s.buildResponse(page, isHeartbeatDue)
	if response != nil {
		var batch grpcserver.Batch
		s.stripes.queueEvents(&batch, response)
		batch.Flush()
		err = s.connection.SendMsg(compressResponse(s.connection, wire.EncodeSubscribeResponse(response)))
	}
	s.connection.SetPageBytes(0)
	if !page.HasMore {
		return nil, err
	}
	return closedChannel, err
}

// queueResponse is the queueEvents of the liveStream.
func (s *subscriber) queueResponse(batch *grpcserver.Batch) (delay time.Duration) {
	if !s.stripes.isWritable() {
		s.wakeHandler()
		return 0
	}
	page, needsStorage := s.subscription.PollMemory()
	needsHandler := needsStorage || s.checkReads() != nil
	if needsHandler || page.HasMore {
		s.wakeHandler()
	}
	if needsHandler {
		return 0
	}
	response := s.buildResponse(page, false)
	if response == nil {
		return 0
	}
	s.stripes.queueEvents(batch, response)
	_ = s.connection.QueueMessage(batch, wire.EncodeSubscribeResponse(response)) // It fails only if the call has ended.
	return s.pacer.ReserveSend(clock.System{}.ReadMonotonic(), len(page.Events))
}

// buildResponse returns what must be sent for the result of a poll, or nil.
func (s *subscriber) buildResponse(page watch.Page, isHeartbeatDue bool) *deltapb.SubscribeResponse {
	state, access := s.takeStateChange(), s.authorizer.takeAccessChange()
	isDue := s.completions.CompleteIDs(page) || isHeartbeatDue || len(page.Events) > 0 || page.Omission != nil || state != nil
	completed := s.completions.Completed
	readRevision := s.takeReadRevision(page.Revision)
	if !isDue && readRevision == 0 && access == nil {
		return nil
	}
	var valueSizes []uint32
	if s.omitsValues {
		valueSizes = wire.OmitEventValues(page.Events)
	}
	return &deltapb.SubscribeResponse{
		OmittedValueSizes: valueSizes,
		Events:            page.Events, Revision: int64(page.Revision), State: state, SyncId: completed.SyncID, BarrierId: completed.BarrierID,
		Access:   access,
		Omission: page.Omission, IsIntermediate: page.HasMore || s.Proxy != nil && s.isProxyIntermediate(page.Revision),
		ReadRevision: int64(readRevision),
	}
}

// isProxyIntermediate also marks the heartbeats of a session while a proxy further upstream has a backlog.
func (s *subscriber) isProxyIntermediate(revision kv.Revision) bool {
	return s.Proxy.MayBeIntermediate(revision) || !s.hasSelection && s.Proxy.HasBacklog()
}

// serverState is a comparable deltapb.ServerState.
type serverState struct {
	clusterID, memberID, leaderID, term uint64
	hopCount, stripedCount              uint32
	proxyPath                           string
	isSlow                              bool
	mvcc.Boundaries
	minConsistentRevision int64
}

// takeStateChange returns nil if the client has the current state.
func (s *subscriber) takeStateChange() *deltapb.ServerState {
	member := s.Backend.GetStatus()
	state := serverState{
		member.ClusterID, member.MemberID, member.LeaderID, member.Term, member.HopCount, uint32(s.stripeRegistry.getCount().value),
		member.ProxyPath, member.ShedsClients, s.Backend.GetStore().GetBoundaries(), 0,
	}
	if s.Proxy == nil {
		state.minConsistentRevision = s.Backend.GetHub().GetMinConsistentRevision()
	}
	if state == s.sentState && s.probeID == s.sentProbeID {
		return nil
	}
	s.sentState, s.sentProbeID = state, s.probeID
	return &deltapb.ServerState{
		ProbeId: s.probeID, IsSlow: state.isSlow, StripedCount: state.stripedCount,
		ClusterId: state.clusterID, MemberId: state.memberID, LeaderId: state.leaderID, RaftTerm: state.term, HopCount: state.hopCount,
		ProxyPath:      []byte(state.proxyPath),
		OldestRevision: int64(state.OldestRevision), OldestWatchRevision: int64(state.OldestWatchRevision), PurgeRevision: int64(state.PurgeRevision),
		OldestVisibleRevision: int64(state.OldestVisibleRevision), MidpointRevision: int64(state.MidpointRevision),
		CompactRevision: int64(state.CompactRevision), MinConsistentRevision: state.minConsistentRevision,
	}
}
