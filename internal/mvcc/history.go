package mvcc

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// A page of ListVersions ends at any of these limits.
const (
	defaultPageVersionCount = 1000
	maxPageVersionCount     = 10_000
	maxPageBytes            = 4 << 20
	// pageMarginBytes is left for the other fields, apart from the keys in the page token.
	pageMarginBytes  = 64 << 10
	maxPageScanCount = 100_000
	// With a filter, the engine skips events without a visit. A page then reads spans of maxScanRevisionSpan revisions
	// until its work reaches maxPageWork. Each counts as at least minSpanWork.
	maxScanRevisionSpan = 250_000
	maxPageWork         = 16 << 20
	minSpanWork         = 16 << 10
)

const (
	pageTokenVersion     = 1
	pageTokenHeaderBytes = 13
	// A token is preceded by this byte and its startRevision.
	startRevisionMarker = 2
	startRevisionBytes  = 9
)

var errInvalidPageToken = status.Error(codes.InvalidArgument, "revstore: page_token is not from ListVersions")

// pageToken is the position at which a listing continues.
type pageToken struct {
	// revision is the newest revision that has versions left to list. If lastKey is set, its event in that revision and
	// the later ones were listed, and an earlier one was not.
	revision kv.Revision
	lastKey  []byte
	// nextKey is set once the listing has reached the versions that predate the window. It is a prefix of the next key.
	nextKey []byte
}

func prependStartRevision(startRevision kv.Revision, token []byte) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{startRevisionMarker}, uint64(startRevision)), token...)
}

// cutStartRevision returns the newest revision of the listing, or zero if token does not have it.
func cutStartRevision(token []byte) (startRevision kv.Revision, remainder []byte) {
	if len(token) <= startRevisionBytes || token[0] != startRevisionMarker {
		return 0, token
	}
	return kv.Revision(binary.BigEndian.Uint64(token[1:])), token[startRevisionBytes:]
}

func (t *pageToken) encode() []byte {
	data := binary.BigEndian.AppendUint64([]byte{pageTokenVersion}, uint64(t.revision))
	return slices.Concat(binary.BigEndian.AppendUint32(data, uint32(len(t.lastKey))), t.lastKey, t.nextKey)
}

func (t *pageToken) decode(data []byte) error {
	if len(data) < pageTokenHeaderBytes || data[0] != pageTokenVersion {
		return errInvalidPageToken
	}
	keys, lastKeyBytes := data[pageTokenHeaderBytes:], int64(binary.BigEndian.Uint32(data[9:]))
	if lastKeyBytes > int64(len(keys)) {
		return errInvalidPageToken
	}
	t.revision, t.lastKey, t.nextKey = kv.Revision(binary.BigEndian.Uint64(data[1:])), keys[:lastKeyBytes], keys[lastKeyBytes:]
	return nil
}

// ListVersions returns one page of the changes to a key or range.
func (s *Store) ListVersions(request *historypb.ListVersionsRequest, budget Budget) (*historypb.ListVersionsResponse, error) {
	if len(request.Key) == 0 {
		return nil, rpctypes.ErrGRPCEmptyKey
	}
	view := s.acquireView()
	defer view.Release()
	page := &versionPage{budget: doubledBudget{budget}, request: request}
	page.keys = kv.ParseRange(request.Key, request.RangeEnd)
	page.reader = view.newMeteredReader(page)
	var err error
	startRevision, token := cutStartRevision(request.PageToken)
	if len(token) == 0 {
		page.position.revision, err = view.resolveRevision(request.MaxRevision)
		startRevision = page.position.revision
	} else if err = page.position.decode(token); page.position.revision > view.GetRevision() {
		err = rpctypes.ErrGRPCFutureRev
	}
	if err == nil && len(page.position.nextKey) == 0 {
		err = page.addChanges()
	}
	if err == nil && !page.hasMore && request.MinRevision == 0 && !request.DeletionsOnly {
		if startRevision != 0 && startRevision < view.window.oldestRevision {
			// A key that was overwritten after startRevision may have lost its only version of the listing.
			return nil, rpctypes.ErrGRPCCompacted
		}
		err = page.addPredatingVersions()
	}
	err = cmp.Or(err, page.err)
	if err != nil {
		return nil, err
	}
	response := &historypb.ListVersionsResponse{Revision: int64(view.GetRevision()), Versions: page.versions}
	if page.hasMore {
		response.NextPageToken = prependStartRevision(startRevision, page.position.encode())
	}
	return response, nil
}

