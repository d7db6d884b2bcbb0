package api

import (
	"context"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/api/limit"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// historyServer implements historypb.HistoryServer.
type historyServer struct {
	historypb.UnimplementedHistoryServer
	*service
	watches *watchServer
	// restores admits one restore at a time, from its plan until it is applied. The apply step reads every revision after
	// the plan, so the work of concurrent restores would be quadratic.
	restores *admission.FairSemaphore
}

func newHistoryServer(base *service, watches *watchServer) *historyServer {
	return &historyServer{service: base, watches: watches, restores: admission.NewFairSemaphore(1)}
}

// registerService registers the service, with handlers that can return a response together with its memory reservation.
func (s *historyServer) registerService(server grpc.ServiceRegistrar) {
	description := historypb.History_ServiceDesc
	replaceHandler(&description, historypb.History_ListVersions_FullMethodName, s.handleListVersions)
	replaceHandler(&description, historypb.History_Restore_FullMethodName, s.handleRestore)
	server.RegisterService(&description, s)
}

func (s *historyServer) handleListVersions(ctx context.Context, request *historypb.ListVersionsRequest) (any, error) {
	return s.serveRead(ctx, func(budget *limit.Reservation) (any, error) {
		return s.Backend.GetStore().ListVersions(request, budget)
	})
}

func (s *historyServer) ResolveTime(
	ctx context.Context, request *historypb.ResolveTimeRequest,
) (*historypb.ResolveTimeResponse, error) {
	if err := s.prepareRead(ctx, false); err != nil {
		return nil, err
	}
	return s.Backend.GetStore().ResolveTime(request)
}

func (s *historyServer) GetRetention(
	ctx context.Context, _ *historypb.GetRetentionRequest,
) (*historypb.GetRetentionResponse, error) {
	if err := s.prepareRead(ctx, false); err != nil {
		return nil, err
	}
	response, err := s.Backend.GetStore().GetRetention()
	if err != nil {
		return nil, err
	}
	response.ErasedRevision, response.MemberId = s.Member.GetUsage().ErasedRevision, s.Backend.GetStatus().MemberID
	return response, nil
}

func (s *historyServer) handleRestore(ctx context.Context, request *historypb.RestoreRequest) (any, error) {
	if proto.Size(request) > s.MaxRequestBytes {
		return nil, rpctypes.ErrGRPCRequestTooLarge
	}
	return s.executeRestore(ctx, request)
}

func (s *historyServer) RestoreStream(stream historypb.History_RestoreStreamServer) error {
	writes := &historypb.RestoreWrites{}
	return serveMergedRequest(s.service, stream, "restore", writes, s.checkRestoreSize, func() (any, error) {
		return s.executeRestore(stream.Context(), &historypb.RestoreRequest{Source: &historypb.RestoreRequest_Writes{Writes: writes}})
	})
}

func (s *historyServer) checkRestoreSize(merged, message *historypb.RestoreWrites, totalBytes int) error {
	maxBytes := min(historypb.MaxRestoreStreamBytes, s.limiter.GetMaxRequestBytes())
	switch {
	case proto.Size(message) > s.MaxRequestBytes:
		return rpctypes.ErrGRPCRequestTooLarge
	case totalBytes > maxBytes || len(merged.Writes)+len(message.Writes) > historypb.MaxRestoreKeys:
		return grpcstatus.Errorf(codes.InvalidArgument, "revstore: restore exceeds the limit of %d keys or %d MiB in one stream",
			historypb.MaxRestoreKeys, maxBytes>>20)
	default:
		return nil
	}
}

func (s *historyServer) executeRestore(ctx context.Context, request *historypb.RestoreRequest) (any, error) {
	err := s.prepareRead(ctx, false)
	granted := s.identifyCaller(grpcserver.GetStream(ctx), false)
	if err == nil {
		err = s.checkRequest(granted, KeyAccess, request)
	}
	if err != nil {
		return nil, err
	}
	release := func() {}
	if !request.DryRun {
		err = s.restores.Acquire(ctx, 1)
		release = func() { s.restores.Release(1) }
	}
	if err != nil {
		return nil, err
	}
	var command []byte
	response, budget, err := readWithBudget(ctx, s.service, func(budget *limit.Reservation) (planned any, err error) {
		planned, command, err = s.Backend.GetStore().PlanRestoreWithPermissions(request, budget, granted.permissions)
		return planned, err
	})
	defer budget.ReleaseMemory()
	if err == nil && command != nil {
		command, err = s.addCaller(ctx, command)
	}
	if err == nil && command != nil {
		response, err = executeAndRelease(ctx, s.Member, command, release)
	} else {
		release()
	}
	if err != nil {
		return nil, err
	}
	return s.encodeIfReserved(response, budget)
}

func (s *historyServer) Purge(ctx context.Context, request *historypb.PurgeRequest) (*historypb.PurgeResponse, error) {
	return executeCommand[historypb.PurgeResponse](ctx, s.service, mvcc.EncodePurge(request))
}

func (s *historyServer) Attest(ctx context.Context, request *historypb.AttestRequest) (*historypb.AttestResponse, error) {
	if request.GetDescribe() {
		return &historypb.AttestResponse{MemberId: s.Backend.GetStatus().MemberID, Evidence: s.Member.GetAttestEvidence()}, nil
	}
	err := s.runWithTimeout(ctx, func(ctx context.Context) error { return s.Member.Attest(ctx, request) })
	return &historypb.AttestResponse{MemberId: s.Backend.GetStatus().MemberID}, err
}

func (s *historyServer) WatchBatches(stream historypb.History_WatchBatchesServer) error {
	return s.watches.WatchBatches(stream)
}
