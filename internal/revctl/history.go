package revctl

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
)

const (
	// maxListedFields is the number of changed fields in a table cell. JSON and YAML have all of them.
	maxListedFields  = 3
	versionsPerGroup = 128
	// unknownManager stands for the field manager of a write that records none.
	unknownManager = "unknown"
)

// keyRecord names a key in JSON and YAML output.
type keyRecord struct {
	Key       string `json:"key,omitempty"`
	KeyBase64 []byte `json:"key_base64,omitempty"`
	// Namespace and Object are set for a Kubernetes object.
	Namespace string `json:"namespace,omitempty"`
	Object    string `json:"object,omitempty"`
}

func newKeyRecord(key string, ref kube.Ref) keyRecord {
	record := keyRecord{Namespace: ref.Namespace}
	if record.Key, record.KeyBase64 = splitBinary([]byte(key)); ref.Path != "" {
		record.Object = ref.String()
	}
	return record
}

var keyHeader = []string{"NAMESPACE", "OBJECT", "KEY"}

// listCells returns the cells under keyHeader.
func (r keyRecord) listCells() []string {
	if r.Object != "" {
		return []string{r.Namespace, r.Object, ""}
	}
	return []string{"", "", r.Key + string(r.KeyBase64)}
}

type versionRecord struct {
	Revision int64     `json:"revision"`
	Time     time.Time `json:"time,omitzero"`
	// TimeUncertainty is the result of client.GetTimeUncertainty.
	TimeUncertainty float64 `json:"time_uncertainty_seconds,omitempty"`
	Operation       string  `json:"operation"`
	keyRecord
	Size         int64    `json:"size"`
	RestoredFrom int64    `json:"restored_from,omitempty"`
	Manager      string   `json:"manager,omitempty"`
	Fields       []string `json:"fields,omitempty"`
	Notes        []string `json:"notes,omitempty"`

	isRoutine, isFilteredOut bool
}

type listOptions struct {
	target                    targetFlags
	since, until              string
	managers                  []string
	limit                     int
	hidesRoutine, hidesStatus bool
}

// matchesManager reports whether --manager selects manager.
func (o *listOptions) matchesManager(manager string) bool {
	return len(o.managers) == 0 || slices.ContainsFunc(o.managers, func(name string) bool {
		return strings.EqualFold(strings.TrimSpace(name), cmp.Or(manager, unknownManager))
	})
}

func (o *listOptions) describeFilter() string {
	text := "since " + cmp.Or(o.since, "the start of the history window")
	if o.until != "" {
		text += " and until " + o.until
	}
	if len(o.managers) > 0 {
		text += " by the manager " + strings.Join(o.managers, " or ")
	}
	return text
}

func (o *listOptions) registerFlags(command *cobra.Command, defaultSince string) {
	o.target.registerFlags(command, true)
	o.target.registerFilterFlags(command)
	command.Flags().StringVar(&o.since, "since", defaultSince, "list only the changes from `TIME` on")
	command.Flags().StringVar(&o.until, "until", "", "list only the changes up to `TIME`")
	command.Flags().StringSliceVar(&o.managers, "manager", nil,
		"list only the changes of the field manager `NAME`; \""+unknownManager+"\" selects those without one, such as deletions")
	command.Flags().IntVar(&o.limit, "limit", 0, "list at most `N` changes (default: all)")
}

func (a *app) newHistoryCommand() *cobra.Command {
	var options listOptions
	command := &cobra.Command{
		Use:     "history TARGET",
		Aliases: []string{"log"},
		Short:   "List the versions of a key or object, newest first",
		Long:    "List the versions of a key or object, newest first, with deletions and restores.\n\n" + targetHelp + "\n\n" + timeHelp,
		Example: "  revctl history deploy/web -n shop\n  revctl history /config/ --prefix --since 10m",
		Args:    requireArguments(0, 2),
	}
	options.registerFlags(command, "")
	command.Flags().BoolVar(&options.hidesStatus, "hide-status", false, "omit the updates of only an object's status")
	a.runOnHistory(command, func() bool { return false }, func(ctx context.Context, arguments []string) error {
		selected, err := a.resolveTarget(ctx, options.target, arguments)
		if err != nil {
			return err
		}
		return a.printVersions(ctx, selected, options, a.newListReporter(selected))
	})
	return command
}

