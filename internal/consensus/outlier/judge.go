package outlier

import (
	"maps"
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/internal/consensus/membership"
)

const (
	// Probes are sent every activeProbeInterval while entries commit, and otherwise once per slot.
	activeProbeInterval = 20 * time.Millisecond
	// maxProbeInterval adds the tick interval of an idle member to a slot.
	maxProbeInterval = slotDuration + 50*time.Millisecond
	// A delay is an outlier above minOutlierDelay plus outlierFactor times the reference.
	minOutlierDelay = 15 * time.Millisecond
	outlierFactor   = 3
	// maxReportDelay bounds the wait of an outlier for newer reports.
	maxReportDelay = 500 * time.Millisecond
	// A member stays slow until its delay has been below half of that threshold for minHoldDuration. The duration doubles,
	// up to maxHoldDuration, if the member is slow again within twice that time.
	minHoldDuration = 2 * time.Second
	maxHoldDuration = 2 * time.Minute
	// A member whose timers are typically starvedPause late is neither a reference nor a candidate. Delays in an overloaded
	// cluster vary too much for a comparison.
	starvedPause = 20 * time.Millisecond
	// A member is loaded if it uses loadFactor times the processor time of a majority, and at least minLoadedMilliCores,
	// while its timers are minLoadedPause late.
	loadFactor          = 2
	minLoadedMilliCores = 200
	minLoadedPause      = 2 * time.Millisecond
)

// Config configures a Judge.
type Config struct {
	MemberID uint64
	// ProcessID is not zero, and differs at each start.
	ProcessID uint64
	// Priority is this member's preference as a leader. The highest wins.
	Priority        int32
	ElectionTimeout time.Duration
	// ReadCPUTime, if not nil, returns the processor time that the process has used.
	ReadCPUTime func() time.Duration
}

// Tick is what a member observes at one tick of its timer.
type Tick struct {
	Now time.Duration
	// Lateness is the time since the tick was due, and SyncDuration that of the log write in progress, if any.
	Lateness, SyncDuration    time.Duration
	CommitIndex, AppliedIndex uint64
	// HasRefusedCall reports that a call was refused since the last tick, in order to move its client.
	HasRefusedCall bool
}

// Member is the state of this member and its cluster.
type Member struct {
	// LeaderID is zero if no leader is known.
	LeaderID uint64
	VoterIDs []uint64
	// HasStarted is false until the member first serves. The delays of its catch-up are expected.
	HasStarted bool
	IsServing  bool
	// IsLagging reports that the member is too far behind the others to serve.
	IsLagging bool
	// CanLead is false for a member that must not campaign, or is about to stop.
	CanLead bool
	// UnfitIDs are the voters that lack space, or that lag.
	UnfitIDs []uint64
	// ProbedIDs are the other members whose build exchanges probes.
	ProbedIDs []uint64
}

// Verdict is the result of an evaluation.
type Verdict struct {
	// Cause is CauseNone unless this member is slow.
	Cause Cause
	// ShedsClients asks that clients with other endpoints leave this member.
	ShedsClients bool
	// Epoch rises when ShedsClients changes, and when another voter ceases to serve or becomes slow, or the reverse.
	Epoch uint64
	// BehindTime, unless it is zero, is the monotonic time from which IsBehind is true.
	BehindTime time.Duration
}

// Judge is the state of one member. It is not safe for concurrent use.
type Judge struct {
	config Config
	now    time.Duration
	member Member
	peers  map[uint64]*peer
	report Report

	pauses, syncs, applies, commitLags window
	commitLag                          commitLag
	applyLag                           applyLagState
	slotEndTime                        time.Duration
	// cpuSamples is a ring with the readings at the ends of the last slots, of which there have been endedSlotCount.
	cpuSamples     [recentSlotCount]cpuSample
	endedSlotCount int
	// awaitedIndex was the commit index at awaitedTime.
	awaitedIndex uint64
	awaitedTime  time.Duration
	// probedCommitIndex was the commit index at probeTime.
	probedCommitIndex uint64
	probeTime         time.Duration

	// Probes up to discardTime give no round trip.
	discardTime, leaderChangeTime time.Duration

	// This member is suspect since suspicionTime, unless that is zero: until probationEndTime, and while its commit lag
	// exceeds suspectLag. That is zero if it would not shed its clients.
	suspicionTime, probationEndTime, suspectLag time.Duration

	// shedStartTime is the last tick at which this member did not shed its clients.
	shedStartTime, applyPauseEndTime time.Duration

	// normalTime is the last evaluation at which this member's delay was not above the threshold.
	normalTime time.Duration
	// cause is kept until holdEndTime, which is holdDuration after the last evidence.
	cause                     Cause
	holdEndTime, holdDuration time.Duration
	// causeTime is when cause last replaced CauseNone, and causeLeaderID the leader then.
	causeTime     time.Duration
	causeLeaderID uint64
	availableIDs  []uint64
	verdict       Verdict

	takeover takeoverState
	transfer transferState
}

