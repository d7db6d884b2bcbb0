package member

import (
	"errors"
	"fmt"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

// requireOldestVisible checks that every call of the etcd API accepts revision and refuses the one before it.
func (c *testCluster) requireOldestVisible(client *clientv3.Client, revision int64) {
	t, ctx := c.T, c.Context
	for name, readRevision := range map[string]func(int64) error{
		"Range": func(revision int64) error {
			_, err := client.Get(ctx, "/test/", clientv3.WithPrefix(), clientv3.WithRev(revision))
			return err
		},
		"RangeStream": func(revision int64) error {
			stream, err := pb.NewKVClient(client.ActiveConnection()).RangeStream(ctx, &pb.RangeRequest{Key: []byte("/test/"), RangeEnd: []byte("/test0"), Revision: revision})
			require.NoError(t, err)
			_, err = stream.Recv()
			return rpctypes.Error(err)
		},
		"ReadTxn": func(revision int64) error {
			_, err := client.Txn(ctx).Then(clientv3.OpGet("a", clientv3.WithRev(revision))).Else(clientv3.OpGet("a", clientv3.WithRev(1))).Commit()
			return err
		},
		"WriteTxn": func(revision int64) error {
			_, err := client.Txn(ctx).Then(clientv3.OpDelete("absent"), clientv3.OpGet("a", clientv3.WithRev(revision))).Commit()
			return err
		},
		"HashKV": func(revision int64) error {
			_, err := client.HashKV(ctx, client.Endpoints()[0], revision)
			return err
		},
		"Watch": func(startRevision int64) error {
			response := <-client.Watch(ctx, "/test/", clientv3.WithPrefix(), clientv3.WithRev(startRevision))
			require.Contains(t, []int64{0, revision}, response.CompactRevision)
			return response.Err()
		},
	} {
		require.ErrorIs(t, readRevision(revision-1), rpctypes.ErrCompacted, "%s on %s", name, client.Endpoints())
		require.NoError(t, readRevision(revision), "%s on %s", name, client.Endpoints())
	}
}

func TestCompactHidesRevisionsFromTheEtcdAPIOnly(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{MemberCount: 3, ExtraFlags: []string{"--hide-compacted-revisions"}})
	require.NoError(t, c.Members[2].Stop())
	require.NoError(t, c.Members[2].Start("--hide-compacted-revisions=false"))
	require.NoError(t, c.Members[2].WaitUntilReady(c.Context))
	addProxy := func(endpoints ...string) *clientv3.Client {
		return clustertest.NewProxyClient(t, clustertest.AddProxy(t, c.Cluster, localcluster.ProxyConfig{Endpoints: endpoints}))
	}
	direct, proxied := c.NewClient(c.Members[0]), addProxy()
	require.True(t, (<-proxied.Watch(c.Context, "/test/", clientv3.WithPrefix(), clientv3.WithCreatedNotify())).Created)
	c.WriteKeys(c.Members[0], 6)
	_, err := direct.Compact(c.Context, 3)
	require.NoError(t, err)
	waitUntilCompacted(t, direct, 2)

	_, err = direct.Compact(c.Context, 5)
	require.NoError(t, err)
	for _, client := range []*clientv3.Client{proxied, direct, c.NewClient(c.Members[2]), addProxy(proxied.Endpoints()...)} {
		// A linearizable read makes the server current for the local ones.
		_, err = client.Get(c.Context, "/test/00000001", clientv3.WithRev(4))
		require.ErrorIs(t, err, rpctypes.ErrCompacted)
		c.requireOldestVisible(client, 5)
	}

	runRevctl := func(client *clientv3.Client, arguments ...string) string {
		output, err := exec.CommandContext(c.Context, clustertest.BuildProgram(t, "revctl"), append(arguments, "--endpoints", client.Endpoints()[0])...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	for _, client := range []*clientv3.Client{direct, proxied} {
		const key = "/test/00000001"
		_, err = client.Put(c.Context, key, "changed")
		require.NoError(t, err)
		require.Contains(t, runRevctl(client, "get", key, "--revision=2"), key)
		require.Contains(t, runRevctl(client, "diff", key, "--from=2"), "+changed")
		runRevctl(client, "restore", key, "--revision=2", "--yes")
		response, err := client.Get(c.Context, key)
		require.NoError(t, err)
		require.Equal(t, key, string(response.Kvs[0].Value))
	}
}

func TestAutoCompactionWorksWithoutAWindow(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{ExtraFlags: []string{"--history-retention=0", "--auto-compaction-retention=200ms"}})
	c.WriteKeys(c.Members[0], 3)
	client := c.NewClient()
	waitUntilCompacted(t, client, 3)
	_, err := client.Get(c.Context, "key", clientv3.WithRev(4))
	require.NoError(t, err)
}

func waitUntilCompacted(t *testing.T, client *clientv3.Client, revision int64) {
	t.Helper()
	processtest.WaitUntilSucceeds(t, func() error {
		_, err := client.Get(t.Context(), "key", clientv3.WithRev(revision))
		if errors.Is(err, rpctypes.ErrCompacted) {
			return nil
		}
		return errors.Join(err, fmt.Errorf("revision %d is not compacted", revision))
	})
}
