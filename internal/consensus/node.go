package consensus

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/raft/v3"

	"github.com/voskar-cloud/revstore/internal/consensus/absence"
	"github.com/voskar-cloud/revstore/internal/consensus/catchup"
	"github.com/voskar-cloud/revstore/internal/consensus/clocksync"
	"github.com/voskar-cloud/revstore/internal/consensus/election"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
	"github.com/voskar-cloud/revstore/internal/consensus/outlier"
	"github.com/voskar-cloud/revstore/internal/consensus/overlap"
	"github.com/voskar-cloud/revstore/internal/consensus/proposal"
	"github.com/voskar-cloud/revstore/internal/consensus/readindex"
	"github.com/voskar-cloud/revstore/internal/consensus/rejoin"
)

// Node is one member's instance of the consensus protocol.
type Node struct {
	id      uint64
	config  Config
	logger  *slog.Logger
	metrics *metrics
	status  atomic.Pointer[Status]
	// isIdleTimePaused is set by PauseIdleTime.
	isIdleTimePaused atomic.Bool
	// countsSlowCommits is set by SetCountsSlowCommits.
	countsSlowCommits atomic.Bool
	// isDiskFull is set by SetDiskFull.
	isDiskFull atomic.Bool
	// These are set by SetCanJump and RecordShedCall.
	canJump, hasShedCall atomic.Bool
	logEnd               logEnd
	// These are set by SetOmitsRecords.
	omitsRecords, sharesRecords atomic.Bool
	// overlapsSyncs is set by SetOverlapsSyncs.
	overlapsSyncs atomic.Bool
	// sendsReferences is set by SetSendsReferences.
	sendsReferences atomic.Bool
	// forgottenMembers is the result of Config.ListForgottenMembers at an unverified start.
	forgottenMembers []string
	// proposerID identifies this process in records and read requests.
	proposerID uint64

	appendSignal, sideSignal, applySignal, prepareSignal, maintenanceSignal, fetchSignal, logReadSignal, lookaheadSignal, tickSignal signal
	// stopped is closed when failure is set.
	stopped chan struct{}
	// maintenanceMutex keeps a snapshot install apart from the state machine's background work.
	maintenanceMutex sync.Mutex

	intake proposalIntake

	// mutex guards all fields below.
	mutex   sync.Mutex
	failure error
	// now is the monotonic time at which the current input began.
	now  time.Duration
	raft *raft.RawNode
	// term, vote, commitIndex, lastIndex, leaderID and role mirror Raft's state as of the last Ready.
	term, vote, commitIndex, lastIndex, leaderID uint64
	role                                         raft.StateType
	applied                                      State
	// sendBuffer and sendPayloads are reused for each message.
	sendBuffer   []byte
	sendPayloads [][]byte
	// isSoleVoter reports that the applied membership has no other voter.
	isSoleVoter bool
	// health is set by SetHealth, and isStopping by DeclineLeadership.
	health     Health
	isStopping bool
	// hasSent reports that the current input has queued a message.
	hasSent bool
	// receivingNoticeTime is when this member last sent control.ReceivingTerm.
	receivingNoticeTime time.Duration

	proposals *proposal.Queue
	reads     *readindex.Queue
	quorums   *membership.Tracker
	election  *election.Timer
	detector  *election.Detector
	recovery  *rejoin.Recovery
	contacts  *absence.Contacts
	clocks    *clocksync.Tracker
	outliers  *outlier.Judge
	overlap   *overlap.Controller

	incarnations  incarnationState
	dissemination disseminationState
	// isTrustUnsynced lasts from the end of recovery until the log has recorded that it is complete.
	isTrustUnsynced bool

	appends      appendQueue
	applies      applyQueue
	logRead      logReadState
	removal      removalState
	publications publicationState
	checkpoints  checkpointState
	pins         logPins
	fetch        fetchState
	rateLimit    catchup.RateLimit
	pull         pullState
	ticks        tickState
	checked      checkedState
	// lookahead is nil unless apply has delayed an urgent proposal since it was last current.
	lookahead *lookahead
	// leadership is nil unless this member leads the current term.
	leadership *leadership
}

