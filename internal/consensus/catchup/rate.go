package catchup

import "time"

const (
	// minRate, in bytes per second from all sources together, is over twice the log of the largest supported load.
	minRate = 225e6
	maxRate = 4e9
	// After each rateInterval in which a round trip had maxLinkDelay of queueing, the rate falls by decreaseFactor. Otherwise
	// it rises by initialIncreaseFactor, and after the first decrease by increaseFactor.
	rateInterval          = 100 * time.Millisecond
	maxLinkDelay          = 15 * time.Millisecond
	decreaseFactor        = 0.7
	initialIncreaseFactor = 1.25
	increaseFactor        = 1.02
)

// RateLimit keeps a catch-up from filling the links that the writes need. Many streams would otherwise take most of each
// link, and cause losses for all. The zero value is that of a new catch-up.
type RateLimit struct {
	rate         float64
	updateTime   time.Duration
	hasDecreased bool
}

// GetRate returns the limit in bytes per second.
func (l *RateLimit) GetRate() float64 { return max(l.rate, minRate) }

// UpdateRate takes the highest recent queueing delay of the links to the other members.
func (l *RateLimit) UpdateRate(now, linkDelay time.Duration) {
	if now-l.updateTime < rateInterval {
		return
	}
	factor := initialIncreaseFactor
	switch {
	case l.updateTime == 0:
		factor = 1
	case linkDelay >= maxLinkDelay:
		factor, l.hasDecreased = decreaseFactor, true
	case l.hasDecreased:
		factor = increaseFactor
	}
	l.rate, l.updateTime = min(l.GetRate()*factor, maxRate), now
}
