package consensus

import (
	"time"

	"github.com/voskar-cloud/revstore/internal/consensus/proposal"
)

// lookaheadDelay is the age of a client's urgent proposal from which its result is sought ahead of apply.
const lookaheadDelay = 200 * time.Millisecond

// Previewer is a StateMachine that can tell the results of some urgent commands before Apply has reached them.
type Previewer interface {
	// StartLookahead returns a function that is given the committed batches in order, from one that Apply had not finished
	// before this call. Both can be concurrent with every method.
	StartLookahead() PreviewFunc
}

// PreviewFunc returns an element for each command of batch, which is nil unless its result is known. If canContinue is
// false, it is not called again.
type PreviewFunc func(batch *Batch) (values []any, canContinue bool)

// lookahead reads the committed entries that wait for a slow command. Only stepLookahead uses its fields.
type lookahead struct {
	preview PreviewFunc
	// state follows the last previewed entry, and startIndex precedes the first.
	state      State
	startIndex uint64
	// isBlocked reports that the entry after state must be applied first.
	isBlocked bool
}

// isObsolete reports whether a new lookahead from appliedIndex would repeat less work than this one has done in vain.
// That also bounds what it retains.
func (l *lookahead) isObsolete(appliedIndex uint64) bool {
	return appliedIndex > l.state.Index || appliedIndex-l.startIndex > l.state.Index-appliedIndex
}

func (n *Node) tickLookahead() {
	if n.applied.Index == n.commitIndex {
		n.lookahead = nil
	} else if n.proposals.HasUrgentCall(n.now - lookaheadDelay) {
		n.lookaheadSignal.notify()
	}
}

// stepLookahead previews some entries, completes the proposals whose result that yields, and reports whether it should
// be repeated.
func (n *Node) stepLookahead() bool {
	previewer, isPreviewer := n.config.StateMachine.(Previewer)
	n.mutex.Lock()
	if !isPreviewer || n.failure != nil || n.fetch.staged != nil || !n.proposals.HasUrgentCall(n.now-lookaheadDelay) {
		n.mutex.Unlock()
		return false
	}
	if n.lookahead == nil || n.lookahead.isObsolete(n.applied.Index) {
		n.lookahead = &lookahead{preview: previewer.StartLookahead(), state: n.applied, startIndex: n.applied.Index}
	}
	current, commitIndex, log := n.lookahead, n.commitIndex, n.captureLog()
	current.state.MinTerm = max(current.state.MinTerm, n.term)
	n.mutex.Unlock()
	if current.isBlocked || current.state.Index == commitIndex {
		return false
	}

	results := current.previewEntries(log, commitIndex, n.proposerID)
	isRunning := n.update(func() { n.proposals.CompleteProposals(n.now, results) })
	for _, result := range results {
		if result.Callback != nil {
			n.metrics.previewedResults.Inc()
			result.Callback(result.Value, nil)
		}
	}
	return isRunning
}

// previewEntries leaves it to stepApply to report an unreadable or malformed entry.
func (l *lookahead) previewEntries(log LogReader, commitIndex, proposerID uint64) (results []proposal.Result) {
	entries, err := log.Entries(l.state.Index+1, commitIndex+1, maxLoadedApplyBytes)
	l.isBlocked = true
	if err != nil {
		return nil
	}
	for _, entry := range entries {
		outcome := applyOutcome{state: l.state}
		if outcome.addEntry(entry, nil, proposerID) != nil {
			return results
		}
		localCommands := outcome.localCommands
		for index := range outcome.batches {
			values, canContinue := l.preview(&outcome.batches[index])
			if !canContinue {
				return results
			}
			for position := 0; outcome.batches[index].IsLocal && position < len(values); position++ {
				if values[position] != nil {
					results = append(results, proposal.Result{Sequence: localCommands[0].sequence, Value: values[position]})
				}
				localCommands = localCommands[1:]
			}
		}
		l.state = outcome.state
	}
	l.isBlocked = false
	return results
}
