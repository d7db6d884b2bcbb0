package consensus

import (
	"math"
	"time"
)

const (
	// maxPinnedLogFactor is the multiple of Config.RetainedLogBytes up to which the log is kept for a follower that is
	// catching up, and pinTimeout the follower's silence after which it no longer is.
	maxPinnedLogFactor = 32
	pinTimeout         = 10 * time.Second
	// installationNoticeInterval is the period of control.IsInstalling and control.FetchedIndex.
	installationNoticeInterval = time.Second
	// noPinnedIndex pins no entry, and leaves room for the addition in announceNeededIndex.
	noPinnedIndex = math.MaxUint64 - 1
)

// logPins holds what this member has heard of the entries that others need. It outlasts a leadership.
type logPins struct {
	// Until announcedExpiry, the entries after announcedIndex are kept, so that a follower that is catching up needs no
	// snapshot if this member becomes the leader.
	announcedIndex  uint64
	announcedExpiry time.Duration
	// installationExpiries holds the time until which each member counts as installing a snapshot, during which it answers
	// no heartbeat.
	installationExpiries map[uint64]time.Duration
	// fetchedIndexes holds the last control.FetchedIndex of each member.
	fetchedIndexes map[uint64]uint64
	// nextNoticeTime is the earliest time of this member's next control.IsInstalling or control.FetchedIndex.
	nextNoticeTime time.Duration
}

// FetchStateReporter is a StateMachine whose FetchSnapshot can move on to newer checkpoints.
type FetchStateReporter interface {
	// GetFetchedState returns the consensus state of the checkpoint in transfer, or nil. It must not block.
	GetFetchedState() []byte
}

// SetMaxLogBytes limits the entries that are kept for other members to the newest maxBytes.
func (n *Node) SetMaxLogBytes(maxBytes int64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.checkpoints.maxLogBytes = max(1, maxBytes)
}

// getObsoleteIndex returns the highest index that neither this member nor a follower that is catching up needs.
func (n *Node) getObsoleteIndex() uint64 {
	index := n.config.Log.GetRetentionIndex(n.config.RetainedLogBytes)
	if n.now < n.pins.announcedExpiry {
		index = min(index, n.pins.announcedIndex)
	}
	return min(n.limitToUnneededIndex(index), n.checkpoints.durable.Index)
}

// limitToUnneededIndex lowers index, so that no follower that is catching up needs an entry up to it, as far as the
// limits on the size of the log allow.
func (n *Node) limitToUnneededIndex(index uint64) uint64 {
	log := n.config.Log
	index = max(min(index, n.getPinnedIndex()), log.GetRetentionIndex(maxPinnedLogFactor*n.config.RetainedLogBytes))
	if maxBytes := n.checkpoints.maxLogBytes; maxBytes > 0 {
		index = max(index, log.GetRetentionIndex(maxBytes))
	}
	return index
}

// getPinnedIndex returns the index after which a running follower of this member needs the log, or noPinnedIndex.
func (n *Node) getPinnedIndex() uint64 {
	index := uint64(noPinnedIndex)
	if n.leadership == nil {
		return index
	}
	for _, member := range n.applied.Membership.Members {
		if n.leadership.followers.IsActive(member.ID, n.now, pinTimeout) || n.now < n.pins.installationExpiries[member.ID] {
			neededIndex := n.getNeededIndex(member.ID)
			if n.isReceivingSnapshot(member) {
				neededIndex = max(neededIndex, n.pins.fetchedIndexes[member.ID])
			}
			index = min(index, neededIndex)
		}
	}
	return index
}

// announceNeededIndex tells the followers of a pin well before they would remove its entries, and once of its end.
func (n *Node) announceNeededIndex() {
	index := n.getPinnedIndex()
	isNeeded := index < n.config.Log.GetRetentionIndex(n.config.RetainedLogBytes/2)
	if !isNeeded {
		index = noPinnedIndex
	}
	if isNeeded || n.leadership.announcesNeededIndex {
		n.broadcastControl(control{FirstNeededIndex: index + 1})
	}
	n.leadership.announcesNeededIndex = isNeeded
}

func (n *Node) announceInstallation() {
	if n.fetch.staged != nil && n.now >= n.pins.nextNoticeTime {
		n.pins.nextNoticeTime = n.now + installationNoticeInterval
		n.broadcastControl(control{IsInstalling: true})
	}
}

// announceFetchedIndex runs during a transfer. The log of every member would otherwise grow for as long as that lasts, and a
// log that grows writes each byte twice.
func (n *Node) announceFetchedIndex() {
	reporter, isReporter := n.config.StateMachine.(FetchStateReporter)
	if !isReporter || n.now < n.pins.nextNoticeTime {
		return
	}
	if state, err := decodeState(reporter.GetFetchedState()); err == nil && state.Index > n.fetch.minIndex {
		n.pins.nextNoticeTime = n.now + installationNoticeInterval
		n.broadcastControl(control{FetchedIndex: state.Index})
	}
}
