package apply

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// attachDependents gives the detached ones among steps the planned owner references that they lack. An object that is
// written in an earlier batch than its owner has no reference to it, because the garbage collector would delete it.
func (p *Plan) attachDependents(
	ctx context.Context,
	steps []*plan.Step,
	reportBatch func(*historypb.RestoreResponse),
) error {
	steps = slices.DeleteFunc(slices.Clone(steps), func(step *plan.Step) bool {
		return !step.IsDetached || step.Action != kube.ActionCreate || step.Source.Object == nil
	})
	for attempt := 1; len(steps) > 0; attempt++ {
		batch := steps[:max(p.countFittingSteps(steps, maxBatchRequestBytes)>>(attempt-1), 1)]
		writes, err := p.prepareAttachments(ctx, batch)
		if err == nil && len(writes) > 0 {
			var response *historypb.RestoreResponse
			if response, err = p.store.Client.ApplyRestore(ctx, p.SourceRevision, writes); err == nil {
				reportBatch(response)
			}
		}
		if err == nil {
			steps, attempt = steps[len(batch):], 0
		} else if !errors.Is(err, client.ErrConflict) || attempt == maxAttempts {
			return fmt.Errorf("add the owner references of %s and %d more objects: %w", steps[0].Ref, len(steps)-1, err)
		}
	}
	return nil
}

func (p *Plan) prepareAttachments(
	ctx context.Context,
	batch []*plan.Step,
) (writes []*historypb.RestoreWrite, err error) {
	if err := p.readLiveVersions(ctx, batch); err != nil {
		return nil, err
	}
	for _, step := range batch {
		live, planned := step.Live, step.Source.Object
		if live.GetObject() == nil || live.IsTerminating() || live.CreateRevision > step.WrittenRevision {
			continue
		}
		if step.Value != nil {
			if planned, err = kube.Decode(step.Key, step.Value); err != nil {
				return nil, err
			}
		}
		missing := kube.ListMissingOwners(planned.Metadata.GetOwnerReferences(), live)
		if len(missing) == 0 {
			continue
		}
		attached := kube.OpenDocument(live.Object)
		attached.AddOwners(missing)
		value, err := attached.EncodeObject()
		if err == nil {
			value, err = p.store.EncryptValue(ctx, step.Key, value)
		}
		if err != nil {
			return nil, err
		}
		writes = append(writes, &historypb.RestoreWrite{
			Key:                 []byte(step.Key),
			ExpectedModRevision: live.ModRevision,
			Action:              &historypb.RestoreWrite_Value{Value: value},
		})
	}
	return writes, nil
}
