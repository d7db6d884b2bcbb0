package api

import (
	"cmp"
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/api/limit"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// leaseEntryOverheadBytes approximates the memory of a listed key or lease, apart from its encoding.
const leaseEntryOverheadBytes = 64

// registerService registers the service, with handlers that can return a response together with its memory reservation.
func (s *leaseServer) registerService(server grpc.ServiceRegistrar) {
	description := pb.Lease_ServiceDesc
	replaceHandler(&description, pb.Lease_LeaseTimeToLive_FullMethodName, s.handleTimeToLive)
	replaceHandler(&description, pb.Lease_LeaseLeases_FullMethodName, s.handleLeases)
	server.RegisterService(&description, s)
}

func (s *leaseServer) handleTimeToLive(ctx context.Context, request *pb.LeaseTimeToLiveRequest) (any, error) {
	return s.serveRead(ctx, func(budget *limit.Reservation) (any, error) {
		store := s.Backend.GetStore()
		if !request.Keys {
			return store.GetLease(request), nil
		}
		var lease *pb.LeaseTimeToLiveResponse
		_, err := buildLeaseResponse(budget, store.CountLeaseKeys(kv.LeaseID(request.ID)), func() proto.Message {
			lease = store.GetLease(request)
			return lease
		})
		return lease, cmp.Or(err, s.checkKeys(ctx, lease)) // Keys can have been attached since the first check.
	})
}

func (s *leaseServer) handleLeases(ctx context.Context, request *pb.LeaseLeasesRequest) (any, error) {
	return s.serveRead(ctx, func(budget *limit.Reservation) (any, error) {
		if err := s.checkKeys(ctx, request); err != nil { // The barrier can have added leases.
			return nil, err
		}
		store := s.Backend.GetStore()
		return buildLeaseResponse(budget, store.CountLeases(), func() proto.Message {
			response := &pb.LeaseLeasesResponse{Header: s.newHeader()}
			for _, id := range store.ListLeases() {
				response.Leases = append(response.Leases, &pb.LeaseStatus{ID: int64(id)})
			}
			return response
		})
	})
}

// buildLeaseResponse charges budget for build, which sorts and returns entryCount keys or leases.
func buildLeaseResponse(budget *limit.Reservation, entryCount int, build func() proto.Message) (any, error) {
	err := budget.AddWork(entryCount * storage.VersionWork)
	if err != nil {
		return nil, err
	}
	response := build()
	if !budget.Reserve(entryCount*leaseEntryOverheadBytes + 2*proto.Size(response)) { // Decoded and encoded.
		return nil, mvcc.ErrBudgetExceeded
	}
	return response, nil
}
