package model_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/kube/kubetest/model"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest/modeladapter"
)

// TestPlannerEndsOnOwnershipCycles requires a plan or a refusal, instead of an error, a panic or an endless loop.
func TestPlannerEndsOnOwnershipCycles(t *testing.T) {
	planCount := 0
	for seed := *firstSeed; seed < *firstSeed+*historyCount/10; seed++ {
		history, requests := model.RunSeed(model.Sequential, seed, modeladapter.PlanRewind).ListCycleRequests(seed)
		for _, request := range requests {
			_, err := modeladapter.PlanRewind(history, request, history[len(history)-1].Time)
			require.NoError(t, err, "seed %d: %v", seed, request)
			planCount++
		}
	}
	t.Logf("%d plans", planCount)
	require.Positive(t, planCount)
}
