package resources

import (
	"context"
	"fmt"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

var scalingCases = []scalingCase{
	{"ExpiryOfDeltas", 4000, runExpiryOfDeltas},
	{"DeletionOnFullDiskMiB", 300, runDeletionOnFullDisk},
	{"AlarmAfterDeletionMiB", 64, runAlarmAfterDeletion},
	{"ChurnTxns", 2000, runChurn},
	{"IgnoreValueTxns", 4, runIgnoreValueTxns},
	{"RecentEvents", 500, runRecentEvents},
	{"RestoreThatDeletes", 150, runRestoreThatDeletes},
	{"HistoryPages", 200, runHistoryPages},
	{"RefusedSortedRange", 200, runRefusedSortedRange},
	{"PausedRanges", 3, runPausedRanges},
	{"Compactions", 1000, runCompactions},
	{"IdleConnections", 1000, runIdleConnections},
	{"AbandonedRanges", 100, runAbandonedRanges},
	{"WatchersBesideLargeRevision", 10_000, runWatchersBesideLargeRevision},
	{"PagedLists", 12, runPagedLists},
	{"CurrentBesideLaggingWatcher", 50_000, runCurrentBesideLaggingWatcher},
	{"LeaseExpiry", 30_000, runLeaseExpiry},
	{"RenewalsBesideWriters", 1000, runRenewalsBesideWriters},
}

var sortByValue = []clientv3.OpOption{clientv3.WithPrefix(), clientv3.WithSort(clientv3.SortByValue, clientv3.SortAscend)}

// purgeHistory returns once the files of the history are replaced.
func (r *scalingRun) purgeHistory() {
	oldestRevision, err := r.client.Purge(r.ctx, 0)
	require.NoError(r, err)
	r.waitUntil(func() bool {
		retention, _ := r.client.GetRetention(r.ctx)
		return retention.GetErasedRevision() >= oldestRevision
	})
}

func (r *scalingRun) putProbe() error { return r.commitOps(clientv3.OpPut("probe", "")) }

func (r *scalingRun) putRandomKeys(prefix string, keyBytes int) error {
	puts := make([]clientv3.Op, maxTxnOps)
	for index := range puts {
		puts[index] = clientv3.OpPut(prefix+newRandomValue(keyBytes), "")
	}
	return r.commitOps(puts...)
}

// At the larger size, the disk has no space for a second copy of the values.
func runExpiryOfDeltas(r *scalingRun, objectCount int) {
	const valueBytes, logAndMarginBytes = 50 << 10, 560 << 20
	r.startMemberOnDisk(logAndMarginBytes + objectCount*valueBytes*3/2)
	revisions := make([]int64, objectCount)
	writeObjects := func(suffix string) {
		r.runConcurrently(8, objectCount, func(index int) error {
			key, value := formatObjectKey(index), make([]byte, valueBytes)
			_, _ = newGenerator(*seed, index).source.Read(value)
			response, err := r.client.Txn(r.ctx).If(clientv3.Compare(clientv3.ModRevision(key), "=", revisions[index])).
				Then(clientv3.OpPut(key, string(value)+suffix)).Commit()
			if err == nil {
				revisions[index] = response.Header.Revision
			}
			return err
		})
	}
	writeObjects("")
	r.purgeHistory()
	writeObjects("changed")
	r.measurePhase(r.purgeHistory)
}

func runDeletionOnFullDisk(r *scalingRun, diskMiB int) {
	r.startMemberOnDisk(diskMiB << 20)
	var err error
	txnCount := 0
	for ; err == nil; txnCount++ {
		err = r.putRandomKeys(objectPrefix, 400)
	}
	require.ErrorIs(r, err, rpctypes.ErrNoSpace)
	r.ReportMetric(float64(txnCount*maxTxnOps), "keys")
	r.measurePhase(func() {
		r.deleteObjects()
		r.purgeHistory()
	})
}

func runAlarmAfterDeletion(r *scalingRun, quotaMiB int) {
	r.startMember("--history-retention=2s", fmt.Sprint("--quota-backend-bytes=", quotaMiB<<20))
	var err error
	for index := 0; err == nil; index++ {
		err = r.commitOps(clientv3.OpPut(formatObjectKey(index), newRandomValue(256<<10)))
	}
	require.ErrorIs(r, err, rpctypes.ErrNoSpace)
	r.measurePhase(func() {
		r.deleteObjects()
		r.waitUntil(func() bool { return r.putProbe() == nil })
	})
}

func runChurn(r *scalingRun, txnCount int) {
	r.startMember("--history-retention=1s")
	r.measurePhase(func() {
		r.runConcurrently(4, txnCount, func(index int) error {
			err := r.putRandomKeys(formatObjectKey(index), 200)
			if err != nil {
				return err
			}
			return r.commitOps(clientv3.OpDelete(formatObjectKey(index), clientv3.WithPrefix()))
		})
	})
	r.ReportMetric(r.readMetric("etcd_mvcc_db_total_size_in_bytes")/(1<<20), "storage-MiB")
}

func runIgnoreValueTxns(r *scalingRun, txnCount int) {
	r.startMember()
	r.storeObjects(maxTxnOps, 1<<20)
	puts := make([]clientv3.Op, maxTxnOps)
	for index := range puts {
		puts[index] = clientv3.OpPut(formatObjectKey(index), "", clientv3.WithIgnoreValue())
	}
	r.measurePhase(func() { r.runConcurrently(txnCount, txnCount, func(int) error { return r.commitOps(puts...) }) })
}

func runRecentEvents(r *scalingRun, txnCount int) {
	r.startMember()
	<-r.client.Watch(r.ctx, "small", clientv3.WithCreatedNotify())
	puts := []clientv3.Op{clientv3.OpPut("large", string(make([]byte, 512<<10))), clientv3.OpPut("small", "value")}
	r.measurePhase(func() { r.runConcurrently(1, txnCount, func(int) error { return r.commitOps(puts...) }) })
}

func runRestoreThatDeletes(r *scalingRun, objectCount int) {
	r.startMember()
	r.storeObjects(objectCount, 1<<20)
	r.measurePhase(func() {
		_, err := r.client.Restore(r.ctx, client.SelectPrefix(objectPrefix), 1, client.RestoreOptions{})
		require.NoError(r, err)
	})
}

func runHistoryPages(r *scalingRun, pageCount int) {
	r.startMember()
	r.storeObjects(20_000, 2<<10)
	history := historypb.NewHistoryClient(r.client.ActiveConnection())
	request := &historypb.ListVersionsRequest{Key: []byte(objectPrefix), RangeEnd: keyPrefix(objectPrefix).getEnd(), WithValues: true}
	r.measurePhase(func() {
		r.runConcurrently(pageCount, pageCount, func(int) error {
			_, err := history.ListVersions(r.ctx, request)
			return err
		})
	})
}

func runRefusedSortedRange(r *scalingRun, objectCount int) {
	r.startMember("--memory-budget=512MiB")
	r.storeObjects(objectCount, 1<<20)
	r.measurePhase(func() {
		_, err := r.client.Get(r.ctx, objectPrefix, sortByValue...)
		require.ErrorContains(r, err, "range response needs more than")
	})
}

// The phase is another client's read of the same range.
func runPausedRanges(r *scalingRun, rangeCount int) {
	r.startMember("--memory-budget=1GiB")
	r.storeObjects(50_000, 2<<10)
	connection := dialMember(r, r.member)
	request := newCall(pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: []byte(objectPrefix), RangeEnd: keyPrefix(objectPrefix).getEnd()})
	encodeRequests(request)
	for range rangeCount {
		stream, err := connection.NewStream(r.ctx, &grpc.StreamDesc{}, request.method)
		require.NoError(r, err)
		require.NoError(r, stream.SendMsg(request.requests[0]))
	}
	time.Sleep(time.Second)
	r.measurePhase(func() { require.NoError(r, r.getObjects(r.ctx, clientv3.WithPrefix())) })
}

