package load_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/internal/bench/load"
	"github.com/voskar-cloud/revstore/internal/bench/result"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func TestShareWithHottestKeysCountsEachDeliveryOnce(t *testing.T) {
	t.Parallel()
	const shareCount = 8
	ctx, common := clustertest.NewContext(t), newConfig(t, startServer(t), load.Storm)
	common.ShareCount, common.ConnectionCount, common.RunID = shareCount, shareCount, "weights"
	common.EverythingShares = []int{0}
	shares := make([]*result.Share, shareCount)
	var group errgroup.Group
	for index := range shares {
		config := common
		config.ShareIndex = index
		group.Go(func() error {
			session, err := load.Open(ctx, config)
			if err != nil {
				return err
			}
			defer session.Close()
			err = session.RunStep(load.Step{Name: result.LoadStepName, Rate: 1000, Duration: time.Second})
			if err == nil {
				shares[index], err = session.Finish()
			}
			return err
		})
	}
	require.NoError(t, group.Wait())

	var eventCount, deliveryCount uint64
	for _, stream := range shares[0].Streams {
		eventCount += stream.Digest.EventCount
	}
	for _, second := range shares[0].Timeline {
		deliveryCount += second.Delivery.Summarize().Count
	}
	require.LessOrEqual(t, deliveryCount, eventCount)
	// A sample that is not weighted would count only this share's sixth of the writes.
	require.Greater(t, deliveryCount, eventCount/4)
}
