package kube

import (
	"cmp"
	"context"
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
	reason, check := findIrreversibleChange(step.source, step.live), resourceChecks[step.Ref.Path]
	switch {
	case step.Ref.Path == pathPods && source != nil && live != nil && source.metadata.GetUID() != live.metadata.GetUID():
		step.setAction(ActionSkip, "a restore has already recreated it as a new Pod")
	case reason != "":
		step.setAction(ActionConflict, "%s", reason)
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

func (e *evaluation) checkDefinitionVersions(_ context.Context, step *Step) {
	versions := e.getDefinition(step.source).Spec.Versions
	for _, stored := range e.getDefinition(step.live).Status.StoredVersions {
		if !slices.Contains(versions, definitionVersion{Name: stored}) {
			step.setAction(ActionConflict, "objects are stored as version %s, which the old definition lacks", stored)
		}
	}
}

type serviceReference struct {
	Namespace string `json:"namespace"`
	Name      string `json:"name"`
}

// listBackends returns the Services without which an APIService or a webhook configuration fails API requests.
func listBackends(version *entry) []serviceReference {
	object := convertEntry[struct {
		Spec struct {
			Service serviceReference `json:"service"`
		} `json:"spec"`
		Webhooks []struct {
			FailurePolicy string `json:"failurePolicy"`
			ClientConfig  struct {
				Service serviceReference `json:"service"`
			} `json:"clientConfig"`
		} `json:"webhooks"`
	}](version)
	backends := []serviceReference{object.Spec.Service}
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
		if !slices.Contains(liveBackends, backend) && e.getResult(ctx, service.GetKey()) == nil {
			step.setAction(ActionConflict, "API requests would fail without %s in namespace %s; restore that first", service, service.Namespace)
		}
	}
}

// listEvictingTaints returns the keys of the NoExecute taints of a Node or DeviceTaintRule.
func listEvictingTaints(version *entry) (keys []string) {
	spec := convertEntry[struct {
		Spec struct {
			Taint  corev1.Taint   `json:"taint"`
			Taints []corev1.Taint `json:"taints"`
		} `json:"spec"`
	}](version).Spec
	for _, taint := range append(spec.Taints, spec.Taint) {
		if taint.Effect == corev1.TaintEffectNoExecute {
			keys = append(keys, taint.Key)
		}
	}
	return keys
}

// checkTaints refuses to repeat an eviction. No Pod has been scheduled to an absent Node, so it may keep its taints.
func (*evaluation) checkTaints(_ context.Context, step *Step) {
	if step.Ref.Path == pathNodes && step.live == nil {
		return
	}
	liveKeys := listEvictingTaints(step.live)
	for _, key := range listEvictingTaints(step.source) {
		if !slices.Contains(liveKeys, key) {
			step.setAction(ActionConflict, "the old NoExecute taint %s would evict running Pods; set it through the API", key)
		}
	}
}

// checkStoredVersion refuses a custom resource that the API server could not decode, which fails every list of its type.
func (e *evaluation) checkStoredVersion(ctx context.Context, step *Step, definitionRef Ref) {
	key := definitionRef.GetKey()
	versions := e.getDefinition(e.getResult(ctx, key)).Spec.Versions
	if step.source.object == nil || len(versions) == 0 {
		return
	}
	version := step.source.object.kind.Version
	// A live definition keeps its status.
	storedVersions := e.getDefinition(cmp.Or(e.getLive(ctx, key), e.getResult(ctx, key))).Status.StoredVersions
	if !slices.Contains(versions, definitionVersion{Name: version}) {
		step.setAction(ActionConflict, "it is stored as version %s, which %s lacks; add that version first", version, definitionRef)
	} else if !slices.Contains(storedVersions, version) {
		step.addDetail("stored as version %s, which status.storedVersions of its CRD omits: migrate it before removing that version", version)
	}
}

func (e *evaluation) getDefinition(version *entry) *definition {
	if e.definitions[version] == nil {
		e.definitions[version] = convertEntry[definition](version)
	}
	return e.definitions[version]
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
	} else if user != nil && (user.Namespace != claim.Namespace || user.Name != claim.Name || user.UID != "" && user.UID != claim.UID) &&
		convertEntry[corev1.PersistentVolumeClaim](step.live).Spec.VolumeName == "" {
		step.setAction(ActionConflict, "%s now belongs to the claim %s/%s", volumeRef, user.Namespace, user.Name)
	}
}

// checkReclaimPolicy refuses a volume that would be destroyed, because its claim is gone or its old phase is Released.
func (e *evaluation) checkReclaimPolicy(ctx context.Context, step *Step) {
	volume := convertEntry[corev1.PersistentVolume](step.source)
	spec := volume.Spec
	if spec.PersistentVolumeReclaimPolicy == corev1.PersistentVolumeReclaimRetain || spec.ClaimRef == nil || spec.ClaimRef.UID == "" {
		return
	}
	claimRef := Ref{Prefix: step.Ref.Prefix, Path: pathClaims, Namespace: spec.ClaimRef.Namespace, Name: spec.ClaimRef.Name}
	claim := e.getLive(ctx, claimRef.GetKey())
	step.guards[claimRef.GetKey()] = claim.getModRevision()
	if !claim.satisfiesReference(spec.ClaimRef.UID) {
		step.setAction(ActionConflict, "without its claim, the reclaim policy %s would destroy its data; restore %s in namespace %s first",
			spec.PersistentVolumeReclaimPolicy, claimRef, claimRef.Namespace)
	} else if step.live == nil && volume.Status.Phase == corev1.VolumeReleased {
		// An external provisioner acts on the phase, without looking for the claim.
		step.setAction(ActionConflict, "this version is Released, so the reclaim policy %s would destroy its data; restore a revision at which it was Bound",
			spec.PersistentVolumeReclaimPolicy)
	}
}
