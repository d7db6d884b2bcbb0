package mvcc

import (
	"bytes"
	"cmp"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc/lease"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// restorePlan decides what a restore does to each key, on a view or during Apply.
type restorePlan struct {
	reader
	leases  *lease.Table
	request *historypb.RestoreRequest
	keys    kv.Range
	// version selects the rules. A plan on a view uses the newest ones, to refuse what older ones would get wrong.
	version clusterversion.Version
	// minDeleteRevision is the oldest deletion that an undelete reverts.
	minDeleteRevision kv.Revision
	// sourceRevision is recorded in the header of each new revision. For an undelete, each key can lower it.
	sourceRevision kv.Revision
	// checkedRevision is the revision up to which the proposer has checked the range guards.
	checkedRevision kv.Revision

	steps      []restoreStep
	valueBytes int
}

// restoreTarget is a key that a restore may change.
type restoreTarget struct {
	key []byte
	// write is nil in the restore of a range. valueDelta is its element of restoreCommand.valueDeltas.
	write      *historypb.RestoreWrite
	valueDelta []byte
}

// restoreStep replaces current with source. Either can be absent. The zero value changes nothing.
type restoreStep struct {
	restoreTarget
	current, source kv.KeyValue
	// value is that of source, which was read at sourceRevision.
	value          putValue
	sourceRevision kv.Revision
	isLeaseExpired bool
	// changesOnlyLease is set if source and current have the same value.
	changesOnlyLease bool
	// hasValues is false after releaseValues. Even before, a deletion can lack current.Value.
	hasValues                 bool
	currentBytes, sourceBytes int
	writtenRevision           kv.Revision
}

func (s *restoreStep) setValue(value putValue) {
	s.value, s.hasValues, s.currentBytes, s.sourceBytes = value, true, len(s.current.Value), len(value.value)
}

// releaseValues also replaces the keys of the versions, because each shares an allocation with its value.
func (s *restoreStep) releaseValues() {
	s.current.Key, s.current.Value, s.source.Key, s.source.Value = s.key, nil, s.key, nil
	s.value, s.hasValues = putValue{}, false
}

func (s *restoreStep) isUnloadedPut() bool {
	return !s.hasValues && s.source.Exists() && !s.isLeaseExpired
}

func newRestorePlan(
	r reader, leases *lease.Table, version clusterversion.Version, request *historypb.RestoreRequest,
) (*restorePlan, error) {
	plan := &restorePlan{reader: r, leases: leases, version: version, request: request, keys: kv.ParseRange(request.Key, request.RangeEnd)}
	switch source := request.Source.(type) {
	case *historypb.RestoreRequest_Writes:
		plan.sourceRevision = kv.Revision(source.Writes.GetSourceRevision())
	case *historypb.RestoreRequest_Revision:
		plan.sourceRevision = kv.Revision(source.Revision)
	case *historypb.RestoreRequest_Undelete:
		plan.sourceRevision, plan.minDeleteRevision = r.GetRevision(), kv.Revision(source.Undelete.GetMinRevision())
	default:
		return nil, newInvalidRestoreError("has none of revision, undelete and writes")
	}
	switch {
	case plan.sourceRevision <= 0:
		return nil, newInvalidRestoreError("source revision %d is not positive", plan.sourceRevision)
	case plan.sourceRevision > r.GetRevision():
		return nil, rpctypes.ErrGRPCFutureRev
	case request.GetWrites() != nil:
		return plan, nil
	case len(request.Key) == 0:
		return nil, rpctypes.ErrGRPCEmptyKey
	}
	if _, err := r.resolveRevision(request.GuardRevision); err != nil {
		return nil, err
	}
	return plan, r.checkRevision(plan.sourceRevision)
}

// newEventQuery selects the events from minRevision on whose predecessors are readable.
func (p *restorePlan) newEventQuery(keys kv.Range, minRevision kv.Revision) storage.EventQuery {
	return storage.EventQuery{
		Keys: keys, MinRevision: max(minRevision, p.window.oldestRevision+1), MaxRevision: p.GetRevision(),
	}
}

// findLastChange returns the revision of key's last event from minDeleteRevision to maxRevision, or zero.
func (p *restorePlan) findLastChange(key []byte, maxRevision kv.Revision) (revision kv.Revision, err error) {
	query := p.newEventQuery(kv.NewKeyRange(key), p.minDeleteRevision)
	query.MaxRevision, query.Descending = maxRevision, true
	err = p.ScanEvents(query, func(header *kv.RevisionHeader, _ *kv.Event) bool {
		revision = header.Revision
		return false
	})
	return revision, err
}

// addTarget adds the step of target, if it has one, without its values.
func (p *restorePlan) addTarget(target restoreTarget) error {
	if err := p.checkRangeGuard(target.write); err != nil {
		return err
	}
	step, err := p.planCurrentStep(target)
	if err != nil || !step.hasValues {
		return err
	}
	step.releaseValues()
	return p.addStep(&step)
}

func (p *restorePlan) planCurrentStep(target restoreTarget) (restoreStep, error) {
	current, err := p.Get(target.key, p.GetRevision(), false)
	if err != nil {
		return restoreStep{}, err
	}
	return p.planStep(target, &current)
}

// planStep returns the step of target, whose current version may lack its value. It does not modify p, and writing the
// steps of other keys does not change its result.
func (p *restorePlan) planStep(target restoreTarget, current *kv.KeyValue) (restoreStep, error) {
	step := restoreStep{restoreTarget: target, current: *current, sourceRevision: p.sourceRevision}
	if target.write != nil {
		return p.planWriteStep(step)
	}
	return p.planRangeStep(step)
}

func (p *restorePlan) loadCurrentValue(step *restoreStep) (err error) {
	if step.current.Exists() && len(step.current.Value) == 0 {
		step.current, err = p.Get(step.key, p.GetRevision(), true)
	}
	return err
}

// planRangeStep completes the step that makes its key equal to its source, or returns the zero value if it is.
func (p *restorePlan) planRangeStep(step restoreStep) (_ restoreStep, err error) {
	key, current := step.key, &step.current
	isUndelete := p.request.GetUndelete() != nil
	changeRevision := current.ModRevision
	if !current.Exists() && (isUndelete || p.request.GuardRevision > 0) {
		changeRevision, err = p.findLastChange(key, p.GetRevision())
	}
	if err == nil && isUndelete {
		step.sourceRevision, err = p.findGuardedUndeleteSource(key, changeRevision)
		if step.sourceRevision == 0 && !current.Exists() {
			step.sourceRevision = changeRevision - 1
		}
	}
	if err != nil || step.sourceRevision <= 0 {
		return restoreStep{}, err
	}
	step.source, err = p.Get(key, step.sourceRevision, true)
	if err == nil && step.source.Exists() {
		err = p.loadCurrentValue(&step)
	}
	step.changesOnlyLease = step.source.Exists() == current.Exists() && bytes.Equal(step.source.Value, current.Value)
	restoresLease := p.version.Has(clusterversion.LeaseRestore) && step.source.Lease != current.Lease
	if err != nil || step.changesOnlyLease && !restoresLease {
		return restoreStep{}, err
	}
	step.isLeaseExpired = p.leases.HasLeaseEnded(&step.source)
	if isUndelete && current.Exists() && step.isLeaseExpired {
		return restoreStep{}, nil
	}
	guard := kv.Revision(p.request.GuardRevision)
	if !step.isLeaseExpired && guard > 0 && changeRevision > guard {
		return restoreStep{}, status.Errorf(codes.Aborted, "revstore: key %q changed at revision %d, after guard revision %d",
			key, changeRevision, guard)
	}
	step.setValue(newPutValue(step.source.Value))
	return step, nil
}

// findGuardedUndeleteSource returns the revision from which an undelete at the guard revision would have recreated a
// key whose last change, at changeRevision, follows the guard. Otherwise it returns zero.
func (p *restorePlan) findGuardedUndeleteSource(key []byte, changeRevision kv.Revision) (kv.Revision, error) {
	guard := kv.Revision(p.request.GuardRevision)
	if !p.version.Has(clusterversion.UndeleteGuard) || guard <= 0 || changeRevision <= guard {
		return 0, nil
	}
	guarded, err := p.Get(key, guard, false)
	if err != nil || guarded.Exists() {
		return 0, err
	}
	deleteRevision, err := p.findLastChange(key, guard)
	return max(deleteRevision-1, 0), err
}

func listWriteTargets(writes []*historypb.RestoreWrite, valueDeltas [][]byte) ([]restoreTarget, error) {
	if len(writes) > historypb.MaxRestoreKeys {
		return nil, newInvalidRestoreError("has %d keys, the limit is %d", len(writes), historypb.MaxRestoreKeys)
	}
	targets, keySet := make([]restoreTarget, len(writes)), make(map[string]bool, len(writes))
	for index, write := range writes {
		if len(write.GetKey()) == 0 {
			return nil, rpctypes.ErrGRPCEmptyKey
		}
		if keySet[string(write.Key)] {
			return nil, newInvalidRestoreError("names key %q twice", write.Key)
		}
		keySet[string(write.Key)] = true
		targets[index] = restoreTarget{key: write.Key, write: write}
		if index < len(valueDeltas) {
			targets[index].valueDelta = valueDeltas[index]
		}
	}
	return targets, nil
}

// planWriteStep checks the guard of the step's write, and completes the step unless that write has no effect.
func (p *restorePlan) planWriteStep(step restoreStep) (_ restoreStep, err error) {
	write := step.write
	switch {
	case int64(step.current.ModRevision) != write.ExpectedModRevision:
		return restoreStep{}, status.Errorf(codes.Aborted, "revstore: key %q has modification revision %d, expected %d",
			write.Key, step.current.ModRevision, write.ExpectedModRevision)
	case write.GetDelete() && step.current.Exists():
		step.setValue(noValue)
		return step, nil
	}
	_, hasValue := write.Action.(*historypb.RestoreWrite_Value)
	_, isCopy := write.Action.(*historypb.RestoreWrite_CopyRevision)
	keepsLease := isLeasedCopy(write) && p.version.Has(clusterversion.LeaseRestore)
	if !hasValue && !isCopy && !keepsLease && len(step.valueDelta) == 0 {
		return restoreStep{}, nil
	}
	err = p.loadCurrentValue(&step)
	step.source = kv.KeyValue{ModRevision: p.sourceRevision, Version: 1}
	var value putValue
	switch {
	case err != nil:
	case isCopy:
		step.source, err = p.getCopySource(write.Key, kv.Revision(write.GetCopyRevision()))
		value, step.source.Lease = newPutValue(step.source.Value), 0
	case keepsLease:
		step.source, err = p.getCopySource(write.Key, kv.Revision(write.GetLeasedCopyRevision()))
		value, step.isLeaseExpired = newPutValue(step.source.Value), p.leases.HasLeaseEnded(&step.source)
	case hasValue:
		value = newPutValue(write.GetValue())
	case !step.current.Exists():
		value, err = p.expandSourceDelta(write.Key, step.valueDelta)
	default:
		value, err = expandDelta(step.valueDelta, step.current.Value)
	}
	step.setValue(value)
	return step, err
}

// expandSourceDelta returns the value of an absent key from its delta against the key's version at the source revision.
func (p *restorePlan) expandSourceDelta(key, valueDelta []byte) (putValue, error) {
	base, err := p.getCopySource(key, p.sourceRevision)
	if err != nil {
		return putValue{}, err
	}
	value, err := expandDelta(valueDelta, base.Value)
	value.valueDelta = nil // The engine would take it for a delta against the previous version.
	return value, err
}

func isLeasedCopy(write *historypb.RestoreWrite) bool {
	_, isLeased := write.GetAction().(*historypb.RestoreWrite_LeasedCopyRevision)
	return isLeased
}

func (p *restorePlan) getCopySource(key []byte, revision kv.Revision) (kv.KeyValue, error) {
	// A version that predates the window is named by its own revision, and read at the oldest readable one.
	readRevision := max(revision, p.window.oldestRevision)
	if err := p.checkRevision(readRevision); err != nil {
		return kv.KeyValue{}, err
	}
	source, err := p.Get(key, readRevision, true)
	switch {
	case err != nil:
	case revision < readRevision && (!source.Exists() || source.ModRevision > revision):
		err = rpctypes.ErrGRPCCompacted
	case !source.Exists():
		err = newInvalidRestoreError("source of key %q does not exist at revision %d", key, revision)
	}
	return source, err
}

func (p *restorePlan) addStep(step *restoreStep) error {
	if !step.isLeaseExpired {
		p.sourceRevision = min(p.sourceRevision, step.sourceRevision)
	}
	p.valueBytes += step.sourceBytes
	p.steps = append(p.steps, *step)
	if len(p.steps) > historypb.MaxRestoreKeys || p.valueBytes > historypb.MaxRestoreBytes {
		return newInvalidRestoreError("exceeds the limit of %d keys or %d MiB of values: restore a narrower range",
			historypb.MaxRestoreKeys, historypb.MaxRestoreBytes>>20)
	}
	return nil
}

func (p *restorePlan) newResponse() *historypb.RestoreResponse {
	response := &historypb.RestoreResponse{Revision: int64(p.GetRevision())}
	for i := range p.steps {
		step := &p.steps[i]
		response.Changes = append(response.Changes, &historypb.RestoreChange{
			Key:              step.key,
			Operation:        GetOperation(step.current.Exists(), step.source.Exists()),
			SourceRevision:   int64(step.source.ModRevision),
			ValueSize:        int64(step.sourceBytes),
			PreviousRevision: int64(step.current.ModRevision),
			LeaseExpired:     step.isLeaseExpired,
			Revision:         int64(step.writtenRevision),
		})
		response.FirstRevision = cmp.Or(response.FirstRevision, int64(step.writtenRevision))
	}
	return response
}
