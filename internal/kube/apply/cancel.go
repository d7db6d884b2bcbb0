package apply

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kinds"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// QuietPeriod is the time without a removal after which the controller of a suspended Namespace or CRD counts as
// stopped. It reads the object before each pass over the content, and does not record the end of a pass.
const QuietPeriod = 3 * time.Second

func (e *evaluation) evaluateCancellation(ctx context.Context, step *plan.Step) {
	e.EvaluateCancellation(ctx, step)
	for _, check := range []func(context.Context, *plan.Step){e.checkContainers, e.CheckEncryption} {
		if step.Action.IsWrite() {
			check(ctx, step)
		}
	}
}

// ListCancellations returns the steps that cancel a deletion.
func (p *Plan) ListCancellations() []*plan.Step {
	return slices.DeleteFunc(p.ListSteps(kube.Action.IsWrite),
		func(step *plan.Step) bool { return !step.CancelsDeletion })
}

// ListCanceledContainers returns those of ListCancellations that are a Namespace or CRD.
func (p *Plan) ListCanceledContainers() []*plan.Step {
	return slices.DeleteFunc(p.ListCancellations(), func(step *plan.Step) bool { return !step.Ref.HasContent() })
}

// ListSuspensionWrites returns the guarded writes that suspend the deletions of containers, which are among
// ListCanceledContainers, and give each Namespace phase. It executes none.
func (p *Plan) ListSuspensionWrites(
	ctx context.Context,
	containers []*plan.Step,
	phase corev1.NamespacePhase,
) (writes []*historypb.RestoreWrite, err error) {
	// The steps keep the live versions with which they were planned.
	containers = slices.Clone(containers)
	for index, step := range containers {
		containers[index] = new(*step)
	}
	if err := p.readLiveVersions(ctx, containers); err != nil {
		return nil, err
	}
	for _, step := range containers {
		if step.Live.GetUID() != step.SourceUID || !step.Live.IsTerminating() {
			continue // The next evaluation has its new state.
		}
		value, err := kube.SuspendDeletion(step.Ref, step.Live.Object, phase)
		if err == nil && bytes.Equal(value, step.Live.Object.Value) {
			continue
		} else if err == nil {
			value, err = p.store.EncryptValue(ctx, step.Key, value)
		}
		if err != nil {
			return nil, err
		}
		writes = append(writes, &historypb.RestoreWrite{
			Key: []byte(step.Key), ExpectedModRevision: step.Live.ModRevision,
			Action: &historypb.RestoreWrite_Value{Value: value},
		})
	}
	return writes, nil
}

func (p *Plan) writeSuspensions(ctx context.Context, containers []*plan.Step, phase corev1.NamespacePhase) error {
	for attempt := 1; ; attempt++ {
		writes, err := p.ListSuspensionWrites(ctx, containers, phase)
		if err == nil && len(writes) > 0 {
			_, err = p.store.Client.ApplyRestore(ctx, p.SourceRevision, writes)
		}
		if !errors.Is(err, client.ErrConflict) || attempt == maxAttempts {
			return err
		}
	}
}

// SuspendDeletions stops the controllers that delete the content of ListCanceledContainers, and returns when they have
// removed nothing for QuietPeriod. The API server still refuses new content, so no controller replaces what is absent.
// The caller then makes a new plan.
func (p *Plan) SuspendDeletions(ctx context.Context) error {
	if err := p.writeSuspensions(ctx, p.ListCanceledContainers(), corev1.NamespaceTerminating); err != nil {
		return err
	}
	return p.waitForQuietPeriod(ctx)
}

// admitContent makes the API servers accept new objects in the suspended Namespaces, before any controller needs one.
// Admission reads the phase from a cache, and controllers do not retry a creation that it refuses.
func (p *Plan) admitContent(ctx context.Context) error {
	namespaces := slices.DeleteFunc(p.ListCanceledContainers(), func(step *plan.Step) bool {
		return step.Ref.Path != kube.PathNamespaces ||
			step.Deleted.GetLastVersion().Object.Metadata.GetDeletionTimestamp() != nil
	})
	if len(namespaces) == 0 {
		return nil
	}
	if err := p.writeSuspensions(ctx, namespaces, kube.PhaseRestoring); err != nil {
		return err
	}
	return waitForDuration(ctx, kinds.InformerDelay)
}

func (p *Plan) waitForQuietPeriod(ctx context.Context) error {
	for startTime := time.Now(); ; {
		revision, err := p.store.ReadCurrentRevision(ctx)
		if err == nil {
			err = waitForDuration(ctx, QuietPeriod)
		}
		if err != nil {
			return err
		}
		key, err := p.findRemovedContent(ctx, revision+1)
		if err != nil || key == "" {
			return err
		}
		if time.Since(startTime) > barrierTimeout {
			return fmt.Errorf("objects such as %s are still being deleted after %s", key, barrierTimeout)
		}
	}
}

// findRemovedContent returns a key in ListCanceledContainers that was removed from minRevision on, or "". It ignores
// Pods, which their kubelets remove.
func (p *Plan) findRemovedContent(ctx context.Context, minRevision int64) (string, error) {
	for _, step := range p.ListCanceledContainers() {
		options := client.ListOptions{MinRevision: minRevision, DeletionsOnly: true}
		for version, err := range p.store.ListVersions(ctx, step.Ref.GetContent(), options) {
			if key := string(version.GetKey()); err != nil || kube.ParseKey(step.Ref.Prefix, key).Path != kube.PathPods {
				return key, err
			}
		}
	}
	return "", nil
}
