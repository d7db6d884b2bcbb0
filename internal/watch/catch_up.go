package watch

import (
	"time"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/kv"
)

const (
	// minCatchUpRatio is the number of revisions that a lagging cursor may always read per written revision.
	minCatchUpRatio = 1.5
	// maxDeficitRevisions bounds the exempt reads of a client that resumes after a pause.
	maxDeficitRevisions = 1 << 16
	// The first initialReadCount reads of a watcher are never exempt. They fill the flow-control window and the queue
	// of its stream, so they complete even if the client receives nothing. A client that has taken minReceivingBytes from
	// the feed is known to receive.
	initialReadCount  = 8
	minReceivingBytes = 1 << 20
	// An exempt read waits up to joinDelay for the other watchers of its feed, which are still sending the result of the
	// last shared read. It stops doing so at a deficit of maxJoinDeficitRevisions, so minCatchUpRatio holds at any rate.
	joinDelay               = 4 * time.Millisecond
	maxJoinDeficitRevisions = 1 << 12
)

// catchUp is the progress of a lagging cursor since it last took events from its feed. The zero value starts one.
type catchUp struct {
	// recentBytes is all that a watcher has taken from its feed. It is the only field that outlasts a catch-up.
	recentBytes int
	// readBytes is the output of the reads from startRevision on. The caller adds to it.
	readBytes     int
	readCount     int
	startRevision kv.Revision
	report        admission.BacklogReport
	// deficitRevisions is how far the cursor is short of minCatchUpRatio. The background share alone can be lower than
	// the write rate, and the cursor would then never become current.
	deficitRevisions float64
	// These are the arguments of the last recordRead.
	hubRevision, nextRevision kv.Revision
}

// recordRead reports whether the read that starts at nextRevision is exempt from the background share.
func (c *catchUp) recordRead(controller *admission.Controller, hubRevision, nextRevision kv.Revision) (isExempt bool) {
	if c.hubRevision == 0 {
		c.startRevision, c.hubRevision, c.nextRevision = nextRevision, hubRevision, nextRevision
	}
	c.readCount++
	c.deficitRevisions += minCatchUpRatio*float64(hubRevision-c.hubRevision) - float64(nextRevision-c.nextRevision)
	c.deficitRevisions = min(max(c.deficitRevisions, 0), maxDeficitRevisions)
	c.hubRevision, c.nextRevision = hubRevision, nextRevision
	if nextRevision > c.startRevision {
		bytesPerRevision := float64(c.readBytes) / float64(nextRevision-c.startRevision)
		controller.ReportBacklog(&c.report, bytesPerRevision*float64(hubRevision-nextRevision))
	}
	return c.deficitRevisions > 0
}

// recordRecentEvents ends the catch-up of a watcher that has taken sizeBytes from its feed.
func (c *catchUp) recordRecentEvents(sizeBytes int) {
	*c = catchUp{recentBytes: c.recentBytes + sizeBytes}
}

// isReceiving reports whether the client is known to read its responses.
func (c *catchUp) isReceiving() bool {
	return c.readCount > initialReadCount || c.recentBytes >= minReceivingBytes
}

// getMaxReadBytes returns the limit on the next read.
func (c *catchUp) getMaxReadBytes() int {
	if c.recentBytes < minReceivingBytes {
		return c.readBytes / rampDivisor
	}
	return (c.recentBytes + c.readBytes) / rampDivisor
}

// getExemptDelay returns the longest time for which an exempt read of watcher waits for the background share.
func (h *Hub) getExemptDelay(watcher *watcher) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if watcher.feed.watcherCount == 1 || watcher.catchUp.deficitRevisions >= maxJoinDeficitRevisions {
		return 0
	}
	return joinDelay
}
