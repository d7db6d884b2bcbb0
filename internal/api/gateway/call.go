package gateway

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/voskar-cloud/revstore/internal/api/limit"
	"github.com/voskar-cloud/revstore/internal/deadline"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
)

const refusalRetryInterval = 100 * time.Millisecond

// Calls maps each value of rpcmeta.GatewayCallKey that is in use to its HTTP request. The zero value is empty.
type Calls struct{ byID sync.Map }

// gatewayCall is the http.ResponseWriter of one request of the gateway, and holds the memory of its response.
type gatewayCall struct {
	http.ResponseWriter
	// ctx is that of the HTTP request.
	ctx          context.Context
	writtenBytes atomic.Int64
	isWriting    atomic.Bool
	body         gatewayBody
	// writeLargeResponse, if set, replaces the next Write, which has the JSON of an empty response of a stream.
	writeLargeResponse func()
	hasWrittenHeader   bool
	// chunkMemory is set while a response of a watch must be written as one HTTP/1 chunk.
	chunkMemory *limit.Delivery
	isHTTP1     bool

	mutex    sync.Mutex // Guards the fields below.
	memory   *limit.Delivery
	hasEnded bool
}

type gatewayCallContextKey struct{}

func getGatewayCall(ctx context.Context) *gatewayCall {
	return ctx.Value(gatewayCallContextKey{}).(*gatewayCall)
}

// trackCalls returns a handler that passes a gatewayCall to next, as the writer and in the request's context.
func (c *Config) trackCalls(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		call := &gatewayCall{ResponseWriter: writer, ctx: request.Context(), isHTTP1: request.ProtoMajor == 1}
		call.body = gatewayBody{ReadCloser: request.Body, call: call, config: c}
		call.body.hasUnreadBytes.Store(request.ContentLength != 0)
		defer call.releaseMemory()
		defer call.releaseChunk()
		defer call.body.releaseMemory()
		request = request.WithContext(context.WithValue(call.ctx, gatewayCallContextKey{}, call))
		request.Body = &call.body
		next.ServeHTTP(call, request)
	})
}

// linkCall is the grpc.UnaryClientInterceptor of the gateway.
func (c *Config) linkCall(
	ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker,
	options ...grpc.CallOption,
) error {
	call := getGatewayCall(ctx)
	defer call.body.releaseMemory()
	if err := call.body.getRefusal(); err != nil {
		return err // What followed the request in the body was refused, so its charge is gone.
	}
	ctx, removeCall := c.Calls.AddCall(addGatewayClient(ctx), call)
	defer removeCall()
	ctx = deadline.SetStartTime(ctx, time.Now())
	options = append(options, grpc.PerRPCCredentials(deadline.OutgoingMetadata{}))
	return c.holdRefusal(ctx, func() error {
		return invoke(ctx, method, request, response, connection, options...)
	})
}

// AddCall returns a context whose unary calls through the loopback pass the memory of their response to holder. No other
// client can guess its identifier.
func (c *Calls) AddCall(ctx context.Context, holder limit.GatewayCall) (_ context.Context, remove func()) {
	id := rand.Text()
	c.byID.Store(id, holder)
	return metadata.AppendToOutgoingContext(ctx, rpcmeta.GatewayCallKey, id), func() { c.byID.Delete(id) }
}

// FindCall returns nil unless one of ids, the values of rpcmeta.GatewayCallKey, belongs to a call of the gateway.
func (c *Calls) FindCall(ids []string) limit.GatewayCall {
	for _, id := range ids {
		call, isFound := c.byID.Load(id)
		if isFound {
			return call.(limit.GatewayCall)
		}
	}
	return nil
}

// HoldMemory implements limit.GatewayCall.
func (c *gatewayCall) HoldMemory(memory *limit.Allocation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hasEnded || c.memory != nil {
		memory.Release()
		return
	}
	c.memory = c.body.config.Limiter.StartDelivery(c, memory)
}

func (c *gatewayCall) releaseMemory() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hasEnded = true
	if c.memory != nil {
		c.memory.Free()
	}
}

