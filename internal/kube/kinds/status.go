package kinds

import (
	"context"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// hasOrdinaryStatusChange reports whether the source and the live version of a custom resource differ in a status that
// is an ordinary field, because the CRD has no status subresource.
func (e *Evaluation) hasOrdinaryStatusChange(ctx context.Context, step *plan.Step) bool {
	source, live := step.Source.Object, step.Live.GetObject()
	if source == nil || live == nil || !step.Ref.IsCustom() || kube.HasEqualStatus(source, live) {
		return false
	}
	defined := e.getDefinition(
		e.GetLive(ctx, kube.Ref{Prefix: step.Ref.Prefix, Path: kube.PathCRDs, Name: step.Ref.GetTypeName()}.GetKey()))
	for _, version := range defined.Spec.Versions {
		if version.Name == live.Kind.Version {
			return version.Subresources.Status == nil && defined.Spec.Subresources.Status == nil
		}
	}
	return false
}

// ShouldRestoreStatus reports whether the status is restored like any other field. Controllers record finished work
// there, so that needs RepeatWork unless only users have written it.
func (e *Evaluation) ShouldRestoreStatus(ctx context.Context, step *plan.Step) bool {
	if !e.hasOrdinaryStatusChange(ctx, step) {
		return false
	}
	sourceHasUser, sourceHasController := kube.ClassifyStatusManagers(step.Source.Object)
	liveHasUser, liveHasController := kube.ClassifyStatusManagers(step.Live.Object)
	return e.request.RepeatWork || (sourceHasUser || liveHasUser) && !sourceHasController && !liveHasController
}

// IsUnchangedSince reports whether version differs from earlier, another version of the step's key, in nothing that the
// step restores.
func IsUnchangedSince(s *plan.Step, version, earlier *kube.Entry) bool {
	return version.IsEquivalent(earlier) &&
		(!s.RestoresStatus || version.GetObject() == nil || kube.HasEqualStatus(version.Object, earlier.Object))
}

// CheckOrdinaryStatus reports an ordinary status that the step keeps, and refuses to keep a user's part of it.
func (e *Evaluation) CheckOrdinaryStatus(ctx context.Context, step *plan.Step) {
	if step.RestoresStatus || !e.hasOrdinaryStatusChange(ctx, step) {
		return
	}
	const reason = "its status differs and is kept, although its CRD has no status subresource; --repeat-work restores that too"
	switch hasUser, hasController := kube.ClassifyStatusManagers(step.Live.Object); {
	case hasUser && !hasController || kube.HasUserStatusChange(step.Source.Object, step.Live.Object):
		step.SetAction(
			kube.ActionConflict,
			"both a user and a controller have written its status, for which its CRD has no subresource; "+
				"--repeat-work restores the whole status",
		)
	case step.Action == kube.ActionUnchanged:
		step.SetAction(kube.ActionSkip, reason)
	default:
		step.AddDetail(reason)
	}
}
