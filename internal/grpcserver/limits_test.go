package grpcserver

import (
	"crypto/tls"
	"io"
	"math"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// runWithPipe runs test with a simulated clock and one connection.
func runWithPipe(t *testing.T, test func(*testing.T, *testServer, *frameClient)) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestServer(t)
		test(t, s, newFrameClient(t, s.connectPipe()))
	})
}

func waitForCancellation(stream *Stream) error {
	<-stream.Context().Done()
	return stream.Context().Err()
}

func TestProtocolViolationsEndConnection(t *testing.T) {
	repeatFrame := func(count int, send func(*frameClient) error) func(*frameClient) error {
		return func(c *frameClient) (err error) {
			for ; count > 0 && err == nil; count-- {
				err = send(c)
			}
			return err
		}
	}
	for name, test := range map[string]struct {
		expected http2.ErrCode
		send     func(*frameClient) error
	}{
		"pings":            {http2.ErrCodeEnhanceYourCalm, repeatFrame(4, func(c *frameClient) error { return c.WritePing(false, [8]byte{}) })},
		"estimation pings": {http2.ErrCodeEnhanceYourCalm, repeatFrame(4, func(c *frameClient) error { return c.WritePing(false, estimationPing) })},
		"settings":         {http2.ErrCodeEnhanceYourCalm, repeatFrame(maxSettingsBurst, func(c *frameClient) error { return c.WriteSettings() })},
		"window overflow":  {http2.ErrCodeFlowControl, func(c *frameClient) error { return c.WriteWindowUpdate(0, math.MaxInt32) }},
		"idle stream":      {http2.ErrCodeProtocol, func(c *frameClient) error { return c.WriteData(1, true, nil) }},
		"large frame": {http2.ErrCodeFrameSize, func(c *frameClient) error {
			return c.WriteData(c.startCall(unaryMethod), true, make([]byte, maxFrameBytes+1))
		}},
		"even stream": {http2.ErrCodeProtocol, func(c *frameClient) error {
			return c.WriteHeaders(http2.HeadersFrameParam{StreamID: 2, BlockFragment: encodeCallHeaders(unaryMethod), EndHeaders: true})
		}},
		"continuations": {http2.ErrCodeProtocol, func(c *frameClient) error {
			require.NoError(t, c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: encodeCallHeaders(unaryMethod)}))
			const indexedAcceptEncoding = 0x90
			return repeatFrame(2000, func(c *frameClient) error { return c.WriteContinuation(1, false, []byte{indexedAcceptEncoding}) })(c)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithPipe(t, func(t *testing.T, s *testServer, client *frameClient) {
				require.NoError(t, test.send(client))
				require.Equal(t, test.expected, readUntil[*http2.GoAwayFrame](client).ErrCode)
				_, err := client.ReadFrame()
				require.ErrorIs(t, err, io.EOF)
				require.Equal(t, 1, s.getCounter("protocol_errors"))
			})
		})
	}
}

func TestInvalidCallsAreRefusedWithTheirCause(t *testing.T) {
	client := newTestServer(t).connectFrameClient(t)
	longValue := strings.Repeat("a", maxHeaderListBytes/2)
	for expected, test := range map[string]struct {
		method string
		pairs  []string
		data   []byte
	}{
		"12 unknown service or method":         {"/test/Other", nil, nil},
		"8 grpc: request headers exceed 65536": {unaryMethod, []string{"a", longValue, "b", longValue}, nil},
		"13 malformed grpc-timeout":            {unaryMethod, []string{"grpc-timeout", "1x"}, nil},
		"4 context deadline exceeded":          {inlineMethod, []string{"grpc-timeout", "0n"}, encodeZeroMessage(1)},
		`12 grpc-encoding "br" is not`:         {unaryMethod, []string{"grpc-encoding", "br"}, nil},
		"13 grpc: compression flag 1":          {inlineMethod, nil, []byte{1, 0, 0, 0, 0}},
		"13 grpc: invalid gzip header":         {inlineMethod, []string{"grpc-encoding", "gzip"}, []byte{1, 0, 0, 0, 1, 0}},
		"13 grpc: the stream ended without":    {streamMethod, nil, encodeZeroMessage(9)[:8]},
	} {
		require.NoError(t, client.WriteData(client.startCall(test.method, test.pairs...), true, test.data))
		require.Contains(t, client.readStatus(), expected)
	}
}

