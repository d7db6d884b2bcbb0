package archive

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestCallPassesStalledAndUnavailableMembers(t *testing.T) {
	const timeout, stalled = time.Minute, codes.DeadlineExceeded
	for _, testCase := range []struct {
		attempts         []codes.Code
		expectedCode     codes.Code
		expectedDuration time.Duration
	}{
		{[]codes.Code{codes.OK}, codes.OK, 0},
		{[]codes.Code{codes.OutOfRange}, codes.OutOfRange, 0},
		{[]codes.Code{stalled, codes.Unavailable, codes.OK}, codes.OK, hedgeDelay},
		{[]codes.Code{codes.Unavailable, codes.Unavailable, codes.Unavailable}, codes.Unavailable, 0},
		{[]codes.Code{stalled, stalled, codes.Unavailable}, stalled, timeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			var callCount atomic.Int64
			method := func(ctx context.Context, _ any, _ ...grpc.CallOption) (any, error) {
				code := testCase.attempts[callCount.Add(1)-1]
				if code == stalled {
					<-ctx.Done()
				}
				return nil, status.Error(code, "result")
			}
			startTime := time.Now()
			_, err := callHedged(t.Context(), timeout, method, nil)
			require.Equal(t, testCase.expectedCode, status.Code(err), testCase.attempts)
			require.Equal(t, testCase.expectedDuration, time.Since(startTime), testCase.attempts)
		})
	}
}
