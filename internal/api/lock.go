package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/api/gateway"
	"github.com/voskar-cloud/revstore/internal/api/limit"
	"github.com/voskar-cloud/revstore/internal/api/lockpb"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

const (
	// defaultLockTTLSeconds is that of the lease for a request that names none.
	defaultLockTTLSeconds = 60
	// watchRetryDelay follows a watch that the server has ended.
	watchRetryDelay = 100 * time.Millisecond
)

var errSessionExpired = grpcstatus.Error(codes.Unknown, "mutex: session is expired")

// lockServer implements lockpb.LockServer with the keys of clientv3's concurrency package, so both exclude each other.
// Each contender has the key NAME/LEASE, and the one with the lowest creation revision holds the lock.
type lockServer struct {
	lockpb.UnimplementedLockServer
	keys     pb.KVClient
	leases   pb.LeaseClient
	loopback gateway.Loopback
	server   *service
}

func newLockServer(server *service, loopback gateway.Loopback) *lockServer {
	return &lockServer{
		keys: pb.NewKVClient(loopback.Connection), leases: pb.NewLeaseClient(loopback.Connection), loopback: loopback, server: server,
	}
}

func (s *lockServer) Lock(ctx context.Context, request *lockpb.LockRequest) (*lockpb.LockResponse, error) {
	ctx, response := gateway.NewLoopbackContext(ctx), &lockpb.LockResponse{}
	err := s.runWithLease(ctx, request.Lease, func(leaseID int64) error {
		contender, _, err := s.addContender(ctx, request.Name, leaseID, nil)
		if err == nil {
			response.Key = contender.Key
			response.Header, err = s.waitUntilFirst(ctx, contender.LeaderKey)
		}
		return err
	})
	return response, convertLockError(err)
}

func (s *lockServer) Unlock(ctx context.Context, request *lockpb.UnlockRequest) (*lockpb.UnlockResponse, error) {
	response, err := s.keys.DeleteRange(gateway.NewLoopbackContext(ctx), &pb.DeleteRangeRequest{Key: request.Key})
	return &lockpb.UnlockResponse{Header: response.GetHeader()}, convertLockError(err)
}

// contender is a client that holds a lock or waits for it, with the value that its key has.
type contender struct {
	*lockpb.LeaderKey
	value []byte
}

// runWithLease calls acquire with leaseID or, if that is zero, with a new lease. It revokes that after a failure,
// because the client does not know it, and a repetition of the call would wait behind its key.
func (s *lockServer) runWithLease(ctx context.Context, leaseID int64, acquire func(leaseID int64) error) error {
	if leaseID != 0 {
		return acquire(leaseID)
	}
	granted, err := s.leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: defaultLockTTLSeconds})
	if err != nil {
		return err
	}
	if err = acquire(granted.ID); err != nil {
		// After a failure, the lease expires.
		_, _ = s.leases.LeaseRevoke(context.WithoutCancel(ctx), &pb.LeaseRevokeRequest{ID: granted.ID})
	}
	return err
}

// addContender creates the key of leaseID with value, unless it exists.
func (s *lockServer) addContender(
	ctx context.Context, name []byte, leaseID int64, value []byte,
) (contender, *pb.ResponseHeader, error) {
	key := fmt.Appendf(nil, "%s/%x", name, leaseID)
	added := contender{LeaderKey: &lockpb.LeaderKey{Name: name, Key: key, Lease: leaseID}, value: value}
	request := newGuardedTxn(added.LeaderKey, newPutOp(added.LeaderKey, value))
	// The second range makes the permission for all contenders a condition of the write.
	permissionProbe := newContenderRange(name, pb.RangeRequest_NONE)
	permissionProbe.CountOnly = true
	request.Failure = []*pb.RequestOp{newRangeOp(&pb.RangeRequest{Key: added.Key}), newRangeOp(permissionProbe)}
	response, err := s.keys.Txn(ctx, request)
	if err != nil {
		return contender{}, nil, err
	}
	added.Rev = response.Header.Revision
	if !response.Succeeded {
		existing := response.Responses[0].GetResponseRange().Kvs[0]
		added.Rev, added.value = existing.CreateRevision, existing.Value
	}
	return added, response.Header, nil
}

// waitUntilFirst returns once own holds the lock. If it fails, it removes a key that still waits, which would otherwise
// block later contenders for as long as its client renews the lease.
func (s *lockServer) waitUntilFirst(ctx context.Context, own *lockpb.LeaderKey) (*pb.ResponseHeader, error) {
	newest := newContenderRange(own.Name, pb.RangeRequest_DESCEND)
	newest.MaxCreateRevision, newest.KeysOnly = own.Rev-1, true
	for {
		response, err := s.keys.Txn(ctx, newGuardedTxn(own, newRangeOp(newest)))
		if err == nil && !response.Succeeded {
			return nil, errSessionExpired
		}
		if err == nil {
			predecessors := response.Responses[0].GetResponseRange().Kvs
			if len(predecessors) == 0 {
				return response.Header, nil
			}
			deletion := &pb.WatchCreateRequest{
				Key: predecessors[0].Key, StartRevision: response.Header.Revision + 1,
				Filters: []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT},
			}
			err = s.watchEvents(ctx, deletion, func(*pb.ResponseHeader, *mvccpb.Event) error { return errStopWatch })
		}
		if err != nil {
			_, _ = s.keys.Txn(context.WithoutCancel(ctx), newWithdrawal(own)) // After a failure, the key ends with its lease.
			return nil, err
		}
	}
}