func TestResetCallsCountUntilTheirHandlersEnd(t *testing.T) {
	s := newTestServer(t)
	calls := make(chan *Stream, maxCallCount)
	s.SetInlineHandler(inlineMethod, func(stream *Stream, _ []byte) bool { calls <- stream; return true })
	client := s.connectFrameClient(t)
	for range maxCallCount {
		require.NoError(t, client.WriteRSTStream(client.sendRequest(inlineMethod, 0), http2.ErrCodeCancel))
	}
	streamID := client.sendRequest(unaryMethod, 0)
	refusal := readUntil[*http2.RSTStreamFrame](client)
	require.Equal(t, streamID, refusal.StreamID)
	require.Equal(t, http2.ErrCodeRefusedStream, refusal.ErrCode)
	(<-calls).Respond(nil, nil, nil)
	client.sendRequest(unaryMethod, 0)
	require.Equal(t, "0", client.readStatus())
}

func TestUnreadRequestsAreBounded(t *testing.T) {
	runWithPipe(t, func(t *testing.T, s *testServer, client *frameClient) {
		s.handleStream = waitForCancellation
		message := encodeZeroMessage(maxFrameBytes - messagePrefixBytes)
		fillWindow := func() (streamID uint32) {
			streamID = client.startCall(streamMethod)
			for range streamWindowBytes / maxFrameBytes {
				require.NoError(t, client.WriteData(streamID, false, message))
			}
			return streamID
		}
		require.NoError(t, client.WriteData(fillWindow(), false, message))
		require.Equal(t, http2.ErrCodeFlowControl, readUntil[*http2.RSTStreamFrame](client).ErrCode)

		for range maxInputBytes / streamWindowBytes {
			fillWindow()
		}
		require.Equal(t, "8 overloaded", client.readStatus())
		require.LessOrEqual(t, s.inputBytes.Load(), int64(maxInputBytes))
	})
}

func TestUnreadResponsesRefuseCallsOfTheirConnectionOnly(t *testing.T) {
	runWithPipe(t, func(t *testing.T, s *testServer, otherClient *frameClient) {
		client := newFrameClient(t, s.connectPipe(), http2.Setting{ID: http2.SettingInitialWindowSize})
		for range maxQueuedBytes/maxFrameBytes + 2 {
			client.sendRequest(inlineMethod, maxFrameBytes-messagePrefixBytes)
		}
		require.Equal(t, "8 overloaded", client.readStatus())
		otherClient.sendRequest(inlineMethod, 1)
		require.Equal(t, "0", otherClient.readStatus())
	})
}

func TestUnreadRepliesStopReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := newTestServer(t).connectPipe()
		client := newFrameClient(t, connection)
		require.NoError(t, connection.SetWriteDeadline(time.Now().Add(time.Second)))
		var err error
		callCount := uint32(0)
		for ; err == nil && callCount < maxOutputBytes/8; callCount++ {
			err = client.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*callCount + 1, BlockFragment: encodeCallHeaders("/"), EndHeaders: true})
		}
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		for range callCount - 1 {
			require.Contains(t, client.readStatus(), "unknown service")
		}
	})
}

func TestSendWaitsForFlowControl(t *testing.T) {
	runWithPipe(t, func(t *testing.T, s *testServer, client *frameClient) {
		const messageBytes = 1 << 10
		var sentBytes atomic.Int64
		s.handleStream = func(stream *Stream) error {
			for stream.SendMsg(wrapBytes(make([]byte, messageBytes-messagePrefixBytes))) == nil {
				sentBytes.Add(messageBytes)
			}
			return nil
		}
		client.startCall(streamMethod)
		// The client reads nothing, so the socket also holds the sender back once the windows are large.
		for _, limit := range []int64{defaultWindowBytes + maxUnsentBytes, 2*writeBytes + maxUnsentBytes} {
			synctest.Wait()
			require.LessOrEqual(t, sentBytes.Load(), limit+maxFrameBytes)
			require.NoError(t, client.WriteWindowUpdate(0, 1<<29))
			require.NoError(t, client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 29}))
		}
		for receivedBytes := 0; receivedBytes < 1<<20; {
			receivedBytes += len(readUntil[*http2.DataFrame](client).Data())
		}
	})
}

func TestDeadlineEndsBlockedHandler(t *testing.T) {
	runWithPipe(t, func(t *testing.T, _ *testServer, client *frameClient) {
		startTime := time.Now()
		client.startCall(streamMethod, "grpc-timeout", "3M")
		require.Equal(t, "4 context deadline exceeded", client.readStatus())
		require.Equal(t, 3*time.Minute, time.Since(startTime))
	})
}

func TestSilentClientsAreDisconnected(t *testing.T) {
	runWithPipe(t, func(t *testing.T, s *testServer, client *frameClient) {
		startTime := time.Now()
		_, err := io.ReadAll(s.connectPipe())
		require.NoError(t, err)
		require.Equal(t, handshakeTimeout, time.Since(startTime))

		require.NoError(t, client.WritePing(true, readUntil[*http2.PingFrame](client).Data))
		readUntil[*http2.PingFrame](client)
		startTime = time.Now()
		_, err = client.ReadFrame()
		require.ErrorIs(t, err, io.EOF)
		require.Equal(t, keepaliveTimeout, time.Since(startTime))
	})
}

