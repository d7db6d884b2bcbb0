package api_test

import (
	"crypto/tls"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/api/migrationpb"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/relay"
	"github.com/voskar-cloud/revstore/internal/relay/reads"
	"github.com/voskar-cloud/revstore/internal/status"
)

// startMigrationTarget returns a server and the renewal of a lease with a TTL of 600 seconds that only its etcd has.
func startMigrationTarget(t *testing.T) (*testServer, *pb.LeaseKeepAliveRequest) {
	source := startTestServer(t, api.Config{})
	lease, err := source.client.Grant(source.ctx, 600)
	require.NoError(t, err)
	etcd := &relay.Etcd{
		GetEndpoints: func() []byte { return []byte(source.client.Endpoints()[0]) }, GetTLSConfig: func() *tls.Config { return nil },
	}
	t.Cleanup(etcd.Close)
	return startTestServer(t, api.Config{Etcd: etcd}), &pb.LeaseKeepAliveRequest{ID: int64(lease.ID)}
}

func (s *testServer) startMigration(t *testing.T) {
	for _, command := range [][]byte{
		mvcc.EncodeClusterVersion(clusterversion.V2),
		mvcc.EncodeMigrationStep(&migrationpb.Step{Source: &migrationpb.Source{ClusterId: s.backend.GetStatus().ClusterID}}),
	} {
		_, err := s.backend.Execute(s.ctx, command)
		require.NoError(t, err)
	}
}

func TestReadDuringStartOfMigrationDoesNotReturnIncompleteCopy(t *testing.T) {
	s, _ := startMigrationTarget(t)
	s.backend.catchUp.Store(new(func() { s.startMigration(t) }))
	_, err := s.kv.Range(s.ctx, &pb.RangeRequest{Key: []byte("a")})
	require.ErrorIs(t, err, mvcc.ErrMigrating)
}

// Such a stream would renew the copy of a lease, while etcd lets the lease expire.
func TestStartOfMigrationEndsStreamsThatBelongToEtcd(t *testing.T) {
	s, renewal := startMigrationTarget(t)
	renewals, err := pb.NewLeaseClient(s.connection).LeaseKeepAlive(s.ctx)
	require.NoError(t, err)
	require.NoError(t, renewals.Send(renewal))
	_, err = renewals.Recv()
	require.NoError(t, err)

	s.startMigration(t)
	_, err = renewals.Recv()
	require.ErrorIs(t, err, mvcc.ErrMigrating)
}

// The majority may have completed the migration, and a fenced etcd would still answer reads and renewals.
func TestMemberWithoutMajorityForwardsNothingToEtcd(t *testing.T) {
	s, renewal := startMigrationTarget(t)
	s.startMigration(t)
	renewals, err := pb.NewLeaseClient(s.connection).LeaseKeepAlive(s.ctx)
	require.NoError(t, err)
	require.NoError(t, renewals.Send(renewal))
	renewed, err := renewals.Recv()
	require.NoError(t, err)
	require.EqualValues(t, 600, renewed.TTL)
	_, err = deltapb.NewDeltaClient(s.connection).ReadEvents(s.ctx, &deltapb.ReadEventsRequest{})
	require.ErrorIs(t, err, mvcc.ErrMigrating)
	_, err = s.client.SnapshotWithVersion(s.ctx)
	require.ErrorContains(t, err, "save a snapshot of etcd")

	s.removeLeader()
	require.NoError(t, renewals.Send(renewal))
	_, err = renewals.Recv()
	require.ErrorIs(t, err, status.ErrWriteNotSent)
	_, err = s.kv.Range(s.ctx, &pb.RangeRequest{Key: []byte("a")})
	require.ErrorIs(t, err, status.ErrWriteNotSent)
}

