package mvcc

import (
	"time"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
)

// GetRevisionOffset returns the largest amount by which the revision has exceeded the Unix time in microseconds, in
// this cluster or in one that it was restored from. It is zero before cluster version 3.
func (s *Store) GetRevisionOffset() kv.Revision { return s.getSummary().revisionOffset }

// updateRevisionOffset runs after each batch. Those that prepare a restored store have no time.
func (a *applier) updateRevisionOffset() {
	if a.clusterVersion.Has(clusterversion.RevisionOffset) && a.batch.UnixNanos != 0 {
		unixMicros := max(a.batch.UnixNanos, a.commitUnixNanos) / int64(time.Microsecond)
		a.revisionOffset = max(a.revisionOffset, a.revision-kv.Revision(unixMicros))
	}
}

// slowClockJump replaces the clock in a jump whose time is not after the last commit.
const slowClockJump = 1_000_000_000

// skipLostRevisions jumps to the revision at which a restore would start now, with the effects of JumpRevision on reads and
// watches. The revisions of a migration are etcd's, so none of them is lost.
func (a *applier) skipLostRevisions() error {
	if !a.clusterVersion.Has(clusterversion.JumpAfterLoss) || a.migration.Phase.IsForwarding() {
		return nil
	}
	revision := kv.Revision(a.batch.UnixNanos/int64(time.Microsecond)) + a.revisionOffset
	if a.batch.UnixNanos <= a.commitUnixNanos || revision <= a.revision {
		revision = max(revision, a.revision+slowClockJump)
	}
	a.revision, a.window.jumpRevision = revision, revision
	a.commitUnixNanos = max(a.commitUnixNanos, a.batch.UnixNanos)
	a.hash = mixHash(a.hash, int64(revision), a.commitUnixNanos)
	return a.engine.BeginRevision(kv.RevisionHeader{Revision: revision, CommitUnixNanos: a.commitUnixNanos})
}
