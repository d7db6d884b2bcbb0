package api_test

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/admission/admissiontest"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/memory"
)

// endlessEngine is an engine on which a metered scan without an upper bound runs until its meter ends it.
type endlessEngine struct {
	storage.Engine
	runningScanCount atomic.Int64
}

type endlessView struct {
	storage.View
	engine *endlessEngine
}

type endlessReader struct {
	storage.Reader
	engine *endlessEngine
	meter  storage.Meter
}

func (e *endlessEngine) AcquireView() storage.View { return endlessView{e.Engine.AcquireView(), e} }

func (v endlessView) WithMeter(meter storage.Meter) storage.Reader {
	return endlessReader{v.View.WithMeter(meter), v.engine, meter}
}

func (r endlessReader) ScanKeys(query storage.KeyQuery, visit func(*kv.KeyValue) bool) error {
	if len(query.Keys.End) > 0 {
		return r.Reader.ScanKeys(query, visit)
	}
	r.engine.runningScanCount.Add(1)
	defer r.engine.runningScanCount.Add(-1)
	for ; ; time.Sleep(time.Millisecond) {
		err := r.meter.AddWork(1 << 30)
		if err != nil {
			return err
		}
	}
}

func TestLongScansTakeTurnsAndEndWithTheirCalls(t *testing.T) {
	const callCount = 10
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	all := []byte{0}
	sorted := &pb.RangeRequest{Key: all, RangeEnd: all, Limit: 1, SortOrder: pb.RangeRequest_DESCEND}
	for method, request := range map[string]any{
		pb.KV_Range_FullMethodName:                    sorted,
		pb.KV_Txn_FullMethodName:                      &pb.TxnRequest{Compare: []*pb.Compare{{Key: all, RangeEnd: all, Target: pb.Compare_VALUE}}},
		pb.Maintenance_HashKV_FullMethodName:          &pb.HashKVRequest{},
		historypb.History_ListVersions_FullMethodName: &historypb.ListVersionsRequest{Key: all, RangeEnd: all},
		historypb.History_Restore_FullMethodName: &historypb.RestoreRequest{
			Key: all, RangeEnd: all, DryRun: true, Source: &historypb.RestoreRequest_Revision{Revision: 1},
		},
	} {
		t.Run(method, func(t *testing.T) {
			engine, registry := &endlessEngine{Engine: memory.New()}, prometheus.NewRegistry()
			server := startTestServerOn(t, api.Config{Registry: registry}, engine)
			for index := range 5 {
				_, err := server.client.Put(server.ctx, fmt.Sprint("key", index), strings.Repeat("v", 1<<20))
				require.NoError(t, err)
			}
			ctx, cancel := context.WithCancel(server.ctx)
			defer cancel()
			var calls sync.WaitGroup
			for range callCount {
				calls.Go(func() { _ = server.connection.Invoke(ctx, method, request, &emptypb.Empty{}) })
			}
			waitForMetric(t, registry, "revstore_reads_waiting", callCount-1)
			require.LessOrEqual(t, engine.runningScanCount.Load(), int64(1))

			for _, shortRead := range []*pb.RangeRequest{{Key: []byte("key0")}, newLimitedRange(2), newLimitedRange(5)} {
				_, err := server.kv.Range(server.ctx, shortRead, acceptLargeResponse)
				require.NoError(t, err)
			}

			cancel()
			calls.Wait()
			waitForMetric(t, registry, "revstore_reads_waiting", 0)
			require.Eventually(t, func() bool { return engine.runningScanCount.Load() == 0 }, testTimeout, time.Millisecond)
		})
	}
}

func TestOnlyLongScansWaitForTheBackgroundShare(t *testing.T) {
	controller, _ := admissiontest.NewCongestedController()
	server := startTestServer(t, api.Config{Admission: controller})
	for index := range 6 {
		_, err := server.client.Put(server.ctx, fmt.Sprint("key", index), strings.Repeat("v", 1<<20))
		require.NoError(t, err)
	}
	controller.WaitToSend(admission.Backup, 1e9)
	_, err := server.kv.Range(server.ctx, newLimitedRange(2), acceptLargeResponse)
	require.NoError(t, err)
	require.Positive(t, controller.GetBackgroundDelay())
	_, err = server.kv.Range(server.ctx, newLimitedRange(6), acceptLargeResponse)
	require.NoError(t, err)
	require.Zero(t, controller.GetBackgroundDelay())
}
