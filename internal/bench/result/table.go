package result

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// String returns the quantiles in milliseconds.
func (l Latency) String() string {
	return fmt.Sprintf("%.1f / %.1f / %.1f / %.1f", l.P50Millis, l.P99Millis, l.P999Millis, l.MaxMillis)
}

// WriteTable prints one row per step, then the steps' measurements and errors.
func (r *Result) WriteTable(output io.Writer) error {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "STEP\tRATE\tSECONDS\tWRITE ms p50/p99/p99.9/max\tDELIVERY ms p50/p99/p99.9/max\tWORST SECOND p99\t"+
		"STALL ms\tERRORS\tLAG p99\tGENERATOR us/write\tNODE us/write\tNODE MB\tDISK MB")
	for _, step := range r.Steps {
		nodeColumns := "-\t-\t-"
		if worst := step.getMaxUsage(); len(step.Nodes) > 0 {
			nodeColumns = fmt.Sprintf("%.0f\t%d\t%d", worst.CPUMicrosPerWrite, worst.MaxAnonymousBytes/1e6, worst.FinalDiskBytes/1e6)
		}
		_, _ = fmt.Fprintf(table, "%s\t%d\t%d\t%s\t%s\t%.1f\t%d\t%d\t%.2f\t%.0f\t%s\n",
			step.Name, step.Rate, step.DurationSeconds, step.Write, step.Delivery, step.WorstSecondDeliveryP99Millis,
			step.LongestStallMillis, step.ErrorCount, step.GeneratorLag.P99Millis, step.GeneratorCPUMicrosPerWrite, nodeColumns)
	}
	r.writeClientRows(table)
	r.writeProxyRows(table)
	r.writeStageRows(table)
	_ = table.Flush() // A strings.Builder cannot fail.
	for _, step := range r.Steps {
		if leases := step.NodeLeaseWrite; leases.Count > 0 {
			fmt.Fprintf(&text, "%s at %d/s: %d Node Lease writes took %s ms\n", step.Name, step.Rate, leases.Count, leases)
		}
		for _, name := range slices.Sorted(maps.Keys(step.Measurements)) {
			fmt.Fprintf(&text, "%s: %s = %.6g\n", step.Name, name, step.Measurements[name])
		}
		for _, message := range slices.Sorted(maps.Keys(step.Errors)) {
			fmt.Fprintf(&text, "%s at %d/s: %d times %q\n", step.Name, step.Rate, step.Errors[message], message)
		}
	}
	if slices.ContainsFunc(r.Steps, func(step Step) bool { return step.Name == LoadStepName }) {
		fmt.Fprintf(&text, "Highest rate held (delivery p99 at most %d ms, no errors): %d/s\n", CapacityLimitMillis, r.Capacity)
	}
	fmt.Fprintf(&text, "Verified %d events on %d streams (%d reconnects) and %d lists.\n",
		r.VerifiedEventCount, r.Settings.StreamCount, r.ReconnectCount, r.VerifiedListCount)
	_, err := io.WriteString(output, text.String())
	return err
}
