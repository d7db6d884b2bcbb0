package result

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
)

// ProxyRecord describes a proxy at the start of the run.
type ProxyRecord struct {
	ShareIndex      int     `json:"share"`
	ResourceCount   int     `json:"resource_count"` // That its streams cover.
	WatchedKeyCount int64   `json:"watched_key_count"`
	HeldKeyCount    int64   `json:"held_key_count"`
	WarmupSeconds   float64 `json:"warmup_seconds"`
}

// ShareUsage describes one share, its machine and its proxies during a step.
type ShareUsage struct {
	Index             int         `json:"index"`
	DeliveryP99Millis float64     `json:"delivery_p99_ms"`
	BusyPercent       float64     `json:"host_busy_percent"`
	StealPercent      float64     `json:"host_steal_percent"`
	Proxies           []NodeUsage `json:"proxies,omitempty"`
}

// summarizeShare must precede the merging of share.
func summarizeShare(share *Share, step *StepRecord) ShareUsage {
	seconds := share.Timeline[step.StartSecond:step.EndSecond]
	summary := SummarizeStep(step, seconds)
	usage := ShareUsage{Index: share.Index, DeliveryP99Millis: summary.Delivery.P99Millis}
	for _, second := range seconds {
		usage.BusyPercent += float64(second.HostBusyPermille) / 10 / float64(len(seconds))
		usage.StealPercent += float64(second.HostStealPermille) / 10 / float64(len(seconds))
		usage.Proxies = summary.addSamples(usage.Proxies, second.Proxies)
	}
	return usage
}

// formatSpread returns the median and the maximum of a figure of items, which must not be empty.
func formatSpread[T any](items []T, getValue func(T) float64) string {
	values := make([]float64, len(items))
	for index, item := range items {
		values[index] = getValue(item)
	}
	slices.Sort(values)
	return fmt.Sprintf("%.1f / %.1f", values[len(values)/2], values[len(values)-1])
}

// writeClientRows prints tab-separated rows on the traffic and the machines of the shares.
func (r *Result) writeClientRows(table io.Writer) {
	_, _ = fmt.Fprintln(table, "\nSTEP\tRATE\tCOMPLETED/s\tFROM MEMBERS MB/s\tBYTES/EVENT received/raw\tHOST BUSY % median/max\tSTEAL % median/max\tSLOWEST SHARE p99")
	for _, step := range r.Steps {
		if len(step.Shares) == 0 {
			continue
		}
		slowest := slices.MaxFunc(step.Shares, func(a, b ShareUsage) int { return cmp.Compare(a.DeliveryP99Millis, b.DeliveryP99Millis) })
		_, _ = fmt.Fprintf(table, "%s\t%d\t%.0f\t%.1f\t%.0f / %.0f\t%s\t%s\t%.1f (share %d)\n",
			step.Name, step.Rate, step.CompletedRate, step.ReceivedBytesPerSecond/1e6, step.ReceivedBytesPerEvent, step.RawBytesPerEvent,
			formatSpread(step.Shares, func(share ShareUsage) float64 { return share.BusyPercent }),
			formatSpread(step.Shares, func(share ShareUsage) float64 { return share.StealPercent }),
			slowest.DeliveryP99Millis, slowest.Index)
	}
}

// writeProxyRows prints a tab-separated row per step and group of proxies with the same number of resources.
func (r *Result) writeProxyRows(table io.Writer) {
	if len(r.Proxies) == 0 {
		return
	}
	groups := map[int][]int{}
	for index, proxy := range r.Proxies {
		groups[proxy.ResourceCount] = append(groups[proxy.ResourceCount], index)
	}
	_, _ = fmt.Fprintln(table, "\nSTEP\tRATE\tPROXIES\tRESOURCES EACH\t% OF A CORE median/max\tMB median/max\tDISK MB median/max\tWARM-UP s median/max")
	for _, resourceCount := range slices.Sorted(maps.Keys(groups)) {
		indexes := groups[resourceCount]
		for _, step := range r.Steps {
			var usage []NodeUsage
			for _, share := range step.Shares {
				usage = append(usage, share.Proxies...)
			}
			_, _ = fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%s\t%s\t%s\t%s\n", step.Name, step.Rate, len(indexes), resourceCount,
				formatSpread(indexes, func(index int) float64 { return usage[index].CPUPercent }),
				formatSpread(indexes, func(index int) float64 { return float64(usage[index].MaxAnonymousBytes) / 1e6 }),
				formatSpread(indexes, func(index int) float64 { return float64(usage[index].FinalDiskBytes) / 1e6 }),
				formatSpread(indexes, func(index int) float64 { return r.Proxies[index].WarmupSeconds }))
		}
	}
	for _, proxy := range r.Proxies {
		if proxy.HeldKeyCount < proxy.WatchedKeyCount {
			_, _ = fmt.Fprintf(table, "A proxy of share %d held only %d of its %d watched keys.\n", proxy.ShareIndex, proxy.HeldKeyCount, proxy.WatchedKeyCount)
		}
	}
}
