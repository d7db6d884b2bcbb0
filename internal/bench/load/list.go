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
		var page *pageVerifier
		remainder, err := s.control.CallWithConsumer(ctx, pb.KV_Range_FullMethodName, request, func() rpc.Consumer {
			page = &pageVerifier{keyspace: s.keyspace, nextKey: bytes.Clone(request.Key), rangeEnd: request.RangeEnd}
			return page.consumeFields
		})
		if err != nil {
			return err
		}
		if err := page.verifyEnd(remainder, request.Limit, expectedCount); err != nil {
			return err
		}
		state.Add(page.state)
		request.Key, expectedCount = page.nextKey, page.count-page.pairCount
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
