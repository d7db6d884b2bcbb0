package model

import (
	"encoding/json"
	"fmt"
	"path"
	"slices"
	"strings"

	appsv1 "k8s.io/api/apps/v1"
	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/kubernetes/scheme"

	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
)

const (
	keyPrefix   = "/registry/"
	customGroup = "model.example.com"
)

// Object is a built-in object or a [CustomObject].
type Object interface {
	metav1.Object
	runtime.Object
}

// Kind describes a type of objects.
type Kind struct {
	Name, APIVersion string
	// Path is the part of a key between the prefix and the namespace. Its last segment is the resource name.
	Path            string
	IsClusterScoped bool
}

// The kinds of the model. Database, Shard and Tenant are custom resources.
var (
	Namespace          = &Kind{"Namespace", "v1", "namespaces", true}
	Secret             = &Kind{"Secret", "v1", "secrets", false}
	ConfigMap          = &Kind{"ConfigMap", "v1", "configmaps", false}
	Claim              = &Kind{"PersistentVolumeClaim", "v1", "persistentvolumeclaims", false}
	Volume             = &Kind{"PersistentVolume", "v1", "persistentvolumes", true}
	Pod                = &Kind{"Pod", "v1", "pods", false}
	Deployment         = &Kind{"Deployment", "apps/v1", "deployments", false}
	ReplicaSet         = &Kind{"ReplicaSet", "apps/v1", "replicasets", false}
	StatefulSet        = &Kind{"StatefulSet", "apps/v1", "statefulsets", false}
	ControllerRevision = &Kind{"ControllerRevision", "apps/v1", "controllerrevisions", false}
	Job                = &Kind{"Job", "batch/v1", "jobs", false}
	CronJob            = &Kind{"CronJob", "batch/v1", "cronjobs", false}
	Database           = &Kind{"Database", customGroup + "/v1", customGroup + "/databases", false}
	Shard              = &Kind{"Shard", customGroup + "/v1", customGroup + "/shards", false}
	Tenant             = &Kind{"Tenant", customGroup + "/v1", customGroup + "/tenants", true}
	Definition         = &Kind{
		"CustomResourceDefinition", "apiextensions.k8s.io/v1", "apiextensions.k8s.io/customresourcedefinitions", true,
	}

	// Kinds lists all of them.
	Kinds = []*Kind{
		Namespace, Secret, ConfigMap, Claim, Volume, Pod, Deployment, ReplicaSet, StatefulSet, ControllerRevision, Job,
		CronJob, Database, Shard, Tenant, Definition,
	}
)

// FindKind returns the element of Kinds with the given name.
func FindKind(name string) *Kind {
	return Kinds[slices.IndexFunc(Kinds, func(kind *Kind) bool { return kind.Name == name })]
}

func (k *Kind) isCustom() bool { return k == Database || k == Shard || k == Tenant }

func (k *Kind) isData() bool { return k == Secret || k == ConfigMap || k == Claim || k == Volume }

func (k *Kind) isContainer() bool { return k == Namespace || k == Definition }

// GetDefinitionRef returns the Ref of the CRD of a custom kind.
func (k *Kind) GetDefinitionRef() Ref {
	return Ref{Kind: Definition, Name: path.Base(k.Path) + "." + customGroup}
}

// Ref identifies a key. With an empty Name, it identifies the keys of Kind in Namespace.
type Ref struct {
	Kind            *Kind
	Namespace, Name string
}

// GetKey returns the storage key, or the key prefix if Name is empty.
func (r Ref) GetKey() string {
	if r.Kind.IsClusterScoped {
		return keyPrefix + r.Kind.Path + "/" + r.Name
	}
	return keyPrefix + r.Kind.Path + "/" + r.Namespace + "/" + r.Name
}

func (r Ref) String() string { return path.Join(strings.ToLower(r.Kind.Name), r.Namespace, r.Name) }

// ParseKey is the inverse of GetKey. isKnown is false for a key of none of the Kinds.
func ParseKey(key string) (ref Ref, isKnown bool) {
	for _, kind := range Kinds {
		if name, hasPrefix := strings.CutPrefix(key, keyPrefix+kind.Path+"/"); hasPrefix {
			namespace, name := path.Split(name)
			return Ref{kind, strings.TrimSuffix(namespace, "/"), name}, true
		}
	}
	return Ref{}, false
}

// listContainers returns the Namespace and the CRD that the object needs.
func (r Ref) listContainers() (containers []Ref) {
	if !r.Kind.IsClusterScoped {
		containers = append(containers, Ref{Kind: Namespace, Name: r.Namespace})
	}
	if r.Kind.isCustom() {
		containers = append(containers, r.Kind.GetDefinitionRef())
	}
	return containers
}

