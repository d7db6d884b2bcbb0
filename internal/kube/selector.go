package kube

import (
	"context"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	corev1 "k8s.io/api/core/v1"
	discoveryv1 "k8s.io/api/discovery/v1"
)

const (
	pathEndpointSlices = "endpointslices"
	// endpointSliceController is the value of discoveryv1.LabelManagedBy in the EndpointSlices of a selector.
	endpointSliceController = "endpointslice-controller.k8s.io"
)

var fieldSubsets = field{"subsets", 2}

// addSelectorCleanup adds a step for each result of listSelectorObjects, for the live Services whose selector steps
// remove. The controllers ignore a Service without a selector, so its traffic would still reach the selected Pods.
func (p *Plan) addSelectorCleanup(ctx context.Context, steps []*Step) ([]*Step, error) {
	if p.request.Undelete || p.request.omitsDependents() {
		return steps, nil
	}
	e, stepsByKey := p.newEvaluation(), indexSteps(steps)
	for _, service := range steps {
		if service.Ref.Path != pathServices || !lacksSelector(service.source) || !service.removesSelector(e.getLive(ctx, service.Key)) {
			continue
		}
		if endpoints := stepsByKey[service.Ref.replacePath(pathEndpoints).GetKey()]; endpoints != nil && endpoints.cascadeOwner != nil && endpoints.source != nil {
			// A step of collectCascade keeps a live object, which lists the selected Pods. This makes it one of collectManualEndpoints.
			endpoints.cascadeOwner, endpoints.labelMatch, endpoints.deletedOwners = nil, service.labelMatch, []*Step{service}
		}
		service.selectorObjectKeys = map[string]bool{}
		for _, ref := range e.listSelectorObjects(ctx, service) {
			cleanup := &Step{
				Key: ref.GetKey(), Ref: ref, readRevision: service.readRevision, selectorService: service, isOptional: true,
				deletedOwners: []*Step{service}, // This puts the cleanup into the batch of its Service, after that Service.
			}
			if ref.Path == pathEndpoints {
				cleanup.source = e.getLive(ctx, cleanup.Key)
			}
			service.selectorObjectKeys[cleanup.Key] = true
			if selected := stepsByKey[cleanup.Key]; selected == nil {
				steps = append(steps, cleanup)
			} else if selected.source == nil && selected.Action != ActionConflict {
				*selected = *cleanup
			}
		}
	}
	return steps, e.err
}

// removesSelector reports whether the step, whose source is a Service without a selector, replaces live and live has one.
func (s *Step) removesSelector(live *entry) bool {
	return hasSelector(live) && s.cascadeOwner == nil && isSameObject(live.object.metadata.GetUID(), s.sourceUID)
}

// listSelectorObjects returns the live objects for which isSelectorObject is true, except the excluded ones.
func (e *evaluation) listSelectorObjects(ctx context.Context, service *Step) (refs []Ref) {
	addObject := func(ref Ref, live *entry) {
		if isSelectorObject(ref, live, service) && !e.request.Filter.matchesExclusion(ref.GetKey()) {
			refs = append(refs, ref)
		}
	}
	endpoints, slicePrefix := service.Ref.replacePath(pathEndpoints), service.Ref.replacePath(pathEndpointSlices)
	addObject(endpoints, e.getLive(ctx, endpoints.GetKey()))
	// Kubernetes truncates every generateName like that of a Pod.
	slicePrefix.Name = (service.Ref.Name + "-")[:min(len(service.Ref.Name)+1, podNamePrefixLength)]
	e.scanLive(ctx, slicePrefix.GetKey(), func(keyValue *mvccpb.KeyValue) {
		addObject(parseKey(service.Ref.Prefix, string(keyValue.Key)), e.store.newEntry(ctx, keyValue))
	})
	return refs
}

// isSelectorObject reports whether a controller has created live for the selector of service. An undecodable EndpointSlice
// counts. Endpoints count only if they are newer than service.readRevision.
func isSelectorObject(ref Ref, live *entry, service *Step) bool {
	switch {
	case live.getObject() == nil:
		return ref.Path == pathEndpointSlices && live.isKubernetes()
	case ref.Path == pathEndpoints:
		return isExcludedByLabel(ref, live) && live.CreateRevision > service.readRevision
	}
	labels := live.object.metadata.GetLabels()
	return labels[discoveryv1.LabelManagedBy] == endpointSliceController && labels[discoveryv1.LabelServiceName] == service.Ref.Name
}

