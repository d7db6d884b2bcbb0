package replica

import (
	"cmp"
	"time"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/consensus"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/storage"
)

const (
	// On a small disk, the margin and the Raft log get these fractions of the usable space.
	marginDivisor = 8
	logDivisor    = 2
	// A member without space keeps this fraction of Config.RetainedLogBytes, for followers that are slightly behind.
	minRetainedLogDivisor = 8
	// The put limit leaves this fraction of the margin free.
	unusedMarginDivisor = 4
	// A charged byte can add to the storage and to the reserve.
	diskBytesPerChargedByte = 2
	// putLimitTimeout is the time for which a rejected command waits for a higher put limit.
	putLimitTimeout = 4 * reportInterval
	// stallTimeout is the time for which a write waits for space before the storage may be replaced.
	stallTimeout = 5 * time.Second
)

// spaceReport is the part of a memberReport that concerns the disk and the memory.
type spaceReport struct {
	// IsFull reports that IsDiskFull or IsMemoryFull holds.
	IsFull bool `json:"isFull,omitempty"`
	// IsDiskFull reports that the storage exceeds the quota or that the disk is nearly full.
	IsDiskFull bool `json:"isDiskFull,omitempty"`
	// IsMemoryFull reports that the key index and the leases exceed their share of the memory budget.
	IsMemoryFull bool `json:"isMemoryFull,omitempty"`
	// PutLimitBytes is the highest put limit that leaves this member's reserve intact. It is absolute, so it holds
	// however far this member's apply step lags.
	PutLimitBytes int64 `json:"putLimitBytes,omitempty"`
	// RequiredBytes is the size of the storage with its reserve.
	RequiredBytes int64 `json:"requiredBytes,omitempty"`
	// isBelowMargin reports that the disk is nearly full, whatever the quota. It is not sent.
	isBelowMargin bool
	// needsObsoleteSpace is status.Usage.NeedsObsoleteSpace. It is not sent.
	needsObsoleteSpace bool
	// maxLogBytes is the size of the entries that the disk can keep for other members. It is not sent.
	maxLogBytes int64
	// checkpointBytes is storage.Stats.CheckpointBytes. It is not sent.
	checkpointBytes int64
}

// measureSpace has hysteresis, so that the alarm does not flap.
func (r *Replica) measureSpace(previous spaceReport) spaceReport {
	// In this order, a concurrent put is counted twice rather than never.
	chargedBytes, stats := r.GetStore().GetPutUsage().ChargedBytes, r.machine.getStats()
	freeBytes, err := r.fileSystem.GetFreeBytes(r.config.Directory)
	if err != nil {
		return previous
	}
	logBytes, quotaBytes := r.log.GetDiskBytes(), r.GetStore().GetPolicy().QuotaBytes
	usableBytes := freeBytes + stats.DiskBytes + logBytes
	logBudgetBytes := min(storage.MaxLogBytes, usableBytes/logDivisor)
	spareBytes := freeBytes - stats.ReserveBytes - max(0, logBudgetBytes-logBytes)
	marginBytes := min(storage.MarginBytes, usableBytes/marginDivisor)
	maxLogBytes := r.computeMaxLogBytes(freeBytes+logBytes-stats.ReserveBytes-logBudgetBytes, logBudgetBytes, marginBytes)
	limitBytes := chargedBytes + max(1, (spareBytes-marginBytes/unusedMarginDivisor)/diskBytesPerChargedByte)
	if previous.IsDiskFull {
		marginBytes += marginBytes / 2
		quotaBytes -= quotaBytes / storage.HysteresisDivisor
	}
	maxIndexBytes := r.config.Memory.GetMaxIndexBytes()
	if previous.IsMemoryFull {
		maxIndexBytes -= maxIndexBytes / storage.HysteresisDivisor
	}
	isDiskFull := r.fileSystem.isWaiting() || spareBytes < marginBytes || quotaBytes > 0 && stats.DiskBytes > quotaBytes
	isMemoryFull := r.getIndexBytes() > maxIndexBytes
	return spaceReport{
		IsFull:        isDiskFull || isMemoryFull,
		IsDiskFull:    isDiskFull,
		IsMemoryFull:  isMemoryFull,
		PutLimitBytes: limitBytes,
		RequiredBytes: stats.DiskBytes + stats.ReserveBytes,

		isBelowMargin:      spareBytes < marginBytes,
		needsObsoleteSpace: spareBytes < marginBytes && stats.ObsoleteBytes > 0,
		maxLogBytes:        maxLogBytes,
		checkpointBytes:    stats.CheckpointBytes,
	}
}

