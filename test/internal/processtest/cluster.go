package processtest

import (
	"context"
	"fmt"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// Fixture is a cluster of real processes that remembers every acknowledged write.
type Fixture struct {
	*localcluster.Cluster
	T       *testing.T
	Context context.Context
	Members []*localcluster.Member // The founders.

	KeyCount       atomic.Int64
	RevisionsByKey sync.Map
}

// StartCluster starts a cluster and waits until all members are ready.
func StartCluster(t *testing.T, config localcluster.Config) *Fixture {
	t.Helper()
	cluster := clustertest.StartCluster(t, config)
	return &Fixture{Cluster: cluster, T: t, Context: clustertest.NewContext(t), Members: cluster.GetMembers()}
}

// NewClient returns a client of members, by default of all.
func (c *Fixture) NewClient(members ...*localcluster.Member) *clientv3.Client {
	return clustertest.NewClient(c.T, c.Cluster, members...)
}

// PutNewKey writes a key whose value is its own name.
func (c *Fixture) PutNewKey(ctx context.Context, client *clientv3.Client) error {
	key := fmt.Sprintf("/test/%08d", c.KeyCount.Add(1))
	response, err := client.Put(ctx, key, key)
	if err == nil {
		c.RevisionsByKey.Store(key, response.Header.Revision)
	}
	return err
}

// WriteKeys waits until keyCount writes through member are acknowledged.
func (c *Fixture) WriteKeys(member *localcluster.Member, keyCount int) {
	c.T.Helper()
	client := c.NewClient(member)
	for range keyCount {
		WaitUntilSucceeds(c.T, func() error { return c.PutNewKey(c.Context, client) })
	}
}

// StartWriters writes through all members until the returned function is called.
func (c *Fixture) StartWriters() (stop func()) {
	ctx, cancel := context.WithCancel(c.Context)
	var group sync.WaitGroup
	for _, member := range c.GetMembers() {
		client := c.NewClient(member)
		group.Go(func() {
			for ctx.Err() == nil {
				// A stopped member fails its requests; only acknowledged writes are checked.
				_ = c.PutNewKey(ctx, client)
				time.Sleep(2 * time.Millisecond)
			}
		})
	}
	stop = func() { cancel(); group.Wait() }
	c.T.Cleanup(stop)
	return stop
}

// RequireAcknowledgedWrites checks that each of members, by default all, becomes ready and holds every acknowledged
// write at its revision.
func (c *Fixture) RequireAcknowledgedWrites(members ...*localcluster.Member) {
	c.T.Helper()
	if len(members) == 0 {
		members = c.GetMembers()
	}
	for _, member := range members {
		require.NoError(c.T, member.WaitUntilReady(c.Context))
		response, err := c.NewClient(member).Get(c.Context, "/test/", clientv3.WithPrefix())
		require.NoError(c.T, err)
		actualRevisions := map[any]int64{}
		for _, keyValue := range response.Kvs {
			require.Equal(c.T, keyValue.Key, keyValue.Value)
			actualRevisions[string(keyValue.Key)] = keyValue.ModRevision
		}
		for key, expectedRevision := range c.RevisionsByKey.Range {
			require.Equal(c.T, expectedRevision, actualRevisions[key], "revision of %s on %s", key, member.Name)
		}
	}
}

// RequireLeader waits until a member leads, and returns it.
func (c *Fixture) RequireLeader() *localcluster.Member {
	c.T.Helper()
	leader, err := c.FindLeader(c.Context)
	require.NoError(c.T, err)
	return leader
}

// GetMemberID waits until member reports its id.
func (c *Fixture) GetMemberID(member *localcluster.Member) (id uint64) {
	c.T.Helper()
	WaitUntilSucceeds(c.T, func() error {
		status, err := member.GetStatus(c.Context)
		if err == nil {
			id = status.Header.MemberId
		}
		return err
	})
	return id
}

// MoveLeader transfers leadership to target.
func (c *Fixture) MoveLeader(target *localcluster.Member) {
	c.T.Helper()
	WaitUntilSucceeds(c.T, func() error {
		_, err := c.NewClient(c.RequireLeader()).MoveLeader(c.Context, c.GetMemberID(target))
		return err
	})
}

// ApplyToEach calls a method of localcluster.Member on each of members.
func (c *Fixture) ApplyToEach(method func(*localcluster.Member) error, members ...*localcluster.Member) {
	c.T.Helper()
	for _, member := range members {
		require.NoError(c.T, method(member))
	}
}

// RunRevctl returns the combined output of revctl with arguments.
func (c *Fixture) RunRevctl(arguments ...string) (string, error) {
	command := exec.CommandContext(c.Context, clustertest.BuildProgram(c.T, "revctl"), arguments...)
	output, err := command.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("revctl %q: %w: %s", arguments, err, output)
	}
	return string(output), err
}
