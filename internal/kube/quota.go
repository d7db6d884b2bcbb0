package kube

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/equality"
)

// quotaCharge is the effect of a plan's remaining writes on one live ResourceQuota.
type quotaCharge struct {
	quota *entry
	// steps raise a usage, and usage is that of their resources after all writes.
	steps []*Step
	usage corev1.ResourceList
	// raised has the names of the resources that steps raise.
	raised corev1.ResourceList
	// refusals holds the reason for each of steps that the quota does not admit.
	refusals map[*Step]string
}

// computeQuotaCharges evaluates the quotas for the writes of steps. status.used is not trusted, because it lags behind
// deletions. A quota that the plan creates or deletes refuses nothing: the API server would not apply it in some order of the writes.
func (e *evaluation) computeQuotaCharges(ctx context.Context, steps []*Step) (charges []*quotaCharge) {
	// scanScopes holds, for each --etcd-prefix, the Ref of the quotas in the only written namespace, or in all namespaces.
	byKey, writesByNamespace, scanScopes := indexSteps(steps), map[Ref][]*Step{}, map[string]Ref{}
	for _, step := range steps {
		if step.Action.IsWrite() && step.writtenRevision == 0 && step.Ref.Namespace != "" && step.adopters == nil {
			scope := Ref{Prefix: step.Ref.Prefix, Path: pathQuotas, Namespace: step.Ref.Namespace}
			writesByNamespace[scope] = append(writesByNamespace[scope], step)
			if earlier, isSet := scanScopes[scope.Prefix]; isSet && earlier != scope {
				scope.Namespace = ""
			}
			scanScopes[scope.Prefix] = scope
		}
	}
	for _, scope := range scanScopes {
		var quotas []*entry
		e.scanLive(ctx, scope.GetKey(), func(keyValue *mvccpb.KeyValue) { quotas = append(quotas, e.store.newEntry(ctx, keyValue)) })
		for _, quota := range quotas {
			limits, planned := quota, byKey[string(quota.Key)]
			if planned != nil && planned.Action == ActionUpdate && planned.writtenRevision == 0 {
				limits = planned.source
			} else if planned != nil && (planned.Action == ActionCreate && planned.writtenRevision == 0 || planned.Action == ActionDelete) {
				continue
			}
			scope.Namespace = parseKey(scope.Prefix, string(quota.Key)).Namespace
			charge := e.computeQuotaCharge(ctx, quota, limits, writesByNamespace[scope])
			if planned != nil && planned.Action == ActionCreate {
				clear(charge.refusals)
			}
			charges = append(charges, charge)
		}
	}
	return charges
}

// computeQuotaCharge applies the spec of limits, a version of quota, to writes in its namespace.
func (e *evaluation) computeQuotaCharge(ctx context.Context, quota, limits *entry, writes []*Step) *quotaCharge {
	charge := &quotaCharge{quota: quota, refusals: map[*Step]string{}}
	spec, quotaRef := &convertEntry[corev1.ResourceQuota](limits).Spec, e.store.IdentifyKey(string(quota.Key), quota.object)
	increases, raisedResources := map[*Step]corev1.ResourceList{}, map[Ref]bool{}
	var totalIncrease corev1.ResourceList
	for _, step := range writes {
		if limits.isKubernetes() && limits.object == nil && step.Action == ActionCreate && !e.request.AllowUnchecked {
			charge.refusals[step] = fmt.Sprintf("it may exceed %s: %v; --allow-unchecked accepts that risk", quotaRef, limits.decodeErr)
		}
		increase := subtractResources(computeQuotaUsage(spec, step.Ref, e.getWrittenVersion(ctx, step)), computeQuotaUsage(spec, step.Ref, step.live))
		totalIncrease = addResources(totalIncrease, increase)
		if raised := selectPositiveResources(increase, spec.Hard); len(raised) > 0 {
			charge.steps, increases[step] = append(charge.steps, step), raised
			charge.raised = addResources(charge.raised, raised)
			raisedResources[Ref{Prefix: step.Ref.Prefix, Path: step.Ref.Path, Namespace: step.Ref.Namespace}] = true
		}
	}
	charge.usage = totalIncrease
	for ref := range raisedResources {
		e.scanLive(ctx, ref.GetKey(), func(keyValue *mvccpb.KeyValue) {
			charge.usage = addResources(charge.usage, computeQuotaUsage(spec, ref, e.store.newEntry(ctx, keyValue)))
		})
	}
	for step, raised := range increases {
		for _, name := range slices.Sorted(maps.Keys(raised)) {
			if used, hard, increase := charge.usage[name], spec.Hard[name], totalIncrease[name]; increase.Sign() > 0 && used.Cmp(hard) > 0 {
				charge.refusals[step] = fmt.Sprintf("the restore would raise %s to %s, and %s limits it to %s; raise that limit, or restore fewer objects",
					name, &used, quotaRef, &hard)
			}
		}
	}
	return charge
}

