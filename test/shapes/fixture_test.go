package shapes

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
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
	b      *testing.B
	ctx    context.Context
}

func startFixture(b *testing.B) *fixture {
	cluster := clustertest.StartCluster(b, localcluster.Config{})
	client := clustertest.NewClient(b, cluster)
	return &fixture{client, historypb.NewHistoryClient(client.ActiveConnection()), clustertest.NewClient(b, cluster), b, b.Context()}
}

func formatKey(index int) string { return fmt.Sprintf("%s%08d", prefix, index) }

// newValue returns a value of which a quarter is incompressible.
func newValue(seed, sizeBytes int) string {
	value, random := make([]byte, sizeBytes), rand.New(rand.NewPCG(uint64(seed), 0))
	for index := range sizeBytes / 4 {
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
	groupSize := min(max(txnBytes/valueBytes, 1), txnOpCount)
	f.runConcurrently(keyCount/groupSize, 4, func(group int) error {
		var puts []clientv3.Op
		for index := group * groupSize; index < (group+1)*groupSize; index++ {
			puts = append(puts, clientv3.OpPut(formatKey(index), newValue(index+version, valueBytes), options...))
		}
		_, err := f.Txn(f.ctx).Then(puts...).Commit()
		return err
	})
	return f.getKeys(prefix).Header.Revision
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
	var prober errgroup.Group
	prober.Go(func() (err error) {
		for ; err == nil && ctx.Err() == nil; time.Sleep(probeInterval) {
			start := time.Now()
			_, err = f.prober.Put(f.ctx, "/probe", "")
			longestWrite = max(longestWrite, time.Since(start))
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
	fmt.Printf("%-52s %9.1f ms   longest write %7.1f ms\n", name, duration.Seconds()*1000, longestWrite.Seconds()*1000)
}
