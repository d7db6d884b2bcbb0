package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyLongSuspensionInOverloadOpensBreaker(t *testing.T) {
	var breaker overloadBreaker
	breaker.recordSuspension(time.Second)
	require.Zero(t, breaker.endNanos.Load(), "without an overload")

	breaker.recordOverload()
	breaker.endNanos.Store(0)
	breaker.recordSuspension(time.Millisecond)
	require.Zero(t, breaker.endNanos.Load(), "after a short suspension")
	breaker.recordSuspension(time.Second)
	require.NotZero(t, breaker.endNanos.Load())
}
