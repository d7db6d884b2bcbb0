package migration_test

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/api/migrationpb"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

const pollInterval = 10 * time.Millisecond

type fixture struct {
	*testing.T
	ctx                       context.Context
	etcdCluster, storeCluster *localcluster.Cluster
	etcd, store               *clientv3.Client
	// These are the values of --from and --endpoints.
	etcdEndpoints, storeEndpoints string
}

func newFixture(t *testing.T, memberCount int, storeFlags ...string) *fixture {
	t.Parallel()
	f := &fixture{T: t}
	clustertest.BuildProgram(t, "revctl")
	f.etcdCluster = clustertest.StartCluster(t, localcluster.Config{Binary: clustertest.FindTool(t, cmp.Or(os.Getenv("REVSTORE_SOURCE_ETCD"), "etcd")), MemberCount: memberCount})
	f.storeCluster = clustertest.StartCluster(t, localcluster.Config{MemberCount: memberCount, ExtraFlags: storeFlags})
	f.etcd, f.store = clustertest.NewClient(t, f.etcdCluster), clustertest.NewClient(t, f.storeCluster)
	f.ctx, f.etcdEndpoints = clustertest.NewContext(t), strings.Join(f.etcdCluster.GetEndpoints(), ",")
	f.storeEndpoints = strings.Join(f.storeCluster.GetEndpoints(), ",")
	return f
}

type process struct {
	*exec.Cmd
	output strings.Builder
}

func (f *fixture) startCommand(name string, flags ...string) *process {
	p := &process{Cmd: exec.CommandContext(f.ctx, clustertest.BuildProgram(f, "revctl"), "migrate", name, "--from", f.etcdEndpoints,
		"--endpoints", f.storeEndpoints, "--work-dir", f.TempDir())}
	p.Args = append(p.Args, flags...)
	p.Stdout, p.Stderr = &p.output, &p.output
	require.NoError(f, p.Start())
	return p
}

func (f *fixture) waitForSuccess(p *process) string {
	err := p.Wait()
	f.Log(p.output.String())
	require.NoError(f, err)
	return p.output.String()
}

func (f *fixture) runCommand(name string) string { return f.waitForSuccess(f.startCommand(name)) }

func (f *fixture) requireFailure(name, expectedMessage string, flags ...string) {
	p := f.startCommand(name, flags...)
	require.Error(f, p.Wait())
	require.Contains(f, p.output.String(), expectedMessage)
}

func (f *fixture) killProcess(p *process) {
	require.NoError(f, p.Process.Kill())
	require.EqualError(f, p.Wait(), "signal: killed", p.output.String())
}

func (f *fixture) commitOperations(client *clientv3.Client, operations ...clientv3.Op) (revision int64) {
	response, err := client.Txn(f.ctx).Then(operations...).Commit()
	require.NoError(f, err)
	return response.Header.Revision
}

func (f *fixture) grantLease(ttlSeconds int64) clientv3.LeaseID {
	response, err := f.etcd.Grant(f.ctx, ttlSeconds)
	require.NoError(f, err)
	return response.ID
}

// readState returns the revision, every field of every key, and the granted TTL of every lease.
func (f *fixture) readState(client *clientv3.Client) map[string]string {
	keys, err := client.Get(f.ctx, "", clientv3.WithPrefix())
	require.NoError(f, err)
	state := map[string]string{"revision": fmt.Sprint(keys.Header.Revision)}
	for _, version := range keys.Kvs {
		state[string(version.Key)] = version.String()
	}
	leases, err := client.Leases(f.ctx)
	require.NoError(f, err)
	for _, lease := range leases.Leases {
		status, err := client.TimeToLive(f.ctx, lease.ID, clientv3.WithAttachedKeys())
		require.NoError(f, err)
		state[fmt.Sprint("lease ", lease.ID)] = fmt.Sprint(status.GrantedTTL, len(status.Keys))
	}
	return state
}

// waitForCopy returns once the store has etcd's current revision.
func (f *fixture) waitForCopy() {
	revision := f.commitOperations(f.etcd, clientv3.OpGet("/"))
	require.Eventually(f, func() bool {
		state, _ := migrationpb.NewMigrationClient(f.store.ActiveConnection()).GetState(f.ctx, &migrationpb.GetStateRequest{})
		return state.GetPhase() == migrationpb.Phase_PHASE_FOLLOWING && state.Revision >= revision
	}, clustertest.Timeout, pollInterval)
}

