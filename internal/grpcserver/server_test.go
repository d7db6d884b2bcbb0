package grpcserver

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	grpcgzip "google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/voskar-cloud/revstore/internal/membudget"
)

type tlsListener struct {
	net.Listener
	config *tls.Config
}

func (l tlsListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	connection := tls.Server(NewSocket(accepted), l.config)
	return connection, connection.Handshake()
}

// startServingTLS returns the configuration of a client.
func (s *testServer) startServingTLS(t *testing.T) *tls.Config {
	certificates := httptest.NewTLSServer(nil)
	certificates.Close()
	config := &tls.Config{Certificates: certificates.TLS.Certificates, NextProtos: []string{"h2"}}
	s.startServing(tlsListener{listenOnLoopback(t), config})
	return certificates.Client().Transport.(*http.Transport).TLSClientConfig
}

func TestConcurrentCallsOfAllSizesAreEchoed(t *testing.T) {
	content := make([]byte, 2<<20+100)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for name, connect := range map[string]func(*testing.T, *testServer) *grpc.ClientConn{
		"plaintext": func(t *testing.T, s *testServer) *grpc.ClientConn { return s.connectClient(t) },
		"small windows": func(t *testing.T, s *testServer) *grpc.ClientConn {
			return s.connectClient(t, grpc.WithStaticStreamWindowSize(defaultWindowBytes))
		},
		"gzip": func(t *testing.T, s *testServer) *grpc.ClientConn {
			return s.connectClient(t, grpc.WithDefaultCallOptions(grpc.UseCompressor(grpcgzip.Name)))
		},
		"TLS": func(t *testing.T, s *testServer) *grpc.ClientConn {
			return s.connectClient(t, grpc.WithTransportCredentials(credentials.NewTLS(s.startServingTLS(t))))
		},
	} {
		t.Run(name, func(t *testing.T) {
			client := connect(t, newTestServer(t))
			stream := openStream(t, client)
			var group errgroup.Group
			for index, sizeBytes := range []int{0, 1, maxFrameBytes - messagePrefixBytes, smallMessageBytes, smallMessageBytes + 1, 100_000, 2 << 20, 7} {
				expected := content[index:][:sizeBytes]
				for _, method := range []string{unaryMethod, inlineMethod} {
					group.Go(func() error {
						actual, err := invokeMethod(t.Context(), client, method, expected)
						if err == nil && !bytes.Equal(expected, actual) {
							err = fmt.Errorf("%s changed a message of %d bytes", method, sizeBytes)
						}
						return err
					})
				}
				var actual mem.BufferSlice
				require.NoError(t, stream.SendMsg(wrapBytes(expected)))
				require.NoError(t, stream.RecvMsg(&actual))
				require.True(t, bytes.Equal(expected, actual.Materialize()))
			}
			require.NoError(t, group.Wait())
			require.NoError(t, stream.CloseSend())
			require.ErrorIs(t, stream.RecvMsg(new(mem.BufferSlice)), io.EOF)
		})
	}
}

func TestOversizedRequestIsRefusedAlsoIfCompressed(t *testing.T) {
	client := newTestServer(t).connectClient(t)
	for _, encoding := range []string{"identity", grpcgzip.Name} {
		_, err := invokeMethod(t.Context(), client, unaryMethod, make([]byte, maxRequestBytes+1), grpc.UseCompressor(encoding))
		require.Equal(t, codes.ResourceExhausted, status.Code(err))
		stream := openStream(t, client, grpc.UseCompressor(encoding))
		require.NoError(t, stream.SendMsg(wrapBytes(make([]byte, maxRequestBytes+1))))
		require.ErrorContains(t, stream.RecvMsg(new(mem.BufferSlice)), "larger than max (3145729 vs. 3145728)")
	}
}

