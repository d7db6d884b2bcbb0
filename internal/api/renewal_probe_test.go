package api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/status"
)

// clientv3 leaves about 6 s for the renewal of a lease of 10 s, which includes a second attempt on another endpoint.
func TestProbeAfterSlowCommitsLeavesTimeForAnotherEndpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 1200 * time.Millisecond
		var probe leaderProbe
		probe.recordRoundTrip(roundTrip)
		time.Sleep(time.Second)
		probe.startProbe(func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		})
		time.Sleep(3 * roundTrip / 2)
		require.False(t, probe.isOverdue())
		time.Sleep(roundTrip)
		require.True(t, probe.isOverdue())
		time.Sleep(maxProbeDuration)
	})
}

// termBackend reports only a term.
type termBackend struct {
	Backend
	term uint64
}

func (b termBackend) GetStatus() status.Status { return status.Status{Term: b.term} }

func TestRenewalThatSpansElectionDoesNotConfirmLeader(t *testing.T) {
	call := &renewalCall{service: &service{Config: Config{Backend: termBackend{term: 5}}}}
	confirmsLeader := func(startTerm uint64) bool {
		answered := &renewal{call: call, startTime: time.Now(), startTerm: startTerm}
		answered.finishAttempt(&pb.LeaseKeepAliveResponse{TTL: 10}, nil)
		return !call.leaderProbe.successTime.IsZero()
	}
	require.False(t, confirmsLeader(4))
	require.True(t, confirmsLeader(5))
}
