package consensus

import (
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/consensus/catchup"
	"github.com/voskar-cloud/revstore/internal/consensus/election"
	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
)

// This file holds every interception of Raft: each function that drops, edits or forges one of its messages, with the
// invariant that it establishes or must preserve. No other file calls RawNode.Step. Dropping a message is always safe,
// because Raft tolerates a lossy network, and so is delaying one, as pull.go does.

// handleRaftMessage passes a peer's message to Raft, unless one of the checks below drops it.
//
// Invariants: a member without a rejoin floor takes no part in Raft. Only a member that may campaign obeys
// MsgTimeoutNow. Peers cannot inject local messages or proposals that bypass the sequencer.
func (n *Node) handleRaftMessage(from uint64, raftMessage *raftpb.Message) {
	if raftMessage.GetFrom() != from || raftMessage.GetTo() != n.id || n.recovery.IsProbing() {
		return
	}
	messageType := raftMessage.GetType()
	isFromLeader := messageType == raftpb.MsgApp || messageType == raftpb.MsgHeartbeat || messageType == raftpb.MsgSnap
	if isFromLeader && raftMessage.GetTerm() >= n.term {
		n.detector.RecordContact(n.now, raftMessage.GetTerm())
		if raftMessage.GetTerm() != n.applied.Term && !n.checkCommittedPrefix(raftMessage) {
			return
		}
	}
	isAdmitted := false
	switch messageType {
	case raftpb.MsgApp:
		isAdmitted = !n.tryQueueAppend(raftMessage)
	case raftpb.MsgReadIndexResp:
		isAdmitted = true
	case raftpb.MsgHeartbeat:
		if stall := n.getLogStall(); stall > 0 {
			n.sendControl(from, control{LogStall: stall})
		}
		isAdmitted = n.checkHeartbeat(raftMessage)
	case raftpb.MsgSnap:
		n.handleSnapshotRequest(raftMessage)
	case raftpb.MsgPreVote, raftpb.MsgVote:
		isAdmitted = n.checkVoteRequest(raftMessage) && !n.contestPreVote(raftMessage)
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		isAdmitted = n.checkVoteResponse(raftMessage)
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		n.timeAcknowledgement(raftMessage)
		isAdmitted = n.checkFollowerResponse(raftMessage)
	case raftpb.MsgTimeoutNow:
		isAdmitted = n.canCampaign()
	case raftpb.MsgReadIndex:
		// Raft would forward the request, and two members with stale leaders would pass it back and forth.
		isAdmitted = n.leadership != nil
	}
	if isAdmitted {
		n.stepRaft(raftMessage)
	}
}

// handleQueuedAppend passes an append to Raft that has waited for its entries, or for those of an earlier one.
//
// Invariant: the append is one that the leader could have sent, because logs that share its last entry share the others,
// and it passes the checks of one that the network has delayed.
func (n *Node) handleQueuedAppend(request *raftpb.Message) {
	request.Context = nil
	if n.mergeIncarnations(request.GetFrom(), getIncarnations(request)) &&
		(request.GetTerm() == n.applied.Term || n.checkCommittedPrefix(request)) {
		n.stepRaft(request)
	}
}

// stepRaft passes a message to Raft. Unless the message is routine traffic of the current leader or its followers,
// it also updates the mirror of Raft's state, on which the checks of the next message depend.
func (n *Node) stepRaft(raftMessage *raftpb.Message) {
	err := n.raft.Step(raftMessage)
	if err != nil {
		n.logger.Debug("Raft ignored a message", "type", raftMessage.GetType(), "error", err)
	}
	if raftMessage.GetTerm() != n.term || n.leaderID == raft.None {
		n.drainReady()
	}
}

