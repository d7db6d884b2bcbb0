package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const (
	// RetryDelay is the pause before a failed connection or call is attempted again.
	RetryDelay = 50 * time.Millisecond
	// RetryTimeout is the longest outage that Pool.Call tolerates.
	RetryTimeout = 2 * time.Minute

	maxAttemptCount = 10
)

// Pool balances calls round-robin over the connections that are ready, as clientv3 does, and
// redials lost connections in the background.
type Pool struct {
	conns     []atomic.Pointer[Conn]
	nextIndex atomic.Uint64
}

// NewPool opens connCount connections; connection i goes to endpoints[firstIndex+i], modulo their
// count. It fails only if none can be opened, and repeats attempts that time out for options.Timeout. The connections close when ctx ends.
func NewPool(ctx context.Context, endpoints []string, firstIndex, connCount int, options Options) (*Pool, error) {
	pool := &Pool{conns: make([]atomic.Pointer[Conn], connCount)}
	dialErrors := make([]error, connCount)
	deadline := time.Now().Add(cmp.Or(options.Timeout, defaultTimeout))
	var dialed sync.WaitGroup
	for index := range connCount {
		// With a connection per endpoint, each stays with its endpoint so that a restarted node
		// gets its load back. With fewer, each must fail over.
		candidates := []string{endpoints[(firstIndex+index)%len(endpoints)]}
		for offset := 1; connCount < len(endpoints) && offset < len(endpoints); offset++ {
			candidates = append(candidates, endpoints[(firstIndex+index+offset)%len(endpoints)])
		}
		dialed.Go(func() {
			dialErrors[index] = connect(ctx, &pool.conns[index], candidates, options)
			go maintainConn(ctx, &pool.conns[index], candidates, options)
		})
	}
	dialed.Wait()
	for _, err := range dialErrors {
		if err == nil {
			return pool, nil
		}
	}
	// An overloaded host can exceed dialTimeout. maintainConn makes the further attempts.
	for errors.Is(errors.Join(dialErrors...), context.DeadlineExceeded) && time.Now().Before(deadline) && Sleep(ctx, RetryDelay) == nil {
		for index := range pool.conns {
			if pool.conns[index].Load() != nil {
				return pool, nil
			}
		}
	}
	return nil, dialErrors[0]
}

func connect(ctx context.Context, slot *atomic.Pointer[Conn], endpoints []string, options Options) (err error) {
	for _, endpoint := range endpoints {
		var conn *Conn
		if conn, err = Dial(ctx, endpoint, options); err == nil {
			stop := context.AfterFunc(ctx, conn.Close)
			go func() { <-conn.closed; stop() }()
			slot.Store(conn)
			return nil
		}
	}
	return err
}

func maintainConn(ctx context.Context, slot *atomic.Pointer[Conn], endpoints []string, options Options) {
	for {
		if conn := slot.Load(); conn != nil {
			<-conn.draining
			slot.Store(nil)
		}
		if Sleep(ctx, 4*RetryDelay) != nil {
			return
		}
		_ = connect(ctx, slot, endpoints, options) // Callers see ErrNotSent until it succeeds.
	}
}

// GetConn returns the connection with index, modulo their count, or nil while it is not ready.
func (p *Pool) GetConn(index int) *Conn { return p.conns[index%len(p.conns)].Load() }

// StartCall sends a unary request on the next ready connection, and on further ones while servers
// refuse it unprocessed or are unavailable for a Range. Unless it returns an error, handleEnd is called
// exactly once; request must stay unchanged until then.
func (p *Pool) StartCall(method string, request Message, handleEnd func(endpoint string, response []byte, err error)) error {
	return p.startFirstAttempt(call{method: method, request: request, handleEnd: handleEnd})
}

// call holds what the attempts of a unary call share.
type call struct {
	method      string
	request     Message
	newConsumer func() Consumer // Optional.
	handleEnd   func(endpoint string, response []byte, err error)
}

func (p *Pool) startFirstAttempt(c call) error {
	return p.startAttempt(p.nextIndex.Add(1), min(len(p.conns), maxAttemptCount), c)
}