func TestEveryReadDuringStartOfMigrationIsRefused(t *testing.T) {
	for name, read := range map[string]func(*testServer) error{
		"Range at etcd's revision": func(s *testServer) error {
			_, err := s.kv.Range(s.ctx, &pb.RangeRequest{Key: []byte("a"), Revision: 5})
			return err
		},
		"RangeStream": func(s *testServer) error {
			return receiveFirstMessage(s.kv.RangeStream(s.ctx, &pb.RangeRequest{Key: []byte("a")}))
		},
		"RangeStream at etcd's revision": func(s *testServer) error {
			return receiveFirstMessage(s.kv.RangeStream(s.ctx, &pb.RangeRequest{Key: []byte("a"), Revision: 5}))
		},
		"Snapshot": func(s *testServer) error {
			return receiveFirstMessage(pb.NewMaintenanceClient(s.connection).Snapshot(s.ctx, &pb.SnapshotRequest{}))
		},
		"ListVersions": func(s *testServer) error {
			_, err := historypb.NewHistoryClient(s.connection).ListVersions(s.ctx, &historypb.ListVersionsRequest{Key: []byte("a")})
			return err
		},
		"ResolveTime": func(s *testServer) error {
			_, err := historypb.NewHistoryClient(s.connection).ResolveTime(s.ctx, &historypb.ResolveTimeRequest{Query: &historypb.ResolveTimeRequest_Revision{}})
			return err
		},
		"Restore as dry run": func(s *testServer) error {
			_, err := historypb.NewHistoryClient(s.connection).Restore(s.ctx, &historypb.RestoreRequest{DryRun: true})
			return err
		},
		"Purge": func(s *testServer) error {
			_, err := historypb.NewHistoryClient(s.connection).Purge(s.ctx, &historypb.PurgeRequest{Revision: 1})
			return err
		},
	} {
		s, _ := startMigrationTarget(t)
		_, err := s.backend.Execute(s.ctx, mvcc.EncodeClusterVersion(clusterversion.V3))
		require.NoError(t, err)
		s.backend.catchUp.Store(new(func() { s.startMigration(t) }))
		assert.ErrorIs(t, read(s), mvcc.ErrMigrating, name)
	}
}

func receiveFirstMessage[Response any](stream grpc.ServerStreamingClient[Response], err error) error {
	if err == nil {
		_, err = stream.Recv()
	}
	return err
}

// A snapshot of etcd lacks the overwritten versions, so its events have gaps.
func TestStreamsThatPrecedeMigrationReceiveNoCopiedVersion(t *testing.T) {
	s, _ := startMigrationTarget(t)
	watch, err := pb.NewWatchClient(s.connection).Watch(s.ctx)
	require.NoError(t, err)
	require.NoError(t, watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("a")}}}))
	require.NoError(t, receiveFirstMessage(watch, nil))
	subscription, err := deltapb.NewDeltaClient(s.connection).Subscribe(s.ctx)
	require.NoError(t, err)
	require.NoError(t, subscription.Send(&deltapb.SubscribeRequest{SyncId: 1}))
	require.NoError(t, receiveFirstMessage(subscription, nil))

	s.startMigration(t)
	version, err := proto.Marshal(&mvccpb.KeyValue{Key: []byte("a"), CreateRevision: 2, ModRevision: 5, Version: 4})
	require.NoError(t, err)
	result, err := s.backend.Execute(s.ctx, mvcc.EncodeMigrationStep(&migrationpb.Step{
		Epoch: 1, PreviousRevision: 1, Revision: 5, Phase: migrationpb.Phase_PHASE_LOADING, Versions: [][]byte{version},
	}))
	require.NoError(t, errors.Join(err, result.Err))
	require.NoError(t, subscription.Send(&deltapb.SubscribeRequest{SyncId: 2}))
	require.ErrorIs(t, receiveFirstMessage(watch, nil), mvcc.ErrMigrating)
	for err == nil {
		var response *deltapb.SubscribeResponse
		response, err = subscription.Recv()
		require.LessOrEqual(t, response.GetRevision(), int64(1))
	}
	require.ErrorIs(t, err, mvcc.ErrMigrating)
}

// serializableReads maps a method to a function that returns the revision of a serializable read.
var serializableReads = map[string]func(*testServer, *pb.RangeRequest) (int64, error){
	"Range": func(s *testServer, request *pb.RangeRequest) (int64, error) {
		response, err := s.kv.Range(s.ctx, request)
		return response.GetHeader().GetRevision(), err
	},
	"Txn": func(s *testServer, request *pb.RangeRequest) (int64, error) {
		response, err := s.kv.Txn(s.ctx, &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: request}}}})
		return response.GetHeader().GetRevision(), err
	},
	"RangeStream": func(s *testServer, request *pb.RangeRequest) (int64, error) {
		stream, err := s.kv.RangeStream(s.ctx, request)
		if err != nil {
			return 0, err
		}
		chunk, err := stream.Recv()
		return chunk.GetRangeResponse().GetHeader().GetRevision(), err
	},
}

