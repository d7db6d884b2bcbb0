package watch

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/voskar-cloud/revstore/internal/kv"
)

const (
	// The limit on the rate of history, in bytes per second, stays within these bounds.
	minReplayRate     = 64e6
	initialReplayRate = 400e6
	maxReplayRate     = 2e9
	// Each sampleInterval, the limit becomes replayRateFactor of the actual rate if the contention is too high, and
	// otherwise rises by replayRateStep.
	sampleInterval   = 50 * time.Millisecond
	replayRateFactor = 0.8
	replayRateStep   = 300e6
	// Up to shortBacklogBytes, all lagging watchers are current within seconds, and only maxToleratedContention slows
	// them. The workers of large reads alone show 0.01, without delaying any write. For a larger backlog, the tolerated
	// contention and replayRateStep fall in proportion, as far as maxBacklogRatio. So does maxReplayRate, as far as
	// maxRateDivisor, because the contention does not show the load on the network and on the clients.
	shortBacklogBytes      = 4e9
	maxToleratedContention = 0.05
	maxBacklogRatio        = 10
	maxRateDivisor         = 4

	maxReplayDelay = 100 * time.Millisecond
	// maxReplayLateness is how much lost time a watcher recovers by reading without delay. It must cover a pause of the
	// process or a slow read, and it bounds the burst for a client that resumes reading.
	maxReplayLateness = 500 * time.Millisecond
	// minCatchUpRatio is the least ratio of a watcher's speed to the write rate that the limit allows. Below 1, the
	// watcher would stay behind forever.
	minCatchUpRatio = 1.5
	// At a low write rate, a watcher may still gain the lower of these two amounts per second. Many watchers that wake
	// together count as contention, and would otherwise hold an idle member at minReplayRate.
	minGainRevisions = 4000
	minGainBytes     = 16e6
)

// throttle makes reads from storage yield to writes and to current watchers. It is safe for concurrent use.
type throttle struct {
	measureContention func() float64
	sentBytes         schedule
	// backlogBytes is the sum over the watchers that wait for a read or run one.
	backlogBytes atomic.Int64

	mutex              sync.Mutex
	bytesPerSecond     float64
	revisionsPerSecond float64
	// meanRevisionsPerSecond is a moving average over about maxReplayLateness, and a lower bound of revisionsPerSecond.
	meanRevisionsPerSecond float64
	// The current interval began at intervalStart and intervalRevision, and intervalBytes were sent in it.
	intervalStart    time.Time
	intervalRevision kv.Revision
	intervalBytes    int
	// intervalBacklogBytes is the highest backlogBytes in the interval.
	intervalBacklogBytes int64
	// origin is time zero of sentBytes.
	origin time.Time
}

// catchUpProgress describes a watcher's reads from storage since it last took events from its feed.
type catchUpProgress struct {
	readBytes                              int
	readRevisionCount, unreadRevisionCount kv.Revision
	// nextStartTime is the earliest time at which the watcher may start a read.
	nextStartTime time.Time
}

// estimateBacklog returns the bytes of the whole catch-up. They include those already read, so that a long catch-up
// does not end with a burst.
func (p *catchUpProgress) estimateBacklog() int64 {
	return int64(float64(p.readBytes) * (1 + float64(p.unreadRevisionCount)/float64(max(1, p.readRevisionCount))))
}

// completedRead describes a read from storage.
type completedRead struct {
	// scheduledTime is the result of the previous recordRead for the same watchers, or zero.
	scheduledTime time.Time
	hubRevision   kv.Revision
	revisionCount kv.Revision
	// sizeBytes is the sum over all watchers.
	sizeBytes    int
	watcherCount int
}

// getMaxDuration returns the time that the read may take at the lowest speed that is allowed beside writes.
func (r completedRead) getMaxDuration(revisionsPerSecond float64) time.Duration {
	revisionsPerByte := float64(r.revisionCount) * float64(r.watcherCount) / float64(max(1, r.sizeBytes))
	gain := max((minCatchUpRatio-1)*revisionsPerSecond, min(minGainRevisions, minGainBytes*revisionsPerByte), 1)
	return convertSeconds(float64(r.revisionCount) / (revisionsPerSecond + gain))
}

// recordRead returns the time at which the next read for the same watchers may start.
func (t *throttle) recordRead(read completedRead) time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	t.intervalBacklogBytes = max(t.intervalBacklogBytes, t.backlogBytes.Load())
	t.adjustRates(now, read.hubRevision)
	t.intervalBytes += read.sizeBytes
	duration := convertSeconds(float64(read.sizeBytes) / t.bytesPerSecond)
	delay := t.sentBytes.reserveTime(now.Sub(t.origin), duration, maxReplayDelay)
	// The deadline follows the scheduled time, so that a late read shortens the next delays.
	lateness := maxBurst
	if !read.scheduledTime.IsZero() {
		lateness = min(now.Sub(read.scheduledTime), maxReplayLateness)
	}
	return now.Add(min(delay, read.getMaxDuration(t.revisionsPerSecond)-lateness))
}

func (t *throttle) adjustRates(now time.Time, hubRevision kv.Revision) {
	elapsed := now.Sub(t.intervalStart)
	if elapsed < sampleInterval {
		return
	}
	backlogRatio := min(max(1, float64(t.intervalBacklogBytes)/shortBacklogBytes), maxBacklogRatio)
	switch contention := t.measureContention(); {
	case elapsed > idleTimeout:
		t.bytesPerSecond, t.origin, t.sentBytes = initialReplayRate, now, schedule{}
	case contention > maxToleratedContention/backlogRatio:
		t.bytesPerSecond = max(minReplayRate, min(t.bytesPerSecond, float64(t.intervalBytes)/elapsed.Seconds())*replayRateFactor)
	default:
		t.bytesPerSecond = min(maxReplayRate/min(backlogRatio, maxRateDivisor), t.bytesPerSecond+replayRateStep/backlogRatio)
	}
	// A sample that ends directly after a pause lacks the revisions that the member has yet to apply.
	sampledRate := float64(hubRevision-t.intervalRevision) / elapsed.Seconds()
	t.meanRevisionsPerSecond += min(1, elapsed.Seconds()/maxReplayLateness.Seconds()) * (sampledRate - t.meanRevisionsPerSecond)
	t.revisionsPerSecond = max(sampledRate, t.meanRevisionsPerSecond)
	t.intervalStart, t.intervalRevision, t.intervalBytes, t.intervalBacklogBytes = now, hubRevision, 0, 0
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}
