package apply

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
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kinds"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
)

const (
	// maxBatchRequestBytes keeps the time between a batch's evaluation and its write short.
	maxBatchRequestBytes = 1 << 20
	// maxTreeRequestBytes is half of the changed bytes that the server accepts in one restore.
	maxTreeRequestBytes = 4 << 20
	writeOverheadBytes  = 24
	// reservedGuardCount leaves room in a batch for range guards and quotas, which are not among the guards of planned
	// steps.
	reservedGuardCount = 1000
	// After a failed guard, the steps are evaluated and sent again. From splitAttempt on, ApplyInBatches also halves
	// the batch each time, so that frequent status updates of many objects cannot defeat it indefinitely.
	splitAttempt = 3
	maxAttempts  = 30
)

// ErrNeedsBatches reports that Apply wrote nothing, because the plan is too large for one restore or its objects are
// updated too frequently.
var ErrNeedsBatches = errors.New("the plan cannot be applied atomically, so nothing was changed")

// ErrOpenChoice reports that Apply wrote nothing, because the plan has a step with kube.ActionChoice.
var ErrOpenChoice = errors.New("the plan has an open choice, so nothing was changed")

// Progress describes the writes of a plan after one of its batches.
type Progress struct {
	WrittenCount, TotalCount int
	// Response is that of the batch.
	Response *historypb.RestoreResponse
	// IsAttachment is true if the batch has only added owner references to objects of earlier ones.
	IsAttachment bool
}

func (p *Progress) addBatch(batch []*plan.Step, response *historypb.RestoreResponse) {
	p.Response = response
	for _, step := range batch {
		if step.IsDropped {
			p.TotalCount--
		} else {
			p.WrittenCount++
		}
	}
}

// Apply makes all of the plan's writes or none, each in its own revision, and then calls reportProgress. It fails with
// client.ErrConflict if an object has changed, in more than what controllers maintain, since it was planned. A
// workload with NeedsDelay, and what follows it, is written separately. So is each step with an UndeleteGuard.
// ListCanceledContainers must be suspended, and are written last, if their content has survived.
func (p *Plan) Apply(ctx context.Context, reportProgress func(Progress)) error {
	return p.applySteps(ctx, true, reportProgress)
}

// ApplyInBatches is Apply in several atomic batches, and calls reportProgress after each. After any error, a new plan
// for the same request covers exactly the remaining writes.
func (p *Plan) ApplyInBatches(ctx context.Context, reportProgress func(Progress)) error {
	return p.applySteps(ctx, false, reportProgress)
}

// ListWrites returns the writes and guards of the whole plan with their final values, and executes none.
func (p *Plan) ListWrites(ctx context.Context) ([]*historypb.RestoreWrite, error) {
	p.sendsSources = true
	return p.prepareWrites(ctx, p.ListSteps(kube.Action.IsWrite))
}

func (p *Plan) applySteps(ctx context.Context, isAtomic bool, reportProgress func(Progress)) error {
	if slices.ContainsFunc(p.Steps, func(step *plan.Step) bool { return step.Action == kube.ActionChoice }) {
		return ErrOpenChoice
	}
	if err := p.admitContent(ctx); err != nil {
		return err
	}
	if !isAtomic {
		plan.GroupByTree(p.Steps, func(writes []*plan.Step) bool {
			return p.countFittingSteps(writes, maxTreeRequestBytes) < len(writes)
		})
	}
	var steps, undeletes []*plan.Step
	p.suspendedContainers = p.ListCanceledContainers()
	for _, step := range p.ListSteps(kube.Action.IsWrite) {
		if step.UndeleteGuard != 0 {
			undeletes = append(undeletes, step)
		} else if !step.CancelsDeletion || !step.Ref.HasContent() {
			steps = append(steps, step)
		}
	}
	delayIndex := slices.IndexFunc(steps, func(step *plan.Step) bool { return step.IsDelayed })
	progress := Progress{TotalCount: len(steps) + len(undeletes) + len(p.suspendedContainers)}
	for writtenCount := 0; writtenCount < len(steps); {
		batch := steps[writtenCount:]
		if writtenCount < delayIndex {
			batch = steps[writtenCount:delayIndex]
		} else if writtenCount == delayIndex {
			if err := p.waitForDefinitions(ctx, batch); err != nil {
				return err
			}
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
			batch = cutBatch(batch, p.countFittingSteps(batch, maxBatchRequestBytes))
		}
		batchLength, response, err := p.applyBatch(ctx, batch, isAtomic)
		if errors.Is(err, rpctypes.ErrCompacted) && !p.sendsSources {
			p.sendsSources = true
			continue
		} else if err != nil {
			return err
		}
		writtenCount += batchLength
		progress.addBatch(batch[:batchLength], response)
		reportProgress(progress)
	}
	for _, step := range undeletes {
		response, err := p.applyUndelete(ctx, step)
		if err != nil {
			return err
		}
		progress.addBatch([]*plan.Step{step}, response)
		reportProgress(progress)
	}
	err := p.attachDependents(ctx, steps, func(response *historypb.RestoreResponse) {
		reportProgress(Progress{progress.WrittenCount, progress.TotalCount, response, true})
	})
	if err != nil || len(p.suspendedContainers) == 0 {
		return err
	}
	if err := p.verifySuspendedContent(ctx); err != nil {
		return err
	}
	for len(p.suspendedContainers) > 0 {
		batchLength, response, err := p.applyBatch(ctx, p.suspendedContainers, false)
		if err != nil {
			return err
		}
		progress.addBatch(p.suspendedContainers[:batchLength], response)
		p.suspendedContainers = p.suspendedContainers[batchLength:]
		reportProgress(progress)
	}
	return nil
}

