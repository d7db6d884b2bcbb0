package apply

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
)

// dependent is a live object that has owner references or, if it is undecodable, may have some.
type dependent struct {
	ref         kube.Ref
	modRevision int64
	// uid and owners are empty if the object is undecodable.
	uid    types.UID
	owners []metav1.OwnerReference
	// step is that of the object's key, or nil.
	step *plan.Step
	// isProtected is false if the plan may prune the object, or if it isRebuilt.
	isProtected bool
	// isRebuilt is true if a controller created the object after the source revision.
	isRebuilt bool
}

// mustSurvive reports whether the garbage collector must not delete the object. The result for one that the plan may
// prune is final only once its step has been evaluated.
func (o *dependent) mustSurvive() bool {
	if o.isProtected || o.step == nil {
		return o.isProtected
	}
	// --skip-conflicts omits a conflict like an exclusion.
	return o.step.Action == kube.ActionConflict || !o.isRebuilt && o.step.Action != "" && o.step.Action != kube.ActionDelete
}

// dependentIndex finds what the garbage collector would delete with a pruned object, also outside the plan's selection.
// A pruned object was absent at the source revision, so only keys that were written after it can refer to that object.
type dependentIndex struct {
	store *scan.Store
	// selection covers the namespaces of the pruned objects, and all namespaces if one of them has none.
	selection      kube.Selection
	steps          map[string]*plan.Step
	sourceRevision int64
	filter         *kube.Filter
	// resourcePrefixes is a result of listResourcePrefixes, or nil with AllowUnchecked.
	resourcePrefixes []string
	// The remaining fields include the changes up to indexedRevision. sourceUIDs holds, for each key that a restore has
	// created, the UID that it had at sourceRevision.
	sourceUIDs      map[string]types.UID
	indexedRevision int64
	byKey           map[string]*dependent
	byOwner         map[types.UID][]*dependent
	undecodable     []*dependent
}

// updateDependents brings e.dependents up to date if one of steps may be pruned. The first call has all steps of the
// plan.
func (e *evaluation) updateDependents(ctx context.Context, steps []*plan.Step) error {
	p := e.Plan
	candidates := slices.DeleteFunc(slices.Clone(steps), func(step *plan.Step) bool {
		return !p.request.Prune || step.IsFinal || step.Source != nil || step.Live.GetObject() == nil ||
			e.FindLiveExclusion(ctx, step.Ref, step.Live) != ""
	})
	if len(candidates) == 0 {
		return nil
	}
	if p.dependents == nil {
		revision := candidates[0].ReadRevision // All steps without a source have the same.
		p.dependents = &dependentIndex{
			store:           p.store,
			selection:       selectOwnerScope(candidates),
			steps:           map[string]*plan.Step{},
			sourceRevision:  revision,
			filter:          &p.request.Filter,
			indexedRevision: revision,
			sourceUIDs:      map[string]types.UID{},
			byKey:           map[string]*dependent{},
		}
		for _, step := range steps {
			p.dependents.steps[step.Key] = step
		}
	}
	// A resource can get its first object while the operator reads the plan.
	if !p.request.AllowUnchecked && e.Err == nil {
		p.dependents.resourcePrefixes, e.Err = listResourcePrefixes(ctx, p.store, p.dependents.selection)
	}
	return cmp.Or(e.Err, p.dependents.readChanges(ctx))
}

// selectOwnerScope selects the keys of all objects that the owners can own.
func selectOwnerScope(owners []*plan.Step) kube.Selection {
	scope := owners[0].Ref
	for _, owner := range owners {
		if owner.Ref.Prefix != scope.Prefix {
			return kube.Selection{Keys: client.SelectPrefix("/")}
		}
		if owner.Ref.Namespace != scope.Namespace {
			scope.Namespace = ""
		}
	}
	return kube.Selection{Keys: client.SelectPrefix(scope.Prefix), Namespace: scope.Namespace}
}

