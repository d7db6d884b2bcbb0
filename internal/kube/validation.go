package kube

import (
	"context"
	"encoding/json"
	"slices"

	corev1 "k8s.io/api/core/v1"
)

// resourceChecks stand in for the API server's validation, where its absence does lasting harm.
var resourceChecks = map[string]func(*evaluation, context.Context, *Step){
	pathAPIServices:        (*evaluation).checkBackends,
	pathCRDs:               (*evaluation).checkDefinitionVersions,
	pathClaims:             (*evaluation).checkVolume,
	pathEndpoints:          (*evaluation).checkSelector,
	pathMutatingWebhooks:   (*evaluation).checkBackends,
	pathNodes:              (*evaluation).checkTaints,
	pathStatefulSets:       (*evaluation).checkScaledClaims,
	pathValidatingWebhooks: (*evaluation).checkBackends,
	pathVolumes:            (*evaluation).checkReclaimPolicy,
	"devicetaintrules":     (*evaluation).checkTaints,
}

func (e *evaluation) checkResource(ctx context.Context, step *Step) {
	source, live := step.source.object, step.live.getObject()
	reason, check := findIrreversibleChange(step.Ref.Path, step.source, step.live), resourceChecks[step.Ref.Path]
	if step.live == nil && slices.Contains(persistentResources, step.Ref.Path) {
		reason = findIrreversibleChange(step.Ref.Path, step.source, step.latest)
		if reason != "" {
			reason += "; restore a later revision, or undelete it without --from-backup"
		}
	}
	switch {
	case step.Ref.Path == pathPods && source != nil && live != nil && source.metadata.GetUID() != live.metadata.GetUID():
		step.setAction(ActionSkip, "a restore has already recreated it as a new Pod")
	case e.skipClaimWithoutVolume(ctx, step):
	case reason != "":
		step.setAction(ActionConflict, "%s", reason)
	case step.live == nil && step.isLatestExpired && step.Ref.Path == pathVolumes && !e.request.AllowUnchecked &&
		convertEntry[corev1.PersistentVolume](step.getLatest()).Spec.ClaimRef == nil:
		step.refuseUnchecked("it may have been bound after the backup was saved, and any claim could now get its data")
	case check != nil:
		check(e, ctx, step)
	}
}

