package resources

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/voskar-cloud/revstore/api/archivepb"
	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/api/lockpb"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
)

const (
	methodBudgetBytes = 256 << 20
	// Of concurrentCallCount calls of a method, the rest are canceled once minResultCount have their result.
	concurrentCallCount, minResultCount, connectionCount = 400, 40, 10
	largeMessageBytes                                    = 1_200_000
	largeLeaseID                                         = 1
	watchedKey                                           = "/election/1"
)

// discardingCodec sends encoded requests, and keeps only the size of a response.
type discardingCodec struct{}

func (discardingCodec) Name() string { return "proto" }

func (discardingCodec) Marshal(request any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(request.([]byte))}, nil
}

func (discardingCodec) Unmarshal(response mem.BufferSlice, sizeBytes any) error {
	*sizeBytes.(*int) = response.Len()
	return nil
}

// storeLargeResponses returns, for each method that can have a response of megabytes, a request for one.
func storeLargeResponses(t *testing.T, client *clientv3.Client) map[string]proto.Message {
	ctx, requireSuccess := clustertest.NewContext(t), func(_ any, err error) { require.NoError(t, err) }
	requireSuccess(pb.NewLeaseClient(client.ActiveConnection()).LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: largeLeaseID, TTL: 3600}))
	requireSuccess(client.UserAdd(ctx, "user", "password"))
	for index := range 3 {
		name := fmt.Sprint("/large/", index, newRandomValue(largeMessageBytes/2))
		requireSuccess(client.Put(ctx, name, newRandomValue(largeMessageBytes/2), clientv3.WithLease(largeLeaseID)))
		requireSuccess(client.Put(ctx, name+"other", newRandomValue(largeMessageBytes/2), clientv3.WithLease(largeLeaseID)))
		requireSuccess(client.Put(ctx, watchedKey, newRandomValue(largeMessageBytes)))
	}
	role := strings.Repeat("r", largeMessageBytes/2)
	requireSuccess(client.RoleAdd(ctx, role))
	requireSuccess(client.UserGrantRole(ctx, "user", role))
	requireSuccess(client.UserAdd(ctx, role, "password"))
	requireSuccess(client.RoleAdd(ctx, "role"))
	requireSuccess(client.RoleGrantPermission(ctx, "role", role, "", clientv3.PermissionType(clientv3.PermRead)))
	start, end := []byte("/large/"), []byte("/large0")
	list := &pb.RangeRequest{Key: start, RangeEnd: end}
	selection := &deltapb.Selection{Ranges: []*deltapb.KeyRange{{Start: []byte("/"), End: []byte("0")}}}
	watch := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
		CreateRequest: &pb.WatchCreateRequest{Key: []byte(watchedKey), PrevKv: true, Fragment: true},
	}}
	encodedWatch, err := proto.Marshal(watch)
	require.NoError(t, err)
	return map[string]proto.Message{
		pb.KV_Range_FullMethodName:              list,
		pb.KV_RangeStream_FullMethodName:        list,
		pb.KV_Txn_FullMethodName:                &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: list}}}},
		pb.KV_Put_FullMethodName:                &pb.PutRequest{Key: []byte(watchedKey), IgnoreValue: true, PrevKv: true},
		pb.Watch_Watch_FullMethodName:           watch,
		pb.Lease_LeaseTimeToLive_FullMethodName: &pb.LeaseTimeToLiveRequest{ID: largeLeaseID, Keys: true},
		pb.Maintenance_Snapshot_FullMethodName:  &pb.SnapshotRequest{},
		pb.Auth_UserGet_FullMethodName:          &pb.AuthUserGetRequest{Name: "user"},
		pb.Auth_UserList_FullMethodName:         &pb.AuthUserListRequest{},
		pb.Auth_RoleGet_FullMethodName:          &pb.AuthRoleGetRequest{Role: "role"},
		pb.Auth_RoleList_FullMethodName:         &pb.AuthRoleListRequest{},
		lockpb.Election_Leader_FullMethodName:   &lockpb.LeaderRequest{Name: []byte("/election")},
		lockpb.Election_Observe_FullMethodName:  &lockpb.LeaderRequest{Name: []byte("/election")},

		historypb.History_ListVersions_FullMethodName: &historypb.ListVersionsRequest{Key: start, RangeEnd: end, WithValues: true},
		historypb.History_WatchBatches_FullMethodName: &historypb.WatchBatchesRequest{WatchRequest: encodedWatch},
		historypb.History_Restore_FullMethodName: &historypb.RestoreRequest{
			Key: start, RangeEnd: end, Source: &historypb.RestoreRequest_Revision{Revision: 1}, DryRun: true,
		},
		deltapb.Delta_Subscribe_FullMethodName:       &deltapb.SubscribeRequest{Selection: selection, StartRevision: 2},
		deltapb.Delta_ReadEvents_FullMethodName:      &deltapb.ReadEventsRequest{Selection: selection, MinRevision: 2, MaxRevision: 10},
		archivepb.Archive_GetPoint_FullMethodName:    &archivepb.GetPointRequest{},
		archivepb.Archive_ReadChanges_FullMethodName: &archivepb.ReadChangesRequest{MinRevision: 2, MaxRevision: 10},
	}
}

