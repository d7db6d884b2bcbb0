package upstream

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/clock"
	"github.com/voskar-cloud/revstore/internal/status"
)

const (
	// maxSilenceBeforeWrite is the time without a received byte after which a write waits for the server's next one.
	maxSilenceBeforeWrite = 25 * time.Millisecond
	// A session requests a barrier barrierInterval after the last one has completed. It is stalled if the server
	// answers a probe that was sent stallTimeout later before it completes the barrier.
	barrierInterval = time.Second
	stallTimeout    = 2 * time.Second
	// maxLinkDelay is the time for the connection's flow control window at about 1 Mbit/s.
	maxLinkDelay = time.Minute
	// maxRefusalCount is the number of consecutive refused subscriptions that end a session.
	maxRefusalCount = 10
)

var errNoBarrier = errors.New("the server has confirmed no read barrier")

// livenessState holds what a session knows of its server's ability to serve. Its times are monotonic.
type livenessState struct {
	receiveTime atomic.Int64
	// nextReceive, unless it is nil, is closed at the next received byte.
	nextReceive atomic.Pointer[chan struct{}]
	isStalled   atomic.Bool
	// hasStalled stays set once isStalled has been.
	hasStalled atomic.Bool
	// hasTimedOut reports that the last call ended with rpctypes.ErrGRPCTimeout.
	hasTimedOut atomic.Bool
	// lateProbeCount counts the probes of waitForBarrier that have been unanswered for stallTimeout.
	lateProbeCount atomic.Int64
	// Only the receiver of the heartbeats uses completedBarrierID.
	completedBarrierID uint64
	// barrierCompleted gets an element when completedBarrierID rises. firstBarrierCompleted is closed at the first time.
	barrierCompleted, firstBarrierCompleted chan struct{}
	refusalCount                            atomic.Int64
}

func readMonotonicNanos() int64 { return int64(clock.System{}.ReadMonotonic()) }

func (s *Session) recordReceive() {
	s.liveness.receiveTime.Store(readMonotonicNanos())
	waiting := s.liveness.nextReceive.Swap(nil)
	if waiting != nil {
		close(*waiting)
	}
}

// recordLeaderTime follows each read from the connection of session.
func (l *FailoverClient) recordLeaderTime(session *Session) {
	if l.current.Load().session == session && session.hasLeader() {
		l.leaderTime.Store(readMonotonicNanos())
	}
}

// waitUntilResponsive holds a write back from a server that may have gone silent. Once sent there, the write would have
// an unknown outcome, and could not be repeated on the next session.
func (s *Session) waitUntilResponsive(ctx context.Context) error {
	state := &s.liveness
	if time.Duration(readMonotonicNanos()-state.receiveTime.Load()) < maxSilenceBeforeWrite {
		return nil
	}
	received := new(make(chan struct{}))
	if state.nextReceive.CompareAndSwap(nil, received) {
		go s.sendProbe(silenceTimeout)
	} else {
		received = state.nextReceive.Load()
	}
	if received == nil {
		return nil
	}
	select {
	case <-*received:
		return nil
	case <-s.Context.Done():
		return status.ErrWriteNotSent
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// sendProbe returns once the server has answered, or after timeout.
func (s *Session) sendProbe(timeout time.Duration) {
	ctx, cancel := context.WithTimeout(s.Context, timeout)
	defer cancel()
	_, _ = grpc_health_v1.NewHealthClient(s.Connection).Check(
		ctx, &grpc_health_v1.HealthCheckRequest{},
	) // Any answer suffices.
}

// requestBarriers runs until the session ends. A member that hears its leader but cannot reach it sends heartbeats
// like any other, and confirms no barrier.
func (s *Session) requestBarriers(heartbeats deltapb.Delta_SubscribeClient) {
	for barrierID := uint64(1); s.isOpen(); barrierID++ {
		_ = heartbeats.Send(&deltapb.SubscribeRequest{BarrierId: barrierID}) // The receive reports a failure.
		s.waitForBarrier()
		select {
		case <-time.After(barrierInterval):
		case <-s.Context.Done():
		}
	}
}

// waitForBarrier marks the session as stalled meanwhile, unless the delay is that of the connection: on a slow link,
// the completion waits behind earlier responses, but so does the answer to a probe.
func (s *Session) waitForBarrier() {
	state := &s.liveness
	select {
	case <-state.barrierCompleted:
		return
	case <-time.After(stallTimeout):
		probeDuration := s.sendBarrierProbe()
		if s.isProxy() {
			ctx, cancel := context.WithCancel(s.Context)
			defer cancel()
			go s.repeatBarrierProbes(ctx, probeDuration)
		}
	case <-s.Context.Done():
	}
	if len(state.barrierCompleted) == 0 {
		state.hasStalled.Store(true)
		state.isStalled.Store(true)
	}
	select {
	case <-state.barrierCompleted:
	case <-s.Context.Done():
	}
	state.isStalled.Store(false)
}

// repeatBarrierProbes follows a probe that took probeDuration, until ctx ends. It stops at a late answer, which shows a
// slow link: every further probe would be late too, and end the wait of writes that can still succeed.
func (s *Session) repeatBarrierProbes(ctx context.Context, probeDuration time.Duration) {
	for probeDuration < stallTimeout || probeDuration >= maxLinkDelay {
		select {
		case <-time.After(barrierInterval):
			probeDuration = s.sendBarrierProbe()
		case <-ctx.Done():
			return
		}
	}
}

// sendBarrierProbe is sendProbe with maxLinkDelay, and maintains lateProbeCount.
func (s *Session) sendBarrierProbe() (probeDuration time.Duration) {
	answered, startTime := make(chan struct{}), time.Now()
	go func() {
		defer close(answered)
		s.sendProbe(maxLinkDelay)
	}()
	select {
	case <-answered:
	case <-time.After(stallTimeout):
		s.liveness.lateProbeCount.Add(1)
		<-answered
		s.liveness.lateProbeCount.Add(-1)
	}
	return time.Since(startTime)
}

func (s *Session) recordBarrier(barrierID uint64) {
	state := &s.liveness
	if barrierID <= state.completedBarrierID {
		return
	}
	if state.completedBarrierID == 0 {
		close(state.firstBarrierCompleted)
	}
	state.completedBarrierID = barrierID
	select {
	case state.barrierCompleted <- struct{}{}:
	default:
	}
}

func (s *Session) waitForFirstBarrier() error {
	select {
	case <-s.liveness.firstBarrierCompleted:
		return nil
	case <-time.After(silenceTimeout):
		return errNoBarrier
	}
}

// canServe reports whether the server has a leader and is not stalled. s may be nil.
func (s *Session) canServe() bool { return s.hasLeader() && !s.liveness.isStalled.Load() }

// RecordSubscriptionError ends a session whose server keeps its heartbeats going, but refuses further subscriptions.
func (s *Session) RecordSubscriptionError(err error) {
	if grpcstatus.Code(err) != codes.Unavailable {
		s.liveness.refusalCount.Store(0)
	} else if s.liveness.refusalCount.Add(1) >= maxRefusalCount {
		s.endSession(err)
	}
}
