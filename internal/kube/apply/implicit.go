package apply

import (
	"context"

	"go.etcd.io/etcd/api/v3/mvccpb"
	corev1 "k8s.io/api/core/v1"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kinds"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// checkImplicitDependents refuses a prune that a controller would extend to an object without an owner reference.
func (e *evaluation) checkImplicitDependents(ctx context.Context, step *plan.Step) {
	e.checkEndpointsDeletion(ctx, step)
	e.checkNodeDeletion(ctx, step)
	e.checkServiceAccountDeletion(ctx, step)
}

// checkServiceAccountDeletion refuses to prune a ServiceAccount whose token Secret is not pruned.
func (e *evaluation) checkServiceAccountDeletion(ctx context.Context, step *plan.Step) {
	if step.Ref.Path != kube.PathServiceAccounts || step.Action != kube.ActionDelete {
		return
	}
	secrets := kube.Ref{Prefix: step.Ref.Prefix, Path: kube.PathSecrets, Namespace: step.Ref.Namespace}
	e.ScanLive(ctx, secrets.GetKey(), func(keyValue *mvccpb.KeyValue) {
		entry, planned := e.store.NewEntry(ctx, keyValue), e.dependents.steps[string(keyValue.Key)]
		secret := kube.ConvertEntry[corev1.Secret](entry)
		if secret.Type == corev1.SecretTypeServiceAccountToken && secret.Annotations[corev1.ServiceAccountNameKey] == step.Ref.Name &&
			(planned == nil || planned.Action != kube.ActionDelete) {
			step.SetAction(kube.ActionConflict,
				"the token controller would delete secret/%s with it; exclude the ServiceAccount, or use kubectl delete", secret.Name)
		}
	})
}

// checkNodeDeletion refuses to prune a Node to which a Pod is bound.
func (e *evaluation) checkNodeDeletion(ctx context.Context, step *plan.Step) {
	if step.Ref.Path != kube.PathNodes || step.Action != kube.ActionDelete {
		return
	}
	if e.podsByNode == nil {
		e.podsByNode = map[string]kube.Ref{}
		e.ScanLive(ctx, step.Ref.ReplacePath(kube.PathPods).GetResourcePrefix(), func(keyValue *mvccpb.KeyValue) {
			pod := e.store.NewEntry(ctx, keyValue)
			e.podsByNode[kube.ConvertEntry[corev1.Pod](pod).Spec.NodeName] = e.store.IdentifyKey(string(pod.Key), pod.Object)
		})
	}
	if pod, isFound := e.podsByNode[step.Ref.Name]; isFound {
		step.SetAction(kube.ActionConflict, "the Pod garbage collector would delete %s -n %s with it; exclude the Node, "+
			"or drain it and use kubectl delete", pod, pod.Namespace)
	}
}

// checkEndpointsDeletion refuses to prune a Service whose Endpoints are older, or are neither pruned nor rebuilt. The
// endpoints controller deletes them by name, without an owner reference.
func (e *evaluation) checkEndpointsDeletion(ctx context.Context, step *plan.Step) {
	if step.Ref.Path != kube.PathServices || step.Action != kube.ActionDelete {
		return
	}
	ref := step.Ref.ReplacePath(kube.PathEndpoints)
	live, planned := e.GetLive(ctx, ref.GetKey()), e.dependents.steps[ref.GetKey()]
	if !live.IsKubernetes() {
		return
	}
	isOlder := live.CreateRevision <= step.ReadRevision || planned != nil && planned.Source != nil
	isManual := kinds.LacksSelector(step.Live) && e.FindLiveExclusion(ctx, ref, live) == ""
	// SortSteps puts the prune of Endpoints before that of a Service, so planned has been evaluated.
	if isOlder || isManual && (planned == nil || planned.Action != kube.ActionDelete) {
		step.SetAction(kube.ActionConflict,
			"the endpoints controller would delete %s with it; exclude the Service, or delete it with kubectl and then undelete %[1]s",
			ref)
	}
}
