package load

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/internal/bench/dataset"
	"github.com/voskar-cloud/revstore/internal/bench/result"
	"github.com/voskar-cloud/revstore/internal/bench/rpc"
)

var errUnverifiableList = errors.New("a list can be verified only in a generated workload, by a share with a stream on everything")

// ListPoint is a revision at which the content of the keyspace can be verified.
type ListPoint struct {
	position watcherPosition
	pool     *rpc.Pool
	resource int // Of the stream.
}

// GetListPoint returns the position of a stream on everything. This is how kube-apiserver picks the
// revision at which it compares its cache with the store.
func (s *Session) GetListPoint() (ListPoint, error) {
	index := slices.IndexFunc(s.watchers, (*watcher).isAPIServer)
	if index < 0 || s.config.Workload == Trace {
		return ListPoint{}, errUnverifiableList
	}
	return s.watchers[index].getListPoint(), nil
}

func (w *watcher) getListPoint() ListPoint {
	return ListPoint{w.getPosition(), w.lists, w.record.Resource}
}

// List reads the given resources, which must cover the keyspace, at point in pages of pageSize keys.
// If the stream of point watches one resource, it reads that one instead.
// It verifies order, counts and checksums; result.Merger verifies the content. It returns the key count.
func (s *Session) List(ctx context.Context, point ListPoint, pageSize int64, resources ...int) (int64, error) {
	if point.resource != dataset.AllResources {
		resources = []int{point.resource}
	}
	var state result.State
	for _, resource := range resources {
		request := &pb.RangeRequest{Revision: point.position.revision, Limit: pageSize}
		request.Key, request.RangeEnd = s.keyspace.GetRange(resource)
		err := s.listRange(ctx, point.pool, request, &state)
		if err != nil {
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

func (s *Session) listRange(ctx context.Context, pool *rpc.Pool, request *pb.RangeRequest, state *result.State) error {
	for expectedCount := int64(-1); expectedCount != 0; {
		var page *pageVerifier
		remainder, err := pool.CallWithConsumer(ctx, pb.KV_Range_FullMethodName, request, func() rpc.Consumer {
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
func (w *watcher) listLikeAPIServer(ctx context.Context) error {
	const pageSize = 10000
	s, point := w.session, w.getListPoint()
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

// Relist has this share's API servers list everything at once.
func (s *Session) Relist(ctx context.Context) error {
	if s.config.Workload == Trace {
		return errUnverifiableList
	}
	var group errgroup.Group
	for _, w := range s.watchers {
		if w.isAPIServer() {
			group.Go(func() error { return w.listLikeAPIServer(ctx) })
		}
	}
	return group.Wait()
}
