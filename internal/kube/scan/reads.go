package scan

import (
	"context"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
)

// Position is a key as of a revision, where zero means now.
type Position struct {
	Key      string
	Revision int64
}

// Visitor receives the version at the position with index, which is nil for an absent key, or the error of reading it.
type Visitor func(ctx context.Context, index int, keyValue *mvccpb.KeyValue, readErr error) error

// ReadPositions reads positions in batches, and calls visit concurrently.
func (s *Store) ReadPositions(ctx context.Context, positions []Position, visit Visitor) error {
	indexesByStore := map[*Store][]int{}
	for index, position := range positions {
		store := s.selectStore(position.Revision)
		indexesByStore[store] = append(indexesByStore[store], index)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentRequests)
	for store, indexes := range indexesByStore {
		for chunk := range slices.Chunk(indexes, s.limitValueCount(readsPerRequest)) {
			group.Go(func() error { return store.readChunk(ctx, positions, chunk, visit) })
		}
	}
	return group.Wait()
}

func (s *Store) readChunk(ctx context.Context, positions []Position, indexes []int, visit Visitor) error {
	reads := make([]clientv3.Op, len(indexes))
	for offset, index := range indexes {
		reads[offset] = clientv3.OpGet(positions[index].Key, clientv3.WithRev(positions[index].Revision))
	}
	keyValues, chunkErr := s.ReadKeys(ctx, reads...)
	for offset, index := range indexes {
		var err error
		switch {
		case chunkErr == nil:
			err = visit(ctx, index, keyValues[offset], nil)
		case errors.Is(chunkErr, rpctypes.ErrCompacted) && len(indexes) > 1:
			// One revision outside the window fails the whole request.
			err = s.readChunk(ctx, positions, indexes[offset:offset+1], visit)
		default:
			err = visit(ctx, index, nil, chunkErr)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
