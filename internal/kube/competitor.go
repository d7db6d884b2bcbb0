package kube

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	appsv1 "k8s.io/api/apps/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/client"
)

const pathDaemonSets = "daemonsets"

// competingPaths holds, for the resource of a held workload, those whose controllers adopt its rollout records.
var competingPaths = map[string][]string{pathDeployments: {pathDeployments}, pathStatefulSets: {pathStatefulSets, pathDaemonSets}}

// findCompetitors sets competitors in the held workloads among steps.
func (p *Plan) findCompetitors(ctx context.Context, steps []*Step) error {
	ownersByScope, plannedByKey := map[Ref][]*Step{}, indexSteps(steps)
	for _, step := range steps {
		step.competitors = nil
		if step.isHeld {
			for _, path := range competingPaths[step.Ref.Path] {
				scope := Ref{Prefix: step.Ref.Prefix, Path: path, Namespace: step.Ref.Namespace}
				ownersByScope[scope] = append(ownersByScope[scope], step)
			}
		}
	}
	for scope, owners := range ownersByScope {
		err := p.store.scanPrefix(ctx, scope.GetKey(), func(keyValue *mvccpb.KeyValue) {
			live, key := p.store.newEntry(ctx, keyValue), string(keyValue.Key)
			addCompetitor(owners, cmp.Or(plannedByKey[key], &Step{Key: key, Ref: p.store.IdentifyKey(key, live.object), live: live}), live)
		})
		if err != nil {
			return err
		}
	}
	for _, step := range steps {
		if !step.isFinal {
			addCompetitor(ownersByScope[Ref{Prefix: step.Ref.Prefix, Path: step.Ref.Path, Namespace: step.Ref.Namespace}], step, step.source)
		}
	}
	return nil
}

// addCompetitor adds workload to the competitors of those owners whose rollout records its version selects.
func addCompetitor(owners []*Step, workload *Step, version *entry) {
	if len(owners) == 0 || version.getObject() == nil || version.isTerminating() {
		return
	}
	selector, err := metav1.LabelSelectorAsSelector(getWorkloadSelector(workload.Ref.Path, version))
	if err != nil {
		return // Its controller adopts nothing either.
	}
	isSelected := func(record *Step) bool {
		return record.source.getObject() != nil && selector.Matches(labels.Set(record.source.object.metadata.GetLabels()))
	}
	for _, owner := range owners {
		if owner != workload && slices.ContainsFunc(owner.rolloutRecords, isSelected) {
			owner.competitors, workload.isCompetitor = append(owner.competitors, workload), true
		}
	}
}

func getWorkloadSelector(path string, version *entry) *metav1.LabelSelector {
	switch path {
	case pathDeployments:
		return convertEntry[appsv1.Deployment](version).Spec.Selector
	case pathStatefulSets:
		return convertEntry[appsv1.StatefulSet](version).Spec.Selector
	default:
		return convertEntry[appsv1.DaemonSet](version).Spec.Selector
	}
}

// describeCompetitor returns the conflict of a held workload, or "" if the plan deletes all its competitors.
func (s *Step) describeCompetitor() string {
	index := slices.IndexFunc(s.competitors, func(competitor *Step) bool {
		// After its prune, a competitor is found only if something has recreated it.
		return competitor.Action != ActionDelete || competitor.writtenRevision != 0
	})
	if index < 0 {
		return ""
	}
	competitor, recordKind := s.competitors[index], "ReplicaSets"
	if s.Ref.Path == pathStatefulSets {
		recordKind = "ControllerRevisions"
	}
	if competitor.live == nil {
		return fmt.Sprintf("%[1]s would adopt its %[2]s; give --exclude %[1]s, and restore that afterwards", competitor.Ref, recordKind)
	}
	return fmt.Sprintf("%s would adopt its %s; delete that workload first", competitor.Ref, recordKind)
}

// findPrunedCompetitors returns the competitors without a source, and their descendants without one. The garbage collector
// would delete those before a later batch does.
func findPrunedCompetitors(steps []*Step) (isFound map[*Step]bool) {
	var found []*Step
	byOwner, isFound := map[types.UID][]*Step{}, map[*Step]bool{}
	for _, step := range steps {
		if step.source != nil {
			continue
		}
		if step.isCompetitor {
			found = append(found, step)
		}
		for _, owner := range step.live.listOwners() {
			byOwner[owner.UID] = append(byOwner[owner.UID], step)
		}
	}
	for ; len(found) > 0; found = found[1:] {
		step := found[0]
		if !isFound[step] && step.live.getObject() != nil {
			found = append(found, byOwner[step.live.object.metadata.GetUID()]...)
		}
		isFound[step] = true
	}
	return isFound
}

// checkCompetitors fails if a workload that the plan recreates has gained a competitor since the plan was made.
func (p *Plan) checkCompetitors(ctx context.Context) error {
	if err := p.findCompetitors(ctx, p.Steps); err != nil {
		return err
	}
	for _, step := range p.Steps {
		if reason := step.describeCompetitor(); reason != "" && step.needsDelay() {
			return fmt.Errorf("%w: %s: %s", client.ErrConflict, step.Key, reason)
		}
	}
	return nil
}
