package member

import (
	"context"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

func TestStatusNeverGoesBackwards(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{MemberCount: 3})
	member := c.Members[0]
	c.WriteKeys(member, 5)
	maintenance := pb.NewMaintenanceClient(c.NewClient(member).ActiveConnection())
	earlier, err := maintenance.Status(c.Context, &pb.StatusRequest{})
	require.NoError(t, err)
	checkStatus := func(ctx context.Context) error {
		later, err := maintenance.Status(ctx, &pb.StatusRequest{}, grpc.WaitForReady(true))
		if err == nil {
			assert.GreaterOrEqual(t, later.Header.Revision, earlier.Header.Revision)
			assert.GreaterOrEqual(t, later.RaftAppliedIndex, earlier.RaftAppliedIndex)
			assert.GreaterOrEqual(t, later.RaftIndex, earlier.RaftIndex)
			assert.GreaterOrEqual(t, later.RaftTerm, earlier.RaftTerm)
		}
		return err
	}

	require.NoError(t, member.Stop())
	require.NoError(t, member.Wipe())
	// The others cannot reach the member at this address, so it never catches up.
	require.NoError(t, member.Start("--listen-peer-urls=http://"+processtest.ReserveAddress(t), "--election-timeout=50s"))
	c.GetMemberID(member)
	shortCtx, cancel := context.WithTimeout(c.Context, 2*time.Second)
	defer cancel()
	require.Error(t, checkStatus(shortCtx))
	require.NoError(t, member.Stop())
	require.NoError(t, member.Start())
	processtest.WaitUntilSucceeds(t, func() error { return checkStatus(c.Context) })
}

func TestWriteThatRequiresALeaderEndsWithTheQuorum(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"Leader", "Follower", "Proxy"} {
		t.Run(role, func(t *testing.T) {
			c := startCluster(t, localcluster.Config{MemberCount: 2})
			survivor, paused := c.Members[0], c.Members[1]
			if (c.RequireLeader() == survivor) == (role == "Follower") {
				survivor, paused = paused, survivor
			}
			client := c.NewClient(survivor)
			if role == "Proxy" {
				client = clustertest.NewProxyClient(t, clustertest.AddProxy(t, c.Cluster, localcluster.ProxyConfig{Endpoints: []string{survivor.ClientURL}}))
			}
			processtest.WaitUntilSucceeds(t, func() error { return c.PutNewKey(clientv3.WithRequireLeader(c.Context), client) })
			require.NoError(t, paused.Pause())
			var err error
			for err == nil { // The signal can arrive after a further write.
				err = c.PutNewKey(clientv3.WithRequireLeader(c.Context), client)
			}
			require.Contains(t, []error{rpctypes.ErrTimeoutDueToLeaderFail, rpctypes.ErrNoLeader}, err)
			require.ErrorIs(t, c.PutNewKey(clientv3.WithRequireLeader(c.Context), client), rpctypes.ErrNoLeader)
			require.NoError(t, paused.Resume())
		})
	}
}

// sumSeries adds the values of the series that match pattern, of which there must be one.
func sumSeries(t require.TestingT, exported, pattern string) (sum float64) {
	matches := regexp.MustCompile(`(?m)^`+pattern+`\S* (\S+)$`).FindAllStringSubmatch(exported, -1)
	assert.NotEmpty(t, matches, pattern)
	for _, match := range matches {
		value, err := strconv.ParseFloat(match[1], 64)
		require.NoError(t, err)
		sum += value
	}
	return sum
}

func TestEtcdMixinFindsItsSeries(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{MemberCount: 2})
	member := c.Members[0]
	c.WriteKeys(member, 3)
	require.True(t, (<-c.NewClient(member).Watch(c.Context, "key", clientv3.WithCreatedNotify())).Created)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		exported, err := processtest.FetchURL(http.DefaultClient, member.MetricsURL+"/metrics")
		require.NoError(t, err)
		getSum := func(pattern string) float64 { return sumSeries(t, exported, pattern) }
		for pattern := range strings.FieldsSeq(`etcd_server_has_leader etcd_server_leader_changes_seen_total process_resident_memory_bytes
			grpc_server_started_total\S*"unary" etcd_disk_wal_fsync_duration_seconds_bucket etcd_disk_backend_commit_duration_seconds_bucket
			etcd_network_client_grpc_received_bytes_total etcd_network_client_grpc_sent_bytes_total etcd_network_peer_sent_bytes_total
			etcd_network_peer_received_bytes_total etcd_network_peer_round_trip_time_seconds_sum`) {
			assert.Positive(t, getSum(pattern), pattern)
		}
		getSum(`grpc_server_handled_total\S*"Unavailable"\S*"unary"`)
		assert.Equal(t, 1.0, getSum(`grpc_server_started_total\S*"etcdserverpb.Watch"`)-getSum(`grpc_server_handled_total\S*"etcdserverpb.Watch"`))
		sizeBytes := getSum("etcd_mvcc_db_total_size_in_bytes")
		assert.Less(t, sizeBytes, 0.95*getSum("etcd_server_quota_backend_bytes"))
		assert.Equal(t, sizeBytes, getSum("etcd_mvcc_db_total_size_in_use_in_bytes"))
	}, clustertest.Timeout, 100*time.Millisecond)
}
