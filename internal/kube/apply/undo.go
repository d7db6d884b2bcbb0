package apply

import (
	"context"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kinds"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
)

// refuseChangedSinceRestore makes a final conflict of each key of Filter.RestoreRevisions that has since been changed
// in more than what controllers maintain, because the undo of that restore would discard the change. decoder decodes
// the values even if the plan does not.
func (p *Plan) refuseChangedSinceRestore(ctx context.Context, decoder *scan.Store, steps []*plan.Step) error {
	getRestoreRevision := func(step *plan.Step) int64 { return p.request.Filter.RestoreRevisions[step.Key] }
	steps = slices.DeleteFunc(slices.Clone(steps),
		func(step *plan.Step) bool { return step.IsFinal || getRestoreRevision(step) == 0 })
	err := p.readLiveVersions(ctx, steps)
	if err != nil {
		return err
	}
	decodeEntry := func(ctx context.Context, version *kube.Entry) *kube.Entry {
		if version == nil || decoder == p.store {
			return version
		}
		return decoder.NewEntry(ctx, version.KeyValue)
	}
	e := p.newEvaluation()
	steps = slices.DeleteFunc(steps, func(step *plan.Step) bool {
		return p.isAsRestored(step) || kinds.IsUnchangedSince(step, step.Live, step.Source) ||
			step.Source == nil && e.FindLiveExclusion(ctx, step.Ref, step.Live) != ""
	})
	if e.Err != nil {
		return e.Err
	}
	return readSteps(
		ctx,
		p.store,
		steps,
		getRestoreRevision,
		func(ctx context.Context, step *plan.Step, restored *mvccpb.KeyValue, err error) error {
			if err == nil &&
				!kinds.IsUnchangedSince(step, decodeEntry(ctx, step.Live), decoder.NewEntry(ctx, restored)) {
				step.SetAction(kube.ActionConflict,
					"it has been changed since the restore wrote it in revision %d; without --written-in, that change is discarded",
					getRestoreRevision(step))
				step.IsFinal = true
			}
			return err
		},
	)
}

// refuseOwnerlessRecords makes a conflict of each rollout record whose owner reference the restore to be undone has
// removed, and that nothing has adopted since. Its Pods would keep running.
func (p *Plan) refuseOwnerlessRecords(ctx context.Context, steps []*plan.Step) error {
	steps = slices.DeleteFunc(slices.Clone(steps), func(step *plan.Step) bool {
		return p.request.Filter.RestoreRevisions[step.Key] == 0 || !kinds.IsRolloutRecordPath(step.Ref.Path) ||
			step.Action != kube.ActionSkip ||
			len(step.Incarnation.GetVersionAt(step.ReadRevision).ListOwners()) == 0
	})
	err := p.readLiveVersions(ctx, steps)
	for _, step := range steps {
		if step.Live.GetObject() != nil && len(step.Live.ListOwners()) == 0 {
			step.SetFinalAction(kube.ActionConflict,
				"the restore has removed its reference to a deleted owner; repeat that restore, or delete it with kubectl")
		}
	}
	return err
}

// isAsRestored reports whether the live version is the one that the restore to be undone wrote.
func (p *Plan) isAsRestored(step *plan.Step) bool {
	return step.Live != nil && step.Live.ModRevision == p.request.Filter.RestoreRevisions[step.Key]
}
