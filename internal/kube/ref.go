package kube

import (
	"slices"
	"strings"
)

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
	return Ref{Prefix: prefix, Path: pathNamespaces, Name: namespace}
}

// parseKey splits key, and returns the zero Ref unless it has the layout that an API server with prefix writes.
func parseKey(prefix, key string) Ref {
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

// getResourcePrefix returns the common prefix of the keys of all objects of the Ref's resource.
func (r Ref) getResourcePrefix() string { return Ref{Prefix: r.Prefix, Path: r.Path}.GetKey() }

// GetTypeName returns the name of the object's type in a form that kubectl accepts.
func (r Ref) GetTypeName() string {
	if resource := findResourceByPath(r.Path); resource != nil {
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
func (r Ref) HasContent() bool { return r.Path == pathNamespaces || r.Path == pathCRDs }

// getContent selects the objects of a Ref that HasContent.
func (r Ref) getContent() Selection {
	if r.Path == pathNamespaces {
		return SelectNamespace(r.Prefix, r.Name)
	}
	plural, group, _ := strings.Cut(r.Name, ".")
	return selectRef(Ref{Prefix: r.Prefix, Path: group + "/" + plural})
}

func (r Ref) isCustom() bool {
	return strings.Contains(r.Path, "/") && findResourceByPath(r.Path) == nil
}

// listContainers returns the Namespace and the CRD without which the API server cannot serve the object.
func (r Ref) listContainers() []Ref {
	var containers []Ref
	if r.Namespace != "" {
		containers = append(containers, GetNamespaceRef(r.Prefix, r.Namespace))
	}
	if r.isCustom() {
		containers = append(containers, Ref{Prefix: r.Prefix, Path: pathCRDs, Name: r.GetTypeName()})
	}
	return containers
}
