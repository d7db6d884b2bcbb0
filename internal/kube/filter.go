package kube

import (
	"context"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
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
func (f *Filter) HasTerms() bool { return len(f.Labels)+len(f.ExcludedRefs)+len(f.ExcludedKeys) > 0 }

// ExcludesKey reports whether key is omitted, whatever its labels are.
func (f *Filter) ExcludesKey(key string) bool {
	return f.OnlyKeys != nil && !f.OnlyKeys[key] || f.matchesExclusion(key)
}

// matchesExclusion is ExcludesKey without OnlyKeys, which does not omit the dependents that a recreated owner needs.
func (f *Filter) matchesExclusion(key string) bool {
	return slices.ContainsFunc(f.ExcludedKeys, func(excluded string) bool {
		return key == excluded || strings.HasSuffix(excluded, "/") && strings.HasPrefix(key, excluded)
	}) ||
		slices.ContainsFunc(f.ExcludedRefs, func(excluded Ref) bool {
			ref := parseKey(excluded.Prefix, key)
			return excluded.HasContent() && slices.Contains(ref.listContainers(), excluded) || ref.Path == excluded.Path &&
				(excluded.Name == "" || excluded.Name == ref.Name) && (excluded.Namespace == "" || excluded.Namespace == ref.Namespace)
		})
}

// labelMatch accumulates the result of Filter.Labels over the versions of one object.
type labelMatch struct{ isMatched, isRejected, isUnreadable bool }

func (m *labelMatch) addVersion(filter *Filter, scope Selection, version *entry) {
	if version.getObject() == nil {
		m.isUnreadable = m.isUnreadable || version.isKubernetes()
		return
	}
	metadata, matchesAll := version.object.metadata, true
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

func (m *labelMatch) mayMatch() bool { return !m.isRejected && (m.isMatched || m.isUnreadable) }

// MayMatchChange reports whether Labels selects a change between two results of DecodeValue, or cannot be evaluated.
func (f *Filter) MayMatchChange(scope Selection, objects [2]*Object, decodeErrs [2]error) bool {
	var match labelMatch
	for index, object := range objects {
		match.addVersion(f, scope, &entry{object: object, decodeErr: decodeErrs[index]})
	}
	return len(f.Labels) == 0 || match.mayMatch()
}

// filterByLabels returns the steps that may match at their readRevision or at laterRevision, where zero means now.
func (p *Plan) filterByLabels(ctx context.Context, steps []*Step, laterRevision int64) ([]*Step, error) {
	if len(p.request.Filter.Labels) == 0 {
		return steps, nil
	}
	for _, getRevision := range []func(*Step) int64{(*Step).getReadRevision, func(*Step) int64 { return laterRevision }} {
		err := p.store.readSteps(ctx, steps, getRevision, func(ctx context.Context, step *Step, keyValue *mvccpb.KeyValue, err error) error {
			step.labelMatch.addVersion(&p.request.Filter, p.request.Selection, p.store.newEntry(ctx, keyValue))
			return step.ignoreExpiry(step.isLastVersion, err)
		})
		if err != nil {
			return nil, err
		}
	}
	// For a named Namespace or CRD, the selector applies to its content.
	return slices.DeleteFunc(steps, func(step *Step) bool {
		isNamedContainer := step.isNamed && parseKey(p.store.Prefix, step.Key).HasContent()
		return !step.labelMatch.mayMatch() && !isNamedContainer
	}), nil
}

// ListChangedKeys returns, in ascending order, the selected keys that may differ between fromRevision and toRevision,
// where zero means now.
func (s *Store) ListChangedKeys(ctx context.Context, scope Selection, filter Filter, fromRevision, toRevision int64) ([]string, error) {
	if toRevision != 0 && toRevision < fromRevision {
		fromRevision, toRevision = toRevision, fromRevision
	}
	plan := s.newPlan(Request{Selection: scope, Filter: filter})
	steps, err := plan.listChangedKeys(ctx, scope, false, fromRevision, func(key string) bool {
		return excludedResources[parseKey(s.Prefix, key).Path] != ""
	})
	if err == nil {
		steps, err = plan.filterByLabels(ctx, steps, toRevision)
	}
	keys := make([]string, len(steps))
	for index, step := range steps {
		keys[index] = step.Key
	}
	slices.Sort(keys)
	return keys, err
}
