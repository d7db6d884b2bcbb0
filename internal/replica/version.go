package replica

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/versionpb"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// firstReportTimeout is the time for which a finalization waits for the report of a member that has just started.
const firstReportTimeout = 4 * reportInterval

// versionReport is the part of a memberReport that concerns the cluster version.
type versionReport struct {
	// MaxClusterVersion is absent from the reports of builds that support only version 1.
	MaxClusterVersion clusterversion.Version `json:"maxClusterVersion"`
	// HoldsClusterVersion is that field of Config.
	HoldsClusterVersion bool `json:"holdsClusterVersion,omitempty"`
	// IsFinalizing asks the leader to raise the version to MaxClusterVersion, even if members hold it.
	IsFinalizing bool `json:"isFinalizing,omitempty"`
}

// versionMonitor is the supervisor's state for the cluster version.
type versionMonitor struct {
	// finalizeCount counts the calls of FinalizeClusterVersion that wait for the leader.
	finalizeCount atomic.Int32

	// Only Tick uses the remaining fields.
	loggedVersion clusterversion.Version
	isHoldLogged  bool
	// deadline ends the wait for a higher cluster version. It is zero until this member knows a leader.
	deadline time.Duration
}

// getVersionReport returns the report of a running member. Any other may return with another build or other flags.
func (v clusterView) getVersionReport(id uint64) (_ versionReport, isRunning bool) {
	report, isCurrent := v.getCurrentReport(id)
	if !isCurrent || report.isDisconnected {
		return versionReport{}, false
	}
	report.MaxClusterVersion = max(report.MaxClusterVersion, clusterversion.V1)
	return report.versionReport, true
}

// getTargetVersion returns the highest cluster version that the running members allow, and whether all members run.
func (v clusterView) getTargetVersion() (version clusterversion.Version, isComplete bool) {
	version, isComplete = clusterversion.Max, true
	isHeld, heldVersion := false, clusterversion.Previous
	for _, member := range v.Membership.Members {
		report, isRunning := v.getVersionReport(member.ID)
		if !isRunning {
			isComplete = false
			continue
		}
		version, isHeld = min(version, report.MaxClusterVersion), isHeld || report.HoldsClusterVersion
		if report.IsFinalizing {
			heldVersion = max(heldVersion, report.MaxClusterVersion)
		}
	}
	if isHeld {
		version = min(version, heldVersion)
	}
	return version, isComplete
}

// isVersionHeld reports whether a running member holds current, and this build supports a higher version.
func (v clusterView) isVersionHeld(current clusterversion.Version) bool {
	for _, member := range v.Membership.Members {
		if report, _ := v.getVersionReport(member.ID); report.HoldsClusterVersion {
			return current >= clusterversion.Previous && current < clusterversion.Max
		}
	}
	return false
}

// classifyMembersByVersion returns the members that are not running, and the running ones that do not support version.
func (v clusterView) classifyMembersByVersion(version clusterversion.Version) (stoppedIDs, outdatedIDs []uint64) {
	for _, member := range v.Membership.Members {
		if report, isRunning := v.getVersionReport(member.ID); !isRunning {
			stoppedIDs = append(stoppedIDs, member.ID)
		} else if report.MaxClusterVersion < version {
			outdatedIDs = append(outdatedIDs, member.ID)
		}
	}
	return stoppedIDs, outdatedIDs
}

// isSupportedByMajority reports whether a majority of the voters is running and supports version.
func (v clusterView) isSupportedByMajority(version clusterversion.Version) bool {
	voterCount := 0
	for _, id := range v.voterIDs {
		if report, _ := v.getVersionReport(id); report.MaxClusterVersion >= version {
			voterCount++
		}
	}
	return voterCount >= v.getMajority()
}

// updateClusterVersion raises the cluster version if this member leads and every member allows a higher one.
func (r *Replica) updateClusterVersion(view clusterView) {
	state, current := &r.supervisor.version, r.GetStore().GetClusterVersion()
	if current != state.loggedVersion {
		state.loggedVersion = current
		r.config.Logger.Info("applied cluster version", "version", current, "supported", clusterversion.Max)
	}
	if !state.isHoldLogged && r.supervisor.isServing() && view.isVersionHeld(current) {
		state.isHoldLogged = true
		r.config.Logger.Info("the cluster version is held until: revctl cluster-version finalize", "version", current)
	}
	// At a higher version, it is the outdated member that stops.
	if current < clusterversion.Previous {
		if _, outdatedIDs := view.classifyMembersByVersion(clusterversion.Previous); len(outdatedIDs) > 0 {
			r.node.Stop(fmt.Errorf("this build cannot run beside %s, whose release does not support cluster version %d: "+
				"first upgrade every member to release %s, or stop all members and start them all with this build",
				view.Membership.FormatMembers(outdatedIDs), clusterversion.Previous, clusterversion.PreviousRelease))
			return
		}
	}
	if target, isComplete := view.getTargetVersion(); isComplete && target > current {
		r.node.AppendForMembership(mvcc.EncodeClusterVersion(target), view.Membership.Index)
	}
}

