package upstream

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
)

func TestCallsThatWaitForSlotsFailInTimeWithoutServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, startTime := NewLink(Config{}), time.Now()
		var calls errgroup.Group
		for range 10 * maxForwardedCallCount {
			calls.Go(func() error {
				_, err := link.ForwardUnary(t.Context(), pb.KV_Range_FullMethodName, &pb.RangeRequest{}, true, 1<<20)
				return err
			})
		}
		require.Error(t, calls.Wait())
		require.LessOrEqual(t, time.Since(startTime), txnTimeout)
	})
}
