package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
	"github.com/voskar-cloud/revstore/internal/consensus/rejoin"
)

// silenceTimeoutCount is the number of election timeouts without a message after which a wait names a member.
const silenceTimeoutCount = 4

const missingStorageReason = "this member's storage is missing or older than its log, which is kept"

// The refusals of Node.Attest.
var (
	errNotWaiting  = errors.New("is not waiting for that statement")
	errLearner     = errors.New("is no voter")
	errNotOverdue  = errors.New("has not waited for five election timeouts yet; repeat the command")
	errMayLackData = errors.New("may have lost synced data, even if its disk was not restored from a copy")
)

// Wait describes a wait for other members. It is the zero value if there is none.
type Wait struct {
	Reason string
	// IsForDisk reports that a statement about this member's disk ends the wait.
	IsForDisk bool
	// IsDiskOriginal is Evidence.IsOriginal.
	IsDiskOriginal bool
	// Obstacle, if not empty, is why the statement that the unreachable members are lost cannot end it.
	Obstacle rejoin.Obstacle
	// IsLearner reports that no known quorum has this member, so that no statement to it can end the wait.
	IsLearner bool
	// AttestablePeers names the other members that await a statement about their disks.
	AttestablePeers string
	// HearsAllVoters reports that no voter is silent, so the wait may be about to end by itself.
	HearsAllVoters bool
}

// Attest ends a wait on an operator's word: that this member's disk was not restored from a copy, or that the
// unreachable members are lost. If that is wrong, acknowledged writes can be lost. The text of an error follows the
// member's name.
func (n *Node) Attest(isDiskIntact, areMembersLost bool) error {
	err := errNotWaiting
	n.update(func() { err = n.applyAttestation(isDiskIntact, areMembersLost) })
	return err
}

func (n *Node) applyAttestation(isDiskIntact, areMembersLost bool) error {
	switch wait := n.describeWait(); {
	case wait == Wait{}:
		return errNotWaiting
	case isDiskIntact && wait.IsForDisk:
		n.markTrusted()
	case !areMembersLost && n.applied.Index > 0 && !n.canAttestDisk():
		return errMayLackData
	case !areMembersLost:
		return errNotWaiting
	case wait.IsLearner:
		return errLearner
	case !n.isLeaderOverdue():
		// Until then, a running member can be silent because it has not connected yet.
		return errNotOverdue
	case !n.recovery.IsCollectingReports():
		// Only the record of absence is overridden. Every voter still keeps its promises, so no entry is lost.
	case wait.Obstacle != "":
		return fmt.Errorf("cannot continue without the lost data, because %s", wait.Obstacle)
	default:
		survivorIDs := slices.DeleteFunc(n.listPeerIDs(), n.isSilent)
		n.recovery.AcceptLoss(rejoin.Loss{LostIDs: n.listSilentVoters(), SurvivorIDs: survivorIDs, Time: n.config.Clock.ReadWall()})
	}
	n.logger.Warn("accepted an operator's attestation", "isDiskIntact", isDiskIntact, "areMembersLost", areMembersLost)
	n.quorums.SetIgnoresAbsence(areMembersLost)
	return nil
}

// canAttestDisk reports whether nothing shows that the data is incomplete. A log that ends in a torn write qualifies only
// with its original files, whose change time bounds what it can lack to the writes of wal.ChangeTimeTolerance.
func (n *Node) canAttestDisk() bool {
	return n.applied.Index > 0 && !n.incarnations.isOutdated && (!n.config.Log.MayLackSyncedData() || n.hasOriginalLog())
}

// findDetachedEntry returns rejoin.Report.DetachedLast.
func (n *Node) findDetachedEntry() logentry.Position {
	if n.applied.Index > 0 {
		return logentry.Position{}
	}
	return findLastEntry(n.config.Log)
}

func (n *Node) isSilent(id uint64) bool {
	return id != n.id && (!n.contacts.HasHeard(id) || n.getSilence(id) >= silenceTimeoutCount*n.config.ElectionTimeout)
}

