package historysource

import (
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/archive"
	"github.com/voskar-cloud/revstore/internal/kv"
)

// layout is the immutable result of a look at the archive and the window. It decides who answers for a revision.
type layout struct {
	// archived are the archive's periods, and periods those in which a revision is readable, without the revisions that
	// the cluster has assigned again. Both are oldest first, and not empty.
	archived, periods []*archive.Period
	// branches are the ends of periods that the cluster has skipped.
	branches []Branch
	loadTime time.Time
	// window is nil without a cluster.
	window *historypb.GetRetentionResponse
	// servesBranches and endsListsAtGap are set by Source.ServeBranches and Source.EndListsAtGap.
	servesBranches, endsListsAtGap bool
	// minListedRevision is the argument of Source.EndListsAtGap.
	minListedRevision int64
}

func (l *layout) getNewest() *archive.Period { return l.periods[len(l.periods)-1] }

func (l *layout) getEndTime() time.Time { return l.archived[len(l.archived)-1].EndTime }

// getWindowStart returns the oldest revision that the cluster serves.
func (l *layout) getWindowStart() kv.Revision {
	if l.window == nil {
		return math.MaxInt64
	}
	return kv.Revision(l.window.OldestRevision)
}

// findPeriod returns the period with revision, or nil. Inside the window, only a branch has one.
func (l *layout) findPeriod(revision kv.Revision) *archive.Period {
	index := slices.IndexFunc(l.periods, func(period *archive.Period) bool { return period.Contains(revision) })
	if index < 0 || revision > l.getWindowStart() && !l.isInBranch(revision) {
		return nil
	}
	return l.periods[index]
}

func (l *layout) isInBranch(revision kv.Revision) bool {
	return l.servesBranches && slices.ContainsFunc(l.branches, func(branch Branch) bool { return branch.contains(revision) })
}

// isArchived reports whether the archive answers for revision, where zero is the present.
func (l *layout) isArchived(revision kv.Revision) bool {
	return l.window == nil || 0 < revision && revision < l.getWindowStart() || l.isInBranch(revision)
}

// isBeforeGap reports whether the changes from revision, which is in period, to the present are incomplete.
func (l *layout) isBeforeGap(period *archive.Period, revision kv.Revision) bool {
	return period.LastRevision < l.getWindowStart() || l.isInBranch(revision)
}

// getJoined returns the period that extends the window, or nil. Without a cluster, that is the newest one.
func (l *layout) getJoined() *archive.Period {
	if l.window == nil {
		return l.getNewest()
	}
	if period := l.findPeriod(l.getWindowStart()); period != nil && period.OldestRevision < l.getWindowStart() {
		return period
	}
	return nil
}

// resolveRevision returns the period with revision, where zero is the archive's last, or the error of a server.
func (l *layout) resolveRevision(revision kv.Revision) (*archive.Period, kv.Revision, error) {
	if revision <= 0 {
		revision = l.getNewest().LastRevision
	}
	switch period := l.findPeriod(revision); {
	case period != nil:
		return period, revision, nil
	case l.window == nil && revision > l.getNewest().LastRevision:
		return nil, 0, rpctypes.ErrGRPCFutureRev
	default:
		return nil, 0, rpctypes.ErrGRPCCompacted
	}
}

// getRevision returns the revision for the header of a response from the archive.
func (l *layout) getRevision() int64 {
	if l.window == nil {
		return int64(l.getNewest().LastRevision)
	}
	return l.window.Revision
}

// Gap is a part of the history that neither the archive nor the window has.
type Gap struct {
	// LastRevision and StartTime are the last readable ones before it, and NextRevision and EndTime the first after it.
	LastRevision, NextRevision kv.Revision
	StartTime, EndTime         time.Time
}

func (l *layout) listGaps() (gaps []Gap) {
	for index, period := range l.periods {
		if period.LastRevision >= l.getWindowStart() || l.window == nil && period == l.getNewest() {
			break
		}
		gap := Gap{
			period.LastRevision, l.getWindowStart(),
			period.EndTime, client.ConvertUnixNanos(l.window.GetOldestCommitUnixNanos()),
		}
		if index+1 < len(l.periods) && l.periods[index+1].OldestRevision < gap.NextRevision {
			gap.NextRevision, gap.EndTime = l.periods[index+1].OldestRevision, l.periods[index+1].StartTime
		}
		gaps = append(gaps, gap)
	}
	return gaps
}

// Describe names the bounds of the gap.
func (g Gap) Describe(formatTime func(time.Time) string) string {
	return fmt.Sprintf("a gap from %s (revision %d) to %s (revision %d)",
		formatTime(g.StartTime), g.LastRevision, formatTime(g.EndTime), g.NextRevision)
}

// refuseGap returns the error for the first gap that matches, or else otherErr.
func (l *layout) refuseGap(consequence string, matches func(Gap) bool, otherErr error) error {
	gaps := l.listGaps()
	if index := slices.IndexFunc(gaps, matches); index >= 0 {
		return status.Errorf(codes.FailedPrecondition, "the archive has %s, %s",
			gaps[index].Describe(historypb.FormatTime), consequence)
	}
	return otherErr
}

// checkList fails unless a list has every change after the readable stateRevision up to lastRevision, where zero is the
// present. Any other list ends where its history does.
func (l *layout) checkList(stateRevision, lastRevision kv.Revision) error {
	if l.endsListsAtGap || 0 < lastRevision && lastRevision <= stateRevision {
		return nil
	}
	first, last := l.findPeriod(stateRevision), l.getJoined()
	if lastRevision > 0 && l.isArchived(lastRevision) {
		last = l.findPeriod(lastRevision)
	}
	for _, branch := range l.branches {
		leaves := branch.contains(stateRevision) && !branch.contains(lastRevision)
		enters := branch.contains(lastRevision) && (first != nil || stateRevision >= l.getWindowStart()) &&
			last != nil && !last.Contains(stateRevision)
		if l.servesBranches && (leaves || enters) {
			return status.Errorf(codes.FailedPrecondition, "the archive has %s, so no list of changes joins those and the cluster's",
				branch.Describe(historypb.FormatTime))
		}
	}
	if first == nil || first == last {
		return nil
	}
	isCrossed := func(gap Gap) bool {
		return stateRevision <= gap.LastRevision && (lastRevision <= 0 || lastRevision > gap.LastRevision)
	}
	return l.refuseGap("so the changes across it are unknown", isCrossed, nil)
}
