package mvcc

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

const (
	// streamChunkBytes ends a message of a range stream.
	streamChunkBytes = 1 << 20
	// maxKeyCount stands for no limit. Unlike math.MaxInt64, it can be doubled.
	maxKeyCount = 1 << 60
	// minSortBatchSize is the least number of keys that a sorted range with a limit collects between two sorts.
	minSortBatchSize = 64
)

var (
	errStreamSort   = status.Error(codes.Unimplemented, "RangeStream does not support custom sort orders")
	errStreamFilter = status.Error(codes.Unimplemented, "RangeStream does not support revision filters")
)

// Range answers a request that passed ValidateRange from the local state.
func (s *Store) Range(request *pb.RangeRequest) (*pb.RangeResponse, error) {
	view := s.acquireView()
	defer view.Release()
	return view.readRange(request, NewUnsharedBudget())
}

// VisitRange is Range, but passes the keys to visit and leaves Kvs empty. The argument of visit, and its byte slices,
// are valid only during that call.
func (s *Store) VisitRange(request *pb.RangeRequest, budget Budget, visit func(*kv.KeyValue)) (*pb.RangeResponse, error) {
	view := s.acquireView()
	defer view.Release()
	if len(request.RangeEnd) == 0 {
		return view.visitRange(request, budget, visit) // A point read is no scan, whatever its size.
	}
	return view.newMeteredReader(budget).visitRange(request, budget, visit)
}

// Scan reads a range in chunks, at one revision.
//
// It holds no view between chunks, so a stalled client pins no files. It fails instead if its revision leaves the
// window.
type Scan struct {
	store   *Store
	request *pb.RangeRequest
	// query selects the remaining keys. Its Limit is their exact number.
	query storage.KeyQuery
	// meanKeyBytes is the mean size of the keys of the last chunk, with their values.
	meanKeyBytes int
}

// ValidateScan is ValidateRange for a request of RangeStream.
func ValidateScan(request *pb.RangeRequest) error {
	switch err := ValidateRange(request); {
	case err != nil:
		return err
	case !isKeyOrder(request):
		return errStreamSort
	case hasRevisionFilter(request):
		return errStreamFilter
	default:
		return nil
	}
}

// StartScan returns a scan of a request that passed ValidateScan, and its response without Kvs.
func (s *Store) StartScan(request *pb.RangeRequest) (*Scan, *pb.RangeResponse, error) {
	response, err := s.Range(&pb.RangeRequest{
		Key: request.Key, RangeEnd: request.RangeEnd, Revision: request.Revision, CountOnly: true,
	})
	if err != nil {
		return nil, nil, err
	}
	query := newKeyQuery(request.Key, request.RangeEnd, kv.Revision(cmp.Or(max(request.Revision, 0), response.Header.Revision)))
	if !request.CountOnly {
		query.Limit, query.WithValues = min(getLimit(request), response.Count), !request.KeysOnly
		response.More = query.Limit < response.Count
	}
	return &Scan{store: s, request: request, query: query}, response, nil
}

// VisitChunk passes the next keys to visit, as VisitRange does. After an error, the next call repeats the chunk.
func (s *Scan) VisitChunk(budget Budget, visit func(*kv.KeyValue)) (hasMore bool, err error) {
	if s.query.Limit == 0 {
		return false, nil
	}
	view := s.store.acquireView()
	defer view.Release()
	if err := view.checkRevision(s.query.Revision); err != nil {
		return false, err
	}
	output := rangeOutput{request: s.request, budget: budget, visit: visit}
	var nextKey []byte
	err = view.newMeteredReader(budget).ScanKeys(s.query, func(version *kv.KeyValue) bool {
		if output.addKey(version) && output.sizeBytes >= streamChunkBytes {
			nextKey = getNextKey(version.Key)
		}
		return output.err == nil && nextKey == nil
	})
	if err := cmp.Or(err, output.err); err != nil {
		return false, err
	}
	s.advanceCursor(nextKey, &output)
	if s.query.Limit > 0 && nextKey == nil {
		return false, fmt.Errorf("range at revision %d has %d keys fewer than its count: %w", s.query.Revision, s.query.Limit, storage.ErrCorrupt)
	}
	return s.query.Limit > 0, nil
}