// resolvePeriod returns the query for the versions between --since and --until.
func (a *app) resolvePeriod(ctx context.Context, options listOptions) (query client.ListOptions, err error) {
	query.WithValues, query.WithPrevious = true, true
	if options.limit < 0 {
		return query, fmt.Errorf("--limit is %d, expected 0 or more", options.limit)
	}
	if query.MinRevision, err = a.resolveSince(ctx, options.since); err != nil || options.until == "" {
		return query, err
	}
	query.MaxRevision, err = a.resolveTime(ctx, "--until", options.until)
	if err == nil && query.MaxRevision < query.MinRevision-1 {
		err = fmt.Errorf("--until %s is before --since %s", options.until, options.since)
	}
	return query, err
}

// visitVersions calls visit for each version of query that options show, newest first, up to the limit.
// It returns the number of versions that options hide as routine.
func (a *app) visitVersions(
	ctx context.Context,
	selected *target,
	options listOptions,
	query client.ListOptions,
	visit func(versionRecord) error,
) (hiddenCount int, err error) {
	if query.MaxRevision != 0 && query.MaxRevision < query.MinRevision {
		return 0, nil
	}
	visitedCount := 0
	for record, err := range a.describeVersions(ctx, selected, query, options.hidesRoutine) {
		switch {
		case err != nil:
			return hiddenCount, err
		case record.isFilteredOut:
		case record.isRoutine || options.hidesStatus && record.isStatusUpdate():
			hiddenCount++
		case options.matchesManager(record.Manager):
			if visitedCount++; visitedCount == options.limit {
				return hiddenCount, visit(record)
			} else if err := visit(record); err != nil {
				return hiddenCount, err
			}
		}
	}
	return hiddenCount, nil
}

var versionHeader = buildRow([]string{"REVISION", "TIME", "OPERATION"}, keyHeader, "SIZE", "MANAGER", "CHANGES")

// versionReporter prints the versions that it has been given.
type versionReporter struct {
	addVersion   func(versionRecord) error
	finishReport func() error
}

func (a *app) newListReporter(selected *target) versionReporter {
	printer := &listPrinter{app: a, header: versionHeader}
	return versionReporter{
		addVersion: func(record versionRecord) error {
			return printer.addItem(record, record.listCells(!selected.IsSingleKey()))
		},
		finishReport: printer.finishList,
	}
}

func (a *app) printVersions(
	ctx context.Context,
	selected *target,
	options listOptions,
	reporter versionReporter,
) error {
	query, err := a.resolvePeriod(ctx, options)
	if err != nil {
		return err
	}
	shownCount := 0
	hiddenCount, err := a.visitVersions(ctx, selected, options, query, func(record versionRecord) error {
		shownCount++
		return reporter.addVersion(record)
	})
	if err == nil && shownCount+hiddenCount == 0 {
		err = a.checkEmptyList(ctx, selected, query.MinRevision)
	}
	if err == nil {
		err = reporter.finishReport()
	}
	if err != nil {
		return err
	}
	if shownCount == 0 {
		a.printNote("No changes %s.", options.describeFilter())
	}
	if hiddenCount > 0 && options.hidesRoutine {
		a.printNote("Hidden: %s of statuses, Events, Leases and controller-managed objects. --all shows them.",
			formatCount(hiddenCount, "write"))
	} else if hiddenCount > 0 {
		a.printNote("Hidden: %s.", formatCount(hiddenCount, "status update"))
	}
	return nil
}

// checkEmptyList fails if no version was listed only because the target, its namespace or --etcd-prefix is mistyped.
func (a *app) checkEmptyList(ctx context.Context, selected *target, minRevision int64) error {
	switch {
	case selected.IsSingleKey() || selected.Namespace != "" || minRevision == 0:
		return a.requireHistory(ctx, selected)
	case selected.ref.Namespace != "":
		return a.requireHistory(ctx, &target{Selection: kube.SelectNamespace(a.store.Prefix, selected.ref.Namespace)})
	default:
		return a.checkEtcdPrefix(ctx, selected)
	}
}

func buildRow(first, keyCells []string, last ...string) []string {
	return slices.Concat(first, keyCells, last)
}

// describeVersions describes groups of versions in parallel, because decoding takes longer than listing.
func (a *app) describeVersions(
	ctx context.Context,
	selected *target,
	query client.ListOptions,
	detectsRoutine bool,
) iter.Seq2[versionRecord, error] {
	return func(yield func(versionRecord, error) bool) {
		var pending []*historypb.Version
		flushPending := func() bool {
			records := make([]versionRecord, len(pending))
			var group sync.WaitGroup
			for index, version := range pending {
				group.Go(func() { records[index] = a.describeVersion(ctx, selected, version, detectsRoutine) })
			}
			group.Wait()
			pending = pending[:0]
			return !slices.ContainsFunc(records, func(record versionRecord) bool { return !yield(record, nil) })
		}
		for version, err := range a.store.ListVersions(ctx, selected.Selection, query) {
			if err != nil {
				yield(versionRecord{}, err)
				return
			}
			if pending = append(pending, version); len(pending) == versionsPerGroup && !flushPending() {
				return
			}
		}
		flushPending()
	}
}

