package scan

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/graph"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// listDeletedRoots returns the incarnations whose deletions steps reverse, and that can have had children.
func listDeletedRoots(steps []*plan.Step, revision int64) (roots []*graph.Incarnation) {
	hasRecreatedContainer := slices.ContainsFunc(steps, func(step *plan.Step) bool {
		return step.Ref.HasContent() && step.Deleted != nil && !step.IsAbsent()
	})
	for _, step := range steps {
		// The repetition of a restore must recognize the children of an object that was terminating at its revision,
		// and the owners of the content of a Namespace or CRD that it has recreated.
		if object := step.Incarnation; step.Deleted == nil && object != nil && object.Next != nil &&
			(object.IsDeletedAt(revision) || hasRecreatedContainer) {
			roots = append(roots, object)
		}
		if step.Deleted != nil && step.Deleted.GetLastVersion().Object != nil &&
			kube.ExcludedResources[step.Ref.Path] == "" {
			roots = append(roots, step.Deleted)
		}
	}
	return roots
}

// listDescendants returns roots and their descendants.
func listDescendants(roots []*graph.Incarnation) (descendants []*graph.Incarnation) {
	isListed := map[*graph.Incarnation]bool{}
	for pending := slices.Clone(roots); len(pending) > 0; pending = pending[1:] {
		if object := pending[0]; !isListed[object] {
			isListed[object], descendants = true, append(descendants, object)
			for _, child := range object.Children {
				pending = append(pending, child.Incarnation)
			}
		}
	}
	return descendants
}

// listEarlierCascades returns the objects that a descendant of roots consumes, and that were deleted before all of
// roots.
func listEarlierCascades(roots []*graph.Incarnation) (earlier []*graph.Incarnation) {
	baseRevision := int64(math.MaxInt64)
	for _, root := range roots {
		baseRevision = min(baseRevision, root.BaseRevision)
	}
	for _, object := range listDescendants(roots) {
		// A recreated StatefulSet needs the claims of its earlier incarnations too.
		for consumer := object; consumer != nil; consumer = consumer.Previous {
			for _, child := range consumer.Children {
				if child.Relation == graph.Consumer && child.IsRemoved() && child.BaseRevision < baseRevision {
					earlier = append(earlier, child.Incarnation)
				}
			}
		}
	}
	return earlier
}

// listDeletedData returns the data that a finalizer of one of objects can have deleted, unless it is cascaded itself.
func listDeletedData(g *graph.Graph, objects []*graph.Incarnation) (data []*graph.Incarnation) {
	baseRevision := g.Revision
	for _, object := range objects {
		baseRevision = min(baseRevision, cmp.Or(object.BaseRevision, baseRevision))
	}
	for _, object := range g.Incarnations {
		if object.Ref.IsData() && object.DeletionRevision > baseRevision {
			data = append(data, object)
		}
	}
	return data
}

// readCascades reads the deleted and the live objects that can be descendants of roots.
func (s *scanner) readCascades(ctx context.Context, roots []*graph.Incarnation) {
	rootsByPrefix := map[string][]*graph.Incarnation{}
	for _, root := range roots {
		rootsByPrefix[root.Ref.Prefix] = append(rootsByPrefix[root.Ref.Prefix], root)
	}
	for prefix, roots := range rootsByPrefix {
		if s.err != nil {
			return
		}
		scope := &Scope{Prefix: prefix, Namespaces: map[string]bool{}}
		baseRevision := s.history.Revision
		for _, root := range roots {
			baseRevision = min(baseRevision, root.BaseRevision)
		}
		changes := s.readLaterDeletions(ctx, scope, roots, baseRevision)
		s.cascades = append(s.cascades, cascade{scope, changes})
		s.readReplacedVersions(ctx, cascade{scope, changes}, roots, true)
		s.readEarlierDeletions(ctx, *scope, roots, baseRevision)
		s.readLiveObjects(ctx, *scope)
		if s.err != nil {
			s.err = fmt.Errorf("find the dependents of the deleted objects: %w", s.err)
		}
	}
}

