package api

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/api/gateway"
	"github.com/voskar-cloud/revstore/internal/api/limit"
	"github.com/voskar-cloud/revstore/internal/api/lockpb"
)

// These errors have etcd's code and text.
var (
	errMissingLeaderKey = grpcstatus.Error(codes.Unknown, `"leader" field must be provided`)
	errNotElected       = grpcstatus.Error(codes.Unknown, "election: not leader")
	errNobodyElected    = grpcstatus.Error(codes.Unknown, "election: no leader")
)

// electionServer implements lockpb.ElectionServer. The leader is the holder of the lock with the election's name.
type electionServer struct {
	lockpb.UnimplementedElectionServer
	*lockServer
}

func (s *electionServer) Campaign(
	ctx context.Context, request *lockpb.CampaignRequest,
) (*lockpb.CampaignResponse, error) {
	ctx, response := gateway.NewLoopbackContext(ctx), &lockpb.CampaignResponse{}
	err := s.runWithLease(ctx, request.Lease, func(leaseID int64) error {
		candidate, header, err := s.addContender(ctx, request.Name, leaseID, request.Value)
		response.Header, response.Leader = header, candidate.LeaderKey
		if err == nil && !bytes.Equal(candidate.value, request.Value) {
			_, err = s.replaceValue(ctx, candidate.LeaderKey, request.Value)
		}
		if err == nil {
			_, err = s.waitUntilFirst(ctx, candidate.LeaderKey)
		}
		return err
	})
	return response, convertLockError(err)
}

func (s *electionServer) Proclaim(
	ctx context.Context, request *lockpb.ProclaimRequest,
) (*lockpb.ProclaimResponse, error) {
	if request.Leader == nil {
		return nil, errMissingLeaderKey
	}
	header, err := s.replaceValue(gateway.NewLoopbackContext(ctx), request.Leader, request.Value)
	return &lockpb.ProclaimResponse{Header: header}, convertLockError(err)
}

func (s *electionServer) replaceValue(
	ctx context.Context, own *lockpb.LeaderKey, value []byte,
) (*pb.ResponseHeader, error) {
	put := newPutOp(own, value)
	put.GetRequestPut().IgnoreLease = own.Lease == 0 // A key without a lease would outlive its client.
	response, err := s.keys.Txn(ctx, newGuardedTxn(own, put))
	if err == nil && !response.Succeeded {
		return nil, errNotElected
	}
	return response.GetHeader(), err
}

func (s *electionServer) Resign(ctx context.Context, request *lockpb.ResignRequest) (*lockpb.ResignResponse, error) {
	if request.Leader == nil {
		return nil, errMissingLeaderKey
	}
	deletion := newGuardedTxn(request.Leader, newDeleteOp(request.Leader.Key))
	response, err := s.keys.Txn(gateway.NewLoopbackContext(ctx), deletion)
	return &lockpb.ResignResponse{Header: response.GetHeader()}, convertLockError(err)
}

// registerService registers the service, with a handler of Leader that can return its response with a memory reservation.
func (s *electionServer) registerService(server grpc.ServiceRegistrar) {
	description := lockpb.Election_ServiceDesc
	replaceHandler(&description, lockpb.Election_Leader_FullMethodName, s.handleLeader)
	server.RegisterService(&description, s)
}

func (s *electionServer) handleLeader(ctx context.Context, request *lockpb.LeaderRequest) (any, error) {
	budget := s.server.newReservation(ctx)
	defer budget.ReleaseMemory()
	leader, err := s.readLeader(gateway.NewLoopbackContext(ctx), request.Name, budget)
	switch {
	case err != nil:
		return nil, convertLockError(err)
	case leader.Kv == nil:
		return nil, errNobodyElected
	}
	return s.server.encodeIfReserved(leader, budget)
}

// readLeader returns a response without Kv if there is no candidate. It leaves the memory of that response in budget.
func (s *electionServer) readLeader(ctx context.Context, name []byte, budget *limit.Reservation) (*lockpb.LeaderResponse, error) {
	leader := &lockpb.LeaderResponse{}
	return leader, s.server.callWithMemory(ctx, budget, func(ctx context.Context) error {
		response, err := s.keys.Range(ctx, newContenderRange(name, pb.RangeRequest_ASCEND))
		if leader.Header = response.GetHeader(); len(response.GetKvs()) > 0 {
			leader.Kv = response.Kvs[0]
		}
		return err
	})
}

// keyDigest stands for a key, which can be as large as a value, while an observer waits. The zero value stands for none.
type keyDigest [sha256.Size]byte

func (s *electionServer) Observe(request *lockpb.LeaderRequest, stream lockpb.Election_ObserveServer) (err error) {
	ctx := gateway.NewLoopbackContext(stream.Context())
	var sentKey keyDigest
	var sentRevision int64
	sendIfNew := func(leader *lockpb.LeaderResponse, key keyDigest) error {
		if key == sentKey && leader.Kv.ModRevision == sentRevision {
			return nil
		}
		sentKey, sentRevision = key, leader.Kv.ModRevision
		return stream.Send(leader)
	}
	for err == nil {
		err = s.observeLeader(ctx, request.Name, sendIfNew)
	}
	return convertLockError(err)
}

// observeLeader passes the values of the current leader, or else of the next one, to send until its key is deleted.
func (s *electionServer) observeLeader(
	ctx context.Context, name []byte, send func(*lockpb.LeaderResponse, keyDigest) error,
) error {
	budget := s.server.newReservation(ctx)
	leader, err := s.readLeader(ctx, name, budget)
	var leaderKey keyDigest
	if err == nil && leader.Kv != nil {
		leaderKey = sha256.Sum256(leader.Kv.Key)
		err = sendWithMemory(ctx, budget, func() error { return send(leader, leaderKey) })
	}
	if budget.ReleaseMemory(); err != nil {
		return err
	}
	contenders := newContenderRange(name, pb.RangeRequest_NONE)
	request := &pb.WatchCreateRequest{
		Key: contenders.Key, RangeEnd: contenders.RangeEnd, StartRevision: leader.Header.Revision + 1,
	}
	return s.watchEvents(ctx, request, func(header *pb.ResponseHeader, event *mvccpb.Event) error {
		key := keyDigest(sha256.Sum256(event.Kv.Key))
		leaderKey = cmp.Or(leaderKey, key)
		switch {
		case key != leaderKey:
			return nil
		case event.Type == mvccpb.Event_DELETE:
			return errStopWatch
		}
		header.Revision = event.Kv.ModRevision
		return send(&lockpb.LeaderResponse{Header: header, Kv: event.Kv}, key)
	})
}
