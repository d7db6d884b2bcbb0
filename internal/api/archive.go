package api

import (
	"context"

	"google.golang.org/grpc"

	"github.com/voskar-cloud/revstore/api/archivepb"
	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/api/limit"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// archiveServer implements archivepb.ArchiveServer. It holds no view while it waits for its client.
type archiveServer struct {
	archivepb.UnimplementedArchiveServer
	*service
}

// registerService registers the service, with handlers that can return a response together with its memory reservation.
func (s *archiveServer) registerService(server grpc.ServiceRegistrar) {
	description := archivepb.Archive_ServiceDesc
	replaceHandler(&description, archivepb.Archive_GetPoint_FullMethodName, s.handleGetPoint)
	replaceHandler(&description, archivepb.Archive_ReadChanges_FullMethodName, s.handleReadChanges)
	server.RegisterService(&description, s)
}

func (s *archiveServer) handleGetPoint(ctx context.Context, request *archivepb.GetPointRequest) (any, error) {
	return s.serveRead(ctx, func(budget *limit.Reservation) (any, error) {
		if !budget.Reserve(2 * s.Backend.GetStore().EstimatePointBytes()) {
			return nil, mvcc.ErrBudgetExceeded
		}
		return s.capturePoint(ctx, request)
	})
}

func (s *archiveServer) capturePoint(ctx context.Context, request *archivepb.GetPointRequest) (point *archivepb.Point, err error) {
	err = s.runWithTimeout(ctx, func(ctx context.Context) (err error) {
		point, err = s.Backend.GetStore().CapturePoint(ctx)
		return err
	})
	if err != nil {
		return nil, err
	}
	point.CommitUnixNanos = s.getCommitUnixNanos(point.Revision)
	point.PreviousCommitUnixNanos = s.getCommitUnixNanos(request.PreviousRevision)
	point.ClusterId = s.Backend.GetStatus().ClusterID
	for _, member := range s.Member.ListMembers() {
		if !member.IsLearner {
			point.VoterCount++
		}
	}
	return point, nil
}

// getCommitUnixNanos returns zero for a revision outside the history window.
func (s *archiveServer) getCommitUnixNanos(revision int64) int64 {
	if revision <= 0 {
		return 0
	}
	query := &historypb.ResolveTimeRequest_Revision{Revision: revision}
	response, _ := s.Backend.GetStore().ResolveTime(&historypb.ResolveTimeRequest{Query: query})
	return response.GetCommitUnixNanos()
}

func (s *archiveServer) handleReadChanges(ctx context.Context, request *archivepb.ReadChangesRequest) (any, error) {
	// The client can have that revision from a member that is ahead of this one.
	isApplied := kv.Revision(request.MaxRevision) <= s.Backend.GetStore().GetRevision()
	if err := s.prepareRead(ctx, isApplied); err != nil {
		return nil, err
	}
	response, budget, err := readWithBudget(ctx, s.service, func(budget *limit.Reservation) (*archivepb.ReadChangesResponse, error) {
		// An archiver must keep up with the writes, and has only one page in progress.
		step := s.Admission.StartExemptStep()
		response, err := s.Backend.GetStore().ReadChangesWithBudget(request, budget)
		step.FinishStep(len(response.GetPage()))
		return response, err
	})
	if err != nil {
		return nil, err
	}
	response.ClusterId = s.Backend.GetStatus().ClusterID
	return s.encodeIfReserved(response, budget)
}
