package result

import (
	"fmt"
	"os"
)

const (
	// CapacityLimitMillis is the highest delivery p99 at which a rate counts as held.
	CapacityLimitMillis = 50
	// LoadStepName names the steps that count toward capacity: no warm-up, no scenario.
	LoadStepName = "load"
	// BaselineStepName names the step with which a scenario's later steps are compared.
	BaselineStepName = "baseline"
	// WarmupStepName names the first step, which does not count.
	WarmupStepName = "warm-up"
)

// Result summarizes a verified run.
type Result struct {
	Version  int      `json:"version"`
	Label    string   `json:"label"`
	Settings Settings `json:"settings"`
	// Capacity is the highest rate of a load step that was held, or 0.
	Capacity           int    `json:"capacity"`
	VerifiedEventCount uint64 `json:"verified_event_count"`
	VerifiedListCount  int    `json:"verified_list_count"`
	ReconnectCount     int64  `json:"watch_reconnect_count"`
	// Proxies is in the order of the proxies of Step.Shares.
	Proxies  []ProxyRecord `json:"proxies,omitempty"`
	Steps    []Step        `json:"steps"`
	Timeline []Second      `json:"timeline"`
}

// Step summarizes a period with one target rate.
type Step struct {
	Name                         string             `json:"name"`
	Rate                         int                `json:"rate"`
	StartSecond                  int                `json:"start_second"`
	DurationSeconds              int                `json:"duration_seconds"`
	Write                        Latency            `json:"write"`
	Delivery                     Latency            `json:"delivery"`
	Read                         Latency            `json:"read,omitzero"`
	NodeLeaseWrite               Latency            `json:"node_lease_write,omitzero"`
	WorstSecondWriteP99Millis    float64            `json:"worst_second_write_p99_ms"`
	WorstSecondDeliveryP99Millis float64            `json:"worst_second_delivery_p99_ms"`
	LongestStallMillis           int64              `json:"longest_stall_ms"`
	ErrorCount                   uint64             `json:"error_count"`
	Errors                       map[string]uint64  `json:"errors,omitempty"`
	GeneratorLag                 Latency            `json:"generator_lag"`
	GeneratorCPUMicrosPerWrite   float64            `json:"generator_cpu_us_per_write"`
	CompletedRate                float64            `json:"completed_rate"`
	ReceivedBytesPerSecond       float64            `json:"received_bytes_per_second"`
	ReceivedBytesPerEvent        float64            `json:"received_bytes_per_event"`
	RawBytesPerEvent             float64            `json:"raw_bytes_per_event"`
	Shares                       []ShareUsage       `json:"shares,omitempty"`
	Nodes                        []NodeUsage        `json:"nodes,omitempty"`
	Members                      []MemberStages     `json:"members,omitempty"`
	Measurements                 map[string]float64 `json:"measurements,omitempty"`
}

// IsHeld reports whether the step meets the definition of capacity.
func (s *Step) IsHeld() bool {
	return s.ErrorCount == 0 && s.Delivery.Count > 0 && s.Delivery.P99Millis <= CapacityLimitMillis
}

// getMaxUsage returns the highest value of each field among the nodes.
func (s *Step) getMaxUsage() (usage NodeUsage) {
	for _, node := range s.Nodes {
		usage.CPUMicrosPerWrite = max(usage.CPUMicrosPerWrite, node.CPUMicrosPerWrite)
		usage.WrittenBytesPerWrite = max(usage.WrittenBytesPerWrite, node.WrittenBytesPerWrite)
		usage.MaxAnonymousBytes = max(usage.MaxAnonymousBytes, node.MaxAnonymousBytes)
		usage.FinalDiskBytes = max(usage.FinalDiskBytes, node.FinalDiskBytes)
	}
	return usage
}

// NodeUsage is one server's resource use during a step.
type NodeUsage struct {
	CPUMicrosPerWrite    float64 `json:"cpu_us_per_write"`
	CPUPercent           float64 `json:"cpu_percent"` // Of one core.
	WrittenBytesPerWrite float64 `json:"written_bytes_per_write"`
	MaxAnonymousBytes    int64   `json:"max_anonymous_bytes"`
	FinalDiskBytes       int64   `json:"final_disk_bytes"`
}

