package replica

import (
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// getCommonVersion returns the highest cluster version that all running members support, and whether every member is
// running. A member that is not may return with another build.
func (v clusterView) getCommonVersion() (version clusterversion.Version, isComplete bool) {
	version, isComplete = clusterversion.Max, true
	for _, member := range v.Membership.Members {
		report, isCurrent := v.getCurrentReport(member.ID)
		if isCurrent && !report.isDisconnected {
			version = min(version, max(report.MaxClusterVersion, clusterversion.V1))
		} else {
			isComplete = false
		}
	}
	return version, isComplete
}

// updateClusterVersion raises the cluster version if this member leads and every member supports a higher one.
func (r *Replica) updateClusterVersion(view clusterView) {
	current := r.GetStore().GetClusterVersion()
	if current != r.supervisor.loggedVersion {
		r.supervisor.loggedVersion = current
		r.config.Logger.Info("applied cluster version", "version", current, "supported", clusterversion.Max)
	}
	common, isComplete := view.getCommonVersion()
	if isComplete && common > current {
		r.node.AppendForMembership(mvcc.EncodeClusterVersion(common), view.Membership.Index)
	}
}

// isAwaitingVersion reports whether a starting member delays serving because no running member prevents a higher
// cluster version. So the first client of a new cluster finds every feature enabled.
func (r *Replica) isAwaitingVersion(view clusterView) bool {
	state := &r.supervisor
	if state.versionDeadline == 0 {
		state.versionDeadline = view.now + maxReportAge
	}
	common, _ := view.getCommonVersion()
	return common > r.GetStore().GetClusterVersion() && view.now < state.versionDeadline
}