func TestMetadataDeadlineAndStatusArriveUnchanged(t *testing.T) {
	expected, err := status.New(codes.NotFound, " 100% \n ü"+strings.Repeat("~", 2*maxFrameBytes)).WithDetails(wrapperspb.Int32(7))
	require.NoError(t, err)
	s := newTestServer(t)
	s.handleStream = func(stream *Stream) error {
		pairs, _ := metadata.FromIncomingContext(stream.Context())
		deadline, _ := stream.Context().Deadline()
		stream.SetTrailer(metadata.Pairs("timeout", time.Until(deadline).Round(time.Hour).String()))
		_ = stream.SendHeader(metadata.MD{"key-bin": pairs["key-bin"]})
		return expected.Err()
	}
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), "key-bin", "\x00\xff", "key-bin", "b"), 5*time.Hour)
	defer cancel()
	var header, trailer metadata.MD
	_, err = invokeMethod(ctx, s.connectClient(t, grpc.WithMaxHeaderListSize(1<<20)), streamMethod, nil, grpc.Header(&header), grpc.Trailer(&trailer))
	require.ErrorIs(t, err, expected.Err())
	require.Equal(t, []string{"\x00\xff", "b"}, header["key-bin"])
	require.Equal(t, []string{"5h0m0s"}, trailer["timeout"])
}

func compressBytes(content []byte) []byte {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write(content)
	_ = writer.Close()
	return compressed.Bytes()
}

func TestOnlyClientsThatAcceptGzipGetCompressedMessages(t *testing.T) {
	s := newTestServer(t)
	s.handleUnary = func(ctx context.Context, request mem.BufferSlice) (any, error) {
		if !GetStream(ctx).EnableGzip() {
			return nil, status.Error(codes.Aborted, "no gzip")
		}
		return Compressed(wrapBytes(compressBytes(request.Materialize()))), nil
	}
	response, err := invokeMethod(t.Context(), s.connectClient(t), unaryMethod, []byte("content"))
	require.NoError(t, err)
	require.Equal(t, "content", string(response))
	client := s.connectFrameClient(t)
	client.sendRequest(unaryMethod, 1)
	require.Equal(t, "10 no gzip", client.readStatus())
}

func TestClientWithFullSocketDelaysNoOtherInBatch(t *testing.T) {
	s := newTestServer(t)
	calls := make(chan *Stream)
	s.SetInlineHandler(inlineMethod, func(stream *Stream, _ []byte) bool { calls <- stream; return true })
	config := s.startServingTLS(t)
	var batch Batch
	sendResponse := func(sizeBytes int) (*frameClient, *Stream) {
		connection, err := tls.Dial("tcp", s.address, config)
		require.NoError(t, err)
		client := newFrameClient(t, connection, http2.Setting{ID: http2.SettingInitialWindowSize, Val: math.MaxInt32})
		require.NoError(t, client.WriteWindowUpdate(0, 1<<30))
		client.sendRequest(inlineMethod, 0)
		stream := <-calls
		stream.Respond(&batch, wrapBytes(make([]byte, sizeBytes)), nil)
		return client, stream
	}
	slowClient, slowStream := sendResponse(32 << 20)
	require.Eventually(t, func() bool { return s.getCounter("blocked_writes") > 0 }, testTimeout, time.Millisecond)
	slowClient.sendRequest(inlineMethod, 0)
	(<-calls).Respond(&batch, wrapBytes(nil), nil)
	otherClient, _ := sendResponse(1)
	batch.Flush()
	require.Equal(t, "0", otherClient.readStatus())
	require.Positive(t, slowStream.GetBacklogBytes())
	require.Equal(t, "0", slowClient.readStatus())
	require.Positive(t, slowStream.GetBacklogBytes(), "the small response must not wait for the large one")
	require.Equal(t, "0", slowClient.readStatus())
}

func TestSlowInlineCallsGetGoroutines(t *testing.T) {
	runWithPipe(t, func(t *testing.T, s *testServer, client *frameClient) {
		s.SetInlineHandler(inlineMethod, func(stream *Stream, _ []byte) bool {
			stream.DeferWork(workFunc(func() {
				time.Sleep(10 * inlineTimePerCall)
				stream.Respond(nil, wrapBytes(nil), nil)
			}))
			return true
		})
		for range 100 {
			client.sendRequest(inlineMethod, 0)
			require.Equal(t, "0", client.readStatus())
		}
		require.InDelta(t, 11, s.getCounter("inline_calls"), 1)
	})
}