// signal wakes the goroutine of one Worker.
type signal chan struct{}

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// New returns a Node that continues from config.State and config.Log.
func New(config Config) (*Node, error) {
	config.LargeBacklogBytes = cmp.Or(config.LargeBacklogBytes, DefaultLargeBacklogBytes)
	config.MinSharedBytes = cmp.Or(config.MinSharedBytes, defaultMinSharedBytes)
	n := &Node{
		id:                config.MemberID,
		config:            config,
		logger:            config.Logger,
		metrics:           newMetrics(config.Registerer),
		proposerID:        config.Random.Uint64() | 1,
		appendSignal:      make(signal, 1),
		sideSignal:        make(signal, 1),
		applySignal:       make(signal, 1),
		prepareSignal:     make(signal, 1),
		maintenanceSignal: make(signal, 1),
		fetchSignal:       make(signal, 1),
		logReadSignal:     make(signal, 1),
		lookaheadSignal:   make(signal, 1),
		tickSignal:        make(signal, 1),
		pins:              logPins{installationExpiries: map[uint64]time.Duration{}, fetchedIndexes: map[uint64]uint64{}},
		stopped:           make(chan struct{}),
		now:               config.Clock.ReadMonotonic(),
	}
	state, err := loadState(config)
	if err != nil {
		return nil, err
	}
	floor, hasFloor := getDroppedStateFloor(config.Log, state)
	loaded, err := alignLog(config.Log, state)
	if err != nil {
		return nil, err
	}
	isTrusted := config.Log.IsVerified() && state.Index > 0 && !loaded.hasLostEntries
	// The log removes its truncated files when it is opened.
	firstIndex, _ := config.Log.FirstIndex()
	n.checkpoints.rotatedIndex = min(firstIndex-1, state.Index)
	timing := election.Config{
		MemberID: n.id, HeartbeatInterval: config.HeartbeatInterval, ElectionTimeout: config.ElectionTimeout, Random: config.Random,
	}
	n.proposals, n.reads = proposal.NewQueue(timing, n.proposerID, config.Memory, config.Admission), readindex.NewQueue(timing, n.proposerID)
	n.election, n.detector = election.NewTimer(timing, n.now), election.NewDetector(timing)
	n.quorums, n.recovery = membership.NewTracker(n.id), rejoin.New(timing, n.now, isTrusted)
	n.overlap = overlap.NewController(n.proposerID)
	n.contacts = absence.NewContacts(timing, n.now)
	n.clocks = clocksync.NewTracker(clocksync.Config{
		HeartbeatInterval: config.HeartbeatInterval, ElectionTimeout: config.ElectionTimeout,
		MaxLogTimeAge: 2 * idleEntryInterval,
	})
	n.outliers = outlier.NewJudge(outlier.Config{
		MemberID: n.id, ProcessID: n.proposerID, Priority: config.LeaderPriority, ElectionTimeout: config.ElectionTimeout,
		ReadCPUTime: config.ReadCPUTime,
	})
	if hasFloor {
		n.recovery.ResumeAtFloor(n.now, floor)
		n.logger.Info("storage is empty and the log is verified: this member votes while it fetches a snapshot", "floorIndex", floor.Index)
	} else if !isTrusted {
		n.logger.Info("log is new or unverified: this member votes after it has heard from its peers")
	}
	n.update(func() { n.startRaft(state, loaded) })
	if !isTrusted && state.Index > 0 {
		err = n.recordPriorVoters()
	}
	return n, errors.Join(n.GetFailure(), err, n.loadIncarnations())
}