// startCopyOfLaggingEtcd returns a member that has returned revision 2 from current. lagging is at revision 1.
func startCopyOfLaggingEtcd(t *testing.T, firstMethod string, keepsCurrentMember bool) (member, lagging *testServer) {
	current, lagging := startTestServer(t, api.Config{}), startTestServer(t, api.Config{})
	_, err := current.kv.Put(current.ctx, &pb.PutRequest{Key: []byte("a")})
	require.NoError(t, err)
	var endpoints atomic.Value
	endpoints.Store("http://" + current.client.Endpoints()[0])
	etcd := &relay.Etcd{
		GetEndpoints: func() []byte { return []byte(endpoints.Load().(string)) },
		GetTLSConfig: func() *tls.Config { return nil },
	}
	t.Cleanup(etcd.Close)
	member = startTestServer(t, api.Config{Etcd: etcd})
	member.startMigration(t)
	// Only without keys does the response of current start with its header, as every response of etcd does.
	_, err = serializableReads[firstMethod](member, &pb.RangeRequest{Key: []byte("absent"), Serializable: true})
	require.NoError(t, err)
	if keepsCurrentMember {
		endpoints.Store(endpoints.Load().(string) + ",http://" + lagging.client.Endpoints()[0])
	} else {
		endpoints.Store(lagging.client.Endpoints()[0]) // Another scheme closes the connection to current.
	}
	return member, lagging
}

func TestSerializableReadsDoNotGoBackAcrossMembersOfEtcd(t *testing.T) {
	member, lagging := startCopyOfLaggingEtcd(t, "Range", true)
	lagging.backend.isLeaderUnreachable.Store(true)
	for index := range int64(200) {
		revision, err := serializableReads["Range"](member, &pb.RangeRequest{Key: []byte("a"), Serializable: true, Revision: index / 2 % 2 * 2})
		require.NoError(t, err)
		require.EqualValues(t, 2, revision)
	}
}

func TestFirstSerializableReadOfReopenedMemberWaitsForEtcd(t *testing.T) {
	lagging := startTestServer(t, api.Config{})
	etcd := &relay.Etcd{
		GetEndpoints: func() []byte { return []byte(lagging.client.Endpoints()[0]) },
		GetTLSConfig: func() *tls.Config { return nil },
	}
	t.Cleanup(etcd.Close)
	var returnedRevisions reads.HighWaterMark
	returnedRevisions.RecordRevision(2)
	member := startTestServer(t, api.Config{Etcd: etcd, ReturnedRevisions: &returnedRevisions})
	member.startMigration(t)
	// etcd answers this call without a read barrier.
	_, err := pb.NewLeaseClient(member.connection).LeaseLeases(member.ctx, &pb.LeaseLeasesRequest{})
	require.NoError(t, err)
	lagging.backend.catchUp.Store(new(func() {
		_, err := lagging.kv.Put(lagging.ctx, &pb.PutRequest{Key: []byte("a")})
		assert.NoError(t, err)
	}))
	revision, err := serializableReads["Range"](member, &pb.RangeRequest{Key: []byte("a"), Serializable: true})
	require.NoError(t, err)
	require.EqualValues(t, 2, revision)
}

func TestSerializableReadWaitsForOnlyMemberOfEtcd(t *testing.T) {
	for firstMethod := range serializableReads {
		for method, readRevision := range serializableReads {
			member, lagging := startCopyOfLaggingEtcd(t, firstMethod, false)
			lagging.backend.catchUp.Store(new(func() {
				_, err := lagging.kv.Put(lagging.ctx, &pb.PutRequest{Key: []byte("a")})
				assert.NoError(t, err)
			}))
			revision, err := readRevision(member, &pb.RangeRequest{Key: []byte("a"), Serializable: true})
			require.NoError(t, err)
			assert.EqualValues(t, 2, revision, "%s after %s", method, firstMethod)
		}
	}
}
