package load

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/internal/bench/dataset"
	"github.com/voskar-cloud/revstore/internal/bench/result"
)

const (
	batchOperationCount = 64
	preloadWorkerCount  = 48 // Of all shares together.
)

// preloadItem is an object that must exist when the run starts.
type preloadItem struct {
	object     *object
	key        []byte
	appendBody func(body []byte) []byte
}

// preloadObjects creates the items that are missing and adopts the versions of those that exist.
func (s *Session) preloadObjects(items iter.Seq[preloadItem]) error {
	err := s.writePhaseKey(clearedPhase, nil)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(s.ctx)
	group.SetLimit(max(1, preloadWorkerCount/s.config.ShareCount))
	var loadedCount, createdCount atomic.Int64
	startTime, logTime := time.Now(), time.Now()
	var batch []preloadItem
	startBatch := func() {
		items := batch
		batch = make([]preloadItem, 0, batchOperationCount)
		group.Go(func() error {
			count, err := s.preloadBatch(ctx, items)
			loadedCount.Add(int64(len(items)))
			createdCount.Add(int64(count))
			return err
		})
	}
	for item := range items {
		if batch = append(batch, item); len(batch) < batchOperationCount {
			continue
		}
		if startBatch(); ctx.Err() != nil {
			break
		}
		if time.Since(logTime) > progressInterval {
			logTime = time.Now()
			s.config.Logger.Info("preloading", "objects", loadedCount.Load())
		}
	}
	startBatch()
	if err := group.Wait(); err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	s.config.Logger.Info("preloaded", "objects", loadedCount.Load(), "created", createdCount.Load(), "duration", time.Since(startTime).Round(time.Millisecond))
	return nil
}

func (s *Session) preloadBatch(ctx context.Context, items []preloadItem) (createdCount int, err error) {
	if items, err = s.adoptExisting(ctx, items); err != nil || len(items) == 0 {
		return 0, err
	}
	puts, checksums := make([]*pb.RequestOp, len(items)), make([]uint64, len(items))
	for index, item := range items {
		w := newPut(schedule{}, item.object, item.key)
		defer writePool.Put(w)
		w.value, checksums[index] = dataset.AppendTrailer(item.appendBody(w.value), item.key, 1, dataset.Trailer{})
		puts[index] = newPutOperation(item.key, w.value, 0)
	}
	var response pb.TxnResponse
	if err := s.control.Call(ctx, pb.KV_Txn_FullMethodName, s.limitToPhase(loadedPhase, newCompareAndSwap(items[0].key, 0, puts...)), &response); err != nil {
		return 0, err
	}
	revision := response.Header.GetRevision()
	if !response.Succeeded { // An attempt with a lost response created the whole batch.
		first, err := parseVersion(items[0].key, getOnlyResponse(&response).GetResponseRange().GetKvs())
		if err != nil {
			return 0, err
		}
		revision = first.createRevision
	}
	for index, item := range items {
		item.object.objectVersion = objectVersion{}.getSuccessor(revision, checksums[index], 0)
	}
	return len(items), nil
}

// adoptExisting reads the versions of items and returns the items that do not exist.
func (s *Session) adoptExisting(ctx context.Context, items []preloadItem) (missingItems []preloadItem, err error) {
	var request pb.TxnRequest
	for _, item := range items {
		request.Success = append(request.Success, newRangeOperation(item.key))
	}
	var response pb.TxnResponse
	if err := s.control.Call(ctx, pb.KV_Txn_FullMethodName, &request, &response); err != nil {
		return nil, err
	}
	if len(response.Responses) != len(items) {
		return nil, result.NewWrongAnswer("a Txn with %d reads has %d responses", len(items), len(response.Responses))
	}
	for index, item := range items {
		if item.object.objectVersion, err = parseVersion(item.key, response.Responses[index].GetResponseRange().GetKvs()); err != nil {
			return nil, err
		}
		if item.object.version == 0 {
			missingItems = append(missingItems, item)
		}
	}
	return missingItems, nil
}

// executeForEachResource executes one idempotent operation per resource, unless this share has written its key of phase.
func (s *Session) executeForEachResource(phase string, newOperation func(resource int) *pb.RequestOp) error {
	operations := make([]*pb.RequestOp, s.config.ResourceCount)
	for resource := range operations {
		operations[resource] = newOperation(resource)
	}
	for batch := range slices.Chunk(operations, batchOperationCount) {
		if _, err := s.control.CallRaw(s.ctx, pb.KV_Txn_FullMethodName, s.limitToPhase(phase, &pb.TxnRequest{Success: batch})); err != nil {
			return err
		}
	}
	return nil
}
