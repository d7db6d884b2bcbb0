package mvcc

import (
	"bytes"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// restoreChunkBytes is the size of the values that are loaded together, once a restore exceeds what the engine prefetches.
const restoreChunkBytes = 4 << 20

// applyRestore checks every step before it writes the first. Views and checkpoints are taken only between calls of
// Apply, so each has all of the restore's revisions or none.
func (a *applier) applyRestore(kind commandKind, payload []byte) (any, error) {
	if a.isOutOfSpace() {
		return nil, rpctypes.ErrGRPCNoSpace
	}
	plan, err := a.planRestoreCommand(payload)
	if err == nil {
		err = a.putUsage.chargePuts(plan.sumPutBytes())
	}
	if err != nil {
		return nil, err
	}
	chunkEnd := 0
	for index := range plan.steps {
		step := &plan.steps[index]
		if index >= chunkEnd && step.isUnloadedPut() {
			chunkEnd = index + plan.loadChunk(a.engine, plan.steps[index:])
		}
		if step.isLeaseExpired {
			continue
		}
		if kind == kindRestore {
			a.endRevision()
		}
		err := a.writeRestoreStep(plan, step)
		if err != nil {
			// Earlier steps are written, so no error may pass as the rejection of a command.
			if isRejection(err) {
				err = fmt.Errorf("write step %d of a restore: %s: %w", index, err.Error(), storage.ErrCorrupt)
			}
			return nil, err
		}
		step.writtenRevision = a.revision
		step.releaseValues()
	}
	if !a.batch.NeedsResults {
		return nil, nil
	}
	return plan.newResponse(), nil
}

func (p *restorePlan) sumPutBytes() (putBytes int64) {
	for index := range p.steps {
		step := &p.steps[index]
		if step.source.Exists() {
			putBytes += computePutBytes(step.key, step.sourceBytes)
		}
	}
	return putBytes
}

func (a *applier) writeRestoreStep(plan *restorePlan, step *restoreStep) (err error) {
	if !step.hasValues {
		*step, err = plan.planCurrentStep(step.restoreTarget)
	}
	if err == nil && !a.isOversized {
		err = plan.loadCurrentValue(step)
	}
	if err == nil {
		err = a.beginRevision(plan.sourceRevision)
	}
	switch {
	case err != nil:
		return err
	case step.source.Exists():
		return a.putKey(step.key, &step.value, step.source.Lease, &step.current)
	default:
		return a.deleteVersion(&step.current)
	}
}

func (a *applier) planRestoreCommand(payload []byte) (*restorePlan, error) {
	command, err := a.decodeRestoreCommand(payload)
	if err == nil {
		err = a.authorizeCaller(func(permissions *auth.Permissions) bool {
			return permissions.CanRestore(command.request)
		})
	}
	if err != nil {
		return nil, err
	}
	plan, err := newRestorePlan(a.getReader(), a.leases, a.clusterVersion, command.request)
	if err != nil {
		return nil, err
	}
	var targets []restoreTarget
	if command.request.GetWrites() != nil {
		plan.checkedRevision = command.planRevision
		targets, err = listWriteTargets(command.request.GetWrites().Writes, command.valueDeltas)
	} else {
		targets, err = plan.listRangeTargets(command.keys, command.planRevision)
	}
	if err != nil {
		return nil, err
	}
	steps := plan.prefetchSteps(a.engine, targets)
	plan.steps = steps[:0]
	for index, target := range targets {
		if steps[index].hasValues {
			err = plan.addStep(&steps[index])
		} else {
			err = plan.addTarget(target)
		}
		if err != nil {
			return nil, err
		}
	}
	if a.clusterVersion.Has(clusterversion.RestorePermissions) {
		err = a.authorizeCaller(plan.isAllowedFor)
	}
	return plan, err
}

// isAllowedFor completes auth.Permissions.CanRestore, which sees neither a write whose value is a delta nor the leases to
// which the steps attach their keys.
func (p *restorePlan) isAllowedFor(permissions *auth.Permissions) bool {
	for index := range p.steps {
		step := &p.steps[index]
		isAttached := step.source.Exists() && !step.isLeaseExpired
		if !permissions.CanWrite(step.key, nil, false) || isAttached && !permissions.CanUseLease(int64(step.source.Lease), p.leases) {
			return false
		}
	}
	return true
}

// listRangeTargets returns the sorted union of keys and the keys of the range that changed after planRevision.
func (p *restorePlan) listRangeTargets(keys [][]byte, planRevision kv.Revision) ([]restoreTarget, error) {
	changedKeys := map[string]struct{}{}
	err := p.ScanEvents(p.newEventQuery(p.keys, planRevision+1), func(_ *kv.RevisionHeader, event *kv.Event) bool {
		changedKeys[string(event.Current.Key)] = struct{}{}
		return true
	})
	for key := range changedKeys {
		keys = append(keys, []byte(key))
	}
	slices.SortFunc(keys, bytes.Compare)
	targets := make([]restoreTarget, 0, len(keys))
	for _, key := range slices.CompactFunc(keys, bytes.Equal) {
		targets = append(targets, restoreTarget{key: key})
	}
	return targets, err
}

// prefetchSteps has engine's workers plan the targets and encode their values. The engine bounds the loaded bytes. The
// result has the zero value for a target beyond that bound, and for one that changes nothing or fails.
func (p *restorePlan) prefetchSteps(engine storage.Writer, targets []restoreTarget) []restoreStep {
	keys, steps := make([][]byte, len(targets)), make([]restoreStep, len(targets))
	for index := range targets {
		keys[index] = targets[index].key
	}
	engine.Prefetch(storage.PrefetchQuery{
		Keys: keys, WithValues: true,
		PredictPut: func(index int, current *kv.KeyValue) (value, valueDelta []byte) {
			step, err := p.planStep(targets[index], current)
			if err != nil {
				return nil, nil // The serial step reports it.
			}
			steps[index] = step
			return step.value.value, step.value.valueDelta
		},
	})
	return steps
}

// loadChunk loads the values of the puts in a prefix of steps, as far as engine prefetches them, and returns its length.
func (p *restorePlan) loadChunk(engine storage.Writer, steps []restoreStep) (stepCount int) {
	var puts []*restoreStep
	var targets []restoreTarget
	for sizeBytes := 0; stepCount < len(steps) && sizeBytes < restoreChunkBytes; stepCount++ {
		step := &steps[stepCount]
		if step.isUnloadedPut() {
			puts, targets = append(puts, step), append(targets, step.restoreTarget)
			sizeBytes += step.sourceBytes + step.currentBytes
		}
	}
	loaded := p.prefetchSteps(engine, targets)
	for index, put := range puts {
		if loaded[index].hasValues {
			*put = loaded[index]
		}
	}
	return stepCount
}
