package kinds

import (
	"context"
	"encoding/json"
	"slices"

	corev1 "k8s.io/api/core/v1"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// ResourceChecks stand in for the API server's validation, where its absence does lasting harm.
var ResourceChecks = map[string]func(*Evaluation, context.Context, *plan.Step){
	kube.PathAPIServices:        (*Evaluation).checkBackends,
	kube.PathCRDs:               (*Evaluation).checkDefinitionVersions,
	kube.PathClaims:             (*Evaluation).checkVolume,
	kube.PathEndpoints:          (*Evaluation).checkSelector,
	kube.PathMutatingWebhooks:   (*Evaluation).checkBackends,
	kube.PathNodes:              (*Evaluation).checkTaints,
	kube.PathStatefulSets:       (*Evaluation).checkScaledClaims,
	kube.PathValidatingWebhooks: (*Evaluation).checkBackends,
	kube.PathVolumes:            (*Evaluation).checkReclaimPolicy,
	"devicetaintrules":          (*Evaluation).checkTaints,
}

// CheckResource applies the checks that are particular to the resource of step.
func (e *Evaluation) CheckResource(ctx context.Context, step *plan.Step) {
	source, live := step.Source.Object, step.Live.GetObject()
	reason, check := findIrreversibleChange(step.Ref.Path, step.Source, step.Live), ResourceChecks[step.Ref.Path]
	if step.Live == nil && slices.Contains(persistentResources, step.Ref.Path) {
		reason = findIrreversibleChange(step.Ref.Path, step.Source, step.Latest)
		if reason != "" {
			reason += "; restore a later revision, or undelete it without --from-backup"
		}
	}
	switch {
	case step.Ref.Path == kube.PathPods && source != nil && live != nil && source.Metadata.GetUID() != live.Metadata.GetUID():
		step.SetAction(kube.ActionSkip, "a restore has already recreated it as a new Pod")
	case e.skipClaimWithoutVolume(ctx, step):
	case reason != "":
		step.SetAction(kube.ActionConflict, "%s", reason)
	case step.Live == nil && step.IsLatestExpired() && step.Ref.Path == kube.PathVolumes && !e.request.AllowUnchecked &&
		kube.ConvertEntry[corev1.PersistentVolume](step.GetLatest()).Spec.ClaimRef == nil:
		step.RefuseUnchecked("it may have been bound after the backup was saved, and any claim could now get its data")
	case check != nil:
		check(e, ctx, step)
	}
}

func (e *Evaluation) checkSelector(ctx context.Context, step *plan.Step) {
	serviceRef := step.Ref
	serviceRef.Path = kube.PathServices
	if len(kube.ConvertEntry[corev1.Service](e.GetResult(ctx, serviceRef.GetKey())).Spec.Selector) > 0 {
		step.SetAction(kube.ActionSkip, kube.ReasonSelector)
	}
}

type serviceReference struct {
	Namespace string `json:"namespace"`
	Name      string `json:"name"`
}

type clientConfig struct {
	Service serviceReference `json:"service"`
}

// listBackends returns the Services without which an APIService, a CRD or a webhook configuration fails API requests.
func listBackends(version *kube.Entry) []serviceReference {
	object := kube.ConvertEntry[struct {
		Spec struct {
			Service    serviceReference `json:"service"`
			Conversion struct {
				Webhook struct {
					ClientConfig clientConfig `json:"clientConfig"`
				} `json:"webhook"`
				// WebhookClientConfig is that of v1beta1, in which CRDs are stored.
				WebhookClientConfig clientConfig `json:"webhookClientConfig"`
			} `json:"conversion"`
		} `json:"spec"`
		Webhooks []struct {
			FailurePolicy string       `json:"failurePolicy"`
			ClientConfig  clientConfig `json:"clientConfig"`
		} `json:"webhooks"`
	}](version)
	conversion := object.Spec.Conversion
	backends := []serviceReference{
		object.Spec.Service,
		conversion.Webhook.ClientConfig.Service,
		conversion.WebhookClientConfig.Service,
	}
	for _, webhook := range object.Webhooks {
		if webhook.FailurePolicy != "Ignore" {
			backends = append(backends, webhook.ClientConfig.Service)
		}
	}
	return slices.DeleteFunc(backends, func(backend serviceReference) bool { return backend.Name == "" })
}

// checkBackends refuses to make the API server depend on an absent Service. A webhook would block writes, and an
// APIService would block discovery, and with it the deletion of every Namespace.
func (e *Evaluation) checkBackends(ctx context.Context, step *plan.Step) {
	liveBackends := listBackends(step.Live)
	for _, backend := range listBackends(step.Source) {
		service := kube.Ref{
			Prefix:    step.Ref.Prefix,
			Path:      kube.PathServices,
			Namespace: backend.Namespace,
			Name:      backend.Name,
		}
		// A CRD is written before all Services.
		isPlanned := step.Ref.Path == kube.PathCRDs && e.PlannedServices[service.GetKey()]
		if !slices.Contains(liveBackends, backend) && !isPlanned && e.GetResult(ctx, service.GetKey()) == nil {
			step.SetAction(kube.ActionConflict,
				"API requests would fail without %s in namespace %s; restore that first", service, service.Namespace)
		}
	}
}

// evictingTaint holds what determines the Pods that a NoExecute taint evicts. deviceSelector is JSON.
type evictingTaint struct{ key, value, deviceSelector string }

// listEvictingTaints returns the NoExecute taints of a Node or DeviceTaintRule.
func listEvictingTaints(version *kube.Entry) (taints []evictingTaint) {
	spec := kube.ConvertEntry[struct {
		Spec struct {
			DeviceSelector json.RawMessage `json:"deviceSelector"`
			Taint          corev1.Taint    `json:"taint"`
			Taints         []corev1.Taint  `json:"taints"`
		} `json:"spec"`
	}](version).Spec
	for _, taint := range append(spec.Taints, spec.Taint) {
		if taint.Effect == corev1.TaintEffectNoExecute {
			taints = append(taints, evictingTaint{taint.Key, taint.Value, string(spec.DeviceSelector)})
		}
	}
	return taints
}

// checkTaints refuses to repeat an eviction. The Pods of a deleted Node stay bound to it for a while, and were
// scheduled under the taints of its last version.
func (*Evaluation) checkTaints(_ context.Context, step *plan.Step) {
	current := step.Live
	if step.Ref.Path == kube.PathNodes && current == nil {
		current = step.GetLatest()
	}
	currentTaints := listEvictingTaints(current)
	for _, taint := range listEvictingTaints(step.Source) {
		if !slices.Contains(currentTaints, taint) {
			step.SetAction(kube.ActionConflict,
				"the old NoExecute taint %s=%s would evict running Pods; set it through the API", taint.key,
				taint.value)
		}
	}
}

// checkVolume refuses a claim whose volume was given to another one. An absent volume is no conflict, because a volume
// with the reclaim policy Delete can only be restored after its claim.
func (e *Evaluation) checkVolume(ctx context.Context, step *plan.Step) {
	claim := kube.ConvertEntry[corev1.PersistentVolumeClaim](step.Source)
	if claim.Spec.VolumeName == "" || e.request.ThroughAPI {
		return
	}
	volumeRef := kube.Ref{Prefix: step.Ref.Prefix, Path: kube.PathVolumes, Name: claim.Spec.VolumeName}
	volume := e.GetResult(ctx, volumeRef.GetKey())
	step.Guards[volumeRef.GetKey()] = e.GetLive(ctx, volumeRef.GetKey()).GetModRevision()
	user := kube.ConvertEntry[corev1.PersistentVolume](volume).Spec.ClaimRef
	if volume == nil {
		step.AddDetail("%s no longer exists, so the claim will be Lost", volumeRef)
	} else if user != nil && (user.Namespace != claim.Namespace || user.Name != claim.Name || user.UID != "" && !kube.IsSameObject(user.UID, claim.UID)) &&
		kube.ConvertEntry[corev1.PersistentVolumeClaim](step.Live).Spec.VolumeName == "" {
		step.SetAction(kube.ActionConflict, "%s now belongs to the claim %s/%s", volumeRef, user.Namespace, user.Name)
	} else if step.Live == nil && volume.IsTerminating() {
		step.AddDetail("%s is being deleted, so the claim will be Lost", volumeRef)
	} else if step.Live == nil && step.RequiresVolume && isBeingReclaimed(volume) {
		step.SetAction(
			kube.ActionConflict,
			"%s is Released, and its provisioner may be deleting its data; set its reclaim policy to Retain "+
				"and check that the data still exists, or repeat the command when the volume is gone",
			volumeRef,
		)
	}
}

// isBeingReclaimed reports whether a provisioner acts on the volume. It deletes the storage before the object.
func isBeingReclaimed(version *kube.Entry) bool {
	volume := kube.ConvertEntry[corev1.PersistentVolume](version)
	return volume.Status.Phase == corev1.VolumeReleased &&
		volume.Spec.PersistentVolumeReclaimPolicy == corev1.PersistentVolumeReclaimDelete
}

// checkReclaimPolicy refuses a volume that would be destroyed, because its claim is gone or its old phase is Released.
func (e *Evaluation) checkReclaimPolicy(ctx context.Context, step *plan.Step) {
	volume := kube.ConvertEntry[corev1.PersistentVolume](step.Source)
	spec := volume.Spec
	if spec.ClaimRef == nil || spec.ClaimRef.UID == "" {
		return
	}
	claimRef := kube.Ref{
		Prefix:    step.Ref.Prefix,
		Path:      kube.PathClaims,
		Namespace: spec.ClaimRef.Namespace,
		Name:      spec.ClaimRef.Name,
	}
	claimUID := e.updateClaimReference(ctx, step, claimRef)
	if spec.PersistentVolumeReclaimPolicy == corev1.PersistentVolumeReclaimRetain {
		return
	}
	if !e.GetLive(ctx, claimRef.GetKey()).SatisfiesReference(claimUID) {
		step.SetAction(kube.ActionConflict,
			"without its claim, the reclaim policy %s would destroy its data; restore %s in namespace %s first",
			spec.PersistentVolumeReclaimPolicy, claimRef, claimRef.Namespace)
	} else if step.Live == nil && volume.Status.Phase == corev1.VolumeReleased {
		// An external provisioner acts on the phase, without looking for the claim.
		step.SetAction(kube.ActionConflict,
			"this version is Released, so the reclaim policy %s would destroy its data; restore a revision at which it was Bound",
			spec.PersistentVolumeReclaimPolicy)
	}
}