// countFittingSteps returns the length of the longest prefix of steps that fits one restore of maxRequestBytes.
func (p *Plan) countFittingSteps(steps []*plan.Step, maxRequestBytes int) int {
	var requestBytes, valueBytes int
	isCounted := map[string]bool{}
	for index, step := range steps {
		for _, key := range append(slices.Collect(maps.Keys(step.Guards)), step.Key) {
			if !isCounted[key] {
				isCounted[key] = true
				requestBytes += len(key) + writeOverheadBytes
			}
		}
		requestBytes += len(step.Value)
		if step.Source != nil {
			valueBytes += len(step.Source.Value)
			if (p.sendsSources || p.store.Transformers != nil) && step.Value == nil {
				requestBytes += len(step.Source.Value)
			}
		}
		if requestBytes > maxRequestBytes || valueBytes > historypb.MaxRestoreBytes/2 ||
			len(isCounted) > historypb.MaxRestoreKeys-reservedGuardCount {
			return index
		}
	}
	return len(steps)
}

// cutBatch returns a prefix of steps with at least length and at least one step, which splits no tree.
func cutBatch(steps []*plan.Step, length int) []*plan.Step {
	length = max(length, 1)
	for length < len(steps) && steps[length].Tree == steps[length-1].Tree {
		length++
	}
	return steps[:length]
}

// applyBatch writes batch, or a prefix of it unless isAtomic, with one restore. It returns the number of written steps.
func (p *Plan) applyBatch(
	ctx context.Context,
	batch []*plan.Step,
	isAtomic bool,
) (int, *historypb.RestoreResponse, error) {
	for attempt := 1; ; attempt++ {
		writes, err := p.prepareWrites(ctx, batch)
		if err != nil {
			return 0, nil, err
		}
		response, err := p.store.Client.ApplyRestore(ctx, p.SourceRevision, writes)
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
			return 0, nil, fmt.Errorf(
				"%w; a pruned object may have adopted that encrypted one, and each of %d attempts met a concurrent update: "+
					"wait until the updates have ended, use kubectl delete, or give --allow-unchecked",
				err,
				attempt,
			)
		case isAtomic && len(batch) > 1 && isConflict:
			return 0, nil, fmt.Errorf("%w: controllers updated one of its objects during each of %d attempts",
				ErrNeedsBatches, attempt)
		case isAtomic && len(batch) > 1 && status.Code(err) == codes.InvalidArgument:
			return 0, nil, fmt.Errorf("%w: %w", ErrNeedsBatches, err)
		default:
			return 0, nil, err
		}
	}
}

// recordWrites drops the steps that the server has skipped, because their leases ended after their last evaluation.
func recordWrites(batch []*plan.Step, response *historypb.RestoreResponse) {
	isSkipped := map[string]bool{}
	for _, change := range response.GetChanges() {
		isSkipped[string(change.Key)] = change.LeaseExpired
	}
	for _, step := range batch {
		if isSkipped[step.Key] {
			step.IsDropped = true
		} else {
			step.WrittenRevision = response.GetRevision()
		}
	}
}

func copySteps(steps []*plan.Step) []*plan.Step {
	copies := make([]*plan.Step, len(steps))
	for index, step := range steps {
		copies[index] = new(*step)
	}
	return copies
}

