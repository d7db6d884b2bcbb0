package rpc_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/net/http2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/bench/rpc"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// echoServer returns the value of a Put, and one watch response per byte of a watch's key.
type echoServer struct {
	pb.UnimplementedKVServer
	pb.UnimplementedWatchServer
}

func (echoServer) Put(ctx context.Context, request *pb.PutRequest) (*pb.PutResponse, error) {
	_ = grpc.SetSendCompressor(ctx, gzip.Name) // It fails unless the client accepts gzip.
	switch string(request.Key) {
	case "reject":
		return nil, rpctypes.ErrGRPCRequestTooManyRequests
	case "escape":
		return nil, status.Error(codes.NotFound, "100% ü\n")
	case "block":
		<-ctx.Done()
	}
	return &pb.PutResponse{PrevKv: &mvccpb.KeyValue{Value: request.Value}}, nil
}

func (echoServer) Watch(stream pb.Watch_WatchServer) error {
	_ = grpc.SetSendCompressor(stream.Context(), gzip.Name)
	request, err := stream.Recv()
	for _, size := range request.GetCreateRequest().GetKey() {
		err = errors.Join(err, stream.Send(&pb.WatchResponse{CancelReason: string(bytes.Repeat([]byte{'x'}, int(size)*int(size)))}))
	}
	_, receiveError := stream.Recv()
	return cmp.Or(err, receiveError, rpctypes.ErrGRPCNoLeader)
}

func listen(t *testing.T, address string) net.Listener {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func startServer(t *testing.T, address string, options ...grpc.ServerOption) (*grpc.Server, string) {
	listener, server := listen(t, address), grpc.NewServer(options...)
	pb.RegisterKVServer(server, echoServer{})
	pb.RegisterWatchServer(server, echoServer{})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return server, listener.Addr().String()
}

// runWithEachTransport runs test in plaintext and over TLS, each with and without a Poller, and with gzip.
func runWithEachTransport(t *testing.T, test func(t *testing.T, endpoint string, options rpc.Options)) {
	authority, err := localcluster.NewAuthority()
	require.NoError(t, err)
	files, err := authority.IssueCertificate(t.TempDir())
	require.NoError(t, err)
	config, err := files.LoadClientConfig()
	require.NoError(t, err)
	poller, err := rpc.NewPoller(t.Context(), 1)
	require.NoError(t, err)
	_, plaintext := startServer(t, "127.0.0.1:0")
	_, secure := startServer(t, "127.0.0.1:0", grpc.Creds(credentials.NewTLS(config)))
	for _, poller := range []*rpc.Poller{nil, poller} {
		options := rpc.Options{Poller: poller, WindowBytes: 64 << 10, Timeout: clustertest.Timeout}
		t.Run(fmt.Sprintf("plaintext,poller=%t", poller != nil), func(t *testing.T) { test(t, plaintext, options) })
		options.TLS = config
		t.Run(fmt.Sprintf("TLS,poller=%t", poller != nil), func(t *testing.T) { test(t, "https://"+secure, options) })
	}
	t.Run("gzip", func(t *testing.T) {
		var receivedBytes atomic.Int64
		test(t, plaintext, rpc.Options{Timeout: clustertest.Timeout, AcceptsGzip: true, ReceivedBytes: &receivedBytes})
		require.Positive(t, receivedBytes.Load())
		require.Less(t, receivedBytes.Load(), int64(100_000))
	})
}

func TestConcurrentCallsExceedFlowControlWindows(t *testing.T) {
	runWithEachTransport(t, func(t *testing.T, endpoint string, options rpc.Options) {
		pool, err := rpc.NewPool(t.Context(), []string{endpoint}, 0, 1, options)
		require.NoError(t, err)
		var group errgroup.Group
		for index := range 44 {
			group.Go(func() error {
				var response pb.PutResponse
				value := bytes.Repeat([]byte{byte(index)}, 1<<(index/2)-index%2)
				if err := pool.Call(t.Context(), pb.KV_Put_FullMethodName, &pb.PutRequest{Value: value}, &response); err != nil {
					return err
				}
				if !bytes.Equal(value, response.PrevKv.Value) {
					return fmt.Errorf("call %d returned another value", index)
				}
				return nil
			})
		}
		require.NoError(t, group.Wait())
	})
}

func TestConsumerReceivesEachByteOnce(t *testing.T) {
	runWithEachTransport(t, func(t *testing.T, endpoint string, options rpc.Options) {
		pool, err := rpc.NewPool(t.Context(), []string{endpoint}, 0, 1, options)
		require.NoError(t, err)
		request := &pb.PutRequest{Value: bytes.Repeat([]byte("0123456"), 30000)}
		expected, err := proto.Marshal(&pb.PutResponse{PrevKv: &mvccpb.KeyValue{Value: request.Value}})
		require.NoError(t, err)
		for _, unitBytes := range []int{1, 1000, 50000, len(expected) + 1} {
			var consumed []byte
			remainder, err := pool.CallWithConsumer(t.Context(), pb.KV_Put_FullMethodName, request, func() rpc.Consumer {
				return func(data []byte) int {
					consumedBytes := len(data) - len(data)%unitBytes
					consumed = append(consumed, data[:consumedBytes]...)
					return consumedBytes
				}
			})
			require.NoError(t, err)
			require.Len(t, remainder, len(expected)%unitBytes)
			require.Equal(t, expected, append(consumed, remainder...))
		}
	})
}

func TestStreamDeliversMessagesAndStatus(t *testing.T) {
	runWithEachTransport(t, func(t *testing.T, endpoint string, options rpc.Options) {
		conn, err := rpc.Dial(t.Context(), endpoint, options)
		require.NoError(t, err)
		defer conn.Close()
		sizes := []byte{0, 1, 255, 0, 128, 127, 3, 200, 200, 2}
		var expected, actual []int
		for _, size := range sizes {
			expected = append(expected, int(size)*int(size))
		}
		ended := make(chan error, 1)
		request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: sizes}}}
		stream, err := conn.OpenStream(pb.Watch_Watch_FullMethodName, rpc.EncodeMessage(request), func(message []byte) {
			var response pb.WatchResponse
			if proto.Unmarshal(message, &response) == nil {
				actual = append(actual, len(response.CancelReason))
			}
		}, func(err error) { ended <- err })
		require.NoError(t, err)
		stream.Send(rpc.EncodeMessage(&pb.WatchRequest{}))
		require.ErrorIs(t, <-ended, rpctypes.ErrGRPCNoLeader)
		require.Equal(t, expected, actual)
	})
}

