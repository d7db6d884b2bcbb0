// Package modeladapter runs the rewind planner on the histories of package model, which must not import the planner.
package modeladapter

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"k8s.io/apimachinery/pkg/labels"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/apply"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest/model"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
)

// PlanRewind is revctl's planner, including its history scan, as a model.Planner.
func PlanRewind(history []model.Version, request model.Request, now time.Time) (result model.Plan, err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("panic: %v\n%s", value, debug.Stack())
		}
	}()
	converted, err := convertRequest(history, request)
	if err != nil {
		return result, err
	}
	ctx, store := context.Background(), scan.NewStore(newHistoryClient(history), kube.DefaultPrefix)
	plan, err := apply.PlanRestore(ctx, store, converted, func() time.Time { return now })
	if errors.Is(err, apply.ErrNoObjects) {
		return result, nil
	} else if err != nil {
		return result, err
	}
	result.SourceRevision = plan.SourceRevision
	for index, step := range slices.Concat(plan.Steps, plan.Omissions) {
		switch reason := strings.Join(step.Details, "; "); {
		case index >= len(plan.Steps) || step.Action == kube.ActionSkip:
			result.OmittedKeys = append(result.OmittedKeys, step.Key)
		case step.Action == kube.ActionConflict:
			result.Conflicts = append(result.Conflicts, model.Conflict{Key: step.Key, Reason: reason})
		case step.Action == kube.ActionChoice:
			result.Choices = append(result.Choices, model.Choice{
				Key: step.Key, IsAboutWork: step.Choice.IsAboutWork(), Revisions: step.Choice.Revisions, Reason: reason,
			})
		}
	}
	if request.SkipsConflicts && len(result.Choices) == 0 && len(plan.ListSteps(kube.Action.IsWrite)) > 0 {
		result.Conflicts, result.SkippedConflicts = nil, result.Conflicts
	}
	if result.IsRefused() {
		return result, nil
	}
	suspensions, err := plan.ListSuspensionWrites(ctx)
	if err != nil {
		return result, err
	}
	writes, err := plan.ListWrites(ctx)
	result.Suspensions, result.Writes = convertWrites(suspensions), convertWrites(writes)
	return result, err
}

// convertWrites omits the guards.
func convertWrites(writes []*historypb.RestoreWrite) (converted []model.Write) {
	for _, write := range writes {
		if write.GetValue() != nil || write.GetDelete() {
			converted = append(converted, model.Write{Key: string(write.Key), Value: write.GetValue()})
		}
	}
	return converted
}

// convertRequest builds the request that revctl builds from the same command line.
func convertRequest(history []model.Version, request model.Request) (kube.Request, error) {
	requirements, err := labels.ParseToRequirements(request.Selector)
	converted := kube.Request{
		Undelete: request.IsUndelete, Revision: request.Revision, Prune: request.Prune, RepeatWork: request.RepeatWork,
		KeepOutcome: request.KeepOutcome, Includes: map[string]int64{},
		CancelDeletion: request.CancelsDeletion, OverwriteRecreated: request.OverwritesRecreated,
		SkipConflicts: request.SkipsConflicts,
		Filter:        kube.Filter{ExcludedKeys: request.ExcludedKeys, Labels: requirements},
	}
	for _, candidate := range request.Includes {
		converted.Includes[candidate.Key] = candidate.Revision
	}
	converted.LastReverted = request.LastReverted
	for _, field := range request.KeptFields {
		converted.KeptFields = append(converted.KeptFields, kube.FieldPattern(field))
	}
	if request.HelmRelease != "" {
		converted.Filter.Release = &kube.HelmRelease{Namespace: model.MainNamespace, Name: request.HelmRelease}
	}
	if request.IsUndelete && request.Revision > 0 {
		converted.Revision++
	}
	switch {
	case request.Key != "":
		converted.Selection.Keys = client.SelectKey(request.Key)
	case request.Namespace != "":
		converted.Selection = kube.SelectNamespace(kube.DefaultPrefix+"/", request.Namespace)
		converted.Selection.WithClusterScoped = converted.Filter.HasPositiveLabelTerm()
	default:
		converted.Selection.Keys = client.SelectPrefix(request.Prefix)
	}
	if request.FirstWritten != 0 {
		converted.Filter.OnlyKeys, converted.Filter.RestoreRevisions = map[string]bool{}, map[string]int64{}
		for revision := request.FirstWritten; revision <= request.LastWritten; revision++ {
			key := history[revision-model.FirstRevision].Key
			converted.Filter.OnlyKeys[key], converted.Filter.RestoreRevisions[key] = true, revision
		}
	}
	return converted, err
}
