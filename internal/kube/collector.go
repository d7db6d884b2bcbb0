package kube

import (
	"context"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/client"
)

// podOwnerResources own only Pods, whose deletions a plan does not read.
var podOwnerResources = []string{pathJobs, pathReplicaSets, "controllers"}

// liveDependent is an object that has an owner, or is terminating, at the plan's startRevision.
type liveDependent struct {
	key                      string
	ref                      Ref
	uid                      types.UID
	createRevision           int64
	isTerminating, isRebuilt bool
	owners                   []metav1.OwnerReference
	// isRetained is true if the garbage collector keeps the object although a deleted owner is among its ancestors.
	isRetained bool
	// version is set only if the object may refer to a deleted owner.
	version *entry
}

// ownerGraph is the garbage collector's view of the deleted owners in a plan.
type ownerGraph struct {
	// byOwner and byUsageKey, whose keys are results of getUsageKey, describe the state at the plan's startRevision.
	byOwner    map[types.UID][]*liveDependent
	byUsageKey map[string][]*liveDependent
	// isAbsent has an element for each UID of a deleted owner.
	isAbsent map[types.UID]bool
	// lastReferences holds the last revision at which some object is known to have referred to a UID.
	lastReferences map[types.UID]int64
	// orphanUIDs holds, under getUIDPrefix, the Job UIDs in the labels of live Pods that have no owner.
	orphanUIDs map[types.UID]types.UID
	// orphanPods holds the finished Pods that have no controller, by namespace. readCountedPods adds the deleted ones.
	orphanPods map[string][]*entry
	// renewedUIDs has an element under getUIDPrefix for each deleted owner that is still absent. It is a UID of that
	// owner that only a live dependent shows, because the owner's versions have expired, or else empty.
	renewedUIDs map[types.UID]types.UID
	// orphanReplicaSetRevisions holds, by namespace, the highest ModRevision of the live ReplicaSets without a controller.
	orphanReplicaSetRevisions map[string]int64
}

// inspectCollector sets hadDependents in steps, and returns a conflict or an adoption for each object whose deletion, as
// a dependent of one of them, is still in progress. It first calls includeInterruptedJobs, whose Jobs are owners too.
func (p *Plan) inspectCollector(ctx context.Context, steps []*Step) ([]*Step, error) {
	owners := listDeletedOwners(steps)
	if !slices.ContainsFunc(owners, func(owner *Step) bool { return owner.source != nil }) {
		return nil, nil
	}
	if err := p.includeInterruptedJobs(ctx, owners); err != nil {
		return nil, err
	}
	graph := &ownerGraph{
		byOwner: map[types.UID][]*liveDependent{}, byUsageKey: map[string][]*liveDependent{},
		isAbsent: map[types.UID]bool{}, lastReferences: map[types.UID]int64{}, orphanUIDs: map[types.UID]types.UID{},
		orphanPods: map[string][]*entry{}, renewedUIDs: map[types.UID]types.UID{}, orphanReplicaSetRevisions: map[string]int64{},
	}
	for _, step := range steps {
		for _, uid := range step.ownerUIDs {
			graph.addReference(uid, max(step.readRevision, step.deletionRevision-1))
		}
	}
	firstDeletion := p.startRevision
	for _, owner := range owners {
		graph.isAbsent[owner.sourceUID], graph.isAbsent[owner.lastUID] = true, true
		graph.renewedUIDs[getUIDPrefix(owner.sourceUID)] = ""
		if owner.source != nil {
			firstDeletion = min(firstDeletion, owner.deletionRevision)
		}
	}
	for _, scope := range graph.listScopes(owners) {
		err := p.store.scanObjects(ctx, scope, p.startRevision, func(live *entry) { graph.addLiveObject(p, live) })
		if err != nil {
			return nil, err
		}
		// The garbage collector does not delete a dependent that has a second owner, but removes the reference.
		err = p.store.scanObjects(ctx, scope, firstDeletion-1, func(version *entry) { graph.addReferences(version, firstDeletion-1) })
		if err != nil && !errors.Is(err, rpctypes.ErrCompacted) {
			return nil, err
		}
	}
	if err := p.readMissingReferences(ctx, graph, owners); err != nil {
		return nil, err
	}
	for _, owner := range owners {
		if uid := graph.renewedUIDs[getUIDPrefix(owner.sourceUID)]; uid != "" && owner.lastUID == owner.sourceUID {
			owner.lastUID, graph.isAbsent[uid] = uid, true
		}
		// An interrupted restore may have removed the references of its ReplicaSets, which the controller must see first.
		if graph.orphanReplicaSetRevisions[owner.Ref.Namespace] > owner.deletionRevision && owner.getRolloutRecordPath() == pathReplicaSets {
			owner.isHeld = true
		}
		// checkOwners keeps a Job's reference to its recreated CronJob only if that has a new UID.
		owner.hadDependents = graph.hadDependents(owner) || len(owner.interruptedJobs) > 0
		if uid := graph.orphanUIDs[getUIDPrefix(owner.sourceUID)]; uid != "" && owner.Ref.Path == pathJobs {
			// With any other UID, the Job would repeat the work of the Pods that its deletion orphaned.
			owner.hadDependents, owner.newUID = uid != owner.sourceUID, uid
		}
	}
	if err := p.markRetainedDependents(ctx, graph, owners); err != nil {
		return nil, err
	}
	p.findUnreadableDependents(graph, owners)
	var conflicts []*Step
	if !p.request.omitsDependents() {
		conflicts = p.listPendingDeletions(graph, owners)
	}
	adoptions := p.listAdoptions(graph, steps, owners, conflicts)
	return append(conflicts, adoptions...), p.readCountedPods(ctx, graph, steps, owners, adoptions)
}

