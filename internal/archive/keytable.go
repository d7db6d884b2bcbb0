package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/voskar-cloud/revstore/internal/changepage"
	"github.com/voskar-cloud/revstore/internal/kv"
)

// keyScan copies the live keys into the tables of a base, because a backup cannot be read by key.
//
// A stream that fails is continued at the then current revision, so a short history window cannot prevent a base. Each
// key thus has its state of some revision between the backup's and that of the base's point, which is all that a read
// from that point on needs.
type keyScan struct {
	*archiver
	upload  *baseUpload
	writer  *tableWriter
	nextKey []byte
}

// uploadKeys sets upload.base.Keys also after an error.
func (a *archiver) uploadKeys(ctx context.Context, upload *baseUpload) error {
	writer := &tableWriter{recipients: a.Recipients, encoder: tableEncoder}
	scan := &keyScan{archiver: a, upload: upload, writer: writer, nextKey: []byte{0}}
	for failureCount := 0; ; {
		startKey := string(scan.nextKey)
		err := scan.readStream(ctx)
		switch {
		case scan.writer == nil:
			return err
		case errors.Is(err, io.EOF):
			return scan.finishTable(ctx)
		case string(scan.nextKey) != startKey:
			failureCount = 0
		case failureCount == maxCallAttemptCount:
			return fmt.Errorf("list the keys: %w", err)
		default:
			failureCount++
			_ = sleep(ctx, a.Interval) // The next stream reports the end of ctx.
		}
	}
}

// readStream returns io.EOF after the last key.
func (s *keyScan) readStream(ctx context.Context) error {
	streamCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := time.AfterFunc(s.CallTimeout, cancel)
	defer timeout.Stop()
	request := &pb.RangeRequest{Key: s.nextKey, RangeEnd: []byte{0}}
	stream, err := s.KeyClient.RangeStream(streamCtx, request, grpc.MaxCallRecvMsgSize(math.MaxInt32))
	for ; err == nil; timeout.Reset(s.CallTimeout) {
		var chunk *pb.RangeStreamResponse
		if chunk, err = stream.Recv(); err != nil {
			break
		}
		timeout.Stop()
		if header := chunk.GetRangeResponse().GetHeader(); header != nil && header.ClusterId != s.upload.clusterID {
			s.writer = nil
			return newTwoClustersError(s.upload.clusterID, header.ClusterId)
		}
		for _, version := range chunk.GetRangeResponse().GetKvs() {
			s.writer.appendEvent(&changepage.Event{
				RevisionHeader: kv.RevisionHeader{Revision: kv.Revision(version.ModRevision)},
				Key:            version.Key, Payload: version.Value, Version: version.Version,
				CreateRevision: kv.Revision(version.CreateRevision), Lease: kv.LeaseID(version.Lease),
			})
			s.nextKey = append(append(s.nextKey[:0], version.Key...), 0)
		}
		if s.writer.stored.Len() >= partBytes || len(s.writer.list.Blocks) >= maxKeyBlockCount {
			err = s.finishTable(ctx)
		}
	}
	return err
}

// maxKeyBlockCount bounds the block list of a table whose keys compress well.
const maxKeyBlockCount = 4096

// finishTable leaves s.writer nil after an error.
func (s *keyScan) finishTable(ctx context.Context) error {
	if s.writer.finishBlock(); len(s.writer.list.Blocks) == 0 {
		return nil
	}
	table, err := s.uploadTable(ctx, s.upload.base.FirstSequence, s.writer)
	s.upload.base.Keys, s.writer = append(s.upload.base.Keys, table), nil
	if err == nil {
		sizeBytes := sumSizes(listTableFiles(s.upload.base.Keys))
		s.progressLog.Do(func() { s.Logger.Info("uploading the keys of a base", "bytes", sizeBytes) })
		s.writer = &tableWriter{recipients: s.Recipients, encoder: tableEncoder}
	}
	return err
}
