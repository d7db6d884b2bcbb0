package kube

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
)

const (
	// maxBatchRequestBytes keeps the time between a batch's evaluation and its write short.
	maxBatchRequestBytes = 1 << 20
	writeOverheadBytes   = 24
	// reservedGuardCount leaves room in a batch for range guards and quotas, which are not among the guards of planned steps.
	reservedGuardCount = 1000
	// After a failed guard, the steps are evaluated and sent again. From splitAttempt on, ApplyInBatches also halves the
	// batch each time, so that frequent status updates of many objects cannot defeat it indefinitely.
	splitAttempt = 3
	maxAttempts  = 30
)

// ErrNeedsBatches reports that Apply wrote nothing, because the plan is too large for one restore or its objects are
// updated too frequently.
var ErrNeedsBatches = errors.New("the plan cannot be applied atomically, so nothing was changed")

// Progress describes the writes of a plan after one of its batches.
type Progress struct {
	WrittenCount, TotalCount int
	// Response is that of the batch.
	Response *historypb.RestoreResponse
}

// Apply makes all of the plan's writes or none, each in its own revision, and then calls reportProgress. It fails with
// client.ErrConflict if an object has changed, in more than what controllers maintain, since it was planned. A
// workload with needsDelay, and what follows it, is written separately.
func (p *Plan) Apply(ctx context.Context, reportProgress func(Progress)) error {
	return p.applySteps(ctx, true, reportProgress)
}

// ApplyInBatches is Apply in several atomic batches, and calls reportProgress after each. After any error, a new plan
// for the same request covers exactly the remaining writes.
func (p *Plan) ApplyInBatches(ctx context.Context, reportProgress func(Progress)) error {
	return p.applySteps(ctx, false, reportProgress)
}

func (p *Plan) applySteps(ctx context.Context, isAtomic bool, reportProgress func(Progress)) error {
	steps := p.ListSteps(Action.IsWrite)
	if err := p.confirmCollection(ctx, steps); err != nil {
		return err
	}
	delayIndex, droppedCount := slices.IndexFunc(steps, (*Step).needsDelay), 0
	for writtenCount := 0; writtenCount < len(steps); {
		batch := steps[writtenCount:]
		if writtenCount < delayIndex {
			batch = steps[writtenCount:delayIndex]
		} else if writtenCount == delayIndex {
			if err := p.waitForRolloutRecords(ctx, batch); err != nil {
				return err
			}
			isAtomic = isAtomic && writtenCount == 0
		}
		if writtenCount == 0 || writtenCount == delayIndex {
			if err := p.checkCompetitors(ctx); err != nil {
				return err
			}
		}
		if !isAtomic {
			batch = p.selectBatch(batch)
		}
		batchLength, response, err := p.applyBatch(ctx, batch, isAtomic)
		if errors.Is(err, rpctypes.ErrCompacted) && !p.sendsSources {
			p.sendsSources = true
			continue
		} else if err != nil {
			return err
		}
		writtenCount += batchLength
		droppedCount += len(slices.DeleteFunc(slices.Clone(batch[:batchLength]), func(step *Step) bool { return !step.isDropped }))
		reportProgress(Progress{WrittenCount: writtenCount - droppedCount, TotalCount: len(steps) - droppedCount, Response: response})
	}
	return nil
}

// selectBatch returns the longest prefix of steps that fits one request, and at least one step.
func (p *Plan) selectBatch(steps []*Step) []*Step {
	var requestBytes, valueBytes int
	isCounted := map[string]bool{}
	for index, step := range steps {
		for _, key := range append(slices.Collect(maps.Keys(step.guards)), step.Key) {
			if !isCounted[key] {
				isCounted[key] = true
				requestBytes += len(key) + writeOverheadBytes
			}
		}
		requestBytes += len(step.value)
		if step.source != nil {
			valueBytes += len(step.source.Value)
			if (p.sendsSources || p.store.transformers != nil) && step.value == nil {
				requestBytes += len(step.source.Value)
			}
		}
		if requestBytes > maxBatchRequestBytes || valueBytes > historypb.MaxRestoreBytes/2 || len(isCounted) > historypb.MaxRestoreKeys-reservedGuardCount {
			return cutBatch(steps, index)
		}
	}
	return steps
}

