package resources

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/localcluster"
)

const (
	// A client repeats a call up to maxBurstCount times at once, with requests of up to maxBurstBytes in total.
	maxBurstCount = 4096
	maxBurstBytes = 64 << 20
	// messageOverheadBytes is the client's cost of sending any message.
	messageOverheadBytes = 1 << 10
	// maxCallResponseBytes detects a finite call that the member never ends.
	maxCallResponseBytes = 2 * diskBytes
	// probeTimeout is how long the well-behaved client waits for each answer.
	probeTimeout = 15 * time.Second
)

// workload is the state that all clients share.
type workload struct {
	t *testing.T
	// ctx ends with the load. Paused calls last until the end of the test.
	ctx      context.Context
	revision atomic.Int64

	mutex sync.Mutex
	// resultCounts has the number of calls for each method and status code.
	resultCounts map[string]int
}

func getAddress(member *localcluster.Member) string {
	return strings.TrimPrefix(member.ClientURL, "http://")
}

// dialMember returns a connection with the smallest stream window, so that unread responses stay in the server.
func dialMember(t testing.TB, member *localcluster.Member, options ...grpc.DialOption) *grpc.ClientConn {
	connection, err := grpc.NewClient(getAddress(member), append(options, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(64<<10), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32), grpc.ForceCodecV2(sizeCodec{})))...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// pausedConnection stops reading after remainingBytes, like the socket of a stopped process.
type pausedConnection struct {
	net.Conn
	ctx            context.Context
	remainingBytes int
}

func (c *pausedConnection) Read(buffer []byte) (int, error) {
	if c.remainingBytes <= 0 {
		<-c.ctx.Done()
	}
	readBytes, err := c.Conn.Read(buffer)
	c.remainingBytes -= readBytes
	return readBytes, err
}

func newPausedDialer(ctx context.Context) grpc.DialOption {
	return grpc.WithContextDialer(func(_ context.Context, address string) (net.Conn, error) {
		connection, err := net.Dial("tcp", address)
		return &pausedConnection{connection, ctx, 32 << 10}, err
	})
}

// openIdleConnections opens count HTTP/2 connections that start no call. The member may close any of them.
func openIdleConnections(t testing.TB, member *localcluster.Member, count int) (connections []net.Conn) {
	const prefaceAndSettings = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00"
	for range count {
		connection, err := net.Dial("tcp", getAddress(member))
		require.NoError(t, err)
		_, _ = connection.Write([]byte(prefaceAndSettings))
		connections = append(connections, connection)
	}
	return connections
}

// sizeCodec sends encoded requests without a copy, and decodes only the size of a response, into an *int.
type sizeCodec struct{}

func (sizeCodec) Name() string { return "proto" }

func (sizeCodec) Marshal(request any) (mem.BufferSlice, error) {
	return mem.BufferSlice{request.(mem.SliceBuffer)}, nil
}

func (sizeCodec) Unmarshal(response mem.BufferSlice, sizeBytes any) error {
	*sizeBytes.(*int) = response.Len()
	return nil
}

// encodeRequests lets all calls of a burst share one encoding. gRPC would keep a copy per call, of up to 32 times the size.
func encodeRequests(request call) (sizeBytes int) {
	for index, message := range request.requests {
		encoded, _ := proto.Marshal(message.(proto.Message)) // The message is valid.
		request.requests[index] = mem.SliceBuffer(encoded)
		sizeBytes += messageOverheadBytes + len(encoded)
	}
	return sizeBytes
}

// runCall returns nil if request gets a response. A paused call reads no response, and stays open until its context ends.
func (w *workload) runCall(stream grpc.ClientStream, request call, isPaused bool) error {
	for _, message := range request.requests {
		if stream.SendMsg(message) != nil {
			break // RecvMsg returns the status.
		}
	}
	if !request.isEndless {
		_ = stream.CloseSend()
	}
	if isPaused {
		return status.FromContextError(context.Canceled).Err()
	}
	var responseBytes int
	err := stream.RecvMsg(&responseBytes)
	for nextErr, totalBytes := err, 0; nextErr == nil; nextErr = stream.RecvMsg(&responseBytes) {
		totalBytes += responseBytes
		if !request.isEndless && !assert.Less(w.t, totalBytes, maxCallResponseBytes, request.method) {
			break
		}
	}
	return err
}