// BuildRemainingRequest returns the request for the keys that VisitChunk has yet to visit, of which there must be some.
func (s *Scan) BuildRemainingRequest() *pb.RangeRequest {
	return &pb.RangeRequest{
		Key: s.query.Keys.Start, RangeEnd: s.request.RangeEnd, Limit: s.query.Limit, Revision: int64(s.query.Revision), KeysOnly: s.request.KeysOnly,
	}
}

// rangeOutput passes the keys of one message to visit.
type rangeOutput struct {
	request   *pb.RangeRequest
	budget    Budget
	visit     func(*kv.KeyValue)
	keyCount  int64
	sizeBytes int
	// err is ErrBudgetExceeded once budget has refused a key.
	err error
	// stripped is passed to visit for a request without values. As a local variable it would be allocated for each key.
	stripped kv.KeyValue
}

// reserveMemory reports whether the read may hold sizeBytes more.
func (o *rangeOutput) reserveMemory(sizeBytes int) bool {
	if o.err == nil && !o.budget.Reserve(sizeBytes) {
		o.err = ErrBudgetExceeded
	}
	return o.err == nil
}

// addKey reports whether the key fit the budget.
func (o *rangeOutput) addKey(version *kv.KeyValue) bool {
	if o.request.KeysOnly {
		o.stripped, version = *version, &o.stripped
		version.Value = nil
		if o.request.SortTarget != pb.RangeRequest_VALUE {
			version.Lease = 0 // As etcd 3.7 does.
		}
	}
	sizeBytes := getSizeBytes(version)
	if !o.reserveMemory(sizeBytes) {
		return false
	}
	o.visit(version)
	o.keyCount++
	o.sizeBytes += sizeBytes
	return true
}

func (r reader) readRange(request *pb.RangeRequest, budget Budget) (*pb.RangeResponse, error) {
	var messages []*mvccpb.KeyValue
	response, err := r.visitRange(request, doubledBudget{budget}, func(version *kv.KeyValue) {
		clone := cloneVersion(version)
		messages = append(messages, newMessage(&clone))
	})
	if err != nil {
		return nil, err
	}
	response.Kvs = messages
	return response, nil
}

func (r reader) visitRange(request *pb.RangeRequest, budget Budget, visit func(*kv.KeyValue)) (*pb.RangeResponse, error) {
	revision, err := r.resolveRevision(request.Revision)
	if err != nil {
		return nil, err
	}
	response := &pb.RangeResponse{Header: r.newHeader()}
	query := newKeyQuery(request.Key, request.RangeEnd, revision)
	if query.Keys.IsEmpty() {
		return response, nil
	}
	isPlainScan := isKeyOrder(request) && !hasRevisionFilter(request) && !request.CountOnly
	// A scan that visits every key of the range also counts them.
	if visitsAll := isPlainScan && (request.Limit <= 0 || query.Keys.IsSingleKey()); !visitsAll {
		if response.Count, err = r.Count(query.Keys, revision); err != nil || request.CountOnly {
			return response, err
		}
	}
	// Announcing the work keeps a long scan from first taking the turn of a short one.
	if response.Count > 1 && !hasRevisionFilter(request) {
		scanCount := response.Count
		if stopsAtLimit(request) {
			scanCount = min(scanCount, getLimit(request))
		}
		err = budget.AddWork(int(scanCount) * storage.VersionWork)
		if err != nil {
			return nil, err
		}
	}
	output := rangeOutput{request: request, budget: budget, visit: visit}
	if isPlainScan {
		query.Limit, query.WithValues = max(request.Limit, 0), !request.KeysOnly
		err = r.ScanKeys(query, output.addKey)
		response.Count, response.More = max(response.Count, output.keyCount), response.Count > output.keyCount
	} else {
		response.More, err = r.visitSelection(query, &output)
	}
	return response, cmp.Or(err, output.err)
}

// visitSelection filters, sorts and limits a range. Unless it sorts by value, it loads only the values that it returns.
func (r reader) visitSelection(query storage.KeyQuery, output *rangeOutput) (hasMore bool, err error) {
	request := output.request
	query.WithValues = request.SortTarget == pb.RangeRequest_VALUE
	versions, err := r.selectKeys(query, output)
	if err != nil {
		return false, err
	}
	limit := getLimit(request)
	for i := 0; i < len(versions) && int64(i) < limit && output.err == nil; i++ {
		version := versions[i]
		if !query.WithValues && !request.KeysOnly {
			if version, err = r.Get(version.Key, query.Revision, true); err != nil {
				return false, err
			}
		}
		output.addKey(&version)
	}
	return int64(len(versions)) > limit, nil
}

