package apply

import (
	"cmp"
	"context"
	"strings"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kinds"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// checkJobCleanups names, in the step that causes it, each deletion of a finished Job by its CronJob or its time to
// live. If it has made a step final instead, the other steps must be evaluated again.
func (e *evaluation) checkJobCleanups(ctx context.Context, steps []*plan.Step) (isRefused bool) {
	for _, step := range steps {
		step.DeletedJobs = nil
	}
	cleanups := e.ListJobCleanups(ctx, steps)
	if len(cleanups) == 0 {
		return false
	}
	byKey, indexes := plan.IndexSteps(steps), map[kube.Selection]*dependentIndex{}
	for _, cleanup := range cleanups {
		if cleanup.Cause.IsFinal || len(cleanup.SurplusCreations) > 0 {
			omitSurplusCreations(cleanup)
			isRefused = true
			continue
		}
		selection := kube.SelectNamespace(cleanup.Cause.Ref.Prefix, cleanup.Cause.Ref.Namespace)
		if indexes[selection] == nil {
			indexes[selection] = e.indexResultDependents(ctx, selection, byKey)
		}
		e.checkJobCleanup(cleanup, indexes[selection])
		isRefused = isRefused || cleanup.Cause.IsFinal
	}
	return isRefused
}

// omitSurplusCreations skips the Jobs whose recreation would exceed a history limit, but not their dependents.
func omitSurplusCreations(cleanup kinds.JobCleanup) {
	for _, step := range cleanup.SurplusCreations {
		step.SetFinalAction(kube.ActionSkip, "it would exceed the %s of its CronJob, which would then delete a Job",
			cleanup.Field)
		for _, dependent := range step.RecreatedDependents {
			dependent.MayLoseOwners = true
		}
	}
}

// checkJobCleanup makes a final conflict of the cause if a Job is excluded, or has a dependent that must survive.
func (e *evaluation) checkJobCleanup(cleanup kinds.JobCleanup, dependents *dependentIndex) {
	cause := cleanup.Cause
	var names []string
	for _, job := range cleanup.Jobs {
		deletion := &plan.Step{Ref: e.IdentifyKey(string(job.Key), job.Object), Action: kube.ActionDelete}
		deletion.Live = job
		if e.request.Filter.ProtectsVersion(job) {
			deletion.SetAction(kube.ActionConflict, "that Job is excluded")
		} else {
			dependents.checkDeletion(deletion, e.request.AllowUnchecked)
		}
		if deletion.Action == kube.ActionConflict {
			cause.SetFinalAction(kube.ActionConflict, "%s would delete %s: %s; or give --keep %[1]s",
				cleanup.Field, deletion.Ref, deletion.Details[0])
			return
		}
		names = append(names, deletion.Ref.String())
	}
	cause.DeletedJobs = append(cause.DeletedJobs, cleanup.Jobs...)
	cause.AddDetail("%s then deletes the finished %s, with all Pods, unless you give --keep %[1]s",
		cleanup.Field, strings.Join(names, ", "))
}

// indexResultDependents indexes all objects of selection, which is a namespace, as they are after the plan's creations.
// With no source revision, an object must survive unless the plan prunes it or a controller rebuilds it.
func (e *evaluation) indexResultDependents(
	ctx context.Context,
	selection kube.Selection,
	byKey map[string]*plan.Step,
) *dependentIndex {
	index := &dependentIndex{store: e.store, steps: byKey, filter: &e.request.Filter, byKey: map[string]*dependent{}}
	objects, err := e.store.ListObjects(ctx, selection, e.ReadRevision(ctx))
	e.Err = cmp.Or(e.Err, err)
	for _, step := range byKey {
		if step.Action == kube.ActionCreate && selection.SelectsKey(step.Key) {
			objects = append(objects, step.GetResult())
		}
	}
	for _, version := range objects {
		if object := index.newDependent(string(version.Key), version); object != nil {
			index.byKey[string(version.Key)] = object
		}
	}
	index.linkOwners()
	return index
}
