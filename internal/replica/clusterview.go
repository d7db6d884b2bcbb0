package replica

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/consensus"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
	"github.com/voskar-cloud/revstore/internal/consensus/rejoin"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// maxReportAge is the age at which a member's report no longer shows that it is running.
const maxReportAge = 3 * time.Second

// clusterView is the input of the supervisor's decisions.
type clusterView struct {
	*consensus.Status
	now      time.Duration
	reports  map[uint64]memberReport
	voterIDs []uint64
}

func (r *Replica) getClusterView() clusterView {
	current := r.node.GetStatus()
	r.supervisor.mutex.Lock()
	defer r.supervisor.mutex.Unlock()
	view := clusterView{current, r.config.Clock.ReadMonotonic(), maps.Clone(r.supervisor.reports), current.Membership.ListVoterIDs()}
	view.clearOtherEpochs(r.config.MemberID)
	return view
}

// clearOtherEpochs clears the fields of the reports that may describe other entries than the current epoch has at the same
// indexes. A member that has applied no entry of the current epoch may only lag, or may have entries that were given up.
func (v clusterView) clearOtherEpochs(ownID uint64) {
	epoch := rejoin.GetEpoch(v.Term)
	for id, report := range v.reports {
		if report.AppliedEpoch != epoch || v.AppliedEpoch != epoch {
			report.HashSamples = nil
		}
		if report.AppliedEpoch < epoch && id != ownID {
			report.AppliedIndex, report.Revision = 0, 0
			// A build before version 6 reports no epoch, and can be the majority whose space the limit needs.
			if report.MaxClusterVersion >= clusterversion.V6 {
				report.PutLimitBytes = 0
			}
		}
		v.reports[id] = report
	}
}

func (v clusterView) getMajority() int { return membership.GetMajority(len(v.voterIDs)) }

func (v clusterView) getCurrentReport(id uint64) (report memberReport, isCurrent bool) {
	report, found := v.reports[id]
	return report, found && v.now-report.receiveTime <= maxReportAge
}

// getMajorityValue returns the best value that a majority of the voters achieves according to their current reports, or
// zero if fewer have a value. compare sorts better values first.
func getMajorityValue[T ~int64](view clusterView, getValue func(memberReport) (T, bool), compare func(a, b T) int) T {
	var values []T
	for _, id := range view.voterIDs {
		report, isCurrent := view.getCurrentReport(id)
		if value, hasValue := getValue(report); isCurrent && hasValue {
			values = append(values, value)
		}
	}
	if len(values) < view.getMajority() {
		return 0
	}
	slices.SortFunc(values, compare)
	return values[view.getMajority()-1]
}

