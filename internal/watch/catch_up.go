package watch

import (
	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/kv"
)

const (
	// minCatchUpRatio is the number of revisions that a lagging cursor may always read per written revision.
	minCatchUpRatio = 1.5
	// maxDeficitRevisions bounds the exempt reads of a client that resumes after a pause.
	maxDeficitRevisions = 1 << 16
)

// catchUp is the progress of a lagging cursor since it last took events from its feed. The zero value starts one.
type catchUp struct {
	// readBytes is the output of the reads from startRevision on. The caller adds to it.
	readBytes     int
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
	c.deficitRevisions += minCatchUpRatio*float64(hubRevision-c.hubRevision) - float64(nextRevision-c.nextRevision)
	c.deficitRevisions = min(max(c.deficitRevisions, 0), maxDeficitRevisions)
	c.hubRevision, c.nextRevision = hubRevision, nextRevision
	if nextRevision > c.startRevision {
		bytesPerRevision := float64(c.readBytes) / float64(nextRevision-c.startRevision)
		controller.ReportBacklog(&c.report, bytesPerRevision*float64(hubRevision-nextRevision))
	}
	return c.deficitRevisions > 0
}
