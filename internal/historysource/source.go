// Package historysource joins an archive and the history window of a cluster into one history, behind an ordinary
// client. The cluster answers whatever it can, and takes all writes. The archive answers the reads before its window.
//
// A gap divides the history into periods. Each can be read, but no list of changes crosses a gap: one that starts in an
// earlier period is refused, and any other ends at the gap as it would at the start of the window.
//
// A Source is safe for concurrent use.
package historysource

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/archive"
	"github.com/voskar-cloud/revstore/internal/kv"
)

// maxLayoutAge bounds the time for which a Source reads the files of a base that has expired.
const maxLayoutAge = time.Minute

// ErrForeignArchive reports an archive whose history is not that of the cluster.
var ErrForeignArchive = errors.New("the archive is not of this cluster")

// Source is the joined history.
type Source struct {
	// Client has the methods of KV and History. Of a Range in the archive, it supports only the options for the end,
	// the revision, the limit and keys only, and Count does not exceed the limit by more than one.
	Client *client.Client

	// archive is nil if the layout is fixed.
	archive *archive.History
	// live is nil if the archive is read alone.
	live   *client.Client
	layout atomic.Pointer[layout]
}

// layout is the immutable result of a look at the archive and the window.
type layout struct {
	periods  []*archive.Period
	loadTime time.Time
	// window is nil without a cluster.
	window *historypb.GetRetentionResponse
}

// OpenArchive joins stored and the window of live, which may be nil. It fails with ErrForeignArchive if the two do not
// belong together.
func OpenArchive(ctx context.Context, stored archive.Archive, live *client.Client) (*Source, error) {
	s := &Source{archive: archive.NewHistory(stored), live: live}
	s.layout.Store(&layout{})
	current, err := s.loadLayout(ctx)
	if err == nil && live != nil {
		err = s.checkOrigin(ctx, current)
	}
	if err != nil {
		return nil, err
	}
	s.Client = s.newClient()
	return s, nil
}

func (s *Source) newClient() *client.Client {
	connection, joined := liveConnection{s.live}, clientv3.NewCtxClient(context.Background())
	var optionSource *clientv3.Client
	if s.live != nil {
		optionSource = s.live.Client
	}
	joined.KV = clientv3.NewKVFromKVClient(keyClient{pb.NewKVClient(connection), s}, optionSource)
	return client.WrapHistory(joined, historyClient{historypb.NewHistoryClient(connection), s})
}

// OpenPeriodBeforeGap returns a client whose history is the period with revision, and that period's last revision. It
// returns nil unless a gap follows revision. The client need not be closed.
func (s *Source) OpenPeriodBeforeGap(revision int64) (_ *client.Client, lastRevision int64) {
	current := s.layout.Load()
	period := current.findPeriod(kv.Revision(revision))
	if period == nil || period.LastRevision >= current.getWindowStart() {
		return nil, 0
	}
	earlier := &Source{}
	earlier.layout.Store(&layout{periods: []*archive.Period{period}})
	return earlier.newClient(), int64(period.LastRevision)
}

// GetEndTime returns the time of the newest point that has been seen.
func (s *Source) GetEndTime() time.Time { return s.layout.Load().getNewest().EndTime }

// GetOldestRevision returns the first revision of the oldest period that has been seen.
func (s *Source) GetOldestRevision() int64 { return int64(s.layout.Load().periods[0].OldestRevision) }

// Close leaves the client of the cluster open.
func (s *Source) Close() { _ = s.Client.Close() } // It has no connection.

// loadLayout reads the window, and the archive's points unless those that are known reach it.
func (s *Source) loadLayout(ctx context.Context) (_ *layout, err error) {
	current := new(*s.layout.Load())
	if s.live != nil {
		if current.window, err = s.live.GetRetention(ctx); err != nil {
			return nil, err
		}
	}
	if s.isOutdated(current) || s.live != nil && current.getNewest().LastRevision < current.getWindowStart() {
		current.loadTime = time.Now()
		if current.periods, err = s.archive.ListPeriods(ctx); err != nil {
			return nil, err
		}
	}
	s.layout.Store(current)
	return current, nil
}

func (s *Source) isOutdated(current *layout) bool {
	return s.archive != nil && time.Since(current.loadTime) > maxLayoutAge
}