// markRetainedDependents sets isRetained in the descendants of owners that are cluster-scoped and have a namespaced owner,
// which the garbage collector cannot resolve, or that have a live owner which is no such descendant itself.
func (p *Plan) markRetainedDependents(ctx context.Context, graph *ownerGraph, owners []*Step) error {
	var descendants []*liveDependent
	isDescendant := map[types.UID]bool{}
	addDependents := func(owner Ref, dependents []*liveDependent) {
		for _, object := range dependents {
			object.isRetained = object.isRetained || !object.isTerminating && object.ref.Namespace == "" && owner.Namespace != ""
			if !isDescendant[object.uid] {
				isDescendant[object.uid], descendants = true, append(descendants, object)
			}
		}
	}
	for _, owner := range owners {
		addDependents(owner.Ref, append(graph.listDirectDependents(owner), graph.listLaterDependents(owner)...))
	}
	for index := 0; index < len(descendants); index++ {
		addDependents(descendants[index].ref, graph.byOwner[descendants[index].uid])
	}
	e := p.newEvaluation()
	for _, object := range descendants {
		object.isRetained = object.isRetained || !object.isTerminating && slices.ContainsFunc(object.owners, func(owner metav1.OwnerReference) bool {
			return !graph.isAbsent[owner.UID] && !isDescendant[owner.UID] && e.getLive(ctx, e.findOwnerKey(ctx, object.ref, owner)).satisfiesReference(owner.UID)
		})
	}
	return e.err
}

// listDirectDependents returns the live objects that refer to a deleted version of owner.
func (g *ownerGraph) listDirectDependents(owner *Step) (dependents []*liveDependent) {
	for _, uid := range slices.Compact([]types.UID{owner.sourceUID, owner.lastUID}) {
		if g.isAbsent[uid] {
			dependents = append(dependents, g.byOwner[uid]...)
		}
	}
	return dependents
}

func (g *ownerGraph) addReference(uid types.UID, revision int64) {
	g.lastReferences[uid] = max(g.lastReferences[uid], revision)
}

func (g *ownerGraph) addLiveObject(plan *Plan, live *entry) {
	if live.object == nil {
		plan.unreadableObjects[string(live.Key)] = unreadableObject{plan.store.IdentifyKey(string(live.Key), nil), live.CreateRevision, live.ModRevision}
		return
	}
	key, metadata := string(live.Key), live.object.metadata
	delete(g.isAbsent, metadata.GetUID())
	delete(g.renewedUIDs, getUIDPrefix(metadata.GetUID()))
	ref := plan.store.IdentifyKey(key, live.object)
	object := &liveDependent{
		key: key, ref: ref, uid: metadata.GetUID(), createRevision: live.CreateRevision, owners: metadata.GetOwnerReferences(),
		isTerminating: live.isTerminating(), isRebuilt: findEntryExclusion(ref, live) != "",
	}
	for _, reference := range metadata.GetOwnerReferences() {
		g.byOwner[reference.UID] = append(g.byOwner[reference.UID], object)
		g.addReference(reference.UID, plan.startRevision)
		if g.isAbsent[reference.UID] {
			object.version = live
		} else if _, isRenewed := g.renewedUIDs[getUIDPrefix(reference.UID)]; isRenewed {
			object.version, g.renewedUIDs[getUIDPrefix(reference.UID)] = live, reference.UID
		}
	}
	if ref.Path == pathPods && metav1.GetControllerOfNoCopy(metadata) == nil && isFinalPhase(convertEntry[corev1.Pod](live).Status.Phase) {
		g.orphanPods[ref.Namespace] = append(g.orphanPods[ref.Namespace], live)
	}
	if ref.Path == pathReplicaSets && metav1.GetControllerOfNoCopy(metadata) == nil {
		g.orphanReplicaSetRevisions[ref.Namespace] = max(g.orphanReplicaSetRevisions[ref.Namespace], live.ModRevision)
	}
	if uid := types.UID(metadata.GetLabels()[batchv1.ControllerUidLabel]); uid != "" && ref.Path == pathPods && len(metadata.GetOwnerReferences()) == 0 {
		g.orphanUIDs[getUIDPrefix(uid)] = uid
	}
	if usageKey := getUsageKey(ref); object.isTerminating && usageKey != "" {
		g.byUsageKey[usageKey] = append(g.byUsageKey[usageKey], object)
	}
}

