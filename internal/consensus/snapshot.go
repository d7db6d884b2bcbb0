package consensus

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/voskar-cloud/revstore/internal/consensus/rejoin"
)

const (
	fetchRetryInterval = 50 * time.Millisecond
	// fetchSourceTimeout is the time for which a failing source is retried. It may be writing a checkpoint.
	fetchSourceTimeout = 3 * time.Second
	// maxSourceSilence is the time since its last message after which a member is not chosen as a source.
	maxSourceSilence = 2 * time.Second
	// maxFetchStall is the time without a byte after which a follower is given up as the source.
	maxFetchStall = 3 * time.Second
)

var errFetchStalled = fmt.Errorf("the source has sent nothing for %v", maxFetchStall)

// FetchStallReporter is a StateMachine whose FetchSnapshot is canceled if its source stalls.
type FetchStallReporter interface {
	// GetFetchStall returns how long FetchSnapshot has been waiting for the source's next byte. It must not block.
	GetFetchStall() time.Duration
}

// fetchState tracks the snapshot that this member pulls from a peer. Raft never sees the snapshot: it is restarted
// from the installed state, exactly as after a process restart.
type fetchState struct {
	// minIndex is the index that the leader asked for, or zero if no snapshot is needed.
	minIndex uint64
	// requestTerm is the term of that request, which Raft does not see.
	requestTerm uint64
	retryTime   time.Duration
	sourceID    uint64
	// cancelAttempt is set during FetchSnapshot.
	cancelAttempt context.CancelCauseFunc
	// failedIDs are the sources that were given up. failingSince is valid if isFailing.
	failedIDs    []uint64
	isFailing    bool
	failingSince time.Duration
	rates        sourceRates
	// staged is the state of a fetched snapshot. While it is set, Raft gets no input.
	staged       *State
	isInstalling bool
}

func (n *Node) tickFetch() {
	n.tickRateLimit()
	n.sendEntryRequests()
	if n.fetch.minIndex != 0 {
		n.fetchSignal.notify()
	}
	if n.fetch.cancelAttempt != nil && n.shouldReplaceSource() {
		n.fetch.cancelAttempt(errFetchStalled)
	} else if n.fetch.cancelAttempt != nil {
		n.tickSourceRate()
		n.announceFetchedIndex()
	}
}

// shouldReplaceSource reports whether the transfer has stalled while another source, the leader, is available.
// getSilence does not show a failed source, because a healthy follower need not send messages to another.
func (n *Node) shouldReplaceSource() bool {
	reporter, isReporter := n.config.StateMachine.(FetchStallReporter)
	return isReporter && reporter.GetFetchStall() >= maxFetchStall &&
		n.leaderID != 0 && n.leaderID != n.fetch.sourceID && n.getSilence(n.leaderID) <= maxSourceSilence
}

// stepFetch makes one attempt to fetch the snapshot that the leader asked for, and reports whether it made one.
func (n *Node) stepFetch(ctx context.Context) bool {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var sourceID, minIndex uint64
	n.update(func() {
		state := &n.fetch
		if state.staged != nil || n.now < state.retryTime {
			return
		}
		if !n.isSnapshotNeeded() {
			*state = fetchState{}
			return
		}
		if state.sourceID == 0 {
			state.sourceID = n.chooseSource()
			n.startRateWindow()
		}
		sourceID, minIndex = state.sourceID, state.minIndex
		if sourceID != 0 {
			state.cancelAttempt = cancel
		}
	})
	if sourceID == 0 {
		return false
	}
	encoded, err := n.config.StateMachine.FetchSnapshot(ctx, sourceID, minIndex)
	var fetched State
	if err == nil {
		fetched, err = decodeState(encoded)
	} else if cause := context.Cause(ctx); !errors.Is(err, cause) {
		err = errors.Join(err, cause)
	}
	return n.update(func() { n.finishFetch(fetched, err) })
}

