package consensus

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/tracker"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
)

const (
	// The interval of checkpoints bounds the log that a restart replays. Within these limits, it is the time in which
	// one is written at checkpointBytesPerSecond.
	minCheckpointInterval    = 2 * time.Second
	maxCheckpointInterval    = 10 * time.Second
	checkpointBytesPerSecond = 256 << 10
	idleCheckpointInterval   = time.Minute
	// An erasure waits for followers for at most maxErasureDelay, and for erasureStallTimeout while they acknowledge no entry
	// and receive no snapshot. They then need a snapshot.
	erasureStallTimeout = 20 * time.Second
	maxErasureDelay     = 30 * time.Minute
)

type checkpointState struct {
	// durable is the position of the newest persisted checkpoint.
	durable logentry.Position
	// captured is the position of the newest checkpoint, captured at captureTime. persist is set until it is durable.
	captured    logentry.Position
	captureTime time.Duration
	persist     func() error
	// hasChanges reports that more than time has changed since captureTime.
	hasChanges bool
	// appliedBytes is the size of the entries that were applied since captureTime.
	appliedBytes int64
	// requestedIndex asks for a checkpoint as soon as that index is applied.
	requestedIndex uint64
	// eraseIndex asks for the log up to that index to be removed. That waits for followers that are catching up, unless
	// the log holds forcedIndex.
	eraseIndex, forcedIndex uint64
	erasureWait             erasureWait
	// rotatedIndex is the index up to which no entry is in a log file that is kept for reuse.
	rotatedIndex uint64
	// truncatedIndex is the highest argument of truncateLog.
	truncatedIndex uint64
	// maxLogBytes is the argument of SetMaxLogBytes, or zero.
	maxLogBytes int64
	// sizeBytes is the argument of SetCheckpointBytes.
	sizeBytes int64
}

// erasureWait is the wait of an erasure for the followers. Its zero value precedes that.
type erasureWait struct {
	isStarted bool
	// neededIndex is the highest index after which they have needed the log, since progressTime.
	neededIndex             uint64
	startTime, progressTime time.Duration
}

func (c *checkpointState) reset(state State, now time.Duration) {
	position := state.getLastPosition()
	*c = checkpointState{durable: position, captured: position, captureTime: now, rotatedIndex: c.rotatedIndex, maxLogBytes: c.maxLogBytes}
}

func (c *checkpointState) finishRotation(lastIndex uint64) {
	c.eraseIndex, c.requestedIndex, c.rotatedIndex = lastIndex, lastIndex, lastIndex
}

// RequestCheckpoint reports whether a checkpoint at or after minIndex is durable. If not, it starts one as soon as
// that index is applied.
func (n *Node) RequestCheckpoint(minIndex uint64) (isDurable bool) {
	n.update(func() {
		state := &n.checkpoints
		isDurable = state.durable.Index >= minIndex
		if minIndex <= n.applied.Index {
			state.requestedIndex = max(state.requestedIndex, minIndex)
		}
		n.tickCheckpoints()
	})
	return isDurable
}

// EraseLog starts removing from the disk every entry up to minIndex, which must be applied, and reports whether that
// is complete.
func (n *Node) EraseLog(minIndex uint64) (isErased bool) { return n.eraseLog(minIndex, minIndex) }

// ExpireLog is EraseLog, except that a leader first sends the entries to the followers that are catching up.
func (n *Node) ExpireLog(minIndex uint64) { n.eraseLog(minIndex, 0) }

func (n *Node) eraseLog(minIndex, forcedIndex uint64) (isErased bool) {
	n.update(func() {
		n.checkpoints.forcedIndex = max(n.checkpoints.forcedIndex, forcedIndex)
		firstIndex, _ := n.config.Log.FirstIndex()
		isTruncated := firstIndex > minIndex && n.checkpoints.rotatedIndex >= minIndex
		isErased = isTruncated && !n.config.Log.HasFilesToErase()
		if !isTruncated && n.checkpoints.eraseIndex < minIndex && n.appends.durableLast.Index >= minIndex {
			n.appends.pending.rotate = true
			n.appendSignal.notify()
		}
	})
	return isErased
}

// SetCheckpointBytes states what a checkpoint writes however little has changed. Large ones are taken less often.
func (n *Node) SetCheckpointBytes(sizeBytes int64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.checkpoints.sizeBytes = sizeBytes
}

func (c *checkpointState) getInterval() time.Duration {
	interval := time.Duration(c.sizeBytes/checkpointBytesPerSecond) * time.Second
	return min(max(interval, minCheckpointInterval), maxCheckpointInterval)
}