// prepareWrites evaluates the steps again, because the operator may have read the plan for minutes while controllers
// updated statuses. The outcome must be the one that the operator confirmed.
func (p *Plan) prepareWrites(ctx context.Context, batch []*plan.Step) ([]*historypb.RestoreWrite, error) {
	// The content of a suspended container is evaluated as if that were written too.
	current, containers := copySteps(batch), copySteps(p.suspendedContainers)
	evaluated := slices.Concat(current, containers)
	if len(containers) > 0 && batch[0] == p.suspendedContainers[0] {
		evaluated = containers
		current = containers[:len(batch)]
	}
	if err := p.evaluateSteps(ctx, evaluated); err != nil {
		return nil, err
	}
	if err := checkSuspensions(containers); err != nil {
		return nil, err
	}
	if err := p.reserveQuotas(ctx, current); err != nil {
		return nil, err
	}
	var writes []*historypb.RestoreWrite
	guards, e := map[string]int64{}, p.newEvaluation()
	for _, key := range p.AbsentKeys {
		if guards[key] = 0; e.GetLive(ctx, key) != nil {
			return nil, fmt.Errorf("%w: %s was created after the plan was made", client.ErrConflict, key)
		}
	}
	if e.Err != nil {
		return nil, e.Err
	}
	hasWritten := slices.ContainsFunc(p.Steps, func(step *plan.Step) bool { return step.WrittenRevision != 0 })
	for index, step := range current {
		planned := batch[index]
		// An earlier batch gives the garbage collector the time, or the reason, to delete an object before its prune.
		isCollected := hasWritten && planned.Action == kube.ActionDelete && step.Live == nil
		if planned.IsDropped = step.IsOptional && step.Action == kube.ActionUnchanged ||
			isCollected; planned.IsDropped {
			continue
		}
		ignoresUpdates := step.Adopters != nil || step.SelectorService != nil ||
			planned.HasLiveSelector && step.HasLiveSelector
		if !ignoresUpdates &&
			(!kinds.IsUnchangedSince(planned, step.Live, planned.Live) || !kinds.IsUnchangedSince(step, step.Live, planned.Live)) {
			return nil, fmt.Errorf("%w: %s was modified after the plan was made", client.ErrConflict, step.Key)
		}
		if step.Adopters != nil && step.Action == kube.ActionUnchanged {
			return nil, fmt.Errorf("%w: the garbage collector has processed %s since the plan was made",
				client.ErrConflict, step.Key)
		}
		if step.Action != planned.Action {
			return nil, fmt.Errorf("%w: %s: %s", client.ErrConflict, step.Key, strings.Join(step.Details, "; "))
		}
		// The next attempt then decodes and merges only the objects that change again.
		planned.Live, planned.Merged, planned.MergeErr = step.Live, step.Merged, step.MergeErr
		maps.Copy(guards, step.Guards)
		write, err := p.buildWrite(ctx, step)
		if err != nil {
			return nil, err
		}
		writes = append(writes, write)
	}
	for _, step := range current {
		if step.Action != kube.ActionUnchanged || p.reservations[step.Key] == nil {
			delete(guards, step.Key)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(guards)) {
		write := &historypb.RestoreWrite{Key: []byte(key), ExpectedModRevision: guards[key]}
		value, isReservation := p.reservations[key]
		if value != nil {
			encrypted, err := p.store.EncryptValue(ctx, key, value)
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

func (p *Plan) buildWrite(ctx context.Context, step *plan.Step) (write *historypb.RestoreWrite, err error) {
	write = &historypb.RestoreWrite{Key: []byte(step.Key), ExpectedModRevision: step.Live.GetModRevision()}
	if step.Action == kube.ActionDelete {
		write.Action = &historypb.RestoreWrite_Delete{Delete: true}
		return write, nil
	}
	if step.Source.Lease != 0 {
		return newLeasedWrite(step), nil
	}
	value := step.Source.Value
	if step.Value != nil {
		value, err = p.store.EncryptValue(ctx, step.Key, step.Value)
	} else if step.Source.Object != nil {
		value, err = p.store.EncryptValue(ctx, step.Key, step.Source.Object.Value)
	}
	write.Action = &historypb.RestoreWrite_Value{Value: value}
	// A copy does not count toward the size limit of the request.
	if step.Value == nil && !p.sendsSources &&
		scan.IdentifyProvider(value) == scan.IdentifyProvider(step.Source.Value) &&
		(step.Source.Object == nil || p.store.HasWriteKey(ctx, step.Source.KeyValue)) {
		write.Action = &historypb.RestoreWrite_CopyRevision{CopyRevision: step.ReadRevision}
	}
	return write, err
}