func (n *Node) listSilentVoters() []uint64 {
	return slices.DeleteFunc(n.listPossibleVoters(), func(id uint64) bool { return !n.isSilent(id) })
}

// listPossibleVoters includes the voters whose addition is only logged, or only known to a reporter.
func (n *Node) listPossibleVoters() []uint64 {
	rules := slices.Concat(n.quorums.ListQuorumRules(), n.recovery.ListReportedRules())
	if len(rules) == 0 {
		// The list with which a member without a state has joined can name voters that were replaced since.
		rules = append(rules, membership.QuorumRule{VoterIDs: n.applied.Membership.ListVoterIDs()})
	}
	return membership.ListVoterIDs(rules)
}

// describeWait explains why this member cannot take part in an election, or returns the zero value.
func (n *Node) describeWait() Wait {
	if n.leaderID != raft.None {
		return Wait{}
	}
	current, absentIDs, silentIDs := n.applied.Membership, n.quorums.ListEnforcedAbsentIDs(), n.listSilentVoters()
	isNeededVoterSilent := n.election.GetLeaderlessDuration(n.now) >= silenceTimeoutCount*n.config.ElectionTimeout &&
		slices.ContainsFunc(silentIDs, func(id uint64) bool { return !slices.Contains(absentIDs, id) })
	const tooFewReports = ", and too few members with intact logs have answered"
	wait := Wait{HearsAllVoters: len(silentIDs) == 0, IsDiskOriginal: n.hasOriginalLog()}
	switch {
	case n.findDetachedEntry().Index > 0 && n.recovery.IsCollectingReports():
		wait.Reason = missingStorageReason + tooFewReports
	case n.recovery.IsProbing() && n.incarnations.isOutdated && n.config.Log.GetPriorVoterCount() != rejoin.UnknownVoterCount:
		wait.Reason = "this member has run on another data directory since it last used this one" + tooFewReports
	case n.recovery.IsProbing() && n.applied.Index == 0:
		wait.Reason = "this member has no data" + tooFewReports
	case n.recovery.IsProbing() && !n.canAttestDisk():
		wait.Reason = "this member's log was lost, is outdated, or was modified and ends in an incomplete write" + tooFewReports
	case n.recovery.IsProbing():
		wait.Reason, wait.IsForDisk = "this member's disk is unverified, and too few verified members have answered", true
	case n.recovery.IsFloorUnreachable(n.now):
		wait.Reason = "this member lacks entries that it may have acknowledged" + tooFewReports
		wait.IsForDisk = n.canAttestDisk()
	case len(absentIDs) > 0 && isNeededVoterSilent:
		wait.Reason = "the cluster last ran without " + current.FormatMembers(absentIDs) +
			" and needs a majority of the other voters"
	default:
		return Wait{}
	}
	wait.IsLearner = !slices.Contains(n.listPossibleVoters(), n.id)
	if n.recovery.IsCollectingReports() {
		wait.Obstacle, wait.AttestablePeers = n.recovery.FindObstacle(), current.FormatMembers(n.recovery.ListAttestableIDs())
	}
	wait.Reason += " (unreachable: " + cmp.Or(current.FormatMembers(silentIDs), "none")
	if stalledIDs := n.recovery.ListStalledIDs(); len(stalledIDs) > 0 {
		wait.Reason += "; running, but the disk needs space or repair: " + current.FormatMembers(stalledIDs)
	}
	if len(n.forgottenMembers) > 0 && n.recovery.IsProbing() {
		wait.Reason += "; its data is older than its member file or --initial-cluster, which name: " +
			strings.Join(n.forgottenMembers, ", ")
	} else if wait.IsForDisk && n.isSoleVoter && n.config.Log.GetPriorVoterCount() == rejoin.UnknownVoterCount {
		wait.Reason += "; it is the only voter in its data, which is a copy and can predate other voters and writes"
	}
	if wait.IsForDisk && n.config.Log.MayLackSyncedData() {
		wait.Reason += "; its log ends in a torn write, which is harmless if its disk honors fsync"
	}
	wait.Reason += ")"
	return wait
}
