package mvcc

import (
	"fmt"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/protofield"
)

const (
	noticeRevisionField      = 1
	noticeLeaseSequenceField = 2
)

// BuildCommitNotice returns a command that names the writes applied so far, or nil if none is due. It has no response.
//
// An entry's time precedes its commit by an unknown delay, but the time of its notice follows the commit. So from
// cluster version 2 on, history and leases age only from a notice.
func (s *Store) BuildCommitNotice() []byte {
	current := s.getSummary()
	if !current.isNoticeDue {
		return nil
	}
	return protofield.AppendInteger(EncodeCommitNotice(current.revision), noticeLeaseSequenceField, current.leaseSequence)
}

// EncodeCommitNotice returns a notice that names only revision. As the first command of a Batch with FollowsLoss, it keeps
// the jump from withdrawing the revisions up to that one.
func EncodeCommitNotice(revision kv.Revision) []byte {
	return protofield.AppendInteger([]byte{byte(kindCommitNotice)}, noticeRevisionField, int64(revision))
}

// HasOverdueLeases reports whether the last batch reached its limit of expiry work. A commit notice is then due, only
// to cause another batch.
func (s *Store) HasOverdueLeases() bool { return s.getSummary().hasOverdueLeases }

func (a *applier) updateNoticeDue() {
	a.hasOverdueLeases = a.leases.FindOverdueLease(a.now) != nil && !a.areLeasesSuspended()
	a.isNoticeDue = a.clusterVersion.Has(clusterversion.CommitNotices) &&
		(a.isMarkDue(a.revision) || a.hasUnconfirmedRevisions() || a.leases.HasUnstartedLeases() || a.hasOverdueLeases)
}

func (a *applier) decodeCommitNotice(payload []byte) (revision kv.Revision, leaseSequence int64, err error) {
	fields := protofield.Reader{Remaining: payload}
	for fields.ReadField() {
		switch fields.Number {
		case noticeRevisionField:
			revision = min(kv.Revision(fields.Integer), a.revision)
		case noticeLeaseSequenceField:
			leaseSequence = fields.Integer
		default:
			fields.Err = a.refuseUnknownField(newUnknownFieldError("the command", fields.Number))
		}
	}
	if fields.Err != nil {
		return 0, 0, fmt.Errorf("decode commit notice: %w", fields.Err)
	}
	return revision, leaseSequence, nil
}

func (a *applier) applyCommitNotice(payload []byte) error {
	revision, leaseSequence, err := a.decodeCommitNotice(payload)
	if err != nil {
		return err
	}
	a.addMarkIfDue(revision)
	a.confirmRevision(revision)
	a.leases.StartLeases(leaseSequence, a.now)
	a.hash = mixHash(a.hash, int64(kindCommitNotice), int64(revision), leaseSequence, int64(a.now))
	return nil
}
