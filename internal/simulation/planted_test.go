package simulation

import (
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/plantedbug"
)

var plantsBugs = flag.Bool("planted-bugs", false, "rebuild the simulation with each planted bug, and require that it is caught")

// edit replaces a text that occurs once in a file under internal/.
type edit struct{ path, original, replacement string }

// A plantedBug is compiled in through "go test -overlay", so the product has no switch for it.
type plantedBug struct {
	name              string
	edits             []edit
	expectedViolation string
}

var sendVoteRequestsAtOnce = edit{"consensus/intercept.go", "voteRequests = append(voteRequests, raftMessage)", "n.sendRaft(raftMessage)"}

var readLogUnderMutex = edit{"consensus/storage.go", "case err != nil, isForAppend", "case true, isForAppend"}

// ignoreIncarnations makes every member act like one of c534272, beside which some rules are the only protection.
var ignoreIncarnations = edit{
	"consensus/node.go", "n.mergeIncarnations(from, received.incarnations)", "n.mergeIncarnations(from, nil)",
}

// ignoreOtherDirectories lets a disk be attested although the peers know of a later run, which a lost log also shows.
var ignoreOtherDirectories = edit{"consensus/incarnation.go", "isOutdated && n.recovery.IsProbing()", "false"}

// countEmptyDisksAsLosses takes the voters that the reporters know for all voters.
var countEmptyDisksAsLosses = []edit{
	{"consensus/rejoin/coverage.go", "var trusted, unverified uint", "var trusted, unverified uint; emptyCount := 0"},
	{"consensus/rejoin/coverage.go", "== UnknownVoterCount:", "== UnknownVoterCount: emptyCount += 1 - min(1, len(reported.Rules))"},
	{"consensus/rejoin/coverage.go", "<= maxLossCount", "<= max(0, maxLossCount-emptyCount)"},
}

