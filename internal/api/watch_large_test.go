package api_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/memory"
)

const largeRevisionKeyCount = 20

// scanHookEngine calls beforeScan at the start of each ScanEvents of a view. An error fails the scan.
type scanHookEngine struct {
	storage.Engine
	beforeScan func(storage.EventQuery) error
}

func (e scanHookEngine) AcquireView() storage.View {
	return scanHookView{e.Engine.AcquireView(), e.beforeScan}
}

type scanHookView struct {
	storage.View
	beforeScan func(storage.EventQuery) error
}

func (v scanHookView) ScanEvents(query storage.EventQuery, visit func(*kv.RevisionHeader, *kv.Event) bool) error {
	err := v.beforeScan(query)
	if err != nil {
		return err
	}
	return v.View.ScanEvents(query, visit)
}

// startServerWithLargeRevision also returns a request for that revision. duringSend runs when the server has sent
// half of the response and reads the next part. Its error fails that read.
func startServerWithLargeRevision(t *testing.T, duringSend func() error) (*testServer, *pb.WatchRequest) {
	var passCount atomic.Int32
	server := startTestServerOn(t, api.Config{}, scanHookEngine{memory.New(), func(query storage.EventQuery) error {
		if string(query.AfterKey) == "a10" && passCount.Add(1) == 2 {
			return duringSend()
		}
		return nil
	}})
	for index := range largeRevisionKeyCount {
		_, err := server.kv.Put(server.ctx, &pb.PutRequest{Key: fmt.Appendf(nil, "a%02d", index), Value: bytes.Repeat([]byte("v"), 100_000)})
		require.NoError(t, err)
	}
	deletion, err := server.client.Delete(server.ctx, "a", clientv3.WithPrefix())
	require.NoError(t, err)
	create := &pb.WatchCreateRequest{Key: []byte("a"), RangeEnd: []byte("b"), PrevKv: true, StartRevision: deletion.Header.Revision}
	return server, &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}
}

// startWatch sends request on a new stream, and receives the first response.
func (s *testServer) startWatch(t *testing.T, request *pb.WatchRequest) pb.Watch_WatchClient {
	stream, err := pb.NewWatchClient(s.connection).Watch(s.ctx)
	require.NoError(t, err)
	require.NoError(t, stream.Send(request))
	_, err = stream.Recv()
	require.NoError(t, err)
	return stream
}

func TestReadErrorWithinLargeRevisionEndsStreamWithStatus(t *testing.T) {
	for _, allowFragment := range []bool{false, true} {
		server, request := startServerWithLargeRevision(t, func() error { return errors.New("injected read error") })
		request.GetCreateRequest().Fragment = allowFragment
		message, err := proto.MarshalOptions{}.MarshalAppend(binary.BigEndian.AppendUint32([]byte{0}, uint32(proto.Size(request))), request)
		require.NoError(t, err)
		transport := &http.Transport{Protocols: new(http.Protocols)}
		transport.Protocols.SetUnencryptedHTTP2(true)
		httpClient := http.Client{Transport: transport, Timeout: testTimeout}

		response, err := httpClient.Post("http://"+server.connection.Target()+pb.Watch_Watch_FullMethodName, "application/grpc", bytes.NewReader(message))
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		require.False(t, bytes.Contains(body, make([]byte, 16)), "the response contains padding")
		require.Equal(t, fmt.Sprint(int(codes.Unavailable)), response.Trailer.Get("Grpc-Status"))
		require.Contains(t, response.Trailer.Get("Grpc-Message"), "injected read error")
	}
}

func TestClientResumesAfterReadErrorWithinLargeRevision(t *testing.T) {
	server, request := startServerWithLargeRevision(t, func() error { return errors.New("injected read error") })
	start := clientv3.WithRev(request.GetCreateRequest().StartRevision)
	response := <-server.client.Watch(server.ctx, "a", clientv3.WithPrefix(), clientv3.WithPrevKV(), start)
	require.NoError(t, response.Err())
	require.Len(t, response.Events, largeRevisionKeyCount)
}

func TestSlowReadWithinLargeRevisionDoesNotBlockConnection(t *testing.T) {
	isBlocked, diskIsReady := make(chan struct{}), make(chan struct{})
	resumeRead := sync.OnceFunc(func() { close(diskIsReady) })
	defer resumeRead()
	server, request := startServerWithLargeRevision(t, func() error { close(isBlocked); <-diskIsReady; return nil })
	stream := server.startWatch(t, request)
	responses := make(chan *pb.WatchResponse, 1)
	go func() {
		response, _ := stream.Recv()
		responses <- response
	}()

	<-isBlocked
	_, err := server.kv.Put(server.ctx, &pb.PutRequest{Key: []byte("b")})
	require.NoError(t, err)
	resumeRead()
	require.Len(t, (<-responses).GetEvents(), largeRevisionKeyCount)
}

func TestPausedClientsDoNotBlockLargeRevision(t *testing.T) {
	server, request := startServerWithLargeRevision(t, func() error { return nil })
	// There are more streams than simultaneous reads from storage.
	streams := make([]pb.Watch_WatchClient, runtime.GOMAXPROCS(0)+1)
	for index := range streams {
		streams[index] = server.startWatch(t, request)
	}
	for _, stream := range slices.Backward(streams) {
		response, err := stream.Recv()
		require.NoError(t, err)
		require.Len(t, response.Events, largeRevisionKeyCount)
	}
}

func TestCurrentWatcherDoesNotWaitForReadOfLaggingOne(t *testing.T) {
	isBlocked, diskIsReady := make(chan struct{}), make(chan struct{})
	defer close(diskIsReady)
	server := startTestServerOn(t, api.Config{}, scanHookEngine{memory.New(), func(storage.EventQuery) error {
		close(isBlocked)
		<-diskIsReady
		return nil
	}})
	_, err := server.client.Put(server.ctx, "lagging", "value")
	require.NoError(t, err)
	current := server.client.Watch(server.ctx, "current")
	go server.client.Watch(server.ctx, "lagging", clientv3.WithRev(2))

	<-isBlocked
	_, err = server.client.Put(server.ctx, "current", "value")
	require.NoError(t, err)
	require.Len(t, (<-current).Events, 1)
}
