package mvcc

import (
	"cmp"
	"sort"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/clock"
	"github.com/voskar-cloud/revstore/internal/kv"
)

// maxCommitTimeLead exceeds the difference between the times of two leaders whose clocks count as right.
const maxCommitTimeLead = time.Second

// ResolveTime converts a time to a revision, or a revision to its commit time.
func (s *Store) ResolveTime(request *historypb.ResolveTimeRequest) (*historypb.ResolveTimeResponse, error) {
	view := s.acquireView()
	defer view.Release()
	var revision kv.Revision
	var err error
	switch query := request.Query.(type) {
	case *historypb.ResolveTimeRequest_UnixNanos:
		revision, err = view.findRevision(query.UnixNanos)
	case *historypb.ResolveTimeRequest_Revision:
		revision, err = view.resolveRevision(query.Revision)
	default:
		err = status.Error(codes.InvalidArgument, "revstore: neither unix_nanos nor revision is set")
	}
	if err != nil {
		return nil, err
	}
	header, err := view.GetHeader(revision)
	_, isTimeQuery := request.Query.(*historypb.ResolveTimeRequest_UnixNanos)
	if err == nil && isTimeQuery {
		err = cmp.Or(view.checkTime(request.GetUnixNanos(), header), view.checkSuccessorTime(revision, s.clusterUnixNanos.Load()),
			CheckTimeUncertainty(request.GetUnixNanos(), header))
	}
	if err != nil {
		return nil, err
	}
	return &historypb.ResolveTimeResponse{Revision: int64(revision), CommitUnixNanos: header.CommitUnixNanos}, nil
}

// findRevision returns the last revision committed at or before unixNanos.
func (r reader) findRevision(unixNanos int64) (kv.Revision, error) {
	var found kv.Revision
	for low, high := r.window.oldestRevision, r.GetRevision(); low <= high; {
		middle := low + (high-low)/2
		header, err := r.GetHeader(middle)
		if err != nil {
			return 0, err
		}
		if header.CommitUnixNanos <= unixNanos {
			found, low = header.Revision, middle+1
		} else {
			high = middle - 1
		}
	}
	return found, r.checkRevision(found)
}

// checkTime refuses unixNanos, which selects the revision of header, if that revision began with an import or with the
// restore of a backup, and the time is earlier than the start of that cluster.
//
// Neither records its time, because each member is prepared separately and all must have the same state. The header of
// an import has no commit time, and that of a jump has the time of the backup's last write.
func (v *sharedView) checkTime(unixNanos int64, header kv.RevisionHeader) error {
	// A copied revision has the time of its copy, so etcd may have been at any later one up to the cutover.
	if cutoverRevision := v.summary.migration.CutoverRevision; header.Revision < cutoverRevision {
		cutover, err := v.GetHeader(cutoverRevision)
		return cmp.Or(err, NewHistoryGapError(&historypb.HistoryGap{Revision: int64(cutoverRevision), EndUnixNanos: cutover.CommitUnixNanos}))
	}
	gap := &historypb.HistoryGap{Revision: int64(header.Revision), EndUnixNanos: v.summary.clusterStartUnixNanos}
	if header.Revision == kv.InitialRevision {
		return nil
	}
	if header.CommitUnixNanos != 0 {
		// Clients show a commit time rounded up to a millisecond.
		gap.StartUnixNanos = time.Unix(0, header.CommitUnixNanos-1).Truncate(time.Millisecond).Add(time.Millisecond).UnixNano()
		if unixNanos <= gap.StartUnixNanos {
			return nil
		}
		if err := v.checkLostRevisions(header.Revision, gap.StartUnixNanos); err != nil {
			return err
		}
		if isJump, err := v.isJump(header.Revision); err != nil || !isJump {
			return err
		}
	}
	if header.Revision < v.GetRevision() {
		next, err := v.GetHeader(header.Revision + 1)
		if err != nil {
			return err
		}
		gap.EndUnixNanos = selectEarlierTime(gap.EndUnixNanos, next.CommitUnixNanos)
	}
	if gap.EndUnixNanos != 0 && unixNanos >= gap.EndUnixNanos {
		return nil
	}
	return NewHistoryGapError(gap)
}

