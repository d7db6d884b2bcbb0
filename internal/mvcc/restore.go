package mvcc

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/protofield"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// maxRestoreCommandBytes keeps a restore of very long keys within what one log entry can carry.
const maxRestoreCommandBytes = 8 << 20

// PlanRestore plans request on the current view. It returns the response of a dry run and, unless request is a dry
// run or changes nothing, a command whose response is a *historypb.RestoreResponse.
//
// Finding the affected keys takes time in proportion to the range, so it happens here, where it delays no write. The
// command names those keys. Apply plans them again, together with the keys that changed meanwhile, so the result is
// that of a plan made at the command's position in the log.
func (s *Store) PlanRestore(
	ctx context.Context, request *historypb.RestoreRequest,
) (response *historypb.RestoreResponse, command []byte, err error) {
	view := s.acquireView()
	defer view.Release()
	plan, err := newRestorePlan(view.reader, &s.leases, request)
	if err != nil {
		return nil, nil, err
	}
	if writes := request.GetWrites(); writes != nil {
		err = plan.addWrites(writes)
	} else {
		err = plan.addRange(ctx)
	}
	if err != nil {
		return nil, nil, err
	}
	if request.DryRun || len(plan.steps) == 0 {
		return plan.newResponse(), nil, nil
	}
	encodedRequest, err := proto.Marshal(request)
	if err != nil {
		return nil, nil, err
	}
	command = protofield.AppendBytes([]byte{byte(kindRestore)}, restoreRequestField, encodedRequest)
	command = protofield.AppendInteger(command, restorePlanRevisionField, int64(view.GetRevision()))
	if request.GetWrites() == nil {
		for i := range plan.steps {
			command = protofield.AppendBytes(command, restoreKeyField, plan.steps[i].key)
		}
	}
	if len(command) > maxRestoreCommandBytes {
		return nil, nil, newInvalidRestoreError("exceeds the limit of %d MiB of keys", maxRestoreCommandBytes>>20)
	}
	return plan.newResponse(), command, nil
}

// addRange plans every key of the request's range that may differ from its source.
func (p *restorePlan) addRange(ctx context.Context) error {
	if p.keys.IsSingleKey() {
		return p.addKey(p.keys.Start)
	}
	visited := map[string]struct{}{}
	var visitErr error
	visit := func(key []byte, isCandidate bool) bool {
		if visitErr = cmp.Or(visitErr, ctx.Err()); visitErr != nil || !isCandidate {
			return visitErr == nil
		}
		if _, isVisited := visited[string(key)]; !isVisited {
			visited[string(key)] = struct{}{}
			visitErr = p.addKey(bytes.Clone(key))
		}
		return visitErr == nil
	}
	var err error
	if p.request.GetUndelete() != nil {
		query := p.newEventQuery(p.keys, p.minDeleteRevision)
		query.DeletionsOnly = true
		err = p.ScanEvents(query, func(_ *kv.RevisionHeader, event *kv.Event) bool { return visit(event.Current.Key, true) })
	} else {
		err = p.scanDifferences(visit)
	}
	slices.SortFunc(p.steps, func(a, b restoreStep) int { return bytes.Compare(a.key, b.key) })
	return cmp.Or(err, visitErr)
}

// scanDifferences visits the keys of the range that are live now or were at the source revision, and tells which of
// them have changed since. It reads no values.
func (p *restorePlan) scanDifferences(visit func(key []byte, hasChanged bool) bool) error {
	var survivorCount int64
	err := p.ScanKeys(storage.KeyQuery{Keys: p.keys, Revision: p.GetRevision()}, func(version *kv.KeyValue) bool {
		if version.CreateRevision <= p.sourceRevision {
			survivorCount++
		}
		return visit(version.Key, version.ModRevision > p.sourceRevision)
	})
	if err != nil || p.keys.IsEmpty() {
		return err
	}
	if count, err := p.Count(p.keys, p.sourceRevision); err != nil || count == survivorCount {
		return err
	}
	var getErr error
	err = p.ScanKeys(storage.KeyQuery{Keys: p.keys, Revision: p.sourceRevision}, func(version *kv.KeyValue) bool {
		var current kv.KeyValue
		current, getErr = p.Get(version.Key, p.GetRevision(), false)
		return getErr == nil && visit(version.Key, !current.Exists())
	})
	return cmp.Or(err, getErr)
}

