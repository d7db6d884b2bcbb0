package simulation

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mirror"
	"github.com/voskar-cloud/revstore/internal/mirror/mirrortest"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
	"github.com/voskar-cloud/revstore/internal/watch"
)

const proxyTickInterval = 100 * time.Millisecond

// proxy is what outlives a proxyProcess.
type proxy struct {
	cluster *cluster
	index   int
	disk    *memfs.FS
	// process is nil while the proxy is down.
	process                       *proxyProcess
	pausedUntil, partitionedUntil time.Duration
}

// proxyProcess is one run of a production mirror.Cache. It is the cache's clock and source.
type proxyProcess struct {
	*proxy
	cache  *mirror.Cache
	stream *deltaStream // nil between two subscriptions
	// waiters run once their tickets are complete.
	waiters []ticketWaiter
	// The load is a coroutine. stopLoad is nil without one, and suspendLoad is nil unless it is executing.
	stopLoad    func()
	suspendLoad func(time.Duration) bool
}

type ticketWaiter struct {
	ticket mirror.Ticket
	action func()
}

func (x *proxy) start() {
	c := x.cluster
	if x.process != nil {
		return
	}
	p := &proxyProcess{proxy: x}
	var err error
	p.cache, err = mirror.Open(mirror.Config{
		Source: p, FS: x.disk.NewProcessHandle(), Clock: p, Directory: dataDirectory, MaxDiskBytes: 1 << 30, MinFileBytes: 2 << 10,
		Watch: c.drawWatchConfig(p), Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		panic(err)
	}
	x.process = p
	c.recordEvent("proxy start", "%v", x)
	p.schedule(0, p.handleTick)
}

func (x *proxy) kill() {
	p := x.process
	x.process = nil
	x.disk.SimulatePowerLoss()
	if p != nil && p.stopLoad != nil {
		p.stopLoad()
	}
	if p != nil && p.stream != nil {
		p.stream.closeServerSide()
	}
}

func (x *proxy) String() string { return fmt.Sprint("proxy ", x.index) }

// ReadWall implements clock.Clock.
func (x *proxy) ReadWall() time.Time { return wallClockEpoch.Add(x.cluster.now) }

// ReadMonotonic implements clock.Clock.
func (x *proxy) ReadMonotonic() time.Duration { return x.cluster.now }

func (p *proxyProcess) isAlive() bool         { return p.process == p }
func (p *proxyProcess) isServing() bool       { return p.isAlive() && p.cluster.now >= p.pausedUntil }
func (p *proxyProcess) getStore() *mvcc.Store { return p.cache.GetStore() }
func (p *proxyProcess) getHub() *watch.Hub    { return p.cache.GetHub() }

func (p *proxyProcess) schedule(delay time.Duration, action func()) {
	c := p.cluster
	c.schedule(delay, func() {
		if p.isServing() {
			action()
			p.observeEffects()
		} else if p.isAlive() {
			p.schedule(p.pausedUntil-c.now, action)
		}
	})
}

func (p *proxyProcess) observeEffects() {
	p.waiters = slices.DeleteFunc(p.waiters, func(waiter ticketWaiter) bool {
		isComplete := mirrortest.IsComplete(p.cache, waiter.ticket)
		if isComplete {
			p.schedule(p.cluster.drawWakeDelay(), waiter.action)
		}
		return isComplete
	})
	if p.stream != nil {
		p.stream.sendRequest(p.cache.TakeRequest())
	}
	p.cluster.pollWokenClients(p)
}

func (p *proxyProcess) runAfter(ticket mirror.Ticket, action func()) {
	p.waiters = append(p.waiters, ticketWaiter{ticket, action})
}

func (p *proxyProcess) handleTick() {
	p.schedule(proxyTickInterval, p.handleTick)
	p.replaceFailedStream()
	_, err := p.cache.Maintain()
	if err != nil {
		p.checkReadError(err)
	}
	if p.stopLoad == nil {
		p.startLoad()
	}
}

func (p *proxyProcess) startLoad() {
	load := p.cache.PlanLoad()
	if load == nil {
		return
	}
	var resume func() (time.Duration, bool)
	resume, p.stopLoad = iter.Pull(func(suspend func(time.Duration) bool) {
		p.suspendLoad = suspend
		err := load.Run(context.Background())
		p.stopLoad, p.suspendLoad = nil, nil
		if err == nil {
			p.cluster.recordEvent("proxy load", "%v", p)
		} else if p.isAlive() && !errors.Is(err, mirror.ErrInterrupted) {
			p.checkReadError(err)
		}
	})
	var continueLoad func()
	continueLoad = func() {
		delay, isSuspended := resume()
		if isSuspended {
			p.schedule(delay, continueLoad)
		}
	}
	p.runAfter(load.Ticket, continueLoad)
}

// reachUpstream returns nil if the upstream server is out of reach. It takes time only for a load, because a read of
// history holds a semaphore.
func (p *proxyProcess) reachUpstream() server {
	c, suspend := p.cluster, p.suspendLoad
	if suspend != nil {
		p.suspendLoad = nil
		suspend(c.drawDuration(c.networkLatency, 100*time.Millisecond))
		p.suspendLoad = suspend
	}
	if !p.isAlive() || p.stream == nil || c.now < p.partitionedUntil || !p.stream.server.isServing() {
		return nil
	}
	return p.stream.server
}

// ReadEvents implements mirror.Source.
func (p *proxyProcess) ReadEvents(ctx context.Context, request *deltapb.ReadEventsRequest) (*deltapb.ReadEventsResponse, error) {
	upstream := p.reachUpstream()
	if upstream == nil {
		return nil, errUnreachable
	}
	response, err := mirrortest.ReadEvents(ctx, upstream.getHub(), request)
	return response, checkUpstreamError(upstream, err)
}

// ScanRange implements mirror.Source.
func (p *proxyProcess) ScanRange(ctx context.Context, request *pb.RangeRequest, visit func([]*mvccpb.KeyValue) error) (*pb.RangeResponse, error) {
	switch upstream := p.reachUpstream().(type) {
	case *proxyProcess:
		return upstream.ScanRange(ctx, request, visit)
	case *process:
		response, err := mirrortest.ScanRange(upstream.getStore(), request, visit)
		if errors.Is(err, mirror.ErrInterrupted) {
			return nil, err
		}
		return response, checkUpstreamError(upstream, err)
	default:
		return nil, errUnreachable
	}
}

// checkUpstreamError returns what the proxy sees of err, which may be nil.
func checkUpstreamError(upstream server, err error) error {
	if err == nil || errors.Is(err, rpctypes.ErrGRPCCompacted) {
		return err
	}
	// The store of a proxy is closed until its first response from upstream.
	_, isProxy := upstream.(*proxyProcess)
	isStarting := isProxy && errors.Is(err, rpctypes.ErrGRPCStopped) && upstream.getStore().GetRevision() == kv.InitialRevision
	if !errors.Is(err, rpctypes.ErrGRPCFutureRev) && !isStarting {
		upstream.checkReadError(err)
	}
	return errUnreachable
}

func (p *proxyProcess) checkReadError(err error) {
	if !errors.Is(err, errUnreachable) && !errors.Is(err, rpctypes.ErrGRPCCompacted) {
		p.cluster.reportViolation("%v failed: %w", p, err)
	}
}
