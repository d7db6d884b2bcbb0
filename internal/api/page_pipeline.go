package api

import (
	"context"
	"fmt"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// minPartBytes is the size of the keys that repay a write of their own.
const minPartBytes = 48 << 10

var errPageInterrupted = grpcstatus.Error(codes.Unavailable, "revstore: member has stopped serving reads during this response")

// pagePipeline sends the first keys of a page while another goroutine reads the later ones. The header and the status
// follow the confirmation of the read index, so a client accepts nothing earlier than otherwise.
//
// A gRPC message starts with its length, which a scan without values computes. The page has an explicit revision, so
// that scan and every attempt of the read visit the same keys. See journal/page-pipeline.md.
type pagePipeline struct {
	stream  *grpcserver.Stream
	limiter *readLimiter
	// progress signals a part to take, or the end of the first attempt.
	progress chan struct{}

	// mutex guards the fields below until isFirstAttemptEnded is set. From then on only the read's goroutine uses the
	// others, so it need not wait for that of sendKeys to be scheduled.
	mutex               sync.Mutex
	isFirstAttemptEnded bool
	encoder             *wire.RangeEncoder
	// keyBytes is the size of all keys, or zero if no part may be sent.
	keyBytes, sentBytes int
	// visitedCount is the number of keys of the current attempt, and takenCount that of the keys that were sent.
	visitedCount, takenCount int
}

// canPipelinePage is false for a response that may yet be compressed, or replaced by that of another server.
func (s *service) canPipelinePage(ctx context.Context, request *pb.RangeRequest) bool {
	return request.Limit > 1 && !request.KeysOnly && mvcc.IsPlainScan(request) && s.checkVisible(ctx, request.Revision) == nil &&
		!grpcserver.GetStream(ctx).IsCompressing() && s.Proxy == nil && !s.Backend.GetStatus().IsStalled
}

func newPagePipeline(stream *grpcserver.Stream, encoder *wire.RangeEncoder, limiter *readLimiter) *pagePipeline {
	return &pagePipeline{stream: stream, encoder: encoder, limiter: limiter, progress: make(chan struct{}, 1)}
}

// addKey is the visit function of the read.
func (p *pagePipeline) addKey(version *kv.KeyValue) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.visitedCount++
	if p.visitedCount <= p.takenCount {
		return
	}
	previousBytes := p.encoder.GetHeldBytes()
	p.encoder.AddKey(version)
	if p.encoder.GetHeldBytes()/minPartBytes > previousBytes/minPartBytes {
		p.signalProgress()
	}
}

// endAttempt discards the unsent keys if err is not nil.
func (p *pagePipeline) endAttempt(err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err != nil {
		p.encoder.Reset()
		p.visitedCount = 0
	}
	p.isFirstAttemptEnded = true
	p.signalProgress()
}

func (p *pagePipeline) signalProgress() {
	select {
	case p.progress <- struct{}{}:
	default:
	}
}

// AddWork implements storage.Meter for the scan without values. That shares the slot of the read, and ends with it.
func (p *pagePipeline) AddWork(int) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isFirstAttemptEnded {
		return context.Canceled
	}
	return nil
}

// sendKeys sends parts until the first attempt of the read has ended. It leaves any error to the read, and a large
// response too, which that may yet refuse.
func (p *pagePipeline) sendKeys(store *mvcc.Store, request *pb.RangeRequest) {
	keyBytes := 0
	err := store.VisitValueSizes(request, p, func(version *kv.KeyValue, valueBytes int) {
		keyBytes += wire.GetRangeKeySize(version, valueBytes)
	})
	if err != nil || keyBytes < 4*minPartBytes || keyBytes > p.limiter.pools[mediumClass].maxMessageBytes {
		return
	}
	p.mutex.Lock()
	if !p.isFirstAttemptEnded {
		p.keyBytes = keyBytes
	}
	p.mutex.Unlock()
	for p.sendPart(false) {
		<-p.progress
	}
}

// sendPart sends the held keys if it can. It returns false if isAfterFirstAttempt, which identifies the calling
// goroutine, does not match the state of the read.
func (p *pagePipeline) sendPart(isAfterFirstAttempt bool) bool {
	p.mutex.Lock()
	isOwner := isAfterFirstAttempt == p.isFirstAttemptEnded
	isQueued := isOwner && p.tryQueuePart()
	p.mutex.Unlock()
	if isQueued {
		p.stream.FlushResponse()
	}
	return isOwner
}

// tryQueuePart fails if there are too few keys, or more than were measured, or if the client has fallen behind.
func (p *pagePipeline) tryQueuePart() bool {
	heldBytes := p.encoder.GetHeldBytes()
	if heldBytes < minPartBytes || heldBytes > p.keyBytes-p.sentBytes || !p.stream.IsWritable() {
		return false
	}
	if p.hasStarted() {
		p.stream.ContinueResponse(p.encoder.TakeKeys())
	} else {
		p.limiter.pipelinedPages.Inc()
		p.stream.EnableGzip() // It starts to monitor the link, so that later pages can be compressed.
		p.stream.StartResponse(int32(p.keyBytes+wire.FixedSummaryBytes), p.encoder.TakeKeys())
	}
	p.takenCount, p.sentBytes = p.visitedCount, p.sentBytes+heldBytes
	return true
}

// hasStarted is false for a nil pipeline.
func (p *pagePipeline) hasStarted() bool { return p != nil && p.sentBytes > 0 }

// finishResponse completes the started response after the read has ended with err, and returns the call's status.
func (p *pagePipeline) finishResponse(budget *reservation, summary *pb.RangeResponse, err error) error {
	actualBytes, expectedBytes := p.encoder.GetHeldBytes(), p.keyBytes-p.sentBytes
	if err == nil && actualBytes != expectedBytes {
		err = fmt.Errorf("page ends with %d bytes of keys, expected %d", actualBytes, expectedBytes)
	}
	if err != nil {
		p.stream.ContinueResponse(wire.EncodeRangePadding(expectedBytes + wire.FixedSummaryBytes))
		return err
	}
	p.stream.ContinueResponse(budget.transferTo(append(p.encoder.TakeKeys(), wire.EncodeFixedSummary(summary))))
	return nil
}