// describeVersion returns only isRoutine for a routine write if detectsRoutine, which saves comparing its fields.
func (a *app) describeVersion(
	ctx context.Context,
	selected *target,
	version *historypb.Version,
	detectsRoutine bool,
) versionRecord {
	key := string(version.GetKey())
	current, currentErr := a.store.DecodeValue(ctx, key, version.GetValue())
	previous, previousErr := a.store.DecodeValue(ctx, key, version.GetPreviousValue())
	if selected.filter.ExcludesKey(key) ||
		!selected.filter.MayMatchChange(selected.Selection, [2]*kube.Object{previous, current},
			[2]error{previousErr, currentErr}) {
		return versionRecord{isFilteredOut: true}
	}
	var ref kube.Ref
	if !errors.Is(currentErr, kube.ErrNotObject) || !errors.Is(previousErr, kube.ErrNotObject) {
		ref = a.store.IdentifyKey(key, cmp.Or(current, previous))
	}
	if detectsRoutine && version.GetRestoredFrom() == 0 && kube.IsRoutine(ref, previous, current) {
		return versionRecord{isRoutine: true}
	}
	record := versionRecord{
		Revision: version.GetRevision(), Time: client.ConvertUnixNanos(version.GetCommitUnixNanos()),
		Operation: formatOperation(version.GetOperation()), keyRecord: newKeyRecord(key, ref),
		Size: version.GetValueSize(), RestoredFrom: version.GetRestoredFrom(),
	}
	record.TimeUncertainty = client.GetTimeUncertainty(record.Time).Seconds()
	switch {
	case version.GetPredatesWindow():
		record.Notes = append(record.Notes, "written before the history window")
	case current != nil && (previous != nil || version.GetPreviousRevision() == 0):
		change := kube.DescribeChange(previous, current)
		record.Manager, record.Fields = change.Manager, change.Fields
	}
	if current != nil && current.IsTerminating() && (previous == nil || !previous.IsTerminating()) {
		// A deletion records no field manager.
		record.Manager, record.Notes = "", append(record.Notes, "deletion requested")
	}
	if currentErr != nil && !errors.Is(currentErr, kube.ErrNotObject) {
		record.Notes = append(record.Notes, currentErr.Error())
	}
	if record.RestoredFrom != 0 {
		record.Manager = "" // The restored managedFields describe an earlier write.
	}
	return record
}

func formatOperation(operation historypb.Operation) string {
	return strings.ToLower(strings.TrimPrefix(operation.String(), "OPERATION_"))
}

// isStatusUpdate reports whether the write changed only fields of the status.
func (r *versionRecord) isStatusUpdate() bool {
	return len(r.Fields) > 0 && r.RestoredFrom == 0 && !slices.ContainsFunc(r.Fields, func(field string) bool {
		return field != "status" && !strings.HasPrefix(field, "status.")
	})
}

func (r *versionRecord) listCells(showsKey bool) []string {
	operation, notes := r.Operation, r.Notes
	if r.RestoredFrom != 0 {
		operation, notes = "restore", append(
			[]string{fmt.Sprintf("%s from revision %d", r.Operation, r.RestoredFrom)},
			notes...)
	}
	keyCells := make([]string, len(keyHeader))
	if showsKey {
		keyCells = r.keyRecord.listCells()
	}
	size := fmt.Sprint(r.Size)
	if r.Operation == formatOperation(historypb.Operation_OPERATION_DELETE) {
		size = "-"
	}
	return buildRow([]string{fmt.Sprint(r.Revision), formatCommitTime(r.Time), operation}, keyCells, size, r.Manager,
		formatDetails(notes, r.Fields))
}

func formatDetails(notes, fields []string) string {
	fieldList := strings.Join(fields[:min(len(fields), maxListedFields)], ", ")
	if len(fields) > maxListedFields {
		fieldList += fmt.Sprintf(" and %d more", len(fields)-maxListedFields)
	}
	if fieldList != "" {
		notes = append(slices.Clone(notes), fieldList)
	}
	return strings.Join(notes, "; ")
}
