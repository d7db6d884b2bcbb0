package api

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/api/limit"
	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/deadline"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/status"
)

const (
	// admissionTimeout is how long a request that requires a leader waits for one.
	admissionTimeout      = 100 * time.Millisecond
	admissionPollInterval = 5 * time.Millisecond
	streamCheckInterval   = 250 * time.Millisecond
)

var errNotServing = grpcstatus.Error(codes.Unavailable, "revstore: member is catching up with the cluster")

// interceptor is the pipeline of every call: admit, identify, authorize and route, as methodPolicies directs. It then
// sets response headers, maps errors and records metrics. A member that forwards a call leaves its authorization to the
// receiver.
type interceptor struct {
	*service
	calls              *limit.CallLimiter
	metrics            *requestMetrics
	stopping           <-chan struct{}
	forwardedCallCount atomic.Int64
	// slowCallUnixSeconds is the time of the last slow call.
	slowCallUnixSeconds atomic.Int64
}

// interceptHeaders runs on a connection's reader, so a call that it refuses costs no goroutine and no decoding.
func (i *interceptor) interceptHeaders(method string, client *admission.Client, fields []hpack.HeaderField) error {
	if method == pb.Lease_LeaseKeepAlive_FullMethodName && i.shouldRefuseRenewals(fields) {
		return grpcserver.ErrRefusedStream
	}
	if i.calls.AdmitHeaders(methodPolicies[method].isWrite, client) {
		return nil
	}
	return rpctypes.ErrGRPCRequestTooManyRequests
}

func (i *interceptor) interceptUnary(
	ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler,
) (response any, err error) {
	start := time.Now()
	ctx = i.startDeadline(ctx, info.FullMethod, start)
	err = i.admitCall(ctx, info.FullMethod)
	isForwarded := false
	if err == nil && i.shouldForwardWhileBehind(request) {
		response, isForwarded, err = i.tryForwardWhileBehind(deadline.StartCall(ctx, start), info.FullMethod, request)
	}
	if err == nil && !isForwarded {
		response, err = i.authorizeUnary(ctx, info.FullMethod, request, i.chargeResponse(info.FullMethod, handler))
	}
	if !isForwarded && i.isForwardable(ctx, info.FullMethod, err) {
		response, err = i.forwardRefusedUnary(deadline.StartCall(ctx, start), info.FullMethod, request, err)
	}
	return i.finishUnary(info.FullMethod, start, response, err)
}

// startDeadline leaves a member's calls to the timeout of consensus, unless they have waited on a relay.
func (s *service) startDeadline(ctx context.Context, method string, receiveTime time.Time) context.Context {
	if (s.Proxy != nil || rpcmeta.HasKey(ctx, rpcmeta.ElapsedKey)) && !methodPolicies[method].mayBlock {
		return deadline.StartCall(ctx, receiveTime)
	}
	return ctx
}

// finishUnary records the result of a call, and returns it as the client must receive it.
func (i *interceptor) finishUnary(method string, startTime time.Time, response any, err error) (any, error) {
	message, hasHeader := response.(interface{ GetHeader() *pb.ResponseHeader })
	if err != nil {
		response, err = nil, i.convertError(method, err)
	} else if hasHeader {
		i.fillHeader(message.GetHeader())
	}
	duration := time.Since(startTime)
	i.metrics.recordCall(method, err, duration)
	if i.SlowCallDuration > 0 && duration > i.SlowCallDuration && !methodPolicies[method].mayBlock {
		i.logSlowCall(method, duration)
	}
	return response, err
}

// logSlowCall logs only the first call of each second.
func (i *interceptor) logSlowCall(method string, duration time.Duration) {
	unixSeconds := time.Now().Unix()
	if i.slowCallUnixSeconds.Swap(unixSeconds) != unixSeconds {
		i.Logger.Warn("slow request", "method", method, "duration", duration)
	}
}

func (i *interceptor) interceptStream(
	server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler,
) error {
	i.metrics.recordStreamStart(info.FullMethod)
	guarded := i.newAuthorizedStream(stream, info.FullMethod)
	if info.FullMethod == pb.KV_RangeStream_FullMethodName {
		guarded.ctx = i.startDeadline(guarded.ctx, info.FullMethod, time.Now())
	}
	err := i.admitCall(stream.Context(), info.FullMethod)
	if i.Proxy != nil && info.FullMethod == deltapb.Delta_Subscribe_FullMethodName && errors.Is(err, errNotServing) {
		stream.SetTrailer(metadata.Pairs(rpcmeta.AwaitedProxiesKey, i.Backend.GetStatus().ProxyPath))
	}
	if err == nil {
		err = i.confirmDenial(stream.Context(), info.FullMethod, nil, guarded.guard.checkStream)
	}
	if err == nil && !guarded.startAccess.IsEnabled() {
		err = i.checkRecoveryCall(stream.Context(), info.FullMethod, nil)
	}
	if i.needsRenewalHeartbeats(stream.Context(), info.FullMethod, err) {
		done := make(chan error, 1)
		go func() { done <- i.serveRenewalHeartbeats(stream) }()
		err = i.waitForStream(done, func(time.Time) error { return nil })
	} else if err == nil {
		stream = guarded
		if methodPolicies[info.FullMethod].isWatch {
			handover := newWatchHandover(stream)
			defer handover.requestHandover()
			stream = handover
		}
		// The handler may be blocked in a send or a receive, which only the end of the stream interrupts.
		done, isLocal := make(chan error, 1), !i.isServedByEtcd(stream.Context(), info.FullMethod)
		go func() { done <- i.router.routeStream(server, stream, info.FullMethod, handler) }()
		err = i.superviseStream(stream.Context(), info.FullMethod, isLocal, done)
	} else if i.isForwardable(stream.Context(), info.FullMethod, err) {
		err = keepRefusal(err, i.forwardRefusedStream(stream, info))
	}
	if err != nil {
		err = i.convertError(info.FullMethod, err)
	}
	i.metrics.recordCall(info.FullMethod, err, 0)
	// clientv3 repeats a refused watch in the same way as its renewals.
	isRefusedWatch := methodPolicies[info.FullMethod].isWatch &&
		(isRefusal(err) || errors.Is(err, errUnconfirmedDenial) || errors.Is(err, auth.ErrUntrustedProxy))
	if info.FullMethod == pb.Lease_LeaseKeepAlive_FullMethodName || isRefusedWatch {
		moveRenewingClient(grpcserver.GetStream(stream.Context()), err)
	}
	if err != nil && info.FullMethod == pb.KV_RangeStream_FullMethodName {
		return convertRangeStreamError(stream.Context(), err)
	}
	return err
}

