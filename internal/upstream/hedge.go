package upstream

import (
	"context"
	"time"
)

// HedgeCall runs call on servers in order, each hedgeDelay after the previous one or at its failure. It returns the
// first successful result and cancels the other calls, or else returns the last error.
func HedgeCall[Server, T any](
	ctx context.Context, servers []Server, hedgeDelay time.Duration, call func(context.Context, Server) (T, error),
) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type callResult struct {
		value T
		err   error
	}
	var last callResult
	results := make(chan callResult, len(servers))
	for startedCount, failureCount := 0, 0; failureCount < len(servers); {
		var nextCall <-chan time.Time
		if startedCount < len(servers) {
			server := servers[startedCount]
			go func() {
				value, err := call(ctx, server)
				results <- callResult{value, err}
			}()
			startedCount, nextCall = startedCount+1, time.After(hedgeDelay)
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
