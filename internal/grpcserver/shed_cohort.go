package grpcserver

import "time"

const (
	// A cohort is the first cohortCallCount requests that a trial refuses. Its client has other endpoints if
	// minCohortDepartureCount of them have not returned after cohortPingCount round trips and cohortCallCount new requests.
	cohortCallCount         = 64
	minCohortDepartureCount = 36
	cohortPingCount         = 2
	// cohortPingInterval exceeds the longest supported backoff of clientv3, which is 50 ms with a jitter of 10%.
	cohortPingInterval = 3 * pingInterval
)

// trialCohort decides the trial of a busy client with fewer round trips than its samples need. Each round trip takes
// several periods of a throttled server. The retries of a paused client can lose a race against one acknowledgement, but
// not against that many later requests too.
type trialCohort struct {
	// hasReturned has the requests of the cohort.
	hasReturned map[requestKey]bool
	// pingCount counts the acknowledged pings, and laterCallCount the new requests after the last.
	pingCount, laterCallCount int
}

// addCall reports whether the first ping is due. isNew is false for a request that was refused before.
func (h *trialCohort) addCall(key requestKey, isNew bool) (isPingDue bool) {
	switch _, isMember := h.hasReturned[key]; {
	case isMember:
		h.hasReturned[key] = true
	case !isNew:
	case len(h.hasReturned) < cohortCallCount:
		h.hasReturned[key] = false
		return len(h.hasReturned) == cohortCallCount
	case h.pingCount >= cohortPingCount:
		h.laterCallCount++
	}
	return false
}

// discardEvidence is called for a call that may have been a retry, and whose request is unknown.
func (h *trialCohort) discardEvidence() {
	for key := range h.hasReturned {
		h.hasReturned[key] = true
	}
}

func (h *trialCohort) hasDeparted() bool {
	if h.laterCallCount < cohortCallCount {
		return false
	}
	departureCount := 0
	for _, hasReturned := range h.hasReturned {
		if !hasReturned {
			departureCount++
		}
	}
	return departureCount >= minCohortDepartureCount
}

// handleCohortPing takes the acknowledgement of a ping of the cohort of trial.
func (c *connection) handleCohortPing(trial *endpointTrial) {
	if trial.cohort.pingCount == 0 || !c.hasDelayedCall(c.lastStreamID) {
		trial.cohort.pingCount++
	}
	if trial.cohort.pingCount < cohortPingCount {
		time.AfterFunc(cohortPingInterval, func() {
			c.mutex.Lock()
			defer c.flushAndUnlock()
			if c.state == stateOpen && c.trial == trial {
				c.sendTrialPing(trial.getCohortPingID())
			}
		})
	}
}

// getCohortPingID returns the value that replaces the stream id in a ping. It is even, unlike the id of a client's stream.
func (t *endpointTrial) getCohortPingID() uint32 { return uint32(2 * t.epoch) }
