package result_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/bench/result"
)

func TestSummaryGivesRangesAndComparesWithBaselineOfSameRun(t *testing.T) {
	newStep := func(name string, p99Millis float64, anonymousBytes int64, measurements map[string]float64) result.Step {
		latency := result.Latency{Count: 1, P50Millis: 0.5, P99Millis: p99Millis, MaxMillis: 150.4}
		return result.Step{
			Name: name, Rate: 100, Write: latency, Delivery: latency, Measurements: measurements,
			Nodes: []result.NodeUsage{{MaxAnonymousBytes: 900e6}, {MaxAnonymousBytes: anonymousBytes}},
		}
	}
	newResult := func(label string, baselineMillis, actionMillis, seconds float64) *result.Result {
		return &result.Result{Label: label, Steps: []result.Step{
			newStep(result.WarmupStepName, 999, 0, nil),
			newStep(result.BaselineStepName, baselineMillis, 500e6, nil),
			newStep("restart", actionMillis, 600e6, map[string]float64{"seconds": seconds}),
		}}
	}
	var output strings.Builder
	require.NoError(t, result.WriteSummary(&output, []*result.Result{newResult("b", 1, 1, 9), newResult("a", 4, 6, 2.25), newResult("a", 2, 8, 1.5)}))

	lines := strings.Split(output.String(), "\n")
	require.Equal(t, "### a (runs: 2)", lines[0])
	require.Equal(t, []string{
		"| baseline | 100 | 0.50 | 2–4 | 0 | 0 | 0 | 0 | 900 | 0 |  |",
		"| restart | 100 | 0.50 | 6–8 | 0 | 0 | 0 | 0 | 900 | 0 | added_memory_mb 100, seconds 1.5–2.2, stall_ms 0, write_max_ms 150, write_p99_ratio 1.5–4 |",
		"",
		"### b (runs: 1)",
	}, lines[4:8])
}
