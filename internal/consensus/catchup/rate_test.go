package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRateRisesOnlyWhileLinksHaveNoQueue(t *testing.T) {
	var limit RateLimit
	var now time.Duration
	runForSecond := func(linkDelay time.Duration) float64 {
		for range 100 {
			now += 10 * time.Millisecond
			limit.UpdateRate(now, linkDelay)
		}
		return limit.GetRate()
	}
	require.Greater(t, runForSecond(0), 1e9)
	require.InDelta(t, minRate, runForSecond(maxLinkDelay), 1)
	require.InDelta(t, 1.2*minRate, runForSecond(0), 0.1*minRate)
}