func callOnce(t *testing.T, endpoint, key string, timeout time.Duration) error {
	conn, err := rpc.Dial(t.Context(), endpoint, rpc.Options{Timeout: timeout})
	require.NoError(t, err)
	defer conn.Close()
	ended := make(chan error, 1)
	require.NoError(t, conn.StartCall(pb.KV_Put_FullMethodName, rpc.EncodeMessage(&pb.PutRequest{Key: []byte(key)}), nil, func(_ []byte, err error) { ended <- err }))
	return <-ended
}

func TestCallReportsErrors(t *testing.T) {
	_, endpoint := startServer(t, "127.0.0.1:0")
	require.ErrorIs(t, callOnce(t, endpoint, "reject", clustertest.Timeout), rpctypes.ErrGRPCRequestTooManyRequests)
	require.ErrorIs(t, callOnce(t, endpoint, "escape", clustertest.Timeout), status.Error(codes.NotFound, "100% ü\n"))
	require.Equal(t, codes.DeadlineExceeded, status.Code(callOnce(t, endpoint, "block", 50*time.Millisecond)))
}

func TestPoolReconnectsAfterGracefulStop(t *testing.T) {
	address, release, err := localcluster.ReserveAddress()
	require.NoError(t, err)
	defer release()
	server, _ := startServer(t, address)
	pool, err := rpc.NewPool(t.Context(), []string{address}, 0, 2, rpc.Options{})
	require.NoError(t, err)
	server.GracefulStop()
	startServer(t, address)
	_, err = pool.CallRaw(clustertest.NewContext(t), pb.KV_Put_FullMethodName, &pb.PutRequest{})
	require.NoError(t, err)
}

