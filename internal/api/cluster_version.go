package api

import (
	"context"

	"github.com/voskar-cloud/revstore/api/versionpb"
)

// clusterVersionServer implements the ClusterVersion service.
type clusterVersionServer struct {
	versionpb.UnimplementedClusterVersionServer
	*service
}

func (s *clusterVersionServer) GetState(ctx context.Context, _ *versionpb.GetStateRequest) (*versionpb.State, error) {
	if err := s.Backend.WaitForReadIndex(ctx); err != nil {
		return nil, err
	}
	return s.Member.GetVersionState(), nil
}

func (s *clusterVersionServer) Finalize(ctx context.Context, _ *versionpb.FinalizeRequest) (*versionpb.State, error) {
	// A refusal must not name a member that has been removed, or miss one that has been added.
	if err := s.Backend.WaitForReadIndex(ctx); err != nil {
		return nil, err
	}
	if err := s.runWithTimeout(ctx, s.Member.FinalizeClusterVersion); err != nil {
		return nil, err
	}
	return s.Member.GetVersionState(), nil
}
