package api

import (
	"errors"
	"io"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/api/limit"
)

// requestStream is a call whose request is the protobuf merge of the client's messages.
type requestStream[Message proto.Message] interface {
	grpc.ServerStream
	Recv() (Message, error)
}

// sizeCheck returns an error if message, with which the stream has totalBytes, must not be added to merged.
type sizeCheck[Message proto.Message] = func(merged, message Message, totalBytes int) error

// serveMergedRequest receives request, and answers it with the result of execute. name describes the stream in an error.
func serveMergedRequest[Message proto.Message](
	s *service, stream requestStream[Message], name string, request Message, checkSize sizeCheck[Message], execute func() (any, error),
) error {
	ctx := stream.Context()
	err := s.mergedRequests.Acquire(ctx, 1)
	if err != nil {
		return err
	}
	defer s.mergedRequests.Release(1)
	// Only the end of the call interrupts a receive, and a paused client must not keep the semaphore.
	received := make(chan error, 1)
	go func() {
		var memory limit.Allocation
		received <- mergeMessages(s.limiter, &memory, stream, request, checkSize)
		<-ctx.Done()
		memory.Release()
	}()
	select {
	case err = <-received:
	case <-time.After(s.RequestTimeout):
		err = grpcstatus.Errorf(codes.DeadlineExceeded, "revstore: %s stream did not end within %s", name, s.RequestTimeout)
	}
	if err != nil {
		return err
	}
	response, err := execute()
	if err != nil {
		return err
	}
	return stream.SendMsg(response)
}

// mergeMessages charges the messages of stream to memory, and returns when the client closes it.
func mergeMessages[Message proto.Message](
	limiter *limit.Limiter, memory *limit.Allocation, stream requestStream[Message], merged Message,
	checkSize sizeCheck[Message],
) error {
	for totalBytes := 0; ; {
		message, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		totalBytes += proto.Size(message)
		err = checkSize(merged, message, totalBytes)
		if err != nil {
			return err
		}
		if !limiter.TryChargeRequest(memory, totalBytes) {
			return rpctypes.ErrGRPCRequestTooManyRequests
		}
		proto.Merge(merged, message)
	}
}
