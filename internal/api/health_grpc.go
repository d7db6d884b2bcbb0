package api

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	grpcstatus "google.golang.org/grpc/status"
)

// healthServer implements grpc.health.v1. As in etcd, its only service has the empty name, and stands for the server.
type healthServer struct {
	healthpb.UnimplementedHealthServer
	*service
}

func (s *healthServer) getHealth(serviceName string) *healthpb.HealthCheckResponse {
	switch {
	case serviceName != "":
		return &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_SERVICE_UNKNOWN}
	case s.Backend.GetStatus().IsServing:
		return &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_SERVING}
	default:
		return &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_NOT_SERVING}
	}
}

func (s *healthServer) Check(
	_ context.Context, request *healthpb.HealthCheckRequest,
) (*healthpb.HealthCheckResponse, error) {
	if request.Service != "" {
		return nil, grpcstatus.Error(codes.NotFound, "unknown service")
	}
	return s.getHealth(""), nil
}

func (s *healthServer) List(context.Context, *healthpb.HealthListRequest) (*healthpb.HealthListResponse, error) {
	return &healthpb.HealthListResponse{Statuses: map[string]*healthpb.HealthCheckResponse{"": s.getHealth("")}}, nil
}

func (s *healthServer) Watch(request *healthpb.HealthCheckRequest, stream healthpb.Health_WatchServer) error {
	for sentStatus := healthpb.HealthCheckResponse_UNKNOWN; ; {
		if response := s.getHealth(request.Service); response.Status != sentStatus {
			if err := stream.Send(response); err != nil {
				return err
			}
			sentStatus = response.Status
		}
		select {
		case <-stream.Context().Done():
			return stream.Context().Err()
		case <-time.After(streamCheckInterval):
		}
	}
}