// randomlyCaughtBugs must be caught by the random faults.
var randomlyCaughtBugs = []plantedBug{
	{"acknowledging before fsync", []edit{
		{"consensus/append.go", "if err := log.SyncWithCallback(onWritten); err != nil {", "_ = onWritten; if err := error(nil); err != nil {"},
		{"consensus/append.go", "log := n.config.Log\n", "log := n.config.Log\nif err := log.Sync(); err != nil { return err }\n"},
	}, "revision [0-9]+ changed"},
	{"requesting votes before fsync", []edit{
		sendVoteRequestsAtOnce, {"consensus/invariants_off.go", "= false", "= true"},
	}, "invariant violated: MsgVote to"},
	{"matching by log index", []edit{
		{"consensus/sequencer.go", "n.leadership.lastEntryTime = n.now", `n.leadership.lastEntryTime = n.now
			proposedRecords.Store([2]uint64{n.proposerID, n.lastIndex + 1}, append(records[:0:0], records...))`},
		{"consensus/node.go", "type signal chan struct{}", "type signal chan struct{}\nvar proposedRecords sync.Map"},
		{"consensus/apply.go", "o.state.advance(", `if value, found := proposedRecords.LoadAndDelete([2]uint64{localProposerID, entry.GetIndex()}); found {
				for i, proposed := range value.([]logentry.Record)[:min(len(records), len(value.([]logentry.Record)))] {
					if proposed.Kind != logentry.KindChange && records[i].Kind != logentry.KindChange {
						records[i].ProposerID, records[i].Sequence = proposed.ProposerID, proposed.Sequence
					}
				}
			}
			o.state.advance(`},
	}, "answered a write with"},
	{"skipping ReadIndex", []edit{
		{"consensus/read.go", "n.raft.ReadIndex(roundContext)", "n.reads.ConfirmRound(n.now, n.term, raft.ReadState{Index: n.commitIndex, RequestCtx: roundContext})"},
	}, "stale answer"},
	{"dropping an event at the switch from history to live", []edit{
		{"watch/watcher.go", "w.nextRevision <= max(", "w.nextRevision < max("},
	}, "watch on member [0-9]+ delivered"},
	{"voting after a rollback", []edit{
		{"consensus/node.go", "config.Log.IsVerified() && ", ""},
	}, "revision [0-9]+ changed"},
	{"voting below the recovery floor", []edit{
		{"consensus/intercept.go", "n.recovery.CanVoteFor(candidateLast)", "n.recovery.CanVoteFor(candidateLast) || true"},
	}, "revision [0-9]+ changed"},
	{"applying a resent proposal twice", []edit{
		{"consensus/proposal/sequencer.go", "if isDuplicate || sequence < w.minSequence {", "if isDuplicate && false {"},
	}, "applied twice"},
	{"trusting the leader's clock", []edit{
		{"consensus/clocksync/choice.go", "int64(local.Now+offset)", "int64(local.Now+local.Offset)"},
	}, "has commit time"},
	{"taking a delay for clock skew", []edit{
		{"consensus/clocksync/choice.go", "isProvenAhead := 0, 0, false", "isProvenAhead := 0, 0, true"},
		{"consensus/clocksync/choice.go", "max(observed.offset, follower.maxOffset)", "observed.offset"},
	}, "before its request"},
	{"expiring a lease early", []edit{
		{"mvcc/lease.go", "FindOverdueLease(a.now", "FindOverdueLease(a.now+time.Second/4"},
	}, "lease [0-9]+ expired"},
	{"expiring history early", []edit{
		{"mvcc/window.go", "a.now-a.marks[0].time >= a.policy.Retention", "a.now-a.marks[0].time >= a.policy.Retention/2"},
	}, "discarded within the retention"},
	{"keeping an id from a stale member list", []edit{
		{"bootstrap/agent.go", "stored.IsTentative || position.Index == 0", "stored.IsTentative && position.Index == 0"},
	}, "stopped as removed, but is a member"},
	{"founding again after the loss of a disk", []edit{
		{"bootstrap/report.go", "a.memberFile.update(a.report)", ""},
	}, "is in a second cluster"},
	{"attesting a disk without its log", []edit{
		{"consensus/outdated.go", "rejoin.UnknownVoterCount, true", "rejoin.UnknownVoterCount, false"}, ignoreOtherDirectories,
	}, "revision [0-9]+ changed"},
	{"attesting a disk without its log tail", []edit{
		{"wal/open.go", " || !active.hasEndMarker", ""},
	}, "revision [0-9]+ changed"},
	{"letting an empty disk vouch for an old copy", countEmptyDisksAsLosses, "revision [0-9]+ changed"},
	{"electing a copy of a single voter", []edit{
		{"consensus/outdated.go", "len(n.forgottenMembers) > 0", "len(n.forgottenMembers) > 0 && voterCount > 1"},
	}, "revision [0-9]+ changed|lead term"},
	{"continuing without a jump after a loss", []edit{
		{"consensus/rejoin/recovery.go", "if r.startsEpoch {", "if false {"},
	}, "revision [0-9]+ changed"},
}

// lossBugs must be caught by the seeds of runLoss.
var lossBugs = []plantedBug{
	{"withdrawing a published revision", []edit{
		{"mvcc/loss.go", "a.confirmRevision(revision)\n\treturn err", "_ = revision\n\treturn err"},
	}, "published revision [0-9]+ changed"},
	{"comparing the applied indexes of two epochs", []edit{
		{"replica/clusterview.go", "view.clearOtherEpochs(r.config.MemberID)", ""},
	}, "a lost member has returned"},
}

