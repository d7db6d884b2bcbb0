package model_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/kube/kubetest/model"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest/modeladapter"
)

// TestRevertKeepsLaterChanges runs a tenth of -model.histories, because each of its histories has more plans.
func TestRevertKeepsLaterChanges(t *testing.T) {
	outcomeCounts := map[model.Outcome]int{}
	for seed := *firstSeed; seed < *firstSeed+*historyCount/10; seed++ {
		run := model.RunRevertSeed(seed, modeladapter.PlanRewind)
		require.Nil(t, run.Violation, "seed %d: %v", seed, run.Violation)
		for outcome, count := range run.OutcomeCounts {
			outcomeCounts[outcome] += count
		}
	}
	t.Logf("plans by outcome: %v", outcomeCounts)
	require.Greater(t, outcomeCounts[model.OutcomeRight], outcomeCounts[model.OutcomeConflict])
	require.Positive(t, outcomeCounts[model.OutcomeConflict])
}
