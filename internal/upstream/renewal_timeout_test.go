package upstream

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// sendRenewal puts a renewal on the current stream of renewer, and returns the TTLs with which it is answered.
func sendRenewal(t *testing.T, renewer *Renewer) (answeredTTLs *[]int64) {
	answeredTTLs = new([]int64)
	renewer.unsent = append(renewer.unsent, &pendingRenewal{
		caller: t.Context(), request: &pb.LeaseKeepAliveRequest{ID: 1},
		callback: func(response *pb.LeaseKeepAliveResponse, _ error) {
			*answeredTTLs = append(*answeredTTLs, response.GetTTL())
		},
	})
	renewer.takeUnsentRenewals()
	return answeredTTLs
}

// requireResponseTimeout waits until the oldest renewal is late, and sends the pending ones on the next stream.
func requireResponseTimeout(t *testing.T, renewer *Renewer, expected time.Duration) (lateRenewals []*pendingRenewal) {
	time.Sleep(expected - time.Millisecond)
	require.False(t, renewer.detachLateRenewals(&lateRenewals))
	time.Sleep(time.Millisecond)
	require.True(t, renewer.detachLateRenewals(&lateRenewals))
	renewer.requeueRenewals(nil)
	renewer.takeUnsentRenewals()
	return lateRenewals
}

func TestRenewalTimeoutDoublesWhileAllServersAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		renewer := &Renewer{}
		sendRenewal(t, renewer)
		for doublingCount := range 3 {
			requireResponseTimeout(t, renewer, minResponseTimeout<<doublingCount)
		}
		require.NoError(t, renewer.deliverResponse(&pb.LeaseKeepAliveResponse{ID: 1}, new([]*pendingRenewal)))
		time.Sleep(responseTimeoutResetDelay)
		sendRenewal(t, renewer)
		requireResponseTimeout(t, renewer, minResponseTimeout)
	})
}

func TestResponseOfLateServerCountsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		renewer := &Renewer{}
		answeredTTLs := sendRenewal(t, renewer)
		lateRenewals := requireResponseTimeout(t, renewer, minResponseTimeout)
		require.NoError(t, renewer.deliverResponse(&pb.LeaseKeepAliveResponse{ID: 1, TTL: 5}, &lateRenewals))
		require.NoError(t, renewer.deliverResponse(&pb.LeaseKeepAliveResponse{ID: 1, TTL: 6}, new([]*pendingRenewal)))
		require.Equal(t, []int64{5}, *answeredTTLs)
	})
}
