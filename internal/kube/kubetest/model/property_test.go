package model_test

import (
	"flag"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/internal/kube/kubetest/model"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest/modeladapter"
)

var (
	historyCount = flag.Uint64("model.histories", 1000, "the number of histories of each scenario; -short runs a tenth")
	exampleCount = flag.Int("model.examples", 1,
		"the number of minimized histories to print for each kind of violation")
	firstSeed = flag.Uint64("model.seed", 0, "the seed of the first history")
)

var scenarios = []model.Scenario{
	model.Ordinary, model.Sequential, model.Racing, model.Stuck, model.Incident, model.ConcurrentIncident,
}

// hasTwin reports whether the wrong plan of run is right for another racing history with the same versions.
func hasTwin(scenario model.Scenario, run *model.Run) bool {
	return run.Violation != nil && scenario.HasRaces() && run.FindTwin() != nil
}

// TestFormerlyWrongPlans repeats histories whose bugs the seeds of CI do not reach.
func TestFormerlyWrongPlans(t *testing.T) {
	for _, test := range []struct {
		name     string
		scenario model.Scenario
		seed     uint64
	}{
		{"RestoredSecretIsNoOriginalOfLaterCascade", model.Racing, 2069307},
		{"RestoredSecretIsNoOriginalOfRestoredOwner", model.Racing, 2092670},
		{"TakenNameNeedsNoIntermediateOwner", model.Racing, 2023926},
		{"ObjectRemovedBeforeRevisionIsPruned", model.Racing, 2037608},
		{"PrunedOwnerCountsAsAbsent", model.Racing, 2036826},
		{"FinalizerOfSiblingOpensChoice", model.Racing, 2056662},
		{"TransientReferenceRenewsUID", model.Racing, 3027023},
		{"ClaimFollowsPlannedReplicaCount", model.Racing, 3030578},
		{"UnchangedDataKeepsItsChoice", model.Racing, 3044396},
		{"RecreatedOriginalIsNotPruned", model.Racing, 3056865},
		{"DependentOfPrunedOwnerIsSkipped", model.Racing, 3057374},
		{"RepeatedWorkRemovesEarlierFailure", model.Racing, 3061427},
		{"FormerReferenceFormsNoCycle", model.Sequential, 4062118},
		{"LiveOwnerDoesNotOrderEvaluation", model.Racing, 4070531},
		{"EarlierPruneKeepsDirectDeletion", model.Racing, 5048989},
		{"EarlierCascadeOpensNoFinalizerChoice", model.Racing, 7058472},
		{"LateSuccessReplacesNoPod", model.Racing, 7068295},
		{"OriginalWithTwoOwnersPrecedesReplacement", model.Racing, 6030204},
		{"UndeleteRepeatsNoFinishedPod", model.Racing, 6042077},
		{"RepeatedIncludeKeepsBaseRevision", model.Sequential, 5087666},
		{"OverwriteRestoresClaimsOfAddedReplicas", model.Incident, 4224},
		{"NewestRunIsFoundByFirstCreation", model.Sequential, 9021166},
		{"FinalizerOfFormerAncestorOpensChoice", model.Sequential, 9091719},
		{"ObjectThatOutlivedControllerIsRecreated", model.Sequential, 9179469},
		{"AdoptionAfterOrphaningMakesChild", model.Sequential, 9190010},
		{"PruneHoldsNoNewerReplicaSet", model.Racing, 5057561},
		{"ReplacedReferenceMakesNoFormerOwner", model.Racing, 8025332},
		{"FormerOwnerIsNoLaterOwner", model.Racing, 9090662},
		{"CountedFailureOfLivePodIsKept", model.Racing, 9095292},
		{"UnwritableFinalizedDataIsChoice", model.Incident, 9013196},
		{"OnlyDataSurvivesOmittedOwner", model.Incident, 9019241},
		{"KeptStatefulSetHasClaimChoice", model.ConcurrentIncident, 9018473},
	} {
		t.Run(test.name, func(t *testing.T) {
			if run := model.RunSeed(test.scenario, test.seed, modeladapter.PlanRewind); run.Violation != nil {
				t.Error(run.Minimize())
			}
		})
	}
}

// TestOpenViolations has the open histories of journal/rewind-oracle.md. Seed 8027372 is an error of the oracle.
func TestOpenViolations(t *testing.T) {
	for scenario, seeds := range map[model.Scenario][]uint64{
		model.Racing:             {5074408, 8027372},
		model.Incident:           {9001944, 9028990},
		model.ConcurrentIncident: {9019889},
	} {
		for _, seed := range seeds {
			require.NotNil(t, model.RunSeed(scenario, seed, modeladapter.PlanRewind).Violation,
				"the expected failure of %s seed %d did not occur: move it to TestFormerlyWrongPlans", scenario, seed)
		}
	}
	t.Skip("expected failure: a dependent returns without its owner, or a name choice has no revision")
}

func TestPlannerSatisfiesProperties(t *testing.T) {
	if testing.Short() {
		*historyCount /= 10
	}
	for _, scenario := range scenarios {
		t.Run(string(scenario), func(t *testing.T) { testScenario(t, scenario) })
	}
}

func testScenario(t *testing.T, scenario model.Scenario) {
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	outcomeCounts, twinCount, seedsByKind := map[model.Outcome]int{}, 0, map[string][]uint64{}
	for seed := *firstSeed; seed < *firstSeed+*historyCount; seed++ {
		group.Go(func() error {
			run := model.RunSeed(scenario, seed, modeladapter.PlanRewind)
			isExcused := hasTwin(scenario, run)
			mutex.Lock()
			defer mutex.Unlock()
			for outcome, count := range run.OutcomeCounts {
				outcomeCounts[outcome] += count
			}
			if isExcused {
				twinCount++
			} else if run.Violation != nil {
				kind := fmt.Sprintf("property %d, %s", run.Violation.Property, run.Violation.Kind)
				seedsByKind[kind] = append(seedsByKind[kind], seed)
			}
			return nil
		})
	}
	_ = group.Wait()
	t.Logf("%d histories, plans by outcome: %v, wrong plans with a twin: %d", *historyCount, outcomeCounts, twinCount)
	for _, kind := range slices.Sorted(maps.Keys(seedsByKind)) {
		seeds := slices.Sorted(slices.Values(seedsByKind[kind]))
		t.Errorf("%s in %d histories, with seeds %v", kind, len(seeds), seeds[:min(len(seeds), 8)])
		for _, seed := range seeds[:min(len(seeds), *exampleCount)] {
			group.Go(func() error {
				t.Logf("Seed %d, %s, minimized:\n%s", seed, kind,
					model.RunSeed(scenario, seed, modeladapter.PlanRewind).Minimize())
				return nil
			})
		}
	}
	_ = group.Wait()
}
