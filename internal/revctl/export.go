package revctl

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/seed"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

type exportAbortRecord struct {
	IsExported bool `json:"is_exported"`
}

func (a *app) newExportCommand() *cobra.Command {
	var (
		backupPath string
		isAbort    bool
	)
	command := &cobra.Command{
		Use:   "export (FILE [--from-backup FILE] | --abort)",
		Short: "Write an etcd snapshot of a running cluster or of a backup",
		Long: "Write a file for \"etcdutl snapshot restore\". Keys keep their revisions, versions and leases. etcd continues above\n" +
			"every revision that clients may have seen, so their watches are refused and they list again.\n\n" +
			"A running cluster is exported only if no client writes to it. It then refuses writes, which etcd would lack, until\n" +
			"--abort. To copy a cluster that stays in use, export one of its backups.",
		Example: "  revctl export etcd.db",
		Args: func(command *cobra.Command, arguments []string) error {
			if isAbort {
				return requireArguments(0, 0)(command, arguments)
			}
			return requireArguments(1, 1)(command, arguments)
		},
	}
	command.Flags().StringVar(&backupPath, "from-backup", "", "export this backup instead of a running cluster")
	command.Flags().BoolVar(&isAbort, "abort", false, "make an exported cluster accept writes again")
	command.MarkFlagsMutuallyExclusive("from-backup", "abort")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if isAbort {
			return a.runConnected(a.abortExport)(command, arguments)
		}
		exported, err := a.exportSnapshot(command.Context(), backupPath, arguments[0])
		if err != nil {
			return explainBackupError(err)
		}
		text := fmt.Sprintf(
			"Exported %s as of revision %d to %s. etcd starts at revision %d.\nRestore this file on every member with \"etcdutl snapshot restore\".\n",
			formatCount(int(exported.KeyCount), "key"), exported.BackupRevision, arguments[0], exported.Revision)
		if backupPath == "" {
			text += exportFenceText
		}
		return a.printResult(restoredBackupRecord(exported), text)
	}
	return command
}

func (a *app) abortExport(ctx context.Context, _ []string) error {
	err := a.removeExportFences(ctx)
	if err != nil {
		return err
	}
	return a.printResult(exportAbortRecord{}, "The cluster accepts writes. Delete the exported file, which lacks them.\n")
}

// exportSnapshot fences the cluster and saves a backup first if backupPath is empty. The file at path appears only once
// it is complete.
func (a *app) exportSnapshot(ctx context.Context, backupPath, path string) (exported seed.Restored, err error) {
	if path == "-" {
		return exported, fmt.Errorf("FILE is %q, but an etcd snapshot cannot be written to standard output", path)
	}
	_, err = os.Lstat(path)
	if err == nil || path == "" {
		return exported, fmt.Errorf("FILE is %q, expected the name of a file that does not exist", path)
	}
	directory := filepath.Dir(path)
	snapshot, err := vfs.CreateUnnamedFile(directory)
	if err != nil {
		return exported, fmt.Errorf("create %s: %w", path, errors.Unwrap(err))
	}
	defer snapshot.Close()
	convertBackup := func() (err error) {
		exported, err = seed.ExportBackup(ctx, a.newBackupFile(backupPath), directory, snapshot.Name())
		return err
	}
	publishFile := func() error { return errors.Join(snapshot.Publish(path), vfs.OS{}.SyncDirectory(directory)) }
	if backupPath != "" {
		err = convertBackup()
		if err == nil {
			err = publishFile()
		}
		return exported, err
	}
	backupFile, err := vfs.CreateUnnamedFile(directory)
	if err != nil {
		return exported, err
	}
	defer backupFile.Close()
	backupPath = backupFile.Name()
	err = a.openConnection(ctx)
	if err != nil {
		return exported, err
	}
	err = a.runFenced(ctx, func(fence mvcc.Alarm) error {
		_, err := a.streamBackup(ctx, a.client, backupFile)
		if err == nil {
			err = convertBackup()
		}
		if err == nil {
			err = a.checkFence(ctx, fence)
		}
		if err == nil {
			err = publishFile()
		}
		return err
	})
	return exported, err
}
