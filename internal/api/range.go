package api

import (
	"cmp"
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/mem"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/wire"
)

func (s *kvServer) handleRange(ctx context.Context, request *pb.RangeRequest) (any, error) {
	if err := mvcc.ValidateRange(request); err != nil {
		return nil, err
	}
	store := s.Backend.GetStore()
	budget := &reservation{memory: s.memory}
	defer budget.releaseMemory()
	var encoder wire.RangeEncoder
	defer encoder.Reset()
	var summary *pb.RangeResponse
	read := func() (err error) {
		summary, err = readRange(ctx, store, request, budget, &encoder)
		return err
	}
	var err error
	if revision := kv.Revision(request.Revision); len(request.RangeEnd) > 0 && revision > 0 && revision <= store.GetRevision() {
		// An applied revision never changes, so a later page of a list is read while the read index is confirmed. The
		// confirmation takes longer, so it is the read that waits for a new goroutine to be scheduled.
		readResult := make(chan error, 1)
		go func() { readResult <- read() }()
		if err = cmp.Or(s.prepareRead(ctx, request.Serializable), <-readResult); err == nil {
			err = refreshHeader(store, request, summary.Header)
		}
	} else if err = s.prepareRead(ctx, request.Serializable); err == nil {
		err = read()
	}
	if err != nil {
		return nil, err
	}
	s.fillHeader(summary.Header)
	return budget.transferTo(encoder.Encode(summary)), nil
}

// readRange passes the keys of request to encoder, and returns the other fields of the response.
func readRange(
	ctx context.Context, store *mvcc.Store, request *pb.RangeRequest, budget *reservation, encoder *wire.RangeEncoder,
) (summary *pb.RangeResponse, err error) {
	err = budget.runRead(ctx, func() error {
		if budget.isExclusive {
			// A pass that keeps nothing refuses an oversized range without allocating 2 GiB first.
			if _, err := store.VisitRange(request, budget, func(*kv.KeyValue) {}); err != nil {
				return err
			}
			budget.usedBytes = 0
		}
		if summary, err = store.VisitRange(request, budget, encoder.AddKey); err != nil {
			encoder.Reset()
		}
		return err
	})
	return summary, err
}

// refreshHeader makes a response at an explicit revision the one that a read would give now.
func refreshHeader(store *mvcc.Store, request *pb.RangeRequest, header *pb.ResponseHeader) error {
	header.Revision = int64(store.GetRevision())
	if kv.Revision(request.Revision) < store.GetOldestRevision() {
		return rpctypes.ErrGRPCCompacted
	}
	return nil
}

func (s *kvServer) RangeStream(request *pb.RangeRequest, stream pb.KV_RangeStreamServer) error {
	ctx := stream.Context()
	if err := mvcc.ValidateRange(request); err != nil {
		return err
	}
	if err := s.prepareRead(ctx, request.Serializable); err != nil {
		return err
	}
	scan, summary, err := s.Backend.GetStore().StartScan(request)
	if err != nil {
		return err
	}
	s.fillHeader(summary.Header)
	for hasMore := true; hasMore; {
		budget := &reservation{memory: s.memory}
		var encoder wire.RangeEncoder
		err := budget.runRead(ctx, func() (err error) {
			if hasMore, err = scan.VisitChunk(budget, encoder.AddKey); err != nil {
				encoder.Reset()
			}
			return err
		})
		if err != nil {
			return err
		}
		var chunk mem.BufferSlice
		if hasMore {
			chunk = encoder.EncodeChunk(nil)
		} else {
			chunk = encoder.EncodeChunk(summary)
		}
		if err := stream.SendMsg(budget.transferTo(chunk)); err != nil {
			return err
		}
	}
	return nil
}
