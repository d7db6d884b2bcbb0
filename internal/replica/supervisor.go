package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/consensus"
	"github.com/voskar-cloud/revstore/internal/consensus/rejoin"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

const (
	// TickInterval is the period at which Replica.Tick must be called.
	TickInterval = 25 * time.Millisecond

	reportInterval = 250 * time.Millisecond
	// adviceTimeoutCount is the number of election timeouts for which a member that hears all voters waits before it
	// suggests an attestation. A false one can lose writes, and most such waits end by themselves.
	adviceTimeoutCount = 25
)

// supervisor is the state of Replica.Tick.
type supervisor struct {
	startup    startupState
	lag        lagMonitor
	throttle   writeThrottle
	link       linkMonitor
	divergence divergenceMonitor
	version    versionMonitor
	// isProposing limits the supervisor to one proposal at a time, apart from one of a put limit.
	isProposing, isProposingPutLimit atomic.Bool
	// isNoticePending does the same for commit notices, which noticeCount counts.
	isNoticePending atomic.Bool
	noticeCount     atomic.Int64
	// isQuorumStalled reports that too many voters wait for space for any entry to commit, even an alarm.
	isQuorumStalled atomic.Bool
	problems        atomic.Pointer[[]string]
	erasedRevision  atomic.Int64
	// needsObsoleteSpace is that field of the last spaceReport.
	needsObsoleteSpace atomic.Bool

	// mutex guards reports, which includes this member's own.
	mutex   sync.Mutex
	reports map[uint64]memberReport

	// Only Tick uses the remaining fields.
	nextReportTime      time.Duration
	adviceTime          time.Duration
	isQuarantineRemoved bool
	quarantineError     error
	stallStart          stallStart
}

func (s *supervisor) isServing() bool {
	return s.startup.isServing.Load() && !s.lag.isLagging.Load() && !s.divergence.isUnconfirmed.Load()
}

// getTickDelay skips the calls of Tick that would do nothing.
func (r *Replica) getTickDelay() time.Duration {
	if !r.supervisor.startup.isServing.Load() {
		return TickInterval
	}
	return max(TickInterval, r.supervisor.nextReportTime-r.config.Clock.ReadMonotonic())
}

// Tick does the replica's periodic supervision. It is called from one goroutine.
func (r *Replica) Tick() {
	state := &r.supervisor
	r.clearLostLog()
	isReportDue := r.config.Clock.ReadMonotonic() >= state.nextReportTime
	if !isReportDue && state.startup.isServing.Load() {
		return
	}
	if isReportDue {
		state.nextReportTime = r.config.Clock.ReadMonotonic() + reportInterval
		r.broadcastReport()
	}
	view := r.getClusterView()
	if isReportDue {
		state.lag.updateLag(view)
		state.throttle.updateLimit(view, &state.lag, r.config.ElectionTimeout)
		state.link.updateNeed(view, r.config.MemberID, &state.lag)
	}
	r.node.SetHealth(consensus.Health{
		HasStarted: state.startup.isServing.Load(), IsServing: state.isServing(), IsLagging: state.lag.isLagging.Load(),
		UnfitIDs: state.lag.listUnfitLeaders(view, r.config.MemberID), ProbedIDs: view.listProbedMembers(r.config.MemberID),
		MaxWriteIndex: state.throttle.maxIndex,
	})
	state.isQuorumStalled.Store(view.isQuorumStalled())
	r.updateDivergence(view)
	// A voter that waits for space refuses renewals.
	r.node.SetCountsSlowCommits(state.isServing() && !view.isAnyVoterStalled())
	// A migration takes its revisions from etcd.
	r.node.SetCanJump(r.GetStore().GetClusterVersion().Has(clusterversion.JumpNotice) && !r.GetStore().IsMigrating())
	r.log.AllowStopRecord(r.GetStore().GetClusterVersion().Has(clusterversion.StopRecord))
	version := r.GetStore().GetClusterVersion()
	r.node.SetOmitsRecords(version.Has(clusterversion.PartialAppends), version.Has(clusterversion.SharedRecords))
	r.node.SetOverlapsSyncs(version.Has(clusterversion.SideFiles))
	r.node.SetSendsReferences(version.Has(clusterversion.EntryReferences))
	r.updateProblems(view)
	r.erasePurgedData()
	r.updateClusterVersion(view)
	r.updatePutLimit(view)
	r.replaceStalledStorage(view)
	// Notices would expire the history and the leases of copies among which an operator has yet to choose.
	if isReportDue && view.LeaderID == r.config.MemberID && !state.isNoticePending.Load() && !state.divergence.isUnconfirmed.Load() {
		r.proposeCommitNotice()
	}
	if view.LeaderID != 0 && view.IsTrusted && !state.isProposing.Load() {
		r.proposeNextUpdate(view)
	}
}

// proposeCommitNotice repeats without a delay while leases are overdue, so that they expire as fast as entries commit
// and other writes can pass between those entries.
func (r *Replica) proposeCommitNotice() {
	state, command := &r.supervisor, r.GetStore().BuildCommitNotice()
	state.isNoticePending.Store(command != nil)
	if command == nil {
		return
	}
	state.noticeCount.Add(1)
	r.node.Propose(command, func(_ any, err error) {
		// Only the callback of a failure can run under the node's mutex.
		if err == nil && r.GetStore().HasOverdueLeases() {
			r.proposeCommitNotice()
		} else {
			state.isNoticePending.Store(false)
		}
	})
}

