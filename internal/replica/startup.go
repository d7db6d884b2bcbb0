package replica

import (
	"sync/atomic"
	"time"

	"github.com/voskar-cloud/revstore/internal/consensus/membership"
)

// maxServingLag is the delay behind the leader's log below which a starting member serves.
const maxServingLag = 20 * time.Millisecond

// startupState decides when a member starts to serve. It first publishes its name and client URLs through the log.
// While it applies the entries before that one, new ones accumulate, and its first clients would wait for those. So it
// then repeats a read barrier, until that takes at most maxServingLag or no longer gets faster.
type startupState struct {
	isServing atomic.Bool
	// lag is the duration of the last successful request. supervisor.isProposing serializes its use and that of
	// isAnnounced.
	lag         time.Duration
	isAnnounced bool
}

// advanceStartup sends the next request. After a failure, a later tick repeats it.
func (r *Replica) advanceStartup() {
	state, startTime := &r.supervisor.startup, r.config.Clock.ReadMonotonic()
	finishRequest := func(err error) {
		defer r.supervisor.isProposing.Store(false)
		if err != nil {
			return
		}
		lag := r.config.Clock.ReadMonotonic() - startTime
		if lag <= maxServingLag || state.isAnnounced && lag >= state.lag {
			r.config.Logger.Info("ready to serve client requests")
			state.isServing.Store(true)
		}
		state.isAnnounced, state.lag = true, lag
	}
	r.supervisor.isProposing.Store(true)
	if state.isAnnounced {
		r.node.RequestReadBarrier(nil, finishRequest)
		return
	}
	member := membership.Member{ID: r.config.MemberID, Name: r.config.Name, ClientURLs: r.config.ClientURLs}
	r.node.ProposeChange(nil, membership.Change{Operation: membership.OperationPublish, Member: member}, finishRequest)
}