// scriptedBugs remove one rule of the protocol each. The name is that of the scenario that must fail.
var scriptedBugs = []plantedBug{
	{"SupersededEntriesOfSurvivorReuseNoRevision", []edit{
		{"mvcc/loss.go", "a.beginJump(revision, a.getConfirmedRevision())", "a.beginJump(revision, a.revision)"},
	}, "revision [0-9]+ changed"},
	{"SupersededEntriesAreInvisibleBeforeJump", []edit{
		{"consensus/apply.go", "batch.IsProvisional = o.state.isProvisional()", "batch.IsProvisional = false"},
	}, "revision [0-9]+ changed"},
	{"JumpKeepsRevisionThatLearnerHasPublished", []edit{{"consensus/tick.go", "n.announcePublication()", ""}}, "published revision [0-9]+ changed"},
	{"GivenUpEntriesCountAsNoCopy", []edit{
		{"consensus/intercept.go", " && n.isAcknowledgementGivenUp(response)", " && false"},
	}, "no majority has synced"},
	{"GivenUpSnapshotIsRefused", []edit{
		{"consensus/snapshot.go", "case n.mayBeGivenUp(fetched):", "case false:"},
	}, "without which the cluster has continued"},
	{"GivenUpAdditionBlocksNoRestart", []edit{
		{"bootstrap/memberfile.go", "current.compareTo(f.content.listVersion) < 0", "current.AppliedIndex < f.content.AppliedIndex"},
	}, "no progress"},
	{"StartWithoutStorageLosesNoWrite", []edit{{"consensus/storage.go", "config.IsStateDropped && ", ""}}, "put back the directory"},
	{"RebootedOriginalMachineCannotBeAttested", []edit{ignoreOtherDirectories}, "accepts the attestation"},
	{"RemovedVotersAndEmptyDiskCannotHideGrowth", countEmptyDisksAsLosses, "was elected and lacks"},
	{"GivenUpQuorumElectsNoLeader", []edit{
		{"consensus/epoch.go", "rejoin.GetEpoch(lastTerm) < epoch &&", "false &&"},
	}, "(lacks a committed write|stopped as removed|both lead term|serves its earlier state|without which the cluster)"},
	{"GivenUpRemovalStopsNoSurvivor", []edit{
		{"consensus/epoch.go", "if received.control.RemainingVoterIDs != nil {", "if false {"},
		{"consensus/removal.go", "if mayBeGivenUp || ", "if mayBeGivenUp && false || "},
	}, "stopped as removed"},
	{"WithoutSnapshotsDetectsRestoredFiles", []edit{
		{"wal/origin.go", "> ChangeTimeTolerance", "> time.Hour"},
	}, "was elected and lacks"},
	{"WithoutSnapshotsDetectsEarlierSnapshot", []edit{
		{"consensus/rejoin/simultaneous.go", "= 2 * time.Second", "= time.Hour"},
	}, "was elected and lacks"},
	{"DamagedLogCannotBeAttested", []edit{
		{"replica/lost_log.go", "state == nil {", "state == nil || r.hasLostLog.Load() {"}, ignoreIncarnations,
	}, "accepts the attestation"},
	{"RestartInsideLogStallLeadsNoTermTwice", []edit{sendVoteRequestsAtOnce}, "two processes of member"},
	{"VoteForUnsyncedLogElectsNoLaterProcess", []edit{sendVoteRequestsAtOnce}, "lacks a committed write"},
	{"TransferContinuesAfterLostElection", []edit{{"replica/membership.go", "current.Term == term ||", "current.Term >= term ||"}}, "until the transfer ends"},
	{"MemberWithoutDataCountsForNoChange", []edit{
		{"consensus/reconfigure.go", "!n.canAcknowledge(id)", "false"},
	}, "expected a refusal"},
	{"AbsenceIsRecordedDespiteRestarts", []edit{
		{"consensus/absence.go", "len(silences) > 0", "false"},
	}, "until the absent voters are recorded"},
	{"VotersThatAnswerFollowersAreNotAbsent", []edit{{"consensus/leader.go", "n.sendIndirectPings()", ""}}, "were recorded as absent"},
	{"AbsenceEndsWhenVoterAnswersFollowers", []edit{
		{"consensus/membership/policy.go", "m.hasReachableVoter(m.AbsentIDs, getLiveness)", "false"},
	}, "until the record is cleared"},
	{"VotersThatCannotReplaceRebootedOneAreAbsent", []edit{
		{"consensus/absence.go", "n.recovery.IsTrusted()", "true"},
	}, "until the absent voters are recorded"},
	{"VotersThatCannotReplaceRebootedOneAreAbsent", []edit{
		{"consensus/absence.go", " && !n.isDiskFull.Load()", ""},
	}, "until the absent voters are recorded"},
	{"VotersThatCannotReplaceRebootedOneAreAbsent", []edit{
		{"consensus/append.go", "log.RewriteEndMarker()", "error(nil)"},
	}, "until the absent voters are recorded"},
	{"NeededVoterFetchesSnapshotAfterDroppingStorage", []edit{{"consensus/node.go", "if hasFloor {", "if hasFloor && false {"}}, "no progress"},
	{"VoterWithDroppedStorageRefusesShorterLog", []edit{
		{"consensus/storage.go", "Position{Term: lastTerm, Index: lastIndex}", "Position{Term: 0 * lastTerm}"},
	}, "lacks a committed write"},
	{"AbsentVoterOfThreeCommitsNothing", []edit{
		{"consensus/membership/tracker.go", "> rule.getMaxAbsentCount()", "> max(1, rule.getMaxAbsentCount())"},
	}, "revision [0-9]+ changed"},
	{"StalledVotersAreRecordedAsAbsent", []edit{
		{"consensus/absence/monitor.go", " || m.GetLogStall(now, id) >= Timeout", ""},
	}, "until the absent voters are recorded"},
	{"StalledMajorityRecordsNoAbsence", []edit{
		{"consensus/reconfigure.go", "n.commitIndex == lead.absence.GetCommitIndex()", "false"},
	}, "no progress"},
	{"StalledLogReadDoesNotBlockLeader", []edit{readLogUnderMutex}, "read its log under the mutex"},
	{"StalledLogReadDoesNotBlockLeader", []edit{
		{"consensus/outlier/transfer.go", " || leader.ReadDuration >= timeout", ""},
	}, "no progress"},
	{"StalledLogReadDoesNotBlockReplay", []edit{readLogUnderMutex}, "read its log under the mutex"},
	{"WaitNamesStalledVoter", []edit{{"consensus/recovery.go", "n.getLogStall() > 0", "false"}}, "until the wait names"},
	{"StalledMemberCountsForNoChange", []edit{
		{"consensus/leader.go", " && n.leadership.absence.GetLogStall(n.now, id) == 0", ""},
	}, "expected a refusal"},
	{"StalledAbsentVoterYieldsToHealthyOne", []edit{
		{"consensus/membership/tracker.go", " || slices.Contains(t.excludedIDs, from)", ""},
	}, "no progress"},
	{"AbsentVotersNeverCountTogether", []edit{
		{"consensus/intercept.go", "n.excludeVoters(stalledIDs)", "n.excludeVoters(stalledIDs); n.quorums.ResetAdmissions(); stepDown = func() {}"},
	}, "both absent ones"},
	{"AbsentVoterThatCatchesUpKeepsItsLeader", []edit{
		{"consensus/absence/monitor.go", " && now-m.progress[voter.ID].advanceTime >= timeout", ""},
	}, "expected the leader of term"},
	{"ExcludedCandidateCountsNoFurtherAbsentVoter", []edit{
		{"consensus/election.go", "n.role != raft.StateFollower && !n.canCampaign()", "false"},
	}, "three absent ones"},
	{"ProbesRepeatNoEntryOnSlowLink", []edit{{"consensus/intercept.go", "request.Entries = nil", ""}}, "bytes were sent for a backlog"},
	{"LargeMessageOnSlowLinkKeepsLeader", []edit{
		{"consensus/intercept.go", " || n.now < n.leadership.transmissionExpiry", ""},
	}, "expected the leader of term"},
	{"RemovedMemberStopsAfterFurtherChanges", []edit{{"consensus/removal.go", "voterIDs = []uint64{n.id}", ""}}, "has not stopped"},
	{"RemovedNewMemberStopsWhileVoterIsDown", []edit{{"bootstrap/tentative.go", "majorityMargin > 0", "false"}}, "has not stopped"},
	{"ClockOfStoppedMemberMovesNoCommitTime", []edit{
		{"consensus/clocksync/tracker.go", "t.peers[id].isAheadOfLog || t.followers", "t.followers"},
	}, "has commit time"},
	{"SlowClockInBareMajorityBackdatesNoWrite", []edit{
		{"consensus/clocksync/tracker.go", "isWrong: isWrong", "isWrong: isWrong && false"},
	}, "(before its request|although all clocks are right)"},
	{"ElectionOutlastsSlowSyncs", []edit{{"consensus/append.go", "n.now + min(2*", "n.now + min(0*"}}, "until a leader is elected"},
	{"ElectionOutlastsSlowSyncsOfOneVoter", []edit{
		{"consensus/intercept.go", "n.election.RecordLateVote(n.now - n.appends.voteTime)", ""},
	}, "no leader is elected"},
	{"ElectionOutlastsSlowSyncsOfOneVoter", []edit{
		{"consensus/intercept.go", "n.vote != raft.None && isVotePending", "isVotePending && false"},
	}, "together with its vote"},
	{"AbsentVoterThatReceivesLargeEntryKeepsItsLeader", []edit{
		{"consensus/node.go", "n.recordAppendProgress(from)", ""},
	}, "expected the leader of term"},
	{"LeaseExpiresOnTimeWithSlowSyncs", []edit{{"consensus/leader.go", "n.canCountSlowCommit()", "false"}}, "lasted"},
	{"StalledCommitsExpireNoRenewedLease", []edit{
		{"consensus/leader.go", "lead.sequencer.PackUrgentEntry(n.appendExtraEntry)", "n.appendExtraEntry(nil)"},
	}, "expired in a stall"},
	{"StalledCommitsExpireNoRenewedLease", []edit{{"consensus/slowcommit.go", "urgentCount < maxWaitingUrgentCount && ", ""}}, "expired in a stall"},
	{"StalledCommitsExpireNoRenewedLease", []edit{{"consensus/slowcommit.go", "activeCount >= membership", "len(voterIDs) >= membership"}}, "expired in a stall"},
	{"StalledCommitsExpireNoRenewedLease", []edit{{"consensus/slowcommit.go", ">= request.Timeout", ">= 9*request.Timeout"}}, "expired in a stall"},
	{"DelayedReportsConfirmHashWhileTimeIsPaused", []edit{{"replica/machine.go", "if isPaused || ", "if isPaused && false || "}}, "does not serve"},
	{"SlowClockInBareMajorityMisleadsNoRestore", []edit{
		{"consensus/clocksync/choice.go", "min(maxWrongCount, ", "min(maxWrongCount*0, "},
	}, "expected a refusal"},
	{"FounderIsWipedBetweenTwoPolls", []edit{
		{"bootstrap/founding.go", "reply.TentativeID != cluster.ID", "false"},
	}, "is in a second cluster"},
	{"RemovedTentativeIDWaitsForSuccessor", []edit{
		{"bootstrap/tentative.go", "successor == nil && isRemoved", "false"},
	}, "stopped as removed, but is a member"},
	{"SuccessorNeedsNoNoticeOfRemoval", []edit{
		{"bootstrap/tentative.go", "if a.recordConfirmation() {", "if a.recordConfirmation() || true {"},
	}, "no progress"},
	{"NewVoterJoinsByPendingAddition", []edit{
		{"consensus/reconfigure.go", "n.quorums.ListPendingMembers(n.appends.durableLast.Index)", "nil"},
	}, "until the added voter has its id"},
	{"OnlyLearnerHoldsItsPromotion", []edit{
		{"consensus/rejoin/coverage.go", " && !answer.IsLearner", ""},
	}, "no progress"},
	{"LearnerIsNotCountedBeforeItKnowsOfPromotion", []edit{
		{"consensus/sequencer.go", "n.quorums.HasChangeAfter(n.commitIndex)", "false"},
	}, "revision [0-9]+ changed"},
	{"RecoveryCoversVotersBeforeRemoval", []edit{
		{"consensus/membership/quorum.go", "return remaining != 0 &&", "return removedCount == 0 && remaining != 0 &&"},
	}, "lacks a committed write"},
	{"RecoveryCoversVotersBeforePromotion", []edit{
		{"consensus/membership/quorum.go", "return remaining != 0 &&", "return removedCount != 0 && remaining != 0 &&"},
	}, "lacks a committed write"},
	{"NewVoterLearnsOfPromotionWithoutLeader", []edit{
		{"consensus/removal.go", "len(n.applied.Membership.PreviousVoterIDs) > 0", "false"},
	}, "no progress"},
	{"FenceIsAboveUnreportedCampaign", []edit{
		{"consensus/rejoin/recovery.go", "maxTerm+2", "maxTerm+1"}, ignoreIncarnations,
	}, "both lead term"},
	{"PreVotesBoundUnreportedCampaign", []edit{
		{"consensus/intercept.go", "request.GetTerm() > n.term+1", "false"}, ignoreIncarnations,
	}, "lacks a committed write"},
	{"BarrierEndsTermOfDeposedLeader", []edit{
		{"consensus/rejoin/recovery.go", "MinTerm: answer.Barrier.Term, ", ""},
	}, "stale answer"},
	{"ReportsOfSuccessiveLossesDoNotCover", []edit{
		{"consensus/recovery.go", "ProcessID: n.proposerID,", ""}, ignoreIncarnations,
	}, "lacks a committed write"},
	{"SnapshotEndsTermOfDeposedLeader", []edit{
		{"consensus/apply.go", "state.MinTerm = max(state.MinTerm, n.term)", ""},
	}, "with a snapshot of term"},
	{"SoleVoterReadsRightAfterRestart", []edit{
		{"consensus/readindex/queue.go", " || q.applied.Term < pending.required.Term", ""},
	}, "stale answer"},
	{"ReturningMemberServesWhenLagStopsShrinking", []edit{
		{"replica/startup.go", "if lag <= maxServingLag ||", "if true ||"},
	}, "serves after 0 read barriers"},
	{"OnlyLongSnapshotTransferIsRepeatedOnce", []edit{
		{"replica/fetch.go", ">= minRefetchAge", ">= minRefetchAge && false"},
	}, "until a snapshot transfer starts"},
	{"ReturnToOriginalMachine", []edit{ignoreIncarnations}, "lacks a committed write"},
	{"ReturnToOriginalMachineAfterFence", []edit{
		{"consensus/append.go", "if work.incarnations != nil {\n\t\tif err", "if false {\n\t\tif err"},
	}, "(both lead term|lacks a committed write)"},
	{"RecreatedFilesOfSingleVoterWait", []edit{
		{"replica/replica.go", "options.MustExist && r.config.IsReachable", "false"},
	}, "lacks a committed write"},
	{"ProbeOfErasedFollowerCarriesOneEntry", []edit{
		{"consensus/storage.go", "MaxSizePerMsg:             0", "MaxSizePerMsg: 1 << 16"},
	}, "a probe of member [0-9]+ has"},
	{"BacklogShrinksAfterPause", []edit{
		{"consensus/catchup/stream.go", "max(1, previousCount-s.inflights.Count())", "min(1, previousCount+1)"},
	}, "after its pause"},
	{"SlowInstallationNeedsOneSnapshot", []edit{{"consensus/checkpoint.go", "n.announceInstallation()", ""}}, "snapshots were transferred"},
	{"LaggingFollowerReceivesItsBacklogInBursts", []edit{
		{"consensus/leader.go", "else if n.isBacklogLarge(index)", "else if false"},
	}, "messages at once"},
	{"LaggingFollowerReceivesFewLargeEntriesInBursts", []edit{
		{"consensus/leader.go", " || index < n.config.Log.GetRetentionIndex(maxRaftBacklogBytes)", ""},
	}, "messages at once"},
	{"LaggingLeaderTransfersToCurrentVoter", []edit{
		{"replica/lag.go", ">= maxSuccessorLag", ">= maxLag"},
	}, "expected the leader of term"},
	{"VotersThatAllLagKeepTheirLeader", []edit{
		{"replica/lag.go", "hasSuccessor := false", "hasSuccessor := true"},
	}, "finds no successor"},
	{"FailedTransferIsRepeatedAfterDelay", []edit{
		{"consensus/outlier/transfer.go", " || leader.Now < state.retryTime", ""},
	}, "the last transfer attempt"},
	{"BareMajorityKeepsLeaderWhileFollowerStalls", []edit{
		{"consensus/election/detector.go", " || isBareMajority", " || isBareMajority && false"},
	}, "expected the leader of term"},
	{"OverloadExtendsTimeouts", []edit{
		{"consensus/election/detector.go", "now < d.lateMessageExpiry", "false"},
	}, "expected the leader of term"},
	{"FailoverAfterLateMessages", []edit{
		{"consensus/election/detector.go", "d.isStarved(now) && ", ""},
	}, "a write stalled"},
	{"SideWritesSurvivePowerLoss", []edit{
		{"consensus/side.go", "write.isDurable = isDurable", "for _, earlier := range side.released { earlier.isDurable = isDurable }"},
	}, "lost acknowledged entries"},
	{"SideWritesSurvivePowerLoss", []edit{{"wal/side.go", "side.lastIndex <= syncedIndex", "true"}}, "lost acknowledged entries"},
	{"KillNeedsNoSideFile", []edit{
		{"consensus/append.go", "n.checkCaughtUp()", "n.checkCaughtUp(); queue.side.released = queue.pending.sideWrites; n.acknowledgeSideWrites()"},
	}, "lost acknowledged entries"},
	{"SideWritesSurviveFailedSync", []edit{
		{"wal/side.go", "case err != nil:", "case err != nil && false:"},
	}, "lost acknowledged entries"},
	{"SlowLeaderIsReplaced", []edit{{"consensus/outlier.go", "n.takeOverLeadership()", ""}}, "still leads"},
	{"SheddingLeavesServingMajority", []edit{
		{"consensus/outlier/judge.go", " && canShed", ""},
	}, "shed their clients"},
	{"PauseOfAllMembersKeepsLeader", []edit{
		{"consensus/election/detector.go", "d.contactTime = min(now, d.contactTime+delay)", ""},
	}, "expected the leader of term"},
}

