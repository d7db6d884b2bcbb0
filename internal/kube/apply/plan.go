// Package apply joins the scan, the planner and the checks against the live state, and writes the result. Three guarantees
// hold for every write:
//
//   - It is guarded by the modification revisions of its key and of the Namespace, CustomResourceDefinition and
//     address allocations that it depends on.
//   - It never stores a decodable version that has a deletionTimestamp.
//   - It edits the stored encoding field by field, so fields that the linked Kubernetes libraries do not know survive.
//
// A Plan is not safe for concurrent use.
package apply

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/graph"
	"github.com/voskar-cloud/revstore/internal/kube/kinds"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
)

// ErrNoObjects reports that no value that the restore would read or replace is a Kubernetes object. The server's own
// restore then applies.
var ErrNoObjects = errors.New("no Kubernetes object is affected")

// Plan is a restore that has been checked against the live state, but not applied.
type Plan struct {
	// SourceRevision is the revision that is restored. For an undelete, it is the oldest one that is read.
	SourceRevision int64
	// Steps are in the order of writing.
	Steps []*plan.Step
	// Omissions are the other deleted children of the recreated objects.
	Omissions []*plan.Step
	// WaivesProof continues a cancellation without evidence that its controller has stopped. It needs AllowUnchecked,
	// which also accepts other risks, and an earlier command that has suspended all of ListCanceledContainers.
	WaivesProof bool
	// AbsentKeys have no step, and must be absent at each write.
	AbsentKeys []string

	store   *scan.Store
	request kube.Request
	getTime func() time.Time
	// scanRevision is the revision of the history on which the plan is based.
	scanRevision int64
	// sendsSources is set once a source has left the window, so that the server can no longer copy it.
	sendsSources bool
	// dependents is nil unless the plan may prune an object.
	dependents *dependentIndex
	// reservations are those of the last call of evaluateSteps.
	reservations map[string][]byte
	// newestVersions and confirmedKeys cache readNewestVersion and isWriteKeyInUse, under the common prefix of a
	// resource's keys.
	newestVersions map[string]*kube.Entry
	confirmedKeys  map[string]bool
	// plannedServices holds the keys of the Services whose steps have a source.
	plannedServices map[string]bool
	// overwritten holds the steps with Overwrites that have a source, by key.
	overwritten map[string]*plan.Step
	// suspendedContainers are those of ListCanceledContainers that Apply has yet to write.
	suspendedContainers []*plan.Step
	// canceledKeys holds the keys of the steps with CancelsDeletion.
	canceledKeys map[string]bool
	// prunedOwners holds the keys that releasePrunedOwners has found.
	prunedOwners map[string]bool
}

func newPlan(store *scan.Store, request kube.Request, getTime func() time.Time) *Plan {
	return &Plan{
		SourceRevision:  request.Revision,
		store:           store,
		request:         request,
		getTime:         getTime,
		sendsSources:    store.Backup != nil,
		newestVersions:  map[string]*kube.Entry{},
		confirmedKeys:   map[string]bool{},
		plannedServices: map[string]bool{},
		overwritten:     map[string]*plan.Step{},
		canceledKeys:    map[string]bool{},
	}
}

// NeedsPlan reports whether the server's own restore cannot execute request, even for plain keys.
func NeedsPlan(store *scan.Store, request kube.Request) bool {
	return store.ReadsBeforeWindow() || !request.Filter.IsEmpty() || len(request.Includes) > 0 ||
		request.LastReverted != 0 || len(request.KeptFields) > 0
}

