package revctl

import (
	"context"
	"errors"
	"fmt"
	"strings"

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

func registerDisplayFlags(command *cobra.Command, options *kube.DisplayOptions) {
	command.Flags().BoolVar(&options.ShowManagedFields, "show-managed-fields", false, "show metadata.managedFields")
	command.Flags().BoolVar(&options.ShowSecrets, "show-secrets", false, "show the data of a Secret")
}

// readKey returns the key as of revision, or nil if it was absent, and the revision read. Zero means now.
func (a *app) readKey(ctx context.Context, key string, revision int64) (*mvccpb.KeyValue, int64, error) {
	connection := a.store.GetClient(revision)
	ctx, cancel := connection.LimitContext(ctx)
	defer cancel()
	response, err := connection.Get(ctx, key, clientv3.WithRev(revision))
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
func (a *app) decodeValue(ctx context.Context, keyValue *mvccpb.KeyValue) (*kube.Object, error) {
	object, err := a.store.DecodeValue(ctx, string(keyValue.GetKey()), keyValue.GetValue())
	if err != nil && !errors.Is(err, kube.ErrNotObject) {
		return nil, fmt.Errorf("%q at revision %d: %w; \"revctl get --raw\" prints its %d bytes",
			keyValue.Key, keyValue.ModRevision, err, len(keyValue.Value))
	}
	return object, nil
}

func (a *app) newGetCommand() *cobra.Command {
	var (
		flags           targetFlags
		revision        revisionFlags
		display         kube.DisplayOptions
		isRaw, isExport bool
	)
	command := &cobra.Command{
		Use:   "get TARGET [--revision N | --at TIME]",
		Short: "Print a key or object as it is or was",
		Long:  "Print a key or object as it is or was. A Kubernetes object is shown as YAML.\n\n" + targetHelp + "\n\n" + timeHelp,
		Example: "  revctl get deploy/web -n shop --at 10m\n  revctl get /config/logo --revision 42 --raw > logo.png\n" +
			"  revctl get -n shop --at 10m --export --exclude secrets",
		Args: requireArguments(0, 2),
	}
	flags.registerFlags(command, true)
	flags.registerFilterFlags(command)
	revision.registerFlags(command, "read as of")
	registerDisplayFlags(command, &display)
	command.Flags().BoolVar(&isRaw, "raw", false, "print exactly the stored bytes, also of a Secret")
	command.Flags().BoolVar(&isExport, "export", false, "print any set of objects as manifests for kubectl apply")
	command.MarkFlagsMutuallyExclusive("export", "raw")
	command.MarkFlagsMutuallyExclusive("export", "show-managed-fields")
	a.runOnHistory(command, func() bool { return false }, func(ctx context.Context, arguments []string) error {
		resolveTarget := a.resolveTarget
		if !isExport && len(flags.selectors)+len(flags.exclusions) > 0 {
			return errors.New("--selector and --exclude need --export")
		} else if !isExport {
			resolveTarget = a.resolveSingleTarget
		}
		selected, err := resolveTarget(ctx, flags, arguments)
		if err != nil {
			return err
		}
		requestedRevision, err := revision.resolveRevision(ctx, a)
		if err != nil {
			return err
		}
		if isExport {
			return a.printManifests(ctx, selected, requestedRevision, display.ShowSecrets)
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
			return a.printValue(ctx, keyValue, display)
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

func (a *app) printValue(ctx context.Context, keyValue *mvccpb.KeyValue, display kube.DisplayOptions) error {
	object, err := a.decodeValue(ctx, keyValue)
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
	err = a.store.AddSecretVersions(ctx, &display, string(keyValue.Key), object)
	if err != nil {
		return err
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
