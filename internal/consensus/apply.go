package consensus

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// maxApplyRunBytes ends the run of entries that one stepApply call applies. Watchers and clients hear of a run only
// at its end, so a backlog is worked off in short runs.
const maxApplyRunBytes = 64 << 10

// applyQueue holds the committed entries that wait for the state machine.
type applyQueue struct {
	entries   []*raftpb.Entry
	sizeBytes int
	// responses tell Raft that its entries are applied. Each is delivered once its last entry is.
	responses []*raftpb.Message
	// queuedIndex is the index of the last entry that was queued.
	queuedIndex uint64
	// unstable holds the entries of Raft's log that are neither queued nor locally durable.
	unstable []*raftpb.Entry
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
	for ; count < len(q.entries) && runBytes < maxApplyRunBytes; count++ {
		runBytes += len(q.entries[count].GetData())
	}
	run := slices.Clone(q.entries[:count])
	clear(q.entries[:count])
	q.entries, q.sizeBytes = q.entries[count:], q.sizeBytes-runBytes
	return run
}

// queueCommittedUnstableEntries queues entries that a majority has made durable before this member has. Raft would
// hold them back, which adds the slowest disk's latency to the clients of its member.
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

// applyOutcome is the effect of applying a run of entries.
type applyOutcome struct {
	state                            State
	confChanges                      []*raftpb.ConfChange
	isMembershipChanged, hasCommands bool
	results                          []proposalResult
	entryBytes                       int64

	// batches are decoded and not applied yet. commandBytes is their size, which compression hides from the queue's
	// bound, and commandSequences are the sequence numbers of their local commands.
	batches          []Batch
	commandBytes     int
	commandSequences []uint64
}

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
	case n.failure != nil, n.fetch.staged != nil, len(queue.entries) == 0 && !n.isCheckpointDue():
		n.mutex.Unlock()
		return false
	}
	entries, state := queue.takeRun(), n.applied
	queue.isBusy, queue.busySince = true, n.config.Clock.ReadMonotonic()
	isCheckpointDue := n.isCheckpointDue()
	state.MinTerm = max(state.MinTerm, n.term)
	n.mutex.Unlock()

	outcome, err := n.applyEntries(state, entries)
	if err != nil {
		n.Stop(err)
		return false
	}
	var persist func() error
	if isCheckpointDue {
		persist = n.config.StateMachine.Checkpoint(outcome.state.encode())
	}
	var completions []completion
	isRunning := n.update(func() {
		completions = n.finishApply(outcome)
		if isCheckpointDue {
			n.queuePersist(persist)
		}
	})
	for _, completed := range completions {
		completed.callback(completed.value, completed.err)
	}
	return isRunning
}

func (n *Node) applyEntries(state State, entries []*raftpb.Entry) (*applyOutcome, error) {
	outcome := &applyOutcome{state: state}
	for index, entry := range entries {
		if err := outcome.addEntry(entry, n.proposerID); err != nil {
			return nil, fmt.Errorf("decode entry %d: %w", entry.GetIndex(), err)
		}
		if outcome.commandBytes < maxApplyQueueBytes && index < len(entries)-1 {
			continue
		}
		values, err := n.config.StateMachine.Apply(outcome.batches)
		if err != nil {
			return nil, fmt.Errorf("apply entries up to %d: %w", entry.GetIndex(), err)
		}
		for position, sequence := range outcome.commandSequences {
			outcome.results = append(outcome.results, proposalResult{sequence: sequence, value: values[position]})
		}
		outcome.hasCommands = outcome.hasCommands || outcome.commandBytes > 0
		outcome.batches, outcome.commandSequences, outcome.commandBytes = nil, nil, 0
	}
	return outcome, nil
}

func (o *applyOutcome) addEntry(entry *raftpb.Entry, localProposerID uint64) error {
	entryStamp, records, err := decodeEntry(entry)
	if err != nil {
		return err
	}
	o.entryBytes += int64(len(entry.GetData()))
	o.state.advance(getPosition(entry), entryStamp.leaderUptime)
	batch := Batch{Index: o.state.Index, UnixNanos: entryStamp.unixNanos, Elapsed: o.state.Elapsed}
	for index := range records {
		current := &records[index]
		if index > 0 && current.proposerID != records[index-1].proposerID {
			o.batches = append(o.batches, batch)
			batch.Commands = nil
		}
		batch.IsLocal = current.proposerID == localProposerID
		if current.kind == recordChange {
			if err := o.addChange(current, batch.IsLocal); err != nil {
				return err
			}
			continue
		}
		command, err := current.decodeCommand()
		if err != nil {
			return err
		}
		batch.Commands = append(batch.Commands, command)
		o.commandBytes += len(command)
		if batch.IsLocal {
			o.commandSequences = append(o.commandSequences, current.sequence)
		}
	}
	o.batches = append(o.batches, batch)
	return nil
}

func (o *applyOutcome) addChange(changeRecord *record, isLocal bool) error {
	change, err := changeRecord.decodeChange()
	if err != nil {
		return err
	}
	membership, refusal := o.state.Membership.applyChange(change, o.state.Index)
	result := proposalResult{sequence: changeRecord.sequence}
	if refusal != "" {
		result.err = refusal
	} else {
		o.state.Membership, o.isMembershipChanged = membership, true
		if confChange := change.getConfChange(); confChange != nil {
			o.confChanges = append(o.confChanges, confChange)
		}
	}
	if isLocal {
		o.results = append(o.results, result)
	}
	return nil
}

// finishApply publishes outcome and returns the callbacks to run once the mutex is released.
func (n *Node) finishApply(outcome *applyOutcome) []completion {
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
	completions := n.completeProposals(outcome.results)
	if isNewTerm {
		n.proposals.retryEarlierTerms(outcome.state.Term)
	}
	n.completeReads()
	if len(outcome.confChanges) > 0 {
		n.finishConfChanges()
	}
	return completions
}
