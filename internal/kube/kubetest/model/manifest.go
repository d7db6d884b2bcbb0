package model

import (
	"fmt"
	"path"
	"slices"
	"strings"

	appsv1 "k8s.io/api/apps/v1"
	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

const (
	contentField = "content"
	// CleanupFinalizer is the third-party finalizer of an object with a Cleanup.
	CleanupFinalizer = customGroup + "/cleanup"
)

// Cleanup is what the operator does before it removes CleanupFinalizer.
type Cleanup string

// The values of Cleanup. The empty one means that the object has no such finalizer.
const (
	CleanupNothing    Cleanup = "nothing"
	CleanupDependents Cleanup = "delete-dependents"
	// CleanupNamedData deletes the Secret and ConfigMap with the object's name, whatever their owners are.
	CleanupNamedData Cleanup = "delete-named-data"
	CleanupOverwrite Cleanup = "overwrite-data"
	// CleanupStuck is CleanupDependents, but never removes the finalizer.
	CleanupStuck Cleanup = "stuck"
)

// Options parameterize NewObject. They are also the spec of a custom resource.
type Options struct {
	Content string `json:"content,omitempty"`
	// Children names the kinds of the objects that the operator maintains for a custom resource, under the resource's
	// name. ShardChildren becomes Children of the Shard among them.
	Children      []string `json:"children,omitempty"`
	ShardChildren []string `json:"shardChildren,omitempty"`
	// AdoptsChildren makes the operator adopt an existing child that has no controller.
	AdoptsChildren bool    `json:"adoptsChildren,omitempty"`
	Cleanup        Cleanup `json:"cleanup,omitempty"`
	// DeletesVolume selects the storage class whose reclaim policy is Delete instead of Retain.
	DeletesVolume bool `json:"deletesVolume,omitempty"`
	// DeletesClaims and DeletesScaledClaims set whenDeleted and whenScaled of a StatefulSet to Delete.
	DeletesClaims       bool   `json:"deletesClaims,omitempty"`
	DeletesScaledClaims bool   `json:"deletesScaledClaims,omitempty"`
	BackoffLimit        int32  `json:"backoffLimit,omitempty"`
	TTLSeconds          *int32 `json:"ttlSeconds,omitempty"`
	// PodCount is a workload's replicas or a Job's completions.
	PodCount int32 `json:"podCount,omitempty"`
}

// NewObject returns the manifest of an object, which a real API server accepts too.
func NewObject(ref Ref, options Options) Object {
	object := newUnnamedObject(ref, options)
	object.SetNamespace(ref.Namespace)
	object.SetName(ref.Name)
	SetContent(object, options.Content)
	if options.Cleanup != "" {
		object.SetFinalizers([]string{CleanupFinalizer})
	}
	return object
}

func newUnnamedObject(ref Ref, options Options) Object {
	selector := &metav1.LabelSelector{MatchLabels: map[string]string{strings.ToLower(ref.Kind.Name): ref.Name}}
	template := corev1.PodTemplateSpec{
		ObjectMeta: metav1.ObjectMeta{Labels: selector.MatchLabels},
		Spec: corev1.PodSpec{
			Containers: []corev1.Container{{Name: "main", Image: options.Content}}, RestartPolicy: corev1.RestartPolicyAlways,
		},
	}
	switch ref.Kind {
	case Namespace:
		return &corev1.Namespace{}
	case Definition:
		return newDefinition(ref)
	case Secret:
		return &corev1.Secret{Type: corev1.SecretTypeOpaque}
	case ConfigMap:
		return &corev1.ConfigMap{}
	case Claim:
		return &corev1.PersistentVolumeClaim{Spec: newClaimSpec(options)}
	case Deployment:
		return &appsv1.Deployment{Spec: appsv1.DeploymentSpec{
			Replicas: &options.PodCount, Selector: selector, Template: template,
			Strategy: appsv1.DeploymentStrategy{Type: appsv1.RecreateDeploymentStrategyType},
		}}
	case StatefulSet:
		policies := map[bool]appsv1.PersistentVolumeClaimRetentionPolicyType{false: "Retain", true: "Delete"}
		return &appsv1.StatefulSet{Spec: appsv1.StatefulSetSpec{
			Replicas: &options.PodCount, Selector: selector, Template: template,
			PodManagementPolicy: appsv1.ParallelPodManagement,
			UpdateStrategy:      appsv1.StatefulSetUpdateStrategy{Type: appsv1.OnDeleteStatefulSetStrategyType},
			VolumeClaimTemplates: []corev1.PersistentVolumeClaim{
				{ObjectMeta: metav1.ObjectMeta{Name: claimTemplateName}, Spec: newClaimSpec(options)},
			},
			PersistentVolumeClaimRetentionPolicy: &appsv1.StatefulSetPersistentVolumeClaimRetentionPolicy{
				WhenDeleted: policies[options.DeletesClaims], WhenScaled: policies[options.DeletesScaledClaims],
			},
		}}
	case Pod:
		return &corev1.Pod{Spec: newJobSpec(template, options).Template.Spec}
	case Job:
		return &batchv1.Job{Spec: newJobSpec(template, options)}
	case CronJob:
		return &batchv1.CronJob{Spec: batchv1.CronJobSpec{
			Schedule: fmt.Sprintf("*/%.0f * * * *", cronPeriod.Minutes()), ConcurrencyPolicy: batchv1.ForbidConcurrent,
			JobTemplate:                batchv1.JobTemplateSpec{Spec: newJobSpec(template, options)},
			SuccessfulJobsHistoryLimit: new(int32(1)), FailedJobsHistoryLimit: new(int32(1)),
		}}
	}
	return &CustomResource{TypeMeta: metav1.TypeMeta{APIVersion: ref.Kind.APIVersion, Kind: ref.Kind.Name}, Spec: options}
}

func newJobSpec(template corev1.PodTemplateSpec, options Options) batchv1.JobSpec {
	template.Spec.RestartPolicy = corev1.RestartPolicyNever
	return batchv1.JobSpec{
		Parallelism: new(int32(1)), Completions: &options.PodCount, BackoffLimit: &options.BackoffLimit,
		TTLSecondsAfterFinished: options.TTLSeconds, Template: template,
	}
}

func newClaimSpec(options Options) corev1.PersistentVolumeClaimSpec {
	className := "retain"
	if options.DeletesVolume {
		className = deletingClassName
	}
	return corev1.PersistentVolumeClaimSpec{
		StorageClassName: &className, AccessModes: []corev1.PersistentVolumeAccessMode{corev1.ReadWriteOnce},
		Resources: corev1.VolumeResourceRequirements{
			Requests: corev1.ResourceList{corev1.ResourceStorage: resource.MustParse("1Gi")},
		},
	}
}

func newDefinition(ref Ref) Object {
	kind := Kinds[slices.IndexFunc(Kinds, func(kind *Kind) bool { return kind.GetDefinitionRef() == ref })]
	scope := "Namespaced"
	if kind.IsClusterScoped {
		scope = "Cluster"
	}
	names := fmt.Sprintf(`{"kind":%q,"listKind":"%[1]sList","plural":%q,"singular":%q}`,
		kind.Name, path.Base(kind.Path), strings.ToLower(kind.Name))
	return &definitionObject{
		TypeMeta: metav1.TypeMeta{APIVersion: Definition.APIVersion, Kind: Definition.Name},
		Spec: fmt.Appendf(nil, `{"group":%q,"names":%s,"scope":%q,"versions":[{"name":"v1","served":true,"storage":true,
			"schema":{"openAPIV3Schema":{"type":"object","x-kubernetes-preserve-unknown-fields":true}}}]}`,
			customGroup, names, scope),
		Status: fmt.Appendf(nil, `{"acceptedNames":%s,"storedVersions":["v1"]}`, names),
	}
}
