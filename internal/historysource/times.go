package historysource

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/archive"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

const insideGap = "in which the state is unknown"

// historyClient is the History service of a Source.
type historyClient struct {
	historypb.HistoryClient
	*Source
}

// GetRetention describes the history back to the last gap.
func (c historyClient) GetRetention(
	ctx context.Context, _ *historypb.GetRetentionRequest, _ ...grpc.CallOption,
) (*historypb.GetRetentionResponse, error) {
	current, err := c.loadLayout(ctx)
	if err != nil {
		return nil, err
	}
	response := proto.CloneOf(current.window)
	if last := current.getNewest().Last; response == nil {
		response = &historypb.GetRetentionResponse{Revision: last.Revision, CommitUnixNanos: last.CommitUnixNanos}
	}
	if joined := current.getJoined(); joined != nil {
		response.OldestRevision, response.OldestCommitUnixNanos =
			int64(joined.OldestRevision), joined.StartTime.UnixNano()
	}
	return response, nil
}

func (c historyClient) ResolveTime(
	ctx context.Context, request *historypb.ResolveTimeRequest, options ...grpc.CallOption,
) (*historypb.ResolveTimeResponse, error) {
	var liveResponse *historypb.ResolveTimeResponse
	liveErr := rpctypes.ErrGRPCCompacted
	_, isTime := request.Query.(*historypb.ResolveTimeRequest_UnixNanos)
	if c.live != nil {
		liveResponse, liveErr = c.HistoryClient.ResolveTime(ctx, request, options...)
		if liveErr == nil && !isTime || liveErr != nil && !isCompacted(liveErr) && findHistoryGap(liveErr) == nil {
			return liveResponse, liveErr
		}
	}
	loadLayout := c.loadLayout
	if liveErr == nil {
		loadLayout = c.getLayout
	}
	current, err := loadLayout(ctx)
	if err != nil {
		return nil, err
	}
	var header kv.RevisionHeader
	if isTime {
		liveHeader := kv.RevisionHeader{
			Revision: kv.Revision(liveResponse.GetRevision()), CommitUnixNanos: liveResponse.GetCommitUnixNanos(),
		}
		instant := time.Unix(0, request.GetUnixNanos())
		if err = c.checkRollback(ctx, current, instant, liveHeader); err == nil {
			header, err = current.findTime(ctx, instant, liveHeader, liveErr)
		}
	} else {
		header, err = current.findRevision(ctx, kv.Revision(request.GetRevision()))
	}
	if err != nil {
		return nil, err
	}
	return &historypb.ResolveTimeResponse{
		Revision: int64(header.Revision), CommitUnixNanos: header.CommitUnixNanos,
	}, nil
}

// findHistoryGap returns the detail of a server's error, or nil.
func findHistoryGap(err error) *historypb.HistoryGap {
	for _, detail := range status.Convert(err).Details() {
		if gap, isGap := detail.(*historypb.HistoryGap); isGap {
			return gap
		}
	}
	return nil
}

func findHeader(ctx context.Context, period *archive.Period, revision kv.Revision) (kv.RevisionHeader, error) {
	return period.FindHeader(ctx, func(header kv.RevisionHeader) bool { return header.Revision > revision })
}

func (l *layout) findRevision(ctx context.Context, requested kv.Revision) (kv.RevisionHeader, error) {
	period, revision, err := l.resolveRevision(requested)
	if err != nil {
		isInside := func(gap Gap) bool { return gap.LastRevision < requested && requested < gap.NextRevision }
		return kv.RevisionHeader{}, l.refuseGap(insideGap, isInside, err)
	}
	return findHeader(ctx, period, revision)
}

// findTime returns the revision that was current at instant. liveHeader and liveErr are the cluster's answer, which
// describes another history if that was founded or rolled back later.
func (l *layout) findTime(
	ctx context.Context, instant time.Time, liveHeader kv.RevisionHeader, liveErr error,
) (kv.RevisionHeader, error) {
	period := l.findPeriodAt(instant, liveErr != nil)
	switch {
	case period == nil && liveErr == nil && (liveHeader.Revision > kv.InitialRevision || !l.hasReassignedRevisions()):
		return liveHeader, nil
	case period == nil:
		return kv.RevisionHeader{}, l.explainMissingTime(instant, cmp.Or(liveErr, rpctypes.ErrGRPCCompacted))
	case liveErr == nil && l.isShared(period, kv.Revision(period.Last.Revision)) &&
		(period.Contains(liveHeader.Revision) || instant.After(period.EndTime)):
		return liveHeader, nil
	}
	header, err := period.FindHeader(ctx, func(header kv.RevisionHeader) bool {
		return header.CommitUnixNanos > instant.UnixNano()
	})
	if err != nil {
		return header, err
	}
	if !l.isShared(period, header.Revision) && !l.isInBranch(header.Revision) {
		return header, status.Errorf(codes.FailedPrecondition,
			"that time has revision %d, which the cluster has since assigned again or skipped; "+
				`"revctl snapshot restore --archive --at" restores its state`, header.Revision)
	}
	return header, cmp.Or(checkCutover(ctx, period, header.Revision), mvcc.CheckTimeUncertainty(instant.UnixNano(), header))
}

