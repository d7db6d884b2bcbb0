package kube

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/client"
)

// dependent is a live object that has owner references or, if it is undecodable, may have some.
type dependent struct {
	ref         Ref
	modRevision int64
	// uid and owners are empty if the object is undecodable.
	uid    types.UID
	owners []metav1.OwnerReference
	// step is that of the object's key, or nil.
	step *Step
	// mustSurvive is false if the plan deletes the object, or if a controller created it after the source revision.
	mustSurvive bool
}

// dependentIndex finds what the garbage collector would delete with a pruned object, also outside the plan's selection.
// A pruned object was absent at the source revision, so only keys that were written after it can refer to that object.
type dependentIndex struct {
	store *Store
	// selection covers the namespaces of the pruned objects, and all namespaces if one of them has none.
	selection        Selection
	steps            map[string]*Step
	sourceRevision   int64
	restoreRevisions map[string]int64
	// resourcePrefixes is a result of listResourcePrefixes, or nil with AllowUnchecked.
	resourcePrefixes []string
	// The remaining fields include the changes up to indexedRevision.
	indexedRevision int64
	byKey           map[string]*dependent
	byOwner         map[types.UID][]*dependent
	undecodable     []*dependent
}

// updateDependents brings e.dependents up to date if one of steps may be pruned. The first call has all steps of the plan.
func (e *evaluation) updateDependents(ctx context.Context, steps []*Step) error {
	p := e.Plan
	candidates := slices.DeleteFunc(slices.Clone(steps), func(step *Step) bool {
		return !p.request.Prune || step.source != nil || step.live.getObject() == nil || e.findLiveExclusion(ctx, step.Ref, step.live) != ""
	})
	if len(candidates) == 0 {
		return nil
	}
	if p.dependents == nil {
		revision := candidates[0].readRevision // All steps without a source have the same.
		p.dependents = &dependentIndex{
			store: p.store, selection: selectOwnerScope(candidates), steps: map[string]*Step{},
			sourceRevision: revision, restoreRevisions: p.request.Filter.RestoreRevisions, indexedRevision: revision, byKey: map[string]*dependent{},
		}
		for _, step := range steps {
			p.dependents.steps[step.Key] = step
		}
	}
	// A resource can get its first object while the operator reads the plan.
	if !p.request.AllowUnchecked && e.err == nil {
		p.dependents.resourcePrefixes, e.err = p.store.listResourcePrefixes(ctx, p.dependents.selection)
	}
	return cmp.Or(e.err, p.dependents.readChanges(ctx))
}

// selectOwnerScope selects the keys of all objects that the owners can own.
func selectOwnerScope(owners []*Step) Selection {
	scope := owners[0].Ref
	for _, owner := range owners {
		if owner.Ref.Prefix != scope.Prefix {
			return Selection{Keys: client.SelectPrefix("/")}
		}
		if owner.Ref.Namespace != scope.Namespace {
			scope.Namespace = ""
		}
	}
	return Selection{Keys: client.SelectPrefix(scope.Prefix), Namespace: scope.Namespace}
}

// readChanges indexes the keys that were written after indexedRevision.
func (d *dependentIndex) readChanges(ctx context.Context) error {
	currentRevision, err := d.store.readCurrentRevision(ctx)
	if err != nil {
		return err
	}
	changed, err := d.listChangedKeys(ctx)
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	err = d.store.readSteps(ctx, changed, func(*Step) int64 { return 0 }, func(ctx context.Context, step *Step, live *mvccpb.KeyValue, err error) error {
		object := d.newDependent(step.Key, d.store.newEntry(ctx, live))
		mutex.Lock()
		defer mutex.Unlock()
		if object != nil {
			d.byKey[step.Key] = object
		} else {
			delete(d.byKey, step.Key)
		}
		return err
	})
	if err != nil {
		return err
	}
	d.indexedRevision, d.byOwner, d.undecodable = currentRevision, map[types.UID][]*dependent{}, nil
	for _, key := range slices.Sorted(maps.Keys(d.byKey)) {
		object := d.byKey[key]
		if len(object.owners) == 0 {
			d.undecodable = append(d.undecodable, object)
		}
		for _, owner := range object.owners {
			d.byOwner[owner.UID] = append(d.byOwner[owner.UID], object)
		}
	}
	return nil
}

