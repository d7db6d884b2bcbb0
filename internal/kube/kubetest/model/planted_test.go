package model_test

import (
	"flag"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/plantedbug"
)

// Each bug costs a build and up to 20 s of CPU time. Run them after a change of the oracle. journal/rewind-oracle.md
// has the results.
var plantsBugs = flag.Bool("planted-bugs", false, "require that the properties fail with each planted bug")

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
		"Rule3TakesDirectChildren", "plan/children.go",
		"!child.IsCascaded || child.DeletionRevision <= baseRevision ||", "", "revival of a direct",
	},
	{"Rule3IsNotRecursive", "plan/children.go", "p.addChildren(step, revision)", "", "omission of an object"},
	{
		"Rule3TakesReplacement", "graph/incarnation.go", "CreateRevision < i.GetFirst()",
		"CreateRevision > i.GetFirst()", "replacement",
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
		"ReplicaClaimChoiceIsGuessed", "kinds/statefulset.go", "step.Choice = &plan.Choice{", "_ = &plan.Choice{",
		"revival of a direct",
	},
	{
		"WorkChoiceIsGuessed", "kinds/jobhistory.go", "case request.RepeatWork ||", "case true ||",
		"completed work is repeated",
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
			overlayPath := plantedbug.WriteOverlay(t, plantedbug.Edit{
				Path: filepath.Join("..", "..", bug.path), Original: bug.original, Replacement: bug.replacement,
			})
			if !*plantsBugs {
				return
			}
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlayPath, ".",
				"-run", "SatisfiesProperties", "-model.examples", "0").CombinedOutput()
			violation := regexp.MustCompile(`property \d, .*` + bug.expectedKind + `.* in \d+ histories`).Find(output)
			require.NotNil(t, violation, "no violation matches %q:\n%.4000s", bug.expectedKind, output)
			t.Logf("%s", violation)
		})
	}
}
