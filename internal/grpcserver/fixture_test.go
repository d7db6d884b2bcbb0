package grpcserver

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/wire"
)

const (
	testTimeout     = time.Minute
	maxRequestBytes = 3 << 20

	unaryMethod  = "/test/Unary"
	inlineMethod = "/test/Inline"
	streamMethod = "/test/Stream"
)

var errOverloaded = status.Error(codes.ResourceExhausted, "overloaded")

// testServer echoes requests, unless a test replaces a handler before it connects.
type testServer struct {
	*Server
	address       string
	registry      *prometheus.Registry
	reservedBytes atomic.Int64
	handleUnary   func(context.Context, mem.BufferSlice) (any, error)
	handleStream  func(*Stream) error
}

func wrapBytes(data []byte) mem.BufferSlice { return mem.BufferSlice{mem.SliceBuffer(data)} }

func echoStream(stream *Stream) (err error) {
	for err == nil {
		var request mem.BufferSlice
		err = stream.RecvMsg(&request)
		if err == nil {
			err = stream.SendMsg(request)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// newTestServer checks at the end of the test that the server has released everything.
func newTestServer(t *testing.T) *testServer {
	s := &testServer{registry: prometheus.NewRegistry(), handleStream: echoStream}
	s.handleUnary = func(_ context.Context, request mem.BufferSlice) (any, error) { return request, nil }
	s.Server = NewServer(Config{
		Codec: wire.Codec{}, MaxReceiveBytes: maxRequestBytes, OverloadError: errOverloaded, Registerer: s.registry,
		AdmitCall:     func(string, *admission.Client, []hpack.HeaderField) error { return nil },
		RecordRefusal: func(string, error) {}, StallTimeout: 3 * time.Second,
		PaceReader:         func() {},
		FinishDeferredWork: func() {},
		ReserveRequest: func(_ *Stream, sizeBytes int) (func(), error) {
			s.reservedBytes.Add(int64(sizeBytes))
			return func() { s.reservedBytes.Add(-int64(sizeBytes)) }, nil
		},
	})
	handleUnary := func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		var request mem.BufferSlice
		err := decode(&request)
		if err != nil {
			return nil, err
		}
		return s.handleUnary(ctx, request)
	}
	s.RegisterService(&grpc.ServiceDesc{
		ServiceName: "test",
		Methods:     []grpc.MethodDesc{{MethodName: "Unary", Handler: handleUnary}, {MethodName: "Inline", Handler: handleUnary}},
		Streams: []grpc.StreamDesc{{
			StreamName: "Stream", Handler: func(_ any, stream grpc.ServerStream) error { return s.handleStream(stream.(*Stream)) },
		}},
	}, nil)
	s.SetInlineHandler(inlineMethod, func(stream *Stream, request []byte) bool {
		stream.Respond(nil, wrapBytes(bytes.Clone(request)), nil)
		return true
	})
	t.Cleanup(func() {
		s.Stop()
		s.GracefulStop() // It waits for the handlers.
		require.Zero(t, s.reservedBytes.Load())
		require.Zero(t, s.watcherBytes.Load())
		require.Zero(t, s.inputBytes.Load())
		require.Zero(t, s.queuedBytes.Load())
		require.Zero(t, s.unreadBytes.Load())
		require.Zero(t, s.unaryCallCount.Load())
		require.Zero(t, s.waitingCallCount.Load())
		require.Zero(t, s.streamCount.Load())
		require.Zero(t, s.httpRequestCount.Load())
		require.Zero(t, s.incompleteCallCount.Load())
	})
	return s
}

func listenOnLoopback(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return listener
}

func (s *testServer) startServing(listener net.Listener) {
	s.address = listener.Addr().String()
	go func() { _ = s.Serve(listener) }()
}

// getAddress starts the server at its first call.
func (s *testServer) getAddress(t *testing.T) string {
	if s.address == "" {
		s.startServing(listenOnLoopback(t))
	}
	return s.address
}

func (s *testServer) getCounter(name string) int {
	families, _ := s.registry.Gather()
	for _, family := range families {
		if family.GetName() == "revstore_grpc_"+name+"_total" {
			return int(family.Metric[0].Counter.GetValue())
		}
	}
	return -1
}

func (s *testServer) connectClient(t *testing.T, options ...grpc.DialOption) *grpc.ClientConn {
	client, err := grpc.NewClient(s.getAddress(t), append([]grpc.DialOption{
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.ForceCodecV2(wire.Codec{})),
	}, options...)...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func invokeMethod(ctx context.Context, client *grpc.ClientConn, method string, request []byte, options ...grpc.CallOption) ([]byte, error) {
	var response mem.BufferSlice
	err := client.Invoke(ctx, method, wrapBytes(request), &response, options...)
	return response.Materialize(), err
}

func openStream(t *testing.T, client *grpc.ClientConn, options ...grpc.CallOption) grpc.ClientStream {
	stream, err := client.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, streamMethod, options...)
	require.NoError(t, err)
	return stream
}

// frameClient sends and receives single frames.
type frameClient struct {
	*http2.Framer
	t            *testing.T
	nextStreamID uint32
}

func (s *testServer) connectFrameClient(t *testing.T, settings ...http2.Setting) *frameClient {
	connection, err := net.Dial("tcp", s.getAddress(t))
	require.NoError(t, err)
	require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	return newFrameClient(t, connection, settings...)
}

// connectPipe returns a connection without any buffer.
func (s *testServer) connectPipe() net.Conn {
	clientEnd, serverEnd := net.Pipe()
	s.startConnection(serverEnd)
	return clientEnd
}

func newFrameClient(t *testing.T, connection net.Conn, settings ...http2.Setting) *frameClient {
	t.Cleanup(func() { _ = connection.Close() })
	_, err := io.WriteString(connection, http2.ClientPreface)
	require.NoError(t, err)
	c := &frameClient{Framer: http2.NewFramer(connection, connection), t: t, nextStreamID: 1}
	c.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
	require.NoError(t, c.WriteSettings(settings...))
	return c
}

// encodeCallHeaders takes further names and values in alternation.
func encodeCallHeaders(method string, pairs ...string) []byte {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	pairs = append([]string{":method", "POST", ":scheme", "http", ":path", method, "content-type", grpcContentType}, pairs...)
	for index := 0; index < len(pairs); index += 2 {
		_ = encoder.WriteField(hpack.HeaderField{Name: pairs[index], Value: pairs[index+1], Sensitive: true})
	}
	return block.Bytes()
}

func (c *frameClient) startCall(method string, pairs ...string) (streamID uint32) {
	streamID = c.nextStreamID
	c.nextStreamID += 2
	block := bytes.NewBuffer(encodeCallHeaders(method, pairs...))
	fragment := block.Next(maxFrameBytes)
	require.NoError(c.t, c.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: fragment, EndHeaders: block.Len() == 0}))
	for block.Len() > 0 {
		fragment = block.Next(maxFrameBytes)
		require.NoError(c.t, c.WriteContinuation(streamID, block.Len() == 0, fragment))
	}
	return streamID
}

// encodeZeroMessage returns a message of sizeBytes zeros with its prefix.
func encodeZeroMessage(sizeBytes int) []byte {
	message, _ := newMessage(sizeBytes, wrapBytes(make([]byte, sizeBytes)))
	return message.moveBytes(nil, message.remainingBytes)
}

func (c *frameClient) sendRequest(method string, sizeBytes int) (streamID uint32) {
	streamID = c.startCall(method)
	require.NoError(c.t, c.WriteData(streamID, true, encodeZeroMessage(sizeBytes)))
	return streamID
}

// readUntil skips the frames of other types.
func readUntil[Frame http2.Frame](c *frameClient) Frame {
	for {
		frame, err := c.ReadFrame()
		require.NoError(c.t, err)
		expected, isExpected := frame.(Frame)
		if isExpected {
			return expected
		}
	}
}

// readStatus returns the code and the message of the next call that ends.
func (c *frameClient) readStatus() (text string) {
	for text == "" {
		for _, field := range readUntil[*http2.MetaHeadersFrame](c).Fields {
			if field.Name == "grpc-status" || field.Name == "grpc-message" {
				text += " " + field.Value
			}
		}
	}
	return text[1:]
}
