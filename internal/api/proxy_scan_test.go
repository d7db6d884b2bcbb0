package api

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/mem"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/status"
)

// timeoutProxy holds no range, and fails each forwarded call after defaultRequestTimeout.
type timeoutProxy struct {
	Backend
	Proxy
	Forwarder
	callCount atomic.Int64
}

func (*timeoutProxy) GetStatus() status.Status { return status.Status{} }

func (*timeoutProxy) HoldsRange(kv.Range, kv.Revision) bool { return false }

func (*timeoutProxy) IsQueuedCallExpired(startTime time.Time) bool {
	return time.Since(startTime) >= defaultRequestTimeout
}

func (p *timeoutProxy) ForwardUnary(context.Context, string, any, bool, int) (mem.BufferSlice, error) {
	p.callCount.Add(1)
	time.Sleep(defaultRequestTimeout)
	return nil, rpctypes.ErrGRPCTimeout
}

func TestProxyLimitsForwardedScansOfEachClient(t *testing.T) {
	const callCount = 3 * maxClientScanCount
	key, rangeEnd := []byte("a"), []byte("b")
	compares := []*pb.Compare{{Key: key, RangeEnd: rangeEnd}}
	sorted := &pb.RangeRequest{Key: key, RangeEnd: rangeEnd, Limit: 1, SortTarget: pb.RangeRequest_VALUE}
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key}}}
	read := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: sorted}}
	for name, test := range map[string]struct {
		request       any
		expectedCount int
	}{
		"sorted Range":   {sorted, maxClientScanCount},
		"filtered Range": {&pb.RangeRequest{Key: key, RangeEnd: rangeEnd, Limit: 1, MinModRevision: 1}, maxClientScanCount},
		"DeleteRange":    {&pb.DeleteRangeRequest{Key: key, RangeEnd: rangeEnd}, maxClientScanCount},
		"write Txn":      {&pb.TxnRequest{Compare: compares, Success: []*pb.RequestOp{put}}, maxClientScanCount},
		"comparison Txn": {&pb.TxnRequest{Compare: compares}, maxClientScanCount},
		"read Txn":       {&pb.TxnRequest{Failure: []*pb.RequestOp{read}}, maxClientScanCount},
		"Txn of puts":    {&pb.TxnRequest{Success: []*pb.RequestOp{put, put}}, callCount},
		"page":           {&pb.RangeRequest{Key: key, RangeEnd: rangeEnd, Limit: 1}, callCount},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				proxy, startTime := &timeoutProxy{}, time.Now()
				server := newService(Config{Backend: proxy, Proxy: proxy, Forwarder: proxy}.applyDefaults())
				var calls errgroup.Group
				for range 2 {
					ctx := admission.WithClient(t.Context(), admission.NewClient())
					for range callCount {
						calls.Go(func() error {
							_, err := server.routeUnary(ctx, "", test.request, nil)
							return err
						})
					}
				}
				synctest.Wait()
				forwardedCount := proxy.callCount.Load()
				require.Error(t, calls.Wait())
				require.EqualValues(t, 2*test.expectedCount, forwardedCount)
				require.Equal(t, defaultRequestTimeout, time.Since(startTime))
				require.Empty(t, server.clientScans.entries)
			})
		})
	}
}