// WriteHeader keeps an HTTP/1 server from discarding the unread requests of a stream. Such a connection is not reused,
// because the body can still be unread when the handler returns.
func (c *gatewayCall) WriteHeader(statusCode int) {
	if c.body.hasUnreadBytes.Load() {
		_ = http.NewResponseController(c.ResponseWriter).EnableFullDuplex() // HTTP/2 does not need it.
		c.Header().Set("Connection", "close")
	}
	c.hasWrittenHeader = true
	c.ResponseWriter.WriteHeader(statusCode)
}

// Write passes data on in parts, which shows the client's progress and spares the HTTP/2 server a copy of the whole.
func (c *gatewayCall) Write(data []byte) (totalBytes int, err error) {
	if writeResponse := c.writeLargeResponse; writeResponse != nil {
		c.writeLargeResponse = nil
		writeResponse()
		return len(data), nil
	}
	if !c.hasWrittenHeader {
		c.WriteHeader(http.StatusOK)
	}
	c.isWriting.Store(true)
	defer c.isWriting.Store(false)
	maxPartBytes := limit.ProgressStepBytes
	if c.chunkMemory != nil {
		maxPartBytes = max(maxPartBytes, len(data))
	}
	for part := range slices.Chunk(data, maxPartBytes) {
		partBytes, err := c.ResponseWriter.Write(part)
		totalBytes += partBytes
		if err != nil {
			return totalBytes, err
		}
		c.writtenBytes.Add(int64(partBytes))
	}
	return totalBytes, nil
}

// Unwrap lets an http.ResponseController flush the writer.
func (c *gatewayCall) Unwrap() http.ResponseWriter { return c.ResponseWriter }

// GetProgress implements limit.Transfer.
func (c *gatewayCall) GetProgress() (transferredBytes int, isWaiting bool) {
	return int(c.writtenBytes.Load() + c.body.readBytes.Load()), c.isWriting.Load() || c.body.isReading.Load()
}

// DisconnectClient implements limit.Transfer.
func (c *gatewayCall) DisconnectClient() {
	stream := grpcserver.FindStream(c.ctx)
	if stream != nil {
		stream.DisconnectClient()
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.hasEnded {
		// These fail only if the connection is closed.
		controller := http.NewResponseController(c.ResponseWriter)
		_, _ = controller.SetWriteDeadline(time.Now()), controller.SetReadDeadline(time.Now())
	}
}

// tryReserveChunk reports whether a watch response of sizeBytes can be written as one chunk, which clients such as
// etcd3gw decode by itself. The limit covers an event with two values of the largest size.
func (c *gatewayCall) tryReserveChunk(sizeBytes int) bool {
	var memory limit.Allocation
	config := c.body.config
	if c.isHTTP1 && sizeBytes <= 2*config.MaxReceiveBytes &&
		config.Limiter.TryChargeResponse(&memory, limit.GatewayCopyCount*sizeBytes) {
		c.chunkMemory = config.Limiter.StartDelivery(c, &memory)
	}
	return c.chunkMemory != nil
}

func (c *gatewayCall) releaseChunk() {
	if c.chunkMemory != nil {
		c.chunkMemory.Free()
		c.chunkMemory = nil
	}
}

// holdRefusal repeats call until it is not refused or RequestTimeout has passed. etcd leaves
// such calls unanswered, and JSON clients such as Patroni select another endpoint only after their own timeout.
func (c *Config) holdRefusal(ctx context.Context, call func() error) error {
	for endTime := time.Now().Add(c.RequestTimeout); ; time.Sleep(refusalRetryInterval) {
		err := call()
		isRefused := c.IsRefusal(err) || errors.Is(err, rpctypes.ErrGRPCNoLeader)
		if !isRefused || ctx.Err() != nil || time.Now().After(endTime) {
			return err
		}
		if pairs, _ := metadata.FromOutgoingContext(ctx); len(pairs.Get(rpctypes.MetadataRequireLeaderKey)) > 0 {
			return err
		}
	}
}