// versionPage builds one page of ListVersions.
type versionPage struct {
	reader
	request *historypb.ListVersionsRequest
	keys    kv.Range
	budget  Budget

	position  pageToken
	versions  []*historypb.Version
	sizeBytes int
	scanCount int
	work      int
	hasMore   bool
	// err ends the page, as when budget has refused a version.
	err error
}

// AddWork implements storage.Meter.
func (p *versionPage) AddWork(work int) error {
	p.work += work
	return p.budget.AddWork(work)
}

// reserveEntry counts the scanned version of event, or sets hasMore and returns false if the page has no room for it.
// tokenBytes is the size of the keys in the page token if the page ends after that version.
func (p *versionPage) reserveEntry(event *kv.Event, tokenBytes int) bool {
	entryBytes := versionOverheadBytes + len(event.Current.Key) + len(event.Previous.Value)
	if p.request.WithValues {
		entryBytes += len(event.Current.Value)
	}
	isTooLarge := len(p.versions) > 0 && p.sizeBytes+entryBytes+tokenBytes > maxPageBytes-pageMarginBytes
	limit := min(cmp.Or(max(p.request.Limit, 0), defaultPageVersionCount), maxPageVersionCount)
	p.hasMore = int64(len(p.versions)) >= limit || isTooLarge || p.scanCount >= maxPageScanCount || p.err != nil
	p.scanCount++
	return !p.hasMore
}

func (p *versionPage) addChanges() error {
	for {
		hasEarlierSpan, err := p.addSpanChanges()
		if err != nil || !hasEarlierSpan {
			return err
		}
		if p.work += minSpanWork; p.work >= maxPageWork {
			p.hasMore = true
			return nil
		}
	}
}

// addSpanChanges continues from position, and reports whether it stopped only because its span of revisions ended.
func (p *versionPage) addSpanChanges() (hasEarlierSpan bool, err error) {
	start := p.position
	minRevision := p.window.oldestRevision + 1
	if len(start.lastKey) > 0 && start.revision <= p.window.baseRevision {
		return false, rpctypes.ErrGRPCCompacted // The rest of that revision's events is gone.
	}
	if len(start.lastKey) > 0 && start.revision == p.window.baseRevision+1 {
		minRevision = start.revision // The events of the oldest revision still exist, so it can be completed.
	}
	minRevision = max(minRevision, kv.Revision(p.request.MinRevision))
	spanMinRevision := minRevision
	if len(p.request.KeyContains) > 0 || p.request.DeletionsOnly {
		spanMinRevision = max(minRevision, start.revision-maxScanRevisionSpan)
	}
	err = p.ScanEvents(storage.EventQuery{
		Keys:          p.keys,
		KeyContains:   p.request.KeyContains,
		DeletionsOnly: p.request.DeletionsOnly,
		MinRevision:   spanMinRevision,
		MaxRevision:   start.revision,
		Descending:    true,
		BeforeKey:     start.lastKey,
		WithPrevious:  p.request.WithPrevious,
	}, func(header *kv.RevisionHeader, event *kv.Event) bool {
		if header.Revision != p.position.revision {
			p.position = pageToken{revision: header.Revision}
		}
		if !p.reserveEntry(event, len(event.Current.Key)) {
			return false
		}
		p.position.lastKey = bytes.Clone(event.Current.Key)
		p.addVersion(header, event, false)
		return true
	})
	if !p.hasMore && len(p.position.lastKey) > 0 && p.position.revision >= minRevision {
		p.position = pageToken{revision: p.position.revision - 1}
	}
	if err != nil || p.hasMore || spanMinRevision == minRevision {
		return false, err
	}
	// The header's revision skips the gap that a restore from a backup leaves.
	next, err := p.Reader.GetHeader(spanMinRevision - 1)
	p.position = pageToken{revision: next.Revision}
	return true, err
}

func (p *versionPage) addPredatingVersions() error {
	oldest, err := p.GetHeader(p.window.oldestRevision)
	if err != nil {
		return err
	}
	query := storage.KeyQuery{Keys: p.keys, Revision: p.window.oldestRevision, WithValues: true}
	if bytes.Compare(p.position.nextKey, query.Keys.Start) > 0 {
		query.Keys.Start = p.position.nextKey
	}
	var previousKey []byte
	return p.ScanKeys(query, func(version *kv.KeyValue) bool {
		event := &kv.Event{Current: *version}
		if !p.reserveEntry(event, len(p.position.lastKey)+len(version.Key)+1) {
			p.position.nextKey = findSeparator(previousKey, version.Key)
			return false
		}
		previousKey = append(previousKey[:0], version.Key...)
		// The window can pass versions that an earlier page listed as changes.
		switch {
		case version.ModRevision > p.position.revision:
		case version.ModRevision == p.position.revision && len(p.position.lastKey) > 0:
			// The order of that revision's events is gone, and with it the knowledge of which ones were listed.
			p.err = rpctypes.ErrGRPCCompacted
		default:
			header := kv.RevisionHeader{Revision: version.ModRevision}
			if header.Revision == oldest.Revision {
				header = oldest
			}
			p.addVersion(&header, event, true)
		}
		return true
	})
}