func (d *dependentIndex) listChangedKeys(ctx context.Context) ([]*Step, error) {
	var changed []*Step
	isListed := map[string]bool{}
	options := client.ListOptions{MinRevision: d.indexedRevision + 1, PageSize: versionPageSize}
	for version, err := range d.store.listChanges(ctx, d.selection, options) {
		if err != nil {
			return nil, err
		}
		if key := string(version.GetKey()); !isListed[key] && excludedResources[parseKey(d.selection.Keys.Key, key).Path] == "" {
			isListed[key] = true
			changed = append(changed, &Step{Key: key})
		}
	}
	// The list omits the changes that have left the window.
	_, err := d.store.GetClient(d.indexedRevision).GetCommitTime(ctx, d.indexedRevision)
	return changed, err
}

// newDependent returns nil for a version that cannot make a deletion unsafe.
func (d *dependentIndex) newDependent(key string, live *entry) *dependent {
	if !live.isKubernetes() {
		return nil
	}
	object := &dependent{ref: d.store.IdentifyKey(key, live.object), modRevision: live.ModRevision, step: d.steps[key]}
	switch step := object.step; {
	case live.CreateRevision <= d.sourceRevision || step != nil && step.source != nil:
		object.mustSurvive = true
	case findEntryExclusion(object.ref, live) == "":
		object.mustSurvive = step == nil || needsFinalization(object.ref, live.object)
	}
	if live.object != nil {
		object.uid, object.owners = live.object.metadata.GetUID(), live.object.metadata.GetOwnerReferences()
	}
	if len(object.owners) > 0 || live.object == nil && object.mustSurvive {
		return object
	}
	return nil
}

// findProtectedDependent returns an object that must survive and that owner owns, directly or through others, or nil.
func (d *dependentIndex) findProtectedDependent(owner *Object) *dependent {
	isVisited := map[*dependent]bool{}
	for pending := []types.UID{owner.metadata.GetUID()}; len(pending) > 0; pending = pending[1:] {
		for _, object := range d.byOwner[pending[0]] {
			if object.mustSurvive {
				return object
			}
			if !isVisited[object] {
				isVisited[object] = true
				pending = append(pending, object.uid)
			}
		}
	}
	return nil
}

// findPossibleDependent returns an undecodable object that must survive and that owner may have adopted, or nil.
func (d *dependentIndex) findPossibleDependent(owner *Step) *dependent {
	for _, object := range d.undecodable {
		// The plan has written this version itself, or reverts it unchanged since the restore to be undone.
		if step := object.step; step != nil && (object.modRevision <= step.writtenRevision ||
			step.Action == ActionUpdate && object.modRevision == d.restoreRevisions[step.Key]) {
			continue
		}
		if object.modRevision > owner.live.CreateRevision && (owner.Ref.Namespace == "" || owner.Ref.Namespace == object.ref.Namespace) {
			return object
		}
	}
	return nil
}

// checkDeletion refuses the deletion of a decodable object if the garbage collector would extend it to an object that
// must survive.
func (d *dependentIndex) checkDeletion(step *Step, allowsUnchecked bool) {
	if object := d.findProtectedDependent(step.live.object); object != nil {
		step.setAction(ActionConflict, "the garbage collector would delete %s with it; use kubectl delete --cascade=orphan", object.ref)
	} else if object := d.findPossibleDependent(step); object != nil && step.Action == ActionDelete {
		risk := fmt.Sprintf("the garbage collector also deletes what it owns, and the owners of %s cannot be read without --encryption-config", object.ref)
		if step.addDetail("%s", risk); !allowsUnchecked {
			step.refuseUnchecked(risk)
		}
	}
}
