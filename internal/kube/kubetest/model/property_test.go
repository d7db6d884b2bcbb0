package model_test

import (
	"flag"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	corev1 "k8s.io/api/core/v1"

	"github.com/voskar-cloud/revstore/internal/kube/kubetest/model"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest/modeladapter"
)

var (
	historyCount = flag.Uint64("model.histories", 1000,
		"the number of histories of each scenario; -short runs a tenth, and seed 0 a quarter of those with filters")
	exampleCount = flag.Int("model.examples", 1,
		"the number of minimized histories to print for each kind of violation")
	firstSeed = flag.Uint64("model.seed", 0, "the seed of the first history")
)

var scenarios = []model.Scenario{
	model.Ordinary, model.Sequential, model.Racing, model.Stuck, model.Incident, model.ConcurrentIncident,
	model.Filtered, model.ConcurrentFiltered, model.Reverted,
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
		{"NameChoiceOffersLiveObjectAndChild", model.Incident, 9001944},
		{"NameChoiceOffersContentOfOverwrittenNamespace", model.Incident, 9028990},
		{"NameChoiceOffersFinalizedOriginal", model.ConcurrentIncident, 9019889},
		{"SelectedObjectNeedsOwnerAtDeletion", model.Racing, 5074408},
		{"ReferenceAddedAgainCountsAsRoot", model.Racing, 8027372},
		{"ChildOfOpenChoiceIsNoConflict", model.Incident, 1964},
		{"ChildCreatedDuringCascadeKeepsFormerOwner", model.Racing, 21030600},
		{"DataCreatedDuringCascadeKeepsFormerOwner", model.Racing, 21042527},
		{"OwnerDroppedBeforeSourceIsNoIntermediateOwner", model.ConcurrentIncident, 21035984},
		{"TerminatingClaimOfRecreatedStatefulSetIsChoice", model.ConcurrentIncident, 308},
		{"UnchangedOlderHolderIsNotOverwritten", model.ConcurrentIncident, 22011544},
		{"PruneRunsNoFinalizerOfControlledDependent", model.Racing, 22030168},
		{"CancellationCountsFormerOwner", model.Incident, 22002684},
		{"CancellationCountsOwnerAtDeletion", model.ConcurrentIncident, 23023336},
		{"RepeatedIncludeAfterCancellationWritesNothing", model.ConcurrentIncident, 23020026},
		{"UndoRecreatesCollectedIntermediateOwner", model.Racing, 24055075},
		{"UnchangedHolderKeepsChoiceForChildren", model.Incident, 30054451},
		{"HolderAboutToBeCollectedIsNotOverwritten", model.ConcurrentIncident, 30021756},
		{"RecreatedFormerOwnerDoesNotCount", model.Sequential, 31033929},
		{"DataOfTerminatingDefinitionIsNotPruned", model.Racing, 31029292},
		{"NewerChildHasValueBeforeItsNamespaceDeletion", model.ConcurrentIncident, 31007624},
		{"ClaimDeletedBeforePeriodHasItsCascade", model.Sequential, 32173368},
		{"FinalizedDataOfFormerOwnerIsChoice", model.Sequential, 33038055},
		{"SelectedFinalizedDataOfFormerOwnerIsRecreated", model.Sequential, 33061123},
		{"PodOutsideOrdinalsIsConflict", model.Racing, 848},
		{"PodOutsideOrdinalsIsConflictWithoutRaces", model.Reverted, 7300},
		{"PodOutsideRecreatedOrdinalsIsConflict", model.Racing, 42000115},
		{"DependentOfSkippedRescueIsConflict", model.ConcurrentFiltered, 5823},
		{"ClaimOfTerminatingPodIsKept", model.ConcurrentIncident, 9024385},
		{"JobCompletedByLateSuccessIsOmitted", model.Racing, 6042137},
		{"DependentOmitsCachedUIDOfJob", model.Sequential, 33026931},
		{"DependentOmitsCachedRenewedUIDOfJob", model.Reverted, 42109629},
		{"ClaimOfEarlierIncarnationHasItsCascade", model.Sequential, 33107619},
		{"PrunedOwnerAtDeletionCountsAsAbsent", model.Sequential, 41068682},
		{"AnyRecreatedFormerOwnerKeepsFinalizedData", model.Sequential, 33087624},
		{"DisplacedStatefulSetNeedsNoClaim", model.Racing, 42404959},
		{"VolumeOfCondemnedClaimIsConflict", model.Racing, 8022048},
		{"UnselectedCascadePreventsNoPrune", model.Incident, 42303393},
		{"RepetitionKeepsOverwrittenChild", model.ConcurrentFiltered, 2966},
		{"RepetitionKeepsOverwrittenChildOfRecreatedOwner", model.ConcurrentFiltered, 42301016},
		{"RepetitionInOverwrittenNamespaceKeepsBaseRevision", model.Filtered, 42405709},
		{"OwnerOfSkippedConflictIsLeftToController", model.ConcurrentFiltered, 42105890},
		{"DependentOfEarlierIncarnationIsNoConflict", model.Filtered, 42005182},
		{"PruneKeepsControlledDependentWithConflict", model.ConcurrentFiltered, 51001411},
		{"CascadeOfOwningPodBeginsWithItsMark", model.ConcurrentFiltered, 52004353},
		{"SkippedFormerOwnerKeepsNoFinalizedData", model.Filtered, 52011941},
		{"UnreadVersionCachesNoUID", model.Racing, 52008766},
		{"RecreatedFormerOwnerCountsForOwnerlessSource", model.ConcurrentFiltered, 53003522},
		{"RecreatedJobDisplacesNoFinishedJob", model.Filtered, 53013957},
		{"OverwrittenOwnerKeepsOnlyItsChildren", model.Filtered, 54032795},
		{"UnprunedHolderOfChildIsConflict", model.Reverted, 54038728},
		{"RepetitionInheritsBaseThroughSelectedOwners", model.Sequential, 54031084},
		{"RepetitionInheritsBaseThroughContent", model.Sequential, 54044757},
		{"ClaimFollowsOverwrittenReplicaCount", model.ConcurrentFiltered, 54010610},
		{"CancellationMakesNoFormerOwner", model.ConcurrentFiltered, 56006033},
		{"IncludedRolloutRecordNeedsItsWorkload", model.ConcurrentFiltered, 57001405},
	} {
		t.Run(test.name, func(t *testing.T) {
			if run := model.RunSeed(test.scenario, test.seed, modeladapter.PlanRewind); run.Violation != nil {
				t.Error(run.Minimize())
			}
		})
	}
}

