package result

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
)

// summaryColumns are the figures that every step has.
var summaryColumns = []struct {
	title    string
	getValue func(*Step) float64
}{
	{"Delivery p50, ms", func(s *Step) float64 { return s.Delivery.P50Millis }},
	{"p99, ms", func(s *Step) float64 { return s.Delivery.P99Millis }},
	{"p99.9, ms", func(s *Step) float64 { return s.Delivery.P999Millis }},
	{"Worst second's p99, ms", func(s *Step) float64 { return s.WorstSecondDeliveryP99Millis }},
	{"Errors", func(s *Step) float64 { return float64(s.ErrorCount) }},
	{"CPU per write, µs", func(s *Step) float64 { return s.getMaxUsage().CPUMicrosPerWrite }},
	{"Memory, MB", func(s *Step) float64 { return float64(s.getMaxUsage().MaxAnonymousBytes / 1e6) }},
	{"Disk, MB", func(s *Step) float64 { return float64(s.getMaxUsage().FinalDiskBytes / 1e6) }},
}

// summaryRow holds the steps that have the same name and rate.
type summaryRow struct {
	steps        []*Step
	measurements map[string][]float64
}

// WriteSummary prints one Markdown table per label. A row covers all steps with the same name and
// rate, and a cell gives their lowest and highest value.
func WriteSummary(output io.Writer, results []*Result) error {
	resultsByLabel := map[string][]*Result{}
	for _, result := range results {
		resultsByLabel[result.Label] = append(resultsByLabel[result.Label], result)
	}
	var text strings.Builder
	for _, label := range slices.Sorted(maps.Keys(resultsByLabel)) {
		fmt.Fprintf(&text, "### %s (runs: %d)\n\n| Step | Writes/s |", label, len(resultsByLabel[label]))
		for _, column := range summaryColumns {
			fmt.Fprintf(&text, " %s |", column.title)
		}
		fmt.Fprintf(&text, " Measurements |\n|---|--:|%s---|\n", strings.Repeat("--:|", len(summaryColumns)))
		for _, row := range groupSteps(resultsByLabel[label]) {
			row.writeCells(&text)
		}
		text.WriteString("\n")
	}
	_, err := io.WriteString(output, text.String())
	return err
}

// groupSteps returns the rows in the order of their first steps.
func groupSteps(results []*Result) (rows []*summaryRow) {
	for _, result := range results {
		var baseline *Step
		for _, step := range result.Steps {
			if step.Name == WarmupStepName {
				continue
			}
			index := slices.IndexFunc(rows, func(row *summaryRow) bool { return row.steps[0].Name == step.Name && row.steps[0].Rate == step.Rate })
			if index < 0 {
				index, rows = len(rows), append(rows, &summaryRow{measurements: map[string][]float64{}})
			}
			if rows[index].addStep(&step, baseline); step.Name == BaselineStepName {
				baseline = &step
			}
		}
	}
	return rows
}

// addStep compares a step that has measurements with baseline, the latest baseline step of its run, if any.
func (r *summaryRow) addStep(step, baseline *Step) {
	r.steps = append(r.steps, step)
	measurements := maps.Clone(step.Measurements)
	if len(measurements) > 0 && step.Name != BaselineStepName && baseline != nil && baseline.Write.Count > 0 {
		measurements["stall_ms"] = float64(step.LongestStallMillis)
		measurements["write_max_ms"] = step.Write.MaxMillis
		measurements["write_p99_ratio"] = step.Write.P99Millis / baseline.Write.P99Millis
		measurements["added_memory_mb"] = float64(getMaxAddedBytes(step, baseline) / 1e6)
	}
	for name, value := range measurements {
		r.measurements[name] = append(r.measurements[name], value)
	}
}

// getMaxAddedBytes returns the largest growth of one node's peak anonymous memory.
func getMaxAddedBytes(step, baseline *Step) (addedBytes int64) {
	for index := range min(len(step.Nodes), len(baseline.Nodes)) {
		addedBytes = max(addedBytes, step.Nodes[index].MaxAnonymousBytes-baseline.Nodes[index].MaxAnonymousBytes)
	}
	return addedBytes
}

func (r *summaryRow) writeCells(text *strings.Builder) {
	fmt.Fprintf(text, "| %s | %d |", r.steps[0].Name, r.steps[0].Rate)
	for _, column := range summaryColumns {
		var values []float64
		for _, step := range r.steps {
			values = append(values, column.getValue(step))
		}
		fmt.Fprintf(text, " %s |", formatRange(values))
	}
	var measurements []string
	for _, name := range slices.Sorted(maps.Keys(r.measurements)) {
		measurements = append(measurements, name+" "+formatRange(r.measurements[name]))
	}
	fmt.Fprintf(text, " %s |\n", strings.Join(measurements, ", "))
}

func formatRange(values []float64) string {
	lowest, highest := formatValue(slices.Min(values)), formatValue(slices.Max(values))
	if lowest == highest {
		return lowest
	}
	return lowest + "–" + highest
}

func formatValue(value float64) string {
	switch {
	case value >= 100 || value == math.Trunc(value):
		return fmt.Sprintf("%.0f", value)
	case value >= 1:
		return fmt.Sprintf("%.1f", value)
	default:
		return fmt.Sprintf("%.2f", value)
	}
}
