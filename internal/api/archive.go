package api

import (
	"context"

	"github.com/voskar-cloud/revstore/api/archivepb"
	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/kv"
)

// archiveServer implements archivepb.ArchiveServer. It holds no view while it waits for its client.
type archiveServer struct {
	archivepb.UnimplementedArchiveServer
	*service
}

func (s *archiveServer) GetPoint(
	ctx context.Context,
	request *archivepb.GetPointRequest,
) (point *archivepb.Point, err error) {
	if err := s.prepareRead(ctx, false); err != nil {
		return nil, err
	}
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

func (s *archiveServer) ReadChanges(
	ctx context.Context, request *archivepb.ReadChangesRequest,
) (*archivepb.ReadChangesResponse, error) {
	// The client can have that revision from a member that is ahead of this one.
	isApplied := kv.Revision(request.MaxRevision) <= s.Backend.GetStore().GetRevision()
	if err := s.prepareRead(ctx, isApplied); err != nil {
		return nil, err
	}
	// An archiver must keep up with the writes, and has only one page in progress.
	step := s.Admission.StartExemptStep()
	response, err := s.Backend.GetStore().ReadChanges(request)
	step.FinishStep(len(response.GetPage()))
	if err != nil {
		return nil, err
	}
	response.ClusterId = s.Backend.GetStatus().ClusterID
	return response, nil
}
