package revctl

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
)

// runOnHistory makes run the body of a command that reads history, from the cluster, from --from-backup or with
// --archive, and that decrypts it with --encryption-config. It needs the cluster only if readsLiveState, or without
// those flags.
func (a *app) runOnHistory(command *cobra.Command, readsLiveState func() bool, run func(ctx context.Context, arguments []string) error) {
	backupPath := command.Flags().String("from-backup", "", "read earlier versions from the backup `FILE` instead of the cluster's history")
	archiveLocation := command.Flags().String("archive", "",
		"also read the history before the cluster's window, from the archive at `URL`")
	command.MarkFlagsMutuallyExclusive("from-backup", "archive")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		ctx, closeKMSConnections := context.WithCancel(command.Context())
		defer closeKMSConnections()
		if command.Flags().Changed("archive") {
			err = a.openArchiveSource(ctx, *archiveLocation, readsLiveState())
		} else {
			err = a.openSources(ctx, *backupPath, *backupPath == "" || readsLiveState())
		}
		if err != nil {
			return err
		}
		return run(ctx, arguments)
	}
}

func (a *app) openSources(ctx context.Context, backupPath string, usesCluster bool) (err error) {
	if usesCluster {
		err = a.openConnection(ctx)
		if err != nil && backupPath != "" {
			return fmt.Errorf("%w\nThis command compares the backup with the live state. history, changes, get and diff --to need no cluster", err)
		}
	}
	if err == nil && backupPath != "" {
		a.backup, err = startBackupServer(ctx, a.newBackupFile(backupPath))
	}
	if err != nil {
		return err
	}
	if !usesCluster {
		a.store = scan.NewStore(a.backup.client, a.connection.kubePrefix)
	}
	if err := a.loadEncryptionConfig(ctx); err != nil {
		return err
	}
	if a.backup == nil || !usesCluster {
		return nil
	}
	a.store.SetBackup(a.backup.client, a.backup.getRevision())
	return a.checkBackupOrigin(ctx, backupPath)
}

// checkBackupOrigin refuses a backup that is not an earlier state of the cluster. "snapshot restore" changes the cluster id.
func (a *app) checkBackupOrigin(ctx context.Context, backupPath string) error {
	ctx, cancel := a.client.LimitContext(ctx)
	defer cancel()
	live, err := a.client.Get(ctx, a.store.Prefix)
	if err != nil {
		return err
	}
	isForeign := live.Header.GetRevision() < a.backup.getRevision()
	if !isForeign && live.Header.GetClusterId() != a.backup.manifest.ClusterID {
		isForeign, err = a.store.HasForeignBackup(ctx)
	}
	if isForeign {
		return fmt.Errorf("%s holds cluster %s at revision %d, which is no earlier state of cluster %s at revision %d; check --endpoints. "+
			"\"revctl get --from-backup\" reads any backup",
			backupPath, formatID(a.backup.manifest.ClusterID), a.backup.getRevision(), formatID(live.Header.GetClusterId()), live.Header.GetRevision())
	}
	return err
}

// getHistoryClient returns the connection to whose history the times and revisions in flags refer, or nil.
func (a *app) getHistoryClient() *client.Client {
	if a.backup != nil {
		return a.backup.client
	}
	if a.archive != nil {
		return a.archive.Client
	}
	return a.client
}

func (a *app) loadEncryptionConfig(ctx context.Context) error {
	if path := a.connection.encryptionConfigPath; path != "" {
		if err := a.store.LoadEncryptionConfig(ctx, path); err != nil {
			return fmt.Errorf("--encryption-config %s: %w", path, err)
		}
	}
	return nil
}