func (a *applier) applyRestore(payload []byte) (any, error) {
	if a.isOutOfSpace() {
		return nil, rpctypes.ErrGRPCNoSpace
	}
	plan, err := a.planRestoreCommand(payload)
	if err != nil {
		return nil, err
	}
	for i := range plan.steps {
		step := &plan.steps[i]
		if step.isLeaseExpired {
			continue
		}
		if err := a.beginRevision(plan.sourceRevision); err != nil {
			return nil, err
		}
		if step.source.Exists() {
			err = a.putKey(step.key, &step.value, step.source.Lease, &step.current)
		} else {
			err = a.deleteVersion(&step.current)
		}
		if err != nil {
			return nil, err
		}
	}
	return plan.newResponse(), nil
}

func (a *applier) planRestoreCommand(payload []byte) (*restorePlan, error) {
	request := &historypb.RestoreRequest{}
	var planRevision kv.Revision
	var plannedKeys [][]byte
	fields := protofield.Reader{Remaining: payload}
	for fields.ReadField() {
		switch fields.Number {
		case restoreRequestField:
			fields.Err = proto.Unmarshal(fields.Bytes, request)
		case restorePlanRevisionField:
			planRevision = kv.Revision(fields.Integer)
		case restoreKeyField:
			plannedKeys = append(plannedKeys, fields.Bytes)
		}
	}
	if fields.Err != nil {
		return nil, fmt.Errorf("decode restore: %w", fields.Err)
	}
	plan, err := newRestorePlan(a.getReader(), a.leases, request)
	if err != nil {
		return nil, err
	}
	if writes := request.GetWrites(); writes != nil {
		return plan, plan.addWrites(writes)
	}
	keys, err := plan.addChangedKeys(plannedKeys, planRevision)
	if err != nil {
		return nil, err
	}
	return plan, plan.addKeysInParallel(a.engine, keys)
}

// addChangedKeys returns the sorted union of keys and the keys of the range that changed after planRevision.
func (p *restorePlan) addChangedKeys(keys [][]byte, planRevision kv.Revision) ([][]byte, error) {
	changedKeys := map[string]struct{}{}
	err := p.ScanEvents(p.newEventQuery(p.keys, planRevision+1), func(_ *kv.RevisionHeader, event *kv.Event) bool {
		changedKeys[string(event.Current.Key)] = struct{}{}
		return true
	})
	for key := range changedKeys {
		keys = append(keys, []byte(key))
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal), err
}

// addKeysInParallel is addKey for each of keys, with their versions loaded and their values encoded by engine's workers.
func (p *restorePlan) addKeysInParallel(engine storage.Writer, keys [][]byte) error {
	steps := make([]restoreStep, len(keys))
	engine.Prefetch(storage.PrefetchQuery{
		Keys: keys, WithValues: true,
		PredictPut: func(index int, current *kv.KeyValue) (value, valueDelta []byte) {
			if step, err := p.planStep(keys[index], current); err == nil {
				steps[index] = step
			}
			return steps[index].source.Value, nil
		},
	})
	p.steps = make([]restoreStep, 0, len(keys))
	for index, key := range keys {
		var err error
		if steps[index].key != nil {
			err = p.addKeyStep(&steps[index])
		} else {
			err = p.addKey(key)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func newInvalidRestoreError(format string, arguments ...any) error {
	return status.Errorf(codes.InvalidArgument, "revstore: restore "+format, arguments...)
}
