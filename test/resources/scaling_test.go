package resources

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

const (
	objectPrefix = "/objects/"
	pollInterval = 20 * time.Millisecond
)

// scalingCase is a way to exhaust a member, whose load is proportional to size.
type scalingCase struct {
	name string
	size int
	run  func(run *scalingRun, size int)
}

// BenchmarkScaling reports the cost of each case to one member, at its size and at ten times that. Use -benchtime 1x.
func BenchmarkScaling(b *testing.B) {
	for _, current := range scalingCases {
		for _, size := range []int{current.size, 10 * current.size} {
			b.Run(fmt.Sprint(current.name, "/", size), func(b *testing.B) { current.run(&scalingRun{B: b, ctx: b.Context()}, size) })
		}
	}
}

type scalingRun struct {
	*testing.B
	ctx    context.Context
	member *localcluster.Member
	client *client.Client
}

func (r *scalingRun) startMember(flags ...string) {
	r.startCluster(localcluster.Config{ExtraFlags: flags})
}

func (r *scalingRun) startMemberOnDisk(sizeBytes int, flags ...string) {
	directory := r.TempDir()
	r.startCluster(localcluster.Config{Binary: clustertest.WrapWithSmallDisk(r, directory, sizeBytes), Directory: directory, ExtraFlags: flags})
}

func (r *scalingRun) startCluster(config localcluster.Config) {
	cluster := clustertest.StartCluster(r, config)
	r.member, r.client = cluster.GetMembers()[0], client.Wrap(clustertest.NewClient(r, cluster))
}

func (r *scalingRun) readMetric(name string) float64 {
	response, err := http.Get(r.member.ClientURL + "/metrics")
	require.NoError(r, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(r, err)
	_, rest, _ := strings.Cut(string(metrics), "\n"+name+" ")
	value, err := strconv.ParseFloat(rest[:strings.IndexByte(rest, '\n')], 64)
	require.NoError(r, err)
	return value
}

// measurePhase reports the duration of runPhase, and the member's processor time, allocations and peak memory in it.
func (r *scalingRun) measurePhase(runPhase func()) {
	const cpuMetric, allocationMetric = "process_cpu_seconds_total", "go_memstats_alloc_bytes_total"
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	peakBytes := make(chan uint64, 1)
	go func() { peakBytes <- measurePeakMemory(ctx, r, r.member) }()
	cpuSeconds, allocatedBytes, startTime := r.readMetric(cpuMetric), r.readMetric(allocationMetric), time.Now()
	runPhase()
	r.ReportMetric(time.Since(startTime).Seconds(), "s")
	r.ReportMetric(r.readMetric(cpuMetric)-cpuSeconds, "CPU-s")
	r.ReportMetric((r.readMetric(allocationMetric)-allocatedBytes)/(1<<20), "allocated-MiB")
	cancel()
	r.ReportMetric(float64(<-peakBytes>>20), "peak-MiB")
	r.ReportMetric(0, "ns/op")
}

// runConcurrently calls execute with each index below count.
func (r *scalingRun) runConcurrently(concurrency, count int, execute func(index int) error) {
	var calls errgroup.Group
	calls.SetLimit(concurrency)
	for index := range count {
		calls.Go(func() error { return execute(index) })
	}
	require.NoError(r, calls.Wait())
}

func (r *scalingRun) commitOps(ops ...clientv3.Op) error {
	_, err := r.client.Txn(r.ctx).Then(ops...).Commit()
	return err
}

func (r *scalingRun) waitUntil(isDone func() bool) {
	require.Eventually(r, isDone, clustertest.Timeout, pollInterval)
}

func formatObjectKey(index int) string { return fmt.Sprintf("%s%08d", objectPrefix, index) }

func newRandomValue(sizeBytes int) string {
	value := make([]byte, sizeBytes)
	_, _ = rand.Read(value)
	return string(value)
}

// storeObjects gives count objects the same random value.
func (r *scalingRun) storeObjects(count, valueBytes int) {
	value, txnSize := newRandomValue(valueBytes), min(maxTxnOps, max(1, (1<<20)/valueBytes))
	r.runConcurrently(4, (count+txnSize-1)/txnSize, func(txnIndex int) error {
		var puts []clientv3.Op
		for index := txnIndex * txnSize; index < min(count, (txnIndex+1)*txnSize); index++ {
			puts = append(puts, clientv3.OpPut(formatObjectKey(index), value))
		}
		return r.commitOps(puts...)
	})
}

func (r *scalingRun) deleteObjects() {
	require.NoError(r, r.commitOps(clientv3.OpDelete(objectPrefix, clientv3.WithPrefix())))
}