func (e *evaluation) checkSelector(ctx context.Context, step *Step) {
	serviceRef := step.Ref
	serviceRef.Path = pathServices
	if len(convertEntry[corev1.Service](e.getResult(ctx, serviceRef.GetKey())).Spec.Selector) > 0 {
		step.setAction(ActionSkip, reasonSelector)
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
func listBackends(version *entry) []serviceReference {
	object := convertEntry[struct {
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
	backends := []serviceReference{object.Spec.Service, conversion.Webhook.ClientConfig.Service, conversion.WebhookClientConfig.Service}
	for _, webhook := range object.Webhooks {
		if webhook.FailurePolicy != "Ignore" {
			backends = append(backends, webhook.ClientConfig.Service)
		}
	}
	return slices.DeleteFunc(backends, func(backend serviceReference) bool { return backend.Name == "" })
}

// checkBackends refuses to make the API server depend on an absent Service. A webhook would block writes, and an
// APIService would block discovery, and with it the deletion of every Namespace.
func (e *evaluation) checkBackends(ctx context.Context, step *Step) {
	liveBackends := listBackends(step.live)
	for _, backend := range listBackends(step.source) {
		service := Ref{Prefix: step.Ref.Prefix, Path: pathServices, Namespace: backend.Namespace, Name: backend.Name}
		// A CRD is written before all Services.
		isPlanned := step.Ref.Path == pathCRDs && e.plannedServices[service.GetKey()]
		if !slices.Contains(liveBackends, backend) && !isPlanned && e.getResult(ctx, service.GetKey()) == nil {
			step.setAction(ActionConflict, "API requests would fail without %s in namespace %s; restore that first", service, service.Namespace)
		}
	}
}

// evictingTaint holds what determines the Pods that a NoExecute taint evicts. deviceSelector is JSON.
type evictingTaint struct{ key, value, deviceSelector string }

// listEvictingTaints returns the NoExecute taints of a Node or DeviceTaintRule.
func listEvictingTaints(version *entry) (taints []evictingTaint) {
	spec := convertEntry[struct {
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

// checkTaints refuses to repeat an eviction. The Pods of a deleted Node stay bound to it for a while, and were scheduled
// under the taints of its last version.
func (*evaluation) checkTaints(_ context.Context, step *Step) {
	current := step.live
	if step.Ref.Path == pathNodes && current == nil {
		current = step.getLatest()
	}
	currentTaints := listEvictingTaints(current)
	for _, taint := range listEvictingTaints(step.source) {
		if !slices.Contains(currentTaints, taint) {
			step.setAction(ActionConflict, "the old NoExecute taint %s=%s would evict running Pods; set it through the API", taint.key, taint.value)
		}
	}
}

// checkVolume refuses a claim whose volume was given to another one. An absent volume is no conflict, because a volume
// with the reclaim policy Delete can only be restored after its claim.
func (e *evaluation) checkVolume(ctx context.Context, step *Step) {
	claim := convertEntry[corev1.PersistentVolumeClaim](step.source)
	if claim.Spec.VolumeName == "" {
		return
	}
	volumeRef := Ref{Prefix: step.Ref.Prefix, Path: pathVolumes, Name: claim.Spec.VolumeName}
	volume := e.getResult(ctx, volumeRef.GetKey())
	step.guards[volumeRef.GetKey()] = e.getLive(ctx, volumeRef.GetKey()).getModRevision()
	user := convertEntry[corev1.PersistentVolume](volume).Spec.ClaimRef
	if volume == nil {
		step.addDetail("%s no longer exists, so the claim will be Lost", volumeRef)
	} else if user != nil && (user.Namespace != claim.Namespace || user.Name != claim.Name || user.UID != "" && !isSameObject(user.UID, claim.UID)) &&
		convertEntry[corev1.PersistentVolumeClaim](step.live).Spec.VolumeName == "" {
		step.setAction(ActionConflict, "%s now belongs to the claim %s/%s", volumeRef, user.Namespace, user.Name)
	} else if step.live == nil && volume.isTerminating() {
		step.addDetail("%s is being deleted, so the claim will be Lost", volumeRef)
	} else if step.live == nil && step.requiresVolume && isBeingReclaimed(volume) {
		step.setAction(ActionConflict, "%s is Released, and its provisioner may be deleting its data; set its reclaim policy to Retain "+
			"and check that the data still exists, or repeat the command when the volume is gone", volumeRef)
	}
}

// isBeingReclaimed reports whether a provisioner acts on the volume. It deletes the storage before the object.
func isBeingReclaimed(version *entry) bool {
	volume := convertEntry[corev1.PersistentVolume](version)
	return volume.Status.Phase == corev1.VolumeReleased && volume.Spec.PersistentVolumeReclaimPolicy == corev1.PersistentVolumeReclaimDelete
}

// checkReclaimPolicy refuses a volume that would be destroyed, because its claim is gone or its old phase is Released.
func (e *evaluation) checkReclaimPolicy(ctx context.Context, step *Step) {
	volume := convertEntry[corev1.PersistentVolume](step.source)
	spec := volume.Spec
	if spec.ClaimRef == nil || spec.ClaimRef.UID == "" {
		return
	}
	claimRef := Ref{Prefix: step.Ref.Prefix, Path: pathClaims, Namespace: spec.ClaimRef.Namespace, Name: spec.ClaimRef.Name}
	claimUID := e.updateClaimReference(ctx, step, claimRef)
	if spec.PersistentVolumeReclaimPolicy == corev1.PersistentVolumeReclaimRetain {
		return
	}
	if !e.getLive(ctx, claimRef.GetKey()).satisfiesReference(claimUID) {
		step.setAction(ActionConflict, "without its claim, the reclaim policy %s would destroy its data; restore %s in namespace %s first",
			spec.PersistentVolumeReclaimPolicy, claimRef, claimRef.Namespace)
	} else if step.live == nil && volume.Status.Phase == corev1.VolumeReleased {
		// An external provisioner acts on the phase, without looking for the claim.
		step.setAction(ActionConflict, "this version is Released, so the reclaim policy %s would destroy its data; restore a revision at which it was Bound",
			spec.PersistentVolumeReclaimPolicy)
	}
}
