package proxy

import (
	"context"
	"errors"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/mirror"
)

const testWorkerCount = 4

var errRejected = errors.New("the response was rejected")

// recordingApplier takes less time to prepare a response the higher its revision is.
type recordingApplier struct {
	rejectedRevision                    int64
	mutex                               sync.Mutex
	preparedRevisions, appliedRevisions []int64
}

func (a *recordingApplier) PrepareResponse(response *deltapb.SubscribeResponse) *mirror.PreparedResponse {
	time.Sleep(time.Second / time.Duration(response.Revision))
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.preparedRevisions = append(a.preparedRevisions, response.Revision)
	return &mirror.PreparedResponse{SubscribeResponse: response}
}

func (a *recordingApplier) ApplyResponse(response *mirror.PreparedResponse) error {
	if response.Revision == a.rejectedRevision {
		return errRejected
	}
	a.appliedRevisions = append(a.appliedRevisions, response.Revision)
	return nil
}

// runPipeline passes the revisions from 1 to responseCount to applier, and then ends the stream.
func runPipeline(ctx context.Context, responseCount int64, applier responseApplier) error {
	group, _ := errgroup.WithContext(ctx)
	var revision int64
	startPipeline(group, testWorkerCount, func() (*deltapb.SubscribeResponse, error) {
		if revision == responseCount {
			return nil, io.EOF
		}
		revision++
		return &deltapb.SubscribeResponse{Revision: revision, Events: make([][]byte, minHandoffEventCount)}, nil
	}, applier)
	return group.Wait()
}

func TestPipelinePreparesConcurrentlyAndAppliesInOrderBeforeStreamError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		applier := &recordingApplier{}
		require.ErrorIs(t, runPipeline(t.Context(), testWorkerCount-1, applier), io.EOF)
		require.Equal(t, []int64{3, 2, 1}, applier.preparedRevisions)
		require.Equal(t, []int64{1, 2, 3}, applier.appliedRevisions)
	})
}

func TestPipelineAppliesNothingAfterRejectedResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		applier := &recordingApplier{rejectedRevision: 6}
		require.ErrorIs(t, runPipeline(t.Context(), 2*testWorkerCount, applier), errRejected)
		require.Equal(t, []int64{1, 2, 3, 4, 5}, applier.appliedRevisions)
	})
}
