package api

import (
	"context"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
)

const (
	// A probe is overdue after timeoutRoundTripCount round trips, but not before minProbeTimeout. A renewal that is redirected
	// needs another round trip before its lease ends, so the timeout exceeds the first by at most maxProbeMargin.
	timeoutRoundTripCount = 4
	minProbeTimeout       = fallbackDelay
	maxProbeMargin        = 1200 * time.Millisecond
	maxProbeDuration      = 30 * time.Second
	minProbeInterval      = 100 * time.Millisecond
	// probeResultPeriod is how long the result of a probe counts. It covers the next attempt of a redirected client.
	probeResultPeriod = time.Second
)

// leaderProbe uses read barriers to tell a server that reaches no leader from slow commits and slow links.
type leaderProbe struct {
	mutex     sync.Mutex
	isRunning bool
	// startTime is that of the first probe since the last success, or zero.
	startTime, failureTime, successTime time.Time
	roundTripDuration                   time.Duration
}

// startProbe does nothing during and just after a probe. That outlasts its caller, so a slow one raises the timeout.
func (p *leaderProbe) startProbe(confirmLeader func(context.Context) error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.successTime) < minProbeInterval {
		return
	}
	startTime := time.Now()
	if !p.isPending() {
		p.startTime = startTime
	}
	if p.isRunning || time.Since(p.failureTime) < minProbeInterval {
		return
	}
	p.isRunning = true
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), maxProbeDuration)
		defer cancel()
		err := confirmLeader(ctx)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.isRunning = false
		if err != nil {
			p.failureTime = time.Now()
		} else {
			p.startTime, p.successTime, p.roundTripDuration = time.Time{}, time.Now(), time.Since(startTime)
		}
	}()
}

// recordRoundTrip takes the duration of an answered renewal.
func (p *leaderProbe) recordRoundTrip(duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.startTime, p.successTime, p.roundTripDuration = time.Time{}, time.Now(), duration
}

// isPending requires p.mutex.
func (p *leaderProbe) isPending() bool {
	return !p.startTime.IsZero() && (p.isRunning || time.Since(p.failureTime) < probeResultPeriod)
}

func (p *leaderProbe) isOverdue() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	timeout := min(timeoutRoundTripCount*p.roundTripDuration, p.roundTripDuration+maxProbeMargin)
	return p.isPending() && time.Since(p.startTime) >= max(timeout, minProbeTimeout)
}

func (p *leaderProbe) hasRecentSuccess() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Since(p.successTime) < probeResultPeriod+2*p.roundTripDuration
}

// confirmLeader returns nil once this member, or a server that its Renewer reaches, has confirmed a read barrier.
func (s *service) confirmLeader(ctx context.Context) error {
	confirmLocally := func(ctx context.Context) error {
		if !s.Backend.GetStatus().IsServing {
			return errNotServing
		}
		return s.Member.ConfirmLeader(ctx)
	}
	switch {
	case s.Proxy != nil:
		return s.Renewer.ProbeLeader(ctx)
	case !s.canRelayRenewals(ctx):
		return confirmLocally(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	relayedResult := make(chan error, 1)
	go func() {
		err := s.Renewer.ProbeLeader(ctx)
		if relayedResult <- err; err == nil {
			cancel()
		}
	}()
	for confirmLocally(ctx) != nil {
		select {
		case err := <-relayedResult:
			return err
		case <-time.After(minProbeInterval):
		}
	}
	return nil
}

// canRelayRenewals is false for a call that another member has forwarded.
func (s *service) canRelayRenewals(ctx context.Context) bool {
	return s.Renewer != nil && (s.Proxy != nil || !rpcmeta.HasKey(ctx, rpcmeta.ForwardedKey))
}

// canRenewOnOtherServer exempts renewals from the need for a leader, which clientv3 states on every stream of them.
func (s *service) canRenewOnOtherServer(ctx context.Context, method string) bool {
	if method != pb.Lease_LeaseKeepAlive_FullMethodName || !s.canRelayRenewals(ctx) {
		return false
	}
	s.leaderProbe.startProbe(s.confirmLeader)
	return s.leaderProbe.hasRecentSuccess()
}

// shouldRefuseRenewals reports that a new stream would be redirected. gRPC repeats a refused call on its next endpoint
// unless the client has already used the stream. After an error, clientv3 waits 500 ms and can select this server
// again.
// A relay's call is exempt: the probes of servers that refuse each other would keep failing. So is a call with a
// token, which needs moveRenewingClient.
func (s *service) shouldRefuseRenewals(fields []hpack.HeaderField) bool {
	isExempt := slices.ContainsFunc(fields, func(field hpack.HeaderField) bool {
		return field.Name == rpcmeta.RenewalPathKey || field.Name == rpctypes.TokenFieldNameGRPC
	})
	if isExempt || !s.leaderProbe.isOverdue() {
		return false
	}
	s.leaderProbe.startProbe(s.confirmLeader)
	return s.Proxy != nil || s.Backend.GetStatus().LeaderID != 0
}

// moveRenewingClient follows a stream of renewals that has ended with err. A clientv3 with a password logs in before
// each stream, so its round robin over two endpoints would send every stream here.
func moveRenewingClient(stream *grpcserver.Stream, err error) {
	if grpcstatus.Code(err) == codes.Unavailable && stream.HasMetadata(rpctypes.TokenFieldNameGRPC) &&
		!stream.HasMetadata(rpcmeta.RenewalPathKey) && !stream.HasMetadata(rpcmeta.GatewayClientKey) {
		stream.RedirectClient()
	}
}

// hasJustReachedLeader starts a probe, so a caller that polls it learns of a recovery.
func (s *service) hasJustReachedLeader() bool {
	probe := &s.leaderProbe
	probe.startProbe(s.confirmLeader)
	probe.mutex.Lock()
	defer probe.mutex.Unlock()
	return time.Since(probe.successTime) < 2*minProbeInterval
}
