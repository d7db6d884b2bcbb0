package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/internal/api/limit"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/relay"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/upstream"
)

// leaderlessBackend implements only GetStatus.
type leaderlessBackend struct{ Backend }

func (leaderlessBackend) GetStatus() status.Status { return status.Status{} }

func TestForwardedListsThatWaitForMemoryFailInTimeWithoutServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, startTime := relay.NewForwarder(upstream.Config{}), time.Now()
		s := newService(Config{Backend: leaderlessBackend{}, Memory: membudget.MinBudget, Forwarder: link}.applyDefaults())
		var calls errgroup.Group
		for range 120 {
			calls.Go(func() error {
				_, err := s.forwardUnary(
					t.Context(), link, pb.KV_Range_FullMethodName,
					&pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b"), Limit: 10_000},
				)
				return err
			})
		}
		require.ErrorIs(t, calls.Wait(), status.ErrWriteNotSent)
		require.LessOrEqual(t, time.Since(startTime), status.RequestTimeout)
		require.True(
			t, s.limiter.TryChargeResponse(new(limit.Allocation), s.limiter.GetMaxResponseBytes()),
			"all memory is released",
		)
	})
}