// newWithdrawal returns a transaction that deletes own.Key only if that has a predecessor. Predecessors only disappear,
// so no call with the same lease, on any server, has then reported that the key holds the lock.
func newWithdrawal(own *lockpb.LeaderKey) *pb.TxnRequest {
	contenders := newContenderRange(own.Name, pb.RangeRequest_NONE)
	isFirst := &pb.Compare{
		Key: contenders.Key, RangeEnd: contenders.RangeEnd, Target: pb.Compare_CREATE, Result: pb.Compare_GREATER,
		TargetUnion: &pb.Compare_CreateRevision{CreateRevision: own.Rev - 1},
	}
	nested := &pb.TxnRequest{Compare: []*pb.Compare{isFirst}, Failure: []*pb.RequestOp{newDeleteOp(own.Key)}}
	return newGuardedTxn(own, &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: nested}})
}

// errStopWatch makes watchEvents return nil.
var errStopWatch = errors.New("the caller needs no further events")

// watchEvents passes events to visit until that fails. It also returns nil if the server ends the watch, since the
// caller's next read either succeeds or reports the cause.
func (s *lockServer) watchEvents(
	ctx context.Context, request *pb.WatchCreateRequest, visit func(*pb.ResponseHeader, *mvccpb.Event) error,
) error {
	budget := s.server.limiter.NewReservation(ctx, nil)
	request.Fragment = true // A revision can have any size.
	var err, visitErr error
	// The server takes a stream that waits for memory for a stalled one, and can end it. The watcher then resumes.
	mayHaveWaited := true
	reserve := func(sizeBytes int) error {
		mayHaveWaited = mayHaveWaited || limit.GatewayCopyCount*sizeBytes > mvcc.UnaccountedBytes
		// Only a single event can exceed the limit, and it then has the whole share.
		return budget.ReserveBytes(min(limit.GatewayCopyCount*sizeBytes, s.server.limiter.GetMaxResponseBytes()))
	}
	handleResponse := func(response *pb.WatchResponse) error {
		visitErr = sendWithMemory(ctx, budget, func() (err error) {
			for index := 0; index < len(response.Events) && err == nil; index++ {
				// The last revision of a fragment can have further events, so visit must tolerate its repetition.
				if request.StartRevision = response.Events[index].Kv.ModRevision; !response.Fragment {
					request.StartRevision++
				}
				err = visit(response.Header, response.Events[index])
			}
			return err
		})
		if response.Canceled {
			return errStopWatch
		}
		return visitErr
	}
	for mayHaveWaited && visitErr == nil && ctx.Err() == nil {
		mayHaveWaited = false
		err = s.loopback.Watch(ctx, request, reserve, handleResponse)
		budget.ReleaseMemory()
	}
	if errors.Is(visitErr, errStopWatch) {
		return nil
	} else if visitErr != nil {
		return visitErr
	}
	if errors.Is(err, rpctypes.ErrGRPCStopped) || errors.Is(err, rpctypes.ErrGRPCNoLeader) {
		return err
	}
	select {
	case <-ctx.Done():
	case <-time.After(watchRetryDelay):
	}
	return ctx.Err()
}

// newContenderRange returns a request for the first contender of name in the given order of creation.
func newContenderRange(name []byte, order pb.RangeRequest_SortOrder) *pb.RangeRequest {
	return &pb.RangeRequest{
		Key: append(bytes.Clone(name), '/'), RangeEnd: append(bytes.Clone(name), '/'+1),
		SortTarget: pb.RangeRequest_CREATE, SortOrder: order, Limit: 1,
	}
}

// newGuardedTxn returns a transaction that executes op if own.Key has the creation revision own.Rev.
func newGuardedTxn(own *lockpb.LeaderKey, op *pb.RequestOp) *pb.TxnRequest {
	guard := &pb.Compare{
		Key: own.Key, Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: own.Rev},
	}
	return &pb.TxnRequest{Compare: []*pb.Compare{guard}, Success: []*pb.RequestOp{op}}
}

func newPutOp(own *lockpb.LeaderKey, value []byte) *pb.RequestOp {
	put := &pb.PutRequest{Key: own.Key, Value: value, Lease: own.Lease}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}}
}

func newDeleteOp(key []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key}}}
}

func newRangeOp(request *pb.RangeRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
}

// convertLockError gives a permanent error the code Unknown, as etcd does with all errors of these services.
func convertLockError(err error) error {
	switch grpcstatus.Code(err) {
	case codes.NotFound, codes.InvalidArgument, codes.PermissionDenied, codes.Unauthenticated:
		return grpcstatus.Error(codes.Unknown, grpcstatus.Convert(err).Message())
	default:
		return err
	}
}
