package api_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/status"
)

func TestHeaderDescribesMemberAndWrite(t *testing.T) {
	s := startTestServer(t, api.Config{})
	response, err := s.client.Put(s.ctx, "a", "1")
	require.NoError(t, err)
	require.EqualExportedValues(t, &pb.ResponseHeader{ClusterId: 7, MemberId: 1, Revision: 2, RaftTerm: 3}, response.Header)
}

func TestRequestsPastLimitsAreRefused(t *testing.T) {
	s := startTestServer(t, api.Config{MaxRequestBytes: 1024, MaxTxnOps: 4})
	_, err := s.client.Put(s.ctx, "a", strings.Repeat("v", 1025))
	require.ErrorIs(t, err, rpctypes.ErrRequestTooLarge)
	_, err = s.client.Put(s.ctx, "a", strings.Repeat("v", 1<<20))
	require.Equal(t, codes.ResourceExhausted, grpcstatus.Code(err))
	_, err = historypb.NewHistoryClient(s.connection).Restore(s.ctx, &historypb.RestoreRequest{Key: make([]byte, 1025)})
	require.ErrorIs(t, err, rpctypes.ErrGRPCRequestTooLarge)

	gets := slices.Repeat([]clientv3.Op{clientv3.OpGet("a")}, 4)
	response, err := s.client.Txn(s.ctx).Then(gets...).Commit()
	require.NoError(t, err)
	require.EqualValues(t, 1, response.Header.Revision)
	_, err = s.client.Txn(s.ctx).Then(clientv3.OpTxn(nil, gets, nil)).Commit()
	require.ErrorIs(t, err, rpctypes.ErrTooManyOps)
	for _, peerURL := range []string{"no scheme", "http://" + s.connection.Target() + "?" + strings.Repeat("a", 4<<10)} {
		_, err = pb.NewClusterClient(s.connection).MemberAdd(s.ctx, &pb.MemberAddRequest{PeerURLs: []string{peerURL}})
		require.ErrorIs(t, err, rpctypes.ErrGRPCMemberBadURLs)
	}
	_, err = s.client.Downgrade(s.ctx, clientv3.DowngradeCancel, "")
	require.Equal(t, codes.Unimplemented, grpcstatus.Code(err))
}

func TestOnlySerializableReadsSucceedWithoutLeader(t *testing.T) {
	s := startTestServer(t, api.Config{})
	s.removeLeader()
	_, err := s.kv.Put(s.ctx, &pb.PutRequest{Key: []byte("a")})
	require.ErrorIs(t, err, rpctypes.ErrGRPCTimeout)
	_, err = s.client.Txn(s.ctx).Then(clientv3.OpGet("a")).Commit()
	require.ErrorIs(t, err, rpctypes.ErrTimeout)
	_, err = s.client.Txn(s.ctx).If(clientv3.Compare(clientv3.Version("a"), "=", 0)).Commit()
	require.ErrorIs(t, err, rpctypes.ErrTimeout)
	_, err = s.client.Put(clientv3.WithRequireLeader(s.ctx), "a", "")
	require.ErrorIs(t, err, rpctypes.ErrNoLeader)

	_, err = s.client.Txn(s.ctx).Then(clientv3.OpGet("a", clientv3.WithSerializable())).Commit()
	require.NoError(t, err)
	response, err := pb.NewMaintenanceClient(s.connection).Status(s.ctx, &pb.StatusRequest{})
	require.NoError(t, err)
	require.Equal(t, []string{"etcdserver: no leader"}, response.Errors)
}

func TestMemberThatIsCatchingUpAnswersOnlyDiagnostics(t *testing.T) {
	s := startTestServer(t, api.Config{})
	s.setServing(false)
	_, err := s.kv.Range(s.ctx, &pb.RangeRequest{Key: []byte("a"), Serializable: true})
	require.Equal(t, codes.Unavailable, grpcstatus.Code(err))
	health, err := grpc_health_v1.NewHealthClient(s.connection).Check(s.ctx, &grpc_health_v1.HealthCheckRequest{})
	require.NoError(t, err)
	require.Equal(t, grpc_health_v1.HealthCheckResponse_NOT_SERVING, health.Status)

	stream, err := pb.NewMaintenanceClient(s.connection).Snapshot(s.ctx, &pb.SnapshotRequest{})
	require.NoError(t, err)
	_, err = stream.Recv()
	require.Equal(t, codes.Unavailable, grpcstatus.Code(err))
	_, err = s.client.SnapshotWithVersion(rpcmeta.AllowWithoutQuorum(s.ctx))
	require.NoError(t, err)
}