// checkLostRevisions refuses the times after startUnixNanos that select revision, if its successors were skipped. Only
// skipLostRevisions dates a jump later than its predecessor, and the lost writes can be from any time in between.
func (r reader) checkLostRevisions(revision kv.Revision, startUnixNanos int64) error {
	if revision >= r.window.jumpRevision {
		return nil
	}
	// The header of a skipped revision is that of the last one before the jump.
	next, err := r.GetHeader(revision + 1)
	if err != nil || next.Revision != revision {
		return err
	}
	skippedCount := sort.Search(int(r.window.jumpRevision-revision), func(index int) bool {
		header, headerErr := r.GetHeader(revision + 1 + kv.Revision(index))
		err = cmp.Or(err, headerErr)
		return header.Revision != revision
	})
	jump, jumpErr := r.GetHeader(revision + 1 + kv.Revision(skippedCount))
	return cmp.Or(err, jumpErr, NewHistoryGapError(&historypb.HistoryGap{
		Revision: int64(jump.Revision), StartUnixNanos: startUnixNanos, EndUnixNanos: jump.CommitUnixNanos,
	}))
}

// checkSuccessorTime refuses a time that selects revision only because the next one is dated after clusterUnixNanos, the
// present time or zero. A wrong clock dated that one, so it may have been written before the requested time.
func (v *sharedView) checkSuccessorTime(revision kv.Revision, clusterUnixNanos int64) error {
	if revision >= v.GetRevision() || clusterUnixNanos == 0 {
		return nil
	}
	next, err := v.GetHeader(revision + 1)
	if err != nil || next.CommitUnixNanos <= clusterUnixNanos+int64(maxCommitTimeLead) {
		return err
	}
	return status.Errorf(codes.FailedPrecondition, "revstore: the revisions after %d are dated %s or later, which is in the future, "+
		"because a clock was ahead; select the state by a revision instead of a time", revision, historypb.FormatTime(time.Unix(0, next.CommitUnixNanos)))
}

// CheckTimeUncertainty refuses unixNanos, which selects the revision of header, if that may have been written later.
func CheckTimeUncertainty(unixNanos int64, header kv.RevisionHeader) error {
	uncertainty := clock.DecodeUncertainty(header.CommitUnixNanos)
	if time.Duration(unixNanos-header.CommitUnixNanos) >= uncertainty {
		return nil
	}
	return status.Errorf(codes.FailedPrecondition, "revstore: revision %d is dated %s, but may have been written up to %v later, because the "+
		"clocks of the running voters differed; select the state by a revision instead of a time",
		header.Revision, historypb.FormatTime(time.Unix(0, header.CommitUnixNanos)), uncertainty)
}

// isJump reports whether JumpRevision began revision, which is in the window.
func (r reader) isJump(revision kv.Revision) (bool, error) {
	if revision >= r.window.jumpRevision || revision == r.window.baseRevision {
		return revision == r.window.jumpRevision, nil
	}
	previous, err := r.GetHeader(revision - 1)
	return previous.Revision != revision-1, err
}

func (a *applier) updateClusterStart() {
	if a.batch.UnixNanos != 0 {
		a.clusterStartUnixNanos = selectEarlierTime(a.clusterStartUnixNanos, a.batch.UnixNanos-int64(a.batch.Elapsed))
	}
}

// selectEarlierTime returns the lower of two times, of which knownUnixNanos is zero if it is unknown.
func selectEarlierTime(knownUnixNanos, unixNanos int64) int64 {
	return min(cmp.Or(knownUnixNanos, unixNanos), unixNanos)
}

// NewHistoryGapError refuses a time in gap.
func NewHistoryGapError(gap *historypb.HistoryGap) error {
	// Clients recognize a time before the window by the exact message of this error.
	refusal := status.Convert(rpctypes.ErrGRPCCompacted)
	if gap.StartUnixNanos != 0 {
		refusal = status.New(codes.OutOfRange, "revstore: "+gap.DescribeBounds(historypb.FormatTime))
	}
	refusal, err := refusal.WithDetails(gap)
	return cmp.Or(err, refusal.Err())
}