// checkCommittedPrefix stops the Node, and returns false, if a leader's message contradicts an entry that is committed
// here. Raft would acknowledge the commit index without a comparison.
//
// Invariant: a member that holds entries which the cluster has given up neither follows its leader nor loses them.
func (n *Node) checkCommittedPrefix(request *raftpb.Message) bool {
	positions := []logentry.Position{{Term: request.GetLogTerm(), Index: request.GetIndex()}}
	for _, entry := range request.GetEntries() {
		positions = append(positions, logentry.GetPosition(entry))
	}
	n.drainReady()
	for _, position := range positions {
		term, err := n.config.Log.Term(position.Index)
		if err == nil && position.Index <= n.getStableCommitIndex() && term != position.Term ||
			position.Index <= n.applied.Index && position.Term > n.applied.Term {
			n.fail(fmt.Errorf("the leader's entry %d has term %d: %w", position.Index, position.Term, ErrLogAbandoned))
			return false
		}
	}
	return true
}

// checkHeartbeat reports whether Raft may see a heartbeat. Its commit index rests on this member's earlier
// acknowledgements, which a rolled-back log no longer backs.
//
// Invariant: a heartbeat commits entries only in a trusted log.
func (n *Node) checkHeartbeat(heartbeat *raftpb.Message) bool {
	if !n.recovery.IsTrusted() {
		heartbeat.Commit = nil
		return true
	}
	n.drainReady()
	if heartbeat.GetTerm() >= n.term && heartbeat.GetCommit() > n.lastIndex {
		n.fail(fmt.Errorf("heartbeat has commit index %d, last log index is %d: %w",
			heartbeat.GetCommit(), n.lastIndex, ErrLogRolledBack))
		return false
	}
	return true
}

// checkVoteRequest reports whether Raft may consider a request for a vote or a pre-vote.
//
// Invariants: a pre-vote for term T is granted only from term T-1, so no campaign is more than one term ahead of a
// quorum. No vote goes to a log below the rejoin floor, or before a committed epoch.
func (n *Node) checkVoteRequest(request *raftpb.Message) bool {
	isVotePending := !n.isVoteDurable() || n.election.IsVotePending(n.now)
	if request.GetType() == raftpb.MsgPreVote && n.vote != raft.None && isVotePending {
		// The grant would start a campaign against the one that the vote completes.
		return false
	}
	if request.GetType() == raftpb.MsgPreVote && request.GetTerm() > n.term+1 {
		n.drainReady()
		if n.leaderID != raft.None {
			return false
		}
		n.raiseTerm(request.GetTerm() - 1)
	}
	candidateLast := logentry.Position{Term: request.GetLogTerm(), Index: request.GetIndex()}
	return !n.lacksCommittedEpoch(candidateLast.Term, request.GetTerm()) && n.recovery.CanVoteFor(candidateLast)
}

// contestPreVote reports whether it has answered a concurrent pre-candidate with this member's own request. If each granted
// the other's, both would become candidates and split the votes. Between equal logs, the lower id has precedence. Its
// request is repeated because the receiver may have ignored the first one for a leader that it has lost since.
//
// Invariant: the forged request equals that of the current campaign.
func (n *Node) contestPreVote(request *raftpb.Message) bool {
	last := n.appends.durableLast
	isTie := n.role == raft.StatePreCandidate && request.GetType() == raftpb.MsgPreVote && request.GetTerm() == n.term+1 &&
		request.GetLogTerm() == last.Term && request.GetIndex() == last.Index
	if !isTie || !n.election.HasPrecedence(n.now, request.GetFrom()) || !n.canCampaign() {
		return false
	}
	request = proto.CloneOf(request)
	request.From, request.To = request.To, request.From
	n.sendRaft(request)
	return true
}