// update runs action under the mutex, then performs everything that Raft has made ready. It returns false, without
// running action, if the Node has stopped.
func (n *Node) update(action func()) (isRunning bool) {
	n.mutex.Lock()
	defer n.unlockAndFlush()
	if n.failure != nil {
		return false
	}
	defer n.recoverLogFailure()
	isRunning = true
	n.now = n.config.Clock.ReadMonotonic()
	n.intake.takeProposals(n.admitProposal)
	action()
	n.flush()
	n.scheduleTick()
	n.checkInvariants()
	return isRunning
}

func (n *Node) unlockAndFlush() {
	hasSent := n.hasSent
	n.hasSent = false
	n.mutex.Unlock()
	if hasSent {
		n.config.Network.Flush()
	}
}

// Receive handles messages from another member, and does not retain them.
func (n *Node) Receive(from uint64, encodedMessages [][]byte) {
	// A constant capacity keeps the messages of a usual read on the stack.
	messages := make([]message, 0, 4)
	for _, encoded := range encodedMessages {
		switch decoded, err := decodeMessage(encoded); {
		case err != nil:
			n.logger.Warn("dropping a malformed peer message", "from", types.ID(from).String(), "error", err)
			continue
		case decoded.kind == messageGossip:
			n.config.ReceiveGossip(from, decoded.gossip)
			fallthrough
		default:
			messages = append(messages, decoded)
		}
	}
	n.update(func() {
		for index := range messages {
			n.exchangeEpoch(from, messages[index].incarnations)
		}
		if n.applied.Membership.IsRemoved(from) {
			n.answerRemovedMember(from, messages)
			return
		}
		n.outliers.RecordTraffic(n.now, from, true)
		for index := range messages {
			if isAppend(&messages[index]) {
				n.receiveAppend(from, &messages[index])
			} else {
				n.deliverMessage(from, &messages[index])
			}
		}
		n.releaseAppends()
	})
}

// deliverMessage handles received unless its sender is excluded.
func (n *Node) deliverMessage(from uint64, received *message) {
	if n.applied.Membership.IsRemoved(from) || n.isMessageGivenUp(from, received) {
		return
	}
	if n.isSoleVoter {
		n.checkSoleVoter(from, received)
	}
	if n.failure == nil {
		n.handleMessage(from, received)
	}
}

func (n *Node) handleMessage(from uint64, received *message) {
	n.contacts.RecordMessage(n.now, from)
	n.clocks.RecordMessage(n.readClocks(), from, received.unixNanos, n.leadership != nil)
	switch {
	case received.control.RemainingVoterIDs != nil:
		n.handleRemovalConfirmation(from, received.control.RemainingVoterIDs)
	case n.fetch.staged != nil:
		// Raft is about to be restarted from a snapshot.
	case !n.mergeIncarnations(from, received.incarnations):
	case received.probe != nil:
		n.outliers.HandleProbe(n.now, from, received.probe)
	case received.kind == messageRaft:
		n.handleRaftMessage(from, received.raft)
	case received.kind == messageForward, received.kind == messageSharedForward:
		n.setHolders(received.forward.Records, from, received.receiverIDs)
		n.acceptForward(received.forward)
	case received.kind == messageRecords:
		n.addRecords(from, received.forward.Records)
	case received.kind == messagePulledEntries:
		n.handlePulledEntries(from, received.pulled)
	case received.control.EntryRequest != nil:
		n.queueEntryRequest(from, *received.control.EntryRequest)
	case received.control.IsSubscribing:
		n.dissemination.subscriptions.AddSubscriber(n.now, from)
	case received.control.MissingRecords != nil && n.leadership != nil:
		n.handleRecordRequest(from, received.control.MissingRecords)
	case received.control.Probe != nil:
		n.handleProbe(from, *received.control.Probe)
	case received.control.Report != nil:
		n.executeDecision(n.recovery.HandleReport(n.now, from, *received.control.Report, n.buildReport()))
	case received.control.Committed != nil && received.control.CommitEpoch <= rejoin.GetEpoch(n.term):
		n.handleCommitted(from, *received.control.Committed)
	case received.control.Published != nil:
		n.recordPublication(from, *received.control.Published)
	case received.control.ReceivingTerm == n.term && n.leadership != nil:
		n.recordTransmission(from)
		n.recordAppendProgress(from)
	case received.control.IsInstalling:
		n.pins.installationExpiries[from] = n.now + pinTimeout
	case received.control.FetchedIndex > 0:
		n.pins.fetchedIndexes[from] = received.control.FetchedIndex
	case received.control.FirstNeededIndex > 0 && from == n.leaderID:
		n.pins.announcedIndex, n.pins.announcedExpiry = received.control.FirstNeededIndex-1, n.now+pinTimeout
	case received.control.Silences != nil:
		n.contacts.HandleReport(n.now, n.applied.Membership, received.control.Silences)
	case received.control.LogStall > 0 && n.leadership != nil:
		n.leadership.absence.RecordLogStall(n.now, from, received.control.LogStall)
	case received.control.Ping != nil:
		n.handleIndirectPing(from, *received.control.Ping)
	case received.control.StalledIDs != nil:
		n.excludeVoters(received.control.StalledIDs)
	case received.control.TransfereeID != raft.None:
		if n.leadership != nil && n.applied.Membership.IsVoter(received.control.TransfereeID) {
			n.raft.TransferLeader(received.control.TransfereeID)
		}
	case received.control.ResignedTerm == n.term && from == n.leaderID:
		n.suspectLeader()
	}
}

