package revctl

import (
	"context"
	"errors"
	"fmt"
	"os"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/backup"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/seed"
)

// saveRescueBackup saves the most recent copy among the members at --endpoints. Every one of them must answer, because
// any could be the only one that has an acknowledged write.
func (a *app) saveRescueBackup(
	ctx context.Context, path string, save func(context.Context, *client.Client) (backup.Description, error),
) (backup.Description, error) {
	// The members may have lost their data, and the file may be the last good backup.
	_, err := os.Lstat(path)
	if err == nil && path != standardOutputPath {
		return backup.Description{}, fmt.Errorf("%s exists, and --without-quorum replaces no file", path)
	}
	ctx = rpcmeta.AllowWithoutQuorum(ctx)
	var (
		connections []*client.Client
		manifests   []backup.Manifest
		rows        [][]string
	)
	for _, endpoint := range a.connection.listEndpoints() {
		var manifest backup.Manifest
		connection, _, err := a.connection.dialEndpoints(ctx, []string{endpoint})
		if err == nil {
			defer connection.Close()
			manifest, err = a.receiveManifest(ctx, connection)
		}
		if err != nil {
			return backup.Description{}, fmt.Errorf("%s: %w\nOmit that member from --endpoints only if its data is lost: "+
				"the backup then lacks the writes that only it had", endpoint, err)
		}
		if manifest.FormatVersion != backup.RescueFormat {
			return backup.Description{}, fmt.Errorf("%s runs an earlier version of revstore, whose backup would lack the last "+
				"acknowledged writes; restart that member with the current version", endpoint)
		}
		connections, manifests = append(connections, connection), append(manifests, manifest)
		rows = append(rows, []string{endpoint, manifest.MemberName, fmt.Sprint(manifest.LastTerm), fmt.Sprint(manifest.LastIndex)})
	}
	bestIndex, err := backup.FindMostRecent(manifests)
	if err != nil {
		return backup.Description{}, err
	}
	if len(rows) > 1 {
		a.printText(formatTableRows([]string{"ENDPOINT", "MEMBER", "LAST TERM", "LAST INDEX"}, rows) +
			fmt.Sprintf("Saving the most recent copy, that of member %s.\n\n", manifests[bestIndex].MemberName))
	}
	description, err := save(ctx, connections[bestIndex])
	if grpcstatus.Code(err) == codes.DataLoss {
		err = fmt.Errorf("%w\nThe files of member %s are damaged, and were not changed. Keep it running: its intact keys can be copied with "+
			"\"etcdctl get --consistency=s\". The backup of another survivor alone lacks no write only if its LAST TERM and LAST INDEX are the same",
			err, manifests[bestIndex].MemberName)
	}
	if lossErr := checkLostLogs(append(manifests, description.Manifest)); err == nil && lossErr != nil {
		err = fmt.Errorf("%w.\nThe backup was saved and can be restored. Another survivor or the last backup may have more", lossErr)
	}
	return description, err
}

// checkRescuedCutover fails for a rescue in which a migration is still in progress after the log, and which is then not
// restorable. That can need a copy in workDirectory. path is empty if the backup is in no unencrypted file.
func checkRescuedCutover(ctx context.Context, description backup.Description, path, workDirectory string) error {
	if description.FormatVersion != backup.RescueFormat {
		return nil
	}
	state, err := mvcc.DescribeState(description.StoreState)
	if err != nil || !state.IsMigrating {
		return err
	}
	if path == "" {
		return fmt.Errorf("member %s has not applied the cutover of a migration; save to an unencrypted file, "+
			"so that its log can be checked for it", description.MemberName)
	}
	return seed.ReadBackup(ctx, backup.File{Path: path}, workDirectory, func(seed.Content) error { return nil })
}

// checkLostLogs fails if any of the members has lost its log, because that log may have been the most recent one.
func checkLostLogs(manifests []backup.Manifest) error {
	for _, manifest := range manifests {
		if manifest.HasLostLog {
			return fmt.Errorf("member %s has lost its log files, so the backup can lack writes that it has acknowledged after index %d",
				manifest.MemberName, manifest.LastIndex)
		}
	}
	return nil
}

// receiveManifest starts a backup, and aborts it once its manifest has arrived.
func (a *app) receiveManifest(ctx context.Context, connection *client.Client) (backup.Manifest, error) {
	reader, abortTransfer := a.startTransfer(ctx, connection)
	defer abortTransfer()
	return backup.ReadManifest(reader)
}

// compareBackups verifies and describes the files at paths, and names the most recent one.
func (a *app) compareBackups(ctx context.Context, paths []string) error {
	var (
		records   []backupRecord
		manifests []backup.Manifest
	)
	for _, path := range paths {
		description, err := backup.Verify(ctx, a.newBackupFile(path))
		if err != nil {
			return explainBackupError(err)
		}
		record, err := newBackupRecord(description)
		if err != nil {
			return fmt.Errorf("read backup %s: %w", path, err)
		}
		record.File = path
		records, manifests = append(records, record), append(manifests, description.Manifest)
	}
	text := formatBackups(records...)
	bestIndex, err := backup.FindMostRecent(manifests)
	if err == nil {
		records[bestIndex].IsMostRecent = true
		text += fmt.Sprintf("The most recent copy is %s, of member %s.\n", paths[bestIndex], records[bestIndex].Member)
	}
	return errors.Join(a.printResult(records, text), err, checkLostLogs(manifests))
}
