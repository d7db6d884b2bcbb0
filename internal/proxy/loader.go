package proxy

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/relay"
	"github.com/voskar-cloud/revstore/internal/relay/reads"
)

// See journal/busy-proxies.md.
const (
	// Consecutive loads take readerCount further connections once they have received maxSerialBytes.
	maxSerialBytes = 64 << 20
	readerCount    = 4
	// queuedPartCount parts of a range are read beside the one that is being stored.
	queuedPartCount = 6
)

var errSerialLimit = errors.New("the load continues in parallel")

// rangeScanner is the part of reads.Scanner that a parallelScan uses.
type rangeScanner interface {
	ScanRange(ctx context.Context, request *pb.RangeRequest, visit func([]*mvccpb.KeyValue) error) (*pb.RangeResponse, error)
}

// loadSource implements mirror.Source. One goroutine calls ScanRange and stopReaders.
type loadSource struct {
	*relay.Forwarder
	// maxBufferedBytes bounds the parts that are read ahead.
	maxBufferedBytes int
	// receivedBytes is the size of the values since the last stopReaders.
	receivedBytes int
	readers       []rangeScanner
	cancelReaders context.CancelFunc
}

// ScanRange reads a range at a fixed revision, without a limit. After a parallel scan, it returns no summary.
func (s *loadSource) ScanRange(ctx context.Context, request *pb.RangeRequest, visit func([]*mvccpb.KeyValue) error) (*pb.RangeResponse, error) {
	partBytes := s.maxBufferedBytes / (queuedPartCount + 1)
	if request.CountOnly || partBytes < mvcc.MaxScanPartBytes {
		return s.Forwarder.ScanRange(ctx, request, visit)
	}
	// Each scan starts serially, which shows the size of its values.
	scan := parallelScan{request: proto.CloneOf(request), partBytes: partBytes}
	serial := reads.Scanner{FailoverClient: s.GetBulkLink()}
	summary, err := serial.ScanRange(ctx, request, func(versions []*mvccpb.KeyValue) error {
		s.receivedBytes += scan.recordVersions(versions)
		err := visit(versions)
		scan.request.Key = kv.NewKeyRange(versions[len(versions)-1].Key).End
		if err == nil && s.receivedBytes > maxSerialBytes && scan.totalBytes > partBytes/readerCount {
			return errSerialLimit
		}
		return err
	})
	if !errors.Is(err, errSerialLimit) {
		return summary, err
	}
	if s.readers == nil {
		var readersCtx context.Context
		readersCtx, s.cancelReaders = context.WithCancel(ctx)
		for index := range readerCount {
			s.readers = append(s.readers, reads.Scanner{FailoverClient: s.StartSibling(readersCtx, index)})
		}
	}
	return nil, scan.run(ctx, serial, s.readers, visit)
}

// stopReaders follows the last of consecutive loads.
func (s *loadSource) stopReaders() {
	if s.readers != nil {
		s.cancelReaders()
	}
	s.readers, s.receivedBytes = nil, 0
}

// parallelScan divides a range into parts, with a scan of its keys, and reads those over several connections. That also
// inflates them on several processors.
type parallelScan struct {
	request   *pb.RangeRequest
	partBytes int
	// versionBytes is the mean size of the versions in the last chunk.
	versionBytes atomic.Int64
	totalBytes   int
}

type scanPart struct {
	request *pb.RangeRequest
	// chunks is closed after the last chunk, and never after an error.
	chunks chan []*mvccpb.KeyValue
}

func (s *parallelScan) recordVersions(versions []*mvccpb.KeyValue) (sizeBytes int) {
	for _, version := range versions {
		sizeBytes += len(version.Key) + len(version.Value)
	}
	s.totalBytes += sizeBytes
	s.versionBytes.Store(int64(sizeBytes / len(versions)))
	return sizeBytes
}

// run passes the chunks to visit in key order, on the calling goroutine.
func (s *parallelScan) run(ctx context.Context, planner rangeScanner, readers []rangeScanner, visit func([]*mvccpb.KeyValue) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	unvisited, unread := make(chan scanPart, queuedPartCount), make(chan scanPart)
	group.Go(func() error {
		defer close(unvisited)
		defer close(unread)
		return s.planParts(ctx, planner, func(part scanPart) error {
			return errors.Join(sendOrCancel(ctx, unvisited, part), sendOrCancel(ctx, unread, part))
		})
	})
	for _, reader := range readers {
		group.Go(func() error {
			for part := range unread {
				_, err := reader.ScanRange(ctx, part.request, func(chunk []*mvccpb.KeyValue) error { return sendOrCancel(ctx, part.chunks, chunk) })
				if err != nil {
					return err
				}
				close(part.chunks)
			}
			return nil
		})
	}
	for part := range unvisited {
		if err := s.visitPart(ctx, part, visit); err != nil {
			cancel()
			_ = group.Wait() // Its first error is err, or follows from it.
			return err
		}
	}
	return group.Wait()
}

func (s *parallelScan) visitPart(ctx context.Context, part scanPart, visit func([]*mvccpb.KeyValue) error) error {
	for {
		select {
		case chunk, isOpen := <-part.chunks:
			if !isOpen {
				return nil
			}
			s.recordVersions(chunk)
			if err := visit(chunk); err != nil {
				return err
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// planParts passes parts that cover the range to addPart, in key order.
func (s *parallelScan) planParts(ctx context.Context, planner rangeScanner, addPart func(scanPart) error) error {
	start := s.request.Key
	finishPart := func(end []byte) error {
		request := proto.CloneOf(s.request)
		request.Key, request.RangeEnd, start = start, end, end
		return addPart(scanPart{request, make(chan []*mvccpb.KeyValue, max(1, s.partBytes/mvcc.MaxScanPartBytes))})
	}
	keysRequest, plannedBytes := proto.CloneOf(s.request), 0
	keysRequest.KeysOnly = true
	_, err := planner.ScanRange(ctx, keysRequest, func(versions []*mvccpb.KeyValue) error {
		for _, version := range versions {
			if plannedBytes >= s.partBytes/2 {
				if err := finishPart(bytes.Clone(version.Key)); err != nil {
					return err
				}
				plannedBytes = 0
			}
			plannedBytes += int(s.versionBytes.Load())
		}
		return nil
	})
	if err != nil {
		return err
	}
	return finishPart(s.request.RangeEnd)
}

func sendOrCancel[T any](ctx context.Context, channel chan<- T, value T) error {
	select {
	case channel <- value:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
