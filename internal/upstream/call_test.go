package upstream

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/api/deltapb"
)

func TestQueuedCallExpiresOnlyAfterOutageOfRetryPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, startTime := NewFailoverClient(Config{}), time.Now()
		ctx, endSession := context.WithCancel(t.Context())
		session := &Session{Context: ctx}
		session.state.Store(&deltapb.ServerState{LeaderId: 1})
		link.current.Store(&sessionSlot{session: session})
		time.Sleep(time.Minute)
		session.recordReceive()
		link.recordLeaderTime(session)
		endSession()
		require.False(t, link.IsQueuedCallExpired(startTime))
		time.Sleep(retryPeriod)
		require.True(t, link.IsQueuedCallExpired(startTime))
	})
}

func TestQueuedCallExpiresAfterTimeoutOnStalledSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, session, startTime := NewFailoverClient(Config{}), &Session{
			Context: t.Context(),
		}, time.Now().Add(-retryPeriod)
		session.state.Store(&deltapb.ServerState{LeaderId: 1})
		session.recordReceive()
		link.current.Store(&sessionSlot{session: session})
		for _, isStalled := range []bool{false, true} {
			for _, callErr := range []error{rpctypes.ErrGRPCTimeout, nil} {
				session.liveness.isStalled.Store(isStalled)
				require.Equal(t, callErr, link.RunCall(t.Context(), true, func(*Session) error { return callErr }))
				require.Equal(t, isStalled && callErr != nil, link.IsQueuedCallExpired(startTime))
			}
		}
	})
}
