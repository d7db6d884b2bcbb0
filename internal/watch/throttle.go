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
	replayRateStep   = 100e6
	// The tolerated contention is divided among the lagging watchers, down to the minimum. A single one is current
	// within seconds, and the workers of its large reads alone show a contention of 0.01 without delaying any write.
	maxToleratedContention = 0.05
	minToleratedContention = 0.01

	maxReplayDelay = 100 * time.Millisecond
	// minCatchUpRatio is the least ratio of a watcher's speed to the write rate that the limit allows. Below 1, the
	// watcher would stay behind forever.
	minCatchUpRatio = 1.5
)

// throttle makes reads from storage yield to writes and to current watchers. It is safe for concurrent use.
type throttle struct {
	measureContention func() float64
	sentBytes         schedule
	// watcherCount is the number of watchers that wait for a read or run one.
	watcherCount atomic.Int32

	mutex              sync.Mutex
	bytesPerSecond     float64
	revisionsPerSecond float64
	// The current interval began at intervalStart and intervalRevision, and intervalBytes were sent in it.
	intervalStart    time.Time
	intervalRevision kv.Revision
	intervalBytes    int
	// intervalWatcherCount is the highest watcherCount in the interval.
	intervalWatcherCount int32
	// origin is time zero of sentBytes.
	origin time.Time
}

// completedRead describes a read from storage.
type completedRead struct {
	// scheduledTime is the result of the previous recordRead for the same watchers, or zero.
	scheduledTime time.Time
	hubRevision   kv.Revision
	revisionCount kv.Revision
	// sizeBytes is the sum over all watchers.
	sizeBytes int
}

// recordRead returns the time at which the next read for the same watchers may start.
func (t *throttle) recordRead(read completedRead) time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	t.intervalWatcherCount = max(t.intervalWatcherCount, t.watcherCount.Load())
	t.adjustRates(now, read.hubRevision)
	t.intervalBytes += read.sizeBytes
	duration := convertSeconds(float64(read.sizeBytes) / t.bytesPerSecond)
	delay := t.sentBytes.reserveTime(now.Sub(t.origin), duration, maxReplayDelay)
	if t.revisionsPerSecond >= 1 {
		// The deadline follows the scheduled time, so that a late read shortens the next delay.
		lateness := min(now.Sub(read.scheduledTime), maxBurst)
		delay = min(delay, convertSeconds(float64(read.revisionCount)/(minCatchUpRatio*t.revisionsPerSecond))-lateness)
	}
	return now.Add(delay)
}

func (t *throttle) adjustRates(now time.Time, hubRevision kv.Revision) {
	elapsed := now.Sub(t.intervalStart)
	if elapsed < sampleInterval {
		return
	}
	switch contention := t.measureContention(); {
	case elapsed > idleTimeout:
		t.bytesPerSecond, t.origin, t.sentBytes = initialReplayRate, now, schedule{}
	case contention > max(minToleratedContention, maxToleratedContention/float64(t.intervalWatcherCount)):
		t.bytesPerSecond = max(minReplayRate, min(t.bytesPerSecond, float64(t.intervalBytes)/elapsed.Seconds())*replayRateFactor)
	default:
		t.bytesPerSecond = min(maxReplayRate, t.bytesPerSecond+replayRateStep)
	}
	t.revisionsPerSecond = float64(hubRevision-t.intervalRevision) / elapsed.Seconds()
	t.intervalStart, t.intervalRevision, t.intervalBytes, t.intervalWatcherCount = now, hubRevision, 0, 0
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}
