package consensus

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
	"github.com/voskar-cloud/revstore/internal/consensus/proposal"
)

// maxApplyRunBytes ends the run of entries that one stepApply call applies. Watchers and clients hear of a run only
// at its end, so a backlog is worked off in short runs.
const maxApplyRunBytes = 64 << 10

// applyQueue holds the committed entries that wait for the state machine.
type applyQueue struct {
	// entries can hold placeholders (see fillPlaceholders), which sizeBytes does not count.
	entries   []*raftpb.Entry
	sizeBytes int
	// responses tell Raft that its entries are applied. Each is delivered once its last entry is.
	responses []*raftpb.Message
	// queuedIndex is the index of the last entry that was queued.
	queuedIndex uint64
	// unstable holds the entries of Raft's log that are neither queued nor locally durable.
	unstable []*raftpb.Entry
	// preparations also covers entries that are not committed yet.
	preparations preparationQueue
	// isBusy reports that stepApply is working, since busySince.
	isBusy    bool
	busySince time.Duration
}

func (n *Node) queueApply(entries []*raftpb.Entry, responses []*raftpb.Message) {
	queue := &n.applies
	for _, entry := range entries {
		if entry.GetIndex() > queue.queuedIndex {
			queue.entries = append(queue.entries, entry)
			queue.sizeBytes += len(entry.GetData())
			queue.queuedIndex = entry.GetIndex()
			n.metrics.stages.recordCommit(n.now, entry.GetIndex())
		}
	}
	if len(queue.entries) == 0 && !queue.isBusy {
		n.deliverResponses(responses)
		return
	}
	queue.responses = append(queue.responses, responses...)
	n.applySignal.notify()
}

func (q *applyQueue) takeRun() []*raftpb.Entry {
	count, runBytes := 0, 0
	for ; count < len(q.entries) && runBytes < maxApplyRunBytes && !isPlaceholder(q.entries[count]); count++ {
		runBytes += len(q.entries[count].GetData())
	}
	run := slices.Clone(q.entries[:count])
	clear(q.entries[:count])
	q.entries, q.sizeBytes = q.entries[count:], q.sizeBytes-runBytes
	return run
}

// applyOutcome is the effect of applying a run of entries.
type applyOutcome struct {
	state                            State
	confChanges                      []*raftpb.ConfChange
	isMembershipChanged, hasCommands bool
	results                          []proposal.Result
	entryBytes                       int64

	// batches are decoded and not applied yet. commandBytes is their size, which compression hides from the queue's
	// bound, and localCommands are those of this member.
	batches       []Batch
	commandBytes  int
	localCommands []localCommand
}

type localCommand struct{ sequence, entryIndex uint64 }

// stepApply installs a staged snapshot, or applies the queued entries and captures a checkpoint if one is due. It
// reports whether there was any work.
func (n *Node) stepApply() bool {
	n.mutex.Lock()
	queue := &n.applies
	switch {
	case n.failure == nil && n.fetch.staged != nil && n.appends.isIdle():
		state := *n.fetch.staged
		n.fetch.isInstalling = true
		n.mutex.Unlock()
		return n.installSnapshot(state)
	case n.failure != nil, n.fetch.staged != nil, n.outliers.PausesApply(),
		len(queue.entries) == 0 && !n.isCheckpointDue():
		n.mutex.Unlock()
		return false
	case len(queue.entries) > 0 && isPlaceholder(queue.entries[0]):
		firstIndex, count := queue.entries[0].GetIndex(), 1
		for count < len(queue.entries) && isPlaceholder(queue.entries[count]) {
			count++
		}
		n.mutex.Unlock()
		return n.loadQueuedEntries(firstIndex, count)
	}
	entries, state := queue.takeRun(), n.applied
	preparations := queue.preparations.takeStarted(entries)
	n.wakePrepareWorker()
	queue.isBusy, queue.busySince = true, n.config.Clock.ReadMonotonic()
	isCheckpointDue := n.isCheckpointDue()
	state.MinTerm = max(state.MinTerm, n.term)
	n.mutex.Unlock()

	outcome, err := n.applyEntries(state, entries, preparations)
	if err != nil {
		n.Stop(err)
		return false
	}
	var persist func() error
	if isCheckpointDue {
		persist = n.config.StateMachine.Checkpoint(outcome.state.encode())
	}
	isRunning := n.update(func() {
		n.finishApply(outcome)
		if isCheckpointDue {
			n.queuePersist(persist)
		}
	})
	for _, result := range outcome.results {
		if result.Callback != nil {
			n.metrics.proposalSeconds.Observe(result.Duration.Seconds())
			result.Callback(result.Value, result.Err)
		}
	}
	return isRunning
}

