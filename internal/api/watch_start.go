package api

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/watch"
)

// addStartBarrier returns receiveRequest with a read barrier before each create request that needsStartBarrier.
func (s *watchServer) addStartBarrier(
	ctx context.Context, receiveRequest func() (*pb.WatchRequest, error),
) func() (*pb.WatchRequest, error) {
	return func() (*pb.WatchRequest, error) {
		request, err := receiveRequest()
		if err != nil || !s.needsStartBarrier(request.GetCreateRequest()) {
			return request, err
		}
		if err := s.waitForStartBarrier(ctx, request.GetCreateRequest()); err != nil {
			// With this code, clientv3 resumes its watchers.
			return nil, grpcstatus.Error(codes.Unavailable, grpcstatus.Convert(err).Message())
		}
		return request, nil
	}
}

// waitForStartBarrier needs no quorum on a proxy whose upstream server has applied the revisions that the proxy has returned.
func (s *watchServer) waitForStartBarrier(ctx context.Context, request *pb.WatchCreateRequest) error {
	proxy := s.config.Proxy
	if proxy == nil || request.StartRevision != 0 {
		return s.config.Backend.WaitForReadIndex(ctx)
	}
	returnedRevision := s.config.ReturnedRevisions.GetRevision()
	release, err := proxy.Synchronize(ctx, nil)
	if err != nil {
		return err
	}
	release()
	if int64(s.config.Backend.GetStore().GetRevision()) >= returnedRevision {
		return nil
	}
	return proxy.WaitForBarrier(ctx)
}

// needsStartBarrier is true for a start revision that seems to be from a replaced cluster, and can be one that this server
// has not reached. It is also true for a watcher from now on, which must not receive a write that this server has
// forwarded and acknowledged. request can be nil.
func (s *watchServer) needsStartBarrier(request *pb.WatchCreateRequest) bool {
	revision := s.config.Backend.GetStore().GetRevision()
	if request != nil && request.StartRevision == 0 {
		return int64(revision) < s.config.ReturnedRevisions.GetRevision()
	}
	return watch.IsFromReplacedCluster(kv.Revision(request.GetStartRevision()), revision)
}