type cpuSample struct{ time, cpuTime time.Duration }

// NewJudge returns a Judge that has observed nothing.
func NewJudge(config Config) *Judge { return &Judge{config: config, peers: map[uint64]*peer{}} }

// RecordTick reports whether the caller must now call Evaluate, and send the result of BuildProbe to each peer.
func (j *Judge) RecordTick(tick Tick) (isProbeDue bool) {
	j.now = tick.Now
	j.pauses.addSample(tick.Lateness)
	if tick.Lateness >= slotDuration {
		for _, observed := range j.peers {
			observed.firstTrafficTime = 0 // No probe could be read during this member's own pause.
		}
	}
	j.syncs.addSample(tick.SyncDuration)
	if tick.AppliedIndex >= j.awaitedIndex {
		j.awaitedIndex, j.awaitedTime = tick.CommitIndex, tick.Now
	}
	j.applies.addSample(tick.Now - j.awaitedTime)
	j.report.CommitIndex, j.report.AppliedIndex = tick.CommitIndex, tick.AppliedIndex
	j.updateBehindTime(tick.AppliedIndex)
	majorityIndex := j.getMajorityIndex(func(report *Report) uint64 { return report.CommitIndex })
	lag := j.commitLag.updateLag(tick.Now, tick.CommitIndex, majorityIndex)
	j.commitLags.addSample(lag)
	j.updateSuspicion(lag)
	j.updateApplyPause(lag+tick.Now-j.awaitedTime, tick.HasRefusedCall)
	isSlotOver := tick.Now >= j.slotEndTime
	if isSlotOver {
		j.endSlot()
	}
	if !isSlotOver && (tick.CommitIndex == j.probedCommitIndex || tick.Now-j.probeTime < activeProbeInterval) {
		return false
	}
	j.probedCommitIndex, j.probeTime = tick.CommitIndex, tick.Now
	return true
}

func (j *Judge) endSlot() {
	j.slotEndTime = max(j.slotEndTime+slotDuration, j.now+slotDuration/2)
	j.pauses.endSlot()
	j.syncs.endSlot()
	j.applies.endSlot()
	j.commitLags.endSlot()
	for _, observed := range j.peers {
		observed.endSlot(j.now)
	}
	if j.config.ReadCPUTime == nil {
		return
	}
	oldest, current := &j.cpuSamples[j.endedSlotCount%recentSlotCount], cpuSample{j.now, j.config.ReadCPUTime()}
	j.report.MilliCores = uint32(1000 * (current.cpuTime - oldest.cpuTime) / max(current.time-oldest.time, slotDuration))
	*oldest = current
	j.endedSlotCount++
}

// NeedsFrequentTicks reports a recent pause. The ticks of an idle member would see only a part of the next ones.
func (j *Judge) NeedsFrequentTicks() bool {
	return max(j.pauses.maxima[0], j.pauses.maxima[1]) >= minOutlierDelay/2
}

// GetVerdict returns the result of the last evaluation.
func (j *Judge) GetVerdict() Verdict { return j.verdict }

