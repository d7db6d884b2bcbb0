package apply

import (
	"cmp"
	"context"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kinds"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
)

// evaluation is the kinds.Cluster of a plan's store. It adds the checks that depend on how values are stored.
type evaluation struct {
	*Plan
	*kinds.Evaluation
	// live caches current versions, and customResources the CRDs of one prefix each.
	live            map[string]*kube.Entry
	customResources map[string][]*kube.Resource
	// restoredJobs holds, by UID, the live versions of the Jobs that the evaluated steps keep.
	restoredJobs map[types.UID]*kube.Entry
	// podsByNode caches one Pod under the name of each Node that has some. It is nil until a Node is pruned.
	podsByNode map[string]kube.Ref
	// providers describes the live objects of one resource each, under the common prefix of their keys.
	providers map[string]*providerSet
}

func (p *Plan) newEvaluation() *evaluation {
	e := &evaluation{
		Plan:            p,
		live:            map[string]*kube.Entry{},
		customResources: map[string][]*kube.Resource{},
		providers:       map[string]*providerSet{},
		restoredJobs:    map[types.UID]*kube.Entry{},
	}
	e.Evaluation = kinds.NewEvaluation(e, p.store, p.request, p.getTime())
	e.PlannedServices, e.Overwritten, e.Pruned = p.plannedServices, p.overwritten, p.prunedOwners
	e.Canceled = p.canceledKeys
	return e
}

func (e *evaluation) ReadRevision(ctx context.Context) (revision int64) {
	if e.Err == nil {
		revision, e.Err = e.store.ReadCurrentRevision(ctx)
	}
	return revision
}

func (e *evaluation) FindOwnerKey(ctx context.Context, dependent kube.Ref, reference metav1.OwnerReference) string {
	if key := dependent.FindOwnerKey(reference, nil); key != "" {
		return key
	}
	return cmp.Or(dependent.FindOwnerKey(reference, e.listCustomResources(ctx, dependent.Prefix)), dependent.Prefix)
}

// stepVisitor receives the version of a step's key, which is nil if the key was absent, or the error of reading it.
type stepVisitor func(ctx context.Context, step *plan.Step, keyValue *mvccpb.KeyValue, readErr error) error

// readSteps reads each step's key as of getRevision, where zero means now, and calls visit concurrently.
func readSteps(
	ctx context.Context,
	store *scan.Store,
	steps []*plan.Step,
	getRevision func(*plan.Step) int64,
	visit stepVisitor,
) error {
	positions := make([]scan.Position, len(steps))
	for index, step := range steps {
		positions[index] = scan.Position{Key: step.Key, Revision: getRevision(step)}
	}
	return store.ReadPositions(
		ctx,
		positions,
		func(ctx context.Context, index int, keyValue *mvccpb.KeyValue, err error) error {
			return visit(ctx, steps[index], keyValue, err)
		},
	)
}

// readLiveVersions brings each step's live version, and the merge that depends on it, up to date.
func (p *Plan) readLiveVersions(ctx context.Context, steps []*plan.Step) error {
	return readSteps(
		ctx,
		p.store,
		steps,
		func(*plan.Step) int64 { return 0 },
		func(ctx context.Context, step *plan.Step, live *mvccpb.KeyValue, err error) error {
			if err == nil && live.GetModRevision() != step.Live.GetModRevision() {
				step.SetLive(p.store.NewEntry(ctx, live))
			}
			return err
		},
	)
}

// listCustomResources includes the definitions that the plan restores.
func (e *evaluation) listCustomResources(ctx context.Context, prefix string) []*kube.Resource {
	resources, isCached := e.customResources[prefix]
	if isCached || e.Err != nil {
		return resources
	}
	resources, e.Err = e.store.ListCustomResources(ctx, kube.Ref{Prefix: prefix, Path: kube.PathCRDs}.GetKey())
	for _, step := range e.Written {
		if step.Ref.Path == kube.PathCRDs {
			resources = kube.AppendCustomResource(resources, step.Source.Object)
		}
	}
	e.customResources[prefix] = resources
	return resources
}

func (e *evaluation) GetLive(ctx context.Context, key string) *kube.Entry {
	live, isCached := e.live[key]
	if isCached || e.Err != nil {
		return live
	}
	var keyValues []*mvccpb.KeyValue
	if keyValues, e.Err = e.store.ReadKeys(ctx, clientv3.OpGet(key)); e.Err == nil {
		live = e.store.NewEntry(ctx, keyValues[0])
		e.live[key] = live
	}
	return live
}

// ScanLive visits the live versions of the keys under prefix.
func (e *evaluation) ScanLive(ctx context.Context, prefix string, visit func(*mvccpb.KeyValue)) {
	if e.Err == nil {
		e.Err = e.store.ScanPrefix(ctx, prefix, visit)
	}
}