// listScopes covers the objects that owners can own. A Namespace or CRD seldom owns a namespaced object, so the whole
// cluster is read for one only if it is known to have had a dependent.
func (g *ownerGraph) listScopes(owners []*Step) (scopes []scanScope) {
	for _, owner := range owners {
		index := slices.IndexFunc(scopes, func(scope scanScope) bool { return scope.prefix == owner.Ref.Prefix })
		if index < 0 {
			index, scopes = len(scopes), append(scopes, scanScope{prefix: owner.Ref.Prefix, namespaces: map[string]bool{}})
		}
		scope := &scopes[index]
		if owner.Ref.Namespace == "" {
			scope.clusterScoped = true
			if !owner.Ref.HasContent() || g.lastReferences[owner.sourceUID] > 0 {
				scope.allNamespaces, scope.allPods = true, true
			}
		} else {
			scope.namespaces[owner.Ref.Namespace] = true
			scope.allNamespaces = scope.allNamespaces || len(scope.namespaces) > 1
		}
	}
	return scopes
}

// hadDependents reports whether the garbage collector may have cached the UID of owner's source as absent. It does so
// if a dependent outlives the owner, which the finalizers of an orphan or a foreground deletion usually prevent.
func (g *ownerGraph) hadDependents(owner *Step) bool {
	switch revision := g.lastReferences[owner.sourceUID]; {
	case owner.lastUID != owner.sourceUID && isSameObject(owner.lastUID, owner.sourceUID):
		return true // An earlier restore has had to replace this UID.
	case owner.lastUID == owner.sourceUID && owner.wasTerminating:
		return revision >= owner.deletionRevision-1
	default:
		return revision > 0 || slices.Contains(podOwnerResources, owner.Ref.Path)
	}
}

// listPendingDeletions returns a conflict for each live object that the plan would recreate once it is deleted.
func (p *Plan) listPendingDeletions(graph *ownerGraph, owners []*Step) (conflicts []*Step) {
	isVisited := map[*liveDependent]bool{}
	for _, owner := range owners {
		if owner.source == nil && owner.Ref.Path == pathPods {
			continue // The data of a rebuilt Pod is not restored.
		}
		pending := append(graph.listDirectDependents(owner), graph.listLaterDependents(owner)...)
		for _, usageKey := range owner.listUsageKeys() {
			pending = append(pending, graph.byUsageKey[usageKey]...)
		}
		for ; len(pending) > 0; pending = pending[1:] {
			object := pending[0]
			if isVisited[object] || object.isRetained || object.ref.Path == pathPods {
				continue
			}
			isVisited[object] = true
			pending = append(pending, graph.byOwner[object.uid]...)
			isNewer := !p.request.Undelete && object.createRevision > p.request.Revision && !owner.laterDataOwner.needsLaterData(object.ref)
			isOmitted := object.isRebuilt || p.request.Filter.ExcludesKey(object.key)
			if object.isTerminating && object.ref.Path == owner.getRolloutRecordPath() {
				isOmitted = p.request.Filter.matchesExclusion(object.key)
			}
			if isOmitted || isNewer {
				continue
			}
			conflict := &Step{Key: object.key, Ref: object.ref, isFinal: true}
			conflict.refusePending(owner)
			if object.isTerminating {
				conflict.refuseTerminating()
			}
			if object.ref.Path == owner.getRolloutRecordPath() {
				owner.rolloutRecords = append(owner.rolloutRecords, conflict)
			}
			conflicts = append(conflicts, conflict)
		}
	}
	return conflicts
}