// Evaluate updates the verdict, and reports whether this member must campaign in order to replace a slow leader.
func (j *Judge) Evaluate(member Member) (mustCampaign bool) {
	if j.member.LeaderID == j.config.MemberID && member.LeaderID != j.config.MemberID {
		j.discardRoundTrips()
	}
	if j.member.LeaderID != member.LeaderID {
		j.leaderChangeTime = j.now
	}
	j.member = member
	maps.DeleteFunc(j.peers, func(id uint64, _ *peer) bool { return !slices.Contains(member.ProbedIDs, id) })
	report := &j.report
	report.LeaderID, report.Priority, report.IsServing = member.LeaderID, j.config.Priority, member.IsServing
	report.CanLead = member.CanLead && member.IsServing && !slices.Contains(member.UnfitIDs, j.config.MemberID)
	report.Pause, report.IsLoaded = j.pauses.typical, j.isLoaded()
	report.PeakDelay, report.LeaderDelay = j.getPeakDelay(), j.getLeaderDelay()
	j.updateCause()
	report.Cause = j.cause
	mustCampaign = j.evaluateLeader()

	availableIDs := j.listVoters(func(r *Report) bool { return r.IsServing && r.Cause == CauseNone })
	availableIDs = slices.DeleteFunc(availableIDs, func(id uint64) bool { return id == j.config.MemberID })
	canShed := len(availableIDs) >= j.getMajority()
	if !canShed {
		j.suspectLag = 0
	}
	shedsClients := j.cause != CauseNone && canShed
	if shedsClients != j.verdict.ShedsClients || !slices.Equal(availableIDs, j.availableIDs) {
		j.verdict.Epoch++
	}
	j.availableIDs, j.verdict.Cause, j.verdict.ShedsClients = availableIDs, j.cause, shedsClients
	if j.cause == CauseNone && member.LeaderID == j.config.MemberID && j.now < j.takeover.accusationEndTime {
		// Every other member is as slow through this one, so its clients stay.
		j.verdict.Cause = CauseCPU
		if j.pauses.typical < minOutlierDelay {
			j.verdict.Cause = CauseNetwork
		}
	}
	return mustCampaign
}

func (j *Judge) getMajority() int { return membership.GetMajority(len(j.member.VoterIDs)) }

// findReport returns the current report of member id, which can be this one, or nil.
func (j *Judge) findReport(id uint64) *Report {
	if id == j.config.MemberID {
		return &j.report
	}
	if found := j.findPeer(id); found != nil {
		return &found.report
	}
	return nil
}

// listVoters returns the voters with a current report that matches.
func (j *Judge) listVoters(matches func(*Report) bool) []uint64 {
	return slices.DeleteFunc(slices.Clone(j.member.VoterIDs), func(id uint64) bool {
		report := j.findReport(id)
		return report == nil || !matches(report)
	})
}

// getMajorityValue returns the lowest value that a majority of the voters does not exceed, or zero if too few have one.
// getValue returns zero for a voter without a value.
func (j *Judge) getMajorityValue(getValue func(id uint64) time.Duration) time.Duration {
	values := make([]time.Duration, 0, membership.MaxVoterCount)
	for _, id := range j.member.VoterIDs {
		if value := getValue(id); value > 0 {
			values = append(values, value)
		}
	}
	if len(values) < j.getMajority() {
		return 0
	}
	slices.Sort(values)
	return values[j.getMajority()-1]
}

// getQuorumRoundTrip returns a statistic of the round trip to the nearest majority without excludedID, or zero.
func (j *Judge) getQuorumRoundTrip(excludedID uint64, getStatistic func(*window) time.Duration) time.Duration {
	return j.getMajorityValue(func(id uint64) time.Duration {
		switch found := j.findPeer(id); {
		case id == j.config.MemberID:
			return 1
		case id == excludedID || found == nil || !found.roundTrips.isKnown():
			return 0
		default:
			return max(1, getStatistic(&found.roundTrips))
		}
	})
}

func getPeak(w *window) time.Duration { return w.peak }

func (j *Judge) getLeaderDelay() time.Duration {
	roundTrip := j.getQuorumRoundTrip(j.member.LeaderID, getPeak)
	if roundTrip == 0 || j.pauses.typical >= starvedPause {
		return 0
	}
	// This member's pauses can delay both halves of a round trip to the leader.
	return max(roundTrip, 2*j.pauses.peak, j.syncs.typical)
}

func (j *Judge) getPeakDelay() time.Duration {
	var roundTrip time.Duration
	if leader := j.findPeer(j.member.LeaderID); leader != nil && leader.roundTrips.isKnown() {
		// A probe that is overdue counts at once, even behind a single large message.
		roundTrip = max(1, leader.roundTrips.peak, j.now-leader.receiveTime-maxProbeInterval)
	} else if j.member.LeaderID == j.config.MemberID {
		roundTrip = j.getQuorumRoundTrip(0, getPeak)
	}
	if roundTrip == 0 || j.pauses.typical >= starvedPause {
		return 0
	}
	return max(roundTrip, j.pauses.peak, j.syncs.typical, j.applies.peak)
}

// GetPathLatency returns the recent minimum of the round trips that a write of this member needs, or zero.
func (j *Judge) GetPathLatency() time.Duration {
	latency := j.getQuorumRoundTrip(0, func(w *window) time.Duration { return w.minimum })
	if leader := j.findPeer(j.member.LeaderID); leader != nil {
		latency += leader.roundTrips.minimum
	}
	return latency
}

