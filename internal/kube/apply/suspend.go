package apply

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	coordinationv1 "k8s.io/api/coordination/v1"
	corev1 "k8s.io/api/core/v1"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
)

const (
	// quietPeriod proves nothing. It only keeps admission closed, and the content unwritten, while a pass is visible.
	quietPeriod = 3 * time.Second
	// namespaceBarrierTimeout includes the 5 s by which the namespace controller delays each Namespace.
	namespaceBarrierTimeout = time.Minute
)

// containerEdit returns the next value of the terminating Namespace or CRD that is the live version of a step.
type containerEdit func(*plan.Step) ([]byte, error)

func newSuspension(phase corev1.NamespacePhase) containerEdit {
	return func(step *plan.Step) ([]byte, error) {
		return kube.SuspendDeletion(step.Ref, step.Live, phase, step.Deleted.Versions...)
	}
}

// ListSuspensionWrites returns the guarded writes that suspend the deletions of ListCanceledContainers. It executes
// none.
func (p *Plan) ListSuspensionWrites(ctx context.Context) ([]*historypb.RestoreWrite, error) {
	return p.listContainerWrites(ctx, p.ListCanceledContainers(), newSuspension(corev1.NamespaceTerminating))
}

// readTerminatingContainers returns copies of containers with their live versions, and omits those whose deletion has
// ended. The next evaluation reports these.
func (p *Plan) readTerminatingContainers(ctx context.Context, containers []*plan.Step) ([]*plan.Step, error) {
	containers = copySteps(containers)
	err := p.readLiveVersions(ctx, containers)
	return slices.DeleteFunc(containers, func(step *plan.Step) bool {
		return step.Live.GetUID() != step.SourceUID || !step.Live.IsTerminating()
	}), err
}

func (p *Plan) listContainerWrites(
	ctx context.Context,
	containers []*plan.Step,
	edit containerEdit,
) (writes []*historypb.RestoreWrite, err error) {
	if containers, err = p.readTerminatingContainers(ctx, containers); err != nil {
		return nil, err
	}
	for _, step := range containers {
		value, err := edit(step)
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

func (p *Plan) editContainers(ctx context.Context, containers []*plan.Step, edit containerEdit) error {
	for attempt := 1; ; attempt++ {
		writes, err := p.listContainerWrites(ctx, containers, edit)
		if err == nil && len(writes) > 0 {
			_, err = p.store.Client.ApplyRestore(ctx, p.SourceRevision, writes)
		}
		if !errors.Is(err, client.ErrConflict) || attempt == maxAttempts {
			return err
		}
	}
}

// SuspendDeletions stops the controllers that delete the content of ListCanceledContainers, and waits for the end of
// their passes. The API server then still refuses new content, so no controller replaces what is absent. The caller
// makes a new plan, and applies that.
func (p *Plan) SuspendDeletions(ctx context.Context) error {
	containers := p.ListCanceledContainers()
	if err := p.editContainers(ctx, containers, newSuspension(corev1.NamespaceTerminating)); err != nil {
		return err
	}
	for _, step := range filterByPath(containers, kube.PathCRDs) {
		definition := kube.ConvertEntry[kube.Definition](step.Live)
		if definition.Spec.Conversion.Strategy == kube.ConversionWebhook && len(definition.Status.StoredVersions) > 1 &&
			!p.WaivesProof {
			return fmt.Errorf("the conversion webhook of %s can delay a deletion that an API server has begun; "+
				"restart every API server, then repeat the command with --allow-unchecked", step.Ref)
		}
	}
	if err := p.waitForQuietPeriod(ctx); err != nil {
		return err
	}
	namespaces := filterByPath(containers, kube.PathNamespaces)
	if err := p.waitForNamespaceController(ctx, namespaces); err != nil || p.WaivesProof {
		return err
	}
	return p.checkControllerLeader(ctx, namespaces)
}

// checkControllerLeader fails if another kube-controller-manager than the present leader has led since the deletion of
// one of namespaces began. The barrier proves nothing about that one, which may only be paused.
func (p *Plan) checkControllerLeader(ctx context.Context, namespaces []*plan.Step) error {
	for _, step := range namespaces {
		key := getControllerLeaseKey(step.Ref.Prefix)
		var transitionCounts [2]int32
		positions := []scan.Position{{Key: key, Revision: step.Deleted.DeletionRevision}, {Key: key}}
		err := p.store.ReadPositions(ctx, positions,
			func(ctx context.Context, index int, keyValue *mvccpb.KeyValue, err error) error {
				lease := kube.ConvertEntry[coordinationv1.Lease](p.store.NewEntry(ctx, keyValue))
				transitionCounts[index] = *cmp.Or(lease.Spec.LeaseTransitions, new(int32))
				if errors.Is(err, rpctypes.ErrCompacted) {
					return nil // Only a Lease that has never changed its holder passes then.
				}
				return err
			})
		if err != nil {
			return err
		}
		if transitionCounts[0] != transitionCounts[1] {
			return fmt.Errorf("kube-controller-manager has changed its leader since the deletion of %s began, and a former "+
				"one that is only paused would continue it; make sure that each has exited, then repeat the command with --allow-unchecked",
				step.Ref)
		}
	}
	return nil
}

func filterByPath(steps []*plan.Step, path string) []*plan.Step {
	return slices.DeleteFunc(slices.Clone(steps), func(step *plan.Step) bool { return step.Ref.Path != path })
}

func (p *Plan) waitForQuietPeriod(ctx context.Context) error {
	for startTime := time.Now(); ; {
		revision, err := p.store.ReadCurrentRevision(ctx)
		if err == nil {
			err = waitForDuration(ctx, quietPeriod)
		}
		if err != nil {
			return err
		}
		deletions, err := p.listContentDeletions(ctx, revision+1)
		if err != nil || len(deletions) == 0 {
			return err
		}
		if time.Since(startTime) > barrierTimeout {
			return fmt.Errorf("objects such as %s are still being deleted after %s", deletions[0].ref, barrierTimeout)
		}
	}
}

// waitForNamespaceController returns when no pass over the content of namespaces is in flight, and leaves them
// suspended. An expired Lease is no such evidence: a paused kube-controller-manager continues its pass.
func (p *Plan) waitForNamespaceController(ctx context.Context, namespaces []*plan.Step) (err error) {
	defer func() {
		suspension := newSuspension(corev1.NamespaceTerminating)
		suspendCtx, cancel := p.store.Client.LimitContext(context.WithoutCancel(ctx))
		defer cancel()
		err = errors.Join(err, p.editContainers(suspendCtx, namespaces, suspension))
	}()
	err = p.editContainers(ctx, namespaces,
		func(step *plan.Step) ([]byte, error) { return kube.SetNamespaceBarrier(step.Live) })
	for startTime := time.Now(); err == nil; err = waitForDuration(ctx, barrierPollInterval) {
		pending, err := p.readTerminatingContainers(ctx, namespaces)
		pending = slices.DeleteFunc(pending, func(step *plan.Step) bool { return kube.HasPassedBarrier(step.Live) })
		isExpired := time.Since(startTime) > namespaceBarrierTimeout
		if err != nil || len(pending) == 0 || isExpired && p.WaivesProof {
			return err
		} else if isExpired {
			return fmt.Errorf("the namespace controller has not processed %s within %s, so it may still be deleting its "+
				"content; repeat the command or, once kube-controller-manager has been restarted or stopped, "+
				"repeat it with --allow-unchecked", pending[0].Ref, namespaceBarrierTimeout)
		}
	}
	return err
}