// cutBatch returns a prefix of steps with at least length and at least one step, which separates no step from the owner that it follows.
func cutBatch(steps []*Step, length int) []*Step {
	length = max(length, 1)
	for length < len(steps) && steps[length].followsOwner {
		length++
	}
	return steps[:length]
}

// applyBatch writes batch, or a prefix of it unless isAtomic, with one restore. It returns the number of written steps.
func (p *Plan) applyBatch(ctx context.Context, batch []*Step, isAtomic bool) (int, *historypb.RestoreResponse, error) {
	for attempt := 1; ; attempt++ {
		writes, err := p.prepareWrites(ctx, batch)
		if err != nil {
			return 0, nil, err
		}
		response, err := p.store.client.ApplyRestore(ctx, p.SourceRevision, writes)
		isConflict := errors.Is(err, client.ErrConflict)
		switch {
		case err == nil:
			recordWrites(batch, response)
			return len(batch), response, nil
		case isConflict && attempt < maxAttempts:
			if !isAtomic && attempt >= splitAttempt {
				batch = cutBatch(batch, len(batch)/2)
			}
		case isConflict && strings.Contains(err.Error(), historypb.ValuePrefixConflict):
			return 0, nil, fmt.Errorf("%w; a pruned object may have adopted that encrypted one, and each of %d attempts met a concurrent update: "+
				"wait until the updates have ended, use kubectl delete, or give --allow-unchecked", err, attempt)
		case isAtomic && len(batch) > 1 && isConflict:
			return 0, nil, fmt.Errorf("%w: controllers updated one of its objects during each of %d attempts", ErrNeedsBatches, attempt)
		case isAtomic && len(batch) > 1 && status.Code(err) == codes.InvalidArgument:
			return 0, nil, fmt.Errorf("%w: %w", ErrNeedsBatches, err)
		default:
			return 0, nil, err
		}
	}
}

// recordWrites drops the steps that the server has skipped, because their leases ended after their last evaluation.
func recordWrites(batch []*Step, response *historypb.RestoreResponse) {
	isSkipped := map[string]bool{}
	for _, change := range response.GetChanges() {
		isSkipped[string(change.Key)] = change.LeaseExpired
	}
	for _, step := range batch {
		if isSkipped[step.Key] {
			step.isDropped = true
		} else {
			step.writtenRevision = response.GetRevision()
		}
	}
}

