package historysource

import (
	"context"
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
	missingErr := rpctypes.ErrGRPCCompacted
	if c.live != nil {
		response, err := c.HistoryClient.ResolveTime(ctx, request, options...)
		if missingErr = err; !isCompacted(err) {
			return response, err
		}
	}
	current, err := c.loadLayout(ctx)
	if err != nil {
		return nil, err
	}
	var header kv.RevisionHeader
	if _, isTime := request.Query.(*historypb.ResolveTimeRequest_UnixNanos); isTime {
		header, err = current.findTime(ctx, time.Unix(0, request.GetUnixNanos()), missingErr)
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

// findTime fails with missingErr for a time before the archive.
func (l *layout) findTime(
	ctx context.Context, instant time.Time, missingErr error,
) (header kv.RevisionHeader, err error) {
	// Printed times are rounded up to a millisecond.
	isAfter := func(end time.Time) bool { return instant.Sub(end) > time.Millisecond }
	index := slices.IndexFunc(l.periods, func(period *archive.Period) bool {
		return !instant.Before(period.StartTime) && !isAfter(period.EndTime)
	})
	if index < 0 {
		if end := l.getNewest().EndTime; l.window == nil && isAfter(end) {
			return header, status.Errorf(codes.FailedPrecondition, "the archive ends before that time, at %s",
				historypb.FormatTime(end))
		}
		isInside := func(gap Gap) bool { return instant.After(gap.StartTime) && instant.Before(gap.EndTime) }
		return header, l.refuseGap(insideGap, isInside, missingErr)
	}
	header, err = l.periods[index].FindHeader(ctx, func(header kv.RevisionHeader) bool {
		return header.CommitUnixNanos > instant.UnixNano()
	})
	switch {
	case err != nil:
		return header, err
	case l.findPeriod(header.Revision) != l.periods[index]:
		return header, status.Errorf(codes.FailedPrecondition,
			"that time has revision %d, which the cluster has since assigned again or skipped; "+
				`"revctl snapshot restore --archive --at" restores its state`, header.Revision)
	default:
		return header, mvcc.CheckTimeUncertainty(instant.UnixNano(), header)
	}
}