// TestRepetitionLeavesClaimToOverwrittenStatefulSet has a user's deletion under a deleted Namespace, so only the twin
// of its history can be right.
func TestRepetitionLeavesClaimToOverwrittenStatefulSet(t *testing.T) {
	run := model.RunSeed(model.ConcurrentFiltered, 42309074, modeladapter.PlanRewind)
	require.True(t, hasTwin(model.ConcurrentFiltered, run), run.Violation)
}

// openViolations has the seeds of the open histories of journal/bugs/rewind-open-seeds.md.
var openViolations = map[model.Scenario][]uint64{
	model.Sequential:         {33051023},
	model.Racing:             {33013121, 42009749, 42029382},
	model.ConcurrentFiltered: {42307520, 42309235},
	model.Filtered:           {54004309, 54020840},
	model.Incident:           {54011732},
}

func TestOpenViolations(t *testing.T) {
	for scenario, seeds := range openViolations {
		for _, seed := range seeds {
			require.NotNil(t, model.RunSeed(scenario, seed, modeladapter.PlanRewind).Violation,
				"the expected failure of %s seed %d did not occur: move it to TestFormerlyWrongPlans", scenario, seed)
		}
	}
	t.Skip("expected failure: the oracle objects to rare plans whose history has another intent, whose Job expires, or for whose conflict it knows no cause")
}

