package replica

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/admission"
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

func TestFullRetryQueueAcceptsAnotherClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := &putRetryQueue{getLimitBytes: func() int64 { return 0 }, maxBytes: 1 << 20}
		flood := refusedPut{client: admission.NewClient(), commandBytes: 1 << 20, resume: func(bool) {}}
		require.True(t, queue.tryAdd(flood))
		require.False(t, queue.tryAdd(flood))
		require.True(t, queue.tryAdd(refusedPut{client: admission.NewClient(), resume: flood.resume}))
		time.Sleep(2 * putLimitTimeout)
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		require.Empty(t, queue.clientBytes)
	})
}
