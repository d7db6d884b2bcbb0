package revctl

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/rogpeppe/go-internal/diff"
	"github.com/spf13/cobra"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
)

// pairsPerRead bounds the memory of a diff of many keys.
const pairsPerRead = 256

// versionPair holds the older and the newer version of a key. An absent one is nil.
type versionPair [2]*mvccpb.KeyValue

type diffRecord struct {
	keyRecord
	FromRevision int64  `json:"from_revision"`
	ToRevision   int64  `json:"to_revision"`
	Diff         string `json:"diff"`

	isAbsent, isRoutine bool
}

func (a *app) newDiffCommand() *cobra.Command {
	var (
		flags    targetFlags
		from, to string
		display  kube.DisplayOptions
	)
	command := &cobra.Command{
		Use:     "diff TARGET --from N|TIME [--to N|TIME]",
		Short:   "Compare two versions of keys or objects",
		Long:    "Compare two versions of keys or objects. N is a revision. A set omits what \"revctl changes\" hides.\n\n" + targetHelp + "\n\n" + timeHelp,
		Example: "  revctl diff deploy/web -n shop --from 10m\n  revctl diff -l app=web --from 10m\n  revctl diff /config/app --from 41 --to 42",
		Args:    requireArguments(0, 2),
	}
	flags.registerFlags(command, true)
	flags.registerFilterFlags(command)
	registerDisplayFlags(command, &display)
	command.Flags().StringVar(&from, "from", "", "the older version: `N|TIME` (default with --from-backup: its last revision)")
	command.Flags().StringVar(&to, "to", "now", "the newer version: `N|TIME`")
	a.runOnHistory(command, func() bool { return to == "now" }, func(ctx context.Context, arguments []string) error {
		selected, err := a.resolveTarget(ctx, flags, arguments)
		if err != nil {
			return err
		}
		var record diffRecord
		if command.Flags().Changed("from") {
			record.FromRevision, err = a.resolveRevisionOrTime(ctx, "--from", from)
		} else {
			record.FromRevision = a.backup.getRevision()
		}
		if to != "now" && err == nil {
			record.ToRevision, err = a.resolveRevisionOrTime(ctx, "--to", to)
		}
		if err == nil && !selected.IsSingleKey() {
			err = a.checkSelectedPeriod(ctx, selected, kube.Request{})
		}
		if err != nil {
			return err
		}
		if !selected.IsSingleKey() || !selected.filter.IsEmpty() {
			return a.printSetDiff(ctx, selected, record, display)
		}
		return a.printDiff(ctx, selected, record, display)
	})
	command.MarkFlagsOneRequired("from", "from-backup")
	return command
}

func (a *app) printDiff(
	ctx context.Context,
	selected *target,
	record diffRecord,
	display kube.DisplayOptions,
) (err error) {
	var keyValues versionPair
	for side, revision := range []*int64{&record.FromRevision, &record.ToRevision} {
		if keyValues[side], *revision, err = a.readKey(ctx, selected.Keys.Key, *revision); err != nil {
			return err
		}
	}
	err = a.compareVersions(ctx, selected.Keys.Key, selected.String(), keyValues, &record, display)
	switch {
	case err != nil:
		return err
	case record.isAbsent:
		return a.explainAbsence(ctx, selected, fmt.Sprintf("at revision %d or %d", record.FromRevision, record.ToRevision))
	case record.Diff == "":
		a.printNote("No differences between revisions %d and %d.", record.FromRevision, record.ToRevision)
	}
	return a.printResult(record, record.Diff)
}