// checkVoteResponse reports whether Raft may count a vote or a pre-vote.
//
// Invariant: a campaign counts only its own grants, and only from a quorum of membership.QuorumRule. It counts
// none after it has learned of a new incarnation, because an earlier grant can be from the superseded one.
func (n *Node) checkVoteResponse(response *raftpb.Message) bool {
	if response.GetReject() {
		return true
	}
	if response.GetType() == raftpb.MsgPreVoteResp {
		// Raft would also count a delayed grant from the previous campaign.
		return n.role == raft.StatePreCandidate && response.GetTerm() == n.term+1 && n.quorums.AdmitResponse(response.GetFrom())
	}
	if n.role == raft.StatePreCandidate && response.GetTerm() == n.term {
		n.election.RecordLateVote(n.now - n.appends.voteTime)
	}
	isCurrent := response.GetTerm() == n.term && n.incarnations.changeTerm < n.term
	return n.role == raft.StateCandidate && isCurrent && n.quorums.AdmitResponse(response.GetFrom())
}

// checkFollowerResponse reports whether Raft may see a response to an append or a heartbeat.
//
// Invariant: entries are committed, and reads confirmed, only by a quorum of membership.QuorumRule. A match index is
// that of an entry which the follower shares with this leader.
func (n *Node) checkFollowerResponse(response *raftpb.Message) bool {
	if n.leadership == nil || response.GetTerm() != n.term {
		return true
	}
	id := response.GetFrom()
	n.leadership.followers.RecordResponse(id, n.now)
	n.takeHeartbeatTime(response)
	if response.GetReject() {
		delete(n.leadership.catchUps, id)
		// Raft never lowers a match index within a term, so a follower that lost entries must jump past it.
		matchIndex := n.getProgress(id).Match
		if response.GetIndex() <= matchIndex {
			delete(n.leadership.acknowledgingIDs, id)
			n.requestSnapshotFetch(id, matchIndex)
			// Raft would repeat the rejected append at once, in a loop that lasts as long as the transfer.
			return false
		}
		if n.getProgress(id).State == tracker.StateReplicate {
			// Each loss makes Raft send all later entries again. After a dropped rejection, a heartbeat causes another.
			if n.now < n.leadership.resendTimes[id] {
				return false
			}
			n.leadership.resendTimes[id] = n.now + n.config.HeartbeatInterval
		}
	}
	isAcknowledgement := response.GetType() == raftpb.MsgAppResp && !response.GetReject()
	if isAcknowledgement && n.isAcknowledgementGivenUp(response) {
		// checkCommittedPrefix stops the follower.
		n.sendForgedAppend(id, min(response.GetIndex(), n.appends.durableLast.Index), nil)
		return false
	}
	if isAcknowledgement {
		n.leadership.absence.ClearLogStall(id)
	}
	if isAcknowledgement && !n.leadership.acknowledgingIDs[id] && response.GetIndex() >= max(1, n.getProgress(id).Match) {
		n.leadership.acknowledgingIDs[id] = true
	}
	return n.quorums.AdmitResponse(id) && (!isAcknowledgement || !n.divertAcknowledgement(id, response.GetIndex()))
}

// addHeartbeatTime appends the wall time and the log's time to a heartbeat's context, which every follower copies into
// its response.
//
// Invariant: takeHeartbeatTime restores the context, so Raft confirms reads by exactly what it sent.
func (n *Node) addHeartbeatTime(heartbeat *raftpb.Message) {
	heartbeat.Context = binary.LittleEndian.AppendUint64(slices.Clip(heartbeat.GetContext()), uint64(n.config.Clock.ReadWall().UnixNano()))
	heartbeat.Context = binary.LittleEndian.AppendUint64(heartbeat.Context, uint64(n.applied.MaxUnixNanos))
}

func (n *Node) takeHeartbeatTime(response *raftpb.Message) {
	timeOffset := len(response.GetContext()) - heartbeatTimeBytes
	if response.GetType() == raftpb.MsgHeartbeatResp && timeOffset >= 0 {
		times := response.GetContext()[timeOffset:]
		sendTime, logTime := int64(binary.LittleEndian.Uint64(times)), int64(binary.LittleEndian.Uint64(times[8:]))
		n.clocks.RecordRoundTrip(n.readClocks(), response.GetFrom(), sendTime, logTime)
		response.Context = response.GetContext()[:timeOffset]
	}
}

