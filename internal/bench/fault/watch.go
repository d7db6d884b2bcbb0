package fault

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/bench/dataset"
	"github.com/voskar-cloud/revstore/internal/bench/rpc"
)

const (
	progressRequestInterval = 200 * time.Millisecond
	revisionsPerRun         = 256
)

// followStream records a watcher until ctx ends. position receives the revision of each event.
func (r *recorder) followStream(ctx context.Context, watcher clientv3.Watcher, stream *Stream, position *atomic.Int64) {
	r.mutex.Lock()
	r.record.Streams = append(r.record.Streams, stream)
	r.mutex.Unlock()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for rpc.Sleep(ctx, progressRequestInterval) == nil {
			_ = watcher.RequestProgress(ctx) // The server may drop it too.
		}
	}()
	prefix := r.getGroupPrefix(stream.Group)
	responses := watcher.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithRev(stream.StartRevision))
	stream.Error = consumeResponses(ctx, responses, position, func(received *clientv3.WatchResponse) {
		var response Response
		if len(received.Events) == 0 {
			response.ProgressRevision = received.Header.GetRevision()
		}
		for _, event := range received.Events {
			response.Events = append(response.Events, Event{parseKey(event.Kv.GetKey()), parsePair(event.Kv), parsePair(event.PrevKv)})
		}
		stream.Responses = append(stream.Responses, response)
	})
}

// consumeResponses returns the reason if the watch ends before ctx does.
func consumeResponses(ctx context.Context, responses clientv3.WatchChan, position *atomic.Int64, record func(*clientv3.WatchResponse)) string {
	reason := "the watch channel was closed"
	for response := range responses {
		if err := response.Err(); err != nil {
			reason = err.Error()
			break
		}
		if record(&response); len(response.Events) > 0 {
			position.Store(response.Events[len(response.Events)-1].Kv.GetModRevision())
		}
	}
	if ctx.Err() != nil {
		return ""
	}
	return reason
}

// runShortStreams keeps opening watchers at past revisions, which cross from history to live events.
func (r *recorder) runShortStreams(ctx context.Context, node node, random *rand.Rand) {
	const maxDistance, maxDuration = 20000, 3 * time.Second
	for ctx.Err() == nil {
		stream := &Stream{Name: "short watcher on " + node.endpoint, Group: r.getCurrentGroup(), StartRevision: r.pickPastRevision(random, maxDistance) + 1}
		streamCtx, cancel := context.WithTimeout(ctx, time.Duration(random.Int64N(int64(maxDuration))))
		watcher := clientv3.NewWatcher(node.Client.Client)
		r.followStream(streamCtx, watcher, stream, new(atomic.Int64))
		<-streamCtx.Done()
		cancel()
		_ = watcher.Close() // It reports only the ended context.
	}
}

// followRevisions records every revision of the store as one node delivers it, until ctx ends.
func (r *recorder) followRevisions(ctx context.Context, watcher clientv3.Watcher, name string, position *atomic.Int64) {
	log := &RevisionLog{Name: name}
	r.mutex.Lock()
	r.record.RevisionLogs = append(r.record.RevisionLogs, log)
	r.mutex.Unlock()
	responses := watcher.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(r.record.StartRevision+1))
	log.Error = consumeResponses(ctx, responses, position, func(response *clientv3.WatchResponse) {
		for _, event := range response.Events {
			log.appendEvent(event.Kv)
		}
	})
}

// appendEvent starts a new run at each multiple of revisionsPerRun and at each discontinuity.
func (l *RevisionLog) appendEvent(kv *mvccpb.KeyValue) {
	revision := kv.GetModRevision()
	if len(l.Runs) == 0 || !l.Runs[len(l.Runs)-1].isContinuedBy(revision) {
		l.Runs = append(l.Runs, RevisionRun{First: revision})
	}
	run := &l.Runs[len(l.Runs)-1]
	run.Last = revision
	for _, word := range []uint64{
		xxh3.Hash(kv.GetKey()), xxh3.Hash(kv.GetValue()),
		uint64(revision), uint64(kv.GetCreateRevision()), uint64(kv.GetVersion()), uint64(kv.GetLease()),
	} {
		run.Hash = dataset.MixHash(run.Hash, word)
	}
}

func (r RevisionRun) isContinuedBy(revision int64) bool {
	return revision == r.Last || revision == r.Last+1 && revision%revisionsPerRun != 0
}
