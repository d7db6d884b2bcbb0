package model_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/kube/kubetest/model"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest/modeladapter"
)

// listTerminatingKeys returns the keys whose deletion was unfinished at revision.
func listTerminatingKeys(history []model.Version, revision int64) []string {
	values := map[string][]byte{}
	for _, version := range history[:max(revision-model.FirstRevision+1, 0)] {
		values[version.Key] = version.Value
	}
	return slices.DeleteFunc(slices.Collect(maps.Keys(values)), func(key string) bool {
		ref, _ := model.ParseKey(key)
		object, err := model.DecodeObject(ref.Kind, values[key])
		return values[key] == nil || err != nil ||
			object.GetDeletionTimestamp() == nil && object.GetDeletionGracePeriodSeconds() == nil
	})
}

// listDecisions returns what plan writes, asks or refuses, without the reasons.
func listDecisions(plan model.Plan) (decisions []any) {
	for _, write := range plan.Writes {
		decisions = append(decisions, [2]string{write.Key, string(write.Value)})
	}
	for _, choice := range plan.Choices {
		choice.Reason = ""
		decisions = append(decisions, choice)
	}
	for _, conflict := range plan.Conflicts {
		decisions = append(decisions, model.Conflict{Key: conflict.Key})
	}
	return decisions
}

// compareRevertWithRestore requires the same decisions from restore and from the revert of all later revisions. It omits
// the intended differences: a revert leaves a deletion that had begun at the revision, and has nothing to refuse for a
// new object that is terminating already, or for a named one that only controllers have written.
func compareRevertWithRestore(t *testing.T, history []model.Version, restore model.Request, now time.Time) (isCompared bool) {
	restore.Prune = true
	revert := restore
	revert.LastReverted = model.FirstRevision + int64(len(history)) - 1
	if restore.Revision >= revert.LastReverted || len(listTerminatingKeys(history, restore.Revision)) > 0 {
		return false
	}
	expected, expectedErr := modeladapter.PlanRewind(history, restore, now)
	actual, actualErr := modeladapter.PlanRewind(history, revert, now)
	terminatingKeys := listTerminatingKeys(history, revert.LastReverted)
	for _, conflict := range expected.Conflicts {
		isOmitted := !slices.ContainsFunc(actual.Conflicts, func(other model.Conflict) bool { return other.Key == conflict.Key })
		if isOmitted && (slices.Contains(terminatingKeys, conflict.Key) || conflict.Key == restore.Key && len(actual.Writes) == 0) {
			return false
		}
	}
	assert.Equal(t, expectedErr, actualErr)
	assert.ElementsMatch(t, listDecisions(expected), listDecisions(actual), "at revision %d: %v", revert.LastReverted, restore)
	return true
}

// TestRevertUpToNowEqualsRestore checks rule 9 at each restore of the generated histories.
func TestRevertUpToNowEqualsRestore(t *testing.T) {
	comparedCount := 0
	for _, scenario := range []model.Scenario{model.Sequential, model.Incident} {
		for seed := *firstSeed; seed < *firstSeed+*historyCount/5; seed++ {
			model.RunSeed(scenario, seed, func(history []model.Version, request model.Request, now time.Time) (model.Plan, error) {
				if !request.IsUndelete && request.FirstWritten == 0 && compareRevertWithRestore(t, history, request, now) {
					comparedCount++
				}
				return modeladapter.PlanRewind(history, request, now)
			})
			require.False(t, t.Failed(), "%s seed %d", scenario, seed)
		}
	}
	t.Logf("%d pairs of plans", comparedCount)
	require.Positive(t, comparedCount)
}