// divertAcknowledgement reports whether it has passed a lagging follower's acknowledgement to a catchup.Stream.
//
// Invariant: only an index below the commit index is withheld from Raft, so no commit waits for it.
func (n *Node) divertAcknowledgement(id, index uint64) bool {
	streams := n.leadership.catchUps
	if n.tryFinishCatchUp(id, index) {
		return false
	}
	if streams[id] == nil {
		progress, sentIndex := n.getProgress(id), index
		if progress.State == tracker.StateReplicate {
			sentIndex = progress.Next - 1
		}
		if index < progress.Match || !n.isBacklogLarge(sentIndex) {
			return false
		}
		// This makes Raft send only probes.
		n.raft.ReportUnreachable(id)
		streams[id] = catchup.NewStream(sentIndex, tracker.NewInflights(maxInflightMessages, maxInflightBytes), n.config.ElectionTimeout)
	}
	if !streams[id].SendsReferences() && n.shouldStartReferences(id, index) {
		streams[id].StartReferences(tracker.NewInflights(maxInflightMessages, n.getReferenceWindowBytes()))
	}
	messageCount := 0
	streams[id].HandleAcknowledgement(n.now, index, func(previousIndex uint64) (uint64, uint64) {
		if streams[id].SendsReferences() {
			return n.sendReference(id, previousIndex)
		}
		messageCount++
		return n.sendCommittedEntries(id, previousIndex, messageCount > maxInlineAppendCount)
	})
	return true
}

// sendCommittedEntries is the catchup.SendFunc of follower id. If isDeferred, stepLogRead sends the append.
//
// Invariant: the forged append is one that Raft could have sent. It carries only entries up to
// getStableCommitIndex, at which the log on disk equals Raft's.
func (n *Node) sendCommittedEntries(id, previousIndex uint64, isDeferred bool) (lastIndex, sizeBytes uint64) {
	entries, uncachedBytes, err := n.config.Log.GetCachedEntries(previousIndex+1, n.getStableCommitIndex()+1, maxCatchUpMessageBytes)
	if err != nil || len(entries) == 0 {
		return 0, 0
	}
	lead := n.leadership
	queued := unreadAppend{followerID: id, previousIndex: previousIndex, lastIndex: previousIndex + uint64(len(entries))}
	if uncachedBytes == 0 && !isDeferred && !lead.hasUnreadAppend(id) {
		n.sendForgedAppend(id, previousIndex, entries)
	} else if !slices.Contains(lead.unreadAppends, queued) {
		lead.unreadAppends = append(lead.unreadAppends, queued)
		n.logReadSignal.notify()
	}
	return queued.lastIndex, uncachedBytes + uint64(proto.Size(&raftpb.Message{Entries: entries}))
}

// sendReference is sendCommittedEntries for a follower that pulls the entries itself.
func (n *Node) sendReference(id, previousIndex uint64) (lastIndex, sizeBytes uint64) {
	maxBytes := uint64(n.config.LargeBacklogBytes / referenceDivisor)
	entries, uncachedBytes, err := n.config.Log.GetCachedEntries(previousIndex+1, n.getStableCommitIndex()+1, maxBytes)
	last := logentry.Position{Index: previousIndex + uint64(len(entries))}
	request := n.forgeAppend(id, previousIndex)
	if err != nil || len(entries) == 0 || request == nil {
		return 0, 0
	}
	last.Term, _ = n.config.Log.Term(last.Index) // After a concurrent truncation, no member finds this position.
	request.Context = encodeReference(last)
	n.sendRaft(request)
	n.metrics.catchUpEntries.Add(float64(len(entries)))
	return last.Index, uncachedBytes + uint64(proto.Size(&raftpb.Message{Entries: entries}))
}

