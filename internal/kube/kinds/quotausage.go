package kinds

import (
	"cmp"
	"slices"
	"strings"
	"time"

	corev1 "k8s.io/api/core/v1"
	resourcev1 "k8s.io/api/resource/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	resourcehelper "k8s.io/component-helpers/resource"

	"github.com/voskar-cloud/revstore/internal/kube"
)

// countedResources can also be limited under their plural alone.
var countedResources = []string{
	kube.PathConfigMaps,
	kube.PathSecrets,
	kube.PathClaims,
	kube.PathServices,
	"controllers",
	kube.PathQuotas,
}

func newCount(count int64) resource.Quantity { return *resource.NewQuantity(count, resource.DecimalSI) }

// ComputeQuotaUsage returns what a version of the object at ref adds to the usage of quota, as Kubernetes' evaluators
// do.
func ComputeQuotaUsage(quota *corev1.ResourceQuotaSpec, ref kube.Ref, version *kube.Entry) corev1.ResourceList {
	if version == nil || !matchesQuotaScopes(quota, ref, version) {
		return nil
	}
	name := ref.GetTypeName()
	if builtin := kube.FindResourceByPath(ref.Path); builtin != nil {
		name = strings.TrimSuffix(builtin.Plural+"."+builtin.Group, ".")
	}
	usage := corev1.ResourceList{corev1.ResourceName("count/" + name): newCount(1)}
	if slices.Contains(countedResources, ref.Path) {
		usage[corev1.ResourceName(name)] = newCount(1)
	}
	switch ref.Path {
	case kube.PathPods:
		addPodUsage(usage, kube.ConvertEntry[corev1.Pod](version))
	case kube.PathClaims:
		addClaimUsage(usage, kube.ConvertEntry[corev1.PersistentVolumeClaim](version))
	case kube.PathServices:
		addServiceUsage(usage, version)
	case "resourceclaims":
		usage = AddResources(usage, computeDeviceUsage(kube.ConvertEntry[resourcev1.ResourceClaim](version)))
	}
	return SelectPositiveResources(usage, quota.Hard)
}

func addPodUsage(usage corev1.ResourceList, pod *corev1.Pod) {
	isOverdue := pod.DeletionTimestamp != nil && pod.DeletionGracePeriodSeconds != nil &&
		time.Since(pod.DeletionTimestamp.Time) > time.Duration(*pod.DeletionGracePeriodSeconds)*time.Second
	if isFinalPhase(pod.Status.Phase) || isOverdue {
		return
	}
	usage[corev1.ResourcePods] = newCount(1)
	for name, quantity := range resourcehelper.PodRequests(pod, resourcehelper.PodResourcesOptions{}) {
		usage[name], usage[corev1.DefaultResourceRequestsPrefix+name] = quantity, quantity
	}
	for name, quantity := range resourcehelper.PodLimits(pod, resourcehelper.PodResourcesOptions{}) {
		if name == corev1.ResourceCPU || name == corev1.ResourceMemory || name == corev1.ResourceEphemeralStorage {
			usage["limits."+name] = quantity
		}
	}
}

func addClaimUsage(usage corev1.ResourceList, claim *corev1.PersistentVolumeClaim) {
	storage := computeMaxResources(claim.Spec.Resources.Requests, claim.Status.AllocatedResources)[corev1.ResourceStorage]
	usage[corev1.ResourceRequestsStorage] = storage
	class := cmp.Or(claim.Annotations[corev1.BetaStorageClassAnnotation], *cmp.Or(claim.Spec.StorageClassName, new("")))
	if class != "" {
		prefix := corev1.ResourceName(class + ".storageclass.storage.k8s.io/")
		usage[prefix+corev1.ResourceRequestsStorage], usage[prefix+corev1.ResourcePersistentVolumeClaims] = storage, newCount(
			1)
	}
}

func addServiceUsage(usage corev1.ResourceList, version *kube.Entry) {
	spec := kube.ConvertEntry[corev1.Service](version).Spec
	if spec.Type == corev1.ServiceTypeLoadBalancer {
		usage[corev1.ResourceServicesLoadBalancers] = newCount(1)
	}
	nodePorts := slices.DeleteFunc(slices.Clone(spec.Ports),
		func(port corev1.ServicePort) bool { return port.NodePort == 0 })
	usage[corev1.ResourceServicesNodePorts] = newCount(int64(len(nodePorts)))
}

