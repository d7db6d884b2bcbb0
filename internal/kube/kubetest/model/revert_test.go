package model_test

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/kube/kubetest/model"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest/modeladapter"
	"github.com/voskar-cloud/revstore/internal/plantedbug"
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

// TestPlantedRevertBugsAreCaught only checks that each edit still applies, unless it gets -planted-bugs.
func TestPlantedRevertBugsAreCaught(t *testing.T) {
	for name, edit := range map[string][3]string{
		"LaterChangeIsDiscarded":    {"plan/revert.go", "!hasLaterChange && len(keptPaths) == 0", "hasLaterChange"},
		"ChangedCreationIsPruned":   {"plan/revert.go", "!s.MergedLive.IsEquivalent(endVersion)", "false"},
		"LaterDeletionIsUndone":     {"plan/revert.go", "case isDeletedLater:", "case false:"},
		"ConflictIsIgnored":         {"merge.go", "if m.prefersLive {", "if true {"},
		"KeptFieldIsRestored":       {"merge.go", "&& !holdsKeptField", "|| holdsKeptField"},
		"ListsAreAtomic":            {"mergenode.go", "len(mergeKeys) == 0", "true"},
		"ReleaseSelectsAllObjects":  {"helm.go", "release == r ||", "release == r || true ||"},
		"ReleaseOmitsItsRecords":    {"helm.go", `object.InferRef("", "")) != 0`, `Ref{}) != 0`},
		"LaterRevisionsAreSelected": {"plan/revert.go", ":= request.LastReverted,", ":= g.Revision,"},
	} {
		t.Run(name, func(t *testing.T) {
			overlayPath := plantedbug.WriteOverlay(t,
				plantedbug.Edit{Path: filepath.Join("..", "..", edit[0]), Original: edit[1], Replacement: edit[2]})
			if *plantsBugs {
				t.Parallel()
				output, _ := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlayPath, ".",
					"-run", "RevertKeepsLaterChanges").CombinedOutput()
				require.Regexp(t, `seed \d+: property`, string(output))
			}
		})
	}
}