// getWrittenVersion returns the version that an evaluated step writes, which is nil for a deletion.
func (e *evaluation) getWrittenVersion(ctx context.Context, step *Step) *entry {
	if step.value == nil {
		return step.source
	}
	// step.value is plain text, which a configuration without the identity provider would not decode.
	return NewStore(e.store.client, e.store.Prefix).newEntry(ctx, &mvccpb.KeyValue{Key: []byte(step.Key), Value: step.value})
}

// refuseStepsAboveQuota makes a final conflict of each evaluated step that a ResourceQuota does not admit. It then evaluates the
// other steps without these.
func (p *Plan) refuseStepsAboveQuota(ctx context.Context, steps []*Step) error {
	e, isRefused := p.newEvaluation(), false
	for _, charge := range e.computeQuotaCharges(ctx, steps) {
		for step, reason := range charge.refusals {
			step.setAction(ActionConflict, "%s", reason)
			step.isFinal, isRefused = true, true
		}
	}
	if e.err != nil || !isRefused {
		return e.err
	}
	return p.evaluateAgain(ctx, steps)
}

// reserveQuotas checks the quotas again before the write of current, the evaluated steps of a batch. It adds the
// new usage to their status, against which the API server admits later requests.
func (p *Plan) reserveQuotas(ctx context.Context, current []*Step) error {
	reservations, byKey := p.reservations, indexSteps(current)
	steps, namespaces := slices.Clone(current), map[string]bool{}
	for _, step := range current {
		namespaces[step.Ref.Namespace] = true
	}
	for _, step := range p.Steps {
		if byKey[step.Key] == nil && namespaces[step.Ref.Namespace] {
			steps = append(steps, step)
		}
	}
	e := p.newEvaluation()
	p.reservations = reservations
	for _, charge := range e.computeQuotaCharges(ctx, steps) {
		for _, step := range current {
			if reason := charge.refusals[step]; reason != "" {
				step.setAction(ActionConflict, "%s", reason)
			}
		}
		index := slices.IndexFunc(charge.steps, func(step *Step) bool { return byKey[step.Key] == step })
		if index < 0 || charge.quota.object == nil {
			continue
		}
		if byKey[string(charge.quota.Key)] == nil {
			e.refreshQuota(ctx, charge)
		}
		charge.steps[index].guards[string(charge.quota.Key)] = charge.quota.ModRevision
		status := convertEntry[corev1.ResourceQuota](charge.quota).Status
		// The API server refuses all requests for a resource until its first usage has been computed.
		if shortfall := selectPositiveResources(subtractResources(charge.usage, status.Used), status.Used); len(shortfall) > 0 {
			status.Used = addResources(status.Used, shortfall)
			setStatus := func(quota *document) {
				quota.body.setField(quota.status, [][]byte{quota.encodeValue(quota.status, &status)})
			}
			if planned := byKey[string(charge.quota.Key)]; planned != nil {
				planned.editValue(setStatus)
			} else {
				e.reserveEdit(ctx, charge.steps[index], charge.quota, setStatus)
			}
		}
	}
	return e.err
}

// refreshQuota reads the quota again, so that the admission of other resources during the scans fails no guard.
func (e *evaluation) refreshQuota(ctx context.Context, charge *quotaCharge) {
	live := e.getLive(ctx, string(charge.quota.Key))
	if live.getObject() == nil {
		return
	}
	old, current := convertEntry[corev1.ResourceQuota](charge.quota), convertEntry[corev1.ResourceQuota](live)
	admitted := selectPositiveResources(subtractResources(current.Status.Used, old.Status.Used), charge.raised)
	if len(admitted) == 0 && equality.Semantic.DeepEqual(old.Spec, current.Spec) {
		charge.quota = live
	}
}
