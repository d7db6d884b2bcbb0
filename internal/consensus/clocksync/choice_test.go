package clocksync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/clock"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
)

func TestDelayBackdatesNoEntryOfSlowLeaderWithoutUncertainty(t *testing.T) {
	const trueOffset, now, delay = 1000 * time.Hour, time.Minute, 800 * time.Millisecond
	type follower struct{ skew, delay time.Duration }
	for name, test := range map[string]struct {
		leaderSkew                   time.Duration
		followers                    []follower
		lacksRoundTrips, isUncertain bool
	}{
		"two slow clocks of five":  {-time.Hour, []follower{{skew: -time.Hour}, {delay: delay}, {}, {}}, false, true},
		"start of the term":        {-time.Hour, []follower{{delay: delay}, {}}, true, true},
		"skew below the delay":     {-delay / 2, []follower{{delay: delay}, {}}, false, true},
		"all links delayed":        {-time.Hour, []follower{{delay: delay}, {delay: delay}}, false, true},
		"slow leader alone":        {-time.Hour, []follower{{}, {}}, false, false},
		"delay alone":              {0, []follower{{delay: delay}, {}}, false, false},
		"fast clock and one delay": {0, []follower{{skew: time.Hour}, {delay: delay}, {}, {}}, false, false},
	} {
		tracker := NewTracker(Config{ElectionTimeout: time.Second, MaxLogTimeAge: time.Second})
		tracker.StartTerm()
		local := Reading{Now: now, Offset: trueOffset + test.leaderSkew, LogUnixNanos: int64(now + trueOffset - 3*delay)}
		members := []membership.Member{{ID: 1}}
		for index, peer := range test.followers {
			id := uint64(index + 2)
			members = append(members, membership.Member{ID: id})
			tracker.RecordMessage(local, id, int64(now-peer.delay+trueOffset+peer.skew), true)
			if !test.lacksRoundTrips {
				tracker.RecordRoundTrip(local, id, int64(now-2*peer.delay+local.Offset), local.LogUnixNanos)
			}
		}
		unixNanos, isKnown := tracker.ChooseTime(local, members)
		require.True(t, isKnown, name)
		uncertainty := clock.DecodeUncertainty(unixNanos)
		require.Equal(t, test.isUncertain, uncertainty > 0, name)
		require.GreaterOrEqual(t, time.Duration(unixNanos)+uncertainty+maxClockSkew, now+trueOffset, name)
	}
}