// sendForgedAppend sends entries that sendCommittedEntries has selected in this term.
func (n *Node) sendForgedAppend(id, previousIndex uint64, entries []*raftpb.Entry) {
	if request := n.forgeAppend(id, previousIndex); request != nil {
		request.Entries = entries
		n.sendRaft(request)
		n.metrics.catchUpEntries.Add(float64(len(entries)))
	}
}

// forgeAppend returns an append without entries, or nil if the log no longer reaches previousIndex.
func (n *Node) forgeAppend(id, previousIndex uint64) *raftpb.Message {
	previousTerm, err := n.config.Log.Term(previousIndex)
	if err != nil {
		return nil
	}
	return &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: &n.id, To: &id, Term: new(n.term),
		Index: &previousIndex, LogTerm: &previousTerm, Commit: new(n.commitIndex),
	}
}

// routeMessages distributes the messages of a Ready. It drops MsgSnap, for which tickLeader calls requestSnapshotFetch,
// the appends that a finished catchup.Stream has in flight, and those that follow one which the network has refused,
// because the follower would reject them.
//
// Invariants: after a refused append Raft probes that follower, so it sends the dropped entries again. A vote request
// waits until its term and log position are durable: a grant names only the term, so a restarted candidate that had
// lost either would count it for another campaign.
func (n *Node) routeMessages(raftMessages []*raftpb.Message, mustSync bool) {
	var unreachableIDs []uint64
	var voteRequests []*raftpb.Message
	for _, raftMessage := range raftMessages {
		switch raftMessage.GetType() {
		case raftpb.MsgStorageAppend:
			n.queueAppend(raftMessage.GetEntries(), raftMessage.GetResponses(), mustSync)
		case raftpb.MsgStorageApply:
			n.queueApply(raftMessage.GetEntries(), raftMessage.GetResponses())
		case raftpb.MsgApp:
			if n.isStreamedAppend(raftMessage) {
				continue
			}
			n.removeProbeEntries(raftMessage)
			if slices.Contains(unreachableIDs, raftMessage.GetTo()) {
				n.metrics.droppedAppends.Inc()
			} else if !n.sendRaft(raftMessage) {
				unreachableIDs = append(unreachableIDs, raftMessage.GetTo())
			}
		case raftpb.MsgHeartbeat:
			n.addHeartbeatTime(raftMessage)
			n.sendRaft(raftMessage)
		case raftpb.MsgVote:
			voteRequests = append(voteRequests, raftMessage)
		case raftpb.MsgSnap:
		default:
			n.sendRaft(raftMessage)
		}
	}
	if n.leadership != nil {
		clear(n.leadership.streamedIndexes)
	}
	n.queueAppend(nil, voteRequests, false)
}

// removeProbeEntries empties a probe whose entry is large, is a placeholder, or is sent by a catchup.Stream. Raft repeats
// a probe after every heartbeat response, and the copies would saturate a slow link.
//
// Invariant: Raft also sends empty probes itself, and continues after the index that the follower acknowledges.
func (n *Node) removeProbeEntries(request *raftpb.Message) {
	if slices.ContainsFunc(request.GetEntries(), isPlaceholder) {
		request.Entries = request.GetEntries()[:0]
	}
	if n.leadership == nil || len(request.GetEntries()) == 0 {
		return
	}
	if n.leadership.catchUps[request.GetTo()] == nil && len(request.GetEntries()[0].GetData()) <= maxCatchUpMessageBytes {
		return
	}
	if progress := n.getProgress(request.GetTo()); progress.State == tracker.StateProbe && progress.Next == request.GetIndex()+1 {
		request.Entries = nil
	}
}

