package relay

import (
	"errors"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/voskar-cloud/revstore/internal/upstream"
)

// watchDrainTimeout is how long a forwarded watch stream outlives its session, to pass on the server's last responses.
const watchDrainTimeout = 500 * time.Millisecond

// halfClosingStream is the client's side of a forwarded watch stream with rpcmeta.RequestEndAtHalfClose.
type halfClosingStream struct {
	grpc.ServerStream
	sessionEnded, handoverRequested <-chan struct{}
}

func newHalfClosingStream(client grpc.ServerStream, session *upstream.Session) halfClosingStream {
	stream := halfClosingStream{ServerStream: client, sessionEnded: session.Context.Done()}
	if handover, hasHandover := client.(interface{ GetHandoverChannel() <-chan struct{} }); hasHandover {
		stream.handoverRequested = handover.GetHandoverChannel()
	}
	return stream
}

// RecvMsg takes a *mem.BufferSlice. It returns io.EOF once the stream must end, but not for the client's own
// half-close.
func (s halfClosingStream) RecvMsg(message any) error {
	var request mem.BufferSlice
	result := make(chan error, 1)
	go func() {
		if err := s.ServerStream.RecvMsg(&request); !errors.Is(err, io.EOF) {
			result <- err
		}
	}()
	select {
	case err := <-result:
		*message.(*mem.BufferSlice) = request
		return err
	case <-s.Context().Done():
		return s.Context().Err()
	case <-s.sessionEnded:
	case <-s.handoverRequested:
	}
	return io.EOF
}