// GetElectionRoundTrip returns the peak of the round trip to a majority without the leader, or zero.
func (j *Judge) GetElectionRoundTrip() time.Duration {
	return j.getQuorumRoundTrip(j.member.LeaderID, getPeak)
}

// isLoaded tells a member that is busy with its own clients from a slow machine. Another leader would gain little, and
// clients that leave would make the next member an outlier.
func (j *Judge) isLoaded() bool {
	reference := j.getMajorityValue(func(id uint64) time.Duration {
		if report := j.findReport(id); report != nil {
			return time.Duration(report.MilliCores) + 1
		}
		return 0
	})
	return j.pauses.peak >= minLoadedPause && j.report.MilliCores >= max(minLoadedMilliCores, loadFactor*uint32(reference))
}

func getThreshold(reference time.Duration) time.Duration {
	return minOutlierDelay + outlierFactor*reference
}

// getOwnDelay returns the largest typical delay that this member adds to its clients' calls, and its cause.
func (j *Judge) getOwnDelay() (delay time.Duration, cause Cause) {
	var queueingDelay time.Duration
	// If a majority waits for the leader, the lengths of its queues say little about the followers.
	// The references need as long as the evidence to show what the log does to the links of a new leader.
	isSettled := j.now-j.leaderChangeTime >= typicalRank*slotDuration
	if leader := j.findPeer(j.member.LeaderID); leader != nil && isSettled && !j.isAccused(j.member.LeaderID) {
		queueingDelay = max(leader.getQueueingDelay(), leader.getProbeGap(), j.commitLags.typical)
	}
	delay = max(j.pauses.typical, queueingDelay, j.applies.typical)
	switch {
	case j.pauses.typical >= min(delay/2, 2*minOutlierDelay):
		return delay, CauseCPU // A pause also delays messages and entries.
	case queueingDelay == delay:
		return delay, CauseNetwork
	case j.syncs.typical >= delay/2:
		return delay, CauseDisk
	default:
		return delay, CauseApply
	}
}

func (j *Judge) updateCause() {
	reference := j.getMajorityValue(func(id uint64) time.Duration {
		if report := j.findReport(id); report != nil && report.LeaderID == j.member.LeaderID {
			return report.PeakDelay
		}
		return 0
	})
	delay, cause := j.getOwnDelay()
	isComparable := reference > 0 && j.member.HasStarted && !j.report.IsLoaded
	j.suspectLag = 0
	if isComparable {
		j.suspectLag = max(getThreshold(reference), minSuspectLag)
	}
	isAboveThreshold := isComparable && delay > getThreshold(reference)
	if !isAboveThreshold {
		j.normalTime = j.now
	}
	// The reports are as late as the links, and may precede a delay that all members have.
	reportDelay := min(j.getQuorumRoundTrip(j.member.LeaderID, getPeak), maxReportDelay)
	j.report.IsOutlier = isAboveThreshold && j.now-j.normalTime >= reportDelay
	if !j.report.IsOutlier {
		cause = j.cause
	}
	if cause == CauseNone && isComparable && j.member.IsLagging {
		cause = CauseLag
	}
	switch {
	case cause == CauseNone:
	case j.isCauseLeadersFault():
		j.cause, j.holdEndTime, j.holdDuration = CauseNone, 0, 0
	case j.cause == CauseNone:
		j.causeTime, j.causeLeaderID = j.now, j.member.LeaderID
		isRepeated := j.now < j.holdEndTime+2*j.holdDuration
		j.holdDuration = getNextBackoff(j.holdDuration, isRepeated, minHoldDuration, maxHoldDuration)
		j.cause, j.holdEndTime = cause, j.now+j.holdDuration
	case j.member.IsLagging || isComparable && delay > getThreshold(reference)/2:
		j.cause, j.holdEndTime = cause, j.now+j.holdDuration
	case j.now >= j.holdEndTime:
		j.cause = CauseNone
	}
}

// isCauseLeadersFault reports that this follower has found its link to the leader slow shortly before a majority did. The
// evidence for both is the same, so its clients would leave a healthy member for the whole hold duration.
func (j *Judge) isCauseLeadersFault() bool {
	return j.cause == CauseNetwork && j.causeLeaderID != j.config.MemberID && j.now-j.causeTime < recentSlotCount*slotDuration &&
		j.isAccused(j.causeLeaderID)
}

// getNextBackoff returns twice the previous backoff if isRepeated, and otherwise the lowest.
func getNextBackoff(previous time.Duration, isRepeated bool, lowest, highest time.Duration) time.Duration {
	if !isRepeated {
		return lowest
	}
	return min(max(2*previous, lowest), highest)
}
