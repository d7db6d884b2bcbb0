package api

import (
	"bytes"
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/api/gateway"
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

func (s *electionServer) Leader(ctx context.Context, request *lockpb.LeaderRequest) (*lockpb.LeaderResponse, error) {
	leader, err := s.readLeader(gateway.NewLoopbackContext(ctx), request.Name)
	if err == nil && leader.Kv == nil {
		return nil, errNobodyElected
	}
	return leader, convertLockError(err)
}

// readLeader returns a response without Kv if there is no candidate.
func (s *electionServer) readLeader(ctx context.Context, name []byte) (*lockpb.LeaderResponse, error) {
	response, err := s.keys.Range(ctx, newContenderRange(name, pb.RangeRequest_ASCEND))
	leader := &lockpb.LeaderResponse{Header: response.GetHeader()}
	if len(response.GetKvs()) > 0 {
		leader.Kv = response.Kvs[0]
	}
	return leader, err
}

func (s *electionServer) Observe(request *lockpb.LeaderRequest, stream lockpb.Election_ObserveServer) (err error) {
	ctx := gateway.NewLoopbackContext(stream.Context())
	var sent *mvccpb.KeyValue
	sendIfNew := func(leader *lockpb.LeaderResponse) error {
		if leader.Kv == nil || proto.Equal(leader.Kv, sent) {
			return nil
		}
		sent = leader.Kv
		return stream.Send(leader)
	}
	for err == nil {
		err = s.observeLeader(ctx, request.Name, sendIfNew)
	}
	return convertLockError(err)
}

// observeLeader passes the values of the current leader, or else of the next one, to send until its key is deleted.
func (s *electionServer) observeLeader(
	ctx context.Context, name []byte, send func(*lockpb.LeaderResponse) error,
) error {
	leader, err := s.readLeader(ctx, name)
	if err == nil {
		err = send(leader)
	}
	if err != nil {
		return err
	}
	leaderKey, contenders := leader.Kv.GetKey(), newContenderRange(name, pb.RangeRequest_NONE)
	request := &pb.WatchCreateRequest{
		Key: contenders.Key, RangeEnd: contenders.RangeEnd, StartRevision: leader.Header.Revision + 1,
	}
	return s.watchEvents(ctx, request, func(header *pb.ResponseHeader, event *mvccpb.Event) error {
		if leaderKey == nil {
			leaderKey = event.Kv.Key
		}
		switch {
		case !bytes.Equal(event.Kv.Key, leaderKey):
			return nil
		case event.Type == mvccpb.Event_DELETE:
			return errStopWatch
		}
		header.Revision = event.Kv.ModRevision
		return send(&lockpb.LeaderResponse{Header: header, Kv: event.Kv})
	})
}
