package watch_test

import (
	"math"
	"strings"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/memory"
	"github.com/voskar-cloud/revstore/internal/watch"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// testStore plays the state machine: it writes to the reference engine and publishes to a hub.
type testStore struct {
	t      require.TestingT
	engine storage.Engine
	hub    *watch.Hub
	// events is the whole history; unpublished are the changes that the hub has not been told about.
	events         []kv.Event
	unpublished    []kv.Change
	oldestRevision kv.Revision
	// publishedRevision is the hub's revision.
	publishedRevision kv.Revision
	// beforeRead, if set, runs at the start of each read from storage.
	beforeRead func()
}

// write puts value to key. An empty value deletes the key.
type write struct{ key, value string }

func newTestStore(t require.TestingT, config watch.Config) *testStore {
	store := &testStore{t: t, engine: memory.New(), hub: watch.NewHub(config), publishedRevision: kv.InitialRevision}
	store.hub.SetSource(store)
	return store
}

func (s *testStore) AcquireWatchView() (storage.View, kv.Revision) {
	if s.beforeRead != nil {
		s.beforeRead()
	}
	return s.engine.AcquireView(), s.oldestRevision
}

// applyWrites commits one revision without publishing it to the hub. The keys must be distinct.
func (s *testStore) applyWrites(writes ...write) {
	change := kv.Change{RevisionHeader: kv.RevisionHeader{Revision: s.engine.GetRevision() + 1}}
	for _, write := range writes {
		previous, err := s.engine.Get([]byte(write.key), change.Revision-1, true)
		require.NoError(s.t, err)
		current := kv.KeyValue{Key: []byte(write.key), ModRevision: change.Revision}
		if write.value != "" {
			current.Value, current.Version, current.CreateRevision = []byte(write.value), previous.Version+1, change.Revision
			if previous.Exists() {
				current.CreateRevision = previous.CreateRevision
			}
		}
		if current.Exists() || previous.Exists() {
			change.Events = append(change.Events, kv.Event{Current: current, Previous: previous})
		}
	}
	if len(change.Events) == 0 {
		return
	}
	require.NoError(s.t, s.engine.BeginRevision(change.RevisionHeader))
	for index := range change.Events {
		require.NoError(s.t, s.engine.Append(&change.Events[index]))
	}
	require.NoError(s.t, s.engine.Publish())
	s.events = append(s.events, change.Events...)
	s.unpublished = append(s.unpublished, change)
}

func (s *testStore) publishChanges() {
	s.publishedRevision = s.engine.GetRevision()
	s.hub.Publish(s.unpublished, s.publishedRevision, s.oldestRevision)
	s.unpublished = nil
}

func (s *testStore) putValues(key string, count, valueBytes int) {
	for range count {
		s.applyWrites(write{key, strings.Repeat("v", valueBytes)})
		s.publishChanges()
	}
}

// discardBefore makes revision the oldest that can be watched.
func (s *testStore) discardBefore(revision kv.Revision) {
	s.oldestRevision = revision
	s.engine.SetBaseRevision(max(0, revision-1), false)
	require.NoError(s.t, s.engine.Publish())
	s.publishChanges()
}

// testStream decodes the responses of a stream as a client would.
type testStream struct {
	*watch.Stream
	t         require.TestingT
	useBlocks bool
}

func (s *testStore) openStream(options watch.StreamOptions) *testStream {
	return &testStream{Stream: s.hub.OpenStream(options), t: s.t, useBlocks: options.UsesBlocks}
}

func (s *testStream) createWatcher(request *pb.WatchCreateRequest) {
	s.HandleRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}})
}

func (s *testStream) cancelWatcher(id int64) {
	request := &pb.WatchCancelRequest{WatchId: id}
	s.HandleRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: request}})
}

func (s *testStream) requestProgress() {
	request := &pb.WatchProgressRequest{}
	s.HandleRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: request}})
}

// pollResponses polls once, and again after each read from storage that is pending.
func (s *testStream) pollResponses() (responses []wire.WatchResponse, hasMore bool) {
	for {
		batch, hasMore, err := s.Poll()
		require.NoError(s.t, err)
		responses = append(responses, batch...)
		if s.GetReadDoneChannel() == nil {
			return responses, hasMore
		}
		<-s.GetReadDoneChannel()
	}
}

func (s *testStream) pollOnce() (messages []*pb.WatchResponse, hasMore bool) {
	responses, hasMore := s.pollResponses()
	return s.decodeResponses(responses), hasMore
}

func (s *testStream) pollWithoutWaiting() []*pb.WatchResponse {
	responses, _, err := s.Poll()
	require.NoError(s.t, err)
	return s.decodeResponses(responses)
}

func (s *testStream) decodeResponses(responses []wire.WatchResponse) (messages []*pb.WatchResponse) {
	for _, response := range responses {
		if response.Parts == nil || !response.Parts.AllowFragment {
			messages = append(messages, s.decodeResponse(&response))
			continue
		}
		for fragment, err := range response.ReadFragments() {
			require.NoError(s.t, err)
			messages = append(messages, s.decodeResponse(fragment))
		}
	}
	return messages
}

func (s *testStream) decodeResponse(response *wire.WatchResponse) *pb.WatchResponse {
	if !s.useBlocks {
		message, err := response.Decode()
		require.NoError(s.t, err)
		return message
	}
	require.NoError(s.t, response.LoadParts())
	message, buffers := &pb.WatchResponse{}, response.EncodeBatch(wire.Origin{})
	defer buffers.Free()
	require.NoError(s.t, new(wire.BatchDecoder).DecodeBatch(buffers.Materialize(), math.MaxInt32, message))
	return message
}

func (s *testStream) pollAll() (messages []*pb.WatchResponse) {
	for hasMore := true; hasMore; {
		var batch []*pb.WatchResponse
		batch, hasMore = s.pollOnce()
		messages = append(messages, batch...)
	}
	return messages
}

func (s *testStream) consumeWake() bool {
	select {
	case <-s.GetWakeChannel():
		return true
	default:
		return false
	}
}
