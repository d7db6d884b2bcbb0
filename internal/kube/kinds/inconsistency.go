package kinds

import (
	"fmt"
	"maps"
	"reflect"
	"slices"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/util/intstr"

	"github.com/voskar-cloud/revstore/internal/kube"
)

// inconsistencyList holds the reasons for which the API server's validation would refuse a combination of fields.
type inconsistencyList []string

func (l *inconsistencyList) addIf(isInvalid bool, format string, arguments ...any) {
	if isInvalid {
		*l = append(*l, fmt.Sprintf(format, arguments...))
	}
}

// checkUnion requires that exactly one pointer is set in the struct to which union points, unless union is nil.
func (l *inconsistencyList) checkUnion(union any, format string, arguments ...any) {
	value, memberCount := reflect.ValueOf(union), 0
	if value.IsNil() {
		return
	}
	for _, member := range value.Elem().Fields() {
		if member.Kind() == reflect.Pointer && !member.IsNil() {
			memberCount++
		}
	}
	l.addIf(memberCount != 1, format+" would have %d types instead of one", append(arguments, memberCount)...)
}

func listInconsistencies(ref kube.Ref, version *kube.Entry) (reasons inconsistencyList) {
	if ref.IsCustom() {
		return nil
	} else if ref.Path == kube.PathServices {
		reasons.checkService(kube.ConvertEntry[corev1.Service](version).Spec)
		return reasons
	}
	type workloadSpec struct {
		Template corev1.PodTemplateSpec `json:"template"`
	}
	spec := kube.ConvertEntry[struct {
		Spec struct {
			workloadSpec
			JobTemplate struct {
				Spec workloadSpec `json:"spec"`
			} `json:"jobTemplate"`
			ClaimTemplates []corev1.PersistentVolumeClaim   `json:"volumeClaimTemplates"`
			Strategy       appsv1.DeploymentStrategy        `json:"strategy"`
			UpdateStrategy appsv1.StatefulSetUpdateStrategy `json:"updateStrategy"`
			MinReplicas    int32                            `json:"minReplicas"`
			MaxReplicas    int32                            `json:"maxReplicas"`
			MinAvailable   *intstr.IntOrString              `json:"minAvailable"`
			MaxUnavailable *intstr.IntOrString              `json:"maxUnavailable"`
		} `json:"spec"`
	}](version).Spec
	reasons.addIf(spec.MinReplicas > spec.MaxReplicas, "minReplicas would exceed maxReplicas")
	reasons.addIf(spec.MinAvailable != nil && spec.MaxUnavailable != nil,
		"it would have both minAvailable and maxUnavailable")
	reasons.addIf(spec.Strategy.Type == appsv1.RecreateDeploymentStrategyType && spec.Strategy.RollingUpdate != nil,
		"the strategy Recreate would have rollingUpdate")
	reasons.addIf(ref.Path == kube.PathStatefulSets && spec.UpdateStrategy.RollingUpdate != nil &&
		spec.UpdateStrategy.Type == appsv1.OnDeleteStatefulSetStrategyType,
		"the strategy OnDelete would have rollingUpdate")
	pod := spec.Template.Spec
	if ref.Path == kube.PathCronJobs {
		pod = spec.JobTemplate.Spec.Template.Spec
	}
	reasons.checkPod(pod, spec.ClaimTemplates)
	return reasons
}

func (l *inconsistencyList) checkService(spec corev1.ServiceSpec) {
	isUsed, isLoadBalancer := map[string]bool{}, spec.Type == corev1.ServiceTypeLoadBalancer
	for _, port := range spec.Ports {
		l.addIf(isUsed[port.Name] || port.Name == "" && len(spec.Ports) > 1,
			"the names of its ports would not be unique")
		l.addIf(port.NodePort != 0 && spec.Type == corev1.ServiceTypeClusterIP,
			"port %d would have a nodePort, which the type ClusterIP forbids", port.Port)
		l.addIf(port.NodePort == 0 && (spec.Type == corev1.ServiceTypeNodePort ||
			spec.AllocateLoadBalancerNodePorts != nil && *spec.AllocateLoadBalancerNodePorts),
			"port %d would have no nodePort", port.Port)
		isUsed[port.Name] = true
	}
	isExternalName := spec.Type == corev1.ServiceTypeExternalName
	l.addIf(len(spec.Ports) == 0 && !isExternalName && spec.ClusterIP != corev1.ClusterIPNone, "it would have no port")
	l.addIf(isExternalName == (spec.ClusterIP != ""), "its clusterIP would not suit the type %s", spec.Type)
	l.addIf(!isLoadBalancer && (len(spec.LoadBalancerSourceRanges) > 0 || spec.LoadBalancerClass != nil ||
		spec.AllocateLoadBalancerNodePorts != nil || spec.HealthCheckNodePort != 0),
		"the type %s would have fields of a LoadBalancer", spec.Type)
}

func (l *inconsistencyList) checkPod(pod corev1.PodSpec, claims []corev1.PersistentVolumeClaim) {
	l.addIf(len(pod.Containers) == 0, "its Pods would have no container")
	isVolume := map[string]bool{}
	for _, claim := range claims {
		isVolume[claim.Name] = true
	}
	for _, volume := range pod.Volumes {
		isVolume[volume.Name] = true
		l.checkUnion(&volume.VolumeSource, "volume %s", volume.Name)
	}
	for _, container := range slices.Concat(pod.InitContainers, pod.Containers) {
		for _, mount := range container.VolumeMounts {
			l.addIf(!isVolume[mount.Name], "container %s would mount the absent volume %s", container.Name, mount.Name)
		}
		l.checkContainer(container)
	}
}

func (l *inconsistencyList) checkContainer(container corev1.Container) {
	name, isUsed := container.Name, map[string]bool{}
	for _, port := range container.Ports {
		l.addIf(isUsed[port.Name], "container %s would have two ports with the name %s", name, port.Name)
		isUsed[port.Name] = port.Name != ""
	}
	for _, variable := range container.Env {
		l.addIf(variable.Value != "" && variable.ValueFrom != nil,
			"variable %s would have both value and valueFrom", variable.Name)
		l.checkUnion(variable.ValueFrom, "the source of variable %s", variable.Name)
	}
	for _, probe := range []*corev1.Probe{container.LivenessProbe, container.ReadinessProbe, container.StartupProbe} {
		if probe != nil {
			l.checkUnion(&probe.ProbeHandler, "a probe of container %s", name)
		}
	}
	if hooks := container.Lifecycle; hooks != nil {
		l.checkUnion(hooks.PostStart, "postStart of container %s", name)
		l.checkUnion(hooks.PreStop, "preStop of container %s", name)
	}
	for _, resource := range slices.Sorted(maps.Keys(container.Resources.Limits)) {
		limit := container.Resources.Limits[resource]
		l.addIf(limit.Cmp(container.Resources.Requests[resource]) < 0,
			"container %s would request more %s than its limit", name, resource)
	}
}