func TestEstimationPingWaitsUntilWindowIsExhaustedOrIntervalEnds(t *testing.T) {
	runWithPipe(t, func(t *testing.T, s *testServer, client *frameClient) {
		// The keepalive is acknowledged first, after a response that does not release the other acknowledgement.
		sendPings := func() {
			client.sendRequest(inlineMethod, 1)
			client.readStatus()
			synctest.Wait() // A backlog would release the acknowledgement.
			require.NoError(t, client.WritePing(false, estimationPing))
			client.sendRequest(inlineMethod, 1)
			require.NoError(t, client.WritePing(false, [8]byte{1}))
			require.Equal(t, [8]byte{1}, readUntil[*http2.PingFrame](client).Data)
		}
		sendPings()
		time.Sleep(estimationInterval)
		client.sendRequest(inlineMethod, 1)
		require.Equal(t, estimationPing, readUntil[*http2.PingFrame](client).Data)

		sendPings()
		for range defaultWindowBytes/10_000 + 1 {
			client.sendRequest(inlineMethod, 10_000)
		}
		require.Equal(t, estimationPing, readUntil[*http2.PingFrame](client).Data)
		require.Equal(t, 2, s.getCounter("deferred_pings"))
	})
}

func TestBatchWritesOnceForEachConnection(t *testing.T) {
	runWithPipe(t, func(t *testing.T, s *testServer, client *frameClient) {
		const callCount = 50
		client.sendRequest(unaryMethod, 1)
		client.readStatus()
		calls := make(chan *Stream, callCount)
		s.SetInlineHandler(inlineMethod, func(stream *Stream, _ []byte) bool { calls <- stream; return true })
		for range callCount {
			client.sendRequest(inlineMethod, 1)
		}
		synctest.Wait()
		previousCount := s.getCounter("socket_writes")
		var batch Batch
		for range callCount {
			(<-calls).Respond(&batch, wrapBytes(nil), nil)
		}
		batch.Flush()
		for range callCount {
			require.Equal(t, "0", client.readStatus())
		}
		require.Equal(t, previousCount+1, s.getCounter("socket_writes"))
	})
}

func TestResetCallsDoNotCountTowardTheAdvertisedLimit(t *testing.T) {
	const advertisedCount = 2
	s := newTestServer(t)
	s.config.MaxCallCount = advertisedCount
	calls := make(chan *Stream, 2*advertisedCount)
	s.SetInlineHandler(inlineMethod, func(stream *Stream, _ []byte) bool { calls <- stream; return true })
	client := s.connectFrameClient(t)
	for range advertisedCount {
		require.NoError(t, client.WriteRSTStream(client.sendRequest(inlineMethod, 0), http2.ErrCodeCancel))
	}
	for range advertisedCount {
		client.sendRequest(inlineMethod, 0)
	}
	excessID := client.sendRequest(inlineMethod, 0)
	refusedID := readUntil[*http2.RSTStreamFrame](client).StreamID
	for len(calls) > 0 {
		(<-calls).Respond(nil, nil, nil)
	}
	require.Equal(t, excessID, refusedID)
}

func TestDeadlineEndsCallWhoseRequestHasNotArrived(t *testing.T) {
	runWithPipe(t, func(t *testing.T, _ *testServer, client *frameClient) {
		startTime := time.Now()
		for _, timeout := range []string{"2S", "1S", "3S"} {
			client.startCall(unaryMethod, "grpc-timeout", timeout)
		}
		for _, expected := range []time.Duration{time.Second, 2 * time.Second, 3 * time.Second} {
			require.Equal(t, "4 context deadline exceeded", client.readStatus())
			require.Equal(t, expected, time.Since(startTime))
		}
	})
}

func TestEstimationPingIsAcknowledgedOnIdleConnection(t *testing.T) {
	runWithPipe(t, func(t *testing.T, _ *testServer, client *frameClient) {
		client.sendRequest(inlineMethod, 1)
		client.readStatus()
		synctest.Wait() // A backlog would release the acknowledgement.
		startTime := time.Now()
		require.NoError(t, client.WritePing(false, estimationPing))
		require.Equal(t, estimationPing, readUntil[*http2.PingFrame](client).Data)
		require.Equal(t, maxPingDelay, time.Since(startTime))
	})
}

func TestFrequentPingsKeepTLSConnection(t *testing.T) {
	s := newTestServer(t)
	config := s.startServingTLS(t)
	connection, err := tls.Dial("tcp", s.address, config)
	require.NoError(t, err)
	client := newFrameClient(t, connection)
	for range 10 * maxEarlyPingCount {
		require.NoError(t, client.WritePing(false, [8]byte{}))
		require.True(t, readUntil[*http2.PingFrame](client).IsAck())
	}
}
