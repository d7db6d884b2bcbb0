package api

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/watch"
)

// addStartBarrier returns receiveRequest with a read barrier before each start revision that seems to be from a
// replaced cluster. It can also be one of this cluster that this server has not reached.
func (s *watchServer) addStartBarrier(
	ctx context.Context, receiveRequest func() (*pb.WatchRequest, error),
) func() (*pb.WatchRequest, error) {
	return func() (*pb.WatchRequest, error) {
		request, err := receiveRequest()
		startRevision := kv.Revision(request.GetCreateRequest().GetStartRevision())
		if err != nil || !watch.IsFromReplacedCluster(startRevision, s.config.Backend.GetStore().GetRevision()) {
			return request, err
		}
		if err := s.config.Backend.WaitForReadIndex(ctx); err != nil {
			// With this code, clientv3 resumes its watchers.
			return nil, grpcstatus.Error(codes.Unavailable, grpcstatus.Convert(err).Message())
		}
		return request, nil
	}
}