// printSetDiff compares each selected key at the revisions in template.
func (a *app) printSetDiff(ctx context.Context, selected *target, template diffRecord, display kube.DisplayOptions) error {
	keys, err := a.store.ListChangedKeys(ctx, selected.Selection, selected.filter, template.FromRevision, template.ToRevision)
	if err == nil && len(keys) == 0 {
		err = a.checkEmptyList(ctx, selected, template.FromRevision)
	}
	if err == nil && template.ToRevision == 0 {
		template.ToRevision, err = a.store.ReadCurrentRevision(ctx)
	}
	if err != nil {
		return err
	}
	records, text := []diffRecord{}, strings.Builder{}
	var pairs []versionPair
	for index, key := range keys {
		if index%pairsPerRead == 0 {
			if pairs, err = a.readVersionPairs(ctx, keys[index:min(index+pairsPerRead, len(keys))], template); err != nil {
				return err
			}
		}
		record := template
		err = a.compareVersions(ctx, key, "", pairs[index%pairsPerRead], &record, display)
		switch {
		case errors.Is(err, kube.ErrEncrypted) || errors.Is(err, kube.ErrUndecodable):
			a.printNote("Not compared: %v", err)
		case err != nil:
			return err
		case record.Diff != "" && !record.isRoutine:
			records = append(records, record)
			text.WriteString(record.Diff)
		}
	}
	if len(records) == 0 {
		a.printNote("No differences for %s.", selected)
	}
	return a.printResult(records, text.String())
}

// readVersionPairs returns the versions of keys at the revisions in template.
func (a *app) readVersionPairs(ctx context.Context, keys []string, template diffRecord) ([]versionPair, error) {
	var positions []scan.Position
	for _, key := range keys {
		positions = append(positions, scan.Position{Key: key, Revision: template.FromRevision},
			scan.Position{Key: key, Revision: template.ToRevision})
	}
	pairs := make([]versionPair, len(keys))
	return pairs, a.store.ReadPositions(ctx, positions,
		func(_ context.Context, index int, keyValue *mvccpb.KeyValue, err error) error {
			pairs[index/2][index%2] = keyValue
			return err
		})
}

// compareVersions completes record, which has the revisions of keyValues. An empty name stands for that of the object
// or key.
func (a *app) compareVersions(
	ctx context.Context,
	key, name string,
	keyValues versionPair,
	record *diffRecord,
	display kube.DisplayOptions,
) (err error) {
	var (
		labels, texts [2]string
		objects       [2]*kube.Object
		ref           kube.Ref
	)
	for side, revision := range []int64{record.FromRevision, record.ToRevision} {
		if objects[side], err = a.decodeValue(ctx, keyValues[side]); err != nil {
			return err
		}
		labels[side] = fmt.Sprintf(" at revision %d", revision)
		if keyValues[side] == nil {
			labels[side] += " (absent)"
		}
		if objects[side] != nil {
			display.OtherVersions, ref = append(display.OtherVersions, objects[side]), a.store.IdentifyKey(key, objects[side])
			name = cmp.Or(name, formatCommand(listObjectArguments(ref)))
		}
	}
	for _, object := range display.OtherVersions {
		err = a.store.AddSecretVersions(ctx, &display, key, object)
		if err != nil {
			return err
		}
	}
	record.keyRecord, record.isRoutine = newKeyRecord(key, ref), kube.IsRoutine(ref, objects[0], objects[1])
	record.isAbsent = keyValues[0] == nil && keyValues[1] == nil
	for side, baseline := range []*kube.Object{nil, objects[0]} {
		labels[side] = cmp.Or(name, formatCommand([]string{key})) + labels[side]
		texts[side], err = formatForDiff(keyValues[side], objects[side], baseline, display)
		if err != nil {
			return err
		}
	}
	// The first line of the library's output repeats the labels.
	_, record.Diff, _ = strings.Cut(string(diff.Diff(labels[0], []byte(texts[0]), labels[1], []byte(texts[1]))), "\n")
	return nil
}

// formatForDiff returns the text of keyValue, which is nil if absent. object is its decoded value, or nil.
func formatForDiff(keyValue *mvccpb.KeyValue, object, baseline *kube.Object, display kube.DisplayOptions) (string, error) {
	switch {
	case keyValue == nil:
		return "", nil
	case object == nil && !utf8.Valid(keyValue.Value):
		return hex.Dump(keyValue.Value), nil
	case object == nil:
		// Always adding a newline keeps a difference in the value's own last newline visible.
		return string(keyValue.Value) + "\n", nil
	}
	content, err := object.GetContent(display, baseline)
	if err != nil {
		return "", err
	}
	return encodeYAML(content)
}