func (r *scalingRun) getObjects(ctx context.Context, options ...clientv3.OpOption) error {
	_, err := r.client.Get(ctx, objectPrefix, options...)
	return err
}

func runCompactions(r *scalingRun, compactionCount int) {
	r.startMember("--history-retention=0")
	r.measurePhase(func() {
		r.runConcurrently(1, compactionCount, func(index int) error {
			response, err := r.client.Put(r.ctx, formatObjectKey(index%10), "value")
			if err == nil {
				_, err = r.client.Compact(r.ctx, response.Header.Revision)
			}
			return err
		})
	})
	r.ReportMetric(r.readMetric("process_open_fds"), "descriptors")
}

func runIdleConnections(r *scalingRun, connectionCount int) {
	command := fmt.Sprintf(`ulimit -n %d && exec %s "$@"`, descriptorLimit, clustertest.BuildProgram(r, "revstore"))
	r.startCluster(localcluster.Config{Binary: clustertest.WriteScript(r, command)})
	require.NoError(r, r.putProbe())
	r.measurePhase(func() {
		connections := openIdleConnections(r, r.member, connectionCount)
		require.NoError(r, r.putProbe())
		r.runConcurrently(1, connectionCount, func(index int) error { return connections[index].Close() })
	})
}

// The phase ends with a read of the same kind, which waits for any that is still running.
func runAbandonedRanges(r *scalingRun, rangeCount int) {
	r.startMember()
	r.storeObjects(1_000_000, 100)
	options := append([]clientv3.OpOption{clientv3.WithLimit(1)}, sortByValue...)
	r.measurePhase(func() {
		ctx, cancel := context.WithTimeout(r.ctx, 100*time.Millisecond)
		defer cancel()
		r.runConcurrently(rangeCount, rangeCount, func(int) error {
			_ = r.getObjects(ctx, options...) // It times out.
			return nil
		})
		require.NoError(r, r.getObjects(r.ctx, options...))
	})
}

