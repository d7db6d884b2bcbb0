package api_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

const (
	pipelinedKeyCount = 10
	// A scan of a pausingEngine pauses after pauseKeyCount keys, which fill a part.
	pauseKeyCount = 4
)

// pausingEngine pauses its first metered scan until it receives from scanErrors. The scan continues if that is nil.
type pausingEngine struct {
	storage.Engine
	hasPaused  atomic.Bool
	scanErrors chan error
}

type pausingView struct {
	storage.View
	engine *pausingEngine
}

type pausingReader struct {
	storage.Reader
	storage.SizeScanner
	engine *pausingEngine
}

func (e *pausingEngine) AcquireView() storage.View { return pausingView{e.Engine.AcquireView(), e} }

func (v pausingView) WithMeter(meter storage.Meter) storage.Reader {
	reader := v.View.WithMeter(meter)
	return pausingReader{reader, reader.(storage.SizeScanner), v.engine}
}

func (r pausingReader) ScanKeys(query storage.KeyQuery, visit func(*kv.KeyValue) bool) error {
	var injected error
	keyCount := 0
	err := r.Reader.ScanKeys(query, func(version *kv.KeyValue) bool {
		if keyCount == pauseKeyCount && !r.engine.hasPaused.Swap(true) {
			injected = <-r.engine.scanErrors
		}
		keyCount++
		return injected == nil && visit(version)
	})
	return errors.Join(err, injected)
}

// pausedPage is a call whose response has started, and whose read is paused.
type pausedPage struct {
	*testServer
	registry         *prometheus.Registry
	engine           *pausingEngine
	expected, actual *pb.RangeResponse
	cancel           context.CancelFunc
	result           chan error
}

func startPausedPage(t *testing.T, hasLeader bool) *pausedPage {
	engine, err := segment.Open(memfs.New(1), "/data")
	require.NoError(t, err)
	page := &pausedPage{registry: prometheus.NewRegistry(), engine: &pausingEngine{Engine: engine, scanErrors: make(chan error)}, result: make(chan error, 1)}
	page.testServer = startTestServerOn(t, api.Config{Registry: page.registry}, page.engine)
	t.Cleanup(func() { close(page.engine.scanErrors) })
	request := newLimitedRange(pipelinedKeyCount)
	for index := range pipelinedKeyCount + 1 {
		request.Revision = page.putKey(t, index, strings.Repeat(formatListedKey(index), 10<<10))
	}
	page.expected, err = page.backend.store.Range(request)
	require.NoError(t, err)
	page.putKey(t, pipelinedKeyCount-1, "after the page's revision")
	if !hasLeader {
		page.removeLeader()
	}
	ctx, cancel := context.WithCancel(page.ctx)
	page.cancel = cancel
	go func() {
		var err error
		page.actual, err = page.kv.Range(ctx, request)
		page.result <- err
	}()
	waitForMetric(t, page.registry, "revstore_pipelined_pages_total", 1)
	return page
}

func (p *pausedPage) putKey(t *testing.T, index int, value string) (revision int64) {
	response, err := p.client.Put(p.ctx, formatListedKey(index), value)
	require.NoError(t, err)
	return response.Header.Revision
}

// resumeRead returns the call's error, once the server has released its memory.
func (p *pausedPage) resumeRead(t *testing.T, scanError error) error {
	p.engine.scanErrors <- scanError
	err := <-p.result
	waitForMetric(t, p.registry, "revstore_message_memory_bytes", 0)
	return err
}

func TestPipelinedPageHasEachKeyOnceAndFinalHeader(t *testing.T) {
	for name, scanError := range map[string]error{"one attempt": nil, "repeated read": mvcc.ErrBudgetExceeded} {
		t.Run(name, func(t *testing.T) {
			page := startPausedPage(t, true)
			page.expected.Header = &pb.ResponseHeader{ClusterId: 7, MemberId: 1, RaftTerm: 3, Revision: page.putKey(t, pauseKeyCount+1, "later")}
			require.NoError(t, page.resumeRead(t, scanError))
			require.True(t, proto.Equal(page.expected, page.actual), "response differs from the store")
		})
	}
}

func TestPipelinedPageNeedsQuorum(t *testing.T) {
	require.ErrorIs(t, startPausedPage(t, false).resumeRead(t, nil), rpctypes.ErrGRPCTimeout)
}

func TestPipelinedPageReportsPurgeDuringItsRead(t *testing.T) {
	page := startPausedPage(t, true)
	_, err := historypb.NewHistoryClient(page.connection).Purge(page.ctx, &historypb.PurgeRequest{})
	require.NoError(t, err)
	require.ErrorIs(t, page.resumeRead(t, nil), rpctypes.ErrGRPCCompacted)
}

func TestPipelinedPageReportsStorageErrorAsRetryable(t *testing.T) {
	err := startPausedPage(t, true).resumeRead(t, storage.ErrCorrupt)
	require.Equal(t, codes.Unavailable, grpcstatus.Code(err))
	require.ErrorContains(t, err, storage.ErrCorrupt.Error())
}

func TestCanceledPipelinedPageReleasesItsMemory(t *testing.T) {
	page := startPausedPage(t, true)
	page.cancel()
	require.Equal(t, codes.Canceled, grpcstatus.Code(<-page.result))
	require.Positive(t, getMetricSum(page.registry, "revstore_message_memory_bytes"))
	page.engine.scanErrors <- nil
	waitForMetric(t, page.registry, "revstore_message_memory_bytes", 0)
}
