package load

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/bench/dataset"
	"github.com/voskar-cloud/revstore/internal/bench/result"
	"github.com/voskar-cloud/revstore/internal/bench/rpc"
)

// ListPoint is a revision at which the content of the keyspace can be verified.
type ListPoint struct {
	position watcherPosition
}

// GetListPoint returns the position of a stream on everything. This is how kube-apiserver picks the
// revision at which it compares its cache with the store.
func (s *Session) GetListPoint() (ListPoint, error) {
	index := slices.IndexFunc(s.watchers, func(w *watcher) bool { return w.record.Resource == dataset.AllResources })
	if index < 0 || s.config.Workload == Trace {
		return ListPoint{}, errors.New("a list can be verified only in a generated workload, by a share with a stream on everything")
	}
	return ListPoint{s.watchers[index].getPosition()}, nil
}

// List reads the given resources, which must cover the keyspace, at point in pages of pageSize keys.
// It verifies order, counts and checksums; result.Merger verifies the content. It returns the key count.
func (s *Session) List(ctx context.Context, point ListPoint, pageSize int64, resources ...int) (int64, error) {
	var state result.State
	for _, resource := range resources {
		request := &pb.RangeRequest{Revision: point.position.revision, Limit: pageSize}
		request.Key, request.RangeEnd = s.keyspace.GetRange(resource)
		if err := s.listRange(ctx, request, &state); err != nil {
			return 0, fmt.Errorf("list at revision %d: %w", request.Revision, err)
		}
	}
	keyCount := state.KeyCount
	state.Subtract(point.position.stateChange)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.share.ListedStates = append(s.share.ListedStates, state)
	return keyCount, nil
}

func (s *Session) listRange(ctx context.Context, request *pb.RangeRequest, state *result.State) error {
	for expectedCount := int64(-1); expectedCount != 0; {
		encoded, err := s.control.CallRaw(ctx, pb.KV_Range_FullMethodName, request)
		if err != nil {
			return err
		}
		pairCount := int64(0)
		count, hasMore, err := decodeRangeResponse(encoded, func(kv *keyValue) error {
			if bytes.Compare(kv.key, request.Key) < 0 || bytes.Compare(kv.key, request.RangeEnd) >= 0 {
				return result.NewWrongAnswer("key %q is outside the remaining range [%q, %q)", kv.key, request.Key, request.RangeEnd)
			}
			pairCount++
			request.Key = append(append(request.Key[:0], kv.key...), 0)
			version, _, err := kv.verifyTrailer()
			_, class := s.keyspace.ParseKey(kv.key)
			state.Add(getState(kv.key, class, version.hash))
			return err
		})
		if err != nil {
			return err
		}
		if expectedCount >= 0 && count != expectedCount || pairCount != min(count, request.Limit) || hasMore != (count > pairCount) {
			return result.NewWrongAnswer("the page before key %q has %d pairs, count %d and more=%t; the previous page left %d keys",
				request.Key, pairCount, count, hasMore, expectedCount)
		}
		expectedCount = count - pairCount
		rpc.RecycleResponse(encoded)
	}
	return nil
}

// listLikeAPIServer repeats kube-apiserver's cache consistency check.
func (s *Session) listLikeAPIServer(ctx context.Context) error {
	const pageSize = 10000
	point, err := s.GetListPoint()
	if err != nil {
		return err
	}
	resources := make([]int, s.config.ResourceCount)
	for resource := range resources {
		resources[resource] = resource
	}
	startTime := time.Now()
	keyCount, err := s.List(ctx, point, pageSize, resources...)
	if err == nil {
		s.config.Logger.Info("listed", "keys", keyCount, "duration", time.Since(startTime).Round(time.Millisecond))
	}
	return err
}
