package model_test

import (
	"flag"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"testing"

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

func TestPlannerSatisfiesProperties(t *testing.T) {
	if testing.Short() {
		*historyCount /= 10
	}
	for _, scenario := range []model.Scenario{model.Ordinary, model.Sequential, model.Racing} {
		t.Run(string(scenario), func(t *testing.T) { testScenario(t, scenario) })
	}
}

// testScenario accepts a wrong plan only under races, and only if it is right for a twin with the same history.
func testScenario(t *testing.T, scenario model.Scenario) {
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	outcomeCounts, twinCount, seedsByKind := map[model.Outcome]int{}, 0, map[string][]uint64{}
	for seed := *firstSeed; seed < *firstSeed+*historyCount; seed++ {
		group.Go(func() error {
			run := model.RunSeed(scenario, seed, modeladapter.PlanRewind)
			hasTwin := run.Violation != nil && scenario == model.Racing && run.FindTwin() != nil
			mutex.Lock()
			defer mutex.Unlock()
			for outcome, count := range run.OutcomeCounts {
				outcomeCounts[outcome] += count
			}
			if hasTwin {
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
