package api

import (
	"context"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/semaphore"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/api/gateway"
	"github.com/voskar-cloud/revstore/internal/api/limit"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/status"
)

// service holds what the handlers of all services share.
type service struct {
	Config
	router       router
	limiter      *limit.Limiter
	gatewayCalls gateway.Calls
	// readAheadSlots bound the chunks that all range streams have read ahead.
	readAheadSlots *semaphore.Weighted
	// mergedRequests admits one call of serveMergedRequest at a time, because each holds its whole request in memory.
	mergedRequests  *admission.FairSemaphore
	expensiveWrites *limit.CostLimiter
	txnSlots        *admission.FairSemaphore
	readNotices     readNotices
	// forwardedStreamCount covers the open-ended streams that a member forwards.
	forwardedStreamCount atomic.Int64
	// unansweredRenewalCount covers all LeaseKeepAlive streams.
	unansweredRenewalCount atomic.Int64
	leaderProbe            leaderProbe
	// excessWatchCount counts the attempts to watch beyond unconditionalStreamCount.
	excessWatchCount atomic.Int64
	etcdRevisions    etcdRevisions
	etcdAccess       atomic.Pointer[etcdAccess]
	tokens           tokenCache
}

func newService(config Config) *service {
	s := &service{
		Config: config, limiter: limit.NewLimiter(config.buildLimitConfig()),
		expensiveWrites: limit.NewCostLimiter(config.buildLimitConfig()), mergedRequests: admission.NewFairSemaphore(1),
		readAheadSlots: newReadAheadSlots(config.Memory),
		txnSlots:       newTxnSlots(config.Memory), tokens: tokenCache{ttl: config.TokenTTL},
	}
	s.router = newRouter(s)
	return s
}

// runWithTimeout calls a Backend method that administers members, and reports RequestTimeout as etcd does.
func (s *service) runWithTimeout(ctx context.Context, call func(context.Context) error) error {
	boundedCtx, cancel := context.WithTimeout(ctx, s.RequestTimeout)
	defer cancel()
	err := call(boundedCtx)
	if err != nil && boundedCtx.Err() != nil && ctx.Err() == nil {
		return rpctypes.ErrGRPCTimeout
	}
	return err
}

// prepareRead returns once the local store may answer a read.
func (s *service) prepareRead(ctx context.Context, isSerializable bool) error {
	if isSerializable && int64(s.Backend.GetStore().GetRevision()) >= s.ReturnedRevisions.GetRevision() {
		return nil
	}
	return s.Backend.WaitForReadIndex(status.WithRepeatableRead(ctx))
}

// executeCommand passes command through the log and returns its response.
func (s *service) executeCommand(ctx context.Context, command []byte) (response any, err error) {
	return unpackResult(s.Backend.Execute(ctx, command))
}

func unpackResult(result mvcc.Result, err error) (response any, _ error) {
	if err != nil {
		return nil, err
	}
	return result.Response, result.Err
}

// executeCommand is service.executeCommand for a command of the caller of ctx, whose response has type *Response.
func executeCommand[Response any](ctx context.Context, s *service, command []byte) (*Response, error) {
	command, err := s.addCaller(ctx, command)
	if err != nil {
		return nil, err
	}
	result, err := s.executeCommand(ctx, command)
	response, _ := result.(*Response)
	return response, err
}

// newHeader returns a header with the current revision. The interceptor sets the other fields.
func (s *service) newHeader() *pb.ResponseHeader {
	return &pb.ResponseHeader{Revision: int64(s.Backend.GetStore().GetRevision())}
}

// fillHeader sets the fields that describe this member, if header is not nil.
func (s *service) fillHeader(header *pb.ResponseHeader) *pb.ResponseHeader {
	if header != nil {
		member := s.Backend.GetStatus()
		header.ClusterId, header.MemberId, header.RaftTerm = member.ClusterID, member.MemberID, member.Term
	}
	return header
}