// addOwner extends the scope to what the object at ref can own or contain. A Namespace or CRD seldom owns an object of
// another namespace, so that alone does not extend it to the whole cluster.
func (s *Scope) addOwner(ref kube.Ref) {
	if ref.Namespace == "" {
		s.ClusterScoped, s.AllPods = true, s.AllPods || !ref.HasContent()
	}
	if ref.Path == kube.PathNamespaces || ref.Namespace != "" {
		s.Namespaces[cmp.Or(ref.Namespace, ref.Name)] = true
	}
	s.AllNamespaces = s.AllPods || len(s.Namespaces) > 1
}

// readLaterDeletions sets scope, reads what was removed in it after baseRevision, and returns the
// changes since then.
func (s *scanner) readLaterDeletions(
	ctx context.Context,
	scope *Scope,
	roots []*graph.Incarnation,
	baseRevision int64,
) []change {
	containers, containerUIDs := map[kube.Ref]bool{}, map[types.UID]bool{}
	for _, root := range roots {
		scope.addOwner(root.Ref)
		if root.Ref.HasContent() {
			containers[root.Ref], containerUIDs[root.UID] = true, true
		}
		if root.Ref.Path == kube.PathCRDs {
			s.scanLivePrefix(ctx, root.Ref.GetContent().Keys.Key, func(live *kube.Entry) {
				if live.IsTerminating() || live.Object == nil {
					scope.addOwner(kube.ParseKey(scope.Prefix, string(live.Key)))
				}
			})
		}
	}
	changes, options := s.selected.changes, client.ListOptions{MinRevision: baseRevision + 1}
	omitsPods := false
	if s.selected.selection != scope.getSelection() || s.selected.minRevision > options.MinRevision {
		// The deletions in the whole cluster determine the scope of a Namespace or CRD, which seldom extends to it.
		options.DeletionsOnly = scope.ClusterScoped && !scope.AllNamespaces
		selections := []kube.Selection{scope.getSelection()}
		// An archive reads only the listed ranges, whereas a member scans its window once for each.
		if omitsPods = options.DeletionsOnly && s.store.HasArchive; omitsPods {
			selections = scope.selectAllButPodsAndEvents()
		}
		changes = s.mergeChanges(ctx, nil, selections, options)
	}
	isContent := func(ref kube.Ref) bool {
		return slices.ContainsFunc(ref.ListContainers(), func(container kube.Ref) bool { return containers[container] })
	}
	for _, change := range changes {
		if len(containers) > 0 && change.isRemoval() {
			if ref := kube.ParseKey(scope.Prefix, change.Key); isContent(ref) {
				scope.addOwner(ref)
			}
		}
	}
	if omitsPods {
		changes = s.mergeChanges(ctx, changes, scope.selectPodsAndEvents(), options)
	}
	removals := slices.DeleteFunc(slices.Clone(changes), func(change change) bool {
		if !change.isRemoval() {
			return true
		}
		// The garbage collector ignores Events. Most other deletions outside the scope are those of Pods.
		ref := kube.ParseKey(scope.Prefix, change.Key)
		isUnrelated := ref.Path == "" || ref.Path == kube.PathEvents ||
			ref.Path == kube.PathPods && !scope.containsRef(ref)
		return isUnrelated && !isContent(ref)
	})
	if len(removals) > maxPlanKeys && countRemovedKeys(removals) > maxPlanKeys {
		s.err = cmp.Or(s.err, errTooManyKeys)
	}
	readScope := *scope
	for _, version := range s.readRemovedVersions(ctx, removals, func(string) bool { return true }) {
		if slices.ContainsFunc(version.ListOwners(),
			func(owner metav1.OwnerReference) bool { return containerUIDs[owner.UID] }) {
			scope.AllNamespaces, scope.AllPods = true, true
		}
	}
	if options.DeletionsOnly {
		changes = s.addPuts(ctx, *scope, changes, options.MinRevision)
	}
	if s.readOwnedPods(ctx, readScope, roots, changes) {
		if options.DeletionsOnly && !scope.AllNamespaces {
			changes = s.listChanges(ctx, scope.getSelection(), client.ListOptions{MinRevision: options.MinRevision})
		}
		scope.AllNamespaces, scope.AllPods = true, true
	}
	return changes
}

