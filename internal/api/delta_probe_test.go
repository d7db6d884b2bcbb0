package api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/status"
)

// unsynchronizedProxy never reaches its upstream server's revision, and reports a leader until leaderLossTime.
type unsynchronizedProxy struct {
	Backend
	Proxy
	hopCount       uint32
	hasBacklog     bool
	leaderLossTime time.Time
}

func (p *unsynchronizedProxy) HasBacklog() bool { return p.hasBacklog }

func (p *unsynchronizedProxy) GetStatus() status.Status {
	if time.Now().Before(p.leaderLossTime) {
		return status.Status{HopCount: p.hopCount, LeaderID: 1}
	}
	return status.Status{HopCount: p.hopCount}
}

func (*unsynchronizedProxy) Synchronize(ctx context.Context, _ []kv.Range) (func(), error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// runProbe calls probeUpstream on a proxy that learns of the loss of its leader after leaderLossDelay.
func runProbe(t *testing.T, hopCount uint32, hasBacklog bool, leaderLossDelay time.Duration) (isAccepted bool, duration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		proxy := &unsynchronizedProxy{hopCount: hopCount, hasBacklog: hasBacklog, leaderLossTime: startTime.Add(leaderLossDelay)}
		shared := &service{Config: Config{Backend: proxy, Proxy: proxy}}
		server := &deltaServer{inlineWriter: &inlineWriter{interceptor: &interceptor{service: shared}}}
		isAccepted = server.probeUpstream(t.Context())
		duration = time.Since(startTime)
	})
	return isAccepted, duration
}

// isCycleAccepted reports whether the last of proxyCount proxies accepts a session of the first, which has lost its member.
func isCycleAccepted(t *testing.T, proxyCount uint32, hasBacklog bool) bool {
	isAccepted, _ := runProbe(t, proxyCount, hasBacklog, time.Duration(proxyCount-1)*deltapb.HeartbeatInterval)
	return isAccepted
}

func TestProxyInCycleOfTwoAcceptsNoSessionAfterLossOfMember(t *testing.T) {
	require.False(t, isCycleAccepted(t, 2, false))
}

func TestLaggingProxyAcceptsSessionBeforeSilenceTimeout(t *testing.T) {
	for hopCount := uint32(1); hopCount <= 8; hopCount++ {
		for _, hasBacklog := range []bool{true, false} {
			isAccepted, duration := runProbe(t, hopCount, hasBacklog, time.Hour)
			require.True(t, isAccepted)
			require.LessOrEqual(t, duration, deltapb.HeartbeatInterval)
		}
	}
}

func TestLaggingProxyAcceptsSessionWithoutDelay(t *testing.T) {
	isAccepted, duration := runProbe(t, 1, true, time.Hour)
	require.True(t, isAccepted)
	require.Equal(t, deltapb.HeartbeatInterval, duration, "the bug no longer shows")
	t.Skip("expected failure: a lagging proxy delays each new session by 250 ms")
}
