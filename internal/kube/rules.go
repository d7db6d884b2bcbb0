package kube

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/client"
)

// excludedResources are never restored, for the reason given.
var excludedResources = map[string]string{
	pathEvents:         "Events are not restored",
	pathLeases:         "Leases are renewed by their holders",
	"leasecandidates":  "Leases are renewed by their holders",
	"masterleases":     "maintained by the API server",
	"peerserverleases": "maintained by the API server",
	pathIPAddresses:    "maintained by the API server",
	pathRanges:         "an allocation table that all Services share",
}

// dataResources hold data that no controller can rebuild, so they are restored even if a controller owns them.
var dataResources = []string{pathConfigMaps, pathSecrets, pathClaims, pathVolumes}

// findExclusion returns the reason to leave an object to the control plane, or "". object is nil if undecodable.
func findExclusion(ref Ref, object *Object) string {
	if reason := excludedResources[ref.Path]; reason != "" {
		return reason
	}
	if ref.Path == pathConfigMaps && ref.Name == "kube-root-ca.crt" {
		return "published by the control plane"
	}
	if object == nil || slices.Contains(dataResources, ref.Path) || ref.HasContent() {
		return ""
	}
	if ref.Path == pathEndpoints && object.metadata.GetLabels()["endpoints.kubernetes.io/managed-by"] != "" {
		return reasonSelector
	}
	if controller := metav1.GetControllerOfNoCopy(object.metadata); controller != nil {
		return "rebuilt by the " + controller.Kind + " that controls it"
	}
	return ""
}

const reasonSelector = "rebuilt from the selector of its Service"

func findEntryExclusion(ref Ref, version *entry) string {
	reason := findExclusion(ref, version.object)
	switch {
	case reason == "" && version.Lease != 0:
		return "has an etcd lease, without which it would never expire"
	case string(version.Key) == "compact_rev_key":
		return "maintained by the API server"
	}
	return reason
}

// evaluation checks steps, in the order of writing, against the live state and the steps before them.
type evaluation struct {
	*Plan
	// written holds the earlier steps that create or update their key.
	written map[string]*Step
	// live caches current versions, and customResources and addresses the lists of one prefix each.
	live            map[string]*entry
	customResources map[string][]*Resource
	addresses       map[string]*addressTable
	// definitions caches decoded CRDs, which can be large and have many objects.
	definitions map[*entry]*definition
	// err is the first failed read. It invalidates every decision.
	err error
}

func (p *Plan) evaluateSteps(ctx context.Context, steps []*Step) error {
	steps = slices.DeleteFunc(slices.Clone(steps), func(step *Step) bool { return step.isFinal })
	err := p.store.readLiveVersions(ctx, steps)
	e := &evaluation{
		Plan: p, err: err, written: map[string]*Step{}, live: map[string]*entry{},
		customResources: map[string][]*Resource{}, addresses: map[string]*addressTable{}, definitions: map[*entry]*definition{},
	}
	for _, step := range steps {
		e.live[step.Key] = step.live
		if step.source == nil && step.live != nil {
			step.Ref = p.store.IdentifyKey(step.Key, step.live.object)
		}
	}
	if e.err == nil {
		e.err = p.updateDependents(ctx, steps)
	}
	for index := 0; index < len(steps) && e.err == nil; index++ {
		step := steps[index]
		step.Action, step.Details, step.value, step.guards = ActionUnchanged, nil, nil, map[string]int64{}
		if step.source == nil {
			e.evaluateRemoval(step)
		} else if e.evaluateWrite(ctx, step); step.Action.IsWrite() {
			e.written[step.Key] = step
		}
	}
	return e.err
}

func (e *evaluation) getLive(ctx context.Context, key string) *entry {
	live, isCached := e.live[key]
	if isCached || e.err != nil {
		return live
	}
	var keyValues []*mvccpb.KeyValue
	if keyValues, e.err = e.store.readKeys(ctx, clientv3.OpGet(key)); e.err == nil {
		live = newEntry(keyValues[0])
		e.live[key] = live
	}
	return live
}

// getResult returns the version that key will have after the earlier steps.
func (e *evaluation) getResult(ctx context.Context, key string) *entry {
	if step := e.written[key]; step != nil {
		return step.source
	}
	return e.getLive(ctx, key)
}

