package mvcc

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

const (
	// maxResponseBytes is the size limit of a gRPC message.
	maxResponseBytes = math.MaxInt32
	// streamChunkBytes ends a message of a range stream.
	streamChunkBytes = 1 << 20
	// maxKeyCount stands for no limit. Unlike math.MaxInt64, it can be doubled.
	maxKeyCount = 1 << 60
	// minSortBatchSize is the least number of keys that a sorted range with a limit collects between two sorts.
	minSortBatchSize = 64
)

var (
	errResponseTooLarge = status.Error(codes.ResourceExhausted,
		"revstore: range response exceeds 2 GiB: set a limit or use RangeStream")
	errStreamSort   = status.Error(codes.Unimplemented, "RangeStream does not support custom sort orders")
	errStreamFilter = status.Error(codes.Unimplemented, "RangeStream does not support revision filters")
)

// Range answers a request that passed ValidateRange from the local state.
func (s *Store) Range(request *pb.RangeRequest) (*pb.RangeResponse, error) {
	view := s.acquireView()
	defer view.Release()
	return view.readRange(request)
}

// VisitRange is Range, but passes the keys to visit and leaves Kvs empty. The argument of visit, and its byte slices,
// are valid only during that call.
func (s *Store) VisitRange(request *pb.RangeRequest, visit func(*kv.KeyValue)) (*pb.RangeResponse, error) {
	view := s.acquireView()
	defer view.Release()
	return view.visitRange(request, visit)
}

// StreamRange is VisitRange in chunks that are read at one revision. It calls endChunk between two chunks.
//
// No view is held during endChunk, so a stalled client pins no files. The stream fails instead if its revision leaves
// the window.
func (s *Store) StreamRange(request *pb.RangeRequest, visit func(*kv.KeyValue), endChunk func() error) (*pb.RangeResponse, error) {
	switch {
	case !isKeyOrder(request):
		return nil, errStreamSort
	case hasRevisionFilter(request):
		return nil, errStreamFilter
	}
	response, err := s.Range(&pb.RangeRequest{
		Key: request.Key, RangeEnd: request.RangeEnd, Revision: request.Revision, CountOnly: true,
	})
	if err != nil || request.CountOnly || response.Count == 0 {
		return response, err
	}
	query := newKeyQuery(request.Key, request.RangeEnd, kv.Revision(cmp.Or(max(request.Revision, 0), response.Header.Revision)))
	query.Limit, query.WithValues = min(getLimit(request), response.Count), !request.KeysOnly
	response.More = query.Limit < response.Count
	for {
		output := rangeOutput{request: request, visit: visit, maxBytes: streamChunkBytes}
		if err := s.visitChunk(&query, &output); err != nil || query.Limit == 0 {
			return response, err
		}
		if err := endChunk(); err != nil {
			return nil, err
		}
	}
}

// visitChunk fills output, and reduces query to the remaining keys.
func (s *Store) visitChunk(query *storage.KeyQuery, output *rangeOutput) error {
	view := s.acquireView()
	defer view.Release()
	if err := view.checkRevision(query.Revision); err != nil {
		return err
	}
	err := view.ScanKeys(*query, func(version *kv.KeyValue) bool {
		hasRoom := output.addKey(version)
		if !hasRoom {
			query.Keys.Start = getNextKey(version.Key)
		}
		return hasRoom
	})
	query.Limit -= output.keyCount
	if err == nil && query.Limit > 0 && output.hasRoom() {
		return fmt.Errorf("range at revision %d has %d keys fewer than its count: %w", query.Revision, query.Limit, storage.ErrCorrupt)
	}
	return err
}

// rangeOutput passes the keys of one message to visit.
type rangeOutput struct {
	request             *pb.RangeRequest
	visit               func(*kv.KeyValue)
	keyCount            int64
	sizeBytes, maxBytes int
	// stripped is passed to visit for a request without values. As a local variable it would be allocated for each key.
	stripped kv.KeyValue
}

func (o *rangeOutput) hasRoom() bool { return o.sizeBytes < o.maxBytes }

// addKey reports whether there is room for another key.
func (o *rangeOutput) addKey(version *kv.KeyValue) bool {
	if o.request.KeysOnly {
		o.stripped, version = *version, &o.stripped
		version.Value = nil
		if o.request.SortTarget != pb.RangeRequest_VALUE {
			version.Lease = 0 // As etcd 3.7 does.
		}
	}
	o.visit(version)
	o.keyCount++
	o.sizeBytes += getSizeBytes(version)
	return o.hasRoom()
}

func (r reader) readRange(request *pb.RangeRequest) (*pb.RangeResponse, error) {
	var messages []*mvccpb.KeyValue
	response, err := r.visitRange(request, func(version *kv.KeyValue) {
		clone := cloneVersion(version)
		messages = append(messages, newMessage(&clone))
	})
	if err != nil {
		return nil, err
	}
	response.Kvs = messages
	return response, nil
}

func (r reader) visitRange(request *pb.RangeRequest, visit func(*kv.KeyValue)) (*pb.RangeResponse, error) {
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
	output := rangeOutput{request: request, visit: visit, maxBytes: maxResponseBytes}
	if isPlainScan {
		query.Limit, query.WithValues = max(request.Limit, 0), !request.KeysOnly
		err = r.ScanKeys(query, output.addKey)
		response.Count, response.More = max(response.Count, output.keyCount), response.Count > output.keyCount
	} else {
		response.More, err = r.visitSelection(query, &output)
	}
	if err == nil && !output.hasRoom() {
		err = errResponseTooLarge
	}
	return response, err
}

// visitSelection filters, sorts and limits a range. Unless it sorts by value, it loads only the values that it returns.
func (r reader) visitSelection(query storage.KeyQuery, output *rangeOutput) (hasMore bool, err error) {
	request := output.request
	query.WithValues = request.SortTarget == pb.RangeRequest_VALUE
	versions, err := r.selectKeys(query, request)
	if err != nil {
		return false, err
	}
	limit := getLimit(request)
	for i := 0; i < len(versions) && int64(i) < limit && output.hasRoom(); i++ {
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
func (r reader) selectKeys(query storage.KeyQuery, request *pb.RangeRequest) ([]kv.KeyValue, error) {
	neededCount := getLimit(request) + 1
	// Without an explicit order or a filter, etcd sorts only the first keys.
	stopsEarly := isKeyOrder(request) || request.SortOrder == pb.RangeRequest_NONE && !hasRevisionFilter(request)
	var versions []kv.KeyValue
	err := r.ScanKeys(query, func(version *kv.KeyValue) bool {
		if !isInBounds(version.ModRevision, request.MinModRevision, request.MaxModRevision) ||
			!isInBounds(version.CreateRevision, request.MinCreateRevision, request.MaxCreateRevision) {
			return true
		}
		versions = append(versions, cloneVersion(version))
		if int64(len(versions)) >= 2*neededCount+minSortBatchSize {
			sortVersions(versions, request)
			versions = versions[:neededCount]
		}
		return !stopsEarly || int64(len(versions)) < neededCount
	})
	sortVersions(versions, request)
	return versions, err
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

func hasRevisionFilter(request *pb.RangeRequest) bool {
	return request.MinModRevision|request.MaxModRevision|request.MinCreateRevision|request.MaxCreateRevision != 0
}

// isInBounds tests revision against inclusive bounds. A bound of zero is disabled.
func isInBounds(revision kv.Revision, minRevision, maxRevision int64) bool {
	return int64(revision) >= minRevision && (maxRevision == 0 || int64(revision) <= maxRevision)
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
