package historysource

import (
	"cmp"
	"context"
	"encoding/json"
	"iter"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/archive"
	"github.com/voskar-cloud/revstore/internal/changepage"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// A page from the archive ends at either limit. It is large, because the values of each take a pass over earlier
// tables.
const (
	maxPageVersionCount = 10_000
	maxPageValueBytes   = 32 << 20
)

// listPhase is the source of a page.
type listPhase int

const (
	// phaseWindowOnly is for a window that the archive does not extend.
	phaseWindowOnly listPhase = iota
	phaseWindow
	phaseArchive
	phasePredating
)

// listPosition is the content of a page token.
type listPosition struct {
	Phase     listPhase
	LiveToken []byte
	// Revision is the newest one that can have unlisted changes. LastKey is empty, or the last listed key in it.
	Revision kv.Revision
	LastKey  []byte
	// NextKey is where phasePredating continues.
	NextKey []byte
}

// versionPage builds one response of ListVersions.
type versionPage struct {
	historyClient
	request  *historypb.ListVersionsRequest
	response *historypb.ListVersionsResponse
	position listPosition
}

func (c historyClient) ListVersions(
	ctx context.Context, request *historypb.ListVersionsRequest, options ...grpc.CallOption,
) (_ *historypb.ListVersionsResponse, err error) {
	if minRevision := c.layout.Load().minListedRevision; 0 < request.MinRevision && request.MinRevision < minRevision {
		request = proto.CloneOf(request)
		request.MinRevision = minRevision
	}
	page := &versionPage{historyClient: c, request: request, response: &historypb.ListVersionsResponse{}}
	switch {
	case len(request.Key) == 0:
		err = rpctypes.ErrGRPCEmptyKey
	case len(request.PageToken) == 0:
		err = page.selectStart(ctx)
	case json.Unmarshal(request.PageToken, &page.position) != nil:
		err = status.Error(codes.InvalidArgument, "page_token is not from ListVersions")
	}
	hasMore := false
	if err == nil && page.position.Phase <= phaseWindow {
		hasMore, err = page.addWindowVersions(ctx, options)
	} else if err == nil {
		hasMore, err = page.addArchivedVersions(ctx)
	}
	if err != nil {
		return nil, err
	}
	if page.response.NextPageToken = nil; hasMore {
		page.response.NextPageToken, err = json.Marshal(page.position)
	}
	return page.response, err
}

func (p *versionPage) selectStart(ctx context.Context) error {
	current, err := p.loadLayout(ctx)
	if err != nil {
		return err
	}
	revision := kv.Revision(p.request.MaxRevision)
	switch {
	case current.isArchived(revision):
		p.position.Phase = phaseArchive
		if _, revision, err = current.resolveRevision(revision); err != nil {
			return err
		}
	case current.getJoined() != nil:
		p.position.Phase = phaseWindow
	}
	p.position.Revision = revision
	return current.checkList(kv.Revision(p.request.MinRevision-1), revision)
}

// addWindowVersions forwards the request. The archive continues after the last version that the cluster lists, because
// the window advances meanwhile.
func (p *versionPage) addWindowVersions(ctx context.Context, options []grpc.CallOption) (hasMore bool, _ error) {
	request, position := proto.CloneOf(p.request), &p.position
	if request.PageToken = position.LiveToken; position.Phase == phaseWindow {
		request.MinRevision = max(request.MinRevision, 1) // The archive lists the versions that predate it.
	}
	response, listErr := p.HistoryClient.ListVersions(ctx, request, options...)
	if listErr != nil && (position.Phase == phaseWindowOnly || !isCompacted(listErr)) {
		return false, listErr
	}
	p.response, position.LiveToken = cmp.Or(response, p.response), response.GetNextPageToken()
	if versions := response.GetVersions(); len(versions) > 0 {
		position.Revision, position.LastKey =
			kv.Revision(versions[len(versions)-1].Revision), versions[len(versions)-1].Key
	} else if position.Revision <= 0 {
		position.Revision = kv.Revision(response.GetRevision())
	}
	if len(position.LiveToken) > 0 || request.MinRevision == 0 {
		return len(position.LiveToken) > 0, nil
	}
	// The window can have passed the start of the archive since the first page.
	current, err := p.loadLayout(ctx)
	if err != nil || position.Phase == phaseWindowOnly && current.getJoined() == nil {
		return false, err
	}
	if windowStart := current.getWindowStart(); position.Revision > windowStart {
		if listErr != nil {
			return false, listErr
		}
		position.Revision, position.LastKey = windowStart, nil
	}
	position.Phase = phaseArchive
	return position.Revision >= kv.Revision(p.request.MinRevision), nil
}

func (p *versionPage) addArchivedVersions(ctx context.Context) (hasMore bool, _ error) {
	current, err := p.getLayout(ctx)
	if err == nil && current.findPeriod(p.position.Revision) == nil {
		current, err = p.loadLayout(ctx) // A concurrent call can have stored an older layout.
	}
	if err != nil {
		return false, err
	}
	request, position := p.request, &p.position
	period := current.findPeriod(position.Revision)
	if period == nil {
		// The compacted error would pass for the end of the history.
		return false, status.Errorf(codes.FailedPrecondition,
			"revision %d has left the window or the archive during the list, so that is incomplete", position.Revision)
	}
	p.response.Revision = current.getRevision()
	keys := kv.ParseRange(request.Key, request.RangeEnd)
	if position.Phase == phasePredating {
		keys.Start = position.NextKey
		return p.addEvents(ctx, period, period.ScanKeys(ctx, keys, request.KeyContains, period.OldestRevision))
	}
	hasMore, err = p.addEvents(ctx, period, period.ScanEvents(ctx, storage.EventQuery{
		Keys: keys, KeyContains: request.KeyContains, DeletionsOnly: request.DeletionsOnly,
		MinRevision: kv.Revision(request.MinRevision), MaxRevision: position.Revision, BeforeKey: position.LastKey,
	}))
	if !hasMore && request.MinRevision == 0 && !request.DeletionsOnly {
		position.Phase, position.NextKey, hasMore = phasePredating, keys.Start, true
	}
	return hasMore, err
}

// addEvents fills the page, and advances its position.
func (p *versionPage) addEvents(
	ctx context.Context, period *archive.Period, events iter.Seq2[*changepage.Event, error],
) (hasMore bool, _ error) {
	loader, valueBytes := valueLoader{}, int64(0)
	limit := min(cmp.Or(max(p.request.Limit, 0), maxPageVersionCount), maxPageVersionCount)
	for event, err := range events {
		if err != nil {
			return false, err
		}
		version, err := p.newVersion(ctx, period, event, loader)
		if err != nil {
			return false, err
		}
		p.response.Versions = append(p.response.Versions, version)
		if version.PredatesWindow {
			p.position.NextKey = kv.NewKeyRange(event.Key).End
		} else {
			p.position.Revision, p.position.LastKey = event.Revision, event.Key
		}
		if p.request.WithValues || p.request.WithPrevious {
			valueBytes += version.ValueSize
		}
		// A search for the next version could take a pass over the whole archive, which the caller may not need.
		if hasMore = int64(len(p.response.Versions)) == limit || valueBytes >= maxPageValueBytes; hasMore {
			break
		}
	}
	return hasMore, loader.loadValues(ctx)
}

// newVersion returns a version that is complete after loader.loadValues.
func (p *versionPage) newVersion(
	ctx context.Context, period *archive.Period, event *changepage.Event, loader valueLoader,
) (*historypb.Version, error) {
	valueBytes, err := archive.GetValueSize(event)
	if err != nil {
		return nil, err
	}
	version := &historypb.Version{
		Key: event.Key, Revision: int64(event.Revision), ValueSize: int64(valueBytes),
		Operation:      mvcc.GetOperation(event.Version > 1, event.Version != 0),
		CreateRevision: int64(event.CreateRevision), Version: event.Version, Lease: int64(event.Lease),
		PredatesWindow: p.position.Phase == phasePredating,
	}
	if p.request.WithValues {
		loader.addEvent(period, event, max(event.Revision, period.OldestRevision), &version.Value)
	}
	if version.PredatesWindow {
		if event.Revision == period.OldestRevision {
			header, err := findHeader(ctx, period, event.Revision)
			version.CommitUnixNanos = header.CommitUnixNanos
			return version, err
		}
		return version, nil
	}
	version.CommitUnixNanos, version.RestoredFrom = event.CommitUnixNanos, int64(event.RestoredFrom)
	if p.request.WithPrevious && event.Version != 1 {
		loader.addPosition(period, archive.Position{Key: event.Key, Revision: event.Revision - 1},
			func(previous *kv.KeyValue) {
				version.PreviousValue, version.PreviousRevision = previous.Value, int64(previous.ModRevision)
			})
	}
	return version, nil
}
