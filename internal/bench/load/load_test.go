package load_test

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/bench/dataset"
	"github.com/voskar-cloud/revstore/internal/bench/load"
	"github.com/voskar-cloud/revstore/internal/bench/result"
	"github.com/voskar-cloud/revstore/internal/bench/rpc"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func startServer(t *testing.T) string {
	return clustertest.StartCluster(t, localcluster.Config{}).GetEndpoints()[0]
}

func newConfig(t *testing.T, endpoint, workload string) load.Config {
	return load.Config{
		Settings:  result.Settings{Workload: workload, ObjectCount: 200, ResourceCount: 2, ConnectionCount: 2, StreamCount: 9, ShareCount: 1},
		Endpoints: []string{endpoint}, Prefix: "/" + t.Name(), LeaseTTL: time.Hour, RequestTimeout: clustertest.Timeout,
		MaxInFlight: 10000, Logger: slog.New(slog.DiscardHandler),
	}
}

// runLoad writes until isDone, lists the keyspace and verifies the run.
func runLoad(t *testing.T, config load.Config, isDone func() bool) (*result.Result, error) {
	session, err := load.Open(clustertest.NewContext(t), config)
	require.NoError(t, err)
	defer session.Close()
	err = session.RunStep(load.Step{Name: result.LoadStepName, Rate: 200, Duration: time.Second, Action: func(ctx context.Context, _ load.Measurements) error {
		for hasListed := false; !hasListed || !isDone(); hasListed = true {
			if err := rpc.Sleep(ctx, 500*time.Millisecond); err != nil {
				return err
			}
			if config.Workload == load.Trace {
				continue
			}
			point, err := session.GetListPoint()
			if err == nil {
				_, err = session.List(ctx, point, 50, dataset.AllResources)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}})
	if err != nil {
		return nil, err
	}
	share, err := session.Finish()
	if err != nil {
		return nil, err
	}
	var merger result.Merger
	require.NoError(t, merger.Add(share))
	return merger.Finish()
}

func TestCatchUpVerifiesFromCheckpointInMiddleOfRun(t *testing.T) {
	t.Parallel()
	const backlogCount, checkpointRevisionCount = 100, 4096
	ctx, config := clustertest.NewContext(t), newConfig(t, startServer(t), load.Storm)
	session, err := load.Open(ctx, config)
	require.NoError(t, err)
	defer session.Close()
	for session.CountRevisions() < checkpointRevisionCount+backlogCount {
		require.NoError(t, session.RunStep(load.Step{Rate: 2500, Duration: time.Second}))
	}
	_, err = session.Drain()
	require.NoError(t, err)

	require.Equal(t, session.CountRevisions(), session.GetCatchUpPoint(1_000_000).BacklogCount)
	point := session.GetCatchUpPoint(backlogCount)
	require.GreaterOrEqual(t, point.BacklogCount, int64(backlogCount))
	require.Less(t, point.BacklogCount, session.CountRevisions())
	require.NoError(t, session.CatchUp(ctx, point, 2))
	_, err = session.Finish()
	require.NoError(t, err)
}

func TestCatchUpFailsIfEventAfterLastCheckpointIsLost(t *testing.T) {
	t.Parallel()
	var dropsEvent atomic.Bool
	endpoint := clustertest.StartProxy(t, startServer(t), clustertest.ProxyHooks{FilterResponse: func(response proto.Message) ([]proto.Message, error) {
		if watch, _ := response.(*pb.WatchResponse); len(watch.GetEvents()) > 1 && dropsEvent.Swap(false) {
			watch.Events = watch.Events[1:]
		}
		return []proto.Message{response}, nil
	}})
	ctx := clustertest.NewContext(t)
	session, err := load.Open(ctx, newConfig(t, endpoint, load.Storm))
	require.NoError(t, err)
	defer session.Close()
	require.NoError(t, session.RunStep(load.Step{Rate: 200, Duration: time.Second}))
	_, err = session.Drain()
	require.NoError(t, err)

	dropsEvent.Store(true)
	if err = session.CatchUp(ctx, session.GetCatchUpPoint(1_000_000), 1); err == nil {
		_, err = session.Finish()
	}
	require.ErrorIs(t, err, result.ErrWrongAnswer)
}

func writeTrace(t *testing.T) string {
	var lines []byte
	for index := range 100 {
		event := dataset.TraceEvent{Key: fmt.Sprint("/registry/pods/", index%7), Type: "put", Value: fmt.Append(nil, index), HasLease: index%3 == 0}
		if index%10 == 9 {
			event = dataset.TraceEvent{Key: event.Key, Type: "delete"}
		}
		line, err := json.Marshal(event)
		require.NoError(t, err)
		lines = append(append(lines, line...), '\n')
	}
	path := filepath.Join(t.TempDir(), "trace.jsonl.zst")
	require.NoError(t, os.WriteFile(path, zstd.EncodeTo(nil, lines), 0o600))
	return path
}

func TestWorkloadsVerifyOnNewAndReusedObjects(t *testing.T) {
	t.Parallel()
	endpoint := startServer(t)
	var subtests sync.WaitGroup // They mostly sleep, so the limit of t.Parallel would only slow them.
	defer subtests.Wait()
	for _, workload := range load.Workloads {
		subtests.Go(func() {
			t.Run(workload, func(t *testing.T) {
				config := newConfig(t, endpoint, workload)
				minFanOut := uint64(4)
				if config.IsControlPlane() {
					config.ObjectCount, config.APIServerCount = 10000, 4
					config.ResourceCount, minFanOut = min(load.GetDefaults(workload).ResourceCount, 6), 2
				}
				config.TracePath = writeTrace(t)
				for index, client := range []string{load.LeanClient, load.LeanClient, load.StockClient, load.LeanClient} {
					config.Client, config.UsesBatches, config.UsesCache = client, index == 1, index == 3
					actual, err := runLoad(t, config, func() bool { return true })
					require.NoError(t, err)
					step := actual.Steps[0]
					require.Zero(t, step.ErrorCount)
					require.InEpsilon(t, 200*step.DurationSeconds, step.Write.Count, 0.4)
					require.Greater(t, step.Delivery.Count, minFanOut*step.Write.Count)
					require.GreaterOrEqual(t, actual.VerifiedEventCount, step.Delivery.Count)
				}
			})
		})
	}
}

func isWriteResponse(response *pb.TxnResponse) bool {
	return response.Succeeded && len(response.Responses) == 1
}

func TestRunWithLostResponsesAndBrokenStreamsVerifies(t *testing.T) {
	t.Parallel()
	var responseCount, lostDeleteCount atomic.Int64
	endpoint := clustertest.StartProxy(t, startServer(t), clustertest.ProxyHooks{FilterResponse: func(response proto.Message) ([]proto.Message, error) {
		txn, isTxn := response.(*pb.TxnResponse)
		if responseCount.Add(1)%5 != 0 {
			return []proto.Message{response}, nil
		}
		if isTxn && isWriteResponse(txn) && txn.Responses[0].GetResponseDeleteRange() != nil {
			lostDeleteCount.Add(1)
		}
		return nil, rpctypes.ErrGRPCTimeout
	}})
	actual, err := runLoad(t, newConfig(t, endpoint, load.StormMixed), func() bool { return lostDeleteCount.Load() > 0 })
	require.NoError(t, err)
	require.Positive(t, actual.Steps[0].ErrorCount)
	require.Positive(t, actual.ReconnectCount)
	require.Zero(t, actual.Capacity)
}

// corruption is a responseFilter that reports false for a response that it does not apply to.
type corruption func(response proto.Message) (replacements []proto.Message, isApplied bool, err error)

func corruptInPlace[T proto.Message](corrupt func(T) bool) corruption {
	return func(response proto.Message) ([]proto.Message, bool, error) {
		typed, hasType := response.(T)
		return []proto.Message{response}, hasType && corrupt(typed), nil
	}
}

// corruptUpdate applies to the first event of a watch response if it has a prev_kv.
func corruptUpdate(corrupt func(*pb.WatchResponse, *mvccpb.Event) []proto.Message) corruption {
	return func(response proto.Message) ([]proto.Message, bool, error) {
		watch, _ := response.(*pb.WatchResponse)
		if len(watch.GetEvents()) == 0 || watch.Events[0].PrevKv == nil || watch.Events[0].Type == mvccpb.Event_DELETE {
			return nil, false, nil
		}
		return corrupt(watch, watch.Events[0]), true, nil
	}
}

func corruptEvent(corrupt func(*mvccpb.Event)) corruption {
	return corruptUpdate(func(response *pb.WatchResponse, event *mvccpb.Event) []proto.Message {
		corrupt(event)
		return []proto.Message{response}
	})
}

func refuseAppliedWrite(refusal error) corruption {
	return func(response proto.Message) ([]proto.Message, bool, error) {
		txn, isTxn := response.(*pb.TxnResponse)
		return nil, isTxn && isWriteResponse(txn), refusal
	}
}

var corruptions = map[string]corruption{
	"lost event": corruptUpdate(func(*pb.WatchResponse, *mvccpb.Event) []proto.Message { return nil }),
	"repeated event": corruptUpdate(func(response *pb.WatchResponse, _ *mvccpb.Event) []proto.Message {
		return []proto.Message{response, response}
	}),
	"event repeated within a response": corruptUpdate(func(response *pb.WatchResponse, event *mvccpb.Event) []proto.Message {
		return []proto.Message{&pb.WatchResponse{Events: slices.Insert(response.Events, 0, event)}}
	}),
	"progress before its events": corruptUpdate(func(response *pb.WatchResponse, event *mvccpb.Event) []proto.Message {
		return []proto.Message{&pb.WatchResponse{Header: &pb.ResponseHeader{Revision: event.Kv.ModRevision}}, response}
	}),
	"wrong value":           corruptEvent(func(event *mvccpb.Event) { event.Kv.Value[100]++ }),
	"wrong version":         corruptEvent(func(event *mvccpb.Event) { event.Kv.Version++ }),
	"wrong create revision": corruptEvent(func(event *mvccpb.Event) { event.Kv.CreateRevision++ }),
	"wrong lease":           corruptEvent(func(event *mvccpb.Event) { event.Kv.Lease++ }),
	"missing prev_kv":       corruptEvent(func(event *mvccpb.Event) { event.PrevKv = nil }),
	"wrong prev_kv":         corruptEvent(func(event *mvccpb.Event) { event.PrevKv = event.Kv }),
	"wrong Txn revision": corruptInPlace(func(response *pb.TxnResponse) bool {
		if isWriteResponse(response) && response.Responses[0].GetResponsePut() != nil {
			response.Header.Revision++
			return true
		}
		return false
	}),
	"false conflict": corruptInPlace(func(response *pb.TxnResponse) bool {
		isApplied := isWriteResponse(response)
		response.Succeeded = response.Succeeded && !isApplied
		return isApplied
	}),
	"write refused for overload is applied": refuseAppliedWrite(rpctypes.ErrGRPCRequestTooManyRequests),
	"write refused for space is applied":    refuseAppliedWrite(rpctypes.ErrGRPCNoSpace),
	"stale read": corruptInPlace(func(response *pb.RangeResponse) bool {
		if len(response.Kvs) != 1 || response.Kvs[0].Value == nil {
			return false
		}
		response.Kvs[0].ModRevision--
		return true
	}),
	"list with a wrong revision": corruptInPlace(func(response *pb.RangeResponse) bool {
		if response.More {
			response.Kvs[1].ModRevision--
		}
		return response.More
	}),
	"list with a wrong count": corruptInPlace(func(response *pb.RangeResponse) bool {
		if response.More {
			response.Count++
		}
		return response.More
	}),
	"list out of order": corruptInPlace(func(response *pb.RangeResponse) bool {
		if response.More {
			slices.Reverse(response.Kvs[:2])
		}
		return response.More
	}),
}

func TestOneWrongAnswerFailsRun(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	var subtests sync.WaitGroup
	defer subtests.Wait()
	for name, corrupt := range corruptions {
		subtests.Go(func() {
			t.Run(name, func(t *testing.T) {
				var isCorrupted atomic.Bool
				endpoint := clustertest.StartProxy(t, server, clustertest.ProxyHooks{FilterResponse: func(response proto.Message) ([]proto.Message, error) {
					if !isCorrupted.Load() {
						if replacements, isApplied, err := corrupt(response); isApplied {
							isCorrupted.Store(true)
							return replacements, err
						}
					}
					return []proto.Message{response}, nil
				}})
				_, err := runLoad(t, newConfig(t, endpoint, load.StormMixed), isCorrupted.Load)
				require.ErrorIs(t, err, result.ErrWrongAnswer)
			})
		})
	}
}

func TestLeasesRotateBeforeStartTime(t *testing.T) {
	t.Parallel()
	var grantCount atomic.Int64
	endpoint := clustertest.StartProxy(t, startServer(t), clustertest.ProxyHooks{FilterResponse: func(response proto.Message) ([]proto.Message, error) {
		if _, isGrant := response.(*pb.LeaseGrantResponse); isGrant {
			grantCount.Add(1)
		}
		return []proto.Message{response}, nil
	}})
	config := newConfig(t, endpoint, load.StormMixed)
	config.StartTime, config.LeaseTTL = time.Now().Add(time.Hour), 2*time.Second
	session, err := load.Open(t.Context(), config)
	require.NoError(t, err)
	defer session.Close()
	require.Eventually(t, func() bool { return grantCount.Load() > 2 }, clustertest.Timeout, 10*time.Millisecond)
}