// listPeerIDs returns the other members, and the senders that a stale membership does not list yet, in ascending
// order.
func (n *Node) listPeerIDs() []uint64 {
	ids := n.contacts.ListHeardIDs()
	for _, member := range n.applied.Membership.Members {
		ids = append(ids, member.ID)
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id uint64) bool {
		return id == n.id || n.applied.Membership.IsRemoved(id)
	})
}

// setApplied records that the state machine has reached state.
func (n *Node) setApplied(state State, isMembershipChanged bool) {
	n.applied = state
	n.quorums.SetApplied(state.Membership, state.Index, isMembershipChanged)
	// A read barrier must find the new membership in the status.
	// It must not find a revision that is below those of lost entries.
	if !state.isProvisional() {
		n.applied.Published = publication{state.getLastPosition(), n.config.StateMachine.GetRevision()}
		defer n.reads.SetApplied(state.getLastPosition())
	}
	if !isMembershipChanged {
		return
	}
	peerURLs := map[uint64][]string{}
	for _, member := range state.Membership.Members {
		if member.ID != n.id {
			peerURLs[member.ID] = member.PeerURLs
		}
	}
	n.config.Network.SetPeers(peerURLs, state.Index)
	n.isSoleVoter = state.hasSoleVoter(n.id)
	n.config.Log.SetSoleCopy(n.isSoleVoter)
	n.publishStatus()
}

// Stop stops the Node for the given reason and fails every pending request. Later calls have no effect.
func (n *Node) Stop(reason error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.fail(reason)
}

// GetStopChannel returns a channel that is closed when the Node stops.
func (n *Node) GetStopChannel() <-chan struct{} { return n.stopped }

// GetFailure returns the reason for which the Node stopped, or nil while it runs.
func (n *Node) GetFailure() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.failure
}

func (n *Node) fail(reason error) {
	if n.failure != nil {
		return
	}
	n.failure = reason
	close(n.stopped)
	n.publishStatus()
	if !errors.Is(reason, ErrStopped) && !errors.Is(reason, ErrRemoved) {
		n.logger.Error("consensus stopped", "error", reason)
	}
	n.intake.closeIntake()
	n.intake.takeProposals(n.admitProposal)
	n.proposals.FailAll(ErrStopped)
	n.reads.FailAll(ErrStopped)
}
