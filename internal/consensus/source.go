package consensus

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/internal/consensus/catchup"
)

const (
	// A source is judged after each rateWindow in which this member has waited for it.
	rateWindow = 2 * time.Second
	// Below sufficientFetchRate, in bytes per second, each other source is tried.
	sufficientFetchRate = 64 << 20
	// A source that was tried replaces the current one if it was minRateFactor times as fast. Each change can discard the
	// files in which the two differ.
	minRateFactor = 2
)

var errFetchSlow = errors.New("another source may be faster")

// FetchRateReporter is a StateMachine whose FetchSnapshot is moved from a slow source to a faster one.
type FetchRateReporter interface {
	// GetFetchProgress returns the totals of the bytes that FetchSnapshot has received, and of the time for which it has
	// waited for them. It must not block.
	GetFetchProgress() (receivedBytes int64, waitDuration time.Duration)
}

// FetchRateLimiter is a StateMachine whose FetchSnapshot keeps to a catchup.RateLimit.
type FetchRateLimiter interface {
	// SetFetchRate must not block.
	SetFetchRate(bytesPerSecond float64)
}

// tickRateLimit paces the transfer of a snapshot, and the pull of entries.
func (n *Node) tickRateLimit() {
	if n.fetch.minIndex == 0 && !n.pull.isActive() {
		n.rateLimit = catchup.RateLimit{}
		return
	}
	n.rateLimit.UpdateRate(n.now, n.outliers.GetLinkDelay())
	if limiter, isLimiter := n.config.StateMachine.(FetchRateLimiter); isLimiter {
		limiter.SetFetchRate(n.rateLimit.GetRate())
	}
}

// sourceRates compares the sources of one snapshot. Its zero value has tried none.
type sourceRates struct {
	// The current window began at these totals of GetFetchProgress.
	startBytes        int64
	startWaitDuration time.Duration
	// rates holds the bytes per second of each source in its last window.
	rates map[uint64]int64
	// fasterID is the source that the canceled attempt is to be continued with.
	fasterID uint64
}

// startRateWindow is called when a source is chosen.
func (n *Node) startRateWindow() {
	if reporter, isReporter := n.config.StateMachine.(FetchRateReporter); isReporter {
		n.fetch.rates.startBytes, n.fetch.rates.startWaitDuration = reporter.GetFetchProgress()
	}
}

// tickSourceRate runs during a transfer, and cancels it if another source should be used.
func (n *Node) tickSourceRate() {
	reporter, isReporter := n.config.StateMachine.(FetchRateReporter)
	if !isReporter {
		return
	}
	state := &n.fetch.rates
	receivedBytes, waitDuration := reporter.GetFetchProgress()
	if waitDuration-state.startWaitDuration < rateWindow {
		return
	}
	rate := int64(float64(receivedBytes-state.startBytes) / (waitDuration - state.startWaitDuration).Seconds())
	state.startBytes, state.startWaitDuration = receivedBytes, waitDuration
	if state.rates == nil {
		state.rates = map[uint64]int64{}
	}
	state.rates[n.fetch.sourceID] = rate
	if state.fasterID = n.findFasterSource(rate); state.fasterID != 0 {
		n.fetch.cancelAttempt(errFetchSlow)
	}
}

// findFasterSource returns a source that has not been tried or that beats rate, or zero. The leader is tried last.
func (n *Node) findFasterSource(rate int64) uint64 {
	ids, rates := n.listFollowerSources(), n.fetch.rates.rates
	if n.leaderID != 0 && n.getSilence(n.leaderID) <= maxSourceSilence {
		ids = append(ids, n.leaderID)
	}
	if rate >= sufficientFetchRate || len(ids) == 0 {
		return 0
	}
	for _, id := range ids {
		if _, isTried := rates[id]; !isTried {
			return id
		}
	}
	if bestID := slices.MaxFunc(ids, func(a, b uint64) int { return cmp.Compare(rates[a], rates[b]) }); rates[bestID] > minRateFactor*rate {
		return bestID
	}
	return 0
}

// listFollowerSources returns the running members other than the leader that have not failed as a source.
func (n *Node) listFollowerSources() []uint64 {
	return slices.DeleteFunc(n.listPeerIDs(), func(id uint64) bool {
		return id == n.leaderID || slices.Contains(n.fetch.failedIDs, id) ||
			!n.contacts.HasHeard(id) || n.getSilence(id) > maxSourceSilence
	})
}