// findSeparator returns the shortest prefix of key that is above previousKey, which is below key.
func findSeparator(previousKey, key []byte) []byte {
	sharedBytes := 0
	for sharedBytes < len(previousKey) && previousKey[sharedBytes] == key[sharedBytes] {
		sharedBytes++
	}
	return bytes.Clone(key[:sharedBytes+1])
}

func (p *versionPage) addVersion(header *kv.RevisionHeader, event *kv.Event, predatesWindow bool) {
	current := &event.Current
	if !bytes.Contains(current.Key, p.request.KeyContains) {
		return
	}
	version := &historypb.Version{
		Key:              bytes.Clone(current.Key),
		Revision:         int64(header.Revision),
		CommitUnixNanos:  header.CommitUnixNanos,
		Operation:        GetOperation(current.Version > 1, current.Exists()),
		ValueSize:        int64(len(current.Value)),
		RestoredFrom:     int64(header.RestoredFrom),
		CreateRevision:   int64(current.CreateRevision),
		Version:          current.Version,
		Lease:            int64(current.Lease),
		PreviousValue:    bytes.Clone(event.Previous.Value),
		PreviousRevision: int64(event.Previous.ModRevision),
		PredatesWindow:   predatesWindow,
	}
	if p.request.WithValues {
		version.Value = bytes.Clone(current.Value)
	}
	sizeBytes := versionOverheadBytes + len(version.Key) + len(version.Value) + len(version.PreviousValue)
	if !p.budget.Reserve(sizeBytes) {
		p.err = ErrBudgetExceeded
	}
	p.sizeBytes += sizeBytes
	p.versions = append(p.versions, version)
}

// GetOperation classifies a change of a key.
func GetOperation(existsBefore, existsAfter bool) historypb.Operation {
	switch {
	case !existsAfter:
		return historypb.Operation_OPERATION_DELETE
	case existsBefore:
		return historypb.Operation_OPERATION_UPDATE
	default:
		return historypb.Operation_OPERATION_CREATE
	}
}

// GetRetention describes the window. It leaves ErasedRevision unset, since that also depends on the log.
func (s *Store) GetRetention() (*historypb.GetRetentionResponse, error) {
	view := s.acquireView()
	defer view.Release()
	oldest, oldestErr := view.GetHeader(view.window.oldestRevision)
	newest, newestErr := view.GetHeader(view.GetRevision())
	if err := cmp.Or(oldestErr, newestErr); err != nil {
		return nil, err
	}
	return &historypb.GetRetentionResponse{
		Revision:              int64(view.GetRevision()),
		CommitUnixNanos:       newest.CommitUnixNanos,
		OldestRevision:        int64(view.window.oldestRevision),
		OldestCommitUnixNanos: oldest.CommitUnixNanos,
		RetentionNanos:        int64(view.summary.policy.Retention),
		ClusterVersion:        int32(view.summary.clusterVersion),
		ClusterUnixNanos:      s.clusterUnixNanos.Load(),
	}, nil
}

// HashKeys hashes the stored keys and values as of revision, or of the current revision if that is zero. Unlike
// GetHash it reads them from storage. The result does not depend on how much history a member retains.
func (s *Store) HashKeys(revision int64, meter storage.Meter) (*pb.HashKVResponse, error) {
	view := s.acquireView()
	defer view.Release()
	hashRevision, err := view.resolveRevision(revision)
	if err != nil {
		return nil, err
	}
	var hash uint64
	err = view.newMeteredReader(meter).ScanKeys(storage.KeyQuery{Revision: hashRevision, WithValues: true}, func(version *kv.KeyValue) bool {
		hash = hashVersion(hash, version, xxh3.Hash(version.Value))
		return true
	})
	if err != nil {
		return nil, err
	}
	return &pb.HashKVResponse{
		Header:          view.newHeader(),
		Hash:            uint32(hash),
		HashRevision:    int64(hashRevision),
		CompactRevision: int64(view.window.compactRevision),
	}, nil
}