// evaluateSelectorCleanup handles a step of addSelectorCleanup.
func (e *evaluation) evaluateSelectorCleanup(ctx context.Context, step *Step) {
	switch service := step.selectorService; {
	case step.live == nil:
	case e.written[service.Key] == nil:
		step.setAction(ActionSkip, "%s", reasonSelector)
	case !isSelectorObject(step.Ref, step.live, service):
		step.setAction(ActionSkip, "it no longer belongs to the selector of %s", service.Ref)
	case step.live.object == nil:
		step.setAction(ActionConflict, "it may list the Pods of the selector that %s loses, but its labels cannot be read; "+
			"give --encryption-config, or exclude it and check it with kubectl afterwards", service.Ref)
	case step.Ref.Path == pathEndpoints:
		e.removeAddresses(ctx, step)
	case needsFinalization(step.Ref, step.live.object):
		step.setAction(ActionConflict, "it lists the Pods of the selector that %s loses, and deleting it here would bypass its finalizers; "+
			"exclude it, and use kubectl delete afterwards", service.Ref)
	default:
		step.setAction(ActionDelete, "created for the selector that %s loses", service.Ref)
	}
}

// removeAddresses makes the step write its live Endpoints without subsets. The endpoints controller ignores that update, whereas it
// would recreate deleted Endpoints at once, possibly before its cache has the Service without the selector.
func (e *evaluation) removeAddresses(ctx context.Context, step *Step) {
	endpoints := openDocument(step.live.object)
	if endpoints.err == nil {
		endpoints.body.setField(fieldSubsets, nil)
	}
	value, err := endpoints.encodeObject()
	if err != nil {
		step.setAction(ActionConflict, "%v", err)
		return
	}
	step.setAction(ActionUpdate, "without the addresses of the selector that %s loses", step.selectorService.Ref)
	step.value, step.Fields = value, []string{"subsets"}
	e.checkEncryption(ctx, step)
}

// checkSelectorObjects marks a conflict if a Service has a result of listSelectorObjects that addSelectorCleanup did not see.
func (e *evaluation) checkSelectorObjects(ctx context.Context, step *Step) {
	if step.selectorObjectKeys == nil {
		return
	}
	refs := e.listSelectorObjects(ctx, step)
	if index := slices.IndexFunc(refs, func(ref Ref) bool { return !step.selectorObjectKeys[ref.GetKey()] }); index >= 0 {
		step.setAction(ActionConflict, "%s was created for its selector after the plan was made; repeat the command", refs[index])
	}
}

// StaleSelectorObject is an object that a controller wrote for a selector after a restore had removed that selector.
type StaleSelectorObject struct {
	Ref Ref
	// RestoredRevision has the version that the restore wrote. It is zero if the object was created afterwards.
	RestoredRevision int64
}

// ListStaleSelectorObjects checks the Services whose selector Apply removed, and that still have none. The caches of a controller
// are not ordered across types, so it can process a Pod's update with the old Service and the new Endpoints or EndpointSlices.
func (p *Plan) ListStaleSelectorObjects(ctx context.Context) (stale []StaleSelectorObject, err error) {
	e, stepsByKey := p.newEvaluation(), indexSteps(p.Steps)
	for _, service := range p.Steps {
		if service.selectorObjectKeys == nil || service.writtenRevision == 0 || !lacksSelector(e.getLive(ctx, service.Key)) {
			continue
		}
		for _, ref := range e.listSelectorObjects(ctx, service) {
			if !service.selectorObjectKeys[ref.GetKey()] && stepsByKey[ref.GetKey()] == nil {
				stale = append(stale, StaleSelectorObject{Ref: ref})
			}
		}
		step := stepsByKey[service.Ref.replacePath(pathEndpoints).GetKey()]
		if step == nil || step.writtenRevision == 0 {
			continue
		}
		var restoredPods []string
		if step.selectorService == nil {
			restoredPods = listEndpointPods(step.source)
		}
		live := e.getLive(ctx, step.Key)
		if slices.ContainsFunc(listEndpointPods(live), func(name string) bool { return !slices.Contains(restoredPods, name) }) && isExcludedByLabel(step.Ref, live) {
			object := StaleSelectorObject{Ref: step.Ref}
			if live.CreateRevision <= step.writtenRevision {
				object.RestoredRevision = step.writtenRevision
			}
			stale = append(stale, object)
		}
	}
	return stale, e.err
}

// listEndpointPods returns the names of the Pods to which the addresses of endpoints, which may be nil, refer.
func listEndpointPods(endpoints *entry) (names []string) {
	for _, subset := range convertEntry[corev1.Endpoints](endpoints).Subsets { //nolint:staticcheck // Clusters still store Endpoints.
		for _, address := range slices.Concat(subset.Addresses, subset.NotReadyAddresses) {
			if address.TargetRef != nil && address.TargetRef.Kind == "Pod" {
				names = append(names, address.TargetRef.Name)
			}
		}
	}
	return names
}
