package apply

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/equality"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kinds"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
)

// quotaCharge is the effect of a plan's remaining writes on one live ResourceQuota.
type quotaCharge struct {
	quota *kube.Entry
	// steps raise a usage, and usage is that of their resources after all writes.
	steps []*plan.Step
	usage corev1.ResourceList
	// raised has the names of the resources that steps raise.
	raised corev1.ResourceList
	// refusals holds the reason for each of steps that the quota does not admit.
	refusals map[*plan.Step]string
}

// liveQuota is a ResourceQuota with the Ref of all quotas in its namespace.
type liveQuota struct {
	*kube.Entry
	scope kube.Ref
}

// getQuotaScope returns the Ref of the quotas in the namespace of step, and whether they apply to it.
func getQuotaScope(step *plan.Step) (scope kube.Ref, isCharged bool) {
	return kube.Ref{Prefix: step.Ref.Prefix, Path: kube.PathQuotas, Namespace: step.Ref.Namespace},
		step.Action.IsWrite() && step.WrittenRevision == 0 && step.Ref.Namespace != "" && step.Adopters == nil
}

// readQuotas returns, for each --etcd-prefix, the quotas in the only namespace that steps write, or in all namespaces.
func (e *evaluation) readQuotas(ctx context.Context, steps []*plan.Step) (quotas []liveQuota) {
	scanScopes := map[string]kube.Ref{}
	for _, step := range steps {
		if scope, isCharged := getQuotaScope(step); isCharged {
			if earlier, isSet := scanScopes[scope.Prefix]; isSet && earlier != scope {
				scope.Namespace = ""
			}
			scanScopes[scope.Prefix] = scope
		}
	}
	for _, scope := range scanScopes {
		e.ScanLive(ctx, scope.GetKey(), func(keyValue *mvccpb.KeyValue) {
			quota := liveQuota{e.store.NewEntry(ctx, keyValue), scope}
			quota.scope.Namespace = kube.ParseKey(scope.Prefix, string(keyValue.Key)).Namespace
			quotas = append(quotas, quota)
		})
	}
	return quotas
}

// computeQuotaCharges evaluates quotas for the writes of steps. status.used is not trusted, because it lags behind
// deletions. A quota that the plan creates or deletes refuses nothing: the API server would not apply it in some order
// of the writes.
func (e *evaluation) computeQuotaCharges(
	ctx context.Context, quotas []liveQuota, steps []*plan.Step,
) (charges []*quotaCharge) {
	byKey, writesByNamespace := plan.IndexSteps(steps), map[kube.Ref][]*plan.Step{}
	for _, step := range steps {
		if scope, isCharged := getQuotaScope(step); isCharged {
			writesByNamespace[scope] = append(writesByNamespace[scope], step)
		}
	}
	for _, quota := range quotas {
		limits, planned := quota.Entry, byKey[string(quota.Key)]
		if planned != nil && planned.Action == kube.ActionUpdate && planned.WrittenRevision == 0 {
			limits = planned.Source
		} else if planned != nil &&
			(planned.Action == kube.ActionCreate && planned.WrittenRevision == 0 || planned.Action == kube.ActionDelete) {
			continue
		}
		charge := e.computeQuotaCharge(ctx, quota.Entry, limits, writesByNamespace[quota.scope])
		if planned != nil && planned.Action == kube.ActionCreate {
			clear(charge.refusals)
		}
		charges = append(charges, charge)
	}
	return charges
}

// computeQuotaCharge applies the spec of limits, a version of quota, to writes in its namespace.
func (e *evaluation) computeQuotaCharge(
	ctx context.Context,
	quota, limits *kube.Entry,
	writes []*plan.Step,
) *quotaCharge {
	charge := &quotaCharge{quota: quota, refusals: map[*plan.Step]string{}}
	spec, quotaRef := &kube.ConvertEntry[corev1.ResourceQuota](limits).Spec, e.store.IdentifyKey(string(quota.Key),
		quota.Object)
	increases, raisedResources := map[*plan.Step]corev1.ResourceList{}, map[kube.Ref]bool{}
	var totalIncrease corev1.ResourceList
	for _, step := range writes {
		if limits.IsKubernetes() && limits.Object == nil && step.Action == kube.ActionCreate &&
			!e.request.AllowUnchecked {
			charge.refusals[step] = fmt.Sprintf("it may exceed %s: %v; --allow-unchecked accepts that risk", quotaRef,
				limits.DecodeErr)
		}
		increase := kinds.SubtractResources(kinds.ComputeQuotaUsage(spec, step.Ref, e.getWrittenVersion(ctx, step)),
			kinds.ComputeQuotaUsage(spec, step.Ref, step.Live))
		totalIncrease = kinds.AddResources(totalIncrease, increase)
		if raised := kinds.SelectPositiveResources(increase, spec.Hard); len(raised) > 0 {
			charge.steps, increases[step] = append(charge.steps, step), raised
			charge.raised = kinds.AddResources(charge.raised, raised)
			raisedResources[kube.Ref{Prefix: step.Ref.Prefix, Path: step.Ref.Path, Namespace: step.Ref.Namespace}] = true
		}
	}
	charge.usage = totalIncrease
	for ref := range raisedResources {
		e.ScanLive(ctx, ref.GetKey(), func(keyValue *mvccpb.KeyValue) {
			charge.usage = kinds.AddResources(charge.usage,
				kinds.ComputeQuotaUsage(spec, ref, e.store.NewEntry(ctx, keyValue)))
		})
	}
	for step, raised := range increases {
		for _, name := range slices.Sorted(maps.Keys(raised)) {
			if used, hard, increase := charge.usage[name], spec.Hard[name], totalIncrease[name]; increase.Sign() > 0 &&
				used.Cmp(hard) > 0 {
				charge.refusals[step] = fmt.Sprintf(
					"the restore would raise %s to %s, and %s limits it to %s; raise that limit, or restore fewer objects",
					name, &used, quotaRef, &hard)
			}
		}
	}
	return charge
}

