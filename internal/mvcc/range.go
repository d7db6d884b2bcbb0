package mvcc

import (
	"bytes"
	"cmp"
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
	// A message of a range stream ends at either of these limits.
	streamChunkBytes    = 1 << 20
	streamChunkKeyCount = 1000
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

// StreamRange passes the answer to a request that passed ValidateRange to send, in chunks read at one revision. Only
// the last chunk has a header, a count and the more flag.
//
// No view is held while send blocks, so a stalled client pins no files. The stream fails instead if its revision
// leaves the window.
func (s *Store) StreamRange(request *pb.RangeRequest, send func(*pb.RangeResponse) error) error {
	switch {
	case !isKeyOrder(request):
		return errStreamSort
	case hasRevisionFilter(request):
		return errStreamFilter
	}
	last, err := s.Range(&pb.RangeRequest{
		Key: request.Key, RangeEnd: request.RangeEnd, Revision: request.Revision, CountOnly: true,
	})
	if err != nil {
		return err
	}
	query := newKeyQuery(request.Key, request.RangeEnd, kv.Revision(last.Header.Revision))
	query.WithValues = !request.KeysOnly
	if request.Revision > 0 {
		query.Revision = kv.Revision(request.Revision)
	}
	remainingCount := last.Count
	if request.CountOnly {
		remainingCount = 0
	} else if request.Limit > 0 && request.Limit < last.Count {
		remainingCount, last.More = request.Limit, true
	}
	for remainingCount > 0 {
		query.Limit = min(remainingCount, streamChunkKeyCount)
		versions, err := s.readChunk(query)
		if err != nil {
			return err
		}
		messages := newMessages(versions, request)
		if remainingCount -= int64(len(versions)); remainingCount == 0 {
			last.Kvs = messages
			break
		}
		query.Keys.Start = getNextKey(versions[len(versions)-1].Key)
		if err := send(&pb.RangeResponse{Kvs: messages}); err != nil {
			return err
		}
	}
	return send(last)
}

func (s *Store) readChunk(query storage.KeyQuery) ([]kv.KeyValue, error) {
	view := s.acquireView()
	defer view.Release()
	if err := view.checkRevision(query.Revision); err != nil {
		return nil, err
	}
	versions, _, err := view.collectKeys(query, streamChunkBytes)
	return versions, err
}

func (r reader) readRange(request *pb.RangeRequest) (*pb.RangeResponse, error) {
	revision, err := r.resolveRevision(request.Revision)
	if err != nil {
		return nil, err
	}
	response := &pb.RangeResponse{Header: r.newHeader()}
	query := newKeyQuery(request.Key, request.RangeEnd, revision)
	var versions []kv.KeyValue
	switch {
	case query.Keys.IsEmpty():
	case request.CountOnly:
		response.Count, err = r.Count(query.Keys, revision)
	case !isKeyOrder(request) || hasRevisionFilter(request):
		versions, err = r.selectKeys(query, request, response)
	default:
		query.Limit, query.WithValues = max(request.Limit, 0), !request.KeysOnly
		versions, response.Count, err = r.readPage(query)
		response.More = response.Count > int64(len(versions))
	}
	if err != nil {
		return nil, err
	}
	response.Kvs = newMessages(versions, request)
	return response, nil
}

// readPage returns the first keys of a range, and the number of keys in all of it.
func (r reader) readPage(query storage.KeyQuery) ([]kv.KeyValue, int64, error) {
	if query.Keys.IsSingleKey() {
		version, err := r.Get(query.Keys.Start, query.Revision, query.WithValues)
		if err != nil || !version.Exists() {
			return nil, 0, err
		}
		return []kv.KeyValue{version}, 1, nil
	}
	versions, isTruncated, err := r.collectKeys(query, maxResponseBytes)
	switch {
	case err != nil:
		return nil, 0, err
	case isTruncated:
		return nil, 0, errResponseTooLarge
	case query.Limit == 0 || int64(len(versions)) < query.Limit:
		return versions, int64(len(versions)), nil
	}
	count, err := r.Count(query.Keys, query.Revision)
	return versions, count, err
}

// selectKeys filters, sorts and limits a range, and sets Count and More in response. Unless it sorts by value, it
// loads only the values that it returns.
func (r reader) selectKeys(
	query storage.KeyQuery, request *pb.RangeRequest, response *pb.RangeResponse,
) ([]kv.KeyValue, error) {
	query.WithValues = request.SortTarget == pb.RangeRequest_VALUE
	if request.SortOrder == pb.RangeRequest_NONE && !hasRevisionFilter(request) && request.Limit > 0 {
		// Without an explicit order, etcd sorts only this many keys.
		query.Limit = min(request.Limit, math.MaxInt64-1) + 1
	}
	versions, count, err := r.readPage(query)
	if err != nil {
		return nil, err
	}
	response.Count = count
	versions = slices.DeleteFunc(versions, func(version kv.KeyValue) bool {
		return !isInBounds(version.ModRevision, request.MinModRevision, request.MaxModRevision) ||
			!isInBounds(version.CreateRevision, request.MinCreateRevision, request.MaxCreateRevision)
	})
	sortVersions(versions, request)
	if request.Limit > 0 && int64(len(versions)) > request.Limit {
		versions, response.More = versions[:request.Limit], true
	}
	if query.WithValues || request.KeysOnly {
		return versions, nil
	}
	sizeBytes := 0
	for i := range versions {
		if versions[i], err = r.Get(versions[i].Key, query.Revision, true); err != nil {
			return nil, err
		}
		if sizeBytes += getSizeBytes(&versions[i]); sizeBytes >= maxResponseBytes {
			return nil, errResponseTooLarge
		}
	}
	return versions, nil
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

func newMessages(versions []kv.KeyValue, request *pb.RangeRequest) []*mvccpb.KeyValue {
	messages := make([]*mvccpb.KeyValue, len(versions))
	for i := range versions {
		messages[i] = newMessage(&versions[i])
		if request.KeysOnly {
			messages[i].Value = nil
			if request.SortTarget != pb.RangeRequest_VALUE {
				messages[i].Lease = 0 // As etcd 3.7 does.
			}
		}
	}
	return messages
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
