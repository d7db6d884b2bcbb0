package archive

import (
	"context"
	"iter"

	"github.com/voskar-cloud/revstore/api/archivepb"
)

const (
	pageConcurrency = 4
	// rangesPerEstimate is the number of ranges after which the size of a revision is estimated again.
	rangesPerEstimate = 32
)

// readPages yields the pages of the events from minRevision to maxRevision, in order. After a full page, it reads the
// next revisions concurrently, in ranges that should each fit a page.
func (a *archiver) readPages(
	ctx context.Context, clusterID uint64, minRevision, maxRevision int64,
) iter.Seq2[[]byte, error] {
	readPage := func(
		ctx context.Context, request *archivepb.ReadChangesRequest,
	) (*archivepb.ReadChangesResponse, error) {
		response, err := callHedged(ctx, a.CallTimeout, a.Client.ReadChanges, request)
		if err == nil && response.ClusterId != clusterID {
			return nil, newTwoClustersError(clusterID, response.ClusterId)
		}
		return response, err
	}
	return func(yield func([]byte, error) bool) {
		for minRevision <= maxRevision {
			first, err := readPage(ctx,
				&archivepb.ReadChangesRequest{MinRevision: minRevision, MaxRevision: maxRevision})
			if !yield(first.GetPage(), err) || err != nil || first.Next == nil {
				return
			}
			requests := splitRequest(first.Next, max((first.Next.MinRevision-minRevision)*3/4, 1))
			readRange := func(ctx context.Context, index int) (*archivepb.ReadChangesResponse, error) {
				return readPage(ctx, requests[index])
			}
			for response, err := range loadInOrder(ctx, len(requests), pageConcurrency, readRange) {
				for ; ; response, err = readPage(ctx, response.Next) {
					if !yield(response.GetPage(), err) || err != nil {
						return
					}
					if response.Next == nil {
						break
					}
				}
			}
			minRevision = requests[len(requests)-1].MaxRevision + 1
		}
	}
}

// splitRequest returns the first rangesPerEstimate parts of request, with revisionCount revisions each.
func splitRequest(request *archivepb.ReadChangesRequest, revisionCount int64) (parts []*archivepb.ReadChangesRequest) {
	for next := request.MinRevision; next <= request.MaxRevision &&
		len(parts) < rangesPerEstimate; next += revisionCount {
		parts = append(parts, &archivepb.ReadChangesRequest{
			MinRevision: next, MaxRevision: min(next+revisionCount-1, request.MaxRevision),
		})
	}
	parts[0].AfterKey = request.AfterKey
	return parts
}
