package apply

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
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kinds"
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
	// mustSurvive is false if the plan deletes the object, or if a controller created it after the source revision.
	mustSurvive bool
}

// dependentIndex finds what the garbage collector would delete with a pruned object, also outside the plan's selection.
// A pruned object was absent at the source revision, so only keys that were written after it can refer to that object.
type dependentIndex struct {
	store *scan.Store
	// selection covers the namespaces of the pruned objects, and all namespaces if one of them has none.
	selection        kube.Selection
	steps            map[string]*plan.Step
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

// updateDependents brings e.dependents up to date if one of steps may be pruned. The first call has all steps of the
// plan.
func (e *evaluation) updateDependents(ctx context.Context, steps []*plan.Step) error {
	p := e.Plan
	candidates := slices.DeleteFunc(slices.Clone(steps), func(step *plan.Step) bool {
		return !p.request.Prune || step.Source != nil || step.Live.GetObject() == nil ||
			e.FindLiveExclusion(ctx, step.Ref, step.Live) != ""
	})
	if len(candidates) == 0 {
		return nil
	}
	if p.dependents == nil {
		revision := candidates[0].ReadRevision // All steps without a source have the same.
		p.dependents = &dependentIndex{
			store:            p.store,
			selection:        selectOwnerScope(candidates),
			steps:            map[string]*plan.Step{},
			sourceRevision:   revision,
			restoreRevisions: p.request.Filter.RestoreRevisions,
			indexedRevision:  revision,
			byKey:            map[string]*dependent{},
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
	changed, err := d.listChangedKeys(ctx)
	if err != nil {
		return err
	}
	var mutex sync.Mutex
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

func (d *dependentIndex) listChangedKeys(ctx context.Context) ([]*plan.Step, error) {
	var changed []*plan.Step
	isListed := map[string]bool{}
	options := client.ListOptions{MinRevision: d.indexedRevision + 1, PageSize: scan.VersionPageSize}
	for version, err := range d.store.ListChanges(ctx, d.selection, options) {
		if err != nil {
			return nil, err
		}
		key := string(version.GetKey())
		if !isListed[key] &&
			kube.ExcludedResources[kube.ParseKey(d.selection.Keys.Key, key).Path] == "" {
			isListed[key] = true
			changed = append(changed, &plan.Step{Key: key})
		}
	}
	// The list omits the changes that have left the window.
	_, err := d.store.GetClient(d.indexedRevision).GetCommitTime(ctx, d.indexedRevision)
	return changed, err
}

// newDependent returns nil for a version that cannot make a deletion unsafe.
func (d *dependentIndex) newDependent(key string, live *kube.Entry) *dependent {
	if !live.IsKubernetes() {
		return nil
	}
	object := &dependent{ref: d.store.IdentifyKey(key, live.Object), modRevision: live.ModRevision, step: d.steps[key]}
	switch step := object.step; {
	case live.CreateRevision <= d.sourceRevision || step != nil && step.Source != nil:
		object.mustSurvive = true
	case kube.FindEntryExclusion(object.ref, live) == "":
		object.mustSurvive = step == nil || kube.NeedsFinalization(object.ref, live.Object)
	case !live.IsTerminating():
		// The finalizer of an object that is left to the garbage collector can delete older data.
		object.mustSurvive = live.Object.HasThirdPartyFinalizer()
	}
	if live.Object != nil {
		object.uid, object.owners = live.Object.Metadata.GetUID(), live.Object.Metadata.GetOwnerReferences()
	}
	if len(object.owners) > 0 || live.Object == nil && object.mustSurvive {
		return object
	}
	return nil
}

// findProtectedDependent returns an object that must survive and that owner owns, directly or through others, or nil.
func (d *dependentIndex) findProtectedDependent(owner *kube.Object) *dependent {
	isVisited := map[*dependent]bool{}
	for pending := []types.UID{owner.Metadata.GetUID()}; len(pending) > 0; pending = pending[1:] {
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
func (d *dependentIndex) findPossibleDependent(owner *plan.Step) *dependent {
	for _, object := range d.undecodable {
		// The plan has written this version itself, or reverts it unchanged since the restore to be undone.
		if step := object.step; step != nil && (object.modRevision <= step.WrittenRevision ||
			step.Action == kube.ActionUpdate && object.modRevision == d.restoreRevisions[step.Key]) {
			continue
		}
		if object.modRevision > owner.Live.CreateRevision &&
			(owner.Ref.Namespace == "" || owner.Ref.Namespace == object.ref.Namespace) {
			return object
		}
	}
	return nil
}

// checkDeletion refuses the deletion of a decodable object if the garbage collector would extend it to an object that
// must survive.
func (d *dependentIndex) checkDeletion(step *plan.Step, allowsUnchecked bool) {
	if object := d.findProtectedDependent(step.Live.Object); object != nil {
		step.SetAction(kube.ActionConflict,
			"the garbage collector would delete %s with it; use kubectl delete --cascade=orphan", object.ref)
	} else if object := d.findPossibleDependent(step); object != nil && step.Action == kube.ActionDelete {
		risk := fmt.Sprintf(
			"the garbage collector also deletes what it owns, and the owners of %s cannot be read without --encryption-config",
			object.ref)
		if step.AddDetail("%s", risk); !allowsUnchecked {
			step.RefuseUnchecked(risk)
		}
	}
}

// checkEndpointsDeletion refuses to prune a Service whose Endpoints are older, or are neither pruned nor rebuilt. The
// endpoints controller deletes them by name, without an owner reference.
func (e *evaluation) checkEndpointsDeletion(ctx context.Context, step *plan.Step) {
	if step.Ref.Path != kube.PathServices || step.Action != kube.ActionDelete {
		return
	}
	ref := step.Ref.ReplacePath(kube.PathEndpoints)
	live, planned := e.GetLive(ctx, ref.GetKey()), e.dependents.steps[ref.GetKey()]
	if !live.IsKubernetes() {
		return
	}
	isOlder := live.CreateRevision <= step.ReadRevision || planned != nil && planned.Source != nil
	isManual := kinds.LacksSelector(step.Live) && e.FindLiveExclusion(ctx, ref, live) == ""
	// SortSteps puts the prune of Endpoints before that of a Service, so planned has been evaluated.
	if isOlder || isManual && (planned == nil || planned.Action != kube.ActionDelete) {
		step.SetAction(kube.ActionConflict,
			"the endpoints controller would delete %s with it; exclude the Service, or delete it with kubectl and then undelete %[1]s",
			ref)
	}
}