func runWatchersBesideLargeRevision(r *scalingRun, watcherCount int) {
	r.startMember()
	r.storeObjects(10_000, 2<<10)
	watchers := make([]clientv3.WatchChan, watcherCount)
	formatKey := func(index int) string { return "watched" + formatObjectKey(index) }
	for index := range watchers {
		watchers[index] = r.client.Watch(r.ctx, formatKey(index), clientv3.WithPrefix())
	}
	r.measurePhase(func() {
		r.deleteObjects()
		r.runConcurrently(100, watcherCount, func(index int) error {
			err := r.commitOps(clientv3.OpPut(formatKey(index), ""))
			if err != nil {
				return err
			}
			return new(<-watchers[index]).Err()
		})
	})
}

// Each list has its own revision, after which all its keys were deleted.
func runPagedLists(r *scalingRun, listCount int) {
	r.startMember()
	r.storeObjects(100_000, 512)
	r.runConcurrently(1, listCount, func(int) error { return r.putProbe() })
	deletion, err := r.client.Delete(r.ctx, objectPrefix, clientv3.WithPrefix())
	require.NoError(r, err)
	r.measurePhase(func() {
		r.runConcurrently(listCount, listCount, func(index int) error {
			for key := objectPrefix; ; {
				page, err := r.client.Get(r.ctx, key, clientv3.WithRange(clientv3.GetPrefixRangeEnd(objectPrefix)),
					clientv3.WithRev(deletion.Header.Revision-1-int64(index)), clientv3.WithLimit(500))
				if err != nil || !page.More {
					return err
				}
				key = string(page.Kvs[len(page.Kvs)-1].Key) + "\x00"
			}
		})
	})
}

func runCurrentBesideLaggingWatcher(r *scalingRun, eventCount int) {
	r.startMember()
	r.storeObjects(eventCount, 2<<10)
	current := r.client.Watch(r.ctx, "probe")
	var maxLatency time.Duration
	r.measurePhase(func() {
		catchUp, endCatchUp := context.WithCancel(r.ctx)
		go func() {
			defer endCatchUp()
			for lagging := r.client.Watch(catchUp, objectPrefix, clientv3.WithPrefix(), clientv3.WithRev(1)); eventCount > 0 && catchUp.Err() == nil; {
				eventCount -= len((<-lagging).Events)
			}
		}()
		for ; catchUp.Err() == nil; time.Sleep(pollInterval) {
			startTime := time.Now()
			require.NoError(r, r.putProbe())
			<-current
			maxLatency = max(maxLatency, time.Since(startTime))
		}
	})
	r.ReportMetric(maxLatency.Seconds(), "max-latency-s")
}

// The phase starts at the first deadline. The last one is a second later.
func runLeaseExpiry(r *scalingRun, leaseCount int) {
	r.startMember()
	deadline := time.Now().Add(5*time.Second + time.Duration(leaseCount)*100*time.Microsecond)
	r.runConcurrently(500, leaseCount, func(index int) error {
		lease, err := r.client.Grant(r.ctx, 1+int64(time.Until(deadline).Seconds()))
		if err != nil {
			return err
		}
		return r.commitOps(clientv3.OpPut(formatObjectKey(index), "", clientv3.WithLease(lease.ID)))
	})
	require.Positive(r, time.Until(deadline))
	time.Sleep(time.Until(deadline))
	r.measurePhase(func() {
		r.waitUntil(func() bool {
			response, err := r.client.Get(r.ctx, objectPrefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
			return err == nil && response.Count == 0
		})
	})
}

func runRenewalsBesideWriters(r *scalingRun, writerCount int) {
	r.startMember()
	lease, err := r.client.Grant(r.ctx, 2)
	require.NoError(r, err)
	_, err = r.client.KeepAlive(r.ctx, lease.ID)
	require.NoError(r, err)
	r.measurePhase(func() {
		r.runConcurrently(writerCount, 50*writerCount, func(int) error {
			_ = r.putProbe() // It may be refused.
			return nil
		})
	})
	_, err = r.client.KeepAliveOnce(r.ctx, lease.ID)
	require.NoError(r, err)
}
