// Package deadline gives a relayed call one deadline: status.RequestTimeout after its first server has received it.
//
// The deadline bounds the waits for a call slot, a read barrier and a commit. Unlike a deadline of gRPC, it does not
// bound the transfer of the response, which can take longer on a slow link. See journal/relay.md.
package deadline

import (
	"context"
	"errors"
	"strconv"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/status"
)

const (
	// lateTimeout is for a wait that starts after the deadline, as that of a list which was queued behind slow responses.
	lateTimeout     = 2 * time.Second
	minQueueTimeout = time.Second
	// resolution keeps the usual call free of rpcmeta.ElapsedKey.
	resolution = 100 * time.Millisecond
)

// The value of startTimeKey is an *atomic.Pointer[time.Time].
type startTimeKey struct{}

// SetStartTime returns a context whose deadline is status.RequestTimeout after startTime.
func SetStartTime(ctx context.Context, startTime time.Time) context.Context {
	value := new(atomic.Pointer[time.Time])
	value.Store(&startTime)
	return context.WithValue(ctx, startTimeKey{}, value)
}

// RestartCall moves the start time of ctx, if it has one, to the current time. It is for a read that has progressed.
func RestartCall(ctx context.Context) {
	if value, hasStartTime := ctx.Value(startTimeKey{}).(*atomic.Pointer[time.Time]); hasStartTime {
		value.Store(new(time.Now()))
	}
}

// StartCall returns ctx if that has a start time. Otherwise the call has started at receiveTime, or as much earlier as
// its incoming rpcmeta.ElapsedKey states.
func StartCall(ctx context.Context, receiveTime time.Time) context.Context {
	if ctx.Value(startTimeKey{}) != nil {
		return ctx
	}
	var elapsedMillis uint64
	// A relay passes on the values that it has received, and adds its own.
	for _, value := range metadata.ValueFromIncomingContext(ctx, rpcmeta.ElapsedKey) {
		if millis, err := strconv.ParseUint(value, 10, 32); err == nil {
			elapsedMillis = max(elapsedMillis, millis)
		}
	}
	return SetStartTime(ctx, receiveTime.Add(-time.Duration(elapsedMillis)*time.Millisecond))
}

// GetStartTime returns the current time if ctx has no start time.
func GetStartTime(ctx context.Context) time.Time {
	if value, hasStartTime := ctx.Value(startTimeKey{}).(*atomic.Pointer[time.Time]); hasStartTime {
		return *value.Load()
	}
	return time.Now()
}

// GetElapsedMillis returns the value that the next server of a call with startTime needs.
func GetElapsedMillis(startTime time.Time) uint32 {
	return uint32(min(time.Since(startTime), status.RequestTimeout).Truncate(resolution).Milliseconds())
}

// GetTimeout returns the time until the deadline of ctx, or lateTimeout if that has passed.
func GetTimeout(ctx context.Context) time.Duration {
	if timeout := status.RequestTimeout - time.Since(GetStartTime(ctx)); timeout > 0 {
		return timeout
	}
	return lateTimeout
}

// GetQueueTimeout bounds a wait that precedes the execution of a call. With GetTimeout, every call that left a
// saturated queue would have no time to complete.
func GetQueueTimeout(ctx context.Context) time.Duration {
	return max(GetTimeout(ctx)-lateTimeout, minQueueTimeout)
}

// RunWait calls wait with a context that ends after GetTimeout, and then returns etcd's timeout error, which reports an
// unknown outcome. If ctx has no start time, it only calls wait.
func RunWait[Result any](ctx context.Context, wait func(context.Context) (Result, error)) (Result, error) {
	if ctx.Value(startTimeKey{}) == nil {
		return wait(ctx)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, GetTimeout(ctx), rpctypes.ErrGRPCTimeout)
	defer cancel()
	result, err := wait(ctx)
	if errors.Is(err, context.DeadlineExceeded) && errors.Is(context.Cause(ctx), rpctypes.ErrGRPCTimeout) {
		err = rpctypes.ErrGRPCTimeout // After DeadlineExceeded, clientv3 would repeat a write.
	}
	return result, err
}

// OutgoingMetadata is a credentials.PerRPCCredentials that adds rpcmeta.ElapsedKey to each attempt of a call.
type OutgoingMetadata struct{}

// GetRequestMetadata implements credentials.PerRPCCredentials.
func (OutgoingMetadata) GetRequestMetadata(ctx context.Context, _ ...string) (pairs map[string]string, _ error) {
	if elapsedMillis := GetElapsedMillis(GetStartTime(ctx)); elapsedMillis > 0 {
		pairs = map[string]string{rpcmeta.ElapsedKey: strconv.FormatUint(uint64(elapsedMillis), 10)}
	}
	return pairs, nil
}

// RequireTransportSecurity implements credentials.PerRPCCredentials.
func (OutgoingMetadata) RequireTransportSecurity() bool { return false }
