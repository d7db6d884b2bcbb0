package load

import (
	"cmp"
	"context"
	"fmt"
	"runtime"

	"github.com/voskar-cloud/revstore/internal/bench/dataset"
	"github.com/voskar-cloud/revstore/internal/bench/result"
	"github.com/voskar-cloud/revstore/internal/bench/rpc"
)

// suspension keeps the workload's streams disconnected.
type suspension struct {
	started              context.Context // Is done once the suspension has started.
	start                context.CancelFunc
	ended                chan struct{}
	resumesOnOneEndpoint bool // Valid once the suspension has ended.
}

func newSuspension() *suspension {
	started, start := context.WithCancel(context.Background())
	return &suspension{started: started, start: start, ended: make(chan struct{})}
}

// SuspendStreams disconnects the workload's streams, as a restart of the API servers would, until resume is called.
// With resumesOnOneEndpoint, the streams of LeanClient then all connect to the first endpoint of their route.
func (s *Session) SuspendStreams(resumesOnOneEndpoint bool) (resume func()) {
	current := s.nextSuspension.Load()
	current.resumesOnOneEndpoint = resumesOnOneEndpoint
	current.start()
	return func() {
		s.nextSuspension.Store(newSuspension())
		close(current.ended)
	}
}

// WaitUntilCurrent returns when the workload's streams have caught up with the acknowledged writes.
func (s *Session) WaitUntilCurrent(ctx context.Context) error {
	return s.waitUntilCurrent(ctx, s.watchers)
}

// WaitUntilPast returns when each of the workload's streams is past revision.
func (s *Session) WaitUntilPast(ctx context.Context, revision int64) error {
	return s.waitForWatchers(ctx, "continue", s.watchers, func(w *watcher) bool { return w.getPosition().revision > revision })
}

// CountBacklog returns the number of revisions by which the workload's slowest stream trails the acknowledged writes.
func (s *Session) CountBacklog() (revisionCount int64) {
	for _, w := range s.watchers {
		revisionCount = max(revisionCount, s.acknowledgedRevision.Load()-w.getPosition().revision)
	}
	return revisionCount
}

// waitUntilCurrent returns when each watcher has been at most one poll interval behind the acknowledged writes.
func (s *Session) waitUntilCurrent(ctx context.Context, watchers []*watcher) error {
	targetRevisions := map[*watcher]int64{}
	return s.waitForWatchers(ctx, "are current", watchers, func(w *watcher) bool {
		target, isSet := targetRevisions[w]
		targetRevisions[w] = s.getLatestRevision(w.record.Resource)
		return isSet && w.getPosition().revision >= target
	})
}

// describeStreamLag says how many of the workload's streams trail the acknowledged writes, and how far.
func (s *Session) describeStreamLag() string {
	const minLagRevisions = 10000 // Above what a current stream of a rarely written resource shows.
	laggingCount, maxLag := 0, int64(0)
	for _, w := range s.watchers {
		lag := s.getLatestRevision(w.record.Resource) - w.getPosition().revision
		if maxLag = max(maxLag, lag); lag > minLagRevisions {
			laggingCount++
		}
	}
	if laggingCount == 0 {
		return "none"
	}
	return fmt.Sprintf("%d, up to %d revisions behind", laggingCount, maxLag)
}

// StartStalledWatchers opens count streams on everything, with prev_kv, that stop reading at their
// first event. They close when ctx ends.
func (s *Session) StartStalledWatchers(ctx context.Context, count int) error {
	// A pause of the generator while the streams connect would count as the servers' latency. A connection has up to
	// two descriptors.
	rpc.ReserveDescriptors(2 * (s.config.ConnectionCount + s.config.StreamCount + count))
	runtime.GC()
	watchers := s.startExtraWatchers(ctx, CatchUpPoint{revision: s.share.StartRevision}, count, true)
	return s.waitForWatchers(ctx, "are created", watchers, func(w *watcher) bool { return w.isCreated.Load() })
}

// CatchUpPoint is a past revision from which a stream on everything can be verified.
type CatchUpPoint struct {
	BacklogCount int64 // Revisions from the point to the latest acknowledged write.
	revision     int64
	digest       uint64 // Of the run's events up to revision.
}

// GetCatchUpPoint returns the latest checkpoint that is at least backlogCount revisions old, or else
// the start of the run.
func (s *Session) GetCatchUpPoint(backlogCount int64) CatchUpPoint {
	latestRevision := s.acknowledgedRevision.Load()
	point := CatchUpPoint{revision: s.share.StartRevision}
	interval := (latestRevision-backlogCount)/checkpointRevisionCount - 1
	if digest, isKnown := s.checkpoints.getDigest(dataset.AllResources, interval); isKnown {
		if revision := (interval+1)*checkpointRevisionCount - 1; revision > point.revision {
			point.revision, point.digest = revision, digest
		}
	}
	point.BacklogCount = latestRevision - point.revision
	return point
}

// CatchUp opens count streams on everything, with prev_kv, at point, and returns when they are current.
func (s *Session) CatchUp(ctx context.Context, point CatchUpPoint, count int) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchers := s.startExtraWatchers(ctx, point, count, false)
	err := s.waitUntilCurrent(ctx, watchers)
	for _, w := range watchers {
		w.mutex.Lock()
		err = cmp.Or(err, w.verifyLastRevision())
		w.mutex.Unlock()
	}
	return err
}

func (s *Session) startExtraWatchers(ctx context.Context, point CatchUpPoint, count int, isStalled bool) (watchers []*watcher) {
	for index := range count {
		w := s.newWatcher(result.StreamRecord{Index: s.config.StreamCount + index, Resource: dataset.AllResources, HasPrevious: true}, s.config.getRoute(index))
		w.isStalled = isStalled
		if point.revision > w.revision {
			w.revision, w.eventRevision, w.record.Digest.Revisions = point.revision, point.revision, point.digest
		}
		watchers = append(watchers, w)
		s.startTask(func() error { return w.run(ctx) })
	}
	return watchers
}
