package revctl

import (
	"bytes"
	"encoding/json"
	"fmt"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

const (
	// maxValueRunes bounds each value in a plan's text, and maxValueLines the fields of an object, except in a dry run.
	maxValueRunes = 100
	maxValueLines = 20
	// valueContextRunes precede the first difference of two long values.
	valueContextRunes = 20
)

// fieldRecord is a field that a step changes. An absent value is null.
type fieldRecord struct {
	Field   string `json:"field"`
	Live    any    `json:"live"`
	Planned any    `json:"planned"`
}

// listFieldRecords returns the fields that an update writes, or those because of which a merge is a conflict.
func listFieldRecords(step *plan.Step, showSecrets bool) (records []fieldRecord) {
	live, planned := step.Live.GetObject(), step.Source.GetObject()
	isConflict := step.Action == kube.ActionConflict && len(step.MergeConflicts) > 0
	if live == nil || planned == nil || !isConflict && len(step.Fields) == 0 {
		return nil
	}
	for _, field := range kube.ListFieldValues(live, planned, showSecrets) {
		isListed := slices.Contains(step.Fields, field.Path.String()) || isConflict &&
			slices.ContainsFunc(step.MergeConflicts, func(conflict kube.MergeConflict) bool {
				return field.Path.HasPrefix(conflict.Path) && (conflict.Path[0] != "status" || step.RestoresStatus)
			})
		if isListed {
			records = append(records, fieldRecord{field.Path.String(), field.Old, field.New})
		}
	}
	return records
}

// addValues sets the Values of the steps that the output lists. steps are those of the report.
func (a *app) addValues(report *restoreReport, steps []*plan.Step, options restoreOptions) {
	actionCounts := map[kube.Action]int{}
	listsAll := options.isDryRun || a.format != formatTable
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, step := range steps {
		if actionCounts[step.Action]++; actionCounts[step.Action] <= maxPlanRows || listsAll {
			group.Go(func() error {
				report.Steps[index].Values = listFieldRecords(step, options.showSecrets)
				return nil
			})
		}
	}
	_ = group.Wait()
}

func (r *restoreReport) formatValues() string {
	var text strings.Builder
	for _, step := range r.Steps {
		values := step.Values
		if len(values) == 0 {
			continue
		} else if !r.IsDryRun {
			values = values[:min(len(values), maxValueLines)]
		}
		name := strings.TrimPrefix(step.Namespace+"/"+step.Object, "/")
		fmt.Fprintf(&text, "%s (live -> planned):\n", escapeLine(name))
		for _, value := range values {
			live, planned := shortenValues(formatValue(value.Live), formatValue(value.Planned))
			fmt.Fprintf(&text, "  %s\n", escapeLine(fmt.Sprintf("%s: %s -> %s", value.Field, live, planned)))
		}
		if omittedCount := len(step.Values) - len(values); omittedCount > 0 {
			fmt.Fprintf(&text, "  and %s, which --dry-run lists\n", formatCount(omittedCount, "more field"))
		}
	}
	return text.String()
}

func formatValue(value any) []rune {
	if value == nil {
		return []rune("(absent)")
	}
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(value) // It was decoded from JSON.
	return []rune(strings.TrimSpace(encoded.String()))
}

// shortenValues returns the parts of two values around their first difference.
func shortenValues(first, second []rune) (firstText, secondText string) {
	var start int
	if max(len(first), len(second)) > maxValueRunes {
		for start < min(len(first), len(second)) && first[start] == second[start] {
			start++
		}
		start = max(start-valueContextRunes, 0)
	}
	shortenValue := func(value []rune) string {
		end := min(start+maxValueRunes, len(value))
		return strings.Repeat("...", min(start, 1)) + string(value[start:end]) +
			strings.Repeat("...", min(len(value)-end, 1))
	}
	return shortenValue(first), shortenValue(second)
}
