package apply

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	appsv1 "k8s.io/api/apps/v1"
	coordinationv1 "k8s.io/api/coordination/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/uuid"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kinds"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

const (
	barrierPollInterval = 100 * time.Millisecond
	barrierTimeout      = 5 * time.Minute
	// serverRenewalTimeout is twice the interval at which an API server renews its Lease.
	serverRenewalTimeout = 20 * time.Second
)

var errBarrierTimeout = errors.New("the garbage collector has not deleted")

// getServerLeasePrefix returns the common prefix of the keys of the API servers' Leases.
func getServerLeasePrefix(prefix string) string {
	return kube.Ref{Prefix: prefix, Path: kube.PathLeases, Namespace: metav1.NamespaceSystem, Name: "apiserver-"}.GetKey()
}

func getControllerLeaseKey(prefix string) string {
	return kube.Ref{
		Prefix: prefix, Path: kube.PathLeases, Namespace: metav1.NamespaceSystem, Name: "kube-controller-manager",
	}.GetKey()
}

// waitForDefinitions returns when an API server has seen each AwaitedDefinition of steps, or when none renews its
// Lease: one that starts reads the CRDs before it answers for them. The InformerDelay that follows covers the other API
// servers.
func (p *Plan) waitForDefinitions(ctx context.Context, steps []*plan.Step) error {
	isSeen, startTime := map[*plan.Step]bool{nil: true}, time.Now()
	leaseRevision, renewalTime := int64(0), startTime
	for _, step := range steps {
		for definition := step.AwaitedDefinition; !isSeen[definition]; {
			found, err := p.store.ReadKeys(ctx, clientv3.OpGet(definition.Key),
				clientv3.OpGet(getServerLeasePrefix(definition.Ref.Prefix), clientv3.WithLastRev()...))
			if err != nil {
				return err
			}
			if found[1].GetModRevision() != leaseRevision {
				leaseRevision, renewalTime = found[1].GetModRevision(), time.Now()
			}
			isStopped := found[1] == nil || time.Since(renewalTime) > serverRenewalTimeout
			if isStopped || !kinds.AwaitsNameCheck(p.store.NewEntry(ctx, found[0])) {
				isSeen[definition] = true
			} else if time.Since(startTime) > barrierTimeout {
				return fmt.Errorf(
					"no API server has seen %s within %s; repeat the command when kubectl can list its objects",
					definition.Ref, barrierTimeout)
			} else if err := waitForDuration(ctx, barrierPollInterval); err != nil {
				return err
			}
		}
	}
	return nil
}

// waitForRolloutRecords returns when the controllers of the delayed workloads among steps have seen their rollout
// records.
func (p *Plan) waitForRolloutRecords(ctx context.Context, steps []*plan.Step) error {
	err := waitForDuration(ctx, kinds.InformerDelay)
	isSynchronized := map[string]bool{}
	for _, step := range steps {
		if err != nil || !step.NeedsDelay() {
			continue
		}
		barrier := kube.Ref{
			Prefix:    step.Ref.Prefix,
			Path:      kinds.GetRolloutRecordPath(step),
			Namespace: step.Ref.Namespace,
		}
		if !isSynchronized[barrier.GetResourcePrefix()] {
			isSynchronized[barrier.GetResourcePrefix()] = true
			if _, err = p.waitForInformer(ctx, barrier, 0); errors.Is(err, errBarrierTimeout) {
				err = fmt.Errorf("%w, so the cache of kube-controller-manager may lack the restored %s; "+
					"repeat the command when it has caught up, or while it is stopped", err, barrier.Path)
			}
		}
	}
	return err
}