// requestSnapshotFetch asks a follower to obtain the state at or after minIndex.
//
// Invariant: the forged MsgSnap names a position in this leader's log.
func (n *Node) requestSnapshotFetch(id, minIndex uint64) {
	firstIndex, _ := n.config.Log.FirstIndex()
	index := max(minIndex, firstIndex-1)
	logTerm, err := n.config.Log.Term(index)
	if err != nil {
		// The log changed meanwhile. The request is repeated with every heartbeat.
		return
	}
	n.sendRaft(&raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: &n.id, To: &id, Term: new(n.term), Index: &index, LogTerm: &logTerm,
		RejectHint: new(n.applied.Membership.Index),
	})
}

// handleSnapshotRequest starts a fetch, or turns the request into an append if the log already has its position.
//
// Invariant: Raft never sees a snapshot, and checks the append like any other.
func (n *Node) handleSnapshotRequest(request *raftpb.Message) {
	n.drainReady()
	if request.GetTerm() < n.term {
		return
	}
	position := logentry.Position{Term: request.GetLogTerm(), Index: request.GetIndex()}
	if n.commitIndex >= position.Index || n.hasEntry(position) {
		// As an empty append, the request makes Raft acknowledge the position.
		request.Type = raftpb.MsgApp.Enum()
		n.stepRaft(request)
		return
	}
	if n.fetch.minIndex == 0 {
		n.logger.Info("fetching a snapshot", "minIndex", request.GetIndex(), "commitIndex", n.commitIndex)
	}
	// RejectHint is the index of the leader's membership. After a restart from an older snapshot, the voters that it
	// lists could form a quorum of members that have all lost their data.
	n.fetch.minIndex = max(request.GetIndex(), request.GetRejectHint())
	n.fetch.requestTerm = max(n.fetch.requestTerm, request.GetTerm())
}

// deliverResponses delivers messages that waited for the log to be durable.
func (n *Node) deliverResponses(responses []*raftpb.Message) {
	for index, response := range responses {
		switch {
		case response.GetTo() == n.id:
			// The only error is a response from this member after its removal.
			_ = n.raft.Step(response)
		case response.GetType() == raftpb.MsgVote && (n.role != raft.StateCandidate || response.GetTerm() != n.term):
			// The campaign ended during the sync.
		case !n.isRedundantAcknowledgement(response, responses[index+1:]):
			n.sendRaft(response)
		}
	}
}

func isAcknowledgement(m *raftpb.Message) bool {
	return m.GetType() == raftpb.MsgAppResp && !m.GetReject()
}

// isRedundantAcknowledgement reports whether response tells the leader nothing that a later or a just-sent
// acknowledgement does not. Raft acknowledges every message, including those that only advance the commit index.
//
// Invariant: the highest acknowledgement is always sent, and is repeated if the leader asks again a tick later.
func (n *Node) isRedundantAcknowledgement(response *raftpb.Message, later []*raftpb.Message) bool {
	if !isAcknowledgement(response) || response.GetIndex() == 0 {
		return false
	}
	position := logentry.Position{Term: response.GetTerm(), Index: response.GetIndex()}
	queue := &n.appends
	if position == queue.lastAcknowledged && n.now-queue.lastAcknowledgedTime < TickInterval {
		return true
	}
	if slices.ContainsFunc(later, func(m *raftpb.Message) bool {
		return isAcknowledgement(m) && m.GetTerm() == position.Term && m.GetIndex() > position.Index
	}) {
		return true
	}
	queue.lastAcknowledged, queue.lastAcknowledgedTime = position, n.now
	return false
}

// queueCommittedUnstableEntries queues entries that a majority has made durable before this member has. Raft would
// hold them back, which adds the slowest disk's latency to the clients of its member.
//
// Invariant: only committed entries are applied, in order, and a configuration change only once Raft delivers it.
func (n *Node) queueCommittedUnstableEntries() {
	queue := &n.applies
	count := 0
	for _, entry := range queue.unstable {
		if entry.GetIndex() > queue.queuedIndex {
			if entry.GetIndex() > min(n.commitIndex, queue.queuedIndex+1) || queue.sizeBytes > maxApplyQueueBytes ||
				entry.GetType() != raftpb.EntryNormal {
				break
			}
			n.queueApply(queue.unstable[count:count+1], nil)
		}
		count++
	}
	queue.unstable = slices.Delete(queue.unstable, 0, count)
}

