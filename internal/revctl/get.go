package revctl

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/rogpeppe/go-internal/diff"
	"github.com/spf13/cobra"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/kube"
)

type valueRecord struct {
	keyRecord
	Value          *string `json:"value,omitempty"`
	ValueBase64    []byte  `json:"value_base64,omitempty"`
	CreateRevision int64   `json:"create_revision"`
	ModRevision    int64   `json:"mod_revision"`
	Version        int64   `json:"version"`
	Lease          int64   `json:"lease,omitempty"`
}

type diffRecord struct {
	keyRecord
	FromRevision int64  `json:"from_revision"`
	ToRevision   int64  `json:"to_revision"`
	Diff         string `json:"diff"`
}

func registerDisplayFlags(command *cobra.Command, options *kube.DisplayOptions) {
	command.Flags().BoolVar(&options.ShowManagedFields, "show-managed-fields", false, "show metadata.managedFields")
	command.Flags().BoolVar(&options.ShowSecrets, "show-secrets", false, "show the data of a Secret")
}

// readKey returns the key as of revision, or nil if it was absent, and the revision read. Zero means now.
func (a *app) readKey(ctx context.Context, key string, revision int64) (*mvccpb.KeyValue, int64, error) {
	ctx, cancel := a.client.LimitContext(ctx)
	defer cancel()
	response, err := a.client.Get(ctx, key, clientv3.WithRev(revision))
	if err != nil {
		return nil, 0, fmt.Errorf("read %q: %w", key, err)
	}
	if revision == 0 {
		revision = response.Header.GetRevision()
	}
	if len(response.Kvs) == 0 {
		return nil, revision, nil
	}
	return response.Kvs[0], revision, nil
}

// decodeValue returns nil without an error for an absent key or a value that is not a Kubernetes object.
func decodeValue(keyValue *mvccpb.KeyValue) (*kube.Object, error) {
	object, err := kube.Decode(string(keyValue.GetKey()), keyValue.GetValue())
	if err != nil && !errors.Is(err, kube.ErrNotObject) {
		return nil, fmt.Errorf("%q at revision %d: %w; \"revctl get --raw\" prints its %d bytes",
			keyValue.Key, keyValue.ModRevision, err, len(keyValue.Value))
	}
	return object, nil
}

func (a *app) newGetCommand() *cobra.Command {
	var (
		flags    targetFlags
		revision revisionFlags
		display  kube.DisplayOptions
		isRaw    bool
	)
	command := &cobra.Command{
		Use:     "get TARGET [--revision N | --at TIME]",
		Short:   "Print a key or object as it is or was",
		Long:    "Print a key or object as it is or was. A Kubernetes object is shown as YAML.\n\n" + targetHelp + "\n\n" + timeHelp,
		Example: "  revctl get deploy/web -n shop --at 10m\n  revctl get /config/logo --revision 42 --raw > logo.png",
		Args:    requireArguments(1, 2),
	}
	flags.registerFlags(command, false)
	revision.registerFlags(command, "read as of")
	registerDisplayFlags(command, &display)
	command.Flags().BoolVar(&isRaw, "raw", false, "print exactly the stored bytes, also of a Secret")
	command.RunE = a.runConnected(func(ctx context.Context, arguments []string) error {
		selected, err := a.resolveSingleTarget(ctx, flags, arguments)
		if err != nil {
			return err
		}
		requestedRevision, err := revision.resolveRevision(ctx, a)
		if err != nil {
			return err
		}
		keyValue, readRevision, err := a.readKey(ctx, selected.Keys.Key, requestedRevision)
		switch {
		case err != nil:
			return err
		case keyValue == nil:
			return a.explainAbsence(ctx, selected, fmt.Sprintf("at revision %d", readRevision))
		case isRaw:
			_, err = a.stdout.Write(keyValue.Value)
			return err
		default:
			return a.printValue(keyValue, display)
		}
	})
	return command
}

func (a *app) explainAbsence(ctx context.Context, selected *target, moment string) error {
	if err := a.requireHistory(ctx, selected); err != nil {
		return err
	}
	return fmt.Errorf("%s does not exist %s; \"revctl history %s\" shows when it did", selected, moment, selected)
}