// TestOracleDetectsEditedPlans breaks the results of the planner, which needs no build, unlike a planted bug.
func TestOracleDetectsEditedPlans(t *testing.T) {
	isUnboundClaim := func(write model.Write) bool {
		ref, _ := model.ParseKey(write.Key)
		object, _ := model.DecodeObject(ref.Kind, write.Value)
		claim, isClaim := object.(*corev1.PersistentVolumeClaim)
		return write.Value != nil && isClaim && claim.Spec.VolumeName == ""
	}
	for expectedKind, editPlan := range map[string]func(*model.Plan){
		"omission of an object": func(plan *model.Plan) { plan.Writes = slices.DeleteFunc(plan.Writes, isUnboundClaim) },
		"conflict without a cause": func(plan *model.Plan) {
			if len(plan.Conflicts) > 0 {
				plan.Conflicts = append(plan.Conflicts, model.Conflict{Key: "/registry/secrets/shop/unrelated"})
			}
		},
	} {
		planner := func(history []model.Version, request model.Request, now time.Time) (model.Plan, error) {
			plan, err := modeladapter.PlanRewind(history, request, now)
			editPlan(&plan)
			return plan, err
		}
		isDetected := false
		for seed := uint64(0); seed < 1000 && !isDetected; seed++ {
			violation := model.RunSeed(model.Racing, seed, planner).Violation
			isDetected = violation != nil && strings.HasPrefix(violation.Kind, expectedKind) &&
				model.RunSeed(model.Racing, seed, modeladapter.PlanRewind).Violation == nil
		}
		require.True(t, isDetected, "no history has the violation %q", expectedKind)
	}
}

// TestOracleDetectsIgnoredFlags gives the planner requests without one of their flags.
func TestOracleDetectsIgnoredFlags(t *testing.T) {
	for name, editRequest := range map[string]func(*model.Request){
		"Exclusion": func(request *model.Request) {
			request.ExcludedKeys = slices.DeleteFunc(slices.Clone(request.ExcludedKeys),
				func(key string) bool { return strings.HasSuffix(key, "/") })
		},
		"Selector":     func(request *model.Request) { request.Selector = "" },
		"LastReverted": func(request *model.Request) { request.LastReverted = 0 },
	} {
		planner := func(history []model.Version, request model.Request, now time.Time) (model.Plan, error) {
			editRequest(&request)
			return modeladapter.PlanRewind(history, request, now)
		}
		isDetected := false
		for seed := uint64(0); seed < 250 && !isDetected; seed++ {
			violation := model.RunSeed(model.Reverted, seed, planner).Violation
			isDetected = violation != nil && violation.Property != model.NoNeedlessRefusal
		}
		require.True(t, isDetected, "no plan is wrong without %s", name)
	}
}

// TestOracleDetectsUnlistedDeletion prunes the objects whose dependents make that a skipped conflict.
func TestOracleDetectsUnlistedDeletion(t *testing.T) {
	planner := func(history []model.Version, request model.Request, now time.Time) (model.Plan, error) {
		plan, err := modeladapter.PlanRewind(history, request, now)
		plan.SkippedConflicts = slices.DeleteFunc(plan.SkippedConflicts, func(conflict model.Conflict) bool {
			isPrune := strings.Contains(conflict.Reason, "--cascade=orphan")
			if isPrune {
				plan.Writes = append(plan.Writes, model.Write{Key: conflict.Key})
			}
			return isPrune
		})
		return plan, err
	}
	for seed := range uint64(250) {
		violation := model.RunSeed(model.Reverted, seed, planner).Violation
		if violation != nil && violation.Kind == "the writes cause a deletion that the plan does not list" {
			return
		}
	}
	t.Error("no history has an unlisted deletion")
}

func TestPlannerSatisfiesProperties(t *testing.T) {
	if testing.Short() {
		*historyCount /= 10
	}
	for _, scenario := range scenarios {
		count := *historyCount
		if scenario.HasFilters() && *firstSeed == 0 {
			count /= 4 // For the time of CI.
		}
		t.Run(string(scenario), func(t *testing.T) { testScenario(t, scenario, count) })
	}
}

func testScenario(t *testing.T, scenario model.Scenario, count uint64) {
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	outcomeCounts, twinCount, seedsByKind := map[model.Outcome]int{}, 0, map[string][]uint64{}
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		group.Go(func() error {
			run := model.RunSeed(scenario, seed, modeladapter.PlanRewind)
			isExcused := hasTwin(scenario, run)
			mutex.Lock()
			defer mutex.Unlock()
			for outcome, planCount := range run.OutcomeCounts {
				outcomeCounts[outcome] += planCount
			}
			if isExcused {
				twinCount++
			} else if run.Violation != nil && !slices.Contains(openViolations[scenario], seed) {
				kind := fmt.Sprintf("property %d, %s", run.Violation.Property, run.Violation.Kind)
				seedsByKind[kind] = append(seedsByKind[kind], seed)
			}
			return nil
		})
	}
	_ = group.Wait()
	t.Logf("%d histories, plans by outcome: %v, wrong plans with a twin: %d", count, outcomeCounts, twinCount)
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
