package outlier

import (
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/internal/consensus/membership"
)

const (
	// minSuspectLag keeps the scheduling delays of a healthy member from holding its writes.
	minSuspectLag = 50 * time.Millisecond
	// maxSuspicionDuration ends a suspicion that has led to no verdict. It covers the election after a takeover, and the
	// evidence against the former leader as a follower.
	maxSuspicionDuration = time.Second
	// A sample is added to commitLag after 1/lagResolution of the present lag, so their number is logarithmic in it.
	lagResolution = 16
)

// commitLag measures for how long a majority has reported an index that this member lacks. The followers' reports do
// not wait behind the log, so this shows a full link long before a round trip to the leader does.
type commitLag struct {
	// samples ascend in both fields, and are above this member's index.
	samples []commitSample
}

type commitSample struct {
	index uint64
	time  time.Duration
}

// updateLag returns the lag at now.
func (l *commitLag) updateLag(now time.Duration, ownIndex, majorityIndex uint64) (lag time.Duration) {
	// An index that no majority reports any more may have been lost together with its reporters.
	l.samples = slices.DeleteFunc(l.samples, func(s commitSample) bool { return s.index <= ownIndex || s.index > majorityIndex })
	newest := commitSample{index: ownIndex}
	if len(l.samples) > 0 {
		lag, newest = now-l.samples[0].time, l.samples[len(l.samples)-1]
	}
	if majorityIndex > newest.index && now-newest.time >= lag/lagResolution {
		l.samples = append(l.samples, commitSample{majorityIndex, now})
	}
	return lag
}

// getMajorityIndex returns the highest index that a majority of the voters has reported, without this member, or zero.
func (j *Judge) getMajorityIndex(getIndex func(*Report) uint64) uint64 {
	indexes := make([]uint64, 0, membership.MaxVoterCount)
	for _, id := range j.member.VoterIDs {
		if found := j.findPeer(id); found != nil {
			indexes = append(indexes, getIndex(&found.report))
		}
	}
	if len(indexes) < j.getMajority() {
		return 0
	}
	slices.Sort(indexes)
	return indexes[len(indexes)-j.getMajority()]
}

// IsSuspect reports that this member may be about to shed its clients. A write that it sends now would be answered only
// after the backlog that builds up meanwhile, and could not be repeated elsewhere.
func (j *Judge) IsSuspect() bool {
	return j.suspicionTime != 0 && j.now-j.suspicionTime < maxSuspicionDuration && j.cause == CauseNone
}

// HandleLeadershipLoss makes this member suspect if it was a slow leader.
func (j *Judge) HandleLeadershipLoss(now time.Duration) {
	if now < j.takeover.accusationEndTime || j.HasFullLinks() {
		j.now, j.suspicionTime, j.probationEndTime = now, now, now+maxSuspicionDuration
	}
}

func (j *Judge) updateSuspicion(lag time.Duration) {
	isBehind := j.suspectLag != 0 && lag > j.suspectLag
	if !isBehind && j.now >= j.probationEndTime {
		j.suspicionTime = 0
	} else if j.suspicionTime == 0 {
		j.suspicionTime = j.now
	}
}