// PlanRestore decides, without writing, what request requires. getTime returns the current time.
func PlanRestore(
	ctx context.Context,
	store *scan.Store,
	request kube.Request,
	getTime func() time.Time,
) (*Plan, error) {
	p, adapters := newPlan(store, request, getTime), kinds.NewAdapters()
	if request.CopyAll {
		p.store = store.NewOpaqueStore()
	}
	history, err := p.store.ReadGraph(ctx, request, adapters)
	if err != nil {
		return nil, err
	}
	p.scanRevision = history.Revision
	planned := plan.MakePlan(history, request, adapters, getTime())
	steps := planned.Steps
	if err := p.checkSteps(ctx, store, steps); err != nil {
		return nil, err
	}
	// The server's own undelete would recreate the objects for which the rules have selected no step.
	hasDeletedObject := request.Undelete && slices.ContainsFunc(history.Incarnations, func(object *graph.Incarnation) bool {
		return history.SelectedKeys[object.Key] != 0 && object.IsRemoved() && object.GetLastVersion().IsKubernetes()
	})
	if !hasDeletedObject && !slices.ContainsFunc(steps, func(step *plan.Step) bool {
		return step.Incarnation.GetLastVersion().IsKubernetes() || step.Source.IsKubernetes() ||
			step.Live.IsKubernetes() ||
			step.IsFinal && step.Ref.Path != ""
	}) {
		if !NeedsPlan(store, request) {
			return nil, ErrNoObjects
		}
		p.request.Prune = !request.Undelete // As in the server's restore.
		err = p.evaluateSteps(ctx, steps)
	}
	if err == nil {
		// The evaluation may have read a later version.
		err = p.refuseChangedSinceRestore(ctx, store, steps)
	}
	if err == nil {
		err = p.refuseOwnerlessRecords(ctx, steps)
	}
	if err == nil {
		err = p.refuseHarmfulWrites(ctx, steps)
	}
	if err == nil {
		err = kinds.CheckKeptFields(request.KeptFields, steps)
	}
	plan.SortForWriting(steps)
	p.setSteps(steps)
	p.Omissions = planned.Omissions
	p.WaivesProof = request.AllowUnchecked && checkSuspensions(p.ListCanceledContainers()) == nil
	return p, err
}

// checkSteps evaluates steps against the live state.
func (p *Plan) checkSteps(ctx context.Context, decoder *scan.Store, steps []*plan.Step) error {
	if err := p.findCompetitors(ctx, steps); err != nil {
		return err
	}
	for _, step := range steps {
		if step.Ref.Path == kube.PathServices {
			p.plannedServices[step.Key] = step.Source != nil
		}
		if step.CancelsDeletion {
			p.canceledKeys[step.Key] = true
		}
		if step.Overwrites && step.Source != nil {
			p.overwritten[step.Key] = step
		}
	}
	plan.SortForEvaluation(steps)
	err := p.refuseChangedSinceRestore(ctx, decoder, steps)
	if err == nil {
		err = p.evaluateSteps(ctx, steps)
	}
	if err == nil && p.request.Prune {
		err = p.releasePrunedOwners(ctx, steps)
	}
	if err == nil {
		err = p.refuseCreationsInCascade(ctx, steps)
	}
	if err == nil {
		err = p.refuseStepsAboveQuota(ctx, steps)
	}
	return err
}

// refuseHarmfulWrites is the last pass over evaluated steps. It makes a conflict of each write that would let a
// controller delete or replace an object which the plan keeps, skips or refuses, until no such write is left.
func (p *Plan) refuseHarmfulWrites(ctx context.Context, steps []*plan.Step) error {
	for {
		isRefused, err := p.refuseCollateralDeletions(ctx, steps)
		e := p.newEvaluation()
		isRefused = e.RefuseCondemnedPods(ctx, steps) || isRefused
		isRefused = e.checkJobCleanups(ctx, steps) || isRefused
		isRefused = p.request.SkipConflicts && kinds.OmitUnneededOwners(steps) || isRefused
		if err = cmp.Or(err, e.Err); err != nil || !kinds.RefuseIncompleteOwners(steps, &p.request.Filter) && !isRefused {
			return err
		}
		if err := p.evaluateAgain(ctx, steps); err != nil {
			return err
		}
		// A refused write no longer keeps the garbage collector from the dependents of its object.
		if err := p.refuseCreationsInCascade(ctx, steps); err != nil {
			return err
		}
	}
}