// CustomObject is an object that is stored as JSON: a custom resource or a CRD.
type CustomObject[Spec any] struct {
	metav1.TypeMeta   `json:",inline"`
	metav1.ObjectMeta `json:"metadata"`
	Spec              Spec            `json:"spec"`
	Status            json.RawMessage `json:"status,omitempty"`
}

// CustomResource is a Database, Shard or Tenant.
type CustomResource = CustomObject[Options]

type definitionObject = CustomObject[json.RawMessage]

// DeepCopyObject shares the slices in Spec and Status, which are never modified in place.
func (o *CustomObject[Spec]) DeepCopyObject() runtime.Object {
	return &CustomObject[Spec]{o.TypeMeta, *o.DeepCopy(), o.Spec, o.Status}
}

func encodeObject(kind *Kind, object Object) []byte {
	if !kind.isCustom() && kind != Definition {
		return []byte(kubetest.Encode(object))
	}
	value, err := json.Marshal(object)
	if err != nil {
		panic(fmt.Sprintf("encode %s %s: %v", kind.Name, object.GetName(), err))
	}
	return value
}

// DecodeObject decodes a stored value, or the JSON form of an object.
func DecodeObject(kind *Kind, value []byte) (Object, error) {
	var object Object = &CustomResource{}
	if kind == Definition {
		object = &definitionObject{}
	} else if !kind.isCustom() {
		decoded, err := runtime.Decode(scheme.Codecs.UniversalDeserializer(), value)
		object, _ = decoded.(Object)
		return object, err
	}
	return object, json.Unmarshal(value, object)
}

// GetContent returns the fields of object that differ between its versions and that a restore reverts.
func GetContent(object Object) string {
	switch object := object.(type) {
	case *corev1.Secret:
		return string(object.Data[contentField])
	case *corev1.ConfigMap:
		return object.Data[contentField]
	case *CustomResource:
		return object.Spec.Content
	case *appsv1.Deployment:
		return fmt.Sprint(getImage(&object.Spec.Template), " replicas=", *object.Spec.Replicas, " paused=", object.Spec.Paused)
	case *appsv1.StatefulSet:
		return fmt.Sprint(getImage(&object.Spec.Template), " replicas=", *object.Spec.Replicas)
	case *batchv1.CronJob:
		return getImage(&object.Spec.JobTemplate.Spec.Template)
	}
	return ""
}

// SetContent sets the data of a Secret, ConfigMap or custom resource, or the image of a workload.
func SetContent(object Object, content string) {
	switch object := object.(type) {
	case *corev1.Secret:
		object.Data = map[string][]byte{contentField: []byte(content)}
	case *corev1.ConfigMap:
		object.Data = map[string]string{contentField: content}
	case *CustomResource:
		object.Spec.Content = content
	case *appsv1.Deployment:
		object.Spec.Template.Spec.Containers[0].Image = content
	case *appsv1.StatefulSet:
		object.Spec.Template.Spec.Containers[0].Image = content
	case *batchv1.CronJob:
		object.Spec.JobTemplate.Spec.Template.Spec.Containers[0].Image = content
	}
}

func getImage(template *corev1.PodTemplateSpec) string { return template.Spec.Containers[0].Image }

// lineage is a UID without its last group. It identifies an object across restores.
type lineage string

func getLineage(uid types.UID) lineage {
	return lineage(uid[:strings.LastIndexByte(string(uid), '-')+1])
}

// NewOwnerReference returns a reference to owner. A controller reference also blocks a foreground deletion.
func NewOwnerReference(kind *Kind, owner metav1.Object, isController bool) metav1.OwnerReference {
	reference := metav1.OwnerReference{
		APIVersion: kind.APIVersion, Kind: kind.Name, Name: owner.GetName(), UID: owner.GetUID(),
	}
	if isController {
		reference.Controller, reference.BlockOwnerDeletion = new(true), new(true)
	}
	return reference
}

func addOwner(object Object, owner *incarnation, isController bool) {
	removeOwner(object, owner.uid)
	reference := NewOwnerReference(owner.Kind, owner.object, isController)
	object.SetOwnerReferences(append(object.GetOwnerReferences(), reference))
}

func removeOwner(object Object, uid types.UID) {
	object.SetOwnerReferences(slices.DeleteFunc(object.GetOwnerReferences(),
		func(reference metav1.OwnerReference) bool { return reference.UID == uid }))
}

func findOwnerReference(object Object, uid types.UID) *metav1.OwnerReference {
	references := object.GetOwnerReferences()
	for index := range references {
		if references[index].UID == uid {
			return &references[index]
		}
	}
	return nil
}

func hasController(object Object) bool { return metav1.GetControllerOfNoCopy(object) != nil }

func hasFinalizer(object Object, name string) bool {
	return slices.Contains(object.GetFinalizers(), name)
}

func removeFinalizers(object Object, names ...string) {
	object.SetFinalizers(slices.DeleteFunc(object.GetFinalizers(),
		func(name string) bool { return slices.Contains(names, name) }))
}
