package kube

import (
	"slices"
	"strings"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime/schema"
)

// ReplacePath returns the Ref of the object with the same namespace and name in the resource with path.
func (r Ref) ReplacePath(path string) Ref {
	r.Path = path
	return r
}

// Ref identifies an object by the parts of its key.
type Ref struct {
	// Prefix is the API server's --etcd-prefix, with a trailing slash.
	Prefix string
	// Path is the Resource's storage path. It is empty for a key that no API server wrote.
	Path      string
	Namespace string
	Name      string
}

// GetNamespaceRef returns the Ref of a Namespace object.
func GetNamespaceRef(prefix, namespace string) Ref {
	return Ref{Prefix: prefix, Path: PathNamespaces, Name: namespace}
}

// ParseKey splits key, and returns the zero Ref unless it has the layout that an API server with prefix writes.
func ParseKey(prefix, key string) Ref {
	rest, hasPrefix := strings.CutPrefix(key, prefix)
	segments := strings.Split(rest, "/")
	pathLength := 1
	if segments[0] == "services" || strings.Contains(segments[0], ".") {
		pathLength = 2
	}
	if !hasPrefix || len(segments) <= pathLength || len(segments) > pathLength+2 || slices.Contains(segments, "") {
		return Ref{}
	}
	ref := Ref{Prefix: prefix, Path: strings.Join(segments[:pathLength], "/"), Name: segments[len(segments)-1]}
	if len(segments) == pathLength+2 {
		ref.Namespace = segments[pathLength]
	}
	return ref
}

// GetKey returns the object's key. Without a Name, it returns the common prefix of the keys that match the Ref.
func (r Ref) GetKey() string {
	key := r.Prefix + r.Path + "/"
	if r.Namespace != "" {
		key += r.Namespace + "/"
	}
	return key + r.Name
}

// GetResourcePrefix returns the common prefix of the keys of all objects of the Ref's resource.
func (r Ref) GetResourcePrefix() string { return Ref{Prefix: r.Prefix, Path: r.Path}.GetKey() }

// GetTypeName returns the name of the object's type in a form that kubectl accepts.
func (r Ref) GetTypeName() string {
	if resource := FindResourceByPath(r.Path); resource != nil {
		return strings.ToLower(resource.Kind)
	}
	if group, plural, isCustom := strings.Cut(r.Path, "/"); isCustom {
		return plural + "." + group
	}
	return r.Path
}

// String returns kubectl's TYPE/NAME form.
func (r Ref) String() string { return r.GetTypeName() + "/" + r.Name }

// HasContent reports whether other objects are deleted with this one because it is their Namespace or CRD.
func (r Ref) HasContent() bool { return r.Path == PathNamespaces || r.Path == PathCRDs }

// GetContent selects the objects of a Ref that HasContent.
func (r Ref) GetContent() Selection {
	if r.Path == PathNamespaces {
		return SelectNamespace(r.Prefix, r.Name)
	}
	plural, group, _ := strings.Cut(r.Name, ".")
	return SelectRef(Ref{Prefix: r.Prefix, Path: group + "/" + plural})
}

// IsCustom reports whether a CRD defines the resource.
func (r Ref) IsCustom() bool {
	return strings.Contains(r.Path, "/") && FindResourceByPath(r.Path) == nil
}

// ListContainers returns the Namespace and the CRD without which the API server cannot serve the object.
func (r Ref) ListContainers() []Ref {
	var containers []Ref
	if r.Namespace != "" {
		containers = append(containers, GetNamespaceRef(r.Prefix, r.Namespace))
	}
	if r.IsCustom() {
		containers = append(containers, Ref{Prefix: r.Prefix, Path: PathCRDs, Name: r.GetTypeName()})
	}
	return containers
}

// DefaultPrefix is the default of kube-apiserver's --etcd-prefix.
const DefaultPrefix = "/registry"

// IsData reports whether the object is a Secret, ConfigMap, claim or volume, whose content no controller can rebuild.
func (r Ref) IsData() bool {
	return r.Path == PathSecrets || r.Path == PathConfigMaps || r.Path == PathClaims || r.Path == PathVolumes
}

// FindOwnerKey returns the key of the object that reference, an owner reference of the Ref's object, names. It returns ""
// if that kind is neither built in nor among customResources.
func (r Ref) FindOwnerKey(reference metav1.OwnerReference, customResources []*Resource) string {
	kind := schema.FromAPIVersionAndKind(reference.APIVersion, reference.Kind).GroupKind()
	resource := FindResourceByKind(kind)
	if resource == nil {
		index := slices.IndexFunc(customResources, func(resource *Resource) bool { return resource.GroupKind == kind })
		if index < 0 {
			return ""
		}
		resource = customResources[index]
	}
	owner := Ref{Prefix: r.Prefix, Path: resource.Path, Name: reference.Name}
	if resource.Namespaced {
		owner.Namespace = r.Namespace
	}
	return owner.GetKey()
}