// addPuts returns deletions and the other changes in scope, which is ClusterScoped, from minRevision on, newest first.
func (s *scanner) addPuts(ctx context.Context, scope Scope, deletions []change, minRevision int64) []change {
	options := client.ListOptions{MinRevision: minRevision}
	if scope.AllNamespaces || s.err != nil {
		return s.listChanges(ctx, scope.getSelection(), options)
	}
	var refs []kube.Ref
	refs, s.err = s.store.ListFirstRefs(ctx, scope.Prefix, s.history.Revision)
	for _, deletion := range deletions {
		refs = append(refs, kube.ParseKey(scope.Prefix, deletion.Key))
	}
	var changes []change
	for namespace := range scope.Namespaces {
		changes = slices.DeleteFunc(s.listChanges(ctx, kube.SelectNamespace(scope.Prefix, namespace), options),
			func(change change) bool { return kube.ParseKey(scope.Prefix, change.Key).Namespace == "" })
	}
	isListed := map[string]bool{"": true}
	for _, ref := range refs {
		if ref.Namespace == "" && !isListed[ref.Path] {
			isListed[ref.Path] = true
			selection := kube.Selection{Keys: client.SelectPrefix(ref.GetResourcePrefix())}
			changes = append(changes, s.listChanges(ctx, selection, options)...)
		}
	}
	changes = append(slices.DeleteFunc(changes, change.isRemoval), deletions...)
	slices.SortStableFunc(changes, compareNewestFirst)
	return changes
}

// cascade holds the changes in scope since the first base revision of its roots.
type cascade struct {
	scope   *Scope
	changes []change
}

// readReplacedVersions reads the versions that listed has updated, and that were current at the base revision of one of
// roots, or just before its deletion or removal.
func (s *scanner) readReplacedVersions(
	ctx context.Context,
	listed cascade,
	roots []*graph.Incarnation,
	includesPods bool,
) {
	scope, changes := listed.scope, listed.changes
	var revisions []int64
	for _, root := range roots {
		if root.DeletionRevision != 0 && !isControlledPod(root.Ref, root.GetLastVersion()) {
			revisions = append(revisions, root.BaseRevision, root.DeletionRevision-1, root.Removal.Revision-1)
		}
	}
	slices.Sort(revisions)
	var reads []read
	previousRevisions := map[string]int64{}
	for _, change := range slices.Backward(changes) {
		index, _ := slices.BinarySearch(revisions, previousRevisions[change.Key])
		previousRevisions[change.Key] = change.Revision
		if !change.isUpdate || index == len(revisions) || revisions[index] >= change.Revision {
			continue
		}
		ref := kube.ParseKey(scope.Prefix, change.Key)
		if ref.Path != kube.PathEvents && (includesPods || ref.Path != kube.PathPods) && scope.containsRef(ref) {
			// Without its live version, the graph would take the replaced one for the present state.
			reads = append(reads, change.getReplacedVersion(), s.getLiveVersion(change.Key))
		}
	}
	s.executeReads(ctx, reads)
}