// selectKeys returns at least the first limit + 1 matching keys in the requested order, if there are that many. Its
// memory is in proportion to the limit, not to the range.
func (r reader) selectKeys(query storage.KeyQuery, output *rangeOutput) ([]kv.KeyValue, error) {
	request := output.request
	neededCount, batchSize, stopsEarly := getLimit(request)+1, getSortBatchSize(request), stopsAtLimit(request)
	query.Filter = getRevisionFilter(request)
	var versions []kv.KeyValue
	heldBytes, reservedBytes := 0, 0
	err := r.ScanKeys(query, func(version *kv.KeyValue) bool {
		if heldBytes += getSizeBytes(version); heldBytes > reservedBytes {
			if !output.reserveMemory(heldBytes - reservedBytes) {
				return false
			}
			reservedBytes = heldBytes
		}
		versions = append(versions, cloneVersion(version))
		if int64(len(versions)) >= batchSize {
			sortVersions(versions, request)
			for i := range versions[neededCount:] {
				heldBytes -= getSizeBytes(&versions[neededCount:][i])
			}
			versions = slices.Delete(versions, int(neededCount), len(versions))
		}
		return !stopsEarly || int64(len(versions)) < neededCount
	})
	if err := cmp.Or(err, output.err); err != nil {
		return nil, err
	}
	sortVersions(versions, request)
	return versions, nil
}

// stopsAtLimit reports whether the first matching keys are the ones returned. Without an explicit order or a filter,
// etcd sorts only those.
func stopsAtLimit(request *pb.RangeRequest) bool {
	return isKeyOrder(request) || request.SortOrder == pb.RangeRequest_NONE && !hasRevisionFilter(request)
}

// getSortBatchSize returns the number of keys at which selectKeys discards those beyond the limit.
func getSortBatchSize(request *pb.RangeRequest) int64 {
	return 2*(getLimit(request)+1) + minSortBatchSize
}

// getLimit returns the number of keys that the response may hold.
func getLimit(request *pb.RangeRequest) int64 {
	if request.Limit <= 0 {
		return maxKeyCount
	}
	return min(request.Limit, maxKeyCount)
}

func sortVersions(versions []kv.KeyValue, request *pb.RangeRequest) {
	slices.SortFunc(versions, func(a, b kv.KeyValue) int {
		if request.SortOrder == pb.RangeRequest_DESCEND {
			a, b = b, a
		}
		switch request.SortTarget {
		case pb.RangeRequest_VERSION:
			return cmp.Compare(a.Version, b.Version)
		case pb.RangeRequest_CREATE:
			return cmp.Compare(a.CreateRevision, b.CreateRevision)
		case pb.RangeRequest_MOD:
			return cmp.Compare(a.ModRevision, b.ModRevision)
		case pb.RangeRequest_VALUE:
			return bytes.Compare(a.Value, b.Value)
		default:
			return bytes.Compare(a.Key, b.Key)
		}
	})
}

func isKeyOrder(request *pb.RangeRequest) bool {
	return request.SortTarget == pb.RangeRequest_KEY && request.SortOrder != pb.RangeRequest_DESCEND
}

func getRevisionFilter(request *pb.RangeRequest) storage.RevisionFilter {
	return storage.RevisionFilter{
		MinModRevision: kv.Revision(request.MinModRevision), MaxModRevision: kv.Revision(request.MaxModRevision),
		MinCreateRevision: kv.Revision(request.MinCreateRevision), MaxCreateRevision: kv.Revision(request.MaxCreateRevision),
	}
}

func hasRevisionFilter(request *pb.RangeRequest) bool {
	return getRevisionFilter(request) != storage.RevisionFilter{}
}

func newMessage(version *kv.KeyValue) *mvccpb.KeyValue {
	return &mvccpb.KeyValue{
		Key:            version.Key,
		Value:          version.Value,
		CreateRevision: int64(version.CreateRevision),
		ModRevision:    int64(version.ModRevision),
		Version:        version.Version,
		Lease:          int64(version.Lease),
	}
}
