package revctl

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	maxHistogramRows = 20
	maxBarLength     = 40
	// maxSummaryRows bounds each table. JSON and YAML have all groups.
	maxSummaryRows = 15
	// clusterScope stands for the namespace of a cluster-scoped object, and plainKeyKind for the kind of any other key.
	// Neither is a valid name.
	clusterScope = "(cluster)"
	plainKeyKind = "(key)"
)

// histogramIntervals are the lengths of a histogram's rows. Beyond the last, a histogram doubles it.
var histogramIntervals = []time.Duration{
	time.Second, 5 * time.Second, 15 * time.Second, 30 * time.Second, time.Minute, 5 * time.Minute, 15 * time.Minute,
	time.Hour, 6 * time.Hour, 24 * time.Hour,
}

type changeCounts struct {
	Total   int `json:"total"`
	Creates int `json:"creates"`
	Updates int `json:"updates"`
	Deletes int `json:"deletes"`
}

var countHeader = []string{"TOTAL", "CREATE", "UPDATE", "DELETE"}

func (c changeCounts) addCounts(other changeCounts) changeCounts {
	return changeCounts{
		c.Total + other.Total,
		c.Creates + other.Creates,
		c.Updates + other.Updates,
		c.Deletes + other.Deletes,
	}
}

func (c changeCounts) listCells() []string {
	return []string{fmt.Sprint(c.Total), fmt.Sprint(c.Creates), fmt.Sprint(c.Updates), fmt.Sprint(c.Deletes)}
}

var countsByOperation = map[string]changeCounts{
	"create": {Total: 1, Creates: 1}, "update": {Total: 1, Updates: 1}, "delete": {Total: 1, Deletes: 1},
}

type groupRecord struct {
	Name string `json:"name"`
	changeCounts
}

type intervalRecord struct {
	Start time.Time `json:"start"`
	// FirstRevision is that of the interval's first counted change, or zero.
	FirstRevision int64 `json:"first_revision,omitempty"`
	changeCounts
}

func (r intervalRecord) addInterval(other intervalRecord) intervalRecord {
	r.FirstRevision = min(cmp.Or(r.FirstRevision, other.FirstRevision), other.FirstRevision)
	r.changeCounts = r.addCounts(other.changeCounts)
	return r
}

type summaryRecord struct {
	changeCounts
	// The groups are ordered by descending total, and Histogram by time.
	Namespaces      []groupRecord    `json:"namespaces"`
	Kinds           []groupRecord    `json:"kinds"`
	Managers        []groupRecord    `json:"managers"`
	IntervalSeconds float64          `json:"interval_seconds"`
	Histogram       []intervalRecord `json:"histogram"`
}

// changeCounter counts versions in memory that grows with the number of groups and seconds, not of versions.
type changeCounter struct {
	total                          changeCounts
	byNamespace, byKind, byManager map[string]changeCounts
	byUnixSecond                   map[int64]intervalRecord
}

func (a *app) newSummaryReporter() versionReporter {
	counter := &changeCounter{
		byNamespace: map[string]changeCounts{}, byKind: map[string]changeCounts{}, byManager: map[string]changeCounts{},
		byUnixSecond: map[int64]intervalRecord{},
	}
	return versionReporter{addVersion: counter.addVersion, finishReport: func() error {
		summary := counter.buildSummary()
		return a.printResult(summary, summary.formatTables())
	}}
}

func (c *changeCounter) addVersion(record versionRecord) error {
	counts, namespace := countsByOperation[record.Operation], cmp.Or(record.Namespace, clusterScope)
	kind, _, _ := strings.Cut(cmp.Or(record.Object, plainKeyKind), "/")
	manager := cmp.Or(record.Manager, unknownManager)
	c.total = c.total.addCounts(counts)
	c.byNamespace[namespace] = c.byNamespace[namespace].addCounts(counts)
	c.byKind[kind] = c.byKind[kind].addCounts(counts)
	c.byManager[manager] = c.byManager[manager].addCounts(counts)
	if second := record.Time.Unix(); !record.Time.IsZero() {
		added := intervalRecord{FirstRevision: record.Revision, changeCounts: counts}
		c.byUnixSecond[second] = c.byUnixSecond[second].addInterval(added)
	}
	return nil
}

