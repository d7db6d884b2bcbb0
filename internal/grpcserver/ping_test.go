package grpcserver

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/voskar-cloud/revstore/internal/linkemu"
)

// connectDelayedPipe returns a connection to s whose round trip is the current value of roundTripNanos.
func (s *testServer) connectDelayedPipe(roundTripNanos *atomic.Int64) net.Conn {
	clientEnd, relayEnd := net.Pipe()
	serverEnd := s.connectPipe()
	relayBytes := func(destination, source net.Conn) {
		writer := linkemu.NewWriter(destination, func() linkemu.Config {
			return linkemu.Config{Delay: time.Duration(roundTripNanos.Load()) / 2}
		})
		defer writer.Close()
		_, _ = io.Copy(writer, source)
	}
	go relayBytes(relayEnd, serverEnd)
	go relayBytes(serverEnd, relayEnd)
	return clientEnd
}

func TestClientWindowCoversALaterRiseOfTheRoundTrip(t *testing.T) {
	const messageCount, messageBytes, sendInterval = 400, 20_000, time.Millisecond
	const firstRoundTrip, secondRoundTrip = 100 * time.Microsecond, 30 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		var roundTripNanos atomic.Int64
		roundTripNanos.Store(int64(firstRoundTrip))
		s, startTime := newTestServer(t), time.Now()
		s.handleStream = func(stream *Stream) error {
			// This burst exhausts the initial window.
			err := stream.SendMsg(wrapBytes(make([]byte, 2*defaultWindowBytes)))
			for index := 1; index < messageCount && err == nil; index++ {
				time.Sleep(time.Until(startTime.Add(time.Duration(index) * sendInterval)))
				if index == messageCount/4 {
					roundTripNanos.Store(int64(secondRoundTrip))
				}
				err = stream.SendMsg(wrapBytes(make([]byte, messageBytes)))
			}
			return err
		}
		s.address = "passthrough:///pipe"
		dialPipe := func(context.Context, string) (net.Conn, error) { return s.connectDelayedPipe(&roundTripNanos), nil }
		client := s.connectClient(t, grpc.WithContextDialer(dialPipe))
		stream := openStream(t, client)
		for range messageCount {
			require.NoError(t, stream.RecvMsg(new(mem.BufferSlice)))
		}
		elapsed := time.Since(startTime)
		require.NoError(t, client.Close())
		time.Sleep(secondRoundTrip) // The link delivers its last bytes.
		require.Less(t, elapsed, messageCount*sendInterval+secondRoundTrip)
	})
}
