package kinds

import (
	"context"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	discoveryv1 "k8s.io/api/discovery/v1"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

const (
	// maxGeneratedPrefixLength is the number of bytes to which Kubernetes truncates a generateName.
	maxGeneratedPrefixLength = 58
	pathEndpointSlices       = "endpointslices"
	// endpointSliceController is the value of discoveryv1.LabelManagedBy in the EndpointSlices of a selector.
	endpointSliceController = "endpointslice-controller.k8s.io"
)

var fieldSubsets = kube.Field{Name: "subsets", Number: 2}

// getSlicePrefix returns the common prefix of the EndpointSlices that the controller creates for service.
func getSlicePrefix(service kube.Ref) kube.Ref {
	prefix := service.ReplacePath(pathEndpointSlices)
	prefix.Name = (service.Name + "-")[:min(len(service.Name)+1, maxGeneratedPrefixLength)]
	return prefix
}

func listSelectorPrefixes(service kube.Ref, source, live *kube.Entry) []kube.Ref {
	switch endpoints := service.ReplacePath(kube.PathEndpoints); {
	case HasSelector(source) || LacksSelector(live):
		return nil
	case live == nil:
		return []kube.Ref{endpoints}
	default:
		return []kube.Ref{endpoints, getSlicePrefix(service)}
	}
}

// removesSelector reports whether the plan removes the selector of a live Service, and covers the objects of that
// selector.
func removesSelector(p *plan.Planner, service *plan.Step) bool {
	return service.ReplacesLive && !service.IsAbsent() && !p.Request.OmitsDependents() &&
		LacksSelector(service.Source) && HasSelector(service.Incarnation.GetLast().GetLastVersion())
}

// addSelectorCleanup adds a step for each live object that a controller has created for the selector that service
// loses. The controllers ignore a Service without a selector, so its traffic would still reach the selected Pods.
func addSelectorCleanup(p *plan.Planner, service *plan.Step) {
	if !removesSelector(p, service) {
		return
	}
	service.SelectorObjectKeys = map[string]bool{}
	endpoints := p.Graph.ListIncarnations(service.Ref.ReplacePath(kube.PathEndpoints).GetKey())
	for _, object := range slices.Concat(endpoints, p.Graph.ListByPrefix(getSlicePrefix(service.Ref).GetKey())) {
		if object.IsRemoved() || !isSelectorObject(object.Ref, object.GetLastVersion(), service) ||
			p.Request.Filter.MatchesExclusion(object.Key) {
			continue
		}
		cleanup := &plan.Step{
			Key: object.Key, Ref: object.Ref, Rule: plan.RuleRestore, ReadRevision: service.ReadRevision,
			IsOptional: true, DeletedOwners: []*plan.Step{service},
		}
		cleanup.SelectorService, service.SelectorObjectKeys[object.Key] = service, true
		if object.Ref.Path == kube.PathEndpoints {
			cleanup.Source = object.GetLastVersion()
		}
		planned := p.GetStep(object.Key)
		if planned == nil ||
			planned.Source == nil && planned.Action != kube.ActionConflict {
			p.SetStep(cleanup)
		}
	}
}

// ListSelectorObjects returns the live objects for which isSelectorObject is true, except the excluded ones.
func (e *Evaluation) ListSelectorObjects(ctx context.Context, service *plan.Step) (refs []kube.Ref) {
	addObject := func(ref kube.Ref, live *kube.Entry) {
		if isSelectorObject(ref, live, service) && !e.request.Filter.MatchesExclusion(ref.GetKey()) {
			refs = append(refs, ref)
		}
	}
	endpoints := service.Ref.ReplacePath(kube.PathEndpoints)
	addObject(endpoints, e.GetLive(ctx, endpoints.GetKey()))
	e.ScanLive(ctx, getSlicePrefix(service.Ref).GetKey(), func(keyValue *mvccpb.KeyValue) {
		addObject(kube.ParseKey(service.Ref.Prefix, string(keyValue.Key)), e.NewEntry(ctx, keyValue))
	})
	return refs
}

// isSelectorObject reports whether a controller has created live for the selector of service. An undecodable
// EndpointSlice counts. Endpoints count only if they are newer than service.ReadRevision.
func isSelectorObject(ref kube.Ref, live *kube.Entry, service *plan.Step) bool {
	switch {
	case live.GetObject() == nil:
		return ref.Path == pathEndpointSlices && live.IsKubernetes()
	case ref.Path == kube.PathEndpoints:
		return IsExcludedByLabel(ref, live) && live.CreateRevision > service.ReadRevision
	}
	labels := live.Object.Metadata.GetLabels()
	return labels[discoveryv1.LabelManagedBy] == endpointSliceController &&
		labels[discoveryv1.LabelServiceName] == service.Ref.Name
}

// EvaluateSelectorCleanup handles a step of addSelectorCleanup.
func (e *Evaluation) EvaluateSelectorCleanup(ctx context.Context, step *plan.Step) {
	switch service := step.SelectorService; {
	case step.Live == nil:
	case e.Written[service.Key] == nil:
		step.SetAction(kube.ActionSkip, "%s", kube.ReasonSelector)
	case !isSelectorObject(step.Ref, step.Live, service):
		step.SetAction(kube.ActionSkip, "it no longer belongs to the selector of %s", service.Ref)
	case step.Live.Object == nil:
		step.SetAction(
			kube.ActionConflict,
			"it may list the Pods of the selector that %s loses, but its labels cannot be read; "+
				"give --encryption-config, or exclude it and check it with kubectl afterwards",
			service.Ref,
		)
	case step.Ref.Path == kube.PathEndpoints:
		e.removeAddresses(ctx, step)
	case kube.NeedsFinalization(step.Ref, step.Live.Object):
		step.SetAction(
			kube.ActionConflict,
			"it lists the Pods of the selector that %s loses, and deleting it here would bypass its finalizers; "+
				"exclude it, and use kubectl delete afterwards",
			service.Ref,
		)
	default:
		step.SetAction(kube.ActionDelete, "created for the selector that %s loses", service.Ref)
	}
}

// removeAddresses makes the step write its live Endpoints without subsets. The endpoints controller ignores that
// update, whereas it would recreate deleted Endpoints at once, possibly before its cache has the Service without the
// selector.
func (e *Evaluation) removeAddresses(ctx context.Context, step *plan.Step) {
	endpoints := kube.OpenDocument(step.Live.Object)
	if endpoints.Err == nil {
		endpoints.Body.SetField(fieldSubsets, nil)
	}
	value, err := endpoints.EncodeObject()
	if err != nil {
		step.SetAction(kube.ActionConflict, "%v", err)
		return
	}
	step.SetAction(kube.ActionUpdate, "without the addresses of the selector that %s loses", step.SelectorService.Ref)
	step.Value, step.Fields = value, []string{"subsets"}
	e.CheckEncryption(ctx, step)
}

// CheckSelectorObjects marks a conflict if a Service has a result of ListSelectorObjects that addSelectorCleanup did
// not see.
func (e *Evaluation) CheckSelectorObjects(ctx context.Context, step *plan.Step) {
	if step.SelectorObjectKeys == nil {
		return
	}
	refs := e.ListSelectorObjects(ctx, step)
	index := slices.IndexFunc(refs, func(ref kube.Ref) bool { return !step.SelectorObjectKeys[ref.GetKey()] })
	if index >= 0 {
		step.SetAction(kube.ActionConflict,
			"%s was created for its selector after the plan was made; repeat the command", refs[index])
	}
}
