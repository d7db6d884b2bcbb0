package admission

import (
	"context"
	"time"
)

// See journal/watch-catch-up.md.
const (
	// minCatchUpRatio is the number of revisions that a lagging cursor is due to read per written revision. The background
	// share alone can be lower than the write rate, and the cursor would then never become current.
	minCatchUpRatio = 1.5
	// maxDeficitRevisions bounds the overdue reads of a client that resumes after a pause.
	maxDeficitRevisions = 1 << 16
	// maxDueDelay prevents an overflow if writes are very rare.
	maxDueDelay = time.Hour
)

// CatchUp is the progress of one lagging cursor. The zero value starts a catch-up.
type CatchUp struct {
	// ReadBytes is the output of the reads so far. The caller adds to it.
	ReadBytes int

	// These are from the first PlanRead.
	startTime                        time.Duration
	startHeadRevision, startRevision int64
	// These are the arguments of the last PlanRead.
	headRevision, nextRevision int64
	// deficitRevisions is how far the cursor is short of minCatchUpRatio. It can be ahead by at most its last read.
	deficitRevisions float64
	// reportedInterval is the last backgroundShare.intervalNumber that includes the backlog.
	reportedInterval int
}

// ReadPlan schedules one read from storage. The zero value uses only the background share.
type ReadPlan struct {
	// Delay is the time from PlanRead to startTime.
	Delay     time.Duration
	startTime time.Duration
	// If hasDueTime is set, the read may use the guaranteed slot from dueTime on, which is not before startTime.
	hasDueTime       bool
	dueTime          time.Duration
	backlogRevisions int64
}

// PlanRead schedules the read that starts at nextRevision: when the background share allows it, or when it is due if that
// is earlier. headRevision is the current revision.
func (c *Controller) PlanRead(catchUp *CatchUp, headRevision, nextRevision int64) ReadPlan {
	now, shareDelay := c.config.Clock.ReadMonotonic(), c.GetBackgroundDelay()
	if catchUp.headRevision == 0 {
		catchUp.startTime, catchUp.startHeadRevision, catchUp.startRevision = now, headRevision, nextRevision
		catchUp.headRevision, catchUp.nextRevision = headRevision, nextRevision
	}
	catchUp.recordProgress(headRevision, nextRevision)
	c.reportBacklog(catchUp)
	plan := ReadPlan{Delay: shareDelay, backlogRevisions: headRevision - nextRevision}
	writtenCount := headRevision - catchUp.startHeadRevision
	if writtenCount > 0 {
		nanosPerRevision := float64(now-catchUp.startTime) / (minCatchUpRatio * float64(writtenCount))
		dueDelay := time.Duration(min(max(0, -catchUp.deficitRevisions*nanosPerRevision), float64(maxDueDelay)))
		plan.Delay, plan.hasDueTime, plan.dueTime = min(shareDelay, dueDelay), true, now+dueDelay
	}
	plan.startTime = now + plan.Delay
	return plan
}

func (u *CatchUp) recordProgress(headRevision, nextRevision int64) {
	readCount := float64(nextRevision - u.nextRevision)
	u.deficitRevisions += minCatchUpRatio*float64(headRevision-u.headRevision) - readCount
	u.deficitRevisions = min(max(u.deficitRevisions, -readCount), maxDeficitRevisions)
	u.headRevision, u.nextRevision = headRevision, nextRevision
}

// reportBacklog adds the estimated remainder of catchUp to the total, once in each interval.
func (c *Controller) reportBacklog(catchUp *CatchUp) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	readCount := catchUp.nextRevision - catchUp.startRevision
	if readCount > 0 && catchUp.reportedInterval != c.background.intervalNumber {
		catchUp.reportedInterval = c.background.intervalNumber
		c.background.backlogBytes += float64(catchUp.ReadBytes) / float64(readCount) * float64(catchUp.headRevision-catchUp.nextRevision)
	}
}

// StartRead waits for one of slots and for the background share. A read that is due takes the guaranteed slot instead, if
// it gets that first. StartRead fails only if ctx ends. FinishStep releases the slot.
func (c *Controller) StartRead(ctx context.Context, slots *FairSemaphore, plan ReadPlan) (Step, error) {
	delay := min(plan.Delay, plan.startTime-c.config.Clock.ReadMonotonic())
	if delay > 0 {
		c.config.Sleep(delay)
	}
	dueDelay := plan.dueTime - max(c.config.Clock.ReadMonotonic(), plan.startTime)
	if !plan.hasDueTime {
		err := slots.Acquire(ctx, 1)
		if err != nil {
			return Step{}, err
		}
	} else if dueDelay <= 0 || !slots.TryAcquire(1) {
		return c.waitForEitherSlot(ctx, slots, dueDelay, plan.backlogRevisions)
	}
	step := c.StartStep(WatchCatchUp)
	step.releaseSlot = func() { slots.Release(1) }
	return step, nil
}

// waitForEitherSlot starts timers only if another goroutine holds a slot, so never in a simulation.
func (c *Controller) waitForEitherSlot(ctx context.Context, slots *FairSemaphore, dueDelay time.Duration, backlogRevisions int64) (Step, error) {
	ctx, claim := c.guaranteedSlot.scheduleClaim(ctx, dueDelay, backlogRevisions)
	err := c.waitForShare(ctx, slots)
	if c.guaranteedSlot.endClaim(claim) {
		if err == nil {
			slots.Release(1)
		}
		c.metrics.guaranteedSteps.Inc()
		return Step{releaseSlot: c.guaranteedSlot.releaseSlot}, nil
	}
	if err != nil {
		return Step{}, err
	}
	c.metrics.background.delayed.Inc()
	return Step{controller: c, activity: WatchCatchUp, startTime: c.config.Clock.ReadMonotonic(), releaseSlot: func() { slots.Release(1) }}, nil
}

// waitForShare acquires one of slots. Unlike StartStep, it can be canceled during the delay.
func (c *Controller) waitForShare(ctx context.Context, slots *FairSemaphore) error {
	err := slots.Acquire(ctx, 1)
	if err != nil {
		return err
	}
	select {
	case <-time.After(c.GetBackgroundDelay()):
		return nil
	case <-ctx.Done():
		slots.Release(1)
		return ctx.Err()
	}
}
