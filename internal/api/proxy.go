package api

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/status"
)

// maxRefusalDuration is below the wait of a call for an upstream session, so a write never waits for one twice.
const maxRefusalDuration = time.Second

// backlogCheckInterval separates the calls of Proxy.HasBacklog for a read that waits for its barrier.
const backlogCheckInterval = deltapb.HeartbeatInterval

// A read of minBulkKeyCount copied keys waits for a backlog for up to bulkReadTimeout. Forwarding it would add its bytes to
// the link whose lack of capacity has usually caused that backlog.
const (
	minBulkKeyCount = 256
	bulkReadTimeout = 5 * time.Second
)

var errAttestOnProxy = grpcstatus.Error(codes.FailedPrecondition, "revstore: this endpoint is a proxy; send the attestation to the member itself")

// Proxy completes the Backend of a server that is no member. That Backend's store has only some keys, and its Execute
// receives only what deltapb.Txn allows.
type Proxy interface {
	// HoldsRange reports whether the store can probably read keys at revision, or at the current one if that is zero.
	HoldsRange(keys kv.Range, revision kv.Revision) bool
	// MayBeIntermediate returns deltapb.SubscribeResponse.IsIntermediate for a revision of the hub.
	MayBeIntermediate(revision kv.Revision) bool
	// HasBacklog reports whether this proxy, or one between it and the member, is catching up.
	HasBacklog() bool
	// WaitForBarrier is Backend.WaitForReadIndex without a timeout.
	WaitForBarrier(ctx context.Context) error
	// Synchronize returns once the hub has reached the upstream server's present revision. Until release is called, the
	// caller may create watchers of ranges.
	Synchronize(ctx context.Context, ranges []kv.Range) (release func(), err error)
}

// proxyRouter sends the calls that a proxy cannot answer to its upstream server.
type proxyRouter struct{ *service }

func (s proxyRouter) routeUnary(
	ctx context.Context, method string, request any, handler grpc.UnaryHandler,
) (any, error) {
	switch {
	case methodPolicies[method].onProxy == refuseOnProxy:
		return nil, errAttestOnProxy
	case methodPolicies[method].onProxy == handleLocally,
		methodPolicies[method].onProxy == handleIfPossible && s.canHandleRequest(request):
		startTime := time.Now()
		response, err := handler(ctx, request)
		// A member with a full disk refuses the commands of ExecuteTxns, but forwards a unary call to another member.
		isRefused := errors.Is(err, status.ErrWriteNotSent) && time.Since(startTime) < maxRefusalDuration
		// A member that has denied a transaction of ExecuteTxns has not waited for current permissions.
		isRefused = isRefused || auth.IsDenial(err)
		// The second error rejects a delta against a wrong base. Nothing was written.
		if !isRefused && !errors.Is(err, status.ErrNotHeld) && !errors.Is(err, rpctypes.ErrGRPCCorrupt) {
			return response, err
		}
	}
	response, err := s.forwardInOrder(ctx, method, request)
	if method == pb.Auth_Authenticate_FullMethodName && err == nil {
		// The token is new, whatever issue time the member's clock has given it, so this counts as a use.
		login := &pb.AuthenticateResponse{}
		_ = proto.Unmarshal(response.(mem.BufferSlice).Materialize(), login) // The client reports the error.
		s.tokens.recordNewToken(s.Backend.GetStore().GetAccess(), login.Token)
	}
	return response, err
}

// cancelOnBacklog returns a context that ends with status.ErrNotHeld once the proxy has a backlog. The barrier of a read
// completes only after that backlog, whereas a forwarded read does not wait for it.
func (s *service) cancelOnBacklog(parent context.Context, request *pb.RangeRequest) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(parent)
	startTime := time.Now()
	var checkBacklog func()
	checkBacklog = func() {
		if s.Proxy.HasBacklog() && (time.Since(startTime) >= bulkReadTimeout || !s.isBulkRead(request)) {
			cancel(status.ErrNotHeld)
		} else if ctx.Err() == nil {
			time.AfterFunc(backlogCheckInterval, checkBacklog)
		}
	}
	firstCheck := time.AfterFunc(backlogCheckInterval, checkBacklog)
	return ctx, func() {
		firstCheck.Stop()
		cancel(nil)
	}
}

func (s *service) canHandleRequest(request any) bool {
	var isBatched bool
	switch request := request.(type) {
	case *pb.RangeRequest:
		// Without a barrier, the local store could miss a write that this proxy has just acknowledged.
		return !request.Serializable &&
			(s.Proxy.HoldsRange(kv.ParseRange(request.Key, request.RangeEnd), kv.Revision(request.Revision)) || s.isBulkRead(request))
	case *pb.PutRequest:
		isBatched = !request.IgnoreValue
	case *pb.DeleteRangeRequest:
		isBatched = len(request.RangeEnd) == 0
	case *pb.TxnRequest:
		isBatched = isSingleKeyWrite(request) && len(listPastRanges(request)) == 0
	}
	return isBatched && proto.Size(request.(proto.Message)) <= maxBatchedRequestBytes
}

// isBulkRead reports whether a copy has the keys and the revision of request, and its response has about minBulkKeyCount or more.
func (s *service) isBulkRead(request *pb.RangeRequest) bool {
	if len(request.RangeEnd) == 0 || request.CountOnly || request.Limit > 0 && request.Limit < minBulkKeyCount {
		return false
	}
	store := s.Backend.GetStore()
	counted, err := store.Range(&pb.RangeRequest{Key: request.Key, RangeEnd: request.RangeEnd, CountOnly: true})
	if err == nil && request.Revision > 0 {
		_, err = store.Range(&pb.RangeRequest{Key: request.Key, Revision: min(request.Revision, counted.Header.Revision), KeysOnly: true})
	}
	return err == nil && counted.Count >= minBulkKeyCount
}

// maxBatchedRequestBytes keeps a batch of ExecuteTxns below the receive limit of every server.
const maxBatchedRequestBytes = receiveMarginBytes / 4

// routeStream lets RangeStream decide by itself, when it has its request.
func (s proxyRouter) routeStream(
	server any, stream grpc.ServerStream, method string, handler grpc.StreamHandler,
) error {
	if methodPolicies[method].onProxy != handleLocally {
		return s.forwardStream(method, stream)
	}
	return handler(server, stream)
}