func (c *changeCounter) buildSummary() summaryRecord {
	summary := summaryRecord{
		changeCounts: c.total, Namespaces: sortGroups(c.byNamespace), Kinds: sortGroups(c.byKind),
		Managers: sortGroups(c.byManager), Histogram: []intervalRecord{},
	}
	seconds := slices.Sorted(maps.Keys(c.byUnixSecond))
	if len(seconds) == 0 {
		return summary
	}
	first, last := time.Unix(seconds[0], 0), time.Unix(seconds[len(seconds)-1], 0)
	interval := chooseInterval(first, last)
	for start := first.Truncate(interval); !start.After(last); start = start.Add(interval) {
		summary.Histogram = append(summary.Histogram, intervalRecord{Start: start})
	}
	for _, second := range seconds {
		row := &summary.Histogram[time.Unix(second, 0).Sub(first.Truncate(interval))/interval]
		*row = row.addInterval(c.byUnixSecond[second])
	}
	summary.IntervalSeconds = interval.Seconds()
	return summary
}

// chooseInterval returns the shortest interval with which a histogram from first to last has at most maxHistogramRows.
func chooseInterval(first, last time.Time) (interval time.Duration) {
	for index := 0; index == 0 || last.Sub(first.Truncate(interval))/interval >= maxHistogramRows; index++ {
		if interval *= 2; index < len(histogramIntervals) {
			interval = histogramIntervals[index]
		}
	}
	return interval
}

func sortGroups(countsByName map[string]changeCounts) []groupRecord {
	groups := make([]groupRecord, 0, len(countsByName))
	for name, counts := range countsByName {
		groups = append(groups, groupRecord{name, counts})
	}
	slices.SortFunc(groups, func(a, b groupRecord) int { return cmp.Or(b.Total-a.Total, cmp.Compare(a.Name, b.Name)) })
	return groups
}

func (s summaryRecord) formatTables() string {
	if s.Total == 0 {
		return ""
	}
	return strings.Join([]string{
		formatGroups("NAMESPACE", s.Namespaces), formatGroups("KIND", s.Kinds), formatGroups("MANAGER", s.Managers),
		s.formatHistogram(),
	}, "\n")
}

func formatGroups(title string, groups []groupRecord) string {
	if len(groups) > maxSummaryRows {
		rest := groupRecord{Name: fmt.Sprintf("(%d more)", len(groups)-maxSummaryRows+1)}
		for _, group := range groups[maxSummaryRows-1:] {
			rest.changeCounts = rest.addCounts(group.changeCounts)
		}
		groups = append(slices.Clone(groups[:maxSummaryRows-1]), rest)
	}
	var rows [][]string
	for _, group := range groups {
		rows = append(rows, buildRow([]string{group.Name}, group.listCells()))
	}
	return formatTableRows(buildRow([]string{title}, countHeader), rows)
}

func (s summaryRecord) formatHistogram() string {
	maxTotal := 1
	for _, interval := range s.Histogram {
		maxTotal = max(maxTotal, interval.Total)
	}
	var rows [][]string
	for _, interval := range s.Histogram {
		bar := strings.Repeat("#", (interval.Total*maxBarLength+maxTotal-1)/maxTotal)
		firstCells := []string{formatTime(interval.Start), formatNumber(interval.FirstRevision)}
		rows = append(rows, buildRow(firstCells, interval.listCells(), bar))
	}
	return formatTableRows(buildRow([]string{"FROM", "FIRST REVISION"}, countHeader, ""), rows)
}
