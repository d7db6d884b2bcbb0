package mvcc

import (
	"bytes"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// restorePlan decides what a restore does to each key, on a view or during Apply.
type restorePlan struct {
	reader
	leases  *leaseTable
	request *historypb.RestoreRequest
	keys    kv.Range
	// minDeleteRevision is the oldest deletion that an undelete reverts.
	minDeleteRevision kv.Revision
	// sourceRevision is recorded in the new revision's header. For an undelete, each key can lower it.
	sourceRevision kv.Revision

	steps      []restoreStep
	valueBytes int
}

// restoreStep replaces current with source. Either can be absent.
type restoreStep struct {
	key             []byte
	current, source kv.KeyValue
	// value is that of source, which was read at sourceRevision.
	value          putValue
	sourceRevision kv.Revision
	isLeaseExpired bool
}

func newRestorePlan(r reader, leases *leaseTable, request *historypb.RestoreRequest) (*restorePlan, error) {
	plan := &restorePlan{reader: r, leases: leases, request: request, keys: kv.ParseRange(request.Key, request.RangeEnd)}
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

// findLastChange returns the revision of key's last event from minRevision on, or zero.
func (p *restorePlan) findLastChange(key []byte, minRevision kv.Revision) (revision kv.Revision, err error) {
	query := p.newEventQuery(kv.NewKeyRange(key), minRevision)
	query.Descending = true
	err = p.ScanEvents(query, func(header *kv.RevisionHeader, _ *kv.Event) bool {
		revision = header.Revision
		return false
	})
	return revision, err
}

// addKey adds the step that makes key equal to its source, if it is not.
func (p *restorePlan) addKey(key []byte) error {
	current, err := p.Get(key, p.GetRevision(), p.request.GetUndelete() == nil)
	if err != nil {
		return err
	}
	step, err := p.planStep(key, &current)
	if err != nil || step.key == nil {
		return err
	}
	return p.addKeyStep(&step)
}

// planStep returns the step that makes key equal to its source, or the zero value if it is. It does not modify p.
func (p *restorePlan) planStep(key []byte, current *kv.KeyValue) (_ restoreStep, err error) {
	isUndelete := p.request.GetUndelete() != nil
	if isUndelete && current.Exists() {
		return restoreStep{}, nil
	}
	step := restoreStep{key: key, current: *current, sourceRevision: p.sourceRevision}
	changeRevision := current.ModRevision
	if !current.Exists() && (isUndelete || p.request.GuardRevision > 0) {
		if changeRevision, err = p.findLastChange(key, p.minDeleteRevision); err != nil || isUndelete && changeRevision == 0 {
			return restoreStep{}, err
		}
	}
	if isUndelete {
		step.sourceRevision = changeRevision - 1
	}
	step.source, err = p.Get(key, step.sourceRevision, true)
	if err != nil || step.source.Exists() == current.Exists() && bytes.Equal(step.source.Value, current.Value) {
		return restoreStep{}, err
	}
	step.isLeaseExpired = step.source.Lease != 0 && !p.leases.hasLease(step.source.Lease)
	if guard := kv.Revision(p.request.GuardRevision); !step.isLeaseExpired && guard > 0 && changeRevision > guard {
		return restoreStep{}, status.Errorf(codes.Aborted, "revstore: key %q changed at revision %d, after guard revision %d",
			key, changeRevision, guard)
	}
	step.value = newPutValue(step.source.Value)
	return step, nil
}

// addKeyStep adds a result of planStep.
func (p *restorePlan) addKeyStep(step *restoreStep) error {
	if !step.isLeaseExpired {
		p.sourceRevision = min(p.sourceRevision, step.sourceRevision)
	}
	return p.addStep(step)
}

// addWrites plans a restore whose steps the client chose.
func (p *restorePlan) addWrites(request *historypb.RestoreWrites) error {
	if len(request.Writes) > historypb.MaxRestoreKeys {
		return newInvalidRestoreError("has %d keys, the limit is %d", len(request.Writes), historypb.MaxRestoreKeys)
	}
	keySet := make(map[string]struct{}, len(request.Writes))
	for _, write := range request.Writes {
		if len(write.GetKey()) == 0 {
			return rpctypes.ErrGRPCEmptyKey
		}
		if _, isDuplicate := keySet[string(write.Key)]; isDuplicate {
			return newInvalidRestoreError("names key %q twice", write.Key)
		}
		keySet[string(write.Key)] = struct{}{}
		if err := p.addWrite(write); err != nil {
			return err
		}
	}
	return nil
}

func (p *restorePlan) addWrite(write *historypb.RestoreWrite) error {
	current, err := p.Get(write.Key, p.GetRevision(), write.Action != nil)
	if err != nil {
		return err
	}
	if int64(current.ModRevision) != write.ExpectedModRevision {
		return status.Errorf(codes.Aborted, "revstore: key %q has modification revision %d, expected %d",
			write.Key, current.ModRevision, write.ExpectedModRevision)
	}
	step := restoreStep{key: write.Key, current: current}
	switch action := write.Action.(type) {
	case *historypb.RestoreWrite_Value:
		step.source = kv.KeyValue{Value: action.Value, ModRevision: p.sourceRevision, Version: 1}
	case *historypb.RestoreWrite_CopyRevision:
		if step.source, err = p.getCopySource(write.Key, kv.Revision(action.CopyRevision)); err != nil {
			return err
		}
	default:
		if !write.GetDelete() || !current.Exists() {
			return nil
		}
	}
	step.value = newPutValue(step.source.Value)
	return p.addStep(&step)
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
	source.Lease = 0
	return source, err
}

func (p *restorePlan) addStep(step *restoreStep) error {
	p.steps = append(p.steps, *step)
	p.valueBytes += len(step.source.Value)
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
			Operation:        getOperation(step.current.Exists(), step.source.Exists()),
			SourceRevision:   int64(step.source.ModRevision),
			ValueSize:        int64(len(step.source.Value)),
			PreviousRevision: int64(step.current.ModRevision),
			LeaseExpired:     step.isLeaseExpired,
		})
	}
	return response
}
