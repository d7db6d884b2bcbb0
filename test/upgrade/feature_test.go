package upgrade

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/migrationpb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/auth/accesspb"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// gatedRequests has the requests whose effect depends on a cluster version above 4. Whether they succeed is not checked.
var gatedRequests = []struct {
	features string
	send     func(c *mixedCluster, sender *client.Client)
}{
	{"AccessControl and CutoverRevocation in a migration", sendMigration},
	{"AccessControl", func(c *mixedCluster, sender *client.Client) { _, _ = sender.RoleAdd(c.ctx, "role") }},
	{"StrictFields", func(c *mixedCluster, sender *client.Client) {
		request := &pb.PutRequest{Key: []byte("/unknown-field")}
		request.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 1000, protowire.VarintType), 1))
		_, _ = pb.NewKVClient(sender.ActiveConnection()).Put(c.ctx, request)
	}},
	{"CommandHeader in a restore of a leased key", func(c *mixedCluster, sender *client.Client) {
		revision := c.putLeasedKey(sender, "/leased", 600)
		_, err := sender.Delete(c.ctx, "/leased")
		require.NoError(c.t, err)
		_, _ = sender.Restore(c.ctx, client.SelectPrefix("/leased"), revision, client.RestoreOptions{})
	}},
	{"ExportSuspendsLeases", func(c *mixedCluster, sender *client.Client) {
		c.putLeasedKey(sender, "/exported", 2)
		fence := mvcc.NewExportFence(1)
		for _, action := range []pb.AlarmRequest_AlarmAction{pb.AlarmRequest_ACTIVATE, pb.AlarmRequest_DEACTIVATE} {
			request := &pb.AlarmRequest{Action: action, MemberID: fence.MemberID, Alarm: fence.Type}
			_, err := pb.NewMaintenanceClient(sender.ActiveConnection()).Alarm(c.ctx, request)
			require.NoError(c.t, err)
			if action == pb.AlarmRequest_ACTIVATE {
				time.Sleep(4 * time.Second) // The lease is overdue.
				c.requireEqualKeys("the export fence")
			}
		}
	}},
}

func (c *mixedCluster) putLeasedKey(sender *client.Client, key string, ttlSeconds int64) (revision int64) {
	c.waitUntil("a leased key is written", func() bool {
		lease, err := sender.Grant(c.ctx, ttlSeconds)
		require.NoError(c.t, err)
		response, err := sender.Put(c.ctx, key, "", clientv3.WithLease(lease.ID))
		if err == nil {
			revision = response.Header.Revision
		}
		return err == nil
	})
	return revision
}

// sendMigration copies a role and a key from an etcd that does not exist, and revokes that key's lease in the last step.
func sendMigration(c *mixedCluster, sender *client.Client) {
	access, err := proto.Marshal(&accesspb.State{Revision: 2})
	require.NoError(c.t, err)
	version, err := proto.Marshal(&mvccpb.KeyValue{Key: []byte("/copied"), CreateRevision: 2, ModRevision: 2, Version: 1, Lease: 5})
	require.NoError(c.t, err)
	source := &migrationpb.Source{ClusterId: 7, Endpoints: []byte("unix://" + c.t.TempDir() + "/absent")}
	migrations := migrationpb.NewMigrationClient(sender.ActiveConnection())
	for _, step := range []*migrationpb.Step{
		{Source: source, Access: [][]byte{access}},
		{Source: source},
		{Phase: migrationpb.Phase_PHASE_FOLLOWING, Revision: 2, Versions: [][]byte{version}},
		{Phase: migrationpb.Phase_PHASE_FENCING, Revision: 2},
		{Phase: migrationpb.Phase_PHASE_COMPLETED, Revision: 2, Leases: []*migrationpb.Lease{{Id: 5, TtlSeconds: -1}}},
	} {
		state, err := migrations.GetState(c.ctx, &migrationpb.GetStateRequest{})
		require.NoError(c.t, err)
		step.Epoch, step.PreviousRevision = state.Epoch, state.Revision
		stream, err := migrations.ApplyStep(c.ctx)
		require.NoError(c.t, err)
		require.NoError(c.t, stream.Send(step))
		if _, err = stream.CloseAndRecv(); step.Access == nil {
			require.NoError(c.t, err)
		}
	}
}

// requireEqualKeys waits until all members have the same revision, keys and state of the migration.
func (c *mixedCluster) requireEqualKeys(description string) {
	var readers []*client.Client
	for _, member := range c.GetMembers() {
		readers = append(readers, c.newClient(member))
	}
	c.waitUntil("the members are equal after "+description, func() bool {
		c.requireNoFailure()
		states := map[string]bool{}
		for _, reader := range readers {
			migration, _ := migrationpb.NewMigrationClient(reader.ActiveConnection()).GetState(c.ctx, &migrationpb.GetStateRequest{})
			keys, err := reader.Get(c.ctx, "/", clientv3.WithPrefix())
			if err != nil || migration == nil {
				return false
			}
			states[fmt.Sprint(migration, keys.Kvs)] = true
		}
		return len(states) == 1
	})
}

func TestBuildsApplyGatedRequestsAlikeWhileVersionIsHeld(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, source release) {
		for senderIndex, name := range []string{"released proposer", "current proposer"} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				c := newMixedCluster(clustertest.NewContext(t), t, localcluster.Config{MemberCount: 3})
				members := c.GetMembers()
				c.startMembers(source.getBuild(t), members...)
				c.waitForVersion(source.version, members...)
				for _, member := range members[1:] {
					c.restartMember(member, getHoldingBuild(t))
				}
				sender := c.newClient(members[senderIndex])
				for _, request := range gatedRequests {
					request.send(c, sender)
					c.requireEqualKeys(request.features)
				}
				time.Sleep(2 * time.Second) // The members compare their state hashes in their next reports.
				c.requireNoFailure()
			})
		}
	})
}

func TestMigrationWithRoleIsRefusedBelowVersionOfUsers(t *testing.T) {
	for name, selected := range map[string]build{"released": oldestRelease.getBuild(t), "holding": getHoldingBuild(t)} {
		t.Run(name, func(t *testing.T) {
			etcd := clustertest.StartCluster(t, localcluster.Config{Binary: clustertest.FindTool(t, "etcd")})
			c := newMixedCluster(clustertest.NewContext(t), t, localcluster.Config{})
			_, err := clustertest.NewClient(t, etcd).RoleAdd(c.ctx, "role")
			require.NoError(t, err)
			c.startMembers(selected, c.GetMembers()...)
			output, err := c.runRevctl("migrate", "cutover", "--from", etcd.GetEndpoints()[0], "--work-dir", t.TempDir())
			require.Error(t, err)
			require.Contains(t, output, "users and roles need cluster version 5; upgrade every member")
			require.NotContains(t, output, "Saving a snapshot")
			require.EqualValues(t, 2, c.writeRevision(c.newClient()))
		})
	}
}