func (r *Replica) proposeNextUpdate(view clusterView) {
	state := &r.supervisor
	var command []byte
	if view.LeaderID == r.config.MemberID {
		current := r.GetStore().GetPolicy()
		policy, request := view.getMajorityPolicy(current), view.getAlarmChange(r.GetStore().GetAlarms())
		if !r.GetStore().GetClusterVersion().Has(clusterversion.HiddenCompaction) {
			policy.HidesCompacted = false
		}
		if policy != current {
			command = mvcc.EncodePolicy(policy)
		} else if request != nil {
			r.config.Logger.Warn("changing the space alarm", "action", request.GetAction(), "member", types.ID(request.GetMemberID()).String())
			command = mvcc.EncodeAlarm(request)
		}
	}
	// A failed proposal is repeated by a later tick.
	switch {
	case command != nil:
		state.isProposing.Store(true)
		r.node.Propose(command, func(any, error) { state.isProposing.Store(false) })
	case state.startup.isServing.Load():
	case r.isAwaitingVersion(view):
		// The leader may have missed the reports that were sent before it was connected.
		r.broadcastReport()
	case r.GetStore().GetClusterVersion() < clusterversion.Previous:
		r.proposePreviousVersion(view)
	default:
		r.advanceStartup()
	}
}

// updateProblems stops a member that has diverged, and logs and publishes what an operator must know.
func (r *Replica) updateProblems(view clusterView) {
	var problems []string
	own := view.reports[r.config.MemberID]
	differingCount := 0
	for _, sample := range own.HashSamples {
		differingCount = max(differingCount, view.countDifferingHashes(sample))
	}
	switch {
	case differingCount >= view.getMajority():
		r.node.Stop(errDiverged)
	case r.supervisor.divergence.isUnconfirmed.Load():
		problems = append(problems, unconfirmedHashProblem)
	case differingCount > 0:
		problems = append(problems, "the state hash differs from another member's")
	}
	if r.supervisor.lag.isLagging.Load() && r.supervisor.startup.isServing.Load() {
		problems = append(problems, "this member has fallen behind the others, and serves again when it has caught up")
	}
	if own.IsMemoryFull {
		problems = append(problems, "keys and leases exceed their share of the memory budget; "+
			"raise --memory-budget, revoke leases, or delete keys and then run: revctl purge --all")
	}
	if own.IsDiskFull {
		problems = append(problems, "the storage quota is exceeded or the disk is full")
	}
	if err := r.supervisor.quarantineError; err != nil {
		problems = append(problems, fmt.Sprintf("the damaged copy of the data cannot be removed, so no purge is confirmed: %v", err))
	}
	if r.machine.hasSnapshotShortage() {
		problems = append(problems, "this member cannot catch up, because its disk has no space for a snapshot; enlarge the disk or remove other files")
	}
	if view.LacksEpoch {
		problems = append(problems, "the cluster has continued without this member's log, after an attestation of lost members; "+
			"if the others serve and this remains, move this member's data directory away")
	}
	wait := view.Wait
	if !wait.HearsAllVoters {
		r.supervisor.adviceTime = view.now + adviceTimeoutCount*r.config.ElectionTimeout
	}
	switch {
	case wait.Reason == "":
	case wait.Obstacle == rejoin.ObstacleNoData && view.AppliedIndex == 0 && len(view.voterIDs) == 1:
		problems = append(problems, "this member has no data and knows no other member; if it was the only one, restore a backup")
	case wait.HearsAllVoters && wait.Obstacle != rejoin.ObstacleNoStorage && view.now < r.supervisor.adviceTime:
		problems = append(problems, wait.Reason)
	default:
		problems = append(problems, wait.Reason+"; "+r.formatAdvice(wait))
	}
	previous := r.supervisor.problems.Swap(&problems)
	for _, problem := range problems {
		if previous == nil || !slices.Contains(*previous, problem) {
			r.config.Logger.Warn(problem)
		}
	}
}

// erasePurgedData removes the copies of old data that the storage engine does not control.
func (r *Replica) erasePurgedData() {
	state := &r.supervisor
	if !state.startup.isServing.Load() {
		return
	}
	if !state.isQuarantineRemoved && !state.divergence.isUnconfirmed.Load() {
		state.quarantineError = r.fileSystem.Remove(r.directory.getPath(quarantineName))
		state.isQuarantineRemoved = state.quarantineError == nil
	}
	if erasureIndex := r.GetStore().GetErasureIndex(); erasureIndex != 0 {
		r.node.ExpireLog(erasureIndex)
	}
	// The revision is read first: a purge between the two reads then has a log index that is still checked.
	// The engine also erases for a NOSPACE alarm, which leaves the log as it is.
	erasedRevision := int64(min(r.machine.getStats().ErasedRevision, r.GetStore().GetPurgeRevision()))
	if purgeIndex := r.GetStore().GetPurgeIndex(); purgeIndex != 0 && r.node.EraseLog(purgeIndex) {
		// The files of a snapshot transfer may hold purged versions, even after a confirmation, and so may a damaged copy.
		names, err := r.fileSystem.List(r.directory.getStagingPath())
		if state.isQuarantineRemoved && (err == nil && len(names) == 0 || errors.Is(err, fs.ErrNotExist)) {
			state.erasedRevision.Store(erasedRevision)
		} else {
			state.erasedRevision.Store(0)
		}
	}
}
