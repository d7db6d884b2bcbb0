package consensus

import (
	"time"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/rejoin"
)

// Evidence is what a member's disk shows about whether it is the one that the member last wrote.
type Evidence struct {
	// IsOriginal is the result of wal.Log.IsOriginal, unless the data is evidently old.
	IsOriginal bool
	// LastUnixNanos is the time of the last durable entry, or zero if it has none or the log is empty.
	LastUnixNanos int64
}

// logEnd caches the stamp of the last durable entry.
type logEnd struct {
	position logentry.Position
	stamp    logentry.Stamp
}

// GetEvidence describes this member's disk.
func (n *Node) GetEvidence() (evidence Evidence) {
	n.update(func() {
		stamp, _ := n.readLastStamp()
		evidence = Evidence{IsOriginal: n.hasOriginalLog(), LastUnixNanos: stamp.UnixNanos}
	})
	return evidence
}

func (n *Node) hasOriginalLog() bool {
	return n.applied.Index > 0 && !n.incarnations.isOutdated && n.config.Log.IsOriginal() &&
		n.config.Log.GetPriorVoterCount() != rejoin.UnknownVoterCount
}

// readLastStamp returns false if the log does not hold its last durable entry, as after a snapshot, or cannot be read.
func (n *Node) readLastStamp() (_ logentry.Stamp, isKnown bool) {
	last := n.appends.durableLast
	if n.logEnd.position != last {
		firstIndex, _ := n.config.Log.FirstIndex()
		lastIndex, _ := n.config.Log.LastIndex()
		if last.Index < firstIndex || last.Index > lastIndex {
			return logentry.Stamp{}, false
		}
		entries, err := n.config.Log.Entries(last.Index, last.Index+1, 0)
		if err != nil || logentry.GetPosition(entries[0]) != last {
			return logentry.Stamp{}, false
		}
		stamp, _, err := logentry.DecodeEntry(entries[0])
		if err != nil {
			return logentry.Stamp{}, false
		}
		n.logEnd = logEnd{position: last, stamp: stamp}
	}
	return n.logEnd.stamp, last.Index > 0
}

// getOriginalEndUptime returns rejoin.Report.EndUptime.
func (n *Node) getOriginalEndUptime() *time.Duration {
	if !n.config.AssumesNoDiskSnapshots || !n.hasOriginalLog() {
		return nil
	}
	if stamp, isKnown := n.readLastStamp(); isKnown {
		return &stamp.LeaderUptime
	}
	return nil
}
