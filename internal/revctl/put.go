package revctl

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/rpcmeta"
)

type writeRecord struct {
	Revision     int64 `json:"revision"`
	DeletedCount int64 `json:"deleted,omitempty"`
}

// confirmDirectWrite asks before a write to the API server's keys, which would bypass its validation and finalizers.
func (a *app) confirmDirectWrite(ctx context.Context, key string) error {
	if !strings.HasPrefix(key, a.store.Prefix) {
		return nil
	}
	return a.requestConfirmation(ctx, fmt.Sprintf("%q belongs to the Kubernetes API server, and this write bypasses it. Continue?", key))
}

func (a *app) newPutCommand() *cobra.Command {
	command := &cobra.Command{Use: "put KEY VALUE", Short: "Write a key", Args: requireArguments(2, 2)}
	command.RunE = a.runConnected(func(ctx context.Context, arguments []string) error {
		if err := a.confirmDirectWrite(ctx, arguments[0]); err != nil {
			return err
		}
		ctx, cancel := a.client.LimitContext(ctx)
		defer cancel()
		response, err := a.client.Put(ctx, arguments[0], arguments[1])
		if err != nil {
			return fmt.Errorf("put %q: %w", arguments[0], err)
		}
		revision := response.Header.GetRevision()
		return a.printResult(writeRecord{Revision: revision}, fmt.Sprintf("Written at revision %d.\n", revision))
	})
	return command
}

func (a *app) newDeleteCommand() *cobra.Command {
	var isPrefix bool
	command := &cobra.Command{Use: "delete KEY", Aliases: []string{"del"}, Short: "Delete a key", Args: requireArguments(1, 1)}
	command.Flags().BoolVar(&isPrefix, "prefix", false, "delete every key that starts with KEY, after confirmation")
	command.RunE = a.runConnected(func(ctx context.Context, arguments []string) (err error) {
		selected := newKeyTarget(arguments[0], isPrefix)
		if isPrefix {
			err = a.requestConfirmation(ctx, fmt.Sprintf("Delete every key that starts with %q?", arguments[0]))
		} else {
			err = a.confirmDirectWrite(ctx, arguments[0])
		}
		if err != nil {
			return err
		}
		ctx, cancel := a.client.LimitContext(ctx)
		defer cancel()
		ctx = rpcmeta.RequestAudit(ctx)
		response, err := a.client.Delete(ctx, selected.Keys.Key, clientv3.WithRange(selected.Keys.RangeEnd))
		if err != nil {
			return fmt.Errorf("delete %s: %w", selected, err)
		}
		if response.Deleted == 0 {
			return fmt.Errorf("%s: no such key, so nothing was deleted", selected)
		}
		record := writeRecord{Revision: response.Header.GetRevision(), DeletedCount: response.Deleted}
		return a.printResult(record, fmt.Sprintf("Deleted %s at revision %d.\n", formatCount(int(response.Deleted), "key"), record.Revision))
	})
	return command
}
