package api

import (
	"context"
	"crypto/rand"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
)

const (
	// gatewayCopyCount is the memory of a message in the gateway, in multiples of its received size. It is received,
	// decoded, and encoded again.
	gatewayCopyCount = 3
)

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
	chunkMemory *delivery
	isHTTP1     bool

	mutex    sync.Mutex // Guards the fields below.
	memory   *delivery
	hasEnded bool
}

type gatewayCallContextKey struct{}

func getGatewayCall(ctx context.Context) *gatewayCall {
	return ctx.Value(gatewayCallContextKey{}).(*gatewayCall)
}

// trackGatewayCalls returns a handler that passes a gatewayCall to next, as the writer and in the request's context.
// maxRequestBytes limits the JSON of each request in a body.
func (s *service) trackGatewayCalls(next http.Handler, maxRequestBytes int) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		call := &gatewayCall{ResponseWriter: writer, ctx: request.Context(), isHTTP1: request.ProtoMajor == 1}
		call.body = gatewayBody{ReadCloser: request.Body, call: call, service: s, maxRequestBytes: maxRequestBytes}
		call.body.hasUnreadBytes.Store(request.ContentLength != 0)
		defer call.releaseMemory()
		defer call.releaseChunk()
		defer call.body.releaseMemory()
		request = request.WithContext(context.WithValue(call.ctx, gatewayCallContextKey{}, call))
		request.Body = &call.body
		next.ServeHTTP(call, request)
	})
}

// linkGatewayCall is the grpc.UnaryClientInterceptor of the gateway. No other client can guess the identifier.
func (l *readLimiter) linkGatewayCall(
	ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	id, call := rand.Text(), getGatewayCall(ctx)
	defer call.body.releaseMemory()
	if err := call.body.getRefusal(); err != nil {
		return err // What followed the request in the body was refused, so its charge is gone.
	}
	l.gatewayCalls.Store(id, call)
	defer l.gatewayCalls.Delete(id)
	ctx = metadata.AppendToOutgoingContext(addGatewayClient(ctx), rpcmeta.GatewayCallKey, id)
	return holdRefusal(ctx, call.body.service.RequestTimeout, func() error {
		return invoke(ctx, method, request, response, connection, options...)
	})
}

// findGatewayCall returns nil unless ctx belongs to a unary call of this server's gateway.
func (l *readLimiter) findGatewayCall(ctx context.Context) *gatewayCall {
	return l.findGatewayCallByID(metadata.ValueFromIncomingContext(ctx, rpcmeta.GatewayCallKey))
}

func (l *readLimiter) findGatewayCallByID(ids []string) *gatewayCall {
	for _, id := range ids {
		call, isFound := l.gatewayCalls.Load(id)
		if isFound {
			return call.(*gatewayCall)
		}
	}
	return nil
}

// holdMemory takes over memory until the end of the HTTP request, and leaves it empty.
func (c *gatewayCall) holdMemory(stalls *stallPolicy, memory *allocation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hasEnded || c.memory != nil {
		memory.shrinkTo(0)
		return
	}
	c.memory = stalls.startDelivery(c, memory)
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
	maxPartBytes := progressStepBytes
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

// GetProgress implements transfer.
func (c *gatewayCall) GetProgress() (transferredBytes int, isWaiting bool) {
	return int(c.writtenBytes.Load() + c.body.readBytes.Load()), c.isWriting.Load() || c.body.isReading.Load()
}

// DisconnectClient implements transfer.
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
	var memory allocation
	s := c.body.service
	if c.isHTTP1 && sizeBytes <= 2*(s.MaxRequestBytes+receiveMarginBytes) &&
		memory.tryGrow(s.reads.pools[largeClass], gatewayCopyCount*sizeBytes) {
		c.chunkMemory = s.stalls.startDelivery(c, &memory)
	}
	return c.chunkMemory != nil
}

func (c *gatewayCall) releaseChunk() {
	if c.chunkMemory != nil {
		c.chunkMemory.Free()
		c.chunkMemory = nil
	}
}