// prepareWrites evaluates the steps again, because the operator may have read the plan for minutes while controllers
// updated statuses. The outcome must be the one that the operator confirmed.
func (p *Plan) prepareWrites(ctx context.Context, batch []*Step) ([]*historypb.RestoreWrite, error) {
	current := make([]*Step, len(batch))
	for index, step := range batch {
		current[index] = new(*step)
	}
	if err := p.evaluateSteps(ctx, current); err != nil {
		return nil, err
	}
	if err := p.reserveQuotas(ctx, current); err != nil {
		return nil, err
	}
	var writes []*historypb.RestoreWrite
	guards := map[string]int64{}
	hasWritten := slices.ContainsFunc(p.Steps, func(step *Step) bool { return step.writtenRevision != 0 })
	for index, step := range current {
		planned := batch[index]
		// An earlier batch gives the garbage collector the time, or the reason, to delete an object before its prune.
		isCollected := hasWritten && planned.Action == ActionDelete && step.live == nil
		if planned.isDropped = step.isOptional && step.Action == ActionUnchanged || isCollected; planned.isDropped {
			continue
		}
		ignoresUpdates := step.adopters != nil || step.selectorService != nil || planned.hasLiveSelector && step.hasLiveSelector
		if !ignoresUpdates && (!planned.isUnchangedSince(step.live, planned.live) || !step.isUnchangedSince(step.live, planned.live)) {
			return nil, fmt.Errorf("%w: %s was modified after the plan was made", client.ErrConflict, step.Key)
		}
		if step.adopters != nil && step.Action == ActionUnchanged {
			return nil, fmt.Errorf("%w: the garbage collector has processed %s since the plan was made", client.ErrConflict, step.Key)
		}
		if step.Action != planned.Action {
			return nil, fmt.Errorf("%w: %s: %s", client.ErrConflict, step.Key, strings.Join(step.Details, "; "))
		}
		// The next attempt then decodes and merges only the objects that change again.
		planned.live, planned.merged, planned.mergeErr = step.live, step.merged, step.mergeErr
		maps.Copy(guards, step.guards)
		write, err := p.buildWrite(ctx, step)
		if err != nil {
			return nil, err
		}
		writes = append(writes, write)
	}
	for _, step := range current {
		if step.Action != ActionUnchanged || p.reservations[step.Key] == nil {
			delete(guards, step.Key)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(guards)) {
		write := &historypb.RestoreWrite{Key: []byte(key), ExpectedModRevision: guards[key]}
		value, isReservation := p.reservations[key]
		if value != nil {
			encrypted, err := p.store.encryptValue(ctx, key, value)
			if err != nil {
				return nil, err
			}
			write.Action = &historypb.RestoreWrite_Value{Value: encrypted}
		} else if isReservation {
			write.Action = &historypb.RestoreWrite_Delete{Delete: true}
		}
		writes = append(writes, write)
	}
	return append(writes, p.listRangeGuards(current)...), nil
}

func (p *Plan) buildWrite(ctx context.Context, step *Step) (write *historypb.RestoreWrite, err error) {
	write = &historypb.RestoreWrite{Key: []byte(step.Key), ExpectedModRevision: step.live.getModRevision()}
	if step.Action == ActionDelete {
		write.Action = &historypb.RestoreWrite_Delete{Delete: true}
		return write, nil
	}
	if step.source.Lease != 0 {
		return newLeasedWrite(step), nil
	}
	value := step.source.Value
	if step.value != nil {
		value, err = p.store.encryptValue(ctx, step.Key, step.value)
	} else if step.source.object != nil {
		value, err = p.store.encryptValue(ctx, step.Key, step.source.object.value)
	}
	write.Action = &historypb.RestoreWrite_Value{Value: value}
	// A copy does not count toward the size limit of the request.
	if step.value == nil && !p.sendsSources && identifyProvider(value) == identifyProvider(step.source.Value) &&
		(step.source.object == nil || p.store.hasWriteKey(ctx, step.source.KeyValue)) {
		write.Action = &historypb.RestoreWrite_CopyRevision{CopyRevision: step.readRevision}
	}
	return write, err
}

// Finding reports a restored object that something has changed since.
type Finding struct {
	Step *Step
	// IsDeleted is true if the object is absent, terminating or replaced. Otherwise Change describes the modification.
	IsDeleted bool
	Change    Change
}

// Verify reads the objects that Apply wrote again, and reports those that were deleted or modified.
func (p *Plan) Verify(ctx context.Context) ([]Finding, error) {
	steps := slices.DeleteFunc(slices.Clone(p.Steps), func(step *Step) bool { return step.writtenRevision == 0 || step.source == nil || step.isOptional })
	err := p.store.readLiveVersions(ctx, steps)
	if err != nil {
		return nil, err
	}
	var findings []Finding
	for _, step := range steps {
		switch live := step.live; {
		case live == nil || live.isTerminating() || live.CreateRevision > step.writtenRevision:
			findings = append(findings, Finding{Step: step, IsDeleted: true})
		case live.ModRevision > step.writtenRevision && step.adopters == nil && live.object != nil && step.source.object != nil && !step.isUnchangedSince(live, step.source):
			findings = append(findings, Finding{Step: step, Change: DescribeChange(step.source.object, live.object)})
		}
	}
	return findings, nil
}

// NeedsFinalization reports whether only the API server can safely delete the object that the step writes.
func (s *Step) NeedsFinalization() bool { return needsFinalization(s.Ref, s.source.getObject()) }