func (n *Node) isSnapshotNeeded() bool {
	return n.fetch.minIndex > n.commitIndex && n.leadership == nil
}

// chooseSource prefers a follower, to keep the load off the leader. It returns zero if no member is available.
func (n *Node) chooseSource() uint64 {
	ids := n.listFollowerSources()
	if len(ids) == 0 {
		n.fetch.failedIDs = nil
		return n.leaderID
	}
	return ids[n.config.Random.IntN(len(ids))]
}

func (n *Node) finishFetch(fetched State, err error) {
	state := &n.fetch
	state.cancelAttempt = nil
	switch {
	case err != nil && !n.isSnapshotNeeded():
		// The log has caught up during the transfer, so not even a lack of space matters.
		*state = fetchState{}
	case errors.Is(err, ErrStateBlocksSnapshot):
		n.fail(err)
	case errors.Is(err, errFetchSlow):
		n.logger.Info("trying another snapshot source", "source", types.ID(state.sourceID).String(), "bytesPerSecond", state.rates.rates[state.sourceID])
		state.sourceID, state.isFailing = state.rates.fasterID, false
		n.startRateWindow()
	case err != nil:
		state.retryTime = n.now + fetchRetryInterval
		if !state.isFailing {
			state.isFailing, state.failingSince = true, n.now
		}
		if errors.Is(err, errFetchStalled) || n.now-state.failingSince >= fetchSourceTimeout {
			n.logger.Warn("giving up a snapshot source", "source", types.ID(state.sourceID).String(), "error", err)
			state.giveUpSource()
		}
	case fetched.Index <= n.commitIndex || n.leadership != nil:
		*state = fetchState{}
	case n.mayBeGivenUp(fetched):
		n.logger.Warn("giving up a snapshot source whose state precedes the epoch", "source", types.ID(state.sourceID).String())
		state.retryTime = n.now + fetchRetryInterval
		state.giveUpSource()
	default:
		state.staged = &fetched
		n.applySignal.notify()
	}
}

func (s *fetchState) giveUpSource() {
	s.failedIDs, s.sourceID, s.isFailing = append(s.failedIDs, s.sourceID), 0, false
}

// mayBeGivenUp reports whether fetched can hold entries that the current epoch lacks. Only a leader of that epoch is known
// to have none among its entries of earlier epochs.
func (n *Node) mayBeGivenUp(fetched State) bool {
	epoch := rejoin.GetEpoch(max(n.term, n.fetch.requestTerm))
	return fetched.getEpoch() < epoch && (n.fetch.sourceID != n.leaderID || rejoin.GetEpoch(n.term) < epoch)
}

// installSnapshot runs on the apply goroutine while the log is idle.
func (n *Node) installSnapshot(state State) bool {
	n.maintenanceMutex.Lock()
	defer n.maintenanceMutex.Unlock()
	var err error
	if n.GetAppliedIndex() == 0 && !n.config.Log.IsVerified() {
		// Until now, the storage that belongs to this log could have returned.
		err = RecordDataLoss(n.config.Log)
	}
	if err == nil {
		err = n.config.StateMachine.InstallSnapshot(state.isProvisional())
	}
	var loaded loadedLog
	if err == nil {
		loaded, err = alignLog(n.config.Log, state)
	}
	if err != nil {
		n.Stop(fmt.Errorf("install snapshot at index %d: %w", state.Index, err))
		return false
	}
	return n.update(func() {
		n.logger.Info("installed a snapshot", "index", state.Index, "source", types.ID(n.fetch.sourceID).String())
		n.metrics.installedSnapshots.Inc()
		n.fetch, n.pull = fetchState{}, pullState{}
		n.proposals.HandleSnapshot()
		n.startRaft(state, loaded)
		n.election.HandleSnapshot(n.now)
		if n.recovery.IsTrusted() {
			n.markTrusted()
		}
		n.checkCaughtUp()
	})
}