// computeMaxLogBytes returns how much of the log to keep for other members, so that it never makes this one full.
// surplusBytes is the free space beyond the reserve if the log's files took exactly logBudgetBytes.
func (r *Replica) computeMaxLogBytes(surplusBytes, logBudgetBytes, marginBytes int64) int64 {
	retainedBytes := r.config.RetainedLogBytes
	budgetedBytes := int64(float64(retainedBytes) * float64(logBudgetBytes) / storage.MaxLogBytes)
	return max(retainedBytes/minRetainedLogDivisor, budgetedBytes+min(0, surplusBytes)+max(0, surplusBytes/2-marginBytes))
}

// getIndexBytes returns the memory of the key index and the leases.
func (r *Replica) getIndexBytes() int64 {
	return r.machine.getStats().IndexBytes + r.GetStore().GetLeaseBytes()
}

// getMajorityPutLimit returns the highest put limit for which a majority of the voters has space, or zero if too few
// have reported one.
func (v clusterView) getMajorityPutLimit() int64 {
	getLimit := func(report memberReport) (int64, bool) { return report.PutLimitBytes, true }
	return getMajorityValue(v, getLimit, func(a, b int64) int { return cmp.Compare(b, a) })
}

// updatePutLimit proposes the majority's put limit if this member leads, and if that changes the remaining bytes by
// more than a quarter.
func (r *Replica) updatePutLimit(view clusterView) {
	if view.LeaderID != r.config.MemberID || !r.GetStore().GetClusterVersion().Has(clusterversion.PutLimit) {
		return
	}
	usage, limitBytes, isProposing := r.GetStore().GetPutUsage(), view.getMajorityPutLimit(), &r.supervisor.isProposingPutLimit
	changeBytes := max(limitBytes-usage.LimitBytes, usage.LimitBytes-limitBytes)
	if limitBytes > 0 && changeBytes > max(0, limitBytes-usage.ChargedBytes)/4 && isProposing.CompareAndSwap(false, true) {
		r.node.Propose(mvcc.EncodePutLimit(limitBytes), func(any, error) { isProposing.Store(false) })
	}
}

// stallStart is the last observation at which no write waited for space, or a later one that is compared with reports.
type stallStart struct {
	time         time.Duration
	appliedIndex uint64
	// diskBytes is the size of the storage at appliedIndex.
	diskBytes int64
}

// replaceStalledStorage makes this member fetch a snapshot if it waits for space while a majority has newer storage that
// is smaller. No alarm protects a minority, and it would have to write its backlog before it could expire or purge.
func (r *Replica) replaceStalledStorage(view clusterView) {
	start := &r.supervisor.stallStart
	switch {
	case !r.fileSystem.isWaiting() || start.time == 0:
		start.time = view.now
	case view.now-start.time < stallTimeout:
		return
	case view.hasSmallerMajority(start.diskBytes, start.appliedIndex):
		r.node.Stop(consensus.ErrStateBlocksSnapshot)
	default:
		// The present size would exceed those in reports that precede the latest writes.
		start.time = view.now - stallTimeout + maxReportAge
	}
	start.diskBytes = r.machine.getStats().DiskBytes
	start.appliedIndex = r.node.GetAppliedIndex()
}

// hasSmallerMajority reports whether a majority of the voters is not full, has applied minIndex, and has storage that
// fits availableBytes with a margin.
func (v clusterView) hasSmallerMajority(availableBytes int64, minIndex uint64) bool {
	smallerCount := 0
	for _, id := range v.voterIDs {
		report, isCurrent := v.getCurrentReport(id)
		if isCurrent && !report.isDisconnected && !report.IsFull && report.AppliedIndex >= minIndex &&
			report.RequiredBytes > 0 && report.RequiredBytes < availableBytes-availableBytes/marginDivisor {
			smallerCount++
		}
	}
	return smallerCount >= v.getMajority()
}
