package model_test

import (
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/internal/kube/kubetest/model"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest/modeladapter"
	"github.com/voskar-cloud/revstore/internal/plantedbug"
)

var (
	// Each bug costs a build. journal/rewind-oracle.md has the results.
	plantsBugs     = flag.Bool("planted-bugs", false, "require that the properties fail with each planted bug")
	plantedBugName = flag.String("model.planted-bug", "", "the name of the bug with which the test was built")
)

// plantedBugs each break one definition, rule or choice of docs/rewind-reference.md. path is relative to internal/kube.
var plantedBugs = []struct{ name, path, original, replacement, expectedKind string }{
	{
		"OwnerMatchedByName", "graph/graph.go",
		"g.byID[getReferenceID(reference)] {\n\t\tif object.UID == reference.UID",
		"g.Incarnations {\nif object.id.kind == reference.Kind && object.Ref.Name == reference.Name", "",
	},
	{"AnyOwnerCascades", "graph/deletion.go", "&& parent.isCollectedAt(i.DeletionRevision)", "", "revival of a direct"},
	{"ContainerDoesNotCascade", "graph/deletion.go", "(parent.Relation == Container ||", "(", "omission of an object"},
	{"BaseRevisionIsOwn", "graph/deletion.go", "min(i.BaseRevision, baseRevision)", "i.BaseRevision", ""},
	{
		"OrphanedReferenceCounts", "graph/deletion.go", "endRevision := object.GetEndRevision()",
		"endRevision := object.Versions[0].ModRevision", "revival",
	},
	{"DroppedReferenceIsIgnored", "graph/deletion.go", "Link{owner, FormerOwner})", "links[:0]...)", "omission"},
	{
		"UndoForgetsDirectDeletion", "graph/deletion.go", "i.IsCascaded = i.Previous.IsCascaded", "",
		"revival of a direct",
	},
	{"Rule1TakesFirstObject", "plan/selection.go", "range slices.Backward(", "range slices.All(", "revival"},
	{
		"Rule2TakesLastValue", "plan/selection.go", "s.SetSource(object, s.ReadRevision)",
		"s.SetSource(object, g.Revision)", "wrong content",
	},
	{
		"Rule2PruneRecreatesNewer", "plan/children.go", "p.Request.Prune && p.IsNewer(child.Incarnation)", "false",
		"a flag omits",
	},
	{
		"Rule3TakesDirectChildren", "plan/cancel.go",
		"child.IsCascaded && child.DeletionRevision > baseRevision &&", "", "revival of a direct",
	},
	{"Rule3IsNotRecursive", "plan/children.go", "p.addChildren(step, revision)", "", "omission of an object"},
	{
		"Rule3TakesReplacement", "graph/incarnation.go", "findCascadeEntry() < i.",
		"findCascadeEntry() > i.", "replacement",
	},
	{
		"Rule4RecreatesControlled", "plan/children.go", `(s.Ref, version); reason != ""`, `(s.Ref, version); false`,
		"its controller rebuilds",
	},
	{
		"Rule4OmitsIntermediateOwner", "plan/children.go", "if owner.isRebuilt &&", "if false &&",
		"omission of an object",
	},
	{
		"Rule4RecreatesWithoutOwners", "plan/children.go", "step.MayLoseOwners = step.MayLoseOwners ||",
		"step.MayLoseOwners = true ||", "absent owners",
	},
	{"Rule4OmitsInterruptedRun", "kinds/cronjob.go", "job.Require()", "", "omission of an object"},
	{"Rule5KeepsUID", "plan/children.go", "!hasTokens && step.HadDependents", "false", "cached as absent"},
	{
		"Rule5DropsReference", "kinds/owners.go", "replacements[index] = uid", `replacements[index] = ""`,
		"lost owner reference",
	},
	{
		"Rule6CountsInterruptedPod", "kinds/jobhistory.go", "copyJobFailures(&job.Status, earlier.Status.DeepCopy())",
		"", "counts as failed",
	},
	{"Rule7ListsNothing", "apply/plan.go", "p.Omissions = planned.Omissions", "", "is not listed"},
	{"NameChoiceIsGuessed", "plan/choice.go", "step.setFinalChoice(choice)", "", ""},
	{"HolderChoiceIsGuessed", "plan/choice.go", "p.checkHolder(rivals, holder)", "", "whose name another has"},
	{"ChangedDataChoiceIsGuessed", "plan/children.go", "if p.isChangedData(step) {", "if false {", "wrong content"},
	{"FinalizedDataChoiceIsGuessed", "plan/plan.go", "p.addFinalizedData()", "", "the finalizer deleted"},
	{
		"RevokedSecretChoiceIsGuessed", "plan/selection.go", "if precedesTarget && object", "if false && object",
		"revival of a direct",
	},
	{
		"ReplicaClaimChoiceIsGuessed", "kinds/statefulset.go", "step.Choice = newReplicaClaimChoice(set, step)\n\t}",
		"}", "revival of a direct",
	},
	{
		"WorkChoiceIsGuessed", "kinds/jobhistory.go", "case request.RepeatWork ||", "case true ||",
		"completed work is repeated",
	},
	{
		"CancellationCoversDirectDeletions", "plan/cancel.go", "if isTerminating && child.GetIntactVersion() == nil &&",
		"if isTerminating || false &&", "cancellation of a direct",
	},
	{"CancellationLosesFinalizer", "cancel.go", "if intact.GetObject() != nil {", "if false {", "wrong finalizers"},
	{
		"OverwriteOmitsChildren", "plan/children.go", "!p.isNameTaken(root) || root.Overwrites ||",
		"!p.isNameTaken(root) ||", "omission of an object",
	},
	{
		"OrdinaryDeletionIsChoice", "plan/choice.go", "if len(rivals) > 1 {", "if len(rivals) > 0 {",
		"refusal of an ordinary",
	},
}

// TestPlantedBugsAreCaught only checks that each edit still applies, unless it gets -planted-bugs.
func TestPlantedBugsAreCaught(t *testing.T) {
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			if *plantedBugName != "" {
				requireViolation(t, bug.expectedKind)
				return
			}
			overlayPath := plantedbug.WriteOverlay(t, plantedbug.Edit{
				Path: filepath.Join("..", "..", bug.path), Original: bug.original, Replacement: bug.replacement,
			})
			if !*plantsBugs {
				return
			}
			t.Parallel()
			output, err := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlayPath, ".", "-v",
				"-run", "PlantedBugsAreCaught/^"+bug.name+"$", "-model.planted-bug", bug.name).CombinedOutput()
			require.NoError(t, err, "%.4000s", output)
			violation := regexp.MustCompile(`seed \d+: .*`).Find(output)
			require.NotNil(t, violation, "%.4000s", output)
			t.Logf("%s", violation)
		})
	}
}

// requireViolation runs the histories of TestPlannerSatisfiesProperties until one has a violation whose kind contains
// expectedKind.
func requireViolation(t *testing.T, expectedKind string) {
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := uint64(0); seed < *historyCount && ctx.Err() == nil; seed++ {
		for _, scenario := range scenarios {
			group.Go(func() error {
				run := model.RunSeed(scenario, seed, modeladapter.PlanRewind)
				if run.Violation == nil || !strings.Contains(run.Violation.Kind, expectedKind) ||
					hasTwin(scenario, run) {
					return nil
				}
				return fmt.Errorf("%s seed %d: %s", scenario, seed, run.Violation.Kind)
			})
		}
	}
	violation := group.Wait()
	require.Error(t, violation, "no violation matches %q", expectedKind)
	t.Log(violation)
}
