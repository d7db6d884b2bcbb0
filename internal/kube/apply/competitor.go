package apply

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	appsv1 "k8s.io/api/apps/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kinds"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// competingPaths holds, for the resource of a held workload, those whose controllers adopt its rollout records.
var competingPaths = map[string][]string{
	kube.PathDeployments:  {kube.PathDeployments},
	kube.PathStatefulSets: {kube.PathStatefulSets, kube.PathDaemonSets},
}

// findCompetitors sets competitors in the held workloads among steps.
func (p *Plan) findCompetitors(ctx context.Context, steps []*plan.Step) error {
	ownersByScope, plannedByKey := map[kube.Ref][]*plan.Step{}, plan.IndexSteps(steps)
	for _, step := range steps {
		step.Competitors = nil
		if step.IsHeld {
			for _, path := range competingPaths[step.Ref.Path] {
				scope := kube.Ref{Prefix: step.Ref.Prefix, Path: path, Namespace: step.Ref.Namespace}
				ownersByScope[scope] = append(ownersByScope[scope], step)
			}
		}
	}
	for scope, owners := range ownersByScope {
		err := p.store.ScanPrefix(ctx, scope.GetKey(), func(keyValue *mvccpb.KeyValue) {
			live, key := p.store.NewEntry(ctx, keyValue), string(keyValue.Key)
			addCompetitor(
				owners,
				cmp.Or(
					plannedByKey[key],
					&plan.Step{
						Key:             key,
						Ref:             p.store.IdentifyKey(key, live.Object),
						EvaluationState: plan.EvaluationState{Live: live},
					},
				),
				live,
			)
		})
		if err != nil {
			return err
		}
	}
	for _, step := range steps {
		if !step.IsFinal {
			addCompetitor(
				ownersByScope[kube.Ref{Prefix: step.Ref.Prefix, Path: step.Ref.Path, Namespace: step.Ref.Namespace}],
				step, step.Source)
		}
	}
	return nil
}

// addCompetitor adds workload to the competitors of those owners whose rollout records its version selects.
func addCompetitor(owners []*plan.Step, workload *plan.Step, version *kube.Entry) {
	if len(owners) == 0 || version.GetObject() == nil || version.IsTerminating() {
		return
	}
	selector, err := metav1.LabelSelectorAsSelector(getWorkloadSelector(workload.Ref.Path, version))
	if err != nil {
		return // Its controller adopts nothing either.
	}
	isSelected := func(record *plan.Step) bool {
		return record.Source.GetObject() != nil &&
			selector.Matches(labels.Set(record.Source.Object.Metadata.GetLabels()))
	}
	for _, owner := range owners {
		if owner != workload && slices.ContainsFunc(owner.RolloutRecords, isSelected) {
			owner.Competitors, workload.IsCompetitor = append(owner.Competitors, workload), true
		}
	}
}

func getWorkloadSelector(path string, version *kube.Entry) *metav1.LabelSelector {
	switch path {
	case kube.PathDeployments:
		return kube.ConvertEntry[appsv1.Deployment](version).Spec.Selector
	case kube.PathStatefulSets:
		return kube.ConvertEntry[appsv1.StatefulSet](version).Spec.Selector
	default:
		return kube.ConvertEntry[appsv1.DaemonSet](version).Spec.Selector
	}
}

// checkCompetitors fails if a workload that the plan recreates has gained a competitor since the plan was made.
func (p *Plan) checkCompetitors(ctx context.Context) error {
	if err := p.findCompetitors(ctx, p.Steps); err != nil {
		return err
	}
	for _, step := range p.Steps {
		if reason := kinds.DescribeCompetitor(step); reason != "" && step.NeedsDelay() {
			return fmt.Errorf("%w: %s: %s", client.ErrConflict, step.Key, reason)
		}
	}
	return nil
}