// raiseTerm makes this member a follower without a leader in term, if that is above its own.
//
// Invariant: the forged message has the effect of any message of a higher term, and grants nothing.
func (n *Node) raiseTerm(term uint64) {
	if term > n.term {
		n.stepRaft(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: &term})
	}
}

// suspectLeader makes a follower forget its leader, so that it grants pre-votes.
//
// Invariant: no read relies on a leader lease, which this would break.
func (n *Node) suspectLeader() {
	n.stepRaft(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum()})
}

// takeOverLeadership campaigns without a pre-vote, which the followers of a running leader would refuse. A transfer
// would wait behind the entries on a full link.
//
// Invariant: the forged message is one that the leader of this term could have sent at any time.
func (n *Node) takeOverLeadership() {
	if n.canCampaign() {
		n.election.PostponeCampaign(n.now)
		n.stepRaft(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(n.leaderID), To: &n.id, Term: new(n.term)})
		n.drainReady()
	}
}

// sendHeartbeats makes the leader step down instead if it has lost its quorum, or counts a stalled absent voter. Raft's own
// check takes between one and two election timeouts, which is too long for a failure and too short for an overload.
//
// Invariant: only the time of stepping down changes, on which safety does not depend.
func (n *Node) sendHeartbeats() {
	stepLocalMessage := func(messageType raftpb.MessageType) {
		// Raft accepts a local message only from a local sender. It never refuses these.
		_ = n.raft.Step(&raftpb.Message{Type: &messageType, From: new(raft.LocalAppendThread)})
	}
	state := n.detector.CheckQuorum(n.now, n.term, n.leadership.followers, n.applied.Membership.ListVoterIDs())
	stepDown := func() {
		// The first check marks every follower as inactive.
		stepLocalMessage(raftpb.MsgCheckQuorum)
		stepLocalMessage(raftpb.MsgCheckQuorum)
	}
	switch stalledIDs := n.listStalledAbsentVoters(); {
	case state == election.QuorumLost:
		n.logger.Warn("stepping down: no majority answers", "term", n.term)
		stepDown()
	case len(stalledIDs) > 0:
		n.logger.Warn("stepping down: a returning voter acknowledges nothing, and another can count instead",
			"stalled", n.applied.Membership.FormatMembers(stalledIDs), "term", n.term)
		n.excludeVoters(stalledIDs)
		n.broadcastControl(control{StalledIDs: stalledIDs})
		stepDown()
	case (state == election.QuorumLate || n.now < n.leadership.transmissionExpiry) && n.raft.BasicStatus().LeadTransferee == raft.None:
		stepLocalMessage(raftpb.MsgBeat)
	default:
		// Raft's ticks also end a leadership transfer that has failed.
		n.raft.Tick()
	}
}

// handleCommitted advances the commit index of a member that has no leader to learn it from.
//
// Invariant: the sender has applied position and the local log holds it, so the forged append commits only committed
// entries. Their acknowledgement completes no quorum, so even a member without a rejoin floor may send it.
// The term may stay below that of the commit: a quorum has left this term, so its leader can commit no conflicting entry.
func (n *Node) handleCommitted(from uint64, position logentry.Position) {
	n.drainReady()
	if n.leaderID != raft.None || position.Index <= n.commitIndex || !n.hasEntry(position) {
		return
	}
	// Raft takes a commit index only from a leader. The acknowledgement is true, should the sender lead by then.
	_ = n.raft.Step(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: &from, Term: new(n.term),
		Index: &position.Index, LogTerm: &position.Term, Commit: &position.Index,
	})
	n.suspectLeader()
}