// evaluateAgain evaluates steps after some of them have become final conflicts.
func (p *Plan) evaluateAgain(ctx context.Context, steps []*plan.Step) error {
	for _, step := range steps {
		step.PrecedesOwner = false
	}
	return p.evaluateSteps(ctx, steps)
}

func (p *Plan) setSteps(steps []*plan.Step) {
	// A key that was created after the source revision is of no concern if it is gone again, or to an undelete.
	p.Steps = slices.DeleteFunc(steps, func(step *plan.Step) bool {
		return step.Source == nil && !step.IsFinal && !step.IsNamed && (step.Live == nil || p.request.Undelete) ||
			step.Adopters != nil && step.Action == kube.ActionUnchanged
	})
	var readRevisions []int64
	for _, step := range p.Steps {
		if step.OpenChoice(&p.request); step.Action.IsWrite() {
			readRevisions = append(readRevisions, step.ReadRevision)
		} else {
			step.Fields = nil
		}
	}
	if p.request.Undelete && len(readRevisions) > 0 {
		p.SourceRevision = slices.Min(readRevisions)
	}
}

// RefuseSteps makes a conflict of each step in reasons, and evaluates the other steps without these.
func (p *Plan) RefuseSteps(ctx context.Context, reasons map[*plan.Step]string) (err error) {
	if len(reasons) == 0 {
		return nil
	}
	for step, reason := range reasons {
		step.SetFinalAction(kube.ActionConflict, "%s", reason)
	}
	if err = p.evaluateAgain(ctx, p.Steps); err == nil {
		err = p.refuseCreationsInCascade(ctx, p.Steps)
	}
	if err == nil {
		err = p.refuseHarmfulWrites(ctx, p.Steps)
	}
	plan.SortForWriting(p.Steps)
	p.setSteps(p.Steps)
	return err
}

// ListSteps returns the steps whose action matches.
func (p *Plan) ListSteps(matches func(kube.Action) bool) []*plan.Step {
	return slices.DeleteFunc(slices.Clone(p.Steps), func(step *plan.Step) bool { return !matches(step.Action) })
}

// ListRawConflicts returns the keys that a restore of bytes, which follows no other rule, must not write because of
// encryption at rest. It does not include the content of a Namespace or CRD.
func ListRawConflicts(ctx context.Context, store *scan.Store, request kube.Request) ([]*plan.Step, error) {
	store = scan.NewStore(store.Client, store.Prefix) // Stored bytes are copied, so no key applies.
	positions, err := store.ListSources(ctx, request, func(string) bool { return false })
	if err != nil {
		return nil, err
	}
	steps := make([]*plan.Step, len(positions))
	err = store.ReadPositions(
		ctx,
		positions,
		func(ctx context.Context, index int, keyValue *mvccpb.KeyValue, err error) error {
			if err != nil && request.Undelete {
				keyValue, err = store.ReadWithdrawnVersion(ctx, positions[index], err)
			}
			step := &plan.Step{
				Key:          positions[index].Key,
				ReadRevision: positions[index].Revision,
				Source:       store.NewEntry(ctx, keyValue),
			}
			step.Ref, steps[index] = store.IdentifyKey(step.Key, step.Source.GetObject()), step
			if request.Undelete && errors.Is(err, rpctypes.ErrCompacted) {
				return nil
			}
			return err
		},
	)
	if err != nil {
		return nil, err
	}
	p := newPlan(store, request, time.Now)
	p.Steps = slices.DeleteFunc(steps, func(step *plan.Step) bool {
		return !step.Source.IsKubernetes() && (step.Source != nil || request.Undelete)
	})
	e := p.newEvaluation()
	e.Err = p.readLiveVersions(ctx, p.Steps)
	for _, step := range p.Steps {
		if step.Source == nil {
			if step.Live.IsEncrypted() {
				e.refuseUncheckedDeletion(step)
			}
		} else if step.Live == nil || !request.Undelete && !bytes.Equal(step.Live.Value, step.Source.Value) {
			e.CheckEncryption(ctx, step)
		}
	}
	return p.ListSteps(func(action kube.Action) bool { return action == kube.ActionConflict }), e.Err
}
