package api

import (
	"cmp"
	"context"
	"runtime"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/mem"

	"github.com/voskar-cloud/revstore/internal/api/limit"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/wire"
)

const (
	// maxReadAheadCount chunks of one stream keep its connection busy. See journal/cold-starts.md.
	maxReadAheadCount = 3
	// All chunks that are read ahead take at most this fraction of the share for small responses.
	readAheadMemoryDivisor = 4
	// readAheadRetryCount chunks are read in order after a failure, which bounds the work that is discarded.
	readAheadRetryCount = 16
)

func newReadAheadSlots(memory membudget.Budget) *semaphore.Weighted {
	sizeBytes := memory.GetBytes(membudget.SmallResponses) / readAheadMemoryDivisor
	return semaphore.NewWeighted(int64(sizeBytes / mvcc.MaxScanPartBytes))
}

// rangeReadAhead reads the next chunks of a RangeStream concurrently while the earlier ones are sent. It never waits
// for memory or a slot, and reports no error of a read: the handler then reads the same keys itself.
type rangeReadAhead struct {
	service      *service
	scan         *mvcc.Scan
	stream       pb.KV_RangeStreamServer
	hidesSecrets bool
	// pending holds consecutive parts from the next key of scan on, each with one of service.readAheadSlots.
	pending []*pendingChunk
	// skippedCallCount calls of sendChunks do nothing.
	skippedCallCount int
}

type pendingChunk struct {
	part *mvcc.ScanPart
	// The remaining fields are valid once done is closed. message is nil if the read has failed.
	done         chan struct{}
	message      mem.BufferSlice
	isCompressed bool
}

// sendChunks follows a chunk that is not the last, and sends further ones except the last.
func (r *rangeReadAhead) sendChunks() error {
	if r.skippedCallCount > 0 {
		r.skippedCallCount--
		return nil
	}
	defer r.discardChunks()
	for r.startReads(); len(r.pending) > 0; {
		next := r.takeChunk()
		if next.message == nil || !r.scan.SkipPart(next.part) {
			next.message.Free()
			r.skippedCallCount = readAheadRetryCount
			return nil
		}
		r.startReads()
		err := r.stream.SendMsg(limit.MarkMessage(next.message, next.isCompressed))
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *rangeReadAhead) startReads() {
	for len(r.pending) < min(maxReadAheadCount, runtime.GOMAXPROCS(0)/2) {
		var previous *mvcc.ScanPart
		if len(r.pending) > 0 {
			previous = r.pending[len(r.pending)-1].part
		}
		part := r.scan.PlanPart(previous)
		if part == nil || !r.service.readAheadSlots.TryAcquire(1) {
			return
		}
		chunk := &pendingChunk{part: part, done: make(chan struct{})}
		r.pending = append(r.pending, chunk)
		go r.readChunk(r.stream.Context(), chunk)
	}
}

func (r *rangeReadAhead) readChunk(ctx context.Context, chunk *pendingChunk) {
	defer close(chunk.done)
	budget, secrets := r.service.newReservation(ctx), secretDetector{isEnabled: r.hidesSecrets}
	var encoder wire.RangeEncoder
	err := budget.TryRead(func() error {
		err := chunk.part.VisitKeys(budget, secrets.wrapVisitor(encoder.AddKey))
		return cmp.Or(secrets.err, err)
	})
	if err != nil {
		encoder.Reset()
		return
	}
	chunk.message, chunk.isCompressed = grpcserver.GetStream(ctx).CompressMessage(encoder.EncodeChunk(nil))
	chunk.message = budget.TransferTo(chunk.message)
}

// takeChunk waits for the first pending chunk.
func (r *rangeReadAhead) takeChunk() *pendingChunk {
	first := r.pending[0]
	r.pending[0], r.pending = nil, r.pending[1:]
	<-first.done
	r.service.readAheadSlots.Release(1)
	return first
}

func (r *rangeReadAhead) discardChunks() {
	for len(r.pending) > 0 {
		r.takeChunk().message.Free()
	}
}
