package mvcc

import "time"

// An expiry reads every key of its lease in the serial step, and those are the keys that were written longest ago. So
// the engine loads them shortly before. This affects only speed.
const (
	// preloadLeadTime is below the remaining time of a lease with minLeaseTTLSeconds that its client renews.
	preloadLeadTime = time.Second
	preloadInterval = 100 * time.Millisecond
	// maxPreloadWork limits the leases plus keys that one call of preloadExpiringKeys visits.
	maxPreloadWork = 2 * maxExpiryWork
)

func (a *applier) preloadExpiringKeys() {
	start, end := a.preloadedDeadline, a.now+preloadLeadTime
	if end-start < preloadInterval {
		return
	}
	a.preloadedDeadline = end
	if keys := a.leases.ListExpiringKeys(start, end, maxPreloadWork); len(keys) > 0 {
		a.engine.PreloadKeys(keys)
	}
}
