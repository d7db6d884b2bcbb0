package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/api"
)

func TestHealthServiceFollowsServingState(t *testing.T) {
	const serving, notServing = healthpb.HealthCheckResponse_SERVING, healthpb.HealthCheckResponse_NOT_SERVING
	s := startTestServer(t, api.Config{})
	s.setServing(false)
	health := healthpb.NewHealthClient(s.connection)
	stream, err := health.Watch(s.ctx, &healthpb.HealthCheckRequest{})
	require.NoError(t, err)
	for _, expected := range []healthpb.HealthCheckResponse_ServingStatus{notServing, serving, notServing, serving} {
		s.setServing(expected == serving)
		response, err := stream.Recv()
		require.NoError(t, err)
		require.Equal(t, expected, response.Status)
		list, err := health.List(s.ctx, &healthpb.HealthListRequest{})
		require.NoError(t, err)
		require.Equal(t, expected, list.Statuses[""].Status)
	}
}

func TestHealthServiceReportsUnknownService(t *testing.T) {
	s := startTestServer(t, api.Config{})
	health, request := healthpb.NewHealthClient(s.connection), &healthpb.HealthCheckRequest{Service: "other"}
	_, err := health.Check(s.ctx, request)
	require.Equal(t, codes.NotFound, grpcstatus.Code(err))
	stream, err := health.Watch(s.ctx, request)
	require.NoError(t, err)
	response, err := stream.Recv()
	require.NoError(t, err)
	require.Equal(t, healthpb.HealthCheckResponse_SERVICE_UNKNOWN, response.Status)
}
