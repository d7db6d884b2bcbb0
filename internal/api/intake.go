package api

import (
	"context"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/peer"
)

const (
	// The readers yield after callsPerYield calls, or admissionsPerYield admitted ones. Lower values move an overload's
	// queue into the sockets, where nothing can refuse it.
	callsPerYield      = 16384
	admissionsPerYield = 2048
	// A call is refused if the member waits for the requests of maxIncompleteCalls others, and
	// maxIncompleteCallsPerConnection of them are on its connection. One stalled client thus cannot exclude the others.
	maxIncompleteCalls              = 16384
	maxIncompleteCallsPerConnection = 1024
)

// intakeLimiter bounds the CPU and memory that calls take before the Backend can refuse them. See journal/overload.md.
//
// It implements credentials.TransportCredentials, gRPC's only hook that both wraps a connection and attaches a value
// to its calls. TLS is the listener's job.
type intakeLimiter struct {
	credentials.TransportCredentials
	breaker *overloadBreaker
	// callCount and admissionCount cover all connections, since the last yield.
	callCount, admissionCount atomic.Int64
	yieldMutex                sync.Mutex
	incompleteCount           atomic.Int64
}

func newIntakeLimiter(breaker *overloadBreaker) *intakeLimiter {
	return &intakeLimiter{TransportCredentials: insecure.NewCredentials(), breaker: breaker}
}

func (l *intakeLimiter) ServerHandshake(accepted net.Conn) (net.Conn, credentials.AuthInfo, error) {
	connection := &limitedConnection{Conn: accepted, limiter: l}
	return connection, connection, nil
}

// admitHeaders reports whether a new call of method gets a goroutine.
func (l *intakeLimiter) admitHeaders(method string) bool {
	l.callCount.Add(1)
	if l.breaker.refusesMethod(method) {
		return false
	}
	l.admissionCount.Add(1)
	return true
}

func (l *intakeLimiter) isYieldDue() bool {
	return l.callCount.Load() >= callsPerYield || l.admissionCount.Load() >= admissionsPerYield
}

// yieldIfDue suspends the readers of all connections until the runnable goroutines have had a turn. A reader with a
// backlog never blocks, so it starts thousands of goroutines in each time slice, and apply would wait behind them all.
func (l *intakeLimiter) yieldIfDue() {
	if !l.isYieldDue() {
		return
	}
	l.yieldMutex.Lock()
	defer l.yieldMutex.Unlock()
	if !l.isYieldDue() {
		return
	}
	start := time.Now()
	runtime.Gosched()
	l.breaker.recordSuspension(time.Since(start))
	l.callCount.Store(0)
	l.admissionCount.Store(0)
}

// limitedConnection is a client's connection, and the credentials.AuthInfo of its calls.
type limitedConnection struct {
	net.Conn
	limiter         *intakeLimiter
	incompleteCount atomic.Int64
	isClosed        atomic.Bool
}

func (c *limitedConnection) Close() error {
	c.isClosed.Store(true)
	return c.Conn.Close()
}

func (*limitedConnection) AuthType() string { return "listener" }

func (c *limitedConnection) Read(buffer []byte) (int, error) {
	// A reader that waited for input must be suspended too.
	defer c.limiter.yieldIfDue()
	return c.Conn.Read(buffer)
}

// receiveRequest calls decodeRequest, which waits for the request. Flow control delays requests but not headers, so a client
// with a backlog starts a goroutine here for every call in it.
func (s *service) receiveRequest(ctx context.Context, request any) (allocation, error) {
	client, _ := peer.FromContext(ctx)
	// The other calls come through net/http, which limits the streams of a connection.
	if connection, isLimited := client.AuthInfo.(*limitedConnection); isLimited {
		memberCount, connectionCount := connection.limiter.incompleteCount.Add(1), connection.incompleteCount.Add(1)
		defer connection.limiter.incompleteCount.Add(-1)
		defer connection.incompleteCount.Add(-1)
		if memberCount > maxIncompleteCalls && connectionCount > maxIncompleteCallsPerConnection {
			return allocation{}, rpctypes.ErrGRPCRequestTooManyRequests
		}
	}
	growStack()
	return s.decodeRequest(ctx, request)
}