// readDroppedReferences reads the later versions of a deleted object that lost an owner reference after a known
// one. Only the write that dropped it shows whether the garbage collector did so.
func (s *scanner) readDroppedReferences(ctx context.Context) {
	var versions []*kube.Entry
	minRevision := s.history.Revision
	for _, object := range s.getGraph().Incarnations {
		for index, next := range object.Versions[1:] {
			earlier := object.Versions[index]
			isDropped := func(reference metav1.OwnerReference) bool {
				return !slices.ContainsFunc(next.ListOwners(),
					func(kept metav1.OwnerReference) bool { return kept.UID == reference.UID })
			}
			newest := next
			if object.Ref.Path != kube.PathPods {
				newest = object.GetLastVersion() // The reference can have been added and dropped again.
			}
			if object.DeletionRevision != 0 && newest.Version > earlier.Version+1 &&
				slices.ContainsFunc(earlier.ListOwners(), isDropped) {
				versions, minRevision = append(versions, newest), min(minRevision, earlier.ModRevision)
			}
		}
	}
	s.readEarlierVersions(ctx, versions, minRevision)
}

// readTransientReferences reads all later versions of the dependents in scope if a deleted custom resource among owners
// seems to have had none. An operator with a stale cache can adopt an object for it, and the garbage collector then
// caches its UID as absent and drops the reference. Built-in controllers read the owner again before an adoption.
func (s *scanner) readTransientReferences(ctx context.Context, owners []*graph.Incarnation) {
	known, minRevision := s.getGraph(), s.history.Revision
	for _, owner := range owners {
		if owner.Ref.IsCustom() && owner.IsRemoved() && owner.Next == nil && !known.HadDependents(owner) {
			minRevision = min(minRevision, owner.DeletionRevision)
		}
	}
	var reads []read
	for _, listed := range s.cascades {
		for _, change := range listed.changes {
			if !change.isUpdate || change.Revision <= minRevision {
				continue
			}
			// The garbage collector drops a reference only if another owner remains.
			object := known.FindAt(change.Key, change.Revision)
			if object != nil && object.Ref.Path != kube.PathPods && kube.ExcludedResources[object.Ref.Path] == "" &&
				slices.ContainsFunc(object.Versions, func(version *kube.Entry) bool {
					return len(version.ListOwners()) > 0
				}) {
				reads = append(reads, change.getReplacedVersion())
			}
		}
	}
	s.executeReads(ctx, reads)
}

// readBaseValues reads the base values of objects that were written during their cascade, and the versions that may
// have referred to them at their deletion. Most updates during a cascade are those of Pods, which keep their
// references.
func (s *scanner) readBaseValues(ctx context.Context, objects []*graph.Incarnation) {
	for _, listed := range s.cascades {
		s.readReplacedVersions(ctx, listed, objects, false)
	}
	var reads []read
	for _, object := range objects {
		revision := object.GetBaseValueRevision()
		if object.Ref.IsData() && object.IsCascaded && object.GetIntactVersion().GetModRevision() > revision {
			reads = append(reads, read{Position: Position{object.Key, revision}})
		}
	}
	s.executeReads(ctx, reads)
}