// runBurst sends concurrent copies of request, and waits until they have ended.
func (w *workload) runBurst(ctx context.Context, connection *grpc.ClientConn, request call, callCount int, isPaused bool) {
	var calls sync.WaitGroup
	results := make([]error, min(callCount, maxBurstBytes/encodeRequests(request)))
	for index := range results {
		// NewStream waits at the member's limit on streams. Thousands of waiting goroutines would starve the probes.
		stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, request.method)
		if err != nil {
			results[index] = err
			continue
		}
		calls.Go(func() { results[index] = w.runCall(stream, request, isPaused) })
	}
	calls.Wait()
	w.countResults(request.method, results)
	if isPaused {
		<-ctx.Done()
	}
}

func (w *workload) countResults(method string, results []error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, err := range results {
		w.resultCounts[method+" "+status.Code(err).String()]++
	}
}

// runActiveClient sends bursts, and cancels each at a random time. It leaves some unread.
func (w *workload) runActiveClient(random generator, connection *grpc.ClientConn) {
	for w.ctx.Err() == nil {
		ctx, cancel := context.WithCancel(w.ctx)
		timer := time.AfterFunc(10*time.Millisecond<<random.IntN(9), cancel)
		w.runBurst(ctx, connection, random.drawCall(w.revision.Load()), random.drawSize(random.drawSize(maxBurstCount)), random.IntN(8) == 0)
		timer.Stop()
		cancel()
	}
}

// runPausedClient sends bursts of every size, and reads nothing.
func (w *workload) runPausedClient(random generator, connection *grpc.ClientConn) {
	for range 8 {
		go w.runBurst(w.t.Context(), connection, random.drawCall(w.revision.Load()), random.drawSize(maxBurstCount), true)
	}
}

// runProbe is the well-behaved client. Its puts may be refused for space or load. Everything else must succeed.
func (w *workload) runProbe(client *clientv3.Client, key string) {
	events := client.Watch(w.t.Context(), key, clientv3.WithCreatedNotify())
	<-events
	var putCount, refusalCount int
	var maxLatency time.Duration
	for ; w.ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		startTime := time.Now()
		err := w.probeOnce(client, key, events)
		maxLatency = max(maxLatency, time.Since(startTime))
		switch {
		case errors.Is(err, rpctypes.ErrNoSpace), errors.Is(err, rpctypes.ErrTooManyRequests):
			refusalCount++
		case assert.NoError(w.t, err, key):
			putCount++
		default:
			return
		}
	}
	assert.Positive(w.t, putCount, key)
	w.t.Logf("%s: %d puts, %d refusals, at most %s for a read, a put and its event", key, putCount, refusalCount, maxLatency)
}

func (w *workload) probeOnce(client *clientv3.Client, key string, events clientv3.WatchChan) error {
	ctx, cancel := context.WithTimeout(w.t.Context(), probeTimeout)
	defer cancel()
	current, err := client.Get(ctx, key)
	if err != nil {
		return fmt.Errorf("read: %s", err.Error()) // No refusal of a read is accepted.
	}
	w.revision.Store(current.Header.Revision)
	written, err := client.Put(ctx, key, "value")
	if err != nil {
		return fmt.Errorf("put: %w", err)
	}
	select {
	case response := <-events:
		if len(response.Events) != 1 || response.Events[0].Kv.ModRevision != written.Header.Revision {
			return fmt.Errorf("watch response is %v, expected the event of revision %d", response, written.Header.Revision)
		}
		return nil
	case <-ctx.Done():
		return fmt.Errorf("wait for the event of revision %d: %w", written.Header.Revision, ctx.Err())
	}
}

func (w *workload) logResults() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, result := range slices.Sorted(maps.Keys(w.resultCounts)) {
		w.t.Logf("%7d %s", w.resultCounts[result], result)
	}
}