func (a *app) printValue(keyValue *mvccpb.KeyValue, display kube.DisplayOptions) error {
	object, err := decodeValue(keyValue)
	if err != nil {
		return err
	}
	if object == nil {
		record := valueRecord{
			keyRecord: newKeyRecord(string(keyValue.Key), kube.Ref{}), CreateRevision: keyValue.CreateRevision,
			ModRevision: keyValue.ModRevision, Version: keyValue.Version, Lease: keyValue.Lease,
		}
		var text string
		if text, record.ValueBase64 = splitBinary(keyValue.Value); record.ValueBase64 == nil {
			record.Value = &text
		}
		return a.printResult(record, strings.TrimSuffix(string(keyValue.Value), "\n")+"\n")
	}
	content, err := object.GetContent(display, nil)
	if err != nil {
		return err
	}
	if metadata, isMap := content["metadata"].(map[string]any); isMap {
		metadata["resourceVersion"] = fmt.Sprint(keyValue.ModRevision) // The API server derives it in the same way.
	}
	text, err := encodeYAML(content)
	if err != nil {
		return err
	}
	return a.printResult(content, text)
}

func (a *app) newDiffCommand() *cobra.Command {
	var (
		flags    targetFlags
		from, to string
		display  kube.DisplayOptions
	)
	command := &cobra.Command{
		Use:     "diff TARGET --from N|TIME [--to N|TIME]",
		Short:   "Compare two versions of a key or object",
		Long:    "Compare two versions of a key or object. N is a revision.\n\n" + targetHelp + "\n\n" + timeHelp,
		Example: "  revctl diff deploy/web -n shop --from 10m\n  revctl diff /config/app --from 41 --to 42",
		Args:    requireArguments(1, 2),
	}
	flags.registerFlags(command, false)
	registerDisplayFlags(command, &display)
	command.Flags().StringVar(&from, "from", "", "the older version: `N|TIME`")
	command.Flags().StringVar(&to, "to", "now", "the newer version: `N|TIME`")
	_ = command.MarkFlagRequired("from")
	command.RunE = a.runConnected(func(ctx context.Context, arguments []string) error {
		selected, err := a.resolveSingleTarget(ctx, flags, arguments)
		if err != nil {
			return err
		}
		record := diffRecord{keyRecord: newKeyRecord(selected.Keys.Key, selected.ref)}
		if record.FromRevision, err = a.resolveRevisionOrTime(ctx, "--from", from); err != nil {
			return err
		}
		if to != "now" {
			if record.ToRevision, err = a.resolveRevisionOrTime(ctx, "--to", to); err != nil {
				return err
			}
		}
		return a.printDiff(ctx, selected, record, display)
	})
	return command
}

func (a *app) printDiff(ctx context.Context, selected *target, record diffRecord, display kube.DisplayOptions) error {
	var (
		labels, texts [2]string
		keyValues     [2]*mvccpb.KeyValue
		objects       [2]*kube.Object
	)
	for side, revision := range []*int64{&record.FromRevision, &record.ToRevision} {
		keyValue, readRevision, err := a.readKey(ctx, selected.Keys.Key, *revision)
		if err != nil {
			return err
		}
		*revision, labels[side] = readRevision, fmt.Sprintf("%s at revision %d", selected, readRevision)
		if keyValues[side] = keyValue; keyValue == nil {
			labels[side] += " (absent)"
		}
		if objects[side], err = decodeValue(keyValue); err != nil {
			return err
		}
		if objects[side] != nil {
			display.OtherVersions = append(display.OtherVersions, objects[side])
		}
	}
	if keyValues[0] == nil && keyValues[1] == nil {
		return a.explainAbsence(ctx, selected, fmt.Sprintf("at revision %d or %d", record.FromRevision, record.ToRevision))
	}
	for side, baseline := range []*kube.Object{nil, objects[0]} {
		var err error
		if texts[side], err = formatForDiff(keyValues[side], objects[side], baseline, display); err != nil {
			return err
		}
	}
	// The first line of the library's output repeats the labels.
	_, record.Diff, _ = strings.Cut(string(diff.Diff(labels[0], []byte(texts[0]), labels[1], []byte(texts[1]))), "\n")
	if record.Diff == "" {
		a.printNote("No differences between revisions %d and %d.", record.FromRevision, record.ToRevision)
	}
	return a.printResult(record, record.Diff)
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
