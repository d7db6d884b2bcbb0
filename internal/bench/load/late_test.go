package load_test

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/bench/load"
	"github.com/voskar-cloud/revstore/internal/bench/result"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// lateCreate describes how a server treats the first attempt of one create, which it applies after the key's delete.
type lateCreate struct {
	workload string
	// firstError answers the first attempt, unless it is nil. With isAppliedAtOnce that attempt is applied twice.
	firstError           error
	isAppliedAtOnce      bool
	isDeleteResponseLost bool
	isValueChanged       bool
	isEventLost          bool
	isLegal              bool
	// isBetweenEndKeys delays the attempt until the first transaction of end keys has been applied.
	isBetweenEndKeys bool
}

// lateCreateInjector implements a lateCreate in the hooks of a proxy.
type lateCreateInjector struct {
	lateCreate
	t      *testing.T
	ctx    context.Context
	server pb.KVClient
	isDone atomic.Bool

	mutex                        sync.Mutex
	create                       *pb.TxnRequest
	deleteRevision, lateRevision int64
	// nextError answers the next empty Txn.
	nextError error
}

func (i *lateCreateInjector) applyTxn(txn *pb.TxnRequest) (revision int64) {
	response, err := i.server.Txn(i.ctx, txn)
	assert.NoError(i.t, err)
	assert.True(i.t, response.GetSucceeded())
	return response.GetHeader().GetRevision()
}

func (i *lateCreateInjector) editRequest(request proto.Message) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	txn, _ := request.(*pb.TxnRequest)
	if i.isBetweenEndKeys && len(txn.GetSuccess()) > 0 && bytes.Contains(txn.Success[0].GetRequestPut().GetKey(), []byte("resource-0064")) && len(txn.Success[0].GetRequestPut().GetValue()) == 0 {
		_, err := i.server.Txn(i.ctx, i.create)
		assert.NoError(i.t, err)
	}
	if len(txn.GetCompare()) != 1 || len(txn.GetSuccess()) != 1 {
		return
	}
	put := txn.Success[0].GetRequestPut()
	switch {
	case i.isBetweenEndKeys && !bytes.Contains(txn.Compare[0].Key, []byte("resource-01")): // Its end key is not in the second transaction.
	case i.create == nil && txn.Compare[0].GetModRevision() == 0 && put != nil && put.Lease == 0:
		i.create = proto.CloneOf(txn)
		if i.isAppliedAtOnce {
			i.applyTxn(txn)
		}
		if i.firstError != nil {
			txn.Reset()
			i.nextError = i.firstError
		}
	case i.create == nil || !bytes.Equal(txn.Compare[0].Key, i.create.Compare[0].Key):
	case i.isBetweenEndKeys:
		i.isDone.CompareAndSwap(false, put == nil)
	case put == nil && i.lateRevision == 0:
		i.deleteAndCreate(txn)
		i.isDone.Store(i.workload != load.Trace)
	case put != nil && i.lateRevision > 0: // The trace's next cycle.
		i.isDone.Store(true)
	}
}

func (i *lateCreateInjector) deleteAndCreate(txn *pb.TxnRequest) {
	i.deleteRevision = i.applyTxn(txn)
	txn.Reset()
	i.nextError = nil
	if i.isDeleteResponseLost {
		i.nextError = rpctypes.ErrGRPCTimeout
	}
	if i.isValueChanged {
		i.create.Success[0].GetRequestPut().Value[0]++
	}
	i.lateRevision = i.applyTxn(i.create)
}

func (i *lateCreateInjector) filterResponse(response proto.Message) ([]proto.Message, error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	switch response := response.(type) {
	case *pb.TxnResponse:
		if i.create != nil && len(response.Responses) == 0 {
			deleted := &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: &pb.DeleteRangeResponse{Deleted: 1}}
			response.Header.Revision, response.Responses = i.deleteRevision, []*pb.ResponseOp{{Response: deleted}}
			return []proto.Message{response}, i.nextError
		}
	case *pb.WatchResponse:
		eventCount := len(response.Events)
		response.Events = slices.DeleteFunc(response.Events, func(event *mvccpb.Event) bool { return i.isEventLost && event.Kv.ModRevision == i.lateRevision })
		if eventCount > 0 && len(response.Events) == 0 {
			return nil, nil
		}
	}
	return []proto.Message{response}, nil
}

