package shapes

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

var size = flag.Int("size", 1_000_000, "the number of keys or versions, at least 100,000")

const (
	prefix        = "/objects/"
	prefixEnd     = "/objects0"
	probeInterval = 2 * time.Millisecond
	txnBytes      = 256 << 10
	txnOpCount    = 100
)

type fixture struct {
	*clientv3.Client
	history historypb.HistoryClient
	// prober has its own connection, so that its writes do not queue behind a large response.
	prober *clientv3.Client
	member *localcluster.Member
	b      *testing.B
	ctx    context.Context
}

func startFixture(b *testing.B, flags ...string) *fixture {
	cluster := clustertest.StartCluster(b, localcluster.Config{ExtraFlags: flags})
	client := clustertest.NewClient(b, cluster)
	return &fixture{
		Client: client, history: historypb.NewHistoryClient(client.ActiveConnection()), prober: clustertest.NewClient(b, cluster),
		member: cluster.GetMembers()[0], b: b, ctx: b.Context(),
	}
}

func formatKey(index int) string { return fmt.Sprintf("%s%08d", prefix, index) }

// newValue returns a value of which a quarter is incompressible.
func newValue(seed, sizeBytes int) string { return newRandomValue(seed, sizeBytes, sizeBytes/4) }

func newRandomValue(seed, sizeBytes, randomBytes int) string {
	value, random := make([]byte, sizeBytes), rand.New(rand.NewPCG(uint64(seed), 0))
	for index := range randomBytes {
		value[index] = byte(random.Uint32())
	}
	return string(value)
}

// runConcurrently calls run for every index below count.
func (f *fixture) runConcurrently(count, concurrency int, run func(index int) error) {
	var group errgroup.Group
	for worker := range concurrency {
		group.Go(func() (err error) {
			for index := worker; index < count && err == nil; index += concurrency {
				err = run(index)
			}
			return err
		})
	}
	require.NoError(f.b, group.Wait())
}

// putKeys writes the first keyCount keys with values that depend on version, and returns the last revision.
func (f *fixture) putKeys(keyCount, valueBytes, version int, options ...clientv3.OpOption) int64 {
	return f.commitInGroups(keyCount, min(max(txnBytes/valueBytes, 1), txnOpCount), func(index int) clientv3.Op {
		return clientv3.OpPut(formatKey(index), newValue(index+version, valueBytes), options...)
	})
}

// commitInGroups commits an operation for every index below count, and returns the last revision.
func (f *fixture) commitInGroups(count, groupSize int, newOperation func(index int) clientv3.Op) int64 {
	f.runConcurrently(count/groupSize, 4, func(group int) error {
		var operations []clientv3.Op
		for index := group * groupSize; index < (group+1)*groupSize; index++ {
			operations = append(operations, newOperation(index))
		}
		_, err := f.Txn(f.ctx).Then(operations...).Commit()
		return err
	})
	return f.getKeys(prefix).Header.Revision
}

// getMemoryMiB returns the server's anonymous memory, or zero on a system without /proc.
func (f *fixture) getMemoryMiB() int {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", f.member.GetPID()))
	_, field, _ := strings.Cut(string(status), "RssAnon:")
	var sizeKiB int
	_, _ = fmt.Sscan(field, &sizeKiB)
	return sizeKiB >> 10
}

func (f *fixture) getKeys(key string, options ...clientv3.OpOption) *clientv3.GetResponse {
	response, err := f.Get(f.ctx, key, options...)
	require.NoError(f.b, err)
	return response
}

// measureRequest runs run once, and checks the count that it returns.
func (f *fixture) measureRequest(name string, expectedCount int, run func() (count int, err error)) {
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	var longestWrite time.Duration
	var peakMemoryMiB int
	var prober errgroup.Group
	prober.Go(func() (err error) {
		for ; err == nil && ctx.Err() == nil; time.Sleep(probeInterval) {
			start := time.Now()
			_, err = f.prober.Put(f.ctx, "/probe", "")
			longestWrite, peakMemoryMiB = max(longestWrite, time.Since(start)), max(peakMemoryMiB, f.getMemoryMiB())
		}
		return err
	})
	start := time.Now()
	count, err := run()
	duration := time.Since(start)
	cancel()
	require.NoError(f.b, prober.Wait(), name)
	require.NoError(f.b, err, name)
	require.Equal(f.b, expectedCount, count, name)
	fmt.Printf("%-56s %9.1f ms   longest write %7.1f ms   memory %5d MiB\n",
		name, duration.Seconds()*1000, longestWrite.Seconds()*1000, peakMemoryMiB)
}
