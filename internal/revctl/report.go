package revctl

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// maxPlanRows is the number of rows of each action in a plan, except in a dry run.
const maxPlanRows = 40

type stepRecord struct {
	Action kube.Action `json:"action"`
	keyRecord
	// SourceRevision is the revision that wrote the restored version.
	SourceRevision int64 `json:"source_revision,omitempty"`
	// DeletionRevision is the first write that marked or removed a deleted object.
	DeletionRevision int64 `json:"deletion_revision,omitempty"`
	// Rule is the number of the rule in docs/rewind-reference.md that put the object into the plan.
	Rule    plan.Rule     `json:"rule,omitempty"`
	Fields  []string      `json:"fields,omitempty"`
	Values  []fieldRecord `json:"values,omitempty"`
	Details []string      `json:"details,omitempty"`
}

func newStepRecord(step *plan.Step) stepRecord {
	record := stepRecord{
		Action: step.Action, keyRecord: newKeyRecord(step.Key, step.Ref), Rule: step.Rule,
		SourceRevision: step.GetSourceRevision(), Fields: step.Fields, Details: step.Details,
	}
	if step.Deleted != nil {
		record.DeletionRevision = step.Deleted.DeletionRevision
	}
	return record
}

func newRawStepRecord(change *historypb.RestoreChange) stepRecord {
	record := stepRecord{
		Action:    kube.Action(formatOperation(change.GetOperation())),
		keyRecord: newKeyRecord(string(change.GetKey()), kube.Ref{}), SourceRevision: change.GetSourceRevision(),
	}
	if record.Action == kube.ActionDelete {
		record.Details = []string{"did not exist at the restored revision"}
	}
	if change.GetLeaseExpired() {
		record.Action, record.Details = kube.ActionSkip, []string{"its lease has ended, so it would never expire"}
	}
	return record
}

// restoreReport is the plan and the outcome of a restore or undelete.
type restoreReport struct {
	SourceRevision int64        `json:"source_revision,omitempty"`
	IsDryRun       bool         `json:"dry_run"`
	Steps          []stepRecord `json:"steps,omitempty"`
	// Omissions are the other deleted children of the recreated objects.
	Omissions []stepRecord   `json:"omissions,omitempty"`
	Choices   []choiceRecord `json:"choices,omitempty"`
	// Finalizers are listed only with --cancel-deletion.
	Finalizers []finalizerRecord `json:"finalizers,omitempty"`
	// Revisions are the revisions written, one for each key, in ascending order.
	Revisions     []int64     `json:"revisions,omitempty"`
	Undo          string      `json:"undo,omitempty"`
	DeletedAgain  []keyRecord `json:"deleted_again,omitempty"`
	ModifiedAgain []keyRecord `json:"modified_again,omitempty"`
}

func (r *restoreReport) setRawSteps(response *historypb.RestoreResponse) {
	r.Steps = nil
	for _, change := range response.GetChanges() {
		r.Steps = append(r.Steps, newRawStepRecord(change))
	}
}

func (r *restoreReport) addRevisions(response *historypb.RestoreResponse) {
	// A member of the previous release writes one revision, and sets no FirstRevision.
	for revision := cmp.Or(response.GetFirstRevision(), response.GetRevision()); revision <= response.GetRevision(); revision++ {
		r.Revisions = append(r.Revisions, revision)
	}
}

func (r *restoreReport) countSteps(matches func(kube.Action) bool) (count int) {
	for _, step := range r.Steps {
		if matches(step.Action) {
			count++
		}
	}
	return count
}

// formatPlan lists writes and conflicts, and counts skipped keys by type and reason: they are mostly Pods and Events.
func (r *restoreReport) formatPlan() string {
	var rows [][]string
	actionCounts, skipCounts := map[kube.Action]int{}, map[string]int{}
	for _, step := range slices.Concat(r.Steps, r.Omissions) {
		actionCounts[step.Action]++
		switch typeName, _, _ := strings.Cut(step.Object, "/"); {
		case step.Action == kube.ActionUnchanged:
		case step.Action == kube.ActionSkip && step.SourceRevision == 0 && typeName != "" && step.Rule != plan.RuleOmission:
			skipCounts[escapeLine(typeName+": "+strings.Join(step.Details, "; "))]++
		case r.IsDryRun || actionCounts[step.Action] <= maxPlanRows:
			rows = append(rows, buildRow([]string{string(step.Action)}, step.listCells(),
				formatNumber(step.SourceRevision), formatDetails(step.Details, step.Fields)))
		}
	}
	var text strings.Builder
	text.WriteString(formatTableRows(buildRow([]string{"ACTION"}, keyHeader, "FROM REVISION", "DETAILS"), rows))
	omittedCount := len(r.Steps) + len(r.Omissions) - len(rows) - actionCounts[kube.ActionUnchanged]
	for _, reason := range slices.Sorted(maps.Keys(skipCounts)) {
		fmt.Fprintf(&text, "Skipped %d of type %s\n", skipCounts[reason], reason)
		omittedCount -= skipCounts[reason]
	}
	if omittedCount > 0 {
		fmt.Fprintf(&text, "Not listed: %s. --dry-run lists all.\n", formatCount(omittedCount, "more key"))
	}
	text.WriteString(r.formatValues() + r.formatFinalizers())
	var totals []string
	for _, action := range []kube.Action{kube.ActionCreate, kube.ActionUpdate, kube.ActionDelete, kube.ActionChoice, kube.ActionConflict, kube.ActionSkip, kube.ActionUnchanged} {
		if count := actionCounts[action]; count > 0 {
			totals = append(totals, fmt.Sprintf("%d %s", count, action))
		}
	}
	if len(totals) > 0 {
		fmt.Fprintf(&text, "Plan: %s.\n", strings.Join(totals, ", "))
	}
	return text.String() + r.formatChoices()
}

// formatChoices lists the answers. One flag answers all choices about unreadable objects, so it lists only the first.
func (r *restoreReport) formatChoices() string {
	var text strings.Builder
	listedCount, unreadableCount := 0, 0
	for _, choice := range r.Choices {
		if choice.Kind == plan.ChoiceUnreadable {
			if unreadableCount++; unreadableCount > 1 {
				continue
			}
		}
		if listedCount++; r.IsDryRun || listedCount <= maxPlanRows {
			text.WriteString(choice.formatQuestion(false))
		}
	}
	if unreadableCount > 1 {
		fmt.Fprintf(&text, "--encryption-config and --allow-unchecked answer the choices of all %d unreadable objects.\n",
			unreadableCount)
	}
	return text.String()
}

func (r *restoreReport) formatOutcome(writtenCount int) string {
	revisions := fmt.Sprintf("revision %d", r.Revisions[0])
	if len(r.Revisions) > 1 {
		revisions = fmt.Sprintf("revisions %d to %d", r.Revisions[0], r.Revisions[len(r.Revisions)-1])
	}
	return fmt.Sprintf("Applied %s in %s.\nTo undo: %s\n", formatCount(writtenCount, "change"), revisions, r.Undo)
}
