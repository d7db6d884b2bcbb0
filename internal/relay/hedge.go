package relay

import (
	"context"
	"net/url"
	"time"

	"github.com/voskar-cloud/revstore/internal/upstream"
)

// hedgeCall runs call on endpoints in order, each upstream.AttemptInterval after the previous one or at its failure. It
// returns the first successful result and cancels the other calls, or else returns the last error.
func hedgeCall[T any](
	ctx context.Context, endpoints []url.URL, call func(context.Context, url.URL) (T, error),
) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type callResult struct {
		value T
		err   error
	}
	var last callResult
	results := make(chan callResult, len(endpoints))
	for startedCount, failureCount := 0, 0; failureCount < len(endpoints); {
		var nextCall <-chan time.Time
		if startedCount < len(endpoints) {
			endpoint := endpoints[startedCount]
			go func() {
				value, err := call(ctx, endpoint)
				results <- callResult{value, err}
			}()
			startedCount, nextCall = startedCount+1, time.After(upstream.AttemptInterval)
		}
		select {
		case last = <-results:
			if last.err == nil {
				return last.value, nil
			}
			failureCount++
		case <-nextCall:
		}
	}
	return last.value, last.err
}
