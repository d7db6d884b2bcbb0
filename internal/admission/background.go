package admission

import "time"

// Activity is a kind of background work, and a label of its metric.
type Activity string

// The activities.
const (
	WatchCatchUp Activity = "watch"
	Snapshot     Activity = "snapshot"
	Backup       Activity = "backup"
	Scan         Activity = "scan"
)

const (
	// A share is the time of background steps per unit of time. It is multiplied by shareFactor after an interval in which
	// the queueing delay exceeded the tolerated one. Otherwise it rises by shareStep, as far as initialShare above what
	// was used.
	minShare     = 0.25
	initialShare = 1
	shareFactor  = 0.7
	shareStep    = 0.25

	// The tolerated delay is maxDelayRatio of the base latency. If the backlog of the lagging cursors takes longer than
	// briefSendTime to send, it shrinks in proportion, down to minDelayRatio, because the delay lasts that much longer.
	maxDelayRatio = 0.5
	minDelayRatio = 0.125
	briefSendTime = 10 * time.Second

	// sendTimePerByte is about what a sender and its kernel spend outside the step.
	sendTimePerByte = time.Nanosecond
	// maxBackgroundCredit is how much unused time is kept. It makes up for sleeps that end late.
	maxBackgroundCredit = 10 * time.Millisecond
	// maxBackgroundDelay bounds the effect of one long step, or of a pause of the process during a step.
	maxBackgroundDelay = 250 * time.Millisecond
)

// backgroundShare is a rate limiter for time.
type backgroundShare struct {
	share float64
	// endTime is when the finished steps would have ended, had they run at the share.
	endTime time.Duration
	// intervalCost is the cost of the steps that finished in this interval.
	intervalCost time.Duration
	// backlogBytes remain to be sent to the cursors that have read in this interval.
	backlogBytes  float64
	intervalIndex int
}

func (b *backgroundShare) chargeCost(startTime, now, cost time.Duration) {
	b.intervalCost += cost
	b.endTime = min(max(b.endTime, startTime-maxBackgroundCredit)+time.Duration(float64(cost)/b.share), now+maxBackgroundDelay)
}

func (b *backgroundShare) addSample(ended sample, baseLatency time.Duration) (hadWork bool) {
	usedShare := b.intervalCost.Seconds() / ended.duration.Seconds()
	delayRatio := max(minDelayRatio, maxDelayRatio/max(1, b.backlogBytes/float64(briefSendTime/sendTimePerByte)))
	b.intervalCost, b.backlogBytes = 0, 0
	b.intervalIndex++
	switch {
	case ended.appliedCount == 0:
		b.share = usedShare + initialShare
	case float64(ended.meanLatency) > float64(baseLatency)*(1+delayRatio):
		b.share = max(minShare, min(b.share, max(usedShare, initialShare))*shareFactor)
	default:
		b.share = min(b.share+shareStep, usedShare+initialShare)
	}
	return usedShare >= minShare/2
}

// BacklogReport is the state of one lagging cursor for ReportBacklog. The zero value has reported nothing.
type BacklogReport struct{ nextIntervalIndex int }

// ReportBacklog takes an estimate of the bytes that remain to be sent to a cursor. It counts one in each interval.
func (c *Controller) ReportBacklog(report *BacklogReport, backlogBytes float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if report.nextIntervalIndex <= c.background.intervalIndex {
		report.nextIntervalIndex = c.background.intervalIndex + 1
		c.background.backlogBytes += backlogBytes
	}
}