func (s *Step) refusePending(owner *Step) {
	s.setAction(ActionConflict, "the garbage collector is about to delete it with %s; "+
		"repeat the command when it is gone, or remove its owner reference to keep it", owner.Ref)
}

func (s *Step) refuseTerminating() {
	s.setAction(ActionConflict, "it is still terminating; wait until its deletion has finished")
	if s.Ref.Path == pathClaims {
		s.addDetail("first set the reclaim policy of its volume to Retain, which keeps the data")
	}
}

// collectTerminating returns a conflict for each selected object whose deletion began at or after minRevision, and had
// not finished at startRevision. A deletion request is a put, so a list of deletions omits it.
func (p *Plan) collectTerminating(ctx context.Context, selection Selection, minRevision int64) ([]*Step, error) {
	var steps []*Step
	isListed := map[string]bool{}
	for version, err := range p.store.listChanges(ctx, selection, client.ListOptions{MinRevision: max(minRevision, 1), PageSize: versionPageSize}) {
		if err != nil {
			return nil, err
		}
		key := string(version.GetKey())
		if !isListed[key] && !isDeletion(version) && excludedResources[parseKey(p.store.Prefix, key).Path] == "" && !p.request.Filter.ExcludesKey(key) {
			isListed[key] = true
			steps = append(steps, &Step{Key: key, isFinal: true})
		}
	}
	// With a backup, startRevision can be its last one, which readSteps then reads from the backup.
	err := p.store.readSteps(ctx, steps, func(*Step) int64 { return p.startRevision }, func(ctx context.Context, step *Step, keyValue *mvccpb.KeyValue, err error) error {
		p.checkTerminating(step, p.store.newEntry(ctx, keyValue))
		return err
	})
	steps = slices.DeleteFunc(steps, func(step *Step) bool { return step.Action != ActionConflict })
	if err != nil || minRevision <= 1 {
		return steps, err
	}
	err = p.store.readSteps(ctx, steps, func(*Step) int64 { return minRevision - 1 }, func(ctx context.Context, step *Step, keyValue *mvccpb.KeyValue, err error) error {
		if earlier := p.store.newEntry(ctx, keyValue); earlier.isTerminating() && earlier.object.metadata.GetUID() == step.lastUID {
			step.Action = ActionUnchanged
		}
		return step.ignoreExpiry(true, err)
	})
	return slices.DeleteFunc(steps, func(step *Step) bool { return step.Action != ActionConflict }), err
}

func (p *Plan) checkTerminating(step *Step, live *entry) {
	step.Ref = p.store.IdentifyKey(step.Key, live.getObject())
	step.labelMatch.addVersion(&p.request.Filter, p.request.Selection, live)
	switch {
	case !live.isKubernetes() || findEntryExclusion(step.Ref, live) != "" || len(p.request.Filter.Labels) > 0 && !step.labelMatch.mayMatch():
	case live.isTerminating():
		// The data of a Pod counts only if the plan recreates that Pod, which listPendingDeletions decides.
		if controller := metav1.GetControllerOfNoCopy(live.object.metadata); controller == nil || controller.Kind != "Pod" {
			step.lastUID = live.object.metadata.GetUID()
			step.refuseTerminating()
		}
	case live.object == nil && live.Version > 1 && step.Ref.Path == pathClaims && !p.request.AllowUnchecked:
		// Any other object can still be undeleted when its deletion has finished, but a claim can lose its volume.
		step.refuseUnchecked("it has been updated and may be terminating: " + live.decodeErr.Error())
	}
}

// addLiveSteps adds liveSteps, which describe the state at startRevision, to steps. Each replaces the step of its key,
// unless that step records a later deletion.
func (p *Plan) addLiveSteps(steps, liveSteps []*Step) []*Step {
	indexes := make(map[string]int, len(steps))
	for index, step := range steps {
		indexes[step.Key] = index
	}
	for _, added := range liveSteps {
		index, hasStep := indexes[added.Key]
		if !hasStep {
			indexes[added.Key], steps = len(steps), append(steps, added)
		} else if replaced := steps[index]; replaced.deletionRevision <= p.startRevision {
			isSurvivor := replaced.isRolloutRecord && added.source.getObject() != nil && isSameObject(replaced.sourceUID, added.source.object.metadata.GetUID())
			if added.adopters != nil && replaced.source != nil && !isSurvivor {
				added.refusePending(added.adopters[0]) // The adoption would not restore it.
				added.adopters, added.isFinal = nil, true
			}
			steps[index] = added
		}
	}
	return steps
}
