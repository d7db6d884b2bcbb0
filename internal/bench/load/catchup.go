package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/voskar-cloud/revstore/internal/bench/dataset"
	"github.com/voskar-cloud/revstore/internal/bench/result"
)

// suspension keeps the workload's streams disconnected.
type suspension struct {
	ended    chan struct{}
	endpoint string // Where all streams resume.
}

// SuspendStreams disconnects the workload's streams, as a restart of the API servers would. The
// returned function resumes them all on one endpoint, and waits until they are current.
func (s *Session) SuspendStreams(endpoint string) (resume func(context.Context) error, err error) {
	if s.config.UsesBatches {
		return nil, errors.New("WatchBatches streams cannot be suspended")
	}
	suspended := &suspension{make(chan struct{}), endpoint}
	s.suspension.Store(suspended)
	for _, w := range s.watchers {
		w.conn.Load().Close()
	}
	return func(ctx context.Context) error {
		s.suspension.Store(nil)
		close(suspended.ended)
		return s.waitUntilCurrent(ctx, s.watchers)
	}, nil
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
		w := s.newWatcher(result.StreamRecord{Index: s.config.StreamCount + index, Resource: dataset.AllResources, HasPrevious: true})
		w.isStalled = isStalled
		if point.revision > w.revision {
			w.revision, w.eventRevision, w.record.Digest.Revisions = point.revision, point.revision, point.digest
		}
		watchers = append(watchers, w)
		s.startTask(func() error { return w.run(ctx) })
	}
	return watchers
}
