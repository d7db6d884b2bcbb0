package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/internal/api"
)

func TestOverloadRefusesWritesBeforeTheBackend(t *testing.T) {
	s := startTestServer(t, api.Config{})
	s.backend.isOverloaded.Store(true)
	// The loop ends at the first write that the backend does not see, or fails at the timeout of s.ctx.
	for writeCount := int64(0); s.backend.refusalCount.Load() == writeCount; writeCount++ {
		_, err := s.client.Put(s.ctx, "a", "")
		require.ErrorIs(t, err, rpctypes.ErrTooManyRequests)
	}
	response, err := s.client.Get(s.ctx, "a")
	require.NoError(t, err)
	require.Zero(t, response.Count)

	s.backend.isOverloaded.Store(false)
	require.Eventually(t, func() bool {
		_, err := s.client.Put(s.ctx, "a", "")
		return err == nil
	}, testTimeout, time.Millisecond)
}