type workFunc func()

func (f workFunc) RunWork() { f() }

func TestDeferredWorkOfOneReadRunsInBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 2*maxDeferredCount + 1
		s := newTestServer(t)
		var finishCount atomic.Int64
		isBlocked := make(chan struct{})
		s.config.FinishDeferredWork, s.batchSlots = func() { finishCount.Add(1) }, semaphore.NewWeighted(2)
		s.SetInlineHandler(inlineMethod, func(stream *Stream, _ []byte) bool {
			stream.DeferWork(workFunc(func() {
				if stream.id == 1 {
					<-isBlocked
				}
				stream.Respond(nil, wrapBytes(nil), nil)
			}))
			return true
		})
		var requests bytes.Buffer
		connection := s.connectPipe()
		client := newFrameClient(t, connection)
		framer := client.Framer
		client.Framer = http2.NewFramer(&requests, nil)
		for range callCount {
			client.sendRequest(inlineMethod, 0)
		}
		client.Framer = framer
		_, err := connection.Write(requests.Bytes())
		require.NoError(t, err)
		for index := range callCount {
			if index == callCount-maxDeferredCount {
				close(isBlocked) // The first batch has not delayed the reader.
			}
			require.Equal(t, "0", client.readStatus())
		}
		synctest.Wait()
		require.EqualValues(t, 3, finishCount.Load())
	})
}

func TestGracefulStopCompletesCalls(t *testing.T) {
	runWithPipe(t, func(t *testing.T, s *testServer, client *frameClient) {
		readUntil[*http2.SettingsFrame](client)
		var group errgroup.Group
		group.Go(func() error { s.GracefulStop(); return nil })
		// This call is in transit during the first GOAWAY.
		streamID := client.startCall(unaryMethod)
		require.EqualValues(t, math.MaxInt32, readUntil[*http2.GoAwayFrame](client).LastStreamID)
		require.NoError(t, client.WritePing(true, readUntil[*http2.PingFrame](client).Data))
		require.Equal(t, streamID, readUntil[*http2.GoAwayFrame](client).LastStreamID)
		client.sendRequest(unaryMethod, 1)
		require.NoError(t, client.WriteData(streamID, true, encodeZeroMessage(1)))
		require.Equal(t, streamID, readUntil[*http2.DataFrame](client).StreamID)
		require.Equal(t, "0", client.readStatus())
		_, err := client.ReadFrame()
		require.ErrorIs(t, err, io.EOF)
		require.NoError(t, group.Wait())
	})
}

func TestOtherRequestsReachHTTPHandler(t *testing.T) {
	s := newTestServer(t)
	padding := strings.Repeat("x", 1<<20)
	s.HTTPHandler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", request.Header.Get("Accept"))
		writer.WriteHeader(http.StatusTeapot)
		_, _ = io.WriteString(writer, request.FormValue("name")+padding)
	})
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: s.startServingTLS(t), ForceAttemptHTTP2: true}}
	for method, expected := range map[string]string{http.MethodGet: "a b" + padding, http.MethodHead: ""} {
		request, err := http.NewRequest(method, "https://"+s.address+"/path?name=a+b", nil)
		require.NoError(t, err)
		request.Header.Set("Accept", "text/plain")
		response, err := client.Do(request)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusTeapot, response.StatusCode)
		require.Equal(t, "text/plain", response.Header.Get("Content-Type"))
		require.True(t, expected == string(body))
	}
}