// getLayout is loadLayout, but may return a window that has since advanced.
func (s *Source) getLayout(ctx context.Context) (*layout, error) {
	if current := s.layout.Load(); !s.isOutdated(current) {
		return current, nil
	}
	return s.loadLayout(ctx)
}

// checkOrigin accepts an archive that agrees with the window on a commit time, as after a restore. Without a common
// revision, it needs the cluster's id.
func (s *Source) checkOrigin(ctx context.Context, current *layout) error {
	requestCtx, cancel := s.live.LimitContext(ctx)
	defer cancel()
	response, err := s.live.Txn(requestCtx).Commit()
	if err != nil {
		return err
	}
	archivedID, liveID := current.getNewest().Last.ClusterID, response.Header.GetClusterId()
	isRelated := archivedID == liveID
	if joined := current.getJoined(); joined != nil {
		header, err := findHeader(ctx, joined, current.getWindowStart())
		if err != nil {
			return err
		}
		isRelated = header.CommitUnixNanos == current.window.OldestCommitUnixNanos
	} else if !isRelated {
		if isRelated, err = s.hasCommonRevision(ctx, current.periods); err != nil {
			return err
		}
	}
	if !isRelated {
		return fmt.Errorf("%w: it holds cluster %x, whose history cluster %x does not continue",
			ErrForeignArchive, archivedID, liveID)
	}
	return nil
}

// hasCommonRevision reports whether the window has the start or the end of one of periods. A cluster that was restored
// to an earlier point has only the start, of which revision 1 has no commit time.
func (s *Source) hasCommonRevision(ctx context.Context, periods []*archive.Period) (bool, error) {
	for _, period := range slices.Backward(periods) {
		for _, revision := range []kv.Revision{period.LastRevision, max(period.OldestRevision, 2)} {
			commitTime, err := s.live.GetCommitTime(ctx, int64(revision))
			if err != nil || commitTime.IsZero() {
				continue // The window lacks that revision.
			}
			header, err := findHeader(ctx, period, revision)
			if err != nil || commitTime.Equal(client.ConvertUnixNanos(header.CommitUnixNanos)) {
				return err == nil, err
			}
		}
	}
	return false, nil
}

func (l *layout) getNewest() *archive.Period { return l.periods[len(l.periods)-1] }

// getWindowStart returns the oldest revision that the cluster serves.
func (l *layout) getWindowStart() kv.Revision {
	if l.window == nil {
		return math.MaxInt64
	}
	return kv.Revision(l.window.OldestRevision)
}

// findPeriod returns the period with revision, or nil. No revision inside the window has one: those that the cluster
// refuses were skipped by its restore, and are not part of its history.
func (l *layout) findPeriod(revision kv.Revision) *archive.Period {
	index := slices.IndexFunc(l.periods, func(period *archive.Period) bool { return period.Contains(revision) })
	if index < 0 || revision > l.getWindowStart() {
		return nil
	}
	return l.periods[index]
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

// ListGaps returns those that were known at the last read, oldest first.
func (s *Source) ListGaps() []Gap { return s.layout.Load().listGaps() }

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

func isCompacted(err error) bool { return errors.Is(rpctypes.Error(err), rpctypes.ErrCompacted) }

// liveConnection gives each call the timeout of the cluster's client. Source.Client has none, because a read of the
// archive takes as many requests as it needs, each with its own timeout.
type liveConnection struct{ live *client.Client }

var errNoCluster = status.Error(codes.FailedPrecondition, "the archive is read without its cluster")

func (c liveConnection) Invoke(
	ctx context.Context, method string, request, reply any, options ...grpc.CallOption,
) error {
	if c.live == nil {
		return errNoCluster
	}
	ctx, cancel := c.live.LimitContext(ctx)
	defer cancel()
	err := c.live.ActiveConnection().Invoke(ctx, method, request, reply, options...)
	return convertContextError(ctx, err)
}

// convertContextError returns the error of ctx in place of the status that it has caused.
func convertContextError(ctx context.Context, err error) error {
	if code := status.Code(err); ctx.Err() != nil && (code == codes.DeadlineExceeded || code == codes.Canceled) {
		return ctx.Err()
	}
	return err
}

func (c liveConnection) NewStream(
	ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	if c.live == nil {
		return nil, errNoCluster
	}
	ctx, cancel := c.live.LimitContext(ctx)
	options = append(options, grpc.OnFinish(func(error) { cancel() }))
	return c.live.ActiveConnection().NewStream(ctx, description, method, options...)
}