func computeDeviceUsage(claim *resourcev1.ResourceClaim) (usage corev1.ResourceList) {
	computeRequestUsage := func(class string, mode resourcev1.DeviceAllocationMode, count int64) corev1.ResourceList {
		if mode == resourcev1.DeviceAllocationModeAll {
			count = resourcev1.AllocationResultsMaxSize
		}
		return corev1.ResourceList{corev1.ResourceName(class + corev1.ResourceClaimsPerClass): newCount(count)}
	}
	for _, request := range claim.Spec.Devices.Requests {
		var requested corev1.ResourceList
		if exact := request.Exactly; exact != nil {
			requested = computeRequestUsage(exact.DeviceClassName, exact.AllocationMode, exact.Count)
		}
		for _, option := range request.FirstAvailable {
			requested = computeMaxResources(requested,
				computeRequestUsage(option.DeviceClassName, option.AllocationMode, option.Count))
		}
		usage = AddResources(usage, requested)
	}
	return usage
}

// matchesQuotaScopes reports whether the version satisfies all scopes of quota.
func matchesQuotaScopes(quota *corev1.ResourceQuotaSpec, ref kube.Ref, version *kube.Entry) bool {
	var requirements []corev1.ScopedResourceSelectorRequirement
	if quota.ScopeSelector != nil {
		requirements = slices.Clone(quota.ScopeSelector.MatchExpressions)
	}
	for _, scope := range quota.Scopes {
		requirements = append(requirements,
			corev1.ScopedResourceSelectorRequirement{ScopeName: scope, Operator: corev1.ScopeSelectorOpExists})
	}
	return !slices.ContainsFunc(requirements, func(requirement corev1.ScopedResourceSelectorRequirement) bool {
		if ref.Path == kube.PathClaims && requirement.ScopeName == corev1.ResourceQuotaScopeVolumeAttributesClass {
			return !matchesClassName(requirement,
				*cmp.Or(kube.ConvertEntry[corev1.PersistentVolumeClaim](version).Spec.VolumeAttributesClassName, new("")))
		}
		return ref.Path != kube.PathPods || !matchesPodScope(requirement, kube.ConvertEntry[corev1.Pod](version))
	})
}

func matchesPodScope(requirement corev1.ScopedResourceSelectorRequirement, pod *corev1.Pod) bool {
	switch scope := requirement.ScopeName; scope {
	case corev1.ResourceQuotaScopeTerminating, corev1.ResourceQuotaScopeNotTerminating:
		return (pod.Spec.ActiveDeadlineSeconds != nil) == (scope == corev1.ResourceQuotaScopeTerminating)
	case corev1.ResourceQuotaScopeBestEffort, corev1.ResourceQuotaScopeNotBestEffort:
		return (pod.Status.QOSClass == corev1.PodQOSBestEffort) == (scope == corev1.ResourceQuotaScopeBestEffort)
	case corev1.ResourceQuotaScopePriorityClass:
		return matchesClassName(requirement, pod.Spec.PriorityClassName)
	case corev1.ResourceQuotaScopeCrossNamespacePodAffinity:
		return hasCrossNamespaceAffinity(cmp.Or(pod.Spec.Affinity, &corev1.Affinity{}))
	default:
		return false
	}
}

func matchesClassName(requirement corev1.ScopedResourceSelectorRequirement, name string) bool {
	if operator := requirement.Operator; operator == corev1.ScopeSelectorOpIn ||
		operator == corev1.ScopeSelectorOpNotIn {
		return slices.Contains(requirement.Values, name) == (operator == corev1.ScopeSelectorOpIn)
	}
	return (name != "") == (requirement.Operator == corev1.ScopeSelectorOpExists)
}

func hasCrossNamespaceAffinity(affinity *corev1.Affinity) bool {
	for _, rules := range []*corev1.PodAffinity{affinity.PodAffinity, (*corev1.PodAffinity)(affinity.PodAntiAffinity)} {
		if rules == nil {
			continue
		}
		terms := slices.Clone(rules.RequiredDuringSchedulingIgnoredDuringExecution)
		for _, weighted := range rules.PreferredDuringSchedulingIgnoredDuringExecution {
			terms = append(terms, weighted.PodAffinityTerm)
		}
		if slices.ContainsFunc(terms, func(term corev1.PodAffinityTerm) bool {
			return len(term.Namespaces) > 0 || term.NamespaceSelector != nil
		}) {
			return true
		}
	}
	return false
}
