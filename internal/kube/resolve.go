package kube

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"k8s.io/apimachinery/pkg/runtime/schema"

	"github.com/voskar-cloud/revstore/client"
)

// ErrUnknownType reports a name that matches no built-in resource and no retained CustomResourceDefinition.
var ErrUnknownType = errors.New("unknown resource type")

// Name denotes objects as kubectl's arguments do.
type Name struct {
	Type string
	// Object is empty for all objects of the type.
	Object string
	// Namespace is empty for all namespaces if Object is empty, and otherwise for the namespace "default".
	Namespace string
}

// Resolve returns the keys that name denotes, and their Ref.
func (s *Store) Resolve(ctx context.Context, name Name) (Selection, Ref, error) {
	resource, err := s.FindResource(ctx, name.Type)
	if err != nil {
		return Selection{}, Ref{}, err
	}
	ref := Ref{Prefix: s.Prefix, Path: resource.Path, Name: name.Object}
	if resource.Namespaced {
		if ref.Namespace = name.Namespace; ref.Namespace == "" && ref.Name != "" {
			ref.Namespace = "default"
		}
	}
	// Some types, such as PodDisruptionBudget, permit upper-case names. Among RBAC objects these are common.
	if lowerName := strings.ToLower(ref.Name); lowerName != ref.Name && resource.Group != groupRBAC {
		if isExact, err := s.HasHistory(ctx, selectRef(ref)); err != nil {
			return Selection{}, Ref{}, err
		} else if !isExact {
			ref.Name = lowerName
		}
	}
	if ref.Path == pathCRDs && ref.Name != "" && !strings.Contains(ref.Name, ".") {
		if defined, err := s.FindResource(ctx, ref.Name); err == nil {
			ref.Name = defined.Plural + "." + defined.Group
		}
	}
	return selectRef(ref), ref, nil
}

// FindResource returns the resource that typeName denotes: a plural, kind or short name in any letter case, with an
// optional group. It also finds a custom resource whose definition was deleted inside the window.
func (s *Store) FindResource(ctx context.Context, typeName string) (*Resource, error) {
	typeName = strings.ToLower(typeName)
	builtin := findBuiltinResource(func(resource *Resource) bool { return resource.matchesName(typeName) })
	if builtin != nil {
		custom, err := s.findOverridingResource(ctx, builtin, typeName)
		return cmp.Or(custom, builtin), err
	}
	custom, err := s.findCustomResource(ctx, "", func(resource *Resource) bool { return resource.matchesName(typeName) }, typeName)
	if custom != nil || err != nil {
		return custom, err
	}
	if s.backup != nil {
		return s.backup.FindResource(ctx, typeName)
	}
	for version, err := range s.ListVersions(ctx, selectRef(Ref{Prefix: s.Prefix, Path: pathCRDs}), client.ListOptions{WithValues: true, PageSize: searchPageSize}) {
		if err == nil && !isDeletion(version) {
			newest := s.newVersionEntry(ctx, version)
			if newest.isEncrypted() {
				return nil, fmt.Errorf("%w %q: CustomResourceDefinitions cannot be read: %w", ErrUnknownType, typeName, newest.decodeErr)
			}
			break
		}
	}
	return nil, fmt.Errorf("%w %q", ErrUnknownType, typeName)
}

// findOverridingResource returns the custom resource that kubectl would prefer to builtin, which matches typeName, or nil.
// A full name precedes a short name, and a built-in resource counts only if the API server has it.
func (s *Store) findOverridingResource(ctx context.Context, builtin *Resource, typeName string) (*Resource, error) {
	name, _, _ := strings.Cut(typeName, ".")
	isServed := true
	if slices.Contains(optionalResources, builtin.Path) {
		var err error
		isServed, err = s.HasHistory(ctx, selectRef(Ref{Prefix: s.Prefix, Path: builtin.Path}))
		if err != nil {
			return nil, err
		}
	}
	if isServed && builtin.hasFullName(name) {
		return nil, nil
	}
	// CRDs can be large. Their names start with the plural, which keeps all of the singular but its last letter.
	namePrefix := name[:len(name)-1]
	if !isServed {
		namePrefix = ""
	}
	matches := func(resource *Resource) bool {
		return resource.matchesName(typeName) && (!isServed || resource.hasFullName(name))
	}
	custom, err := s.findCustomResource(ctx, namePrefix, matches, typeName)
	if custom == nil && err == nil && s.backup != nil {
		return s.backup.findCustomResource(ctx, namePrefix, matches, typeName)
	}
	return custom, err
}

