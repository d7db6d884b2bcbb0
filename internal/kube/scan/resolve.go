package scan

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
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
func (s *Store) Resolve(ctx context.Context, name Name) (kube.Selection, kube.Ref, error) {
	resource, err := s.FindResource(ctx, name.Type)
	plural, group, _ := strings.Cut(strings.ToLower(name.Type), ".")
	if errors.Is(err, rpctypes.ErrPermissionDenied) && strings.Contains(group, ".") && name.Namespace != "" {
		// PLURAL.GROUP determines the keys without the CRD.
		resource, err = &kube.Resource{Path: group + "/" + plural, Namespaced: true}, nil
	}
	if err != nil {
		return kube.Selection{}, kube.Ref{}, err
	}
	ref := kube.Ref{Prefix: s.Prefix, Path: resource.Path, Name: name.Object}
	if resource.Namespaced {
		if ref.Namespace = name.Namespace; ref.Namespace == "" && ref.Name != "" {
			ref.Namespace = "default"
		}
	}
	// Some types, such as PodDisruptionBudget, permit upper-case names. Among RBAC objects these are common.
	if lowerName := strings.ToLower(ref.Name); lowerName != ref.Name && resource.Group != kube.GroupRBAC {
		if isExact, err := s.HasHistory(ctx, kube.SelectRef(ref)); err != nil {
			return kube.Selection{}, kube.Ref{}, err
		} else if !isExact {
			ref.Name = lowerName
		}
	}
	if ref.Path == kube.PathCRDs && ref.Name != "" && !strings.Contains(ref.Name, ".") {
		if defined, err := s.FindResource(ctx, ref.Name); err == nil {
			ref.Name = defined.Plural + "." + defined.Group
		}
	}
	return kube.SelectRef(ref), ref, nil
}

// FindResource returns the resource that typeName denotes: a plural, kind or short name in any letter case, with an
// optional group. It also finds a custom resource whose definition was deleted inside the window.
func (s *Store) FindResource(ctx context.Context, typeName string) (*kube.Resource, error) {
	typeName = strings.ToLower(typeName)
	builtin := kube.FindBuiltinResource(func(resource *kube.Resource) bool { return resource.MatchesName(typeName) })
	if builtin != nil {
		custom, err := s.findOverridingResource(ctx, builtin, typeName)
		if errors.Is(err, rpctypes.ErrPermissionDenied) {
			return builtin, nil // For a user who cannot read the CRDs, none overrides it.
		}
		return cmp.Or(custom, builtin), err
	}
	custom, err := s.findCustomResource(ctx, "",
		func(resource *kube.Resource) bool { return resource.MatchesName(typeName) }, typeName)
	if custom != nil || err != nil {
		return custom, err
	}
	if s.Backup != nil {
		return s.Backup.FindResource(ctx, typeName)
	}
	if len(s.EarlierClients) > 0 {
		return s.newEarlierStore().FindResource(ctx, typeName)
	}
	for version, err := range s.ListVersions(ctx, kube.SelectRef(kube.Ref{Prefix: s.Prefix, Path: kube.PathCRDs}), client.ListOptions{WithValues: true, PageSize: searchPageSize}) {
		if err == nil && !isDeletion(version) {
			newest := s.newVersionEntry(ctx, version)
			if newest.IsEncrypted() {
				return nil, fmt.Errorf("%w %q: CustomResourceDefinitions cannot be read: %w", ErrUnknownType, typeName,
					newest.DecodeErr)
			}
			break
		}
	}
	return nil, fmt.Errorf("%w %q", ErrUnknownType, typeName)
}

