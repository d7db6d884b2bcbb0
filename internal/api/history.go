package api

import (
	"context"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// historyServer implements historypb.HistoryServer.
type historyServer struct {
	historypb.UnimplementedHistoryServer
	*service
	watches *watchServer
}

func (s *historyServer) ListVersions(
	ctx context.Context, request *historypb.ListVersionsRequest,
) (*historypb.ListVersionsResponse, error) {
	if err := s.prepareRead(ctx, false); err != nil {
		return nil, err
	}
	return s.Backend.GetStore().ListVersions(request)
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
	response.ErasedRevision = s.Backend.GetUsage().ErasedRevision
	return response, nil
}

func (s *historyServer) Restore(ctx context.Context, request *historypb.RestoreRequest) (*historypb.RestoreResponse, error) {
	if proto.Size(request) > s.MaxRequestBytes {
		return nil, rpctypes.ErrGRPCRequestTooLarge
	}
	if err := s.prepareRead(ctx, false); err != nil {
		return nil, err
	}
	response, command, err := s.Backend.GetStore().PlanRestore(ctx, request)
	if err != nil || command == nil {
		return response, err
	}
	return executeCommand[historypb.RestoreResponse](ctx, s.service, command)
}

func (s *historyServer) Purge(ctx context.Context, request *historypb.PurgeRequest) (*historypb.PurgeResponse, error) {
	return executeCommand[historypb.PurgeResponse](ctx, s.service, mvcc.EncodePurge(request))
}

func (s *historyServer) Attest(ctx context.Context, request *historypb.AttestRequest) (*historypb.AttestResponse, error) {
	err := s.runWithTimeout(ctx, func(ctx context.Context) error { return s.Backend.Attest(ctx, request) })
	return &historypb.AttestResponse{MemberId: s.Backend.GetStatus().MemberID}, err
}

func (s *historyServer) WatchBatches(stream historypb.History_WatchBatchesServer) error {
	return s.watches.WatchBatches(stream)
}
