package migration_test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func TestHistoryAndPurgeAreRefusedBeforeCutover(t *testing.T) {
	f := newFixture(t, 1)
	f.commitOperations(f.etcd, clientv3.OpPut("/secret", "leaked"))
	f.copyOnce()
	f.commitOperations(f.store, clientv3.OpDelete("/secret"))
	for _, arguments := range [][]string{{"history", "/secret"}, {"purge", "--all", "--yes"}} {
		output, err := exec.CommandContext(f.ctx, clustertest.BuildProgram(t, "revctl"), append(arguments, "--endpoints", f.storeEndpoints)...).CombinedOutput()
		require.Error(t, err, string(output))
		require.Contains(t, string(output), "is a copy of etcd")
	}
}

func TestTimeBeforeCopyOfLastRevisionIsRefused(t *testing.T) {
	f := newFixture(t, 1)
	f.commitOperations(f.etcd, clientv3.OpPut("/key", "copied"))
	f.copyOnce()
	lastRevision := f.commitOperations(f.store, clientv3.OpPut("/key", "acknowledged"))
	timeBeforeCopy := time.Now()
	f.runCommand("cutover")
	resolveTime := func(instant time.Time) (*historypb.ResolveTimeResponse, error) {
		return historypb.NewHistoryClient(f.store.ActiveConnection()).ResolveTime(f.ctx,
			&historypb.ResolveTimeRequest{Query: &historypb.ResolveTimeRequest_UnixNanos{UnixNanos: instant.UnixNano()}})
	}
	_, err := resolveTime(timeBeforeCopy)
	require.ErrorContains(t, err, "compacted")
	response, err := resolveTime(time.Now())
	require.NoError(t, err)
	require.Equal(t, lastRevision, response.Revision)
}

// clientv3 resumes a watch that has had no event at the revision of its creation.
func TestWatchCanStartAtRevisionOfSnapshot(t *testing.T) {
	for name, operations := range map[string][]clientv3.Op{
		"Empty":    nil,
		"OnePut":   {clientv3.OpPut("/key", "1")},
		"Deletion": {clientv3.OpPut("/key", "1"), clientv3.OpPut("/key", "2"), clientv3.OpDelete("/key")},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			snapshotRevision := int64(1)
			for _, operation := range operations {
				snapshotRevision = f.commitOperations(f.etcd, operation)
			}
			f.copyOnce()
			f.commitOperations(f.store, clientv3.OpPut("/key", "later"))
			f.runCommand("cutover")
			receiveFirstEvent := func(client *clientv3.Client) string {
				response := <-client.Watch(f.ctx, "/key", clientv3.WithRev(snapshotRevision), clientv3.WithPrevKV())
				require.NoError(t, response.Err())
				return (&pb.WatchResponse{Events: response.Events[:1]}).String()
			}
			require.Equal(t, receiveFirstEvent(f.etcd), receiveFirstEvent(f.store))
		})
	}
}

func TestKeyThatEtcdRecreatesInOneRevisionKeepsItsCreation(t *testing.T) {
	f := newFixture(t, 1)
	f.commitOperations(f.etcd, clientv3.OpPut("/key", "1"))
	f.copyOnce()
	createRevision := f.commitOperations(f.etcd, clientv3.OpDelete("/key", clientv3.WithFromKey()), clientv3.OpPut("/key", "2"))
	f.requireFailure("cutover", `key "/key" was deleted and created in revision 3`)
	f.commitOperations(f.etcd, clientv3.OpPut("/key", "3"))
	f.runCommand("cutover")
	response, err := f.store.Get(f.ctx, "/", clientv3.WithPrefix(), clientv3.WithMinCreateRev(createRevision))
	require.NoError(t, err)
	require.Len(t, response.Kvs, 1)
}

func TestWatchCanStartAtCompactedRevisionOfSnapshot(t *testing.T) {
	f := newFixture(t, 1)
	f.commitOperations(f.etcd, clientv3.OpPut("/updated", "1"), clientv3.OpPut("/unchanged", "1"))
	f.commitOperations(f.etcd, clientv3.OpPut("/updated", "2"))
	snapshotRevision := f.commitOperations(f.etcd, clientv3.OpPut("/updated", "3"), clientv3.OpPut("/created", "1"))
	f.compactAndCutOver(snapshotRevision)
	receiveEvents := func(client *clientv3.Client) string {
		response := <-client.Watch(f.ctx, "/", clientv3.WithPrefix(), clientv3.WithRev(snapshotRevision), clientv3.WithPrevKV())
		require.NoError(t, response.Err())
		require.Len(t, response.Events, 2)
		return (&pb.WatchResponse{Events: response.Events}).String()
	}
	require.Equal(t, receiveEvents(f.etcd), receiveEvents(f.store))
	_, err := f.store.Get(f.ctx, "/updated", clientv3.WithRev(snapshotRevision-1))
	require.ErrorContains(t, err, "compacted")
	require.NoError(t, f.storeCluster.GetMembers()[0].Restart())
	require.Equal(t, receiveEvents(f.etcd), receiveEvents(f.store))
}

func (f *fixture) compactAndCutOver(revision int64) {
	_, err := f.etcd.Compact(f.ctx, revision, clientv3.WithCompactPhysical())
	require.NoError(f, err)
	f.runCommand("cutover")
}

// This test shows a known issue, and is expected to fail. It also requires that the watch does not omit the deletion silently.
func TestWatchCanStartAtCompactedDeletionOfSnapshot(t *testing.T) {
	f := newFixture(t, 1)
	f.commitOperations(f.etcd, clientv3.OpPut("/deleted", "value"))
	snapshotRevision := f.commitOperations(f.etcd, clientv3.OpDelete("/deleted"), clientv3.OpPut("/created", "value"))
	f.compactAndCutOver(snapshotRevision)
	response := <-f.store.Watch(f.ctx, "/", clientv3.WithPrefix(), clientv3.WithRev(snapshotRevision))
	require.ErrorContains(t, response.Err(), "compacted", "the known issue no longer occurs, so this test must now require both events")
	t.Skip("expected failure: a watch cannot resume at the snapshot's revision if that is a deletion at which etcd was compacted")
}

// This test shows a known issue, and is expected to fail. It also requires that further revisions end the failure.
func TestLargeDeletionInLastRevisionIsCopied(t *testing.T) {
	const keyCount, keyBytes = 1100, 32 << 10
	f := newFixture(t, 1)
	for index := 0; index < keyCount; {
		var puts []clientv3.Op
		for ; len(puts) < 25; index++ {
			puts = append(puts, clientv3.OpPut(fmt.Sprint("/large/", index, strings.Repeat("k", keyBytes)), ""))
		}
		f.commitOperations(f.etcd, puts...)
	}
	f.copyOnce()
	f.commitOperations(f.etcd, clientv3.OpDelete("/large/", clientv3.WithPrefix()))
	f.requireFailure("cutover", "put any key a few times")
	for range 8 {
		f.commitOperations(f.etcd, clientv3.OpPut("/key", ""))
	}
	expectedState := f.readState(f.etcd)
	f.runCommand("cutover")
	require.Equal(t, expectedState, f.readState(f.store))
	t.Skip("expected failure: a deletion of over 32 MiB of key names is copied only after further revisions")
}
