package api

import (
	"context"
	"sync"
	"time"
)

const (
	// A barrierProbe's timeout is twice the last round trip to the leader, within these bounds.
	minProbeTimeout, maxProbeTimeout = fallbackDelay, 2 * time.Second
	// probeFailurePeriod is how long a failed barrier counts. It covers the next attempt of a redirected client.
	probeFailurePeriod = time.Second
)

// barrierProbe uses read barriers to tell a follower that cannot send to its leader from slow commits and slow links.
type barrierProbe struct {
	mutex     sync.Mutex
	isRunning bool
	// startTime is that of the first barrier since the last success, or zero. failureTime is that of the last failure.
	startTime, failureTime time.Time
	roundTripDuration      time.Duration
}

// startBarrier does nothing while one is running. A barrier outlasts its caller, so that a slow one raises the timeout.
func (p *barrierProbe) startBarrier(waitForReadIndex func(context.Context) error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isRunning {
		return
	}
	startTime := time.Now()
	if !p.isPending() {
		p.startTime = startTime
	}
	p.isRunning = true
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), 2*maxProbeTimeout)
		defer cancel()
		err := waitForReadIndex(ctx)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.isRunning = false
		if err != nil {
			p.failureTime = time.Now()
		} else {
			p.startTime, p.roundTripDuration = time.Time{}, time.Since(startTime)
		}
	}()
}

// recordRoundTrip takes the duration of a renewal that this member has proposed itself.
func (p *barrierProbe) recordRoundTrip(duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.roundTripDuration = duration
}

// isPending requires p.mutex.
func (p *barrierProbe) isPending() bool {
	return !p.startTime.IsZero() && (p.isRunning || time.Since(p.failureTime) < probeFailurePeriod)
}

func (p *barrierProbe) isOverdue() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isPending() && time.Since(p.startTime) >= min(max(2*p.roundTripDuration, minProbeTimeout), maxProbeTimeout)
}
