package kinds

import (
	"cmp"
	"context"
	"slices"

	"k8s.io/apimachinery/pkg/runtime/schema"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// checkDefinitionVersions keeps status.storedVersions of a live CRD complete, as the API server does in an update. It
// then refuses to remove a version in which objects may be stored.
func (e *Evaluation) checkDefinitionVersions(ctx context.Context, step *plan.Step) {
	old, storedVersions := e.getDefinition(step.Source), e.getDefinition(step.Live).Status.StoredVersions
	for _, stored := range storedVersions {
		if !old.HasVersion(stored) {
			step.SetAction(kube.ActionConflict, "objects are stored as version %s, which the old definition lacks",
				stored)
			return
		}
	}
	completed := old.AppendStorageVersion(storedVersions)
	if len(storedVersions) > 0 &&
		len(completed) > len(storedVersions) {
		step.EditValue(func(edited *kube.Document) {
			status := edited.OpenMessage(edited.Body, edited.Status)
			status.SetField(kube.FieldStoredVersions, [][]byte{edited.EncodeJSON(completed)})
			edited.SetMessage(edited.Body, edited.Status, status)
		})
	}
	e.checkBackends(ctx, step)
}

// CheckAPIVersion refuses an object that the API server could not decode, now or after the next change of its CRD,
// which fails every list of its type. It also refuses to combine the source with a live status of another schema.
func (e *Evaluation) CheckAPIVersion(ctx context.Context, step *plan.Step) {
	source, live := step.Source.Object, step.Live.GetObject()
	if source == nil || step.Ref.IsCustom() && e.convertCustomResource(ctx, step) || live == nil ||
		live.Kind == source.Kind {
		return
	}
	if !kube.HasEqualStatus(source, live) {
		step.SetAction(kube.ActionConflict,
			"it was stored as version %s, and its live status, of version %s, cannot be converted; change it through the API",
			source.Kind.Version, live.Kind.Version)
	}
}

// convertCustomResource gives the value a version that the CRD lists as stored, if possible that of the live object.
// Without a webhook, the API server's conversion changes only apiVersion too.
func (e *Evaluation) convertCustomResource(ctx context.Context, step *plan.Step) (isDecided bool) {
	definitionRef := kube.Ref{Prefix: step.Ref.Prefix, Path: kube.PathCRDs, Name: step.Ref.GetTypeName()}
	result, kind := e.GetResult(ctx, definitionRef.GetKey()), step.Source.Object.Kind
	defined := e.getDefinition(result)
	// A live definition keeps its status.
	storedVersions := defined.AppendStorageVersion(
		e.getDefinition(cmp.Or(e.GetLive(ctx, definitionRef.GetKey()), result)).Status.StoredVersions)
	isStored := slices.Contains(storedVersions, kind.Version) || len(storedVersions) == 0
	switch {
	case len(defined.Spec.Versions) == 0:
		return false
	case !defined.HasVersion(kind.Version):
		step.SetAction(kube.ActionConflict, "it is stored as version %s, which %s lacks; add that version first",
			kind.Version, definitionRef)
		return true
	case defined.Spec.Conversion.Strategy == kube.ConversionWebhook:
		if !isStored {
			step.SetAction(kube.ActionConflict,
				"it is stored as version %s; add that to status.storedVersions of %s first", kind.Version,
				definitionRef)
		}
		return !isStored
	}
	version := kind.Version
	if live := step.Live.GetObject(); live != nil {
		version = live.Kind.Version
	} else if !isStored {
		version = storedVersions[len(storedVersions)-1]
		step.AddDetail("converted to version %s, because status.storedVersions of its CRD omits %s", version,
			kind.Version)
	}
	if version != kind.Version {
		step.Fields = slices.DeleteFunc(slices.Clone(step.Fields),
			func(name string) bool { return name == kube.FieldAPIVersion.Name })
		step.EditValue(func(edited *kube.Document) {
			edited.Body.SetField(kube.FieldAPIVersion,
				[][]byte{edited.EncodeJSON(schema.GroupVersion{Group: kind.Group, Version: version}.String())})
		})
	}
	return true
}

func (e *Evaluation) getDefinition(version *kube.Entry) *kube.Definition {
	if e.definitions[version] == nil {
		e.definitions[version] = kube.ConvertEntry[kube.Definition](version)
	}
	return e.definitions[version]
}