func TestPlantedBugsMatchSource(t *testing.T) {
	for _, bug := range slices.Concat(randomlyCaughtBugs, lossBugs, scriptedBugs) {
		t.Run(bug.name, func(t *testing.T) { writeOverlay(t, bug.edits) })
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	if !*plantsBugs {
		t.Skip("needs -planted-bugs")
	}
	for _, bug := range randomlyCaughtBugs {
		t.Run(bug.name, func(t *testing.T) { requireCaught(t, bug, "TestSeeds") })
	}
	for _, bug := range lossBugs {
		t.Run(bug.name, func(t *testing.T) {
			requireCaught(t, bug, "TestSeeds", fmt.Sprint("-seed=", lossSeedInterval-1), fmt.Sprint("-seed-step=", lossSeedInterval), "-seeds=150")
		})
	}
	t.Run("scenario control", requireIgnoredIncarnationsPass)
	for _, bug := range scriptedBugs {
		t.Run("scenario "+bug.name, func(t *testing.T) {
			t.Parallel() // A scenario uses one processor.
			requireCaught(t, bug, "TestScenario"+bug.name)
		})
	}
}

// requireIgnoredIncarnationsPass is the control of the bugs that need that edit beside their own.
func requireIgnoredIncarnationsPass(t *testing.T) {
	t.Parallel()
	var names []string
	for _, bug := range scriptedBugs {
		if len(bug.edits) > 1 && slices.Contains(bug.edits, ignoreIncarnations) {
			names = append(names, "TestScenario"+bug.name)
		}
	}
	output, err := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", writeOverlay(t, []edit{ignoreIncarnations}),
		"-v", "-run", strings.Join(names, "|"), ".").CombinedOutput()
	require.NoError(t, err, "%.4000s", output)
	for _, name := range names {
		require.Contains(t, string(output), "--- PASS: "+name)
	}
}

func requireCaught(t *testing.T, bug plantedBug, testName string, flags ...string) {
	command := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-timeout=5m", "-overlay", writeOverlay(t, bug.edits), "-run", testName, ".",
		"-seeds", "3000", "-failure-pattern", bug.expectedViolation, "-max-failures", "1")
	command.Args = append(command.Args, flags...)
	output, err := command.CombinedOutput()
	violation := regexp.MustCompile("-seed .*" + bug.expectedViolation + ".*").Find(output)
	require.True(t, err != nil && violation != nil, "the simulation did not report %q:\n%.4000s", bug.expectedViolation, output)
	t.Logf("%.200s", violation)
}

func writeOverlay(t *testing.T, edits []edit) (overlayPath string) {
	var converted []plantedbug.Edit
	for _, change := range edits {
		converted = append(converted, plantedbug.Edit{
			Path: filepath.Join("..", change.path), Original: change.original, Replacement: change.replacement,
		})
	}
	return plantedbug.WriteOverlay(t, converted...)
}