func TestCreateAfterDeleteIsLegalOnlyForAttemptWithUnknownOutcome(t *testing.T) {
	t.Parallel()
	server, timeout := startServer(t), rpctypes.ErrGRPCTimeout
	conn, err := grpc.NewClient(strings.TrimPrefix(server, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer conn.Close()
	var subtests sync.WaitGroup
	defer subtests.Wait()
	for name, late := range map[string]lateCreate{
		"found at the end":            {workload: load.StormMixed, firstError: timeout, isLegal: true},
		"found by a repeated delete":  {workload: load.StormMixed, firstError: timeout, isDeleteResponseLost: true, isLegal: true},
		"found by the next create":    {workload: load.Trace, firstError: timeout, isLegal: true},
		"between end keys":            {workload: load.StormMixed, firstError: timeout, isBetweenEndKeys: true, isLegal: true},
		"acknowledged attempt":        {workload: load.StormMixed},
		"refused attempt":             {workload: load.Trace, firstError: rpctypes.ErrGRPCRequestTooManyRequests},
		"attempt is applied twice":    {workload: load.StormMixed, firstError: timeout, isAppliedAtOnce: true},
		"twice, with repeated delete": {workload: load.StormMixed, firstError: timeout, isAppliedAtOnce: true, isDeleteResponseLost: true},
		"wrong value":                 {workload: load.StormMixed, firstError: timeout, isValueChanged: true},
		"lost event":                  {workload: load.StormMixed, firstError: timeout, isEventLost: true},
	} {
		subtests.Go(func() {
			t.Run(name, func(t *testing.T) {
				injector := &lateCreateInjector{lateCreate: late, t: t, ctx: clustertest.NewContext(t), server: pb.NewKVClient(conn)}
				endpoint := clustertest.StartProxy(t, server, clustertest.ProxyHooks{EditRequest: injector.editRequest, FilterResponse: injector.filterResponse})
				config := newConfig(t, endpoint, late.workload)
				if late.workload == load.Trace {
					config.TracePath, config.ObjectCount = writeTrace(t), 1
				}
				if late.isBetweenEndKeys {
					config.ResourceCount = 128 // A transaction holds 64 end keys.
				}
				_, err := runLoad(t, config, injector.isDone.Load)
				if late.isLegal {
					require.NoError(t, err)
				} else {
					require.ErrorIs(t, err, result.ErrWrongAnswer)
				}
				require.True(t, injector.isDone.Load())
			})
		})
	}
}

// The server applies every write of the setup again, as a late attempt, after each delete of the run.
func TestLateAttemptOfSetupWriteChangesNothing(t *testing.T) {
	t.Parallel()
	server, ctx := startServer(t), clustertest.NewContext(t)
	conn, err := grpc.NewClient(strings.TrimPrefix(server, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer conn.Close()
	kv := pb.NewKVClient(conn)
	var mutex sync.Mutex
	var setupRequests []proto.Message
	var isLoaded bool
	var repeatCount atomic.Int64
	endpoint := clustertest.StartProxy(t, server, clustertest.ProxyHooks{
		EditRequest: func(request proto.Message) {
			mutex.Lock()
			defer mutex.Unlock()
			put, _ := request.(*pb.PutRequest)
			isLoaded = isLoaded || bytes.Contains(put.GetKey(), []byte("/loaded/"))
			if !isLoaded {
				setupRequests = append(setupRequests, proto.Clone(request))
			}
		},
		FilterResponse: func(response proto.Message) (_ []proto.Message, err error) {
			mutex.Lock()
			defer mutex.Unlock()
			txn, _ := response.(*pb.TxnResponse)
			if !isLoaded || len(txn.GetResponses()) != 1 || txn.Responses[0].GetResponseDeleteRange() == nil {
				return []proto.Message{response}, nil
			}
			for _, request := range setupRequests {
				switch request := request.(type) {
				case *pb.TxnRequest:
					_, err = kv.Txn(ctx, request)
				case *pb.DeleteRangeRequest:
					_, err = kv.DeleteRange(ctx, request)
				}
				assert.NoError(t, err)
			}
			repeatCount.Add(1)
			return []proto.Message{response}, nil
		},
	})
	config := newConfig(t, endpoint, load.Trace)
	config.TracePath, config.ObjectCount = writeTrace(t), 1
	_, err = runLoad(t, config, func() bool { return repeatCount.Load() >= 10 }) // One cycle of the trace.
	require.NoError(t, err)
}
