package snapshot

import (
	"context"

	"golang.org/x/time/rate"
)

type rateLimiterKey struct{}

// NewRateLimiter returns a limiter of bytes for WithRateLimiter, which has no limit until its SetLimit.
func NewRateLimiter() *rate.Limiter { return rate.NewLimiter(rate.Inf, concurrentFileCount*chunkBytes) }

// WithRateLimiter returns a context whose reads from HTTP sources together keep to limiter.
func WithRateLimiter(ctx context.Context, limiter *rate.Limiter) context.Context {
	return context.WithValue(ctx, rateLimiterKey{}, limiter)
}

func waitForRate(ctx context.Context, sizeBytes int) error {
	if limiter, isSet := ctx.Value(rateLimiterKey{}).(*rate.Limiter); isSet {
		return limiter.WaitN(ctx, sizeBytes)
	}
	return nil
}