// waitForInformer creates barrier with an absent owner, and waits for its deletion. The garbage collector shares its
// informers with the workloads' controllers, so they have then seen all earlier writes of that resource. A controller
// manager that does not renew its Lease fills its caches before it acts again, so the wait also ends when that Lease
// expires. Without a Lease, it ends after leaseDuration.
func (p *Plan) waitForInformer(
	ctx context.Context,
	barrier kube.Ref,
	leaseDuration time.Duration,
) (isProcessed bool, err error) {
	barrier.Name = "revctl-barrier-" + strings.ToLower(rand.Text())
	leaseKey := getControllerLeaseKey(barrier.Prefix)
	found, err := p.store.ReadKeys(ctx, clientv3.OpGet(leaseKey))
	if err != nil {
		return false, err
	}
	lease := kube.ConvertEntry[coordinationv1.Lease](p.store.NewEntry(ctx, found[0])).Spec
	if lease.LeaseDurationSeconds != nil {
		leaseDuration = time.Duration(*lease.LeaseDurationSeconds) * time.Second
	} else if leaseDuration == 0 {
		return false, nil
	}
	if err := p.createBarrier(ctx, barrier); err != nil {
		return false, fmt.Errorf("create %s: %w", barrier, err)
	}
	defer func() {
		deleteCtx, cancel := p.store.Client.LimitContext(context.WithoutCancel(ctx))
		defer cancel()
		_, deleteErr := p.store.Client.Delete(deleteCtx, barrier.GetKey())
		err = errors.Join(err, deleteErr)
	}()
	leaseRevision, startTime, renewalTime := found[0].GetModRevision(), time.Now(), time.Now()
	for time.Since(startTime) < barrierTimeout {
		readTime := time.Now()
		found, err = p.store.ReadKeys(ctx, clientv3.OpGet(leaseKey), clientv3.OpGet(barrier.GetKey()))
		if err != nil || found[1] == nil {
			return err == nil, err
		}
		// The ReplicaSet controller shares the informer too, and does not wait behind the garbage collector's backlog.
		if barrier.Path == kube.PathReplicaSets &&
			kube.ConvertEntry[appsv1.ReplicaSet](p.store.NewEntry(ctx, found[1])).Status.ObservedGeneration > 0 {
			return true, nil
		}
		if found[0].GetModRevision() != leaseRevision {
			leaseRevision, renewalTime = found[0].GetModRevision(), time.Now()
		} else if readTime.Sub(renewalTime) > leaseDuration {
			return false, nil
		}
		if err := waitForDuration(ctx, barrierPollInterval); err != nil {
			return false, err
		}
	}
	return false, fmt.Errorf("%w %s within %s", errBarrierTimeout, barrier, barrierTimeout)
}

// createBarrier writes a ControllerRevision, a Lease, or a ReplicaSet without replicas, as JSON, which every API server
// can decode.
func (p *Plan) createBarrier(ctx context.Context, barrier kube.Ref) error {
	labels := map[string]string{"revctl-barrier": string(uuid.NewUUID())}
	resource := kube.FindResourceByPath(barrier.Path)
	object := map[string]any{
		"apiVersion": resource.Group + "/v1", "kind": resource.Kind,
		"metadata": metav1.ObjectMeta{
			Namespace:         barrier.Namespace,
			Name:              barrier.Name,
			UID:               uuid.NewUUID(),
			CreationTimestamp: metav1.Now(),
			Generation:        1,
			// No workload adopts an object that has a controller.
			OwnerReferences: []metav1.OwnerReference{
				{APIVersion: "v1", Kind: "ConfigMap", Name: barrier.Name, UID: uuid.NewUUID(), Controller: new(true)},
			},
		},
	}
	if barrier.Path == kube.PathReplicaSets {
		object["spec"] = appsv1.ReplicaSetSpec{
			Replicas: new(int32(0)),
			Selector: &metav1.LabelSelector{MatchLabels: labels},
		}
	}
	plaintext, err := json.Marshal(object)
	if err != nil {
		return err
	}
	e, step := p.newEvaluation(), &plan.Step{Key: barrier.GetKey(), Ref: barrier, Action: kube.ActionCreate}
	step.Source = p.store.NewEntry(ctx, &mvccpb.KeyValue{Key: []byte(step.Key), Value: plaintext})
	if e.CheckEncryption(ctx, step); e.Err != nil {
		return e.Err
	}
	if step.Action != kube.ActionCreate {
		return errors.New(step.Details[0])
	}
	value, err := p.store.EncryptValue(ctx, step.Key, plaintext)
	if err == nil {
		// ReadNewestPut would take an ordinary put for a write of the API server.
		_, err = p.store.Client.ApplyRestore(ctx, p.SourceRevision,
			[]*historypb.RestoreWrite{{Key: []byte(step.Key), Action: &historypb.RestoreWrite_Value{Value: value}}})
	}
	return err
}

func waitForDuration(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}