// findOverridingResource returns the custom resource that kubectl would prefer to builtin, which matches typeName, or
// nil. A full name precedes a short name, and a built-in resource counts only if the API server has it.
func (s *Store) findOverridingResource(
	ctx context.Context,
	builtin *kube.Resource,
	typeName string,
) (*kube.Resource, error) {
	name, _, _ := strings.Cut(typeName, ".")
	isServed := true
	if slices.Contains(kube.OptionalResources, builtin.Path) {
		var err error
		isServed, err = s.HasHistory(ctx, kube.SelectRef(kube.Ref{Prefix: s.Prefix, Path: builtin.Path}))
		if err != nil {
			return nil, err
		}
	}
	if isServed && builtin.HasFullName(name) {
		return nil, nil
	}
	// CRDs can be large. Their names start with the plural, which keeps all of the singular but its last letter.
	namePrefix := name[:len(name)-1]
	if !isServed {
		namePrefix = ""
	}
	matches := func(resource *kube.Resource) bool {
		return resource.MatchesName(typeName) && (!isServed || resource.HasFullName(name))
	}
	custom, err := s.findCustomResource(ctx, namePrefix, matches, typeName)
	if custom == nil && err == nil && s.Backup != nil {
		return s.Backup.findCustomResource(ctx, namePrefix, matches, typeName)
	}
	return custom, err
}

// findCustomResource returns the match among the live CRDs, or else the deleted ones, whose names have namePrefix, or
// nil.
func (s *Store) findCustomResource(
	ctx context.Context,
	namePrefix string,
	matches func(*kube.Resource) bool,
	typeName string,
) (*kube.Resource, error) {
	for _, list := range []func(context.Context, string) ([]*kube.Resource, error){s.ListCustomResources, s.ListDeletedCustomResources} {
		resources, err := list(ctx, kube.Ref{Prefix: s.Prefix, Path: kube.PathCRDs, Name: namePrefix}.GetKey())
		if err != nil {
			return nil, err
		}
		resources = slices.DeleteFunc(resources, func(resource *kube.Resource) bool { return !matches(resource) })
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
func (s *Store) ListNamespaces(ctx context.Context, ref kube.Ref, limit int) ([]string, error) {
	var namespaces []string
	allNamespaces := kube.SelectRef(kube.Ref{Prefix: ref.Prefix, Path: ref.Path})
	for version, err := range s.ListVersions(ctx, allNamespaces, client.ListOptions{KeyContains: "/" + ref.Name}) {
		if err != nil {
			return namespaces, err
		}
		found := kube.ParseKey(ref.Prefix, string(version.GetKey()))
		if found.Name == ref.Name && !slices.Contains(namespaces, found.Namespace) {
			if namespaces = append(namespaces, found.Namespace); len(namespaces) == limit {
				break
			}
		}
	}
	if len(namespaces) == 0 && s.Backup != nil {
		return s.Backup.ListNamespaces(ctx, ref, limit)
	}
	return namespaces, nil
}

// ListCustomResources returns the resources that the live CRDs under keyPrefix define.
func (s *Store) ListCustomResources(ctx context.Context, keyPrefix string) ([]*kube.Resource, error) {
	var resources []*kube.Resource
	err := s.ScanPrefix(ctx, keyPrefix, func(keyValue *mvccpb.KeyValue) {
		resources = kube.AppendCustomResource(resources, s.NewEntry(ctx, keyValue).Object)
	})
	return resources, err
}

// ListDeletedCustomResources returns the resources of the CRDs under keyPrefix that were deleted in the window.
func (s *Store) ListDeletedCustomResources(ctx context.Context, keyPrefix string) ([]*kube.Resource, error) {
	var resources []*kube.Resource
	isListed := map[string]bool{}
	definitions := kube.Selection{Keys: client.SelectPrefix(keyPrefix)}
	for version, err := range s.ListVersions(ctx, definitions, client.ListOptions{MinRevision: 1, WithPrevious: true, DeletionsOnly: true}) {
		if err != nil {
			return nil, err
		}
		if key := string(version.GetKey()); isDeletion(version) && !isListed[key] {
			isListed[key] = true
			object, _ := s.DecodeValue(ctx, key, version.GetPreviousValue())
			resources = kube.AppendCustomResource(resources, object)
		}
	}
	return resources, nil
}
