package api

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/voskar-cloud/revstore/internal/api/limit"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// leaseEntryOverheadBytes approximates the memory of a listed key or lease, apart from its encoding.
const leaseEntryOverheadBytes = 64

// encodedLeaseBytes is the usual size of a pb.LeaseStatus in its list.
const encodedLeaseBytes = 12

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
		keyCount, keyBytes := store.MeasureLeaseKeys(kv.LeaseID(request.ID))
		if err := reserveLeaseEntries(budget, keyCount, keyBytes); err != nil {
			return nil, err
		}
		lease := store.GetLease(request)
		return lease, s.checkKeys(ctx, lease) // Keys can have been attached since the first check.
	})
}

func (s *leaseServer) handleLeases(ctx context.Context, request *pb.LeaseLeasesRequest) (any, error) {
	return s.serveRead(ctx, func(budget *limit.Reservation) (any, error) {
		if err := s.checkKeys(ctx, request); err != nil { // The barrier can have added leases.
			return nil, err
		}
		store := s.Backend.GetStore()
		leaseCount := store.CountLeases()
		if err := reserveLeaseEntries(budget, leaseCount, leaseCount*encodedLeaseBytes); err != nil {
			return nil, err
		}
		response := &pb.LeaseLeasesResponse{Header: s.newHeader()}
		for _, id := range store.ListLeases() {
			response.Leases = append(response.Leases, &pb.LeaseStatus{ID: int64(id)})
		}
		return response, nil
	})
}

// reserveLeaseEntries charges budget for sorting and returning entryCount keys or leases of sizeBytes together.
func reserveLeaseEntries(budget *limit.Reservation, entryCount, sizeBytes int) error {
	err := budget.AddWork(entryCount * storage.VersionWork)
	if err == nil && !budget.Reserve(entryCount*leaseEntryOverheadBytes+2*sizeBytes) { // Decoded and encoded.
		return mvcc.ErrBudgetExceeded
	}
	return err
}