// readChanges indexes the keys that were written after indexedRevision.
func (d *dependentIndex) readChanges(ctx context.Context) error {
	currentRevision, err := d.store.ReadCurrentRevision(ctx)
	if err != nil {
		return err
	}
	changed, recreated, err := d.listChangedKeys(ctx)
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	err = readSteps(ctx, d.store, recreated, func(*plan.Step) int64 { return d.sourceRevision },
		func(ctx context.Context, step *plan.Step, source *mvccpb.KeyValue, err error) error {
			uid := d.store.NewEntry(ctx, source).GetUID()
			mutex.Lock()
			defer mutex.Unlock()
			d.sourceUIDs[step.Key] = uid
			return err
		})
	if err != nil {
		return err
	}
	err = readSteps(
		ctx,
		d.store,
		changed,
		func(*plan.Step) int64 { return 0 },
		func(ctx context.Context, step *plan.Step, live *mvccpb.KeyValue, err error) error {
			object := d.newDependent(step.Key, d.store.NewEntry(ctx, live))
			mutex.Lock()
			defer mutex.Unlock()
			if object != nil {
				d.byKey[step.Key] = object
			} else {
				delete(d.byKey, step.Key)
			}
			return err
		},
	)
	if err != nil {
		return err
	}
	d.indexedRevision = currentRevision
	d.linkOwners()
	return nil
}

// linkOwners derives byOwner and undecodable from byKey.
func (d *dependentIndex) linkOwners() {
	d.byOwner, d.undecodable = map[types.UID][]*dependent{}, nil
	for _, key := range slices.Sorted(maps.Keys(d.byKey)) {
		object := d.byKey[key]
		if len(object.owners) == 0 {
			d.undecodable = append(d.undecodable, object)
		}
		for _, owner := range object.owners {
			d.byOwner[owner.UID] = append(d.byOwner[owner.UID], object)
		}
	}
}

// listChangedKeys returns a step for each key that was written after indexedRevision, and for each that a restore created.
func (d *dependentIndex) listChangedKeys(ctx context.Context) (changed, recreated []*plan.Step, err error) {
	isListed := map[string]bool{}
	options := client.ListOptions{MinRevision: d.indexedRevision + 1, PageSize: scan.VersionPageSize}
	for version, err := range d.store.ListChanges(ctx, d.selection, options) {
		if err != nil {
			return nil, nil, err
		}
		key := string(version.GetKey())
		if version.GetRestoredFrom() != 0 && version.GetOperation() == historypb.Operation_OPERATION_CREATE {
			recreated = append(recreated, &plan.Step{Key: key})
		}
		if !isListed[key] &&
			kube.ExcludedResources[kube.ParseKey(d.selection.Keys.Key, key).Path] == "" {
			isListed[key] = true
			changed = append(changed, &plan.Step{Key: key})
		}
	}
	// The list omits the changes that have left the window.
	_, err = d.store.GetClient(d.indexedRevision).GetCommitTime(ctx, d.indexedRevision)
	return changed, recreated, err
}

// newDependent returns nil for a version that cannot make a deletion unsafe.
func (d *dependentIndex) newDependent(key string, live *kube.Entry) *dependent {
	if !live.IsKubernetes() {
		return nil
	}
	object := &dependent{ref: d.store.IdentifyKey(key, live.Object), modRevision: live.ModRevision, step: d.steps[key]}
	isOlder := live.CreateRevision <= d.sourceRevision ||
		d.sourceUIDs[key] != "" && kube.IsSameObject(d.sourceUIDs[key], live.GetUID())
	switch step := object.step; {
	case isOlder || step != nil && step.Source != nil || d.filter.ProtectsVersion(live):
		object.isProtected = true
	case kube.FindEntryExclusion(object.ref, live) == "":
		object.isProtected = step == nil || kube.NeedsFinalization(object.ref, live.Object)
	default:
		// The finalizer of an object that is left to the garbage collector can delete older data.
		object.isRebuilt, object.isProtected = true, !live.IsTerminating() && live.Object.HasThirdPartyFinalizer()
	}
	if live.Object != nil {
		object.uid, object.owners = live.Object.Metadata.GetUID(), live.Object.Metadata.GetOwnerReferences()
	}
	if len(object.owners) > 0 || live.Object == nil && (object.isProtected || !object.isRebuilt) {
		return object
	}
	return nil
}

