package apply

import (
	"context"
	"slices"

	corev1 "k8s.io/api/core/v1"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kinds"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// Finding reports a restored object that something has changed since.
type Finding struct {
	Step *plan.Step
	// IsDeleted is true if the object is absent, terminating or replaced. Otherwise Change describes the modification.
	IsDeleted bool
	Change    kube.Change
}

// isVerifiable reports whether step, which may be nil, has written an object that must survive.
func isVerifiable(step *plan.Step) bool {
	return step != nil && step.WrittenRevision != 0 && step.Source != nil && !step.IsOptional &&
		!slices.ContainsFunc(step.DeletedJobs, func(job *kube.Entry) bool { return string(job.Key) == step.Key })
}

// Verify reads the objects that Apply wrote again, and reports those that were deleted or modified. It also reports the
// deleted content of ListCanceledContainers.
func (p *Plan) Verify(ctx context.Context) ([]Finding, error) {
	steps := slices.DeleteFunc(slices.Clone(p.Steps), func(step *plan.Step) bool { return !isVerifiable(step) })
	err := p.readLiveVersions(ctx, steps)
	if err != nil {
		return nil, err
	}
	var findings []Finding
	for _, step := range steps {
		switch live := step.Live; {
		case live == nil || live.IsTerminating() || live.CreateRevision > step.WrittenRevision:
			findings = append(findings, Finding{Step: step, IsDeleted: true})
		case live.ModRevision > step.WrittenRevision && step.Adopters == nil && live.Object != nil && step.Source.Object != nil && !kinds.IsUnchangedSince(step, live, step.Source):
			findings = append(findings,
				Finding{Step: step, Change: kube.DescribeChange(step.Source.Object, live.Object)})
		}
	}
	lost, err := p.listLostContent(ctx)
	for _, step := range lost {
		findings = append(findings, Finding{Step: step, IsDeleted: true})
	}
	return findings, err
}

// StaleSelectorObject is an object that a controller wrote for a selector after a restore had removed that selector.
type StaleSelectorObject struct {
	Ref kube.Ref
	// RestoredRevision has the version that the restore wrote. It is zero if the object was created afterwards.
	RestoredRevision int64
}

// ListStaleSelectorObjects checks the Services whose selector Apply removed, and that still have none. The caches of a
// controller are not ordered across types, so it can process a Pod's update with the old Service and the new Endpoints
// or EndpointSlices.
func (p *Plan) ListStaleSelectorObjects(ctx context.Context) (stale []StaleSelectorObject, err error) {
	e, stepsByKey := p.newEvaluation(), plan.IndexSteps(p.Steps)
	for _, service := range p.Steps {
		if service.SelectorObjectKeys == nil || service.WrittenRevision == 0 ||
			!kinds.LacksSelector(e.GetLive(ctx, service.Key)) {
			continue
		}
		for _, ref := range e.ListSelectorObjects(ctx, service) {
			if !service.SelectorObjectKeys[ref.GetKey()] && stepsByKey[ref.GetKey()] == nil {
				stale = append(stale, StaleSelectorObject{Ref: ref})
			}
		}
		step := stepsByKey[service.Ref.ReplacePath(kube.PathEndpoints).GetKey()]
		if step == nil || step.WrittenRevision == 0 {
			continue
		}
		var restoredPods []string
		if step.SelectorService == nil {
			restoredPods = listEndpointPods(step.Source)
		}
		live := e.GetLive(ctx, step.Key)
		if slices.ContainsFunc(listEndpointPods(live),
			func(name string) bool { return !slices.Contains(restoredPods, name) }) &&
			kinds.IsExcludedByLabel(step.Ref, live) {
			object := StaleSelectorObject{Ref: step.Ref}
			if live.CreateRevision <= step.WrittenRevision {
				object.RestoredRevision = step.WrittenRevision
			}
			stale = append(stale, object)
		}
	}
	return stale, e.Err
}

// listEndpointPods returns the names of the Pods to which the addresses of endpoints, which may be nil, refer.
func listEndpointPods(endpoints *kube.Entry) (names []string) {
	for _, subset := range kube.ConvertEntry[corev1.Endpoints](endpoints).Subsets { //nolint:staticcheck // Clusters still store Endpoints.
		for _, address := range slices.Concat(subset.Addresses, subset.NotReadyAddresses) {
			if address.TargetRef != nil && address.TargetRef.Kind == "Pod" {
				names = append(names, address.TargetRef.Name)
			}
		}
	}
	return names
}
