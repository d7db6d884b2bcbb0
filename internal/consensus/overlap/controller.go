// Package overlap decides whether a member starts further syncs while one of its log is in progress.
//
// With one sync at a time, an entry waits for half of one on average before its own starts. Overlapping removes most of that
// on a disk whose syncs are slow because of its latency. On one that limits operations or bytes, it makes the syncs longer.
// Only a trial can tell the two apart, so a Controller alternates between both modes and compares the syncs.
package overlap

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// MaxSideWriteCount bounds the syncs that start during one sync of the log.
	MaxSideWriteCount = 4
	// A trial needs a window of windowSyncCount syncs of at least minSyncDuration. A lack of processors lengthens only some
	// syncs of a fast disk.
	windowSyncCount = 9
	minSyncDuration = time.Millisecond
	// An entry takes 1.5 syncs without overlap and about 1.1 with it, so overlap wins until syncs are a third longer. A trial
	// fails when they have exceeded that by maxExcessSyncCount syncs in all.
	maxSlowdownDivisor = 3
	maxExcessSyncCount = 6
	// A trial ends after at most trialWindowCount windows, so that the duration without overlap is measured again.
	trialWindowCount = 128
	// Each trial that fails within shortTrialWindowCount windows doubles the pause, up to maxPauseWindowCount.
	shortTrialWindowCount = 16
	maxPauseWindowCount   = 256
)

// Controller is not safe for concurrent use.
type Controller struct {
	// random keeps the members from changing their modes together, so that a majority hides the one in the slower mode.
	random    *rand.Rand
	durations []time.Duration
	// serialDuration is the median of the window before the current trial, or zero outside a trial.
	serialDuration, excess time.Duration
	// windowCount windows have passed in this mode, which lasts for plannedWindowCount.
	windowCount, plannedWindowCount int
	// pauseWindowCount is the nominal length of the last pause between two trials.
	pauseWindowCount int
}

// NewController returns a Controller that starts without overlap. seed should differ between members.
func NewController(seed uint64) *Controller {
	return &Controller{random: rand.New(rand.NewPCG(seed, 0)), pauseWindowCount: 1}
}

// IsOverlapping reports whether a trial is in progress, which implies slow syncs.
func (c *Controller) IsOverlapping() bool { return c.serialDuration > 0 }

// IsSideWriteDue reports whether another sync may start, if startedCount have since the log's began, which was elapsed ago.
func (c *Controller) IsSideWriteDue(startedCount int, elapsed time.Duration) bool {
	return c.IsOverlapping() && startedCount < MaxSideWriteCount && elapsed*MaxSideWriteCount >= c.serialDuration*time.Duration(startedCount)
}

// RecordSync takes the duration of a sync of the log.
func (c *Controller) RecordSync(duration time.Duration) {
	if c.IsOverlapping() {
		c.excess = max(0, c.excess+duration-c.serialDuration-c.serialDuration/maxSlowdownDivisor)
		if c.excess > maxExcessSyncCount*c.serialDuration {
			c.endTrial(c.windowCount < shortTrialWindowCount)
			return
		}
	}
	if c.durations = append(c.durations, duration); len(c.durations) < windowSyncCount {
		return
	}
	slices.Sort(c.durations)
	minimum, median := c.durations[0], c.durations[windowSyncCount/2]
	c.durations = c.durations[:0]
	c.windowCount++
	switch isModeOver := c.windowCount >= c.plannedWindowCount; {
	case !c.IsOverlapping() && isModeOver && minimum >= minSyncDuration:
		c.startMode(median, trialWindowCount)
	case c.IsOverlapping() && (isModeOver || median < minSyncDuration):
		c.endTrial(false)
	}
}

func (c *Controller) endTrial(hasFailedEarly bool) {
	c.pauseWindowCount = min(2*c.pauseWindowCount, maxPauseWindowCount)
	if !hasFailedEarly {
		c.pauseWindowCount = 1
	}
	c.startMode(0, c.pauseWindowCount)
}

// startMode plans more than half of maxWindowCount windows.
func (c *Controller) startMode(serialDuration time.Duration, maxWindowCount int) {
	c.serialDuration, c.excess, c.durations = serialDuration, 0, c.durations[:0]
	c.windowCount, c.plannedWindowCount = 0, maxWindowCount-c.random.IntN((maxWindowCount+1)/2)
}