// callConcurrently sends request many times. It returns once enough calls have failed or have received minResponseBytes,
// with the number of the latter.
func callConcurrently(
	t *testing.T, connections []*grpc.ClientConn, method string, request []byte, minResponseBytes int, afterStart func(context.Context),
) (successCount int64) {
	ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(clustertest.NewContext(t), rpcmeta.AcceptsZstdKey, "true"))
	defer cancel()
	descriptor, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(strings.ReplaceAll(method[1:], "/", ".")))
	require.NoError(t, err)
	description := &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}
	isBidirectional := descriptor.(protoreflect.MethodDescriptor).IsStreamingClient() && descriptor.(protoreflect.MethodDescriptor).IsStreamingServer()
	var calls, starts sync.WaitGroup
	var resultCount, successes atomic.Int64
	starts.Add(concurrentCallCount)
	for index := range concurrentCallCount {
		calls.Go(func() {
			stream, err := connections[index%len(connections)].NewStream(
				ctx, description, method, grpc.ForceCodecV2(discardingCodec{}), grpc.MaxCallRecvMsgSize(math.MaxInt32))
			if err == nil {
				_ = stream.SendMsg(request) // RecvMsg reports the error.
				if !isBidirectional || minResponseBytes == 0 {
					_ = stream.CloseSend()
				}
			}
			starts.Done()
			for sizeBytes := -1; err == nil && sizeBytes < minResponseBytes; {
				err = stream.RecvMsg(&sizeBytes)
			}
			if err == nil {
				successes.Add(1)
			}
			if resultCount.Add(1) >= minResultCount && (minResponseBytes == 0 || successes.Load() >= minResultCount) {
				cancel()
			}
		})
	}
	starts.Wait()
	var background sync.WaitGroup
	background.Go(func() { afterStart(ctx) })
	calls.Wait()
	cancel()
	background.Wait()
	return successes.Load()
}

func TestConcurrentLargeCallsOfEveryMethodStayWithinBudget(t *testing.T) {
	cluster := clustertest.StartCluster(t, localcluster.Config{
		ExtraFlags: []string{fmt.Sprint("--memory-budget=", methodBudgetBytes), "--bcrypt-cost=4"},
		// Garbage would otherwise fill 90% of the budget, and a late collection on a loaded host the rest.
		Environment: []string{"GOMEMLIMIT=192MiB"},
	})
	var connections []*grpc.ClientConn
	for range connectionCount {
		connections = append(connections, clustertest.NewClient(t, cluster).ActiveConnection())
	}
	client := clustertest.NewClient(t, cluster)
	requireBudget := func(description string, run func()) {
		ctx, cancel := context.WithCancel(t.Context())
		peakBytes := make(chan uint64)
		go func() { peakBytes <- measurePeakMemory(ctx, t, cluster.GetMembers()[0]) }()
		run()
		cancel()
		peak := <-peakBytes
		t.Logf("%s: peak of %d MiB", description, peak>>20)
		assert.Less(t, peak, uint64(methodBudgetBytes), description)
	}
	requests := storeLargeResponses(t, client)
	for _, method := range slices.Sorted(maps.Keys(requests)) {
		request, err := proto.Marshal(requests[method])
		require.NoError(t, err)
		requireBudget("responses of "+method, func() {
			successCount := callConcurrently(t, connections, method, request, largeMessageBytes/4, func(ctx context.Context) {
				for ctx.Err() == nil && strings.Contains(method, "Watch") {
					_, _ = client.Put(ctx, watchedKey, newRandomValue(largeMessageBytes)) // The watchers report a lack of events.
				}
			})
			assert.Positive(t, successCount, method)
		})
	}
	// Every message can have an unknown field.
	padding := protowire.AppendBytes(protowire.AppendTag(nil, 999, protowire.BytesType), make([]byte, largeMessageBytes))
	for _, method := range slices.Sorted(maps.Keys(api.ListMethodAccess())) {
		requireBudget("requests of "+method, func() { callConcurrently(t, connections, method, padding, 0, func(context.Context) {}) })
	}
}
