package consensus

import (
	"time"

	"github.com/voskar-cloud/revstore/internal/consensus/clocksync"
	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
)

func (n *Node) readClocks() clocksync.Reading {
	offset := time.Duration(n.config.Clock.ReadWall().UnixNano()) - n.now
	return clocksync.Reading{Now: n.now, Offset: offset, LogUnixNanos: n.applied.MaxUnixNanos}
}

// readStamp returns the time for a new entry, or false if the entry must wait for more messages.
func (n *Node) readStamp() (stamp logentry.Stamp, isKnown bool) {
	unixNanos, isKnown := n.clocks.ChooseTime(n.readClocks(), n.applied.Membership.Members)
	if !isKnown {
		return stamp, false
	}
	return logentry.Stamp{UnixNanos: unixNanos, LeaderUptime: n.now - n.leadership.startTime}, true
}

// PauseIdleTime sets whether the entries without records that this member appends leave Batch.Elapsed unchanged.
func (n *Node) PauseIdleTime(isPaused bool) { n.isIdleTimePaused.Store(isPaused) }
