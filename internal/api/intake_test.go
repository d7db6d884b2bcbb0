package api_test

import (
	"bytes"
	"io"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/voskar-cloud/revstore/internal/api"
)

func TestIncompleteCallsAreLimitedWithoutExcludingOtherConnections(t *testing.T) {
	const limit, excessCount = 16384, 100
	s := startTestServer(t, api.Config{})
	request := &pb.RangeRequest{Key: []byte("key")}
	// The second round shows that the first has left nothing counted.
	for range 2 {
		var streams []grpc.ClientStream
		results := make(chan error, limit+excessCount)
		for range limit + excessCount {
			stream, err := s.connection.NewStream(s.ctx, &grpc.StreamDesc{}, pb.KV_Range_FullMethodName)
			require.NoError(t, err)
			streams = append(streams, stream)
			go func() { results <- stream.RecvMsg(new(pb.RangeResponse)) }()
		}
		for range excessCount {
			require.ErrorIs(t, <-results, rpctypes.ErrGRPCRequestTooManyRequests)
		}
		_, err := s.client.Put(s.ctx, "key", "from another connection")
		require.NoError(t, err)

		for _, stream := range streams {
			require.NoError(t, stream.SendMsg(request))
		}
		for range limit {
			require.NoError(t, <-results)
		}
	}
}

// backloggedListener accepts connections that never block a reader until it has consumed input, nor any writer.
type backloggedListener struct {
	*bufconn.Listener
	input     []byte
	readBytes atomic.Int64
}

func (l *backloggedListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	return &backloggedConnection{accepted, io.MultiReader(bytes.NewReader(l.input), accepted), &l.readBytes}, err
}

type backloggedConnection struct {
	net.Conn
	reader    io.Reader
	readBytes *atomic.Int64
}

func (c *backloggedConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.reader.Read(buffer)
	c.readBytes.Add(int64(byteCount))
	return byteCount, err
}

func (*backloggedConnection) Write(buffer []byte) (int, error) { return len(buffer), nil }

// encodeRangeCalls returns what a client sends on a new connection for callCount concurrent reads of a 127-byte key.
func encodeRangeCalls(t *testing.T, callCount int) []byte {
	var headers bytes.Buffer
	encoder := hpack.NewEncoder(&headers)
	for _, field := range [][2]string{
		{":method", "POST"}, {":scheme", "http"}, {":path", pb.KV_Range_FullMethodName}, {":authority", "test"}, {"content-type", "application/grpc"},
	} {
		require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true}))
	}
	message := append([]byte{0, 0, 0, 0, 129, 0x0a, 127}, make([]byte, 127)...)
	output := bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(output, nil)
	require.NoError(t, framer.WriteSettings())
	for index := range uint32(callCount) {
		require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*index + 1, BlockFragment: headers.Bytes(), EndHeaders: true}))
		require.NoError(t, framer.WriteData(2*index+1, true, message))
	}
	return output.Bytes()
}

// The test's goroutine is always runnable, like apply in an overload. Its delay is measured in calls, not in time.
func TestBackloggedConnectionsDoNotStarveOtherGoroutines(t *testing.T) {
	const connectionCount, callsPerConnection, maxCallsPerTurn = 10, 4000, 8192
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	s := startTestServer(t, api.Config{})
	listener := &backloggedListener{Listener: bufconn.Listen(1), input: encodeRangeCalls(t, callsPerConnection)}
	go func() { _ = s.GRPC.Serve(listener) }()
	for range connectionCount {
		go func() { _, _ = listener.Dial() }()
	}

	bytesPerCall := int64(len(listener.input) / callsPerConnection)
	deadline := time.Now().Add(testTimeout)
	for callCount := int64(0); callCount < connectionCount*callsPerConnection; {
		require.True(t, time.Now().Before(deadline), "the server has read only %d calls", callCount)
		runtime.Gosched()
		previousCount := callCount
		callCount = listener.readBytes.Load() / bytesPerCall
		require.LessOrEqual(t, callCount-previousCount, int64(maxCallsPerTurn))
	}
}
