package watch

import "github.com/voskar-cloud/revstore/internal/kv"

const (
	// minCatchUpRatio is the number of revisions that a lagging cursor may always read per written revision.
	minCatchUpRatio = 1.5
	// maxDeficitRevisions bounds the exempt reads of a client that resumes after a pause.
	maxDeficitRevisions = 1 << 16
)

// catchUpDeficit counts the revisions by which a lagging cursor is short of minCatchUpRatio. The background share alone
// can be lower than the write rate, and the cursor would then never become current. The zero value starts a catch-up.
type catchUpDeficit struct {
	revisionCount float64
	// These are the arguments of the last recordRead.
	hubRevision, nextRevision kv.Revision
}

// recordRead reports whether the read that starts at nextRevision is exempt from the background share.
func (d *catchUpDeficit) recordRead(hubRevision, nextRevision kv.Revision) (isExempt bool) {
	if d.hubRevision != 0 {
		d.revisionCount += minCatchUpRatio*float64(hubRevision-d.hubRevision) - float64(nextRevision-d.nextRevision)
		d.revisionCount = min(max(d.revisionCount, 0), maxDeficitRevisions)
	}
	d.hubRevision, d.nextRevision = hubRevision, nextRevision
	return d.revisionCount > 0
}
