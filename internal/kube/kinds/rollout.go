package kinds

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	appsv1 "k8s.io/api/apps/v1"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/graph"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// InformerDelay is the minimum time that a workload's controller gets to see restored rollout records, which it watches
// separately. If one is missing from its cache, a StatefulSet forgets its current revision, and a Deployment gets a
// second ReplicaSet.
const InformerDelay = 3 * time.Second

// hasHeldRollout reports whether the step's source is a StatefulSet whose partition may hold Pods at an earlier
// template.
func hasHeldRollout(s *plan.Step) bool {
	if s.Ref.Path != kube.PathStatefulSets {
		return false
	}
	set := kube.ConvertEntry[appsv1.StatefulSet](s.Source)
	strategy, status := set.Spec.UpdateStrategy.RollingUpdate, set.Status
	return strategy != nil && strategy.Partition != nil && *strategy.Partition > 0 &&
		(status.CurrentRevision != status.UpdateRevision || status.ObservedGeneration < set.Generation)
}

// GetRolloutRecordPath returns the resource of the dependents that hold the earlier Pod templates of the step's
// workload, or "" if its controller needs none of them. A paused Deployment creates no ReplicaSet at all.
func GetRolloutRecordPath(s *plan.Step) string {
	if s.Source.GetObject() == nil {
		return ""
	}
	switch s.Ref.Path {
	case kube.PathStatefulSets:
		return kube.PathControllerRevisions
	case kube.PathDeployments:
		deployment := kube.ConvertEntry[appsv1.Deployment](s.Source)
		replicaCount := deployment.Status.Replicas
		if s.Deleted != nil && s.Deleted.IsDeletedAfter(graph.Container) &&
			s.Source.ModRevision > s.Deleted.BaseRevision {
			// status.replicas omits the Pods that the deletion of the Namespace has removed.
			replicaCount = max(replicaCount, *cmp.Or(deployment.Spec.Replicas, new(int32(0))))
		}
		if deployment.Spec.Paused || deployment.Status.UpdatedReplicas < replicaCount {
			return kube.PathReplicaSets
		}
	}
	return ""
}

// IsRolloutRecordPath reports whether path is a result of GetRolloutRecordPath.
func IsRolloutRecordPath(path string) bool {
	return path == kube.PathReplicaSets || path == kube.PathControllerRevisions
}

// CheckRolloutRecord leaves a record to its controller, unless the plan recreates that controller.
func (*Evaluation) CheckRolloutRecord(_ context.Context, step *plan.Step) {
	if step.NeedsDelay() {
		if reason := DescribeCompetitor(step); reason != "" {
			step.SetAction(kube.ActionConflict, "%s", reason)
			return
		}
		step.AddDetail("written at least %s after the rest, so that its controller has seen its %s", InformerDelay,
			GetRolloutRecordPath(step))
	}
}

// DescribeCompetitor returns the conflict of a held workload, or "" if the plan deletes all its competitors.
func DescribeCompetitor(s *plan.Step) string {
	index := slices.IndexFunc(s.Competitors, func(competitor *plan.Step) bool {
		// After its prune, a competitor is found only if something has recreated it.
		return competitor.Action != kube.ActionDelete || competitor.WrittenRevision != 0
	})
	if index < 0 {
		return ""
	}
	competitor, recordKind := s.Competitors[index], "ReplicaSets"
	if s.Ref.Path == kube.PathStatefulSets {
		recordKind = "ControllerRevisions"
	}
	if competitor.Live == nil {
		return fmt.Sprintf("%[1]s would adopt its %[2]s; give --exclude %[1]s, and restore that afterwards",
			competitor.Ref, recordKind)
	}
	return fmt.Sprintf("%s would adopt its %s; delete that workload first", competitor.Ref, recordKind)
}

// listFormerController returns the workload of a rollout record that a restore has written without its owner reference,
// and that was deleted before that workload adopted it.
func listFormerController(g *graph.Graph, record *graph.Incarnation) []graph.Link {
	if !record.IsRemoved() || len(record.GetLastVersion().ListOwners()) > 0 {
		return nil
	}
	for earlier := record.Previous; earlier != nil; earlier = earlier.Previous {
		if reference := earlier.GetLastVersion().GetController(); reference != nil {
			workload := g.FindOwner(*reference, earlier.DeletionRevision)
			if workload == nil {
				continue
			}
			// If the restore was interrupted before the workload, only its undo is no direct deletion.
			workload = workload.GetLast()
			isPruned := record.Removal.Restore != graph.RestoreID{}
			if !workload.OrphansDependents() && (isPruned || !workload.IsRemovedAt(record.CreateRevision)) {
				return []graph.Link{{Incarnation: workload, Relation: graph.ImplicitOwner}}
			}
		}
	}
	return nil
}

// classifyRolloutRecord requires a record without which a recreated workload would give its newest template to all
// replicas.
func classifyRolloutRecord(p *plan.Planner, record *plan.Step) {
	if p.Request.Prune && p.IsNewer(record.Incarnation) {
		return
	}
	for _, workload := range record.Parents {
		// Its own controller rebuilds a workload that holds no Pod at an earlier template.
		isNeeded := workload.Source.GetController() == nil || record.Ref.Path == kube.PathReplicaSets ||
			hasHeldRollout(workload)
		if (workload.IsRecreated() || workload.CancelsDeletion) && !workload.IsOutsideRequest() &&
			GetRolloutRecordPath(workload) == record.Ref.Path &&
			isNeeded {
			record.Require()
			// Rule 4 admits the record only for workload, so --include must not recreate it if workload is not written.
			record.MayLoseOwners = false
			record.IsRolloutRecord, workload.RolloutRecords = true, append(workload.RolloutRecords, record)
		}
	}
}

// holdRollout completes the RolloutRecords of a recreated workload, and sets IsHeld.
func holdRollout(p *plan.Planner, workload *plan.Step) {
	path := GetRolloutRecordPath(workload)
	if !workload.IsAbsent() || path == "" {
		return
	}
	records := slices.DeleteFunc(workload.RolloutRecords,
		func(record *plan.Step) bool { return p.GetStep(record.Key) != record })
	for _, object := range p.Graph.ListLiveDependents(workload.Deleted) {
		switch step := p.GetStep(object.Key); {
		case object.Ref.Path != path || p.Request.Filter.MatchesExclusion(object.Key) || p.IsCanceled(object):
		case p.Request.Prune && p.IsNewer(object): // As in classifyRolloutRecord.
		case object.DeletionRevision != 0 && !p.Request.OmitsDependents():
			records = append(records, p.RefusePendingDeletion(workload, object))
		case step != nil && step.Adopters != nil:
			step.IsOptional, step.IsRolloutRecord, records = false, true, append(records, step)
		}
	}
	workload.RolloutRecords, workload.IsHeld = records, hasHeldRollout(workload)
	if path == kube.PathReplicaSets {
		// An interrupted restore may have removed the references of its ReplicaSets, which the controller must see
		// first.
		others := p.Graph.ListByPrefix(
			kube.Ref{Prefix: workload.Ref.Prefix, Path: path, Namespace: workload.Ref.Namespace}.GetKey())
		workload.IsHeld = len(records) > 0 || slices.ContainsFunc(others, func(other *graph.Incarnation) bool {
			version := other.GetLastVersion()
			return !other.IsRemoved() && version.GetController() == nil &&
				version.ModRevision > workload.Deleted.Removal.Revision
		})
	}
}