func (n *Node) isCheckpointDue() bool {
	state := &n.checkpoints
	if state.persist != nil || n.applied.Index == state.captured.Index {
		return false
	}
	age := n.now - state.captureTime
	// The log is truncated only up to a checkpoint, so its size would otherwise depend on the rate of requests.
	isLogFull := state.appliedBytes >= n.config.RetainedLogBytes
	return age >= idleCheckpointInterval || state.hasChanges && age >= state.getInterval() || isLogFull ||
		state.captured.Index < state.requestedIndex && state.requestedIndex <= n.applied.Index
}

func (n *Node) tickCheckpoints() {
	if n.isCheckpointDue() {
		n.applySignal.notify()
	}
	n.announceInstallation()
	// This must not wait for the next checkpoint, which may need the space that it frees.
	if index := n.getObsoleteIndex(); index > n.checkpoints.truncatedIndex {
		n.truncateLog(index)
	}
	if state := &n.checkpoints; state.eraseIndex != 0 && state.eraseIndex <= state.durable.Index {
		if firstIndex, _ := n.config.Log.FirstIndex(); firstIndex > state.forcedIndex && n.shouldDeferErasure() {
			return
		}
		n.truncateLog(state.eraseIndex)
		state.eraseIndex, state.erasureWait = 0, erasureWait{}
	}
}

// shouldDeferErasure reports whether a follower that makes progress needs an entry up to checkpoints.eraseIndex. One with a
// full disk answers heartbeats for any time.
func (n *Node) shouldDeferErasure() bool {
	wait, neededIndex := &n.checkpoints.erasureWait, n.limitToUnneededIndex(n.checkpoints.eraseIndex)
	if neededIndex >= n.checkpoints.eraseIndex {
		return false
	}
	if !wait.isStarted {
		*wait = erasureWait{isStarted: true, startTime: n.now, progressTime: n.now}
	}
	if neededIndex > wait.neededIndex || slices.ContainsFunc(n.applied.Membership.Members, n.isReceivingSnapshot) {
		wait.neededIndex, wait.progressTime = max(wait.neededIndex, neededIndex), n.now
	}
	return n.now-wait.progressTime < erasureStallTimeout && n.now-wait.startTime < maxErasureDelay
}

func (n *Node) isReceivingSnapshot(member membership.Member) bool {
	return n.getProgress(member.ID).State == tracker.StateSnapshot
}

// queuePersist takes the checkpoint that was just captured at the applied index.
func (n *Node) queuePersist(persist func() error) {
	state := &n.checkpoints
	state.captured = n.applied.getLastPosition()
	state.captureTime, state.persist, state.hasChanges, state.appliedBytes = n.now, persist, false, 0
	n.maintenanceSignal.notify()
}

// stepMaintenance persists a captured checkpoint, or else does one step of the state machine's background work. It
// reports whether more work is pending.
func (n *Node) stepMaintenance() bool {
	n.maintenanceMutex.Lock()
	defer n.maintenanceMutex.Unlock()
	var persist func() error
	var isSnapshotStaged bool
	// Maintenance could remove the files of a staged snapshot whose installation waits for a stalled log.
	if !n.update(func() { persist, isSnapshotStaged = n.checkpoints.persist, n.fetch.staged != nil }) || isSnapshotStaged {
		return false
	}
	if persist == nil {
		hasMore, err := n.config.StateMachine.Maintain()
		if err != nil {
			n.Stop(fmt.Errorf("maintain storage: %w", err))
		}
		return hasMore
	}
	startTime := n.config.Clock.ReadMonotonic()
	if err := persist(); err != nil {
		n.Stop(fmt.Errorf("persist checkpoint: %w", err))
		return false
	}
	return n.update(func() {
		n.metrics.checkpointSeconds.Observe((n.now - startTime).Seconds())
		n.checkpoints.durable, n.checkpoints.persist = n.checkpoints.captured, nil
		n.truncateLog(n.getObsoleteIndex())
	})
}

func (n *Node) truncateLog(index uint64) {
	// Raft reads from the log every entry that it has not delivered, even if it was applied early.
	index = min(index, n.raft.BasicStatus().Applied)
	n.checkpoints.truncatedIndex = max(n.checkpoints.truncatedIndex, index)
	n.appends.pending.truncateIndex = max(n.appends.pending.truncateIndex, index)
	n.config.Log.AllowTruncation(n.appends.pending.truncateIndex)
	n.appendSignal.notify()
}