// getWrittenVersion returns the version that an evaluated step writes, which is nil for a deletion.
func (e *evaluation) getWrittenVersion(ctx context.Context, step *plan.Step) *kube.Entry {
	if step.Value == nil {
		return step.Source
	}
	// step.value is plain text, which a configuration without the identity provider would not decode.
	return scan.NewStore(e.store.Client, e.store.Prefix).NewEntry(ctx,
		&mvccpb.KeyValue{Key: []byte(step.Key), Value: step.Value})
}

// refuseStepsAboveQuota makes a final conflict of each evaluated step that a ResourceQuota does not admit. It then
// evaluates the other steps without these.
func (p *Plan) refuseStepsAboveQuota(ctx context.Context, steps []*plan.Step) error {
	e, isRefused := p.newEvaluation(), false
	for _, charge := range e.computeQuotaCharges(ctx, e.readQuotas(ctx, steps), steps) {
		for step, reason := range charge.refusals {
			step.SetAction(kube.ActionConflict, "%s", reason)
			step.IsFinal, isRefused = true, true
		}
	}
	if e.Err != nil || !isRefused {
		return e.Err
	}
	return p.evaluateAgain(ctx, steps)
}

// reserveQuotas checks the quotas again before the write of current, the evaluated steps of a batch. It adds the
// new usage to their status, against which the API server admits later requests.
func (p *Plan) reserveQuotas(ctx context.Context, current []*plan.Step) error {
	e := p.newEvaluation()
	e.Reservations = p.reservations
	quotas := e.readQuotas(ctx, current)
	if len(quotas) == 0 {
		// The rest takes time in proportion to the whole plan, for each of its batches.
		return e.Err
	}
	byKey := plan.IndexSteps(current)
	steps, namespaces := slices.Clone(current), map[string]bool{}
	for _, step := range current {
		namespaces[step.Ref.Namespace] = true
	}
	for _, step := range p.Steps {
		if byKey[step.Key] == nil && namespaces[step.Ref.Namespace] {
			steps = append(steps, step)
		}
	}
	for _, charge := range e.computeQuotaCharges(ctx, quotas, steps) {
		for _, step := range current {
			if reason := charge.refusals[step]; reason != "" {
				step.SetAction(kube.ActionConflict, "%s", reason)
			}
		}
		index := slices.IndexFunc(charge.steps, func(step *plan.Step) bool { return byKey[step.Key] == step })
		if index < 0 || charge.quota.Object == nil {
			continue
		}
		if byKey[string(charge.quota.Key)] == nil {
			e.refreshQuota(ctx, charge)
		}
		charge.steps[index].Guards[string(charge.quota.Key)] = charge.quota.ModRevision
		status := kube.ConvertEntry[corev1.ResourceQuota](charge.quota).Status
		// The API server refuses all requests for a resource until its first usage has been computed.
		shortfall := kinds.SelectPositiveResources(kinds.SubtractResources(charge.usage, status.Used), status.Used)
		if len(shortfall) > 0 {
			status.Used = kinds.AddResources(status.Used, shortfall)
			setStatus := func(quota *kube.Document) {
				quota.Body.SetField(quota.Status, [][]byte{quota.EncodeValue(quota.Status, &status)})
			}
			if planned := byKey[string(charge.quota.Key)]; planned != nil {
				planned.EditValue(setStatus)
			} else {
				e.ReserveEdit(ctx, charge.steps[index], charge.quota, setStatus)
			}
		}
	}
	return e.Err
}

// refreshQuota reads the quota again, so that the admission of other resources during the scans fails no guard.
func (e *evaluation) refreshQuota(ctx context.Context, charge *quotaCharge) {
	live := e.GetLive(ctx, string(charge.quota.Key))
	if live.GetObject() == nil {
		return
	}
	old, current := kube.ConvertEntry[corev1.ResourceQuota](charge.quota), kube.ConvertEntry[corev1.ResourceQuota](live)
	admitted := kinds.SelectPositiveResources(kinds.SubtractResources(current.Status.Used, old.Status.Used),
		charge.raised)
	if len(admitted) == 0 && equality.Semantic.DeepEqual(old.Spec, current.Spec) {
		charge.quota = live
	}
}
