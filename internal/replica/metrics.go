package replica

import (
	"cmp"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
)

// registerMetrics uses etcd's names where the meaning is the same.
func (r *Replica) registerMetrics() {
	addGauge := func(name, help string, getValue func() int64) {
		promauto.With(r.config.Registerer).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help},
			func() float64 { return float64(getValue()) })
	}
	addCounter := func(name, help string, getValue func() int64) {
		promauto.With(r.config.Registerer).NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help},
			func() float64 { return float64(getValue()) })
	}
	addCounter("revstore_commit_notices_total", "Commit notices that this member has proposed.",
		r.supervisor.noticeCount.Load)
	addCounter("revstore_omitted_values_total", "Puts that were applied without rebuilding a value.",
		func() int64 { return r.GetStore().GetOmittedValueCount() })
	addCounter("etcd_mvcc_put_total", "Keys that this member has put.", func() int64 {
		putCount, _ := r.GetStore().GetEventCounts()
		return putCount
	})
	addCounter("etcd_mvcc_delete_total", "Keys that this member has deleted.", func() int64 {
		_, deleteCount := r.GetStore().GetEventCounts()
		return deleteCount
	})
	addCounter("revstore_expiry_pauses_total", "Times that the expiry of history has paused for writes.",
		func() int64 { return r.machine.getStats().PauseCount })
	addCounter("revstore_forwarding_pauses_total", "Times that the member has refused watches and lists in order to catch up.",
		r.supervisor.link.needCount.Load)
	addGauge("etcd_mvcc_db_total_size_in_bytes", "Size of the storage engine's files.",
		func() int64 { return r.machine.getStats().DiskBytes })
	addGauge("etcd_debugging_mvcc_keys_total", "Number of live keys.",
		func() int64 { return r.machine.getStats().LiveKeyCount })
	addGauge("etcd_debugging_mvcc_current_revision", "Current revision.",
		func() int64 { return int64(r.GetStore().GetRevision()) })
	addGauge("etcd_server_quota_backend_bytes", "Storage quota in force or, without one, the storage size that would fill the disk.",
		r.GetQuotaBytes)
	addGauge("etcd_mvcc_db_total_size_in_use_in_bytes", "Size of the storage engine's files, which need no defragmentation.",
		func() int64 { return r.machine.getStats().DiskBytes })
	addGauge("revstore_disk_free_bytes", "Available space on the data directory's file system, or 0 if unknown.", func() int64 {
		freeBytes, _ := r.fileSystem.GetFreeBytes(r.config.Directory)
		return freeBytes
	})
	addGauge("revstore_disk_reserve_bytes", "Free space that the deletion of all keys and the expiry of all history need.",
		func() int64 { return r.machine.getStats().ReserveBytes })
	addGauge("revstore_index_memory_bytes", "Memory of the key index and the leases.", r.getIndexBytes)
	addGauge("revstore_index_memory_limit_bytes", "Memory of the key index and the leases above which the member is full.",
		r.config.Memory.GetMaxIndexBytes)
	addGauge("revstore_put_limit_remaining_bytes", "Uncompressed size of the puts that the put limit still allows.", func() int64 {
		usage := r.GetStore().GetPutUsage()
		return max(0, usage.LimitBytes-usage.ChargedBytes)
	})
	addGauge("revstore_log_size_bytes", "Size of the Raft log's files.", r.log.GetDiskBytes)
	addGauge("revstore_cluster_version", "Cluster version in force.",
		func() int64 { return int64(r.GetStore().GetClusterVersion()) })
	addGauge("revstore_max_cluster_version", "Highest cluster version that this build supports.",
		func() int64 { return int64(clusterversion.Max) })
	addGauge("revstore_cluster_version_held", "1 while --hold-cluster-version on a running member prevents a higher one.",
		func() int64 {
			if r.getClusterView().isVersionHeld(r.GetStore().GetClusterVersion()) {
				return 1
			}
			return 0
		})
	addGauge("revstore_problems", "Number of conditions that need an operator's attention.",
		func() int64 { return int64(len(r.GetStatus().Problems)) })
}

// GetQuotaBytes returns the quota in force or, without one, the storage size that would fill the disk. It is positive,
// because maintenance tools divide by it.
func (r *Replica) GetQuotaBytes() int64 {
	freeBytes, _ := r.fileSystem.GetFreeBytes(r.config.Directory)
	stats := r.machine.getStats()
	return cmp.Or(r.GetStore().GetPolicy().QuotaBytes, stats.DiskBytes+max(1, freeBytes-stats.ReserveBytes))
}
