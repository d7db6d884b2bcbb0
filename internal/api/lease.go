package api

import (
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// maxConcurrentRenewals bounds the renewals of one stream that are in the log at once. A client renews at most that
// many leases per write latency, which reaches a second in an overload.
const maxConcurrentRenewals = 4096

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

// renewal is the outcome of one request of a LeaseKeepAlive stream.
type renewal struct {
	response *pb.LeaseKeepAliveResponse
	err      error
}

// LeaseKeepAlive renews concurrently and responds in request order.
func (s *leaseServer) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	pending := make(chan chan renewal, maxConcurrentRenewals)
	var receiver errgroup.Group
	receiver.Go(func() error {
		defer close(pending)
		return s.receiveRenewals(stream, pending)
	})
	for done := range pending {
		result := <-done
		if result.err != nil {
			return result.err
		}
		s.fillHeader(result.response.Header)
		if err := stream.Send(result.response); err != nil {
			return err
		}
	}
	return receiver.Wait()
}

// receiveRenewals starts a renewal for each request, until the client's half-close or the end of the stream.
func (s *leaseServer) receiveRenewals(stream pb.Lease_LeaseKeepAliveServer, pending chan<- chan renewal) error {
	ctx := stream.Context()
	for {
		request, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		done := make(chan renewal, 1)
		select {
		case pending <- done:
		case <-ctx.Done():
			return ctx.Err()
		}
		s.Member.QueueProposal(ctx, mvcc.EncodeLeaseRenew(request), func(result mvcc.Result, err error) {
			unpacked, err := unpackResult(result, err)
			response, _ := unpacked.(*pb.LeaseKeepAliveResponse)
			done <- renewal{response, err}
		})
		s.Member.FlushProposals()
	}
}
