package api

import (
	"context"
	"fmt"
	"log/slog"
	"path"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/api/migrationpb"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
)

const (
	// These bound the description of a request in an audit line.
	maxAuditedKeyCount     = 10
	maxAuditedRequestBytes = 4 << 10
)

// isExemptFromAudit selects a dry run of a restore and a listing of alarms.
func isExemptFromAudit(request any) bool {
	restore, _ := request.(*historypb.RestoreRequest)
	alarm, isAlarm := request.(*pb.AlarmRequest)
	return restore.GetDryRun() || isAlarm && alarm.Action == pb.AlarmRequest_GET
}

// needsAudit also selects, while authentication is enabled, the reads of history and the deletions of an operator.
func (s *service) needsAudit(ctx context.Context, method string) bool {
	if isAudited := methodPolicies[method].isAudited; isAudited || !s.Backend.GetStore().GetAccess().IsEnabled() {
		return isAudited
	}
	switch method {
	case pb.KV_DeleteRange_FullMethodName:
		return rpcmeta.RequestsAudit(ctx)
	case historypb.History_ListVersions_FullMethodName:
		return true
	case pb.KV_Range_FullMethodName, pb.KV_RangeStream_FullMethodName, pb.KV_Txn_FullMethodName,
		pb.Watch_Watch_FullMethodName:
		return rpcmeta.ReadsHistory(ctx) && !grpcserver.GetStream(ctx).IsFromProxy() // A proxy audits its own clients.
	case deltapb.Delta_ReadEvents_FullMethodName:
		return !grpcserver.GetStream(ctx).IsFromProxy()
	default:
		return false
	}
}

// auditUnary is interceptUnary with an audit line for each administrative call.
func (i *interceptor) auditUnary(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if !i.needsAudit(ctx, info.FullMethod) || isExemptFromAudit(request) {
		return i.interceptUnary(ctx, request, info, handler)
	}
	call := i.newAuditedCall(ctx)
	call.recordRequest(request)
	response, err := i.interceptUnary(call.ctx, request, info, handler)
	call.writeLine(i.Logger, info.FullMethod, err)
	return response, err
}

// auditStream is auditUnary for a stream.
func (i *interceptor) auditStream(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if !i.needsAudit(stream.Context(), info.FullMethod) {
		return i.interceptStream(server, stream, info, handler)
	}
	call := i.newAuditedCall(stream.Context())
	err := i.interceptStream(server, auditedStream{stream, call, info.FullMethod}, info, handler)
	call.writeLine(i.Logger, info.FullMethod, err)
	return err
}

// auditedCall collects one audit line.
type auditedCall struct {
	// ctx has this call's client in its incoming metadata, which a Forwarder passes on.
	ctx                    context.Context
	address, subject, user string
	forwardedFor           []string

	// mutex guards the fields below, because the handler of a stream can outlive the call.
	mutex     sync.Mutex
	request   string
	keyCount  int
	firstKeys [][]byte
}

func (s *service) newAuditedCall(ctx context.Context) *auditedCall {
	client, _ := peer.FromContext(ctx)
	pairs, _ := metadata.FromIncomingContext(ctx)
	call := &auditedCall{
		address: client.Addr.String(), subject: grpcserver.GetCertificateSubject(
			grpcserver.GetStream(ctx).GetTLSState(),
		), forwardedFor: pairs.Get(rpcmeta.ForwardedForKey),
	}
	call.user = s.identifyCaller(grpcserver.GetStream(ctx), true).caller.User
	call.ctx = metadata.NewIncomingContext(
		ctx, metadata.Join(pairs, rpcmeta.DescribeClient(call.address, call.subject)),
	)
	return call
}

// recordRequest omits values and passwords.
func (c *auditedCall) recordRequest(request any) {
	restore, _ := request.(*historypb.RestoreRequest)
	if restore.GetWrites() != nil {
		request = restore.GetWrites()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch request := request.(type) {
	case *historypb.RestoreWrites:
		c.keyCount += len(request.Writes)
		for _, write := range request.Writes[:min(len(request.Writes), maxAuditedKeyCount-len(c.firstKeys))] {
			c.firstKeys = append(c.firstKeys, write.Key)
		}
		if c.request == "" {
			c.request = fmt.Sprint("source_revision:", request.SourceRevision)
		}
	case *migrationpb.Step:
		if request.Source != nil || request.Access != nil || request.Phase == migrationpb.Phase_PHASE_COMPLETED {
			c.request = fmt.Sprint(&migrationpb.Step{Source: request.Source, Epoch: request.Epoch, Revision: request.Revision, Phase: request.Phase})
		}
	case *pb.AuthUserAddRequest:
		c.request = fmt.Sprint(&pb.AuthUserAddRequest{Name: request.Name, Options: request.Options})
	case *pb.AuthUserChangePasswordRequest:
		c.request = fmt.Sprint(&pb.AuthUserChangePasswordRequest{Name: request.Name})
	case *pb.TxnRequest:
		c.request = fmt.Sprint(listPastRanges(request))
	case *pb.WatchRequest:
		if create := request.GetCreateRequest(); create != nil && len(c.request) < maxAuditedRequestBytes {
			c.request += fmt.Sprintf("{%v}", create)
		}
	case proto.Message:
		c.request = fmt.Sprint(request)
	}
}

// writeLine ignores the level of logger.
func (c *auditedCall) writeLine(logger *slog.Logger, method string, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	request := c.request
	if request == "" && method == migrationpb.Migration_ApplyStep_FullMethodName {
		return // The steps that only copy are as frequent as etcd's writes.
	}
	if c.keyCount > 0 {
		request += fmt.Sprintf(" key_count:%d first_keys:%.*q", c.keyCount, maxAuditedRequestBytes, c.firstKeys)
	}
	record := slog.NewRecord(time.Now(), slog.LevelInfo, "audit", 0)
	record.Add("method", path.Base(method), "subject", c.subject, "address", c.address)
	if c.user != "" {
		record.Add("user", c.user)
	}
	if reason := rpcmeta.GetReason(c.ctx); reason != "" {
		record.Add("reason", reason)
	}
	if c.forwardedFor != nil {
		record.Add("forwarded_for", c.forwardedFor)
	}
	record.Add("request", request[:min(len(request), maxAuditedRequestBytes)], "code", grpcstatus.Code(err).String())
	_ = logger.Handler().Handle(c.ctx, record) // There is no other log for the error.
}

type auditedStream struct {
	grpc.ServerStream
	call   *auditedCall
	method string
}

func (s auditedStream) Context() context.Context { return s.call.ctx }

func (s auditedStream) RecvMsg(request any) error {
	err := s.ServerStream.RecvMsg(request)
	if err == nil {
		s.call.recordRequest(decodeForwardedRequest(s.method, request))
	}
	return err
}

// decodeForwardedRequest returns request, unless it is an encoded message of a forwarded ApplyStep or RestoreStream.
func decodeForwardedRequest(method string, request any) any {
	var decoded proto.Message
	encoded, isEncoded := request.(*mem.BufferSlice)
	switch {
	case isEncoded && method == migrationpb.Migration_ApplyStep_FullMethodName:
		decoded = &migrationpb.Step{}
	case isEncoded && method == historypb.History_RestoreStream_FullMethodName:
		decoded = &historypb.RestoreWrites{}
	default:
		return request
	}
	_ = proto.Unmarshal(encoded.Materialize(), decoded) // The upstream server refuses a malformed message.
	return decoded
}