func TestPoolRepeatsUnprocessedCallOnAnotherEndpoint(t *testing.T) {
	_, refusing := startServer(t, "127.0.0.1:0", grpc.UnaryInterceptor(func(context.Context, any, *grpc.UnaryServerInfo, grpc.UnaryHandler) (any, error) {
		return nil, status.Error(codes.Unavailable, "there is no connection available")
	}))
	_, serving := startServer(t, "127.0.0.1:0")
	pool, err := rpc.NewPool(t.Context(), []string{refusing, serving}, 0, 2, rpc.Options{})
	require.NoError(t, err)
	ended := make(chan error)
	for range 4 {
		require.NoError(t, pool.StartCall(pb.KV_Put_FullMethodName, rpc.EncodeMessage(&pb.PutRequest{}), func(_ string, _ []byte, err error) { ended <- err }))
		require.NoError(t, <-ended)
	}
}

func TestPoolRepeatsOnlyRangeAfterOtherUnavailableError(t *testing.T) {
	_, unavailable := startServer(t, "127.0.0.1:0", grpc.UnaryInterceptor(func(context.Context, any, *grpc.UnaryServerInfo, grpc.UnaryHandler) (any, error) {
		return nil, status.Error(codes.Unavailable, "member is catching up")
	}))
	_, serving := startServer(t, "127.0.0.1:0")
	pool, err := rpc.NewPool(t.Context(), []string{unavailable, serving}, 0, 2, rpc.Options{})
	require.NoError(t, err)
	for method, expected := range map[string][]string{
		pb.KV_Range_FullMethodName: {serving, serving},
		pb.KV_Put_FullMethodName:   {serving, unavailable},
	} {
		endpoints := make(chan string, 2)
		for range 2 {
			require.NoError(t, pool.StartCall(method, rpc.EncodeMessage(&pb.PutRequest{}), func(endpoint string, _ []byte, _ error) { endpoints <- endpoint }))
		}
		require.ElementsMatch(t, expected, []string{<-endpoints, <-endpoints}, method)
	}
}

func TestStartCallDoesNotBlockOnPausedServer(t *testing.T) {
	const callCount, valueBytes = 32, 1 << 20
	listener, resume := listen(t, "127.0.0.1:0"), make(chan struct{})
	receivedBytes := make(chan int64, 1)
	go func() {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		var frames bytes.Buffer
		framer := http2.NewFramer(&frames, nil)
		_ = errors.Join(framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 30}), framer.WriteWindowUpdate(0, 1<<30))
		_, _ = frames.WriteTo(conn)
		<-resume
		byteCount, _ := io.CopyN(io.Discard, conn, callCount*valueBytes)
		receivedBytes <- byteCount
	}()
	conn, err := rpc.Dial(t.Context(), listener.Addr().String(), rpc.Options{Timeout: clustertest.Timeout})
	require.NoError(t, err)
	var ended sync.WaitGroup
	for range callCount {
		ended.Add(1)
		require.NoError(t, conn.StartCall(pb.KV_Put_FullMethodName, rpc.EncodeMessage(&pb.PutRequest{Value: make([]byte, valueBytes)}), nil, func([]byte, error) { ended.Done() }))
	}
	close(resume)
	require.EqualValues(t, callCount*valueBytes, <-receivedBytes)
	ended.Wait()
	require.ErrorIs(t, conn.StartCall(pb.KV_Put_FullMethodName, rpc.EncodeMessage(&pb.PutRequest{}), nil, nil), rpc.ErrNotSent)
}

func TestNewPoolRepeatsHandshakeThatTimedOut(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	server := grpc.NewServer()
	defer server.Stop()
	go func() {
		unanswered, err := listener.Accept()
		if err == nil {
			defer unanswered.Close()
			_ = server.Serve(listener)
		}
	}()
	_, err = rpc.NewPool(t.Context(), []string{listener.Addr().String()}, 0, 1, rpc.Options{Timeout: clustertest.Timeout})
	require.NoError(t, err)
}
