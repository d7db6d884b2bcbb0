package revctl

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"
)

const (
	defaultChangesAge = 10 * time.Minute
	watchPollInterval = 250 * time.Millisecond
)

func (a *app) newChangesCommand() *cobra.Command {
	var options listOptions
	var showsAll, isWatch, isSummary bool
	command := &cobra.Command{
		Use:   "changes [TYPE] [-n NAMESPACE]",
		Short: "Show what just happened to Kubernetes objects",
		Long: "Show which Kubernetes objects were created, changed and deleted, newest first.\n" +
			"Status updates, Events, Leases and objects that a controller manages, such as Pods, " +
			"are hidden without --all.\n\n" + timeHelp,
		Example: "  revctl changes -n shop --since 10m\n  revctl changes --summary --since 1h\n" +
			"  revctl changes secrets --manager helm --watch",
		Args: requireArguments(0, 2),
	}
	options.registerFlags(command, fmt.Sprint(defaultChangesAge.Minutes(), "m"))
	flags := command.Flags()
	flags.BoolVar(&showsAll, "all", false, "also show the control plane's routine writes")
	flags.BoolP("all-namespaces", "A", false, "show all namespaces, which is the default without --namespace")
	flags.BoolVarP(&isWatch, "watch", "w", false,
		"list the changes oldest first, and then each new one until interrupted")
	flags.BoolVar(&isSummary, "summary", false, "count the changes by namespace, kind, manager and time")
	a.runOnHistory(command, func() bool { return false }, func(ctx context.Context, arguments []string) error {
		if !flags.Changed("since") {
			if err := a.setDefaultSince(ctx, &options); err != nil {
				return err
			}
		}
		if len(arguments) == 0 && options.target.namespace == "" && options.target.helmRelease == "" {
			arguments, options.target.isPrefix = []string{a.store.Prefix}, true
		}
		selected, err := a.resolveTarget(ctx, options.target, arguments)
		switch options.hidesRoutine = !showsAll; {
		case err != nil:
			return err
		case isWatch:
			return a.watchVersions(ctx, selected, options)
		case isSummary:
			return a.printVersions(ctx, selected, options, a.newSummaryReporter())
		}
		return a.printVersions(ctx, selected, options, a.newListReporter(selected))
	})
	for _, pair := range [][]string{
		{"all-namespaces", "namespace"},
		{"watch", "until"},
		{"watch", "summary"},
		{"watch", "limit"},
		{"watch", "from-backup"},
		{"watch", "archive"},
	} {
		command.MarkFlagsMutuallyExclusive(pair...)
	}
	return command
}

// setDefaultSince makes the default period end at --until, or else at the creation of the backup.
func (a *app) setDefaultSince(ctx context.Context, options *listOptions) error {
	if options.until != "" {
		now, err := a.getCurrentTime(ctx)
		if err != nil {
			return err
		}
		end, err := parseTimeFlag("--until", options.until, now)
		options.since = formatTime(end.Add(-defaultChangesAge))
		return err
	}
	if a.backup != nil {
		options.since = formatTime(a.backup.manifest.CreateTime.Add(-defaultChangesAge))
	}
	return nil
}

// watchVersions prints the versions since --since, oldest first, and then polls the history, which unlike a watch has
// their commit times and restores. It fails instead of skipping versions that have left the window.
func (a *app) watchVersions(ctx context.Context, selected *target, options listOptions) error {
	query, err := a.resolvePeriod(ctx, options)
	if err == nil {
		err = a.checkEmptyWatch(ctx, selected)
	}
	printer := &streamPrinter{app: a, header: versionHeader}
	for isFirstPoll := true; err == nil; isFirstPoll = false {
		var window windowRecord
		if window, err = a.getWindow(ctx); err != nil {
			break
		}
		var records []versionRecord
		query.MaxRevision = window.Revision
		_, err = a.visitVersions(ctx, selected, options, query, func(record versionRecord) error {
			records = append(records, record)
			return nil
		})
		if err == nil && !isFirstPoll && query.MinRevision <= query.MaxRevision {
			if _, err = a.client.GetCommitTime(ctx, query.MinRevision); err != nil {
				err = fmt.Errorf("continue the watch at revision %d: %w", query.MinRevision, err)
			}
		}
		if slices.Reverse(records); err == nil {
			err = printer.printRecords(records)
		}
		query.MinRevision = max(query.MinRevision, window.Revision+1)
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case <-time.After(watchPollInterval):
		}
	}
	if errors.Is(ctx.Err(), context.Canceled) {
		return nil // An interrupt is the only regular end.
	}
	return err
}

// checkEmptyWatch only notes a target without a history, because its objects can still be created.
func (a *app) checkEmptyWatch(ctx context.Context, selected *target) error {
	err := a.checkEmptyList(ctx, selected, 1)
	if errors.Is(err, errNotFound) {
		a.printNote("Watching although %s", err)
		return nil
	}
	return err
}

// streamPrinter prints an endless list: as rows whose columns only widen, as one JSON object per line, or as YAML
// items.
type streamPrinter struct {
	app    *app
	header []string
	widths []int
}

func (p *streamPrinter) printRecords(records []versionRecord) error {
	var text bytes.Buffer
	var rows [][]string
	for _, record := range records {
		var encoded string
		var err error
		switch p.app.format {
		case formatJSON:
			if encoded, err = encodeJSON(record, ""); err == nil {
				err = json.Compact(&text, []byte(encoded))
			}
			text.WriteByte('\n')
		case formatYAML:
			encoded, err = encodeYAML([]any{record})
			text.WriteString(encoded)
		default:
			rows = append(rows, record.listCells(true))
		}
		if err != nil {
			return err
		}
	}
	text.WriteString(p.formatRows(rows))
	_, err := text.WriteTo(p.app.stdout)
	return err
}

// formatRows repeats the header whenever a column has become wider.
func (p *streamPrinter) formatRows(rows [][]string) string {
	widths := make([]int, len(p.header))
	copy(widths, p.widths)
	for _, row := range rows {
		for column, cell := range row {
			if row[column] = escapeLine(cell); cell != "" {
				widths[column] = max(widths[column], len(p.header[column]))
			}
			// Nothing follows the last column, so it needs no padding.
			if column < len(row)-1 {
				widths[column] = max(widths[column], utf8.RuneCountInString(row[column]))
			}
		}
	}
	if len(rows) > 0 && !slices.Equal(widths, p.widths) {
		rows, p.widths = slices.Insert(rows, 0, p.header), widths
	}
	var text strings.Builder
	for _, row := range rows {
		var line strings.Builder
		for column, cell := range row {
			if widths[column] > 0 {
				fmt.Fprintf(&line, "%-*s  ", widths[column], cell)
			}
		}
		text.WriteString(strings.TrimRight(line.String(), " ") + "\n")
	}
	return text.String()
}
