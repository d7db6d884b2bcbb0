package kube

import (
	"slices"

	"k8s.io/apimachinery/pkg/runtime/schema"
)

// Definition holds the fields of a CustomResourceDefinition that this package needs.
type Definition struct {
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

// ConversionWebhook is the strategy of a CRD whose versions can have different schemas.
const ConversionWebhook = "Webhook"

type definitionVersion struct {
	Name         string                 `json:"name"`
	Storage      bool                   `json:"storage"`
	Subresources definitionSubresources `json:"subresources"`
}

type definitionSubresources struct {
	Status *struct{} `json:"status"`
}

// AppendCustomResource appends the resource that object defines, unless object is nil or malformed.
func AppendCustomResource(resources []*Resource, object *Object) []*Resource {
	var defined Definition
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

// HasVersion reports whether the CRD defines the API version name.
func (d *Definition) HasVersion(name string) bool {
	return slices.ContainsFunc(d.Spec.Versions, func(version definitionVersion) bool { return version.Name == name })
}

// AppendStorageVersion returns storedVersions with the definition's storage version, and does not modify them.
func (d *Definition) AppendStorageVersion(storedVersions []string) []string {
	for _, version := range d.Spec.Versions {
		if version.Storage && !slices.Contains(storedVersions, version.Name) {
			return append(slices.Clone(storedVersions), version.Name)
		}
	}
	return storedVersions
}
