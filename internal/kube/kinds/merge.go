package kinds

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// maxRetainedFields is the number of retained fields that a step names.
const maxRetainedFields = 3

// CheckMerge refuses a write that would discard a change which the request retains.
func (*Evaluation) CheckMerge(_ context.Context, step *plan.Step) {
	if step.MergedLive == nil || !step.Action.IsWrite() {
		return
	}
	reasons := []string{step.MergeRefusal}
	for _, conflict := range step.MergeConflicts {
		switch {
		case conflict.Path[0] == "status" && !step.RestoresStatus:
		case conflict.HoldsKeptField:
			reasons = append(reasons, fmt.Sprintf("%s can only be kept as a whole", conflict.Path))
		default:
			reasons = append(reasons, fmt.Sprintf("%s has been changed again", conflict.Path))
		}
	}
	switch reasons = slices.DeleteFunc(reasons, func(reason string) bool { return reason == "" }); {
	case !IsUnchangedSince(step, step.Live, step.MergedLive):
		step.SetAction(kube.ActionConflict, "it was modified while the plan was made; repeat the command")
	case step.MergeRefusal != "":
		step.SetAction(kube.ActionConflict, "%s", step.MergeRefusal)
	case len(reasons) > 0:
		step.SetAction(kube.ActionConflict, "%s; --keep FIELD leaves a live value", strings.Join(reasons, "; "))
	case step.IsSourceEdited:
		checkMergedObject(step)
	}
}

// checkMergedObject refuses the known ways in which the parts of two valid versions form an invalid one.
func checkMergedObject(step *plan.Step) {
	if reason := findInconsistency(step.Ref, step.Source); reason != "" {
		step.SetAction(kube.ActionConflict, "with the retained fields, %s; change it through the API", reason)
	} else if fields := step.RetainedFields; len(fields) > maxRetainedFields {
		step.AddDetail("keeps %s and %d more", strings.Join(fields[:maxRetainedFields], ", "),
			len(fields)-maxRetainedFields)
	} else if len(fields) > 0 {
		step.AddDetail("keeps %s", strings.Join(fields, ", "))
	}
}

func findInconsistency(ref kube.Ref, version *kube.Entry) string {
	if ref.IsCustom() {
		return ""
	} else if ref.Path == kube.PathServices {
		return findServiceInconsistency(kube.ConvertEntry[corev1.Service](version).Spec)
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
			ClaimTemplates []corev1.PersistentVolumeClaim `json:"volumeClaimTemplates"`
			MinReplicas    int32                          `json:"minReplicas"`
			MaxReplicas    int32                          `json:"maxReplicas"`
		} `json:"spec"`
	}](version).Spec
	if spec.MinReplicas > spec.MaxReplicas {
		return "minReplicas would exceed maxReplicas"
	}
	pod := spec.Template.Spec
	for _, claim := range spec.ClaimTemplates {
		pod.Volumes = append(pod.Volumes, corev1.Volume{Name: claim.Name})
	}
	return cmp.Or(findPodInconsistency(pod), findPodInconsistency(spec.JobTemplate.Spec.Template.Spec))
}

func findServiceInconsistency(spec corev1.ServiceSpec) string {
	isUsed := map[string]bool{}
	for _, port := range spec.Ports {
		if isUsed[port.Name] || port.Name == "" && len(spec.Ports) > 1 {
			return "the names of its ports would not be unique"
		} else if port.NodePort != 0 && spec.Type == corev1.ServiceTypeClusterIP {
			return fmt.Sprintf("port %d would have a nodePort, which the type ClusterIP forbids", port.Port)
		}
		isUsed[port.Name] = true
	}
	return ""
}

func findPodInconsistency(pod corev1.PodSpec) string {
	for _, container := range slices.Concat(pod.InitContainers, pod.Containers) {
		for _, mount := range container.VolumeMounts {
			if !slices.ContainsFunc(pod.Volumes, func(volume corev1.Volume) bool { return volume.Name == mount.Name }) {
				return fmt.Sprintf("container %s would mount the absent volume %s", container.Name, mount.Name)
			}
		}
		for _, variable := range container.Env {
			if variable.Value != "" && variable.ValueFrom != nil {
				return fmt.Sprintf("variable %s would have both value and valueFrom", variable.Name)
			}
		}
		for name, limit := range container.Resources.Limits {
			if limit.Cmp(container.Resources.Requests[name]) < 0 {
				return fmt.Sprintf("container %s would request more %s than its limit", container.Name, name)
			}
		}
	}
	return ""
}

// CheckKeptFields fails if a pattern names no field, although steps would update an object, because a mistyped field
// would protect nothing.
func CheckKeptFields(patterns []kube.FieldPattern, steps []*plan.Step) error {
	isUpdate := func(step *plan.Step) bool { return step.Action == kube.ActionUpdate || len(step.MergeConflicts) > 0 }
	for _, pattern := range patterns {
		isMatched := func(step *plan.Step) bool { return slices.Contains(step.MatchedPatterns, pattern) }
		if slices.ContainsFunc(steps, isUpdate) && !slices.ContainsFunc(steps, isMatched) {
			return fmt.Errorf("--keep %q is a field of none of the changed objects; without --keep, --dry-run lists "+
				"the fields that change", pattern)
		}
	}
	return nil
}
