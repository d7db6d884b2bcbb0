package kube

import (
	"cmp"
	"context"
	"slices"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/client"
)

// replacePath returns the Ref of the object with the same namespace and name in the resource with path.
func (r Ref) replacePath(path string) Ref {
	r.Path = path
	return r
}

// lacksSelector reports whether service is a decodable Service without a selector.
func lacksSelector(service *entry) bool {
	return service.getObject() != nil && len(convertEntry[corev1.Service](service).Spec.Selector) == 0
}

// hasSelector reports whether service is a decodable Service with a selector.
func hasSelector(service *entry) bool { return service.getObject() != nil && !lacksSelector(service) }

// isExcludedByLabel reports whether only the label of the endpoints controller excludes version. That label remains
// after the Service's selector has been removed.
func isExcludedByLabel(ref Ref, version *entry) bool {
	return ref.Path == pathEndpoints && findEntryExclusion(ref, version) == reasonSelector && metav1.GetControllerOfNoCopy(version.object.metadata) == nil
}

// findExclusionAt is findEntryExclusion, but accepts Endpoints whose Service had no selector in its last version up to revision.
func (s *Store) findExclusionAt(ctx context.Context, ref Ref, version *entry, revision int64) (string, error) {
	if isExcludedByLabel(ref, version) {
		service, err := s.findLastVersion(ctx, ref.replacePath(pathServices).GetKey(), revision, func(*Object) bool { return true })
		if err != nil || lacksSelector(service) {
			return "", err
		}
	}
	return findEntryExclusion(ref, version), nil
}

// findLiveExclusion is findEntryExclusion, but accepts Endpoints whose live Service has no selector.
func (e *evaluation) findLiveExclusion(ctx context.Context, ref Ref, live *entry) string {
	if isExcludedByLabel(ref, live) && lacksSelector(e.getLive(ctx, ref.replacePath(pathServices).GetKey())) {
		return ""
	}
	return findEntryExclusion(ref, live)
}

// collectManualEndpoints returns the missing steps for the Endpoints of the live Services whose selector steps remove.
// The endpoints controller has overwritten them, and leaves them as they are once the selector is removed.
func (p *Plan) collectManualEndpoints(ctx context.Context, steps []*Step) (endpoints []*Step, err error) {
	if p.request.Undelete || p.request.omitsDependents() {
		return nil, nil
	}
	e, stepsByKey := p.newEvaluation(), indexSteps(steps)
	for _, service := range steps {
		if service.Ref.Path != pathServices || !lacksSelector(service.source) {
			continue
		}
		key, live := service.Ref.replacePath(pathEndpoints).GetKey(), e.getLive(ctx, service.Key)
		if stepsByKey[key] == nil && !p.request.Filter.matchesExclusion(key) && hasSelector(live) {
			endpoints = append(endpoints, &Step{
				Key: key, readRevision: service.readRevision, labelMatch: service.labelMatch, isModified: true,
				deletedOwners: []*Step{service}, // This puts the Endpoints into the batch of their Service.
			})
		}
	}
	_, err = p.readSources(ctx, endpoints, false)
	return slices.DeleteFunc(endpoints, func(step *Step) bool { return step.source == nil }), cmp.Or(e.err, err)
}

