package grpcserver

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	memberstatus "github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// sendAttempts sends a request attemptCount times, and returns the number of refusals.
func sendAttempts(trial *endpointTrial, request uint64, attemptCount int) (refusalCount int) {
	for range attemptCount {
		call := trialCall{key: requestKey{hash: request}, streamID: uint32(request), isUnary: true, canRetry: true}
		if isRefused, _ := trial.handleCall(call); isRefused {
			refusalCount++
		}
	}
	return refusalCount
}

func TestTrialServesClientWhoseRetriesReturn(t *testing.T) {
	trial := newEndpointTrial(1)
	for request := range uint64(minReturnCount) {
		require.Equal(t, maxRefusalCount, sendAttempts(trial, request, maxRefusalCount+1))
	}
	require.Equal(t, lacksOtherEndpoints, trial.result)
	require.Zero(t, sendAttempts(trial, 100, 1))
}

func TestTrialNeedsSeveralDeparturesThatWereNotCancelled(t *testing.T) {
	trial := newEndpointTrial(1)
	for request := range uint64(3 * maxTrialSampleCount) {
		sendAttempts(trial, request, 1)
		trial.discardSample(uint32(request))
	}
	for request := uint64(100); request < 100+minDepartureCount; request++ {
		require.Equal(t, isUndecided, trial.result)
		sendAttempts(trial, request, 1)
		trial.recordDeparture(trial.findSample(uint32(request)))
	}
	require.Equal(t, hasOtherEndpoints, trial.result)
}

func TestTrialServesCallWithShortDeadline(t *testing.T) {
	isRefused, isSample := newEndpointTrial(1).handleCall(trialCall{isUnary: true})
	require.False(t, isRefused || isSample)
}

func TestUnexpectedConnectionReleasesItsHostsGroup(t *testing.T) {
	table, now := reconnectionTable{groups: map[string]*reconnectionGroup{}}, time.Now()
	host, otherHost := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}
	table.expectConnection(now, host)
	require.Nil(t, table.matchConnection(now, otherHost))
	group := table.matchConnection(now, host)
	require.False(t, group.isAmbiguous.Load())
	require.Nil(t, table.matchConnection(now, host))
	require.True(t, group.isAmbiguous.Load())

	table.expectConnection(now, host)
	require.Nil(t, table.matchConnection(now.Add(2*reconnectTimeout), host))
}

func TestOverloadIsRetriableWhileClientMayLeave(t *testing.T) {
	errShed := status.Error(codes.Unavailable, "shed")
	server := newTestServer(t)
	var epoch atomic.Uint64
	server.config.Shed = ShedConfig{GetEpoch: epoch.Load, ClientKey: "retries", Error: errShed}
	server.methods[unaryMethod].isShed = true
	server.handleUnary = func(context.Context, mem.BufferSlice) (any, error) {
		epoch.Store(1)
		return nil, errOverloaded
	}
	connection, err := grpc.NewClient(server.getAddress(t), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	sendCall := func(ctx context.Context) error {
		return connection.Invoke(ctx, unaryMethod, wrapBytes(nil), new(mem.BufferSlice), grpc.ForceCodecV2(wire.Codec{}))
	}
	require.ErrorIs(t, sendCall(metadata.AppendToOutgoingContext(t.Context(), "retries", "true")), errShed)
	require.ErrorIs(t, sendCall(t.Context()), errOverloaded)
}

func TestLateRetryRevokesItsDeparture(t *testing.T) {
	trial := newEndpointTrial(1)
	for request := range uint64(minDepartureCount) {
		sendAttempts(trial, request, 1)
		if sample := trial.findSample(uint32(request)); sample != nil {
			trial.recordDeparture(sample)
		}
		sendAttempts(trial, request, maxRefusalCount)
	}
	require.Equal(t, lacksOtherEndpoints, trial.result)
}

func TestOnlyCallFromBeforeSheddingIsMovable(t *testing.T) {
	server := newTestServer(t)
	var epoch atomic.Uint64
	server.config.Shed = ShedConfig{GetEpoch: epoch.Load, ClientKey: "retries", Error: status.Error(codes.Unavailable, "shed")}
	server.methods[unaryMethod].isShed = true
	var isMovable atomic.Bool
	server.handleUnary = func(ctx context.Context, _ mem.BufferSlice) (any, error) {
		epoch.Store(1)
		isMovable.Store(memberstatus.MustMove(ctx) && memberstatus.MustMove(GetStream(ctx)))
		return wrapBytes(nil), nil
	}
	connection, err := grpc.NewClient(server.getAddress(t), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	sendUntilServed := func(ctx context.Context) (wasMovable bool) {
		for connection.Invoke(ctx, unaryMethod, wrapBytes(nil), new(mem.BufferSlice), grpc.ForceCodecV2(wire.Codec{})) != nil {
			require.NoError(t, ctx.Err())
		}
		return isMovable.Load()
	}
	retrying := metadata.AppendToOutgoingContext(t.Context(), "retries", "true")
	require.True(t, sendUntilServed(retrying))
	require.False(t, sendUntilServed(retrying), "its retries have returned")
	require.False(t, sendUntilServed(t.Context()))
}

func TestCohortDepartsOnlyAfterItsPingsAndLaterCalls(t *testing.T) {
	for returnCount, expected := range map[int]bool{cohortCallCount / 4: true, cohortCallCount / 2: false} {
		cohort := newEndpointTrial(1).cohort
		addCalls := func(firstHash, count int, isNew bool) (pingCount int) {
			for hash := firstHash; hash < firstHash+count; hash++ {
				require.False(t, cohort.hasDeparted())
				if cohort.addCall(requestKey{hash: uint64(hash)}, isNew) {
					pingCount++
				}
			}
			return pingCount
		}
		require.Equal(t, 1, addCalls(0, 3*cohortCallCount, true))
		cohort.pingCount = cohortPingCount
		addCalls(cohortCallCount, 2*cohortCallCount, false)
		addCalls(0, returnCount, false)
		addCalls(1000, cohortCallCount, true)
		require.Equal(t, expected, cohort.hasDeparted())
	}
}