// listDescendants returns the objects that owner owns, directly or through others, nearest first.
func (d *dependentIndex) listDescendants(owner *kube.Object) (descendants []*dependent) {
	isVisited := map[*dependent]bool{}
	for pending := []types.UID{owner.Metadata.GetUID()}; len(pending) > 0; pending = pending[1:] {
		for _, object := range d.byOwner[pending[0]] {
			if !isVisited[object] {
				isVisited[object] = true
				descendants, pending = append(descendants, object), append(pending, object.uid)
			}
		}
	}
	return descendants
}

// findPossibleDependent returns an undecodable object that must survive and that owner may have adopted, or nil.
func (d *dependentIndex) findPossibleDependent(owner *plan.Step) *dependent {
	for _, object := range d.undecodable {
		// The plan has written this version itself, or reverts it unchanged since the restore to be undone.
		if step := object.step; step != nil && (object.modRevision <= step.WrittenRevision ||
			step.Action == kube.ActionUpdate && object.modRevision == d.filter.RestoreRevisions[step.Key]) {
			continue
		}
		if object.mustSurvive() && object.modRevision > owner.Live.CreateRevision &&
			(owner.Ref.Namespace == "" || owner.Ref.Namespace == object.ref.Namespace) {
			return object
		}
	}
	return nil
}

// checkDeletion refuses the deletion of a decodable object if the garbage collector would extend it to an object that
// must survive. Otherwise it names what the garbage collector deletes.
func (d *dependentIndex) checkDeletion(step *plan.Step, allowsUnchecked bool) {
	descendants := d.listDescendants(step.Live.Object)
	if index := slices.IndexFunc(descendants, (*dependent).mustSurvive); index >= 0 {
		step.SetAction(kube.ActionConflict,
			"the garbage collector would delete %s with it; use kubectl delete --cascade=orphan", descendants[index].ref)
		return
	}
	collected := slices.DeleteFunc(descendants, func(object *dependent) bool { return !object.isRebuilt })
	if len(collected) > 0 && step.Action == kube.ActionDelete {
		step.AddDetail("the garbage collector also deletes its newer, controlled dependents: %s and %d more",
			collected[0].ref, len(collected)-1)
	}
	if object := d.findPossibleDependent(step); object != nil && step.Action == kube.ActionDelete {
		risk := fmt.Sprintf(
			"the garbage collector also deletes what it owns, and the owners of %s cannot be read without --encryption-config",
			object.ref)
		if step.AddDetail("%s", risk); !allowsUnchecked {
			step.RefuseUnchecked(risk)
		}
	}
}

// refuseCollateralDeletions repeats the checks of each prune with the present actions of all steps, since an owner is
// evaluated before its dependents. It makes a final conflict of one that fails, and the other steps must then be
// evaluated again.
func (p *Plan) refuseCollateralDeletions(ctx context.Context, steps []*plan.Step) (isRefused bool, err error) {
	e := p.newEvaluation()
	for _, step := range steps {
		if p.dependents == nil || step.Action != kube.ActionDelete || step.SelectorService != nil ||
			step.Live.GetObject() == nil {
			continue
		}
		checked := new(*step)
		checked.Details = nil
		p.dependents.checkDeletion(checked, p.request.AllowUnchecked)
		if e.checkImplicitDependents(ctx, checked); checked.Action == kube.ActionConflict {
			step.Action, step.Details, step.IsFinal, isRefused = checked.Action, checked.Details, true, true
			continue
		}
		for _, detail := range checked.Details {
			if !slices.Contains(step.Details, detail) {
				step.Details = append(step.Details, detail)
			}
		}
	}
	return isRefused, e.Err
}

// RecheckPrunes fails with client.ErrConflict if one of prunes, which are steps of the plan, has become a conflict. It
// replaces the guards of Apply for writes through the API server.
func (p *Plan) RecheckPrunes(ctx context.Context, prunes []*plan.Step) error {
	prunes = copySteps(prunes)
	if err := p.evaluateSteps(ctx, prunes); err != nil {
		return err
	}
	for _, step := range prunes {
		if step.Action == kube.ActionConflict {
			return fmt.Errorf("%w: %s: %s", client.ErrConflict, step.Ref, strings.Join(step.Details, "; "))
		}
	}
	return nil
}