// addLaterEndpoints adds the manual Endpoints that were created after the restored revision, for each Service without a
// selector that steps recreate, or whose selector they remove. A manifest creates the Service first.
func (p *Plan) addLaterEndpoints(ctx context.Context, steps []*Step) ([]*Step, error) {
	// An undelete reads a Service that was deleted after the backup at backupRevision, which can also precede its Endpoints.
	request := p.request
	request.Undelete = request.Undelete && p.store.backup == nil
	if !request.coversLaterData() {
		return steps, nil
	}
	e, stepsByKey := p.newEvaluation(), indexSteps(steps)
	for _, service := range steps {
		if service.Ref.Path != pathServices || !lacksSelector(service.source) || p.request.Undelete && service.readRevision != p.store.backupRevision {
			continue
		}
		key := service.Ref.replacePath(pathEndpoints).GetKey()
		selected := stepsByKey[key]
		if selected != nil && (selected.source != nil || selected.isFinal) || p.request.Filter.matchesExclusion(key) {
			continue
		}
		live := e.getLive(ctx, service.Key)
		isRecreated := live == nil && e.getLive(ctx, key) == nil
		losesSelector := !p.request.Undelete && service.removesSelector(live)
		if !isRecreated && !losesSelector {
			continue
		}
		revision, err := p.findLastManualRevision(ctx, service, service.readRevision, cmp.Or(p.store.backupRevision, p.startRevision))
		endpoints := &Step{Key: key, readRevision: revision, labelMatch: service.labelMatch, isModified: true}
		if err == nil {
			_, err = p.readSources(ctx, []*Step{endpoints}, false)
		}
		if err == nil && endpoints.source == nil && revision == p.store.backupRevision {
			endpoints, err = p.readEndpointsAfterBackup(ctx, service)
		}
		if losesSelector {
			endpoints.deletedOwners = []*Step{service} // This puts the Endpoints into the batch of their Service.
		}
		switch {
		case err != nil:
			return nil, err
		case endpoints.source == nil:
		case selected != nil:
			endpoints.deletionRevision = selected.deletionRevision
			*selected = *endpoints
		default:
			steps = append(steps, endpoints)
		}
	}
	return steps, e.err
}

// readEndpointsAfterBackup reads the Endpoints of service at findLastManualRevision of the cluster's window. The result has no
// source if that revision has left the window, or if the Service had been replaced or had a selector by then.
func (p *Plan) readEndpointsAfterBackup(ctx context.Context, service *Step) (*Step, error) {
	revision, err := p.findLastManualRevision(ctx, service, p.store.backupRevision, p.startRevision)
	endpoints := &Step{Key: service.Ref.replacePath(pathEndpoints).GetKey(), readRevision: revision, labelMatch: service.labelMatch, isModified: true}
	if err != nil {
		return endpoints, err
	}
	version, err := p.store.readRetainedVersion(ctx, service.Key, revision)
	if lacksSelector(version) && isSameObject(version.object.metadata.GetUID(), service.sourceUID) {
		_, err = p.readSources(ctx, []*Step{endpoints}, false)
	}
	return endpoints, err
}

// findLastManualRevision returns the last revision, from minRevision to maxRevision, before the Service first got a selector or its
// deletion, or that of its Namespace, began.
func (p *Plan) findLastManualRevision(ctx context.Context, service *Step, minRevision, maxRevision int64) (int64, error) {
	last := &Step{readRevision: maxRevision}
	options := client.ListOptions{MinRevision: minRevision + 1, WithValues: true, PageSize: objectPageSize}
	for version, err := range p.store.GetClient(maxRevision).ListVersions(ctx, client.SelectKey(service.Key), options) {
		if err != nil {
			return 0, err
		}
		if later := p.store.newVersionEntry(ctx, version); isDeletion(version) || later.isTerminating() || !lacksSelector(later) {
			last.readRevision = version.GetRevision() - 1
		}
	}
	err := p.setIntactRevisions(ctx, GetNamespaceRef(service.Ref.Prefix, service.Ref.Namespace).GetKey(), []*Step{last})
	return max(last.getCascadeRevision(), minRevision), err
}

// checkEndpointsDeletion refuses to prune a Service whose Endpoints are older, or are neither pruned nor rebuilt. The
// endpoints controller deletes them by name, without an owner reference.
func (e *evaluation) checkEndpointsDeletion(ctx context.Context, step *Step) {
	if step.Ref.Path != pathServices || step.Action != ActionDelete {
		return
	}
	ref := step.Ref.replacePath(pathEndpoints)
	live, planned := e.getLive(ctx, ref.GetKey()), e.dependents.steps[ref.GetKey()]
	if !live.isKubernetes() {
		return
	}
	isOlder := live.CreateRevision <= step.readRevision || planned != nil && planned.source != nil
	isManual := lacksSelector(step.live) && e.findLiveExclusion(ctx, ref, live) == ""
	// sortSteps puts the prune of Endpoints before that of a Service, so planned has been evaluated.
	if isOlder || isManual && (planned == nil || planned.Action != ActionDelete) {
		step.setAction(ActionConflict, "the endpoints controller would delete %s with it; exclude the Service, or delete it with kubectl and then undelete %[1]s", ref)
	}
}