func (n *Node) applyEntries(state State, entries []*raftpb.Entry, preparations []*preparation) (*applyOutcome, error) {
	outcome := &applyOutcome{state: state}
	for index, entry := range entries {
		err := outcome.addEntry(entry, preparations, n.proposerID)
		if err != nil {
			return nil, fmt.Errorf("decode entry %d: %w", entry.GetIndex(), err)
		}
		if outcome.commandBytes < maxApplyQueueBytes && index < len(entries)-1 {
			continue
		}
		values, err := n.config.StateMachine.Apply(outcome.batches)
		if err != nil {
			return nil, fmt.Errorf("apply entries up to %d: %w", entry.GetIndex(), err)
		}
		for position, command := range outcome.localCommands {
			result := proposal.Result{Sequence: command.sequence, EntryIndex: command.entryIndex, Value: values[position]}
			outcome.results = append(outcome.results, result)
		}
		outcome.hasCommands = outcome.hasCommands || outcome.commandBytes > 0
		outcome.batches, outcome.localCommands, outcome.commandBytes = nil, nil, 0
	}
	return outcome, nil
}

func (o *applyOutcome) addEntry(entry *raftpb.Entry, preparations []*preparation, localProposerID uint64) error {
	decoded, err := waitForDecodedEntry(entry, preparations)
	if err != nil {
		return err
	}
	entryStamp, records := decoded.stamp, decoded.records
	o.entryBytes += int64(len(entry.GetData()))
	o.state.advance(logentry.GetPosition(entry), entryStamp.LeaderUptime)
	o.state.MaxUnixNanos = max(o.state.MaxUnixNanos, entryStamp.UnixNanos)
	batch := Batch{Index: o.state.Index, UnixNanos: entryStamp.UnixNanos, Elapsed: o.state.Elapsed, Prepared: decoded.prepared}
	batch.Commands = decoded.commands[:0] // The batches share this array, from which the changes are removed in place.
	if o.state.IsJumpPending && len(entry.GetData()) > 0 {
		batch.FollowsLoss, o.state.IsJumpPending, o.hasCommands = true, false, true
	}
	batch.IsProvisional = o.state.isProvisional()
	for index := range records {
		current := &records[index]
		if index > 0 && current.ProposerID != records[index-1].ProposerID {
			o.batches = append(o.batches, batch)
			batch.Commands, batch.FollowsLoss = batch.Commands[len(batch.Commands):], false
		}
		batch.IsLocal = current.ProposerID == localProposerID
		if batch.IsLocal && batch.IsProvisional {
			// The response would name a revision that the jump withdraws.
			batch.IsLocal = false
			o.results = append(o.results, proposal.Result{Sequence: current.Sequence, Err: ErrUnknownOutcome})
		}
		if current.Kind == logentry.KindChange {
			if err := o.addChange(current, batch.IsLocal); err != nil {
				return err
			}
			continue
		}
		command := decoded.commands[index]
		batch.Commands = append(batch.Commands, command)
		o.commandBytes += len(command)
		if batch.IsLocal {
			o.localCommands = append(o.localCommands, localCommand{current.Sequence, entry.GetIndex()})
		}
	}
	o.batches = append(o.batches, batch)
	return nil
}

func (o *applyOutcome) addChange(changeRecord *logentry.Record, isLocal bool) error {
	change, err := membership.DecodeChange(changeRecord)
	if err != nil {
		return err
	}
	changed, refusal := o.state.Membership.ApplyChange(change, o.state.Index)
	result := proposal.Result{Sequence: changeRecord.Sequence}
	if refusal != "" {
		result.Err = refusal
	} else {
		o.state.Membership, o.isMembershipChanged = changed, true
		confChange := change.GetConfChange()
		if confChange != nil {
			o.confChanges = append(o.confChanges, confChange)
		}
	}
	if isLocal {
		o.results = append(o.results, result)
	}
	return nil
}

// finishApply publishes outcome and adds to its results the callbacks to run once the mutex is released.
func (n *Node) finishApply(outcome *applyOutcome) {
	queue := &n.applies
	queue.isBusy = false
	n.metrics.applySeconds.Observe((n.now - queue.busySince).Seconds())
	for _, confChange := range outcome.confChanges {
		n.raft.ApplyConfChange(confChange)
	}
	dueCount := 0
	for _, response := range queue.responses {
		if entries := response.GetEntries(); entries[len(entries)-1].GetIndex() > outcome.state.Index {
			break
		}
		dueCount++
	}
	n.deliverResponses(queue.responses[:dueCount])
	queue.responses = slices.Delete(queue.responses, 0, dueCount)

	isNewTerm := outcome.state.Term != n.applied.Term
	n.setApplied(outcome.state, outcome.isMembershipChanged)
	n.checkpoints.hasChanges = n.checkpoints.hasChanges || outcome.isMembershipChanged || outcome.hasCommands
	n.checkpoints.appliedBytes += outcome.entryBytes
	n.proposals.CompleteProposals(n.now, outcome.results)
	n.metrics.stages.recordResults(queue.busySince, n.now, outcome.results)
	if isNewTerm {
		n.proposals.RetryEarlierTerms(outcome.state.Term)
	}
	if len(outcome.confChanges) > 0 {
		n.finishConfChanges()
	}
}
