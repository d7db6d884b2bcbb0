package segment

import "sync/atomic"

const (
	// minBurstSteps is the least that jobs write between two pauses: 10 MB/s if a pause lasts 50 ms.
	minBurstSteps = 2
	// A burst grows by one step per burstGrowthPauses pauses, and shrinks idleShrinkFactor times as fast while there
	// is no job. It settles where jobs are pending four fifths of the time.
	burstGrowthPauses = 128
	idleShrinkFactor  = 4
)

// pacer limits the rate at which jobs write while the writer is active, because the syncs of the Raft log queue
// behind them. It has no clock: it pauses by making Maintain report that no work is pending. The rate that a
// workload needs is unknown, so it rises for as long as jobs are pending.
type pacer struct {
	// burstBytes is what jobs have written since the last pause.
	burstBytes int64
	// backlogScore is the excess of the burst size over the minimum, in units of 1/burstGrowthPauses steps.
	backlogScore int64
	isPauseDue   bool
	pauseCount   atomic.Int64
}

// finishStep is called after a step of a job during which the writer appended.
func (p *pacer) finishStep(stepBytes int64) {
	p.isPauseDue = p.burstBytes >= stepBytes*minBurstSteps+stepBytes*p.backlogScore/burstGrowthPauses
}

// startPause is called whenever Maintain reports that no work is pending.
func (p *pacer) startPause() {
	if p.isPauseDue {
		p.backlogScore++
		p.pauseCount.Add(1)
	} else {
		p.backlogScore = max(0, p.backlogScore-idleShrinkFactor)
	}
	p.burstBytes, p.isPauseDue = 0, false
}
