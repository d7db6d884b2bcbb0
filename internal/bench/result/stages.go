package result

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/voskar-cloud/revstore/internal/stage"
)

// MemberSample is what the metrics of one member report for an interval.
type MemberSample struct {
	IsLeader bool                      `json:"leader,omitempty"`
	Stages   map[stage.Name]*Histogram `json:"stages,omitempty"`
	Seconds  MemberTimes               `json:"seconds,omitzero"`
}

// MemberTimes says on what a member has spent its time. The first three are sums over its threads.
type MemberTimes struct {
	User     float64 `json:"user"`
	Kernel   float64 `json:"kernel"`
	Runnable float64 `json:"runnable"` // Waiting for a processor.
	Log      float64 `json:"log"`      // Writing and syncing.
	Apply    float64 `json:"apply"`
}

// AddMultiple adds factor times other.
func (t *MemberTimes) AddMultiple(other MemberTimes, factor float64) {
	t.User += factor * other.User
	t.Kernel += factor * other.Kernel
	t.Runnable += factor * other.Runnable
	t.Log += factor * other.Log
	t.Apply += factor * other.Apply
}

// MemberStages summarizes the MemberSamples of a step.
type MemberStages struct {
	WasLeader bool                   `json:"was_leader"`
	Stages    map[stage.Name]Latency `json:"stages"`
	Percent   MemberTimes            `json:"percent"` // Of the step's duration.
}

func summarizeMembers(seconds []*SecondRecord) (members []MemberStages) {
	for index := 0; slices.ContainsFunc(seconds, func(s *SecondRecord) bool { return index < len(s.Members) }); index++ {
		member, totals := MemberStages{Stages: map[stage.Name]Latency{}}, map[stage.Name]*Histogram{}
		for _, second := range seconds {
			if index < len(second.Members) {
				sample := &second.Members[index]
				member.WasLeader = member.WasLeader || sample.IsLeader
				member.Percent.AddMultiple(sample.Seconds, 100/float64(len(seconds)))
				addHistograms(totals, sample.Stages)
			}
		}
		for name, total := range totals {
			member.Stages[name] = total.Summarize()
		}
		members = append(members, member)
	}
	return members
}

func addHistograms(totals, addends map[stage.Name]*Histogram) {
	for name, addend := range addends {
		if totals[name] == nil {
			totals[name] = new(Histogram)
		}
		if addend != nil {
			totals[name].Add(addend)
		}
	}
}

// writeStageRows prints a tab-separated row per step and member. A star marks a leader.
func (r *Result) writeStageRows(table io.Writer) {
	if !slices.ContainsFunc(r.Steps, func(step Step) bool { return len(step.Members) > 0 }) {
		return
	}
	var text strings.Builder
	text.WriteString("\nSTEP\tRATE\tMEMBER, ms p50/p99\t")
	for _, name := range stage.Names {
		text.WriteString(strings.ToUpper(string(name)) + "\t")
	}
	text.WriteString("% user/kernel/runnable/log/apply\n")
	for _, step := range r.Steps {
		for index, member := range step.Members {
			fmt.Fprintf(&text, "%s\t%d\t%d", step.Name, step.Rate, index)
			if member.WasLeader {
				text.WriteString("*")
			}
			for _, name := range stage.Names {
				if latency := member.Stages[name]; latency.Count > 0 {
					fmt.Fprintf(&text, "\t%.2f/%.1f", latency.P50Millis, latency.P99Millis)
				} else {
					text.WriteString("\t-")
				}
			}
			times := member.Percent
			fmt.Fprintf(&text, "\t%.0f/%.0f/%.0f/%.0f/%.0f\n", times.User, times.Kernel, times.Runnable, times.Log, times.Apply)
		}
	}
	_, _ = io.WriteString(table, text.String())
}
