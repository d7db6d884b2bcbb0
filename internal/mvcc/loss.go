package mvcc

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// This file continues a log that may lack committed entries. The last entries of that log may be acknowledged, or may
// have been superseded by lost ones with the same revisions. So they take effect, but their revisions are withdrawn,
// unless a survivor knows that they were committed.

// slowClockJump replaces the clock in a jump whose time is not after the last commit.
const slowClockJump = 1_000_000_000

// revisionRange holds the revisions from start up to, but not including, end.
type revisionRange struct{ start, end kv.Revision }

// findWithdrawnRange returns the withdrawn range that contains revision.
func (w *window) findWithdrawnRange(revision kv.Revision) (withdrawn revisionRange, isFound bool) {
	for _, withdrawn := range w.withdrawnRanges {
		if withdrawn.start <= revision && revision < withdrawn.end {
			return withdrawn, true
		}
	}
	return revisionRange{}, false
}

// GetHeader is storage.Reader.GetHeader, except that it treats a withdrawn revision as a skipped one.
func (r reader) GetHeader(revision kv.Revision) (kv.RevisionHeader, error) {
	if withdrawn, isFound := r.window.findWithdrawnRange(revision); isFound {
		revision = max(withdrawn.start-1, r.window.baseRevision)
	}
	return r.Reader.GetHeader(revision)
}

func (a *applier) confirmRevision(revision kv.Revision) {
	if a.clusterVersion.Has(clusterversion.JumpAfterLoss) {
		a.window.confirmedRevision = max(a.window.confirmedRevision, revision)
	}
}

// getConfirmedRevision includes the revisions of a migration, which etcd has committed.
func (a *applier) getConfirmedRevision() kv.Revision {
	return max(a.window.confirmedRevision, a.migration.CutoverRevision)
}

func (a *applier) canJump() bool {
	return a.clusterVersion.Has(clusterversion.JumpAfterLoss) && !a.migration.Phase.IsForwarding()
}

func (a *applier) hasUnconfirmedRevisions() bool {
	return a.canJump() && a.revision > a.getConfirmedRevision()
}

// skipLostRevisions jumps to the revision at which a restore would start now, with the effects of JumpRevision on reads
// and watches. The revisions of a migration are etcd's, so none of them is lost.
func (a *applier) skipLostRevisions() error {
	if !a.canJump() {
		return nil
	}
	if err := a.confirmPublishedRevision(); err != nil {
		return err
	}
	revision := kv.Revision(a.batch.UnixNanos/int64(time.Microsecond)) + a.revisionOffset
	if a.batch.UnixNanos <= a.commitUnixNanos || revision <= a.revision {
		revision = max(revision, a.revision+slowClockJump)
	}
	a.commitUnixNanos = max(a.commitUnixNanos, a.batch.UnixNanos)
	a.hash = mixHash(a.hash, int64(revision), a.commitUnixNanos)
	return a.beginJump(revision, a.getConfirmedRevision())
}

// confirmPublishedRevision confirms the revision of the notice with which the batch of a jump starts.
func (a *applier) confirmPublishedRevision() error {
	if !a.clusterVersion.Has(clusterversion.JumpNotice) || len(a.batch.Commands) == 0 {
		return nil
	}
	payload, isNotice := bytes.CutPrefix(a.batch.Commands[0], []byte{byte(kindCommitNotice)})
	if !isNotice {
		return nil
	}
	revision, _, err := a.decodeCommitNotice(payload)
	a.confirmRevision(revision)
	return err
}

// beginJump makes revision the current one, and withdraws the revisions between confirmedRevision and it. Each key
// whose current version is withdrawn is written again in revision, so that no comparison with the former one succeeds.
// The keys keep their creation revisions, by which locks are ordered.
func (a *applier) beginJump(revision, confirmedRevision kv.Revision) error {
	lastRevision := a.revision
	a.revision, a.window.jumpRevision = revision, revision
	header := kv.RevisionHeader{Revision: revision, CommitUnixNanos: a.commitUnixNanos}
	if err := a.engine.BeginRevision(header); err != nil || lastRevision <= confirmedRevision {
		return err
	}
	// An earlier range that ends after confirmedRevision is from an unconfirmed jump, and merges with the new one.
	added := revisionRange{confirmedRevision + 1, revision}
	retained := slices.DeleteFunc(slices.Clone(a.window.withdrawnRanges), func(earlier revisionRange) bool {
		if earlier.end >= added.start {
			added.start = min(added.start, earlier.start)
		}
		return earlier.end >= added.start || earlier.end <= a.window.baseRevision
	})
	a.window.withdrawnRanges = append(retained, added)

	// No watch starts at or before a jump, so the observer needs no events.
	a.openChange(header)
	a.isOversized = true
	defer a.endRevision()
	var putErr error
	filter := storage.RevisionFilter{MinModRevision: confirmedRevision + 1}
	query := storage.KeyQuery{Revision: revision, Filter: filter, WithValues: true}
	err := a.engine.ScanKeys(query, func(version *kv.KeyValue) bool {
		previous := cloneVersion(version)
		value := newPutValue(previous.Value)
		putErr = a.putKey(previous.Key, &value, previous.Lease, &previous)
		return putErr == nil
	})
	return cmp.Or(err, putErr)
}

// BeginUncommittedLog states that the next batches, which are from a backup, may never have been committed.
// isProvisional is that field of the last applied Batch. The revisions up to publishedRevision were committed in any case.
func (s *Store) BeginUncommittedLog(isProvisional bool, publishedRevision kv.Revision) {
	if a := &s.applier; a.canJump() {
		a.lastCommittedRevision = a.revision
		if isProvisional {
			a.lastCommittedRevision = a.getConfirmedRevision()
		}
		a.lastCommittedRevision = max(a.lastCommittedRevision, publishedRevision)
	}
}

// withholdChanges replaces the published summary, but keeps the revision and the keys that readers see.
func (s *Store) withholdChanges() {
	if s.heldView == nil {
		s.heldView = s.acquireView()
	}
	s.heldView.referenceCount.Add(1)
	visible := s.applier.summary
	visible.revision, visible.window = s.heldView.summary.revision, s.heldView.summary.window
	s.replaceView(visible, s.heldView)
	s.applier.resetChanges()
}

func (s *Store) releaseHeldView() {
	if s.heldView != nil {
		s.heldView.Release()
		s.heldView = nil
	}
}
