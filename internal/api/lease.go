package api

import (
	"context"
	"math"
	"math/rand/v2"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// leaseServer implements pb.LeaseServer.
type leaseServer struct {
	pb.UnimplementedLeaseServer
	*service
}

func (s *leaseServer) LeaseGrant(ctx context.Context, request *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	if request.ID == 0 {
		request.ID = 1 + rand.Int64N(math.MaxInt64)
	}
	return executeCommand[pb.LeaseGrantResponse](ctx, s.service, mvcc.EncodeLeaseGrant(request))
}

func (s *leaseServer) LeaseRevoke(ctx context.Context, request *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
	return executeCommand[pb.LeaseRevokeResponse](ctx, s.service, mvcc.EncodeLeaseRevoke(request))
}