// isAwaitingVersion reports whether a starting member delays serving because no running member prevents a higher
// cluster version. So the first client of a new cluster finds every feature enabled.
func (r *Replica) isAwaitingVersion(view clusterView) bool {
	state := &r.supervisor.version
	if state.deadline == 0 {
		state.deadline = view.now + maxReportAge
	}
	current := r.GetStore().GetClusterVersion()
	target, isComplete := view.getTargetVersion()
	// Only a new cluster waits for absent members: during an upgrade they can stay down for long.
	return target > current && (isComplete || current < clusterversion.Previous) && view.now < state.deadline
}

// proposePreviousVersion raises the cluster version to the lowest at which a member serves. It does not wait for the
// members that are down, because those can return only with a build that supports it.
func (r *Replica) proposePreviousVersion(view clusterView) {
	if view.isSupportedByMajority(clusterversion.Previous) {
		isProposing := &r.supervisor.isProposing
		isProposing.Store(true)
		r.node.Propose(mvcc.EncodeClusterVersion(clusterversion.Previous), func(any, error) { isProposing.Store(false) })
	}
}

// GetVersionState implements api.Member.
func (r *Replica) GetVersionState() *versionpb.State {
	view, state := r.getClusterView(), &versionpb.State{Version: int32(r.GetStore().GetClusterVersion())}
	for _, member := range view.Membership.Members {
		report, _ := view.getVersionReport(member.ID)
		state.Members = append(state.Members, &versionpb.Member{
			Id: member.ID, Name: member.Name,
			MaxVersion: int32(report.MaxClusterVersion), IsHolding: report.HoldsClusterVersion,
		})
	}
	return state
}

// planFinalization returns the highest version that a member supports, and an error if current cannot rise to it.
func (v clusterView) planFinalization(current clusterversion.Version) (clusterversion.Version, error) {
	target := clusterversion.Max
	for _, member := range v.Membership.Members {
		report, _ := v.getVersionReport(member.ID)
		target = max(target, report.MaxClusterVersion)
	}
	var remedies []string
	stoppedIDs, outdatedIDs := v.classifyMembersByVersion(target)
	if len(stoppedIDs) > 0 {
		remedies = append(remedies, "start, reconnect or remove "+v.Membership.FormatMembers(stoppedIDs))
	}
	if len(outdatedIDs) > 0 {
		remedies = append(remedies, "upgrade "+v.Membership.FormatMembers(outdatedIDs))
	}
	if current >= target || len(remedies) == 0 {
		return target, nil
	}
	return target, grpcstatus.Errorf(codes.FailedPrecondition,
		"revstore: the cluster version stays %d, because every member must be running and support version %d: %s",
		current, target, strings.Join(remedies, "; "))
}

// FinalizeClusterVersion implements api.Member. The request reaches the leader in this member's reports, and so
// survives an election and ends with the call.
func (r *Replica) FinalizeClusterVersion(ctx context.Context) error {
	ticker := time.NewTicker(TickInterval)
	defer ticker.Stop()
	waitUntil := func(isDone func() bool) error {
		for !isDone() {
			select {
			case <-ticker.C:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	}
	var target clusterversion.Version
	var refusal error
	deadline := r.config.Clock.ReadMonotonic() + firstReportTimeout
	err := waitUntil(func() bool {
		target, refusal = r.getClusterView().planFinalization(r.GetStore().GetClusterVersion())
		return refusal == nil || r.config.Clock.ReadMonotonic() >= deadline
	})
	if err := cmp.Or(refusal, err); err != nil {
		return err
	}
	r.supervisor.version.finalizeCount.Add(1)
	defer r.supervisor.version.finalizeCount.Add(-1)
	return waitUntil(func() bool { return r.GetStore().GetClusterVersion() >= target })
}
