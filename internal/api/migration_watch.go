package api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/watch"
	"github.com/voskar-cloud/revstore/internal/wire"
)

const (
	// progressRetryInterval separates the final progress requests, which etcd drops while a watcher is behind.
	progressRetryInterval = 100 * time.Millisecond
	// allWatchersID is the watch id of the response to a progress request.
	allWatchersID = -1
)

// forwardWatchToEtcd ends the stream at the cutover, so that its client resumes on the store, or at a handover. A progress
// response of etcd precedes the end if needsFinalProgress.
func (s *service) forwardWatchToEtcd(stream grpc.ServerStream) error {
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	handover := registerHandover(ctx)
	defer close(handover.completed)
	watch := &etcdWatchStream{migratingStream: migratingStream{stream, ctx, s, pb.Watch_Watch_FullMethodName}, minResumeRevision: math.MaxInt64}
	watch.ending, watch.beginEnd = context.WithCancelCause(ctx)
	go func() {
		s.waitForCutover(watch.ending)
		watch.beginEnd(errCutOver)
	}()
	go func() {
		select {
		case <-handover.requested:
			watch.beginEnd(errForwardingEnded)
		case <-watch.ending.Done():
		}
		time.AfterFunc(handoverTimeout, func() { cancel(context.Cause(watch.ending)) })
	}()
	return s.Etcd.ForwardStream(watch.method, watch)
}

// etcdWatchStream replaces the client's requests with progress requests once ending is done.
type etcdWatchStream struct {
	migratingStream
	// The cause of ending is the status of the stream.
	ending               context.Context
	beginEnd             context.CancelCauseFunc
	hasRequestedProgress atomic.Bool
	// No watcher resumes below minResumeRevision, which only RecvMsg uses.
	minResumeRevision kv.Revision
	// refusesProgress is set once a watcher must not get etcd's progress response, which would reach all of them.
	refusesProgress bool
}

// RecvMsg takes a *mem.BufferSlice. It never returns io.EOF, after which etcd would read no progress request.
func (s *etcdWatchStream) RecvMsg(message any) (err error) {
	if s.ending.Err() == nil {
		var request mem.BufferSlice
		result := make(chan error, 1)
		go func() { result <- s.migratingStream.RecvMsg(&request) }()
		select {
		case err = <-result:
			switch {
			case errors.Is(err, errCutOver):
				s.beginEnd(err)
			case !errors.Is(err, io.EOF):
				s.recordStartRevision(request)
				*message.(*mem.BufferSlice) = request
				return err
			case rpcmeta.EndsAtHalfClose(s.ctx):
				s.beginEnd(errForwardingEnded)
			}
		case <-s.ending.Done():
		}
		<-s.ending.Done()
	}
	if s.refusesProgress || !s.needsFinalProgress() {
		return context.Cause(s.ending)
	}
	if s.hasRequestedProgress.Swap(true) {
		time.Sleep(progressRetryInterval)
	}
	if s.ctx.Err() != nil {
		return context.Cause(s.ctx)
	}
	*message.(*mem.BufferSlice), err = wire.Codec{}.Marshal(&pb.WatchRequest{
		RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}},
	})
	return err
}

// needsFinalProgress reports whether a watcher could resume at a compacted revision.
func (s *etcdWatchStream) needsFinalProgress() bool {
	store := s.service.Backend.GetStore()
	if store.IsMigrating() {
		return s.minResumeRevision != math.MaxInt64 // It resumes on etcd, which a client can compact at any revision.
	}
	window := store.GetBoundaries()
	return s.minResumeRevision < max(window.OldestWatchRevision, window.OldestVisibleRevision, window.MidpointRevision+1)
}

// recordStartRevision takes the copy's revision for a watcher that starts at etcd's.
func (s *etcdWatchStream) recordStartRevision(encoded mem.BufferSlice) {
	var request pb.WatchRequest
	_ = proto.Unmarshal(encoded.Materialize(), &request) // etcd reports a malformed request.
	if create := request.GetCreateRequest(); create != nil {
		s.refusesProgress = s.refusesProgress || !watch.AcceptsFinalProgress(create, rpcmeta.RequiresLeader(s.ctx))
		s.minResumeRevision = min(s.minResumeRevision, cmp.Or(kv.Revision(create.StartRevision), s.service.Backend.GetStore().GetRevision()))
	}
}

func (s *etcdWatchStream) SendMsg(message any) error {
	part, _ := message.(grpcserver.FirstPart)
	var response pb.WatchResponse
	isFinal := s.hasRequestedProgress.Load() && proto.Unmarshal(part.Buffers.Materialize(), &response) == nil &&
		response.WatchId == allWatchersID && !response.Created
	err := s.migratingStream.SendMsg(message)
	if err == nil && isFinal {
		return context.Cause(s.ending)
	}
	return err
}
