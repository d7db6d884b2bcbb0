package kube

import (
	"slices"
	"strings"

	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/selection"
)

// helmNamespaceAnnotation distinguishes the cluster-scoped objects of releases that have the same name.
const helmNamespaceAnnotation = "meta.helm.sh/release-namespace"

var negativeOperators = []selection.Operator{selection.NotEquals, selection.NotIn, selection.DoesNotExist}

// Filter narrows a Selection. The zero value omits nothing.
type Filter struct {
	// Labels must match an object before or after a change, because the change may have added or removed a label. A
	// negative requirement must hold for both versions, so that it always protects the objects that it names.
	Labels labels.Requirements
	// Release, if not nil, must contain an object before or after a change.
	Release *HelmRelease
	// IncludesRecords exempts the records of Release from the exclusion of their type.
	IncludesRecords bool
	// ExcludedRefs are omitted, with the content of a Namespace or CRD. An empty Namespace or Name matches all.
	ExcludedRefs []Ref
	// ExcludedKeys are omitted. One that ends with a slash is a prefix.
	ExcludedKeys []string
	// OnlyKeys, if not nil, omits all other keys, except adoptions, rollout records and the interrupted Jobs of a CronJob.
	OnlyKeys map[string]bool
	// RestoreRevisions holds, for those of OnlyKeys that a restore wrote, the revision of that write.
	RestoreRevisions map[string]int64
}

// IsEmpty reports whether the filter omits nothing.
func (f *Filter) IsEmpty() bool { return !f.HasTerms() && f.OnlyKeys == nil }

// HasTerms reports whether the filter has a selector or an exclusion.
func (f *Filter) HasTerms() bool {
	return f.HasSelector() || len(f.ExcludedRefs)+len(f.ExcludedKeys) > 0
}

// HasSelector reports whether the filter depends on the metadata of objects.
func (f *Filter) HasSelector() bool { return len(f.Labels) > 0 || f.Release != nil }

// HasPositiveLabelTerm reports whether an object without labels fails Labels.
func (f *Filter) HasPositiveLabelTerm() bool {
	return slices.ContainsFunc(f.Labels, func(requirement labels.Requirement) bool {
		return !slices.Contains(negativeOperators, requirement.Operator())
	})
}

// IsRecord reports whether ref is a record of Release.
func (f *Filter) IsRecord(ref Ref) bool {
	return f.Release != nil && f.Release.GetRecordNumber(ref) != 0
}

// ExcludesKey reports whether key is omitted, whatever its labels are.
func (f *Filter) ExcludesKey(key string) bool {
	return f.OnlyKeys != nil && !f.OnlyKeys[key] || f.MatchesExclusion(key)
}

// MatchesExclusion is ExcludesKey without OnlyKeys, which does not omit the dependents that a recreated owner needs.
func (f *Filter) MatchesExclusion(key string) bool {
	return slices.ContainsFunc(f.ExcludedKeys, func(excluded string) bool {
		return key == excluded || strings.HasSuffix(excluded, "/") && strings.HasPrefix(key, excluded)
	}) ||
		slices.ContainsFunc(f.ExcludedRefs, func(excluded Ref) bool {
			ref := ParseKey(excluded.Prefix, key)
			if f.IncludesRecords && excluded.Name == "" && f.IsRecord(ref) {
				return false
			}
			return excluded.HasContent() && slices.Contains(ref.ListContainers(), excluded) || ref.Path == excluded.Path &&
				(excluded.Name == "" || excluded.Name == ref.Name) && (excluded.Namespace == "" || excluded.Namespace == ref.Namespace)
		})
}

// ProtectsVersion reports whether an exclusion or a negative term of Labels names the object of version.
func (f *Filter) ProtectsVersion(version *Entry) bool {
	var match LabelMatch
	match.AddVersion(f, Selection{}, version)
	return match.isRejected || f.MatchesExclusion(string(version.Key))
}

// LabelMatch accumulates the result of Filter.Labels over the versions of one object.
type LabelMatch struct{ isMatched, isRejected, IsUnreadable bool }

// AddVersion tests the labels of version, which may be nil, against filter.
func (m *LabelMatch) AddVersion(filter *Filter, scope Selection, version *Entry) {
	if version.GetObject() == nil {
		m.IsUnreadable = m.IsUnreadable || version.IsKubernetes()
		return
	}
	metadata := version.Object.Metadata
	matchesAll := filter.Release == nil || filter.Release.containsObject(version.Object)
	for _, requirement := range filter.Labels {
		if !requirement.Matches(labels.Set(metadata.GetLabels())) {
			matchesAll = false
			m.isRejected = m.isRejected || slices.Contains(negativeOperators, requirement.Operator())
		}
	}
	releaseNamespace := metadata.GetAnnotations()[helmNamespaceAnnotation]
	isOtherRelease := scope.WithClusterScoped && metadata.GetNamespace() == "" && releaseNamespace != "" && releaseNamespace != scope.Namespace
	m.isMatched = m.isMatched || matchesAll && !isOtherRelease
}

// MayMatch reports whether the added versions match, or could if their labels were readable.
func (m *LabelMatch) MayMatch() bool { return !m.isRejected && (m.isMatched || m.IsUnreadable) }

// MayMatchChange reports whether Labels selects a change between two results of DecodeValue, or cannot be evaluated.
func (f *Filter) MayMatchChange(scope Selection, objects [2]*Object, decodeErrs [2]error) bool {
	var match LabelMatch
	for index, object := range objects {
		match.AddVersion(f, scope, &Entry{Object: object, DecodeErr: decodeErrs[index]})
	}
	return !f.HasSelector() || match.MayMatch()
}