// evaluateRemoval handles a key that did not exist at the source revision.
func (e *evaluation) evaluateRemoval(step *Step) {
	if step.live == nil {
		return
	}
	switch reason := findEntryExclusion(step.Ref, step.live); {
	case reason != "":
		step.setAction(ActionSkip, "%s", reason)
		return
	case !e.request.Prune:
		step.setAction(ActionSkip, "created after revision %d; --prune deletes it", step.readRevision)
		return
	case e.refuseUndecodable(step, step.live):
	case needsFinalization(step.Ref, step.live.object):
		step.setAction(ActionConflict, "deleting it here would bypass its finalizers; use kubectl delete")
	default:
		step.setAction(ActionDelete, "created after revision %d", step.readRevision)
	}
	if step.live.object != nil {
		e.dependents.checkDeletion(step)
	}
}

func needsFinalization(ref Ref, object *Object) bool {
	return ref.HasContent() || object != nil && len(object.metadata.GetFinalizers()) > 0
}

// refuseUndecodable marks a conflict if the rules cannot be checked for version. A Namespace or CRD is never copied
// unseen, because its last version is terminating.
func (e *evaluation) refuseUndecodable(step *Step, version *entry) (isRefused bool) {
	if !version.isKubernetes() || version.object != nil || e.request.CopyUndecodable && !step.Ref.HasContent() {
		return false
	}
	step.setAction(ActionConflict, "%v; --raw restores it byte for byte", version.decodeErr)
	if step.Ref.HasContent() {
		step.setAction(ActionConflict, "%v; restore its key with --raw to a revision before its deletion began", version.decodeErr)
	}
	return true
}

func (e *evaluation) evaluateWrite(ctx context.Context, step *Step) {
	source, live := step.source.object, step.live.getObject()
	switch {
	case step.live.isTerminating():
		step.setAction(ActionConflict, "it is still terminating; wait until its deletion has finished")
	case source != nil && live != nil && source.metadata.GetUID() != live.metadata.GetUID():
		action := ActionConflict
		if e.request.Undelete {
			action = ActionSkip
		}
		// After that deletion, an undelete would recreate the other object.
		step.setAction(action, "the name now belongs to another object (a different UID); delete that one, then use restore --revision %d",
			step.readRevision)
	case step.live != nil && (e.request.Undelete || step.live.isEquivalent(step.source)):
	case e.refuseUndecodable(step, step.source) || e.refuseUndecodable(step, step.live):
	case live != nil && source == nil && !step.source.isKubernetes():
		step.setAction(ActionConflict, "the old value is not a Kubernetes object")
	default:
		if step.Action = ActionCreate; step.live != nil {
			step.Action = ActionUpdate
		}
		for _, check := range []func(context.Context, *Step){e.checkObject, e.checkContainers, e.checkResource} {
			if step.Action.IsWrite() && step.source.isKubernetes() {
				check(ctx, step)
			}
		}
	}
}

// checkObject computes the value to write.
func (e *evaluation) checkObject(ctx context.Context, step *Step) {
	source, live := step.source.object, step.live.getObject()
	var err error
	switch {
	case source == nil:
		step.addDetail("copied byte for byte: %v", step.source.decodeErr)
	case live != nil:
		step.value, err = step.merged, step.mergeErr
	default:
		if staleIndexes := e.checkOwners(ctx, step); len(staleIndexes) > 0 {
			step.value, err = removeOwners(source, staleIndexes)
		}
	}
	if err != nil {
		step.setAction(ActionConflict, "%v", err)
	}
	if !e.request.Undelete && step.readRevision < e.request.Revision && (step.isNamed || step.Ref.HasContent()) {
		step.addDetail("terminating at revision %d, and last intact at revision %d", e.request.Revision, step.readRevision)
	}
}

// checkOwners returns the indexes of the owner references that would make the garbage collector delete a recreated
// object. The collector remembers the UID of a deleted owner as absent, even after that owner is restored.
func (e *evaluation) checkOwners(ctx context.Context, step *Step) (staleIndexes []int) {
	references := step.source.object.metadata.GetOwnerReferences()
	var absentOwners []string
	for index, reference := range references {
		ownerKey := e.findOwnerKey(ctx, step.Ref, reference)
		ownerName := strings.ToLower(reference.Kind) + "/" + reference.Name
		owner, liveOwner := e.getResult(ctx, ownerKey), e.getLive(ctx, ownerKey)
		if !owner.satisfiesReference(reference.UID) {
			absentOwners = append(absentOwners, ownerName)
		} else if liveOwner != nil && liveOwner.CreateRevision <= step.readRevision {
			continue
		}
		staleIndexes = append(staleIndexes, index)
		step.addDetail("without its owner reference to %s, which was deleted", ownerName)
	}
	if len(references) > 0 && len(absentOwners) == len(references) && !e.isDataOfRebuiltOwner(ctx, step) {
		step.setAction(ActionSkip, "the garbage collector would delete it; restore its owner %s first", strings.Join(absentOwners, " or "))
		return nil
	}
	return staleIndexes
}

