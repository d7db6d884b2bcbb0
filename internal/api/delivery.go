package api

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"
)

const (
	// progressStepBytes is what a client must transfer of a message within Config.StallTimeout.
	progressStepBytes     = 64 << 10
	stallChecksPerTimeout = 4
)

// stallPolicy holds what all deliveries share.
type stallPolicy struct {
	timeout, checkInterval time.Duration
	abortedMessages        prometheus.Counter
}

func newStallPolicy(config Config) *stallPolicy {
	return &stallPolicy{
		timeout: config.StallTimeout, checkInterval: min(config.StallTimeout, config.RequestTimeout) / stallChecksPerTimeout,
		abortedMessages: promauto.With(config.Registry).NewCounter(prometheus.CounterOpts{
			Name: "revstore_stalled_messages_total", Help: "Messages whose connection was closed, because they held memory that others needed.",
		}),
	}
}

// delivery owns the memory of a message that is in transit. If the client stops transferring it while other calls need
// that memory, it closes the connection: gRPC offers no way to withdraw one message.
type delivery struct {
	mem.NopBufferPool
	policy      *stallPolicy
	connection  net.Conn
	hasProgress atomic.Bool

	mutex             sync.Mutex // Guards the fields below.
	memory            allocation
	timer             *time.Timer
	stalledCheckCount int
	// refusalCount is that of the pool at the last check.
	refusalCount int64
}

// startDelivery takes over memory, and leaves it empty.
func (p *stallPolicy) startDelivery(ctx context.Context, memory *allocation) *delivery {
	d := &delivery{policy: p, connection: getConnection(ctx), memory: *memory}
	*memory = allocation{}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.timer = time.AfterFunc(d.policy.checkInterval, d.checkProgress)
	return d
}

// getConnection returns the connection of the call with ctx.
func getConnection(ctx context.Context) net.Conn {
	client, _ := peer.FromContext(ctx)
	connection, isLimited := client.AuthInfo.(*limitedConnection)
	if isLimited {
		return connection
	}
	return ctx.Value(connectionKey{}).(net.Conn)
}

func (d *delivery) checkProgress() {
	// gRPC does not free the unsent buffers of a closed connection.
	connection, isLimited := d.connection.(*limitedConnection)
	if isLimited && connection.isClosed.Load() {
		d.releaseMemory()
	} else if !d.scheduleNextCheck() {
		d.policy.abortedMessages.Inc()
		_ = d.connection.Close() // It may be closed already.
		d.releaseMemory()
	}
}

// scheduleNextCheck returns false instead if the delivery must be aborted.
func (d *delivery) scheduleNextCheck() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.memory.pool == nil {
		return true
	}
	d.stalledCheckCount++
	if d.hasProgress.Swap(false) {
		d.stalledCheckCount = 0
	}
	refusalCount := d.memory.pool.refusalCount.Load()
	isNeeded := d.memory.pool.waiterCount.Load() > 0 || refusalCount != d.refusalCount
	d.refusalCount = refusalCount
	if time.Duration(d.stalledCheckCount)*d.policy.checkInterval >= d.policy.timeout && isNeeded {
		return false
	}
	d.timer.Reset(d.policy.checkInterval)
	return true
}

// takeMemory ends the delivery.
func (d *delivery) takeMemory() (memory allocation) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.timer.Stop()
	memory, d.memory = d.memory, allocation{}
	return memory
}

func (d *delivery) releaseMemory() {
	memory := d.takeMemory()
	memory.shrinkTo(0)
}
