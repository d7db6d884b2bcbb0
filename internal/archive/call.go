package archive

import (
	"context"
	"math"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// hedgeDelay exceeds the wait of GetPoint in an idle cluster.
	hedgeDelay = 750 * time.Millisecond
	// maxCallAttemptCount reaches a majority of five members.
	maxCallAttemptCount = 3
)

// callHedged repeats a call that is late or Unavailable, and returns the first other result. gRPC sends each attempt to
// the next endpoint, so a member that has stalled delays a point by hedgeDelay instead of timeout.
func callHedged[Request, Response any](
	ctx context.Context, timeout time.Duration,
	method func(context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (Response, error) {
	type result struct {
		response Response
		err      error
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	results := make(chan result, maxCallAttemptCount)
	for startedCount, failedCount := 0, 0; ; {
		var hedge <-chan time.Time
		if startedCount < maxCallAttemptCount {
			startedCount++
			hedge = time.After(hedgeDelay)
			go func() {
				response, err := method(ctx, request, grpc.MaxCallRecvMsgSize(math.MaxInt32))
				results <- result{response, err}
			}()
		}
		select {
		case <-hedge:
		case ended := <-results:
			failedCount++
			if status.Code(ended.err) != codes.Unavailable || failedCount == maxCallAttemptCount {
				return ended.response, ended.err
			}
		}
	}
}