// findCustomResource returns the match among the live CRDs, or else the deleted ones, whose names have namePrefix, or nil.
func (s *Store) findCustomResource(ctx context.Context, namePrefix string, matches func(*Resource) bool, typeName string) (*Resource, error) {
	for _, list := range []func(context.Context, string) ([]*Resource, error){s.listCustomResources, s.listDeletedCustomResources} {
		resources, err := list(ctx, Ref{Prefix: s.Prefix, Path: pathCRDs, Name: namePrefix}.GetKey())
		if err != nil {
			return nil, err
		}
		resources = slices.DeleteFunc(resources, func(resource *Resource) bool { return !matches(resource) })
		if len(resources) == 1 {
			return resources[0], nil
		}
		if len(resources) > 1 {
			var names []string
			for _, resource := range resources {
				names = append(names, resource.Plural+"."+resource.Group)
			}
			return nil, fmt.Errorf("resource type %q is ambiguous: use one of %s", typeName, strings.Join(names, ", "))
		}
	}
	return nil, nil
}

// ListNamespaces returns up to limit namespaces that have, or had, an object with the type and name of ref.
func (s *Store) ListNamespaces(ctx context.Context, ref Ref, limit int) ([]string, error) {
	var namespaces []string
	allNamespaces := selectRef(Ref{Prefix: ref.Prefix, Path: ref.Path})
	for version, err := range s.ListVersions(ctx, allNamespaces, client.ListOptions{KeyContains: "/" + ref.Name}) {
		if err != nil {
			return namespaces, err
		}
		found := parseKey(ref.Prefix, string(version.GetKey()))
		if found.Name == ref.Name && !slices.Contains(namespaces, found.Namespace) {
			if namespaces = append(namespaces, found.Namespace); len(namespaces) == limit {
				break
			}
		}
	}
	if len(namespaces) == 0 && s.backup != nil {
		return s.backup.ListNamespaces(ctx, ref, limit)
	}
	return namespaces, nil
}

// definition holds the fields of a CustomResourceDefinition that this package needs.
type definition struct {
	Spec struct {
		Group string `json:"group"`
		Scope string `json:"scope"`
		Names struct {
			Kind       string   `json:"kind"`
			Plural     string   `json:"plural"`
			Singular   string   `json:"singular"`
			ShortNames []string `json:"shortNames"`
		} `json:"names"`
		Versions []definitionVersion `json:"versions"`
		// CRDs are stored as v1beta1, which has the subresources here if they are equal in all versions.
		Subresources definitionSubresources `json:"subresources"`
		Conversion   struct {
			Strategy string `json:"strategy"`
		} `json:"conversion"`
	} `json:"spec"`
	Status struct {
		StoredVersions []string `json:"storedVersions"`
	} `json:"status"`
}

// conversionWebhook is the strategy of a CRD whose versions can have different schemas.
const conversionWebhook = "Webhook"

type definitionVersion struct {
	Name         string                 `json:"name"`
	Storage      bool                   `json:"storage"`
	Subresources definitionSubresources `json:"subresources"`
}

type definitionSubresources struct {
	Status *struct{} `json:"status"`
}

// appendCustomResource appends the resource that object defines, unless object is nil or malformed.
func appendCustomResource(resources []*Resource, object *Object) []*Resource {
	var defined definition
	if object == nil || object.convertTo(&defined) != nil {
		return resources
	}
	spec := defined.Spec
	return append(resources, &Resource{
		GroupKind:  schema.GroupKind{Group: spec.Group, Kind: spec.Names.Kind},
		Plural:     spec.Names.Plural,
		singular:   spec.Names.Singular,
		Aliases:    spec.Names.ShortNames,
		Namespaced: spec.Scope == "Namespaced",
		Path:       spec.Group + "/" + spec.Names.Plural,
	})
}

func (s *Store) listCustomResources(ctx context.Context, keyPrefix string) ([]*Resource, error) {
	var resources []*Resource
	err := s.scanPrefix(ctx, keyPrefix, func(keyValue *mvccpb.KeyValue) {
		resources = appendCustomResource(resources, s.newEntry(ctx, keyValue).object)
	})
	return resources, err
}

func (s *Store) listDeletedCustomResources(ctx context.Context, keyPrefix string) ([]*Resource, error) {
	var resources []*Resource
	isListed := map[string]bool{}
	definitions := Selection{Keys: client.SelectPrefix(keyPrefix)}
	for version, err := range s.ListVersions(ctx, definitions, client.ListOptions{MinRevision: 1, WithPrevious: true, DeletionsOnly: true}) {
		if err != nil {
			return nil, err
		}
		if key := string(version.GetKey()); isDeletion(version) && !isListed[key] {
			isListed[key] = true
			object, _ := s.DecodeValue(ctx, key, version.GetPreviousValue())
			resources = appendCustomResource(resources, object)
		}
	}
	return resources, nil
}
