package limit

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/internal/membudget"
)

func TestWaitForMemoryTimesOutOnlyWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 7 * time.Second
		pool := newMemoryPool(Config{}, "test", membudget.LargeResponses, 1)
		var group errgroup.Group
		for range 100 {
			group.Go(func() error {
				memory, err := pool.waitForAllocation(t.Context(), pool.maxMessageBytes, timeout)
				time.Sleep(timeout / 3)
				memory.shrinkTo(0)
				return err
			})
		}
		require.NoError(t, group.Wait())

		require.True(t, new(Allocation).tryGrow(pool, pool.maxMessageBytes))
		_, err := pool.waitForAllocation(t.Context(), 1, timeout)
		require.ErrorIs(t, err, errResponseMemoryExhausted)
	})
}