// readEarlierDeletions reads the objects that were removed in the requested period up to baseRevision, so that a plan
// can list the children that it leaves deleted, and recognizes those that a restore has recreated.
func (s *scanner) readEarlierDeletions(
	ctx context.Context,
	scope Scope,
	roots []*graph.Incarnation,
	baseRevision int64,
) {
	// An undelete needs the lifetimes of the removed objects. The class of a prune depends on the previous incarnation.
	minRevision, hasPrune := baseRevision+1, false
	for _, version := range s.history.Versions {
		if version.Removal.Revision > baseRevision && kube.ExcludedResources[version.Ref.Path] == "" {
			minRevision = min(minRevision, version.Entry.CreateRevision)
			hasPrune = hasPrune || version.Removal.Restore != graph.RestoreID{}
		}
	}
	// So does the link of a rollout record that a restore has written without its owner reference.
	for _, root := range roots {
		if root.Previous != nil && !root.Ref.HasContent() {
			minRevision = min(minRevision, root.GetFirst().BaseRevision)
		}
	}
	if hasPrune {
		minRevision = 0
	} else if !s.request.Undelete || s.request.Revision > minRevision {
		minRevision = s.request.Revision
	}
	// An archive refuses a list that reaches back across a gap.
	minRevision = max(minRevision, s.store.backupRevision+2, s.readOldestRevision(ctx)+1)
	if s.request.ObjectOnly || minRevision > baseRevision {
		return
	}
	scope.ClusterScoped = scope.AllPods || len(scope.Namespaces) == 0
	options := client.ListOptions{MinRevision: minRevision, MaxRevision: baseRevision, DeletionsOnly: true}
	deletions := s.listChanges(ctx, scope.getSelection(), options)
	// An ancestor that is read later can move the base revision before one of these prunes.
	if minRevision > s.store.backupRevision+2 &&
		slices.ContainsFunc(deletions, func(deletion change) bool { return deletion.isRestored }) {
		options.MinRevision, options.MaxRevision = s.store.backupRevision+2, minRevision-1
		deletions = append(deletions, s.listChanges(ctx, scope.getSelection(), options)...)
	}
	s.readRemovedVersions(ctx, deletions, func(key string) bool {
		_, isKnown := s.refs[key]
		path := kube.ParseKey(scope.Prefix, key).Path
		return path != "" && (path != kube.PathPods || isKnown) && kube.ExcludedResources[path] == ""
	})
}

// readLiveObjects reads scope at the pinned revision, and keeps the objects that a rule can apply to.
func (s *scanner) readLiveObjects(ctx context.Context, scope Scope) {
	isRemoved := make(map[types.UID]bool, len(s.removedOwners))
	for owner := range s.removedOwners {
		isRemoved[kube.GetUIDPrefix(owner.uid)] = true
	}
	known := s.getGraph()
	hasOutlivedContainer := func(ref kube.Ref, live *kube.Entry) bool {
		return slices.ContainsFunc(ref.ListContainers(), func(container kube.Ref) bool {
			parent := known.FindAt(container.GetKey(), live.CreateRevision)
			return parent != nil && parent.IsRemoved()
		})
	}
	var terminating []*kube.Entry
	addLiveVersion := func(live *kube.Entry) {
		key, owners := string(live.Key), live.ListOwners()
		ref := kube.ParseKey(scope.Prefix, key)
		path, isLeft := ref.Path, hasOutlivedContainer(ref, live)
		// The first mark shows whether a deleted Namespace or CRD has caused the deletion.
		if live.IsTerminating() && (s.request.CancelDeletion || isLeft) {
			terminating = append(terminating, live)
		}
		_, isKept := s.refs[key]
		if isKept = isKept || isLeft; len(owners) > 0 && (path == kube.PathPods || path == kube.PathLeases) {
			isKept = isKept ||
				slices.ContainsFunc(owners,
					func(owner metav1.OwnerReference) bool { return isRemoved[kube.GetUIDPrefix(owner.UID)] })
		} else {
			isKept = isKept || len(owners) > 0 || live.Object == nil || live.IsTerminating() ||
				s.adapters[path].IsUsedWithoutReference
		}
		if isKept {
			s.results[s.getLiveVersion(key).Position] = live
			s.addVersion(key, live, graph.Removal{})
		}
	}
	if s.err == nil {
		s.err = s.store.scanObjects(ctx, scope, s.history.Revision, addLiveVersion)
	}
	for _, prefix := range scope.listLeasePrefixes() {
		s.scanLivePrefix(ctx, prefix, addLiveVersion)
	}
	s.readEarlierVersions(ctx, terminating, math.MaxInt64)
}

func (s *scanner) scanLivePrefix(ctx context.Context, prefix string, visit func(*kube.Entry)) {
	if s.err == nil {
		visitKey := func(keyValue *mvccpb.KeyValue) { visit(s.store.NewEntry(ctx, keyValue)) }
		s.err = s.store.scanKeys(ctx, client.SelectPrefix(prefix), listPageSize, visitKey,
			clientv3.WithRev(s.history.Revision))
	}
}