// isDataOfRebuiltOwner reports whether the step holds data, and has an owner that can never be restored, because its
// controller replaces it with a new UID. A Pod counts only for a named step: its replacement would not start while the
// claim of its ephemeral volume exists without a reference to it.
func (e *evaluation) isDataOfRebuiltOwner(ctx context.Context, step *Step) bool {
	if !step.hasRebuiltOwner && slices.Contains(dataResources, step.Ref.Path) {
		step.hasRebuiltOwner = slices.ContainsFunc(step.source.object.metadata.GetOwnerReferences(), func(reference metav1.OwnerReference) bool {
			if reference.Kind == "Pod" && !step.isNamed {
				return false
			}
			key := e.findOwnerKey(ctx, step.Ref, reference)
			owner := e.findLastVersion(ctx, key, reference.UID, step.readRevision)
			return owner != nil && findExclusion(e.store.IdentifyKey(key, owner), owner) != ""
		})
	}
	return step.hasRebuiltOwner
}

// findLastVersion returns the last retained version, up to maxRevision, of the object with key and uid, or nil.
func (e *evaluation) findLastVersion(ctx context.Context, key string, uid types.UID, maxRevision int64) *Object {
	options := client.ListOptions{MaxRevision: maxRevision, WithValues: true, PageSize: searchPageSize}
	for version, err := range e.store.client.ListVersions(ctx, client.SelectKey(key), options) {
		// The oldest deletions leave the window while the plan is made, which must not fail an undelete.
		if err != nil && (!e.request.Undelete || !errors.Is(err, rpctypes.ErrCompacted)) {
			e.err = cmp.Or(e.err, err)
		} else if object, _ := Decode(key, version.GetValue()); object != nil && object.metadata.GetUID() == uid {
			return object
		}
	}
	return nil
}

func (e *evaluation) findOwnerKey(ctx context.Context, dependent Ref, reference metav1.OwnerReference) string {
	kind := schema.FromAPIVersionAndKind(reference.APIVersion, reference.Kind).GroupKind()
	resource := findResourceByKind(kind)
	if resource == nil {
		resources := e.listCustomResources(ctx, dependent.Prefix)
		index := slices.IndexFunc(resources, func(resource *Resource) bool { return resource.GroupKind == kind })
		if index < 0 {
			return dependent.Prefix // No object has this key.
		}
		resource = resources[index]
	}
	owner := Ref{Prefix: dependent.Prefix, Path: resource.Path, Name: reference.Name}
	if resource.Namespaced {
		owner.Namespace = dependent.Namespace
	}
	return owner.GetKey()
}

// listCustomResources includes the definitions that the plan restores.
func (e *evaluation) listCustomResources(ctx context.Context, prefix string) []*Resource {
	resources, isCached := e.customResources[prefix]
	if isCached || e.err != nil {
		return resources
	}
	resources, e.err = e.store.listCustomResources(ctx, prefix)
	for _, step := range e.written {
		if step.Ref.Path == pathCRDs {
			resources = appendCustomResource(resources, step.source.object)
		}
	}
	e.customResources[prefix] = resources
	return resources
}

func (e *evaluation) checkContainers(ctx context.Context, step *Step) {
	for _, container := range step.Ref.listContainers() {
		switch version := e.getResult(ctx, container.GetKey()); {
		case version == nil:
			step.setAction(ActionConflict, "%s does not exist; undelete it first", container)
		case version.isTerminating():
			step.setAction(ActionConflict, "%s is terminating; wait until it is gone, then undelete it", container)
		default:
			step.guards[container.GetKey()] = e.getLive(ctx, container.GetKey()).getModRevision()
			if container.Path == pathCRDs && step.Action.IsWrite() {
				e.checkStoredVersion(ctx, step, container)
			}
		}
	}
}
