package watch

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/wire"
)

const (
	// noWatchID marks a refused creation, and progress that covers the whole stream.
	noWatchID = -1

	defaultFragmentBytes = 2 << 20

	reasonEmptyRange  = "mvcc: watcher range is empty"
	reasonDuplicateID = "mvcc: duplicate watch ID provided on the WatchStream"
)

// StreamOptions configures a Stream. A zero field selects its default.
type StreamOptions struct {
	// FragmentBytes is the size from which a response is split for watchers that allow it.
	FragmentBytes int
	// UsesBlocks makes responses carry compressed blocks, for wire.WatchResponse.EncodeBatch.
	UsesBlocks bool
	// NotifyEvents, if set, announces newly published events in place of the wake channel. It must not block.
	NotifyEvents func()
	// GetOldestVisibleRevision, if set, further limits explicit start revisions. It must not block.
	GetOldestVisibleRevision func() kv.Revision
	// GetCompactRevision, if set, returns the revision below which new watchers must not receive Kubernetes Secrets. It
	// must not block.
	GetCompactRevision func() kv.Revision
	// RequiresLeader reports that the call has etcd's metadata for that.
	RequiresLeader bool
	// GetMidpointRevision, if set, returns the newest revision in the older half of the window's duration. It must not block.
	GetMidpointRevision func() kv.Revision
	// Client takes turns with other clients in reading from storage.
	Client *admission.Client
	// ChargeMemory, if set, reports whether a new watcher of sizeBytes is allowed. It receives the negated size of a
	// canceled one, but nothing from Close.
	ChargeMemory func(sizeBytes int) bool
	// PageMemory, if set, delays reads from storage. It is charged for each result until the Poll after the one that
	// returns it.
	PageMemory PageMemory
}

// Stream multiplexes the watchers of one client stream. It is not safe for concurrent use.
type Stream struct {
	hub     *Hub
	options StreamOptions
	wake    chan struct{}
	loans   bufferLoans
	// blockFormat is that of every watcher.
	blockFormat wire.BlockFormat
	// clientCtx has options.Client, and never ends.
	clientCtx context.Context

	// watchers includes compacted ones, whose ids stay in use until the client cancels them.
	watchers    map[int64]*watcher
	nextWatchID int64
	// responses are returned by the next Poll.
	responses           []wire.WatchResponse
	isProgressRequested bool
	isEnding            bool
	// progressWatchers had progress_notify at the last progress request. Some may have ended.
	progressWatchers []*watcher

	// readyWatchers have work, in the order of their turns. Hub.mutex guards it.
	readyWatchers []*watcher
	// laggingWatchers wait for a read from storage, in the order of their turns. read is the current one, or nil.
	laggingWatchers []*watcher
	read            *storageRead
	// group is nil unless it has lagging watchers. isGroupTurn reports that it had the last read. Single watchers take
	// turnsUntilGroup turns before the next attempt to form one.
	group           *watcherGroup
	isGroupTurn     bool
	turnsUntilGroup int

	// The fields below are scratch space of Poll.
	quotas      []pollQuota
	takenEvents []*recentEvent
	takenBlocks []*block
}

