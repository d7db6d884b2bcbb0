package resources

import (
	"context"
	"flag"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

var (
	seed         = flag.Uint64("seed", 1, "the seed of the requests")
	scale        = flag.Int("scale", 1, "the factor on the number of clients")
	loadDuration = flag.Duration("duration", 30*time.Second, "the duration of the load")
	budgetBytes  = flag.Uint64("memory-budget", 512<<20, "the memory budget of each member, in bytes")
)

const (
	diskBytes       = 512 << 20
	descriptorLimit = 256
	// The numbers of clients at a scale of 1.
	activeClientCount = 12
	pausedClientCount = 6
)

func startLimitedCluster(t *testing.T) *localcluster.Cluster {
	directory := t.TempDir()
	command := fmt.Sprintf(`ulimit -n %d && exec %s "$@"`, descriptorLimit, clustertest.WrapWithSmallDisk(t, directory, diskBytes))
	return clustertest.StartCluster(t, localcluster.Config{
		Binary: clustertest.WriteScript(t, command), MemberCount: 3, Directory: directory,
		ExtraFlags: []string{fmt.Sprint("--memory-budget=", *budgetBytes), "--history-retention=10s"},
	})
}

// measurePeakMemory samples the member's anonymous memory until ctx ends.
func measurePeakMemory(ctx context.Context, t testing.TB, member *localcluster.Member) (peakBytes uint64) {
	var status procfs.ProcStatus
	process, err := procfs.NewProc(member.GetPID())
	for ; ctx.Err() == nil && err == nil; time.Sleep(5 * time.Millisecond) {
		status, err = process.NewStatus()
		peakBytes = max(peakBytes, status.RssAnon)
	}
	assert.NoError(t, err, member.Name)
	return peakBytes
}

func monitorMemory(ctx context.Context, t *testing.T, member *localcluster.Member) {
	peakBytes := measurePeakMemory(ctx, t, member)
	assert.Less(t, peakBytes, *budgetBytes, member.Name)
	t.Logf("%s: peak of %d MiB", member.Name, peakBytes>>20)
}

func storeKeys(t *testing.T, client *clientv3.Client) {
	random := newGenerator(*seed, -1)
	for index := range storedKeyCount {
		_, err := client.Txn(clustertest.NewContext(t)).Then(
			clientv3.OpPut(string(largeKeys.formatKey(index)), string(random.drawValue(largeValueBytes))),
			clientv3.OpPut(string(smallKeys.formatKey(index)), string(random.drawValue(smallValueBytes))),
		).Commit()
		require.NoError(t, err)
	}
}

func runLoad(t *testing.T, cluster *localcluster.Cluster) {
	ctx, cancel := context.WithTimeout(t.Context(), *loadDuration)
	defer cancel()
	load, members := &workload{t: t, ctx: ctx, resultCounts: map[string]int{}}, cluster.GetMembers()
	var clients sync.WaitGroup
	for _, member := range members {
		client := clustertest.NewClient(t, cluster, member)
		clients.Go(func() { load.runProbe(client, "probe/"+member.Name) })
	}
	for index := range (activeClientCount + pausedClientCount) * *scale {
		random, member := newGenerator(*seed, index), members[index%len(members)]
		connection := dialMember(t, member)
		if index < activeClientCount**scale {
			clients.Go(func() { load.runActiveClient(random, connection) })
			continue
		}
		if index%2 == 0 {
			connection = dialMember(t, member, newPausedDialer(t.Context()))
		}
		time.AfterFunc(time.Duration(random.Int64N(int64(*loadDuration*2/3))), func() { load.runPausedClient(random, connection) })
	}
	time.Sleep(*loadDuration * 2 / 3)
	var idleConnections []net.Conn
	for _, member := range members {
		idleConnections = append(idleConnections, openIdleConnections(t, member, 2*descriptorLimit)...)
	}
	clients.Wait()
	for _, connection := range idleConnections {
		require.NoError(t, connection.Close())
	}
	load.logResults()
}

// requireRecovery waits until each member serves the largest requests on a new connection, and compares their data.
func requireRecovery(t *testing.T, cluster *localcluster.Cluster) {
	ctx, startTime := clustertest.NewContext(t), time.Now()
	for _, member := range cluster.GetMembers() {
		require.True(t, member.GetProcess().IsRunning(), member.Name)
		client := clustertest.NewClient(t, cluster, member)
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			_, err := client.Put(ctx, "recovered", string(make([]byte, maxValueBytes)))
			require.NoError(t, err)
			response, err := client.Get(ctx, string(largeKeys), clientv3.WithPrefix())
			require.NoError(t, err)
			require.Len(t, response.Kvs, storedKeyCount)
			hashes := map[uint32]bool{}
			for _, endpoint := range cluster.GetEndpoints() {
				hash, err := client.HashKV(ctx, endpoint, response.Header.Revision)
				require.NoError(t, err)
				hashes[hash.Hash] = true
			}
			require.Len(t, hashes, 1)
		}, clustertest.Timeout, 100*time.Millisecond, member.Name)
	}
	t.Logf("recovered after %s", time.Since(startTime))
}

func TestMembersSurviveRandomRequestsWithinTheirLimits(t *testing.T) {
	cluster := startLimitedCluster(t)
	storeKeys(t, clustertest.NewClient(t, cluster))
	var monitors sync.WaitGroup
	defer monitors.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for _, member := range cluster.GetMembers() {
		monitors.Go(func() { monitorMemory(ctx, t, member) })
	}
	runLoad(t, cluster)
	requireRecovery(t, cluster)
}