// Second summarizes the operations that were scheduled in one second.
type Second struct {
	Write      Latency      `json:"write"`
	Delivery   Latency      `json:"delivery"`
	ErrorCount uint64       `json:"error_count,omitempty"`
	Nodes      []NodeSample `json:"nodes,omitempty"`
}

// ReadResult reads a Result from a JSON file.
func ReadResult(path string) (*Result, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	result := new(Result)
	if err := decodeVersioned(data, result, &result.Version); err != nil {
		return nil, fmt.Errorf("read result file %s: %w", path, err)
	}
	return result, nil
}

// summarizeRun takes the usage of the shares by step index.
func summarizeRun(total *Share, shareUsage map[int][]ShareUsage) *Result {
	result := &Result{
		Version: FormatVersion, Settings: total.Settings,
		VerifiedListCount: len(total.ListedStates), ReconnectCount: total.ReconnectCount, Proxies: total.Proxies,
	}
	for _, stream := range total.Streams {
		result.VerifiedEventCount += stream.Digest.EventCount
	}
	for index, record := range total.Steps {
		step := SummarizeStep(record, total.Timeline[record.StartSecond:record.EndSecond])
		step.Shares = shareUsage[index]
		if step.Name == LoadStepName && step.IsHeld() {
			result.Capacity = max(result.Capacity, step.Rate)
		}
		result.Steps = append(result.Steps, step)
	}
	for _, record := range total.Timeline {
		result.Timeline = append(result.Timeline, Second{record.Write.Summarize(), record.Delivery.Summarize(), record.ErrorCount, record.Nodes})
	}
	return result
}

// SummarizeStep summarizes a step from the records of its seconds.
func SummarizeStep(record *StepRecord, seconds []*SecondRecord) Step {
	step := Step{
		Name: record.Name, Rate: record.Rate, StartSecond: record.StartSecond, DurationSeconds: len(seconds),
		NodeLeaseWrite: record.NodeLeaseWrite.Summarize(),
		Read:           record.Read.Summarize(), GeneratorLag: record.Lag.Summarize(), LongestStallMillis: record.StallMillis,
		Errors: addCounts(record.Errors, nil), Measurements: record.Measurements, Members: summarizeMembers(seconds),
	}
	var write, delivery Histogram
	var totals Totals
	for _, second := range seconds {
		write.Add(&second.Write)
		delivery.Add(&second.Delivery)
		step.WorstSecondWriteP99Millis = max(step.WorstSecondWriteP99Millis, second.Write.Summarize().P99Millis)
		step.WorstSecondDeliveryP99Millis = max(step.WorstSecondDeliveryP99Millis, second.Delivery.Summarize().P99Millis)
		step.ErrorCount += second.ErrorCount
		totals.AddMultiple(second.Totals, 1)
	}
	step.Write, step.Delivery = write.Summarize(), delivery.Summarize()
	step.GeneratorCPUMicrosPerWrite = getMean(totals.GeneratorCPUMillis*microsPerMilli, step.Write.Count)
	step.CompletedRate = getMean(totals.CompletedWriteCount, len(seconds))
	step.ReceivedBytesPerSecond = getMean(totals.ReceivedBytes, len(seconds))
	step.ReceivedBytesPerEvent = getMean(totals.ReceivedBytes, totals.EventCount)
	step.RawBytesPerEvent = getMean(totals.RawEventBytes, totals.EventCount)
	for _, second := range seconds {
		step.Nodes = step.addSamples(step.Nodes, second.Nodes)
	}
	return step
}

func getMean[Count int | int64 | uint64](sum int64, count Count) float64 {
	if count == 0 {
		return 0
	}
	return float64(sum) / float64(count)
}

// addSamples adds the samples of one of the step's seconds to the usage of the same servers.
func (s *Step) addSamples(usage []NodeUsage, samples []NodeSample) []NodeUsage {
	for index, sample := range samples {
		if index == len(usage) {
			usage = append(usage, NodeUsage{})
		}
		node := &usage[index]
		node.CPUMicrosPerWrite += getMean(sample.CPUMillis*microsPerMilli, s.Write.Count)
		node.CPUPercent += getMean(sample.CPUMillis, s.DurationSeconds) / 10
		node.WrittenBytesPerWrite += getMean(sample.WrittenBytes, s.Write.Count)
		node.MaxAnonymousBytes = max(node.MaxAnonymousBytes, sample.AnonymousBytes)
		node.FinalDiskBytes = sample.DiskBytes
	}
	return usage
}