// OpenStream returns a stream without watchers. The caller must close it.
func (h *Hub) OpenStream(options StreamOptions) *Stream {
	options.FragmentBytes = cmp.Or(options.FragmentBytes, defaultFragmentBytes)
	options.PageMemory = getMemoryOrUnlimited(options.PageMemory)
	if options.GetCompactRevision == nil {
		options.GetCompactRevision = func() kv.Revision { return 0 }
	}
	if options.ChargeMemory == nil {
		options.ChargeMemory = func(int) bool { return true }
	}
	stream := &Stream{
		hub:      h,
		options:  options,
		wake:     make(chan struct{}, 1),
		loans:    bufferLoans{buffers: map[*[]byte]*sharedBuffer{}},
		watchers: map[int64]*watcher{},

		clientCtx: admission.WithClient(context.Background(), options.Client),
	}
	if options.UsesBlocks {
		stream.blockFormat = wire.ZstdBlocks
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.streams[stream] = struct{}{}
	return stream
}

// Close ends every watcher and returns the stream's share of the replay budget.
func (s *Stream) Close() {
	for _, watcher := range s.watchers {
		s.endWatcher(watcher)
	}
	s.loans.abandonBuffers()
	s.hub.mutex.Lock()
	defer s.hub.mutex.Unlock()
	delete(s.hub.streams, s)
	delete(s.hub.dueWaiters, s)
}

// GetWakeChannel returns a channel that becomes ready when Poll has work.
func (s *Stream) GetWakeChannel() <-chan struct{} { return s.wake }

func (s *Stream) signalEvents() {
	if s.options.NotifyEvents == nil {
		s.signalWake()
	} else {
		s.options.NotifyEvents()
	}
}

func (s *Stream) signalWake() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// HandleRequest applies a client's request. Poll returns the answer.
func (s *Stream) HandleRequest(request *etcdserverpb.WatchRequest) {
	switch {
	case request.GetCreateRequest() != nil:
		s.createWatcher(request.GetCreateRequest())
	case request.GetCancelRequest() != nil:
		s.cancelWatcher(request.GetCancelRequest().GetWatchId())
	case request.GetProgressRequest() != nil:
		s.recordProgressRequest()
	}
}

// NotifyProgress ends a progress interval. Poll returns a response for each watcher that asked for periodic
// progress, is current, and received no event in the interval.
func (s *Stream) NotifyProgress() {
	watchIDs := slices.Sorted(maps.Keys(s.watchers))
	s.hub.mutex.Lock()
	defer s.hub.mutex.Unlock()
	for _, id := range watchIDs {
		watcher := s.watchers[id]
		if watcher.notifyProgress && !watcher.hasSentEvents && watcher.isIdle() && watcher.startRevision <= s.hub.revision {
			s.responses = append(s.responses, wire.WatchResponse{WatchID: id, Revision: s.hub.revision})
		}
		watcher.hasSentEvents = false
	}
}

// NotifyEnd precedes the last Poll of a stream whose client will resume it. That Poll returns a progress response for
// each current watcher whose last event has left the window, or may do so before the resumption.
func (s *Stream) NotifyEnd() { s.isEnding = true }

// addFinalProgress implements NotifyEnd. s.responses must have every event that a watcher has taken.
func (s *Stream) addFinalProgress() {
	s.hub.mutex.Lock()
	defer s.hub.mutex.Unlock()
	safeRevision := s.getOldestStartRevision()
	if safeRevision > kv.InitialRevision+1 {
		safeRevision += (s.hub.revision - safeRevision) / 2
	}
	if s.options.GetMidpointRevision != nil {
		safeRevision = max(safeRevision, s.options.GetMidpointRevision()+1)
	}
	for id, watcher := range s.watchers {
		if !watcher.acceptsFinalProgress || !watcher.isIdle() || watcher.resumeRevision > s.hub.revision {
			continue
		}
		if watcher.resumeRevision < max(safeRevision, s.getOldestSecretRevision(watcher.feed.keys)) {
			s.responses = append(s.responses, wire.WatchResponse{WatchID: id, Revision: s.hub.revision})
		}
	}
}

// getOldestStartRevision returns the lowest explicit start revision of a new watcher. The caller holds Hub.mutex.
func (s *Stream) getOldestStartRevision() kv.Revision {
	if s.options.GetOldestVisibleRevision == nil {
		return s.hub.oldestRevision
	}
	return max(s.hub.oldestRevision, s.options.GetOldestVisibleRevision())
}

// getOldestSecretRevision returns the lowest explicit start revision for keys that select Secrets, and otherwise zero.
func (s *Stream) getOldestSecretRevision(keys kv.Range) kv.Revision {
	if !keys.SelectsSecrets() {
		return 0
	}
	return s.options.GetCompactRevision()
}

// ParseRange returns the keys that request watches.
func ParseRange(request *etcdserverpb.WatchCreateRequest) kv.Range {
	key := request.GetKey()
	if len(key) == 0 {
		key = []byte{0}
	}
	return kv.ParseRange(key, request.GetRangeEnd())
}

func (s *Stream) createWatcher(request *etcdserverpb.WatchCreateRequest) {
	keys := ParseRange(request)
	refusal := s.getRefusalReason(request, keys)
	sizeBytes := EstimateWatcherBytes(keys)
	if refusal == "" && !s.options.ChargeMemory(sizeBytes) {
		refusal = ReasonNoMemory
	}

	hub := s.hub
	hub.mutex.Lock()
	defer hub.mutex.Unlock()
	if refusal != "" {
		s.responses = append(s.responses, wire.WatchResponse{
			Revision: hub.revision, WatchID: noWatchID, Created: true, Canceled: true, CancelReason: refusal,
		})
		return
	}
	watcher := newWatcher(s, s.assignWatchID(request.GetWatchId()), request)
	watcher.nextRevision = cmp.Or(watcher.startRevision, hub.revision+1)
	// clientv3 resumes at the revision of the creation response, not after it.
	watcher.chargedBytes, watcher.resumeRevision = sizeBytes, cmp.Or(watcher.startRevision, hub.revision)
	s.watchers[watcher.id] = watcher
	s.responses = append(s.responses, wire.WatchResponse{Revision: hub.revision, WatchID: watcher.id, Created: true})
	// The feed may still hold discarded revisions, but every member must refuse the same start revisions.
	oldestRevision := hub.oldestRevision
	if watcher.startRevision != 0 {
		oldestRevision = max(s.getOldestStartRevision(), s.getOldestSecretRevision(keys))
		watcher.format.compactRevision = s.options.GetCompactRevision()
		watcher.clearPassedCompaction()
	}
	if watcher.nextRevision < oldestRevision || IsFromReplacedCluster(watcher.startRevision, hub.revision) {
		s.reportCompacted(watcher, oldestRevision)
		return
	}
	if watcher.startRevision == hub.oldestRevision && watcher.startRevision <= hub.revision {
		watcher.boundaryRevision = watcher.startRevision
	}
	hub.attachWatcher(watcher, keys)
	s.readyWatchers = append(s.readyWatchers, watcher)
}

func (s *Stream) getRefusalReason(request *etcdserverpb.WatchCreateRequest, keys kv.Range) string {
	switch {
	case request.GetStartRevision() < 0:
		return rpctypes.ErrCompacted.Error()
	case keys.IsEmpty():
		return reasonEmptyRange
	case request.GetWatchId() != 0 && s.watchers[request.GetWatchId()] != nil:
		return reasonDuplicateID
	default:
		return ""
	}
}

func (s *Stream) assignWatchID(requestedID int64) int64 {
	if requestedID != 0 {
		return requestedID
	}
	for s.watchers[s.nextWatchID] != nil {
		s.nextWatchID++
	}
	s.nextWatchID++
	return s.nextWatchID - 1
}

func (s *Stream) cancelWatcher(id int64) {
	watcher := s.watchers[id]
	if watcher == nil {
		return
	}
	delete(s.watchers, id)
	s.options.ChargeMemory(-watcher.chargedBytes)
	s.responses = append(s.responses, wire.WatchResponse{Revision: s.endWatcher(watcher), WatchID: id, Canceled: true})
}

// endWatcher stops deliveries to watcher, if it still has any, and returns the current revision.
func (s *Stream) endWatcher(watcher *watcher) kv.Revision {
	s.hub.mutex.Lock()
	defer s.hub.mutex.Unlock()
	if !watcher.hasEnded() {
		s.hub.detachWatcher(watcher)
	}
	return s.hub.revision
}

func (s *Stream) reportCompacted(watcher *watcher, oldestRevision kv.Revision) {
	s.responses = append(s.responses, wire.WatchResponse{
		WatchID: watcher.id, Canceled: true, CompactRevision: oldestRevision,
	})
}

// answerProgressRequest runs when every attached watcher has been sent exactly the events up to revision.
func (s *Stream) answerProgressRequest(revision kv.Revision) {
	s.isProgressRequested = false
	for _, watcher := range s.watchers {
		// The client resumes every watcher after the reported revision. That would move a watcher with a later
		// start backwards, and a compacted one past the events that it missed.
		if watcher.startRevision > revision || watcher.hasEnded() {
			return
		}
	}
	for _, watcher := range s.progressWatchers {
		watcher.progressRevision = revision
	}
	if len(s.watchers) > 0 {
		s.responses = append(s.responses, wire.WatchResponse{WatchID: noWatchID, Revision: revision})
	}
}
