package segment

import (
	"sync/atomic"
	"time"

	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// The sizes are multiples of Options.StepBytes.
const (
	// minBurstSteps is the least that jobs write between two pauses: 10 MB/s if a pause lasts 50 ms.
	minBurstSteps = 2
	// A burst grows by one step per burstGrowthPauses pauses, and shrinks idleShrinkFactor times as fast while there
	// is no job. It settles where jobs are pending four fifths of the time.
	burstGrowthPauses = 128
	idleShrinkFactor  = 4
	// A pause counts once for every appendedStepsPerPause that the writer has appended since the last one. So jobs reach
	// the writer's rate in at most 13 s, however high that is.
	appendedStepsPerPause = 2
	// One sync covers a step for each latencyPerStep of the disk's latency, and at least 1/maxSyncsPerBurst of a burst.
	latencyPerStep   = 2 * time.Millisecond
	maxSyncsPerBurst = 16
	// maxStepScale bounds the memory of a step.
	maxStepScale = 32
)

// pacer limits the rate at which jobs write while the writer is active, because the syncs of the Raft log queue
// behind them. It pauses by making Maintain report that no work is pending. The rate that a workload needs is unknown,
// so it rises for as long as jobs are pending.
type pacer struct {
	// burstBytes is what jobs have written since the last pause, at which the log ended at pauseLogEnd.
	burstBytes  int64
	pauseLogEnd record.Address
	// backlogScore is the excess of the burst size over the minimum, in units of 1/burstGrowthPauses steps.
	backlogScore int64
	isPauseDue   bool
	pauseCount   atomic.Int64
}

// getStepScale returns the factor by which the work for each sync exceeds Options.StepBytes.
func (p *pacer) getStepScale(latency time.Duration) int {
	return min(max(1, int(latency/latencyPerStep), int(p.backlogScore/burstGrowthPauses/maxSyncsPerBurst)), maxStepScale)
}

// finishStep is called after a step of a job during which the writer appended.
func (p *pacer) finishStep(stepBytes int64) {
	p.isPauseDue = p.burstBytes >= stepBytes*minBurstSteps+stepBytes*p.backlogScore/burstGrowthPauses
}

// startPause is called whenever Maintain reports that no work is pending.
func (p *pacer) startPause(logEnd record.Address, stepBytes int64) {
	weight := max(1, int64(logEnd-p.pauseLogEnd)/(appendedStepsPerPause*stepBytes))
	if p.isPauseDue {
		p.backlogScore += weight
		p.pauseCount.Add(1)
	} else {
		p.backlogScore = max(0, p.backlogScore-idleShrinkFactor*weight)
	}
	p.burstBytes, p.pauseLogEnd, p.isPauseDue = 0, logEnd, false
}
