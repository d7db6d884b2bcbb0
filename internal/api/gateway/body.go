package gateway

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/api/limit"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// gatewayBody is the body of an HTTP request of the gateway. It charges the largest request in it while that is read,
// because the JSON decoder keeps its buffer.
type gatewayBody struct {
	io.ReadCloser
	call      *gatewayCall
	config    *Config
	readBytes atomic.Int64
	isReading atomic.Bool
	// hasUnreadBytes is cleared when a read has reached the end of the body.
	hasUnreadBytes atomic.Bool

	mutex sync.Mutex // Guards the fields below.
	// requestBytes were read since the last request of a stream.
	requestBytes int
	memory       *limit.Delivery
	isReleased   bool
	refusal      error
}

func (b *gatewayBody) Read(buffer []byte) (int, error) {
	// An HTTP/1 server closes a completely read body at the first response, after which a read would fail.
	if !b.hasUnreadBytes.Load() {
		return 0, io.EOF
	}
	b.isReading.Store(true)
	byteCount, err := b.ReadCloser.Read(buffer[:min(len(buffer), limit.ProgressStepBytes)])
	b.isReading.Store(false)
	b.readBytes.Add(int64(byteCount))
	if errors.Is(err, io.EOF) {
		b.hasUnreadBytes.Store(false)
	}
	if !b.chargeBytes(byteCount) {
		return 0, rpctypes.ErrGRPCRequestTooManyRequests
	}
	return byteCount, err
}

// chargeBytes does not wait, since bodies that hold a part of the pool would wait for each other.
func (b *gatewayBody) chargeBytes(byteCount int) (isAllowed bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.requestBytes += byteCount
	if b.isReleased || b.requestBytes <= mvcc.UnaccountedBytes {
		return !b.isReleased
	}
	if b.requestBytes > jsonBytesPerRequestByte*b.config.MaxReceiveBytes {
		b.isReleased, b.refusal = true, rpctypes.ErrGRPCRequestTooLarge
		return false
	}
	if b.memory == nil {
		b.memory = b.config.Limiter.StartDelivery(b.call, &limit.Allocation{})
	}
	limiter := b.config.Limiter
	if !b.memory.TryChargeRequest(limiter, min(limit.GatewayCopyCount*b.requestBytes, limiter.GetMaxRequestBytes())) {
		b.memory.Free()
		b.isReleased, b.refusal = true, rpctypes.ErrGRPCRequestTooManyRequests
	}
	return !b.isReleased
}

func (b *gatewayBody) startNextRequest() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.requestBytes = 0
}

// recordDecodeError makes err the refusal, unless the body has one or is released.
func (b *gatewayBody) recordDecodeError(err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isReleased {
		b.isReleased, b.refusal = true, grpcstatus.Error(codes.InvalidArgument, err.Error())
	}
}

// getRefusal returns nil unless a request was too large, lacked memory, or could not be decoded.
func (b *gatewayBody) getRefusal() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.refusal
}

// releaseMemory makes further reads fail.
func (b *gatewayBody) releaseMemory() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isReleased = true
	if b.memory != nil {
		b.memory.Free()
	}
}

// gatewayMarshaler reports decoding errors to the gatewayBody. The generated handler of a stream treats them as the end
// of the requests, which does not end a watch.
type gatewayMarshaler struct{ *runtime.JSONPb }

// NewDecoder implements runtime.Marshaler.
func (m gatewayMarshaler) NewDecoder(reader io.Reader) runtime.Decoder {
	decoder := m.JSONPb.NewDecoder(reader)
	body, isBody := reader.(*gatewayBody)
	return runtime.DecoderFunc(func(request any) error {
		err := decoder.Decode(request)
		if isBody && err != nil && !errors.Is(err, io.EOF) {
			body.recordDecodeError(err)
		}
		return err
	})
}