func TestHTTPRequestsOfOneConnectionAreLimitedByTheBudget(t *testing.T) {
	s := newTestServer(t)
	s.config.Memory = membudget.MinBudget
	s.HTTPHandler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.WriteHeader(http.StatusOK)
		_, _ = io.WriteString(writer, "first part")
		<-request.Context().Done()
	})
	client := s.connectFrameClient(t)
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range []hpack.HeaderField{{Name: ":method", Value: "POST"}, {Name: ":scheme", Value: "http"}, {Name: ":path", Value: "/"}} {
		require.NoError(t, encoder.WriteField(field))
	}
	sendRequest := func() (statusCode string) {
		require.NoError(t, client.WriteHeaders(http2.HeadersFrameParam{StreamID: client.nextStreamID, BlockFragment: block.Bytes(), EndHeaders: true}))
		client.nextStreamID += 2
		return readUntil[*http2.MetaHeadersFrame](client).PseudoValue("status")
	}
	for range 2 * membudget.MinBudget.GetMaxCallCount() {
		require.Equal(t, "200", sendRequest())
	}
	require.Equal(t, "429", sendRequest())
	require.Equal(t, http2.ErrCodeNo, readUntil[*http2.RSTStreamFrame](client).ErrCode)
}

func TestAbortedHTTPResponseResetsItsStream(t *testing.T) {
	s := newTestServer(t)
	streams := make(chan *Stream, 1)
	s.HTTPHandler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, "first part")
		streams <- GetStream(request.Context())
		<-request.Context().Done()
	})
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: s.startServingTLS(t), ForceAttemptHTTP2: true}}
	response, err := client.Get("https://" + s.address)
	require.NoError(t, err)
	defer response.Body.Close()

	stream := <-streams
	stream.connection.mutex.Lock()
	stream.abortUnreadCall()
	stream.connection.flushAndUnlock()
	_, err = io.ReadAll(response.Body)
	require.ErrorContains(t, err, "INTERNAL_ERROR")
}

// halfClosedConnection stops accepting writes at CloseWrite, as a TCP connection does.
type halfClosedConnection struct {
	net.Conn
	isWriteClosed, isClosed atomic.Bool
}

func (c *halfClosedConnection) CloseWrite() error {
	c.isWriteClosed.Store(true)
	return c.SetWriteDeadline(time.Now())
}

func (c *halfClosedConnection) Close() error {
	c.isClosed.Store(true)
	return c.Conn.Close()
}

// A closed socket answers the client's next frame with a reset, which discards the responses that it has not delivered.
func TestFramesAfterTheLastResponseDoNotCloseTheSocket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestServer(t)
		clientEnd, serverEnd := net.Pipe()
		accepted := &halfClosedConnection{Conn: serverEnd}
		s.startConnection(accepted)
		client := newFrameClient(t, clientEnd)
		go s.GracefulStop()
		require.NoError(t, client.WritePing(true, readUntil[*http2.PingFrame](client).Data))
		go func() { _, _ = io.Copy(io.Discard, clientEnd) }()
		synctest.Wait()
		require.True(t, accepted.isWriteClosed.Load())
		require.NoError(t, client.WritePing(false, [8]byte{}))
		synctest.Wait()
		require.False(t, accepted.isClosed.Load())
	})
}

func TestRequestThatArrivesAfterItsDeadlineIsNotHandled(t *testing.T) {
	runWithPipe(t, func(t *testing.T, _ *testServer, client *frameClient) {
		for _, method := range []string{inlineMethod, unaryMethod} {
			streamID := client.startCall(method, "grpc-timeout", "1S")
			time.Sleep(2 * time.Second)
			require.NoError(t, client.WriteData(streamID, true, encodeZeroMessage(1)))
			require.Equal(t, "4 context deadline exceeded", client.readStatus())
		}
	})
}

func TestHTTPResponseOmitsConnectionSpecificFields(t *testing.T) {
	s := newTestServer(t)
	s.HTTPHandler = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		for _, name := range []string{"Connection", "Keep-Alive", "Proxy-Connection", "Transfer-Encoding", "Upgrade", "Content-Type"} {
			writer.Header().Set(name, "value")
		}
	})
	client := s.connectFrameClient(t)
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range []hpack.HeaderField{{Name: ":method", Value: "GET"}, {Name: ":scheme", Value: "http"}, {Name: ":path", Value: "/"}} {
		require.NoError(t, encoder.WriteField(field))
	}
	require.NoError(t, client.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: true}))
	require.Equal(t, []hpack.HeaderField{{Name: "content-type", Value: "value"}}, readUntil[*http2.MetaHeadersFrame](client).RegularFields())
}