func TestClientRepeatsWriteThatMemberRefused(t *testing.T) {
	s := startTestServer(t, api.Config{})
	s.setServing(false)
	time.AfterFunc(500*time.Millisecond, func() { s.setServing(true) })
	response, err := s.client.Put(s.ctx, "a", "1")
	require.NoError(t, err)
	require.EqualValues(t, 2, response.Header.Revision)
}

func TestStreamsEndWhenMemberCannotServeThem(t *testing.T) {
	s := startTestServer(t, api.Config{NoLeaderTimeout: time.Millisecond})
	needsLeader, plain := s.openWatchStream(clientv3.WithRequireLeader(s.ctx), t), s.openWatchStream(s.ctx, t)
	s.removeLeader()
	_, err := needsLeader.Recv()
	require.ErrorIs(t, err, rpctypes.ErrGRPCNoLeader)

	s.setServing(false)
	_, err = plain.Recv()
	require.ErrorContains(t, err, "catching up")

	s.setServing(true)
	plain = s.openWatchStream(s.ctx, t)
	s.Shutdown(s.ctx)
	_, err = plain.Recv()
	require.ErrorIs(t, err, rpctypes.ErrGRPCStopped)
}

func TestKeepAliveRespondsInRequestOrder(t *testing.T) {
	const requestCount = 600
	s := startTestServer(t, api.Config{})
	lease, err := s.client.Grant(s.ctx, 60)
	require.NoError(t, err)
	require.Positive(t, lease.ID)
	stream, err := pb.NewLeaseClient(s.connection).LeaseKeepAlive(s.ctx)
	require.NoError(t, err)
	for offset := range int64(requestCount) {
		require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(lease.ID) - offset}))
	}
	require.NoError(t, stream.CloseSend())
	for offset := range int64(requestCount) {
		response, err := stream.Recv()
		require.NoError(t, err)
		require.Equal(t, int64(lease.ID)-offset, response.ID)
		require.Equal(t, offset == 0, response.TTL == 60)
	}
	_, err = stream.Recv()
	require.ErrorIs(t, err, io.EOF)
}

func TestBackupIsPaddedAndChecksummed(t *testing.T) {
	for _, sizeBytes := range []int{1, 512, 3<<20 + 5} {
		s := startTestServer(t, api.Config{})
		s.backend.backup = bytes.Repeat([]byte{1}, sizeBytes)
		response, err := s.client.SnapshotWithVersion(s.ctx)
		require.NoError(t, err)
		data, err := io.ReadAll(response.Snapshot)
		require.NoError(t, err)

		require.Len(t, data, (sizeBytes+511)/512*512+sha256.Size)
		content := data[:len(data)-sha256.Size]
		require.Equal(t, s.backend.backup, bytes.TrimRight(content, "\x00"))
		require.Equal(t, sha256.Sum256(content), [sha256.Size]byte(data[len(content):]))
	}
}

func TestBackupFailsIfClientStopsReceiving(t *testing.T) {
	s := startTestServer(t, api.Config{BackupSendTimeout: 50 * time.Millisecond})
	s.backend.backup = make([]byte, 64<<20)
	stream, err := pb.NewMaintenanceClient(s.connection).Snapshot(s.ctx, &pb.SnapshotRequest{})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return s.backend.failedBackupCount.Load() == 1 }, testTimeout, time.Millisecond)
	for err == nil {
		_, err = stream.Recv()
	}
	require.Equal(t, codes.DeadlineExceeded, grpcstatus.Code(err))
}