// listProbedMembers returns the members other than ownID whose build exchanges probes.
func (v clusterView) listProbedMembers(ownID uint64) (ids []uint64) {
	for _, member := range v.Membership.Members {
		report := v.reports[member.ID]
		if member.ID != ownID && report.MaxClusterVersion.Has(clusterversion.Probes) && !report.isDisconnected {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

// listReplaceableFullVoters returns the full voters, unless those with space are too few to elect another leader.
func (v clusterView) listReplaceableFullVoters() []uint64 {
	if fullIDs, spaceCount := v.classifyVotersBySpace(); spaceCount >= v.getMajority() {
		return fullIDs
	}
	return nil
}

func (v clusterView) isClusterFull() bool {
	fullIDs, spaceCount := v.classifyVotersBySpace()
	return len(fullIDs) > 0 && spaceCount < v.getMajority()
}

func (v clusterView) isAnyVoterMemoryFull() bool {
	fullIDs, _ := v.classifyVotersBySpace()
	return slices.ContainsFunc(fullIDs, func(id uint64) bool { return v.reports[id].IsMemoryFull })
}

func (v clusterView) isAnyVoterStalled() bool {
	return slices.ContainsFunc(v.voterIDs, func(id uint64) bool {
		report, isCurrent := v.getCurrentReport(id)
		return isCurrent && report.IsStalled
	})
}

func (v clusterView) isQuorumStalled() bool {
	fullIDs, spaceCount := v.classifyVotersBySpace()
	stalledIDs := slices.DeleteFunc(slices.Clone(fullIDs), func(id uint64) bool { return !v.reports[id].IsStalled })
	return len(stalledIDs) > 0 && spaceCount+len(fullIDs)-len(stalledIDs) < v.getMajority()
}

// classifyVotersBySpace returns the running voters that are full, and the number of those that are not.
func (v clusterView) classifyVotersBySpace() (fullIDs []uint64, spaceCount int) {
	for _, id := range v.voterIDs {
		report, isCurrent := v.getCurrentReport(id)
		switch {
		case !isCurrent:
		case report.IsFull:
			fullIDs = append(fullIDs, id)
		default:
			spaceCount++
		}
	}
	return fullIDs, spaceCount
}

// getMajorityPolicy lowers or raises the retention and the quota of current as far as a majority of the voters agrees,
// so that a minority with wrong flags changes neither. Only running voters count: the others may return with new flags.
func (v clusterView) getMajorityPolicy(current mvcc.Policy) mvcc.Policy {
	// A retention of zero is neither shorter nor longer than a window: each discards history that the other keeps.
	var windows []time.Duration
	var quotas []uint64
	dissentCount := 0
	for _, id := range v.voterIDs {
		report, isCurrent := v.getCurrentReport(id)
		if !isCurrent || report.isDisconnected {
			continue
		}
		if report.Retention > 0 {
			windows = append(windows, report.Retention)
		}
		if report.HidesCompacted != current.HidesCompacted {
			dissentCount++
		}
		// Zero means no quota and must sort last.
		quotas = append(quotas, uint64(report.QuotaBytes)-1)
	}
	slices.Sort(windows)
	slices.Sort(quotas)
	policy, majority := current, v.getMajority()
	if dissentCount >= majority {
		policy.HidesCompacted = !current.HidesCompacted
	}
	if len(quotas) >= majority {
		policy.QuotaBytes = int64(clampToMajority(uint64(current.QuotaBytes)-1, quotas, majority) + 1)
	}
	switch {
	case len(windows) >= majority:
		policy.Retention = clampToMajority(cmp.Or(current.Retention, math.MaxInt64), windows, majority)
	case len(quotas)-len(windows) >= majority:
		policy.Retention = 0
	}
	return policy
}

// clampToMajority returns the value nearest to current that no majority of sortedValues is above, and none is below.
func clampToMajority[T cmp.Ordered](current T, sortedValues []T, majority int) T {
	return min(max(current, sortedValues[len(sortedValues)-majority]), sortedValues[majority-1])
}

// getAlarmChange returns the next change to the NOSPACE alarms, or nil. Writes are refused only while the voters
// with space are no majority: a single full disk costs one member, not the cluster.
func (v clusterView) getAlarmChange(alarms []mvcc.Alarm) *pb.AlarmRequest {
	fullIDs, spaceCount := v.classifyVotersBySpace()
	hasSpace := spaceCount >= v.getMajority()
	for _, alarm := range alarms {
		if alarm.Type != pb.AlarmType_NOSPACE {
			continue
		}
		id := alarm.MemberID
		if _, isMember := v.Membership.FindMember(id); hasSpace && (isMember || slices.Contains(v.Membership.RemovedIDs, id)) {
			return &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: id, Alarm: pb.AlarmType_NOSPACE}
		}
		fullIDs = slices.DeleteFunc(fullIDs, func(fullID uint64) bool { return fullID == id })
	}
	if hasSpace || len(fullIDs) == 0 {
		return nil
	}
	return &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: fullIDs[0], Alarm: pb.AlarmType_NOSPACE}
}

// countDifferingHashes returns the size of the largest group of voters that agree with each other, and not with
// sample, on the hash at sample's index.
func (v clusterView) countDifferingHashes(sample hashSample) (maxCount int) {
	counts := map[uint64]int{}
	for _, id := range v.voterIDs {
		for _, other := range v.reports[id].HashSamples {
			if other.Index == sample.Index && other.Hash != sample.Hash {
				counts[other.Hash]++
				maxCount = max(maxCount, counts[other.Hash])
			}
		}
	}
	return maxCount
}
