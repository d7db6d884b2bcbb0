package differential

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/prototext"
)

const (
	progressWatchID       = -1
	progressRetryInterval = 10 * time.Millisecond
)

// watchStream records what each watcher of one stream receives.
type watchStream struct {
	t         *testing.T
	stream    pb.Watch_WatchClient
	responses chan *pb.WatchResponse
	// transcripts holds one entry per event and per control response. How events are grouped is not compared.
	transcripts map[int64][]string
	// lastRevisions holds the revision of each watcher's last event.
	lastRevisions map[int64]int64
}

func openWatchStream(ctx context.Context, t *testing.T, client pb.WatchClient) *watchStream {
	stream, err := client.Watch(ctx)
	require.NoError(t, err)
	w := &watchStream{
		t: t, stream: stream, responses: make(chan *pb.WatchResponse),
		transcripts: map[int64][]string{}, lastRevisions: map[int64]int64{},
	}
	go func() {
		defer close(w.responses)
		for response, err := stream.Recv(); err == nil; response, err = stream.Recv() {
			select {
			case w.responses <- response:
			case <-ctx.Done():
			}
		}
	}()
	return w
}

// receiveUntil records responses up to the one that matches. It calls retry, if not nil, at intervals meanwhile.
func (w *watchStream) receiveUntil(matches func(*pb.WatchResponse) bool, retry func()) *pb.WatchResponse {
	ticker := time.NewTicker(progressRetryInterval)
	defer ticker.Stop()
	for {
		select {
		case response, isOpen := <-w.responses:
			require.True(w.t, isOpen, "the watch stream ended")
			w.recordResponse(response)
			if matches(response) {
				return response
			}
		case <-ticker.C:
			if retry != nil {
				retry()
			}
		}
	}
}

func (w *watchStream) recordResponse(response *pb.WatchResponse) {
	id := response.WatchId
	if response.Created || response.Canceled {
		w.transcripts[id] = append(w.transcripts[id], formatOutcome(response, nil))
		delete(w.lastRevisions, id)
	}
	if len(response.Events) == 0 {
		return
	}
	require.Greater(w.t, response.Events[0].Kv.ModRevision, w.lastRevisions[id], "a revision is split or repeated")
	for _, event := range response.Events {
		require.GreaterOrEqual(w.t, response.Header.Revision, event.Kv.ModRevision)
		w.transcripts[id] = append(w.transcripts[id], prototext.Format(event))
		w.lastRevisions[id] = event.Kv.ModRevision
	}
}

// createWatcher returns the new watcher's id, or false if it was refused or is compacted.
func (w *watchStream) createWatcher(request *pb.WatchCreateRequest, compactRevision int64) (int64, bool) {
	require.NoError(w.t, w.stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}))
	created := w.receiveUntil((*pb.WatchResponse).GetCreated, nil)
	if created.Canceled {
		return 0, false
	}
	if request.StartRevision > 0 && request.StartRevision < compactRevision {
		w.receiveUntil((*pb.WatchResponse).GetCanceled, nil)
		w.cancelWatcher(created.WatchId)
		return 0, false
	}
	return created.WatchId, true
}

func (w *watchStream) cancelWatcher(id int64) {
	request := &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: id}}
	require.NoError(w.t, w.stream.Send(&pb.WatchRequest{RequestUnion: request}))
	w.receiveUntil((*pb.WatchResponse).GetCanceled, nil)
}

// waitForProgress returns once the server states that it has sent every event up to revision. etcd drops a progress
// request while a watcher is behind.
func (w *watchStream) waitForProgress(revision int64) {
	requestProgress := func() {
		request := &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}
		require.NoError(w.t, w.stream.Send(&pb.WatchRequest{RequestUnion: request}))
	}
	requestProgress()
	w.receiveUntil(func(response *pb.WatchResponse) bool {
		return response.WatchId == progressWatchID && !response.Canceled && response.Header.Revision == revision
	}, requestProgress)
}