func TestHTTPEndpoints(t *testing.T) {
	s := startTestServer(t, api.Config{})
	requireResponse := func(path string, expectedCode int, expectedText string) {
		t.Helper()
		recorder := httptest.NewRecorder()
		s.HTTP.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
		require.Equal(t, expectedCode, recorder.Code, path)
		require.Contains(t, recorder.Body.String(), expectedText)
	}
	requireResponse("/readyz?verbose", http.StatusOK, "[+]linearizable_read ok")
	requireResponse("/health", http.StatusOK, `{"health":"true","reason":""}`)
	requireResponse("/version", http.StatusOK, `{"etcdserver":"3.7.4","etcdcluster":"3.7.0","storage":"3.7.0"}`)

	s.backend.updateStatus(func(member *status.Status) { member.IsLearner = true })
	requireResponse("/readyz", http.StatusServiceUnavailable, "[-]non_learner")
	requireResponse("/readyz?exclude=non_learner", http.StatusOK, "ok")

	alarm := &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: 1, Alarm: pb.AlarmType_CORRUPT}
	_, err := pb.NewMaintenanceClient(s.connection).Alarm(s.ctx, alarm)
	require.NoError(t, err)
	requireResponse("/readyz/data_corruption", http.StatusServiceUnavailable, "CORRUPT")
	requireResponse("/health", http.StatusServiceUnavailable, "ALARM CORRUPT")
	requireResponse("/metrics", http.StatusOK, `grpc_code="OK",grpc_method="Alarm",grpc_service="etcdserverpb.Maintenance",grpc_type="unary"} 1`)

	s.removeLeader()
	requireResponse("/health?exclude=CORRUPT", http.StatusServiceUnavailable, "RAFT NO LEADER")
	requireResponse("/health?exclude=CORRUPT&serializable=true", http.StatusOK, `"true"`)
	s.setServing(false)
	requireResponse("/livez", http.StatusOK, "ok")
}

func TestShutdownDoesNotWaitForStalledHandshake(t *testing.T) {
	t.Parallel()
	s := startTestServer(t, api.Config{})
	connection, err := net.Dial("tcp", s.connection.Target())
	require.NoError(t, err)
	defer connection.Close()
	// The server's settings show that it has begun the handshake.
	_, err = connection.Read(make([]byte, 1))
	require.NoError(t, err)
	startTime := time.Now()
	s.Shutdown(s.ctx)
	require.Less(t, time.Since(startTime), time.Minute)
}

func TestShutdownDoesNotWaitForStalledClient(t *testing.T) {
	s := startTestServer(t, api.Config{})
	s.backend.backup = make([]byte, 16<<20)
	transport := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	client := &http.Client{Transport: transport}
	emptyMessage := bytes.NewReader(make([]byte, 5))
	response, err := client.Post("http://"+s.connection.Target()+pb.Maintenance_Snapshot_FullMethodName, "application/grpc", emptyMessage)
	require.NoError(t, err)
	defer response.Body.Close()
	// The first message exceeds the receive buffer, so its write has begun and cannot end.
	_, err = response.Body.Read(make([]byte, 1))
	require.NoError(t, err)

	drainCtx, cancelDrain := context.WithCancel(s.ctx)
	cancelDrain()
	stopped := make(chan struct{})
	go func() {
		s.Shutdown(drainCtx)
		close(stopped)
	}()
	select {
	case <-stopped:
	case <-s.ctx.Done():
		t.Fatal("Shutdown has not returned")
	}
}

// The files of a backup are fixed at its start, and its own load can make the member lag.
func TestBackupContinuesAfterMemberStopsServing(t *testing.T) {
	s := startTestServer(t, api.Config{})
	s.backend.backup = make([]byte, 64<<20)
	response, err := s.client.SnapshotWithVersion(s.ctx)
	require.NoError(t, err)
	// The second watch ends a whole check interval after the first.
	for range 2 {
		s.setServing(true)
		watch := s.openWatchStream(s.ctx, t)
		s.setServing(false)
		_, err = watch.Recv()
		require.Equal(t, codes.Unavailable, grpcstatus.Code(err))
	}
	sizeBytes, err := io.Copy(io.Discard, response.Snapshot)
	require.NoError(t, err)
	require.EqualValues(t, len(s.backend.backup)+sha256.Size, sizeBytes)
}
