// Package historysource joins an archive and the history window of a cluster into one history, behind an ordinary
// client. The cluster answers whatever it can, and takes all writes. The archive answers the reads before its window.
//
// A gap divides the history into periods. Each can be read, but no list of changes crosses a gap: one that starts in an
// earlier period is refused, and any other ends at the gap as it would at the start of the window.
//
// A revision belongs to the cluster if that can read it, and otherwise to at most one period. A time belongs to the period
// that covers it, and otherwise to the cluster. Each refusal has one meaning:
//
//   - The compacted error: the state precedes all history, or neither has the skipped revision.
//   - A historypb.HistoryGap: the state precedes a cutover or an import, or a restore has lost it.
//   - FailedPrecondition: the state is in a gap or after the archive, or its revision was assigned again.
//
// A Source is safe for concurrent use.
package historysource

import (
	"context"
	"errors"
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

// deriveSource returns a Source whose layout has the changes of edit. It need not be closed.
func (s *Source) deriveSource(edit func(*layout)) *Source {
	derived, current := &Source{archive: s.archive, live: s.live}, new(*s.layout.Load())
	edit(current)
	derived.layout.Store(current)
	derived.Client = derived.newClient()
	return derived
}

// ServeBranches returns a Source that also reads the revisions of each Branch. It is not for a caller that derives the
// bounds of its reads from the cluster's revisions, because those could fall into a branch.
func (s *Source) ServeBranches() *Source {
	return s.deriveSource(func(current *layout) { current.servesBranches = true })
}

// EndListsAtGap returns a Source that has the history after the last gap, for a caller that reads the earlier one from
// a Period. A list with a lower bound also omits the changes before minRevision.
func (s *Source) EndListsAtGap(minRevision int64) *Source {
	return s.deriveSource(func(current *layout) {
		current.servesBranches, current.endsListsAtGap, current.minListedRevision = false, true, minRevision
	})
}

// Period is a part of the archive that a gap separates from the present.
type Period struct {
	// Client has only this history, and need not be closed.
	Client                       *client.Client
	OldestRevision, LastRevision int64
	StartTime, EndTime           time.Time
}

// ListPeriodsBeforeGap returns the period with revision and the later ones that a gap follows, oldest first. It returns
// none unless a gap follows revision.
func (s *Source) ListPeriodsBeforeGap(revision int64) (periods []Period) {
	current := s.layout.Load()
	first := current.findPeriod(kv.Revision(revision))
	if first == nil || !current.isBeforeGap(first, kv.Revision(revision)) {
		return nil
	}
	for _, period := range current.periods[slices.Index(current.periods, first):] {
		if period == first || current.isBeforeGap(period, period.OldestRevision) {
			earlier := &Source{}
			earlier.layout.Store(&layout{archived: []*archive.Period{period}, periods: []*archive.Period{period}})
			periods = append(periods,
				Period{earlier.newClient(), int64(period.OldestRevision), int64(period.LastRevision), period.StartTime, period.EndTime})
		}
	}
	return periods
}

// IsPeriodStart reports whether the archive has the state of revision, and nothing has its predecessor.
func (s *Source) IsPeriodStart(revision int64) bool {
	current := s.layout.Load()
	period := current.findPeriod(kv.Revision(revision))
	return period != nil && int64(period.OldestRevision) == revision && current.isArchived(period.OldestRevision)
}

// ListGaps returns those that were known at the last read, oldest first.
func (s *Source) ListGaps() []Gap { return s.layout.Load().listGaps() }

// ListBranches is ListGaps for branches.
func (s *Source) ListBranches() []Branch { return slices.Clone(s.layout.Load().branches) }

// GetEndTime returns the time of the newest point that has been seen.
func (s *Source) GetEndTime() time.Time { return s.layout.Load().getEndTime() }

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
		if current.archived, err = s.archive.ListPeriods(ctx); err == nil {
			err = s.setPeriods(ctx, current)
		}
		if err != nil {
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