// findPeriodAt returns the element of l.archived that covers instant, or nil. With acceptsFirstCommit, that includes the
// printed commit time of its first revision.
func (l *layout) findPeriodAt(instant time.Time, acceptsFirstCommit bool) *archive.Period {
	var found *archive.Period
	for index, period := range l.archived {
		isPresent := l.window == nil && index == len(l.archived)-1
		switch {
		case period.Last.Revision == int64(kv.InitialRevision) && !isPresent:
			// The store was empty, but the data can have been in etcd.
		case !instant.Before(period.StartTime) && !archive.IsAfterPrinted(instant, period.EndTime):
			return period
		case acceptsFirstCommit && found == nil && !instant.Before(period.OldestCommitTime) &&
			!archive.IsAfterPrinted(instant, period.OldestCommitTime):
			found = period
		}
	}
	return found
}

// isShared reports whether revision of archived, which is an element of l.archived, denotes the same state here.
func (l *layout) isShared(archived *archive.Period, revision kv.Revision) bool {
	return slices.ContainsFunc(l.periods, func(period *archive.Period) bool {
		return period.Last == archived.Last && period.Contains(revision)
	}) && !slices.ContainsFunc(l.branches, func(branch Branch) bool { return branch.contains(revision) })
}

func (l *layout) hasReassignedRevisions() bool {
	return slices.ContainsFunc(l.archived, l.isReassigned)
}

// isReassigned reports whether the last revision of archived, which is an element of l.archived, denotes another state.
func (l *layout) isReassigned(archived *archive.Period) bool {
	lastRevision := kv.Revision(archived.Last.Revision)
	return lastRevision > kv.InitialRevision && !l.isShared(archived, lastRevision) &&
		!slices.ContainsFunc(l.branches, func(branch Branch) bool { return branch.contains(lastRevision) })
}

// checkRollback refuses liveHeader, the cluster's answer for instant, if that is its last revision before a rollback. The
// cluster does not know when the writes began that it has lost.
func (c historyClient) checkRollback(ctx context.Context, current *layout, instant time.Time, liveHeader kv.RevisionHeader) error {
	commitTime := time.Unix(0, liveHeader.CommitUnixNanos)
	if liveHeader.Revision <= kv.InitialRevision || !archive.IsAfterPrinted(instant, commitTime) || current.findPeriodAt(instant, false) != nil {
		return nil
	}
	index := slices.IndexFunc(current.archived, func(period *archive.Period) bool {
		return commitTime.Before(period.EndTime) && current.isReassigned(period)
	})
	if index < 0 {
		return nil
	}
	nextTime, err := c.live.GetCommitTime(ctx, int64(liveHeader.Revision+1))
	if err == nil && nextTime.Before(current.archived[index].EndTime) {
		return nil
	} else if err != nil && !errors.Is(err, rpctypes.ErrFutureRev) && !errors.Is(err, rpctypes.ErrCompacted) {
		return err
	}
	return status.Errorf(codes.FailedPrecondition, "the cluster was rolled back to revision %d, and the archive has a gap at that time, %s",
		liveHeader.Revision, insideGap)
}

// explainMissingTime returns the error for a time that no period covers, and that the cluster refuses with liveErr.
func (l *layout) explainMissingTime(instant time.Time, liveErr error) error {
	liveGap, oldest := findHistoryGap(liveErr), l.periods[0]
	switch {
	case l.window == nil && instant.After(l.getEndTime()):
		return status.Errorf(codes.FailedPrecondition, "the archive ends before that time, at %s",
			historypb.FormatTime(l.getEndTime()))
	case liveGap.GetStartUnixNanos() != 0:
		return liveErr
	case instant.Before(oldest.StartTime) && oldest.LastRevision > kv.InitialRevision &&
		int64(oldest.LastRevision) < liveGap.GetRevision():
		return rpctypes.ErrGRPCCompacted // The history starts before that import.
	}
	isInside := func(gap Gap) bool { return instant.After(gap.StartTime) && instant.Before(gap.EndTime) }
	return l.refuseGap(insideGap, isInside, liveErr)
}

// checkCutover refuses revision if a migration has copied it, because it then has the time of its copy.
func checkCutover(ctx context.Context, period *archive.Period, revision kv.Revision) error {
	cutoverRevision, err := period.GetCutoverRevision(ctx)
	if err != nil || revision >= cutoverRevision {
		return err
	}
	cutover, err := findHeader(ctx, period, cutoverRevision)
	return cmp.Or(err, mvcc.NewHistoryGapError(&historypb.HistoryGap{
		Revision: int64(cutoverRevision), EndUnixNanos: cutover.CommitUnixNanos,
	}))
}