// copyOnce leaves a current copy that no process updates.
func (f *fixture) copyOnce() {
	follower := f.startCommand("follow")
	f.waitForCopy()
	f.killProcess(follower)
}

func (f *fixture) requireFence() {
	_, err := f.etcd.Delete(f.ctx, "", clientv3.WithPrefix())
	require.ErrorIs(f, err, rpctypes.ErrCorrupt)
}

// pauseAtFence starts a cutover and returns once it has fenced etcd. Its last request to etcd waits for resume.
func (f *fixture) pauseAtFence() (cutover *process, resume func()) {
	resumed, resume := context.WithCancel(f.Context())
	fenced, signalFence := context.WithCancel(f.ctx)
	f.etcdEndpoints = clustertest.StartProxy(f, f.etcdCluster.GetEndpoints()[0], clustertest.ProxyHooks{
		BeforeCall: func(method string) error {
			if method != pb.Lease_LeaseLeases_FullMethodName {
				return nil
			}
			response, err := f.etcd.AlarmList(f.ctx)
			if err == nil && len(response.Alarms) > 0 {
				signalFence()
				<-resumed.Done()
			}
			return nil
		},
	})
	cutover = f.startCommand("cutover")
	<-fenced.Done()
	f.requireFence()
	return cutover, resume
}

// workload writes and watches through the new cluster.
type workload struct {
	*fixture
	stopWriters   func()
	watch         clientv3.WatchChan
	firstRevision int64

	mutex          sync.Mutex // Guards the fields below.
	keysByRevision map[int64]string
	errs           []error
}

func (f *fixture) startWorkload() *workload {
	w := &workload{fixture: f, keysByRevision: map[int64]string{}, firstRevision: f.commitOperations(f.store, clientv3.OpGet("/")) + 1}
	w.watch = f.store.Watch(f.ctx, "", clientv3.WithPrefix(), clientv3.WithRev(w.firstRevision))
	running, stop := context.WithCancel(f.ctx)
	var writers sync.WaitGroup
	for writerIndex := range 4 {
		writers.Go(func() {
			for index := 0; running.Err() == nil; index++ {
				w.writeAndRead(fmt.Sprintf("/load/%d/%d", writerIndex, index%20))
			}
		})
	}
	w.stopWriters = func() {
		stop()
		writers.Wait()
	}
	f.Cleanup(w.stopWriters)
	w.waitForWrites()
	return w
}

func (w *workload) writeAndRead(key string) {
	written, err := w.store.Put(w.ctx, key, "value")
	if err == nil {
		read, err := w.store.Get(w.ctx, key)
		assert.True(w, err != nil || len(read.Kvs) == 1 && read.Kvs[0].ModRevision >= written.Header.Revision, "stale read of %s", key)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err != nil {
		w.errs = append(w.errs, err)
		return
	}
	assert.Empty(w, w.keysByRevision[written.Header.Revision], "revision %d was acknowledged twice", written.Header.Revision)
	w.keysByRevision[written.Header.Revision] = key
}

func (w *workload) countWrites() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.keysByRevision)
}

func (w *workload) waitForWrites() {
	expectedCount := w.countWrites() + 50
	require.Eventually(w, func() bool { return w.countWrites() >= expectedCount }, clustertest.Timeout, pollInterval)
}

// stopAndVerify checks that the watch has received every revision once, and every acknowledged write.
func (w *workload) stopAndVerify() (writeErrs []error) {
	w.waitForWrites()
	w.stopWriters()
	lastRevision := w.commitOperations(w.store, clientv3.OpGet("/"))
	for revision := w.firstRevision; revision <= lastRevision; {
		response := <-w.watch
		require.NotEmpty(w, response.Events, "watch ended at revision %d: %v", revision, response.Err())
		for _, event := range response.Events {
			require.Equal(w, revision, event.Kv.ModRevision)
			if w.keysByRevision[revision] == string(event.Kv.Key) {
				delete(w.keysByRevision, revision)
			}
			revision++
		}
	}
	require.Empty(w, w.keysByRevision, "acknowledged writes were lost")
	w.requireRetiredEtcd()
	return w.errs
}
