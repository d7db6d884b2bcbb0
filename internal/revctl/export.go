package revctl

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/voskar-cloud/revstore/internal/backup"
	"github.com/voskar-cloud/revstore/internal/seed"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

func (a *app) newExportCommand() *cobra.Command {
	var backupPath string
	command := &cobra.Command{
		Use:   "export FILE [--from-backup FILE]",
		Short: "Write an etcd snapshot of a running cluster or of a backup",
		Long: "Write a file for \"etcdutl snapshot restore\". Keys keep their revisions, versions and leases. etcd continues above\n" +
			"every revision that clients may have seen, so their watches are refused and they list again. Stop all writers\n" +
			"first: the file lacks later writes.",
		Example: "  revctl export etcd.db",
		Args:    requireArguments(1, 1),
	}
	command.Flags().StringVar(&backupPath, "from-backup", "", "export this backup instead of a running cluster")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if backupPath == "" && command.Flags().Changed("from-backup") {
			return errors.New("--from-backup is empty, expected a file")
		}
		exported, err := a.exportSnapshot(command.Context(), backupPath, arguments[0])
		if errors.Is(err, backup.ErrNotBackup) && backupPath == "" {
			return errors.New("the server is not revstore")
		} else if err != nil {
			return explainBackupError(err)
		}
		return a.printResult(restoredBackupRecord(exported), fmt.Sprintf(
			"Exported %s as of revision %d to %s. etcd starts at revision %d.\nRestore this file on every member with \"etcdutl snapshot restore\".\n",
			formatCount(int(exported.KeyCount), "key"), exported.BackupRevision, arguments[0], exported.Revision))
	}
	return command
}

// exportSnapshot saves a backup first if backupPath is empty. The file at path appears only once it is complete.
func (a *app) exportSnapshot(ctx context.Context, backupPath, path string) (exported seed.Restored, err error) {
	if path == "-" {
		return exported, fmt.Errorf("FILE is %q, but an etcd snapshot cannot be written to standard output", path)
	}
	_, err = os.Lstat(path)
	if err == nil || path == "" {
		return exported, fmt.Errorf("FILE is %q, expected the name of a file that does not exist", path)
	}
	workDirectory, err := os.MkdirTemp(filepath.Dir(path), filepath.Base(path)+".*.part")
	if err != nil {
		return exported, fmt.Errorf("create %s: %w", path, errors.Unwrap(err))
	}
	defer os.RemoveAll(workDirectory)
	if backupPath == "" {
		backupPath = filepath.Join(workDirectory, "backup")
		err = a.openConnection(ctx)
		if err == nil {
			_, err = a.saveBackup(ctx, a.client, backupPath)
		}
		if err != nil {
			return exported, err
		}
	}
	snapshotPath := filepath.Join(workDirectory, "snapshot")
	exported, err = seed.ExportBackup(ctx, backupPath, filepath.Join(workDirectory, "engine"), snapshotPath)
	if err == nil {
		err = os.Rename(snapshotPath, path)
	}
	if err != nil {
		return exported, err
	}
	return exported, vfs.OS{}.SyncDirectory(filepath.Dir(path))
}