func (i *interceptor) admitCall(ctx context.Context, method string) error {
	if i.isRefusedByMigration(ctx, method) {
		return mvcc.ErrMigrating
	}
	if i.Backend.GetStore().GetAccess() == auth.Withheld && methodPolicies[method].access != PublicAccess {
		return auth.ErrUntrustedProxy
	}
	member := i.Backend.GetStatus()
	if member.IsStalled && method == historypb.History_RestoreStream_FullMethodName {
		return status.ErrWriteNotSent // A stream can be forwarded only before its first message is received.
	}
	if member.IsServing && member.LeaderID != 0 {
		return nil
	}
	// An election usually ends within the timeout, and the no-leader error makes kube-apiserver list everything.
	for deadline := time.Now().Add(admissionTimeout); ; time.Sleep(admissionPollInterval) {
		err := i.checkAdmission(ctx, method)
		// A member that is catching up refuses at once, because the client retries on another.
		if !errors.Is(err, rpctypes.ErrGRPCNoLeader) || time.Now().After(deadline) {
			return err
		}
	}
}

func (i *interceptor) checkAdmission(ctx context.Context, method string) error {
	member := i.Backend.GetStatus()
	if member.IsServing || !methodPolicies[method].onLag.needsService(ctx) {
		// A login has the metadata of the stream that follows it, and that goes to the client's next endpoint.
		needsLeader := rpcmeta.RequiresLeader(ctx) && method != pb.Auth_Authenticate_FullMethodName
		if member.LeaderID == 0 && needsLeader && !i.canRenewOnOtherServer(ctx, method) {
			return rpctypes.ErrGRPCNoLeader
		}
		return nil
	}
	if methodPolicies[method].isWrite || method == deltapb.Delta_ExecuteTxns_FullMethodName {
		return status.ErrWriteNotSent
	}
	return errNotServing
}

// superviseStream returns the handler's result, or earlier the reason why this member cannot serve the stream.
// isLocal is false for a stream that is forwarded to etcd.
func (i *interceptor) superviseStream(ctx context.Context, method string, isLocal bool, done <-chan error) error {
	if methodPolicies[method].lifetime == endsByItself {
		return <-done
	}
	needsLeader, lastLeaderTime := rpcmeta.RequiresLeader(ctx), time.Now()
	return i.waitForStream(done, func(now time.Time) error {
		member := i.Backend.GetStatus()
		// A member that is catching up has outdated permissions, and has no guard for the streams that it forwards.
		if guard, isGuarded := ctx.Value(accessGuardKey{}).(*accessGuard); isGuarded && member.IsServing {
			if err := guard.pollAccess(); err != nil {
				return err
			}
		}
		switch {
		case methodPolicies[method].lifetime == endsAtShutdown:
		case !member.IsServing && methodPolicies[method].onLag.needsService(ctx) &&
			(method != pb.Lease_LeaseKeepAlive_FullMethodName || !i.canRelayRenewals(ctx)):
			return errNotServing
		case grpcserver.GetStream(ctx).MustMove():
			return errMemberSlow
		case i.isRefusedByMigration(ctx, method), isLocal && i.isServedByEtcd(ctx, method):
			return mvcc.ErrMigrating
		case member.LeaderID != 0, needsLeader && i.canRenewOnOtherServer(ctx, method):
			lastLeaderTime = now
		case needsLeader && now.Sub(lastLeaderTime) >= i.NoLeaderTimeout:
			return rpctypes.ErrGRPCNoLeader
		}
		return nil
	})
}

// waitForStream returns the result from done, or earlier the first error of checkMember or that of a shutdown.
func (i *interceptor) waitForStream(done <-chan error, checkMember func(now time.Time) error) (err error) {
	ticker := time.NewTicker(streamCheckInterval)
	defer ticker.Stop()
	for err == nil {
		select {
		case err := <-done:
			return err
		case <-i.stopping:
			return rpctypes.ErrGRPCStopped
		case now := <-ticker.C:
			err = checkMember(now)
		}
	}
	return err
}

// needsService reports whether only a serving member may handle the call of ctx.
func (r lagRoute) needsService(ctx context.Context) bool {
	return r != serveOnLag && (r != serveOnRequest || !rpcmeta.IsAllowedWithoutQuorum(ctx))
}

// convertError returns err as a gRPC status. An error that is neither a status nor a context's comes from this
// member's storage, so the client should try another member.
func (i *interceptor) convertError(method string, err error) error {
	if _, isStatus := grpcstatus.FromError(err); isStatus {
		return err
	}
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return grpcstatus.FromContextError(err).Err()
	}
	i.Logger.Error("request failed", "method", method, "error", err)
	return grpcstatus.Error(codes.Unavailable, "revstore: "+err.Error())
}
