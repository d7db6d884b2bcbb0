package replica

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRefusedPutsAreBoundedAndResumeOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limitBytes atomic.Int64
		queue := &putRetryQueue{getLimitBytes: limitBytes.Load, maxBytes: 2 * refusedPutOverheadBytes}
		results := make(chan bool, 4)
		tryAdd := func(refusingLimitBytes int64) bool {
			return queue.tryAdd(refusedPut{limitBytes: refusingLimitBytes, resume: func(isRaised bool) { results <- isRaised }})
		}
		require.True(t, tryAdd(10))
		require.True(t, tryAdd(20))
		require.False(t, tryAdd(20))

		limitBytes.Store(20)
		require.True(t, <-results)
		require.True(t, tryAdd(20))
		require.False(t, <-results)
		require.False(t, <-results)
		time.Sleep(putLimitTimeout)
		require.Empty(t, results)
	})
}