func (p *Pool) startAttempt(firstIndex uint64, attemptCount int, c call) error {
	for offset := range uint64(len(p.conns)) {
		index := firstIndex + offset
		conn := p.conns[index%uint64(len(p.conns))].Load()
		if conn == nil {
			p.nextIndex.Add(1) // Otherwise the next connection would get this one's load.
			continue
		}
		var consume Consumer
		if c.newConsumer != nil {
			consume = c.newConsumer()
		}
		err := conn.StartCall(c.method, c.request, consume, func(response []byte, err error) {
			if attemptCount == 1 || !isRepeatable(c.method, err) || p.startAttempt(index+1, attemptCount-1, c) != nil {
				c.handleEnd(conn.endpoint, response, err)
			}
		})
		if !errors.Is(err, ErrNotSent) {
			return err
		}
	}
	return ErrNotSent
}

// isRepeatable reports whether clientv3 sends a call that ended with err to another endpoint.
func isRepeatable(method string, err error) bool {
	return IsUnprocessed(err) || method == pb.KV_Range_FullMethodName && status.Code(err) == codes.Unavailable
}

// IsUnprocessed reports whether err is one after which clientv3 sends even a write to another endpoint.
func IsUnprocessed(err error) bool {
	return err != nil && slices.ContainsFunc(unprocessedErrors, func(target error) bool { return errors.Is(err, target) })
}

var unprocessedErrors = []error{
	ErrNotSent,
	rpctypes.ErrGRPCNotSupportedForLearner,
	status.Error(codes.Unavailable, "there is no connection available"),
	status.Error(codes.Unavailable, "there is no address available"),
}

// CallRaw sends an idempotent request, repeats it after transient errors for up to RetryTimeout, and
// returns the encoded response.
func (p *Pool) CallRaw(ctx context.Context, method string, request proto.Message) ([]byte, error) {
	return p.CallWithConsumer(ctx, method, request, nil)
}

// CallWithConsumer is CallRaw for a large response. Each attempt passes its response to a new Consumer, of which the
// last belongs to the successful attempt. CallWithConsumer returns the bytes that this one did not consume.
func (p *Pool) CallWithConsumer(ctx context.Context, method string, request proto.Message, newConsumer func() Consumer) ([]byte, error) {
	type outcome struct {
		response []byte
		err      error
	}
	encoded := EncodeMessage(request)
	for deadline := time.Now().Add(RetryTimeout); ; {
		outcomes := make(chan outcome, 1)
		// A unary response has its own buffer, so it stays valid after the callback.
		handleEnd := func(_ string, response []byte, err error) { outcomes <- outcome{response, err} }
		err := p.startFirstAttempt(call{method: method, request: encoded, newConsumer: newConsumer, handleEnd: handleEnd})
		if err == nil {
			select {
			case <-ctx.Done():
				return nil, context.Cause(ctx)
			case result := <-outcomes:
				if err = result.err; err == nil {
					return result.response, nil
				}
			}
		}
		if !IsTransient(err) || time.Now().After(deadline) {
			return nil, fmt.Errorf("call %s: %w", method, err)
		}
		if err := Sleep(ctx, RetryDelay); err != nil {
			return nil, err
		}
	}
}

// Call is CallRaw with a decoded response.
func (p *Pool) Call(ctx context.Context, method string, request, response proto.Message) error {
	encoded, err := p.CallRaw(ctx, method, request)
	if err != nil {
		return err
	}
	return proto.Unmarshal(encoded, response)
}

// IsTransient reports whether err results from a fault or an overload, so that a retry can succeed.
func IsTransient(err error) bool {
	switch status.Code(err) {
	case codes.Unavailable, codes.DeadlineExceeded, codes.Canceled, codes.Unknown:
		return true
	default:
		return IsRefused(err)
	}
}

// IsRefused reports whether err means that the request had no effect and can succeed later.
func IsRefused(err error) bool {
	return IsUnprocessed(err) || errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) || errors.Is(err, rpctypes.ErrGRPCNoSpace)
}

// Sleep waits for duration. It returns the cause if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return context.Cause(ctx)
}
