package kube

import (
	"context"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// refuseChangedSinceRestore makes a final conflict of each key of Filter.RestoreRevisions that has since been changed in
// more than what controllers maintain, because the undo of that restore would discard the change. decoder decodes the
// values even if the plan does not.
func (p *Plan) refuseChangedSinceRestore(ctx context.Context, decoder *Store, steps []*Step) error {
	getRestoreRevision := func(step *Step) int64 { return p.request.Filter.RestoreRevisions[step.Key] }
	steps = slices.DeleteFunc(slices.Clone(steps), func(step *Step) bool { return step.isFinal || getRestoreRevision(step) == 0 })
	err := p.store.readLiveVersions(ctx, steps)
	if err != nil {
		return err
	}
	decodeEntry := func(ctx context.Context, version *entry) *entry {
		if version == nil || decoder == p.store {
			return version
		}
		return decoder.newEntry(ctx, version.KeyValue)
	}
	e := p.newEvaluation()
	steps = slices.DeleteFunc(steps, func(step *Step) bool {
		return p.isAsRestored(step) || step.isUnchangedSince(step.live, step.source) || step.source == nil && e.findLiveExclusion(ctx, step.Ref, step.live) != ""
	})
	if e.err != nil {
		return e.err
	}
	return p.store.readSteps(ctx, steps, getRestoreRevision, func(ctx context.Context, step *Step, restored *mvccpb.KeyValue, err error) error {
		if err == nil && !step.isUnchangedSince(decodeEntry(ctx, step.live), decoder.newEntry(ctx, restored)) {
			step.setAction(ActionConflict, "it has been changed since the restore wrote it in revision %d; without --written-in, that change is discarded",
				getRestoreRevision(step))
			step.isFinal = true
		}
		return err
	})
}

// refuseOwnerlessRecords makes a conflict of each rollout record whose owner reference the restore to be undone has removed,
// and that nothing has adopted since. Its Pods would keep running.
func (p *Plan) refuseOwnerlessRecords(ctx context.Context, steps []*Step) error {
	steps = slices.DeleteFunc(slices.Clone(steps), func(step *Step) bool {
		return p.request.Filter.RestoreRevisions[step.Key] == 0 || !isRolloutRecordPath(step.Ref.Path) || step.Action != ActionSkip || len(step.ownerUIDs) == 0
	})
	err := p.store.readLiveVersions(ctx, steps)
	for _, step := range steps {
		if step.live.getObject() != nil && len(step.live.listOwners()) == 0 {
			step.setAction(ActionConflict, "the restore has removed its reference to a deleted owner; repeat that restore, or delete it with kubectl")
		}
	}
	return err
}

// isAsRestored reports whether the live version is the one that the restore to be undone wrote.
func (p *Plan) isAsRestored(step *Step) bool {
	return step.live != nil && step.live.ModRevision == p.request.Filter.RestoreRevisions[step.Key]
}
