package revctl

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/voskar-cloud/revstore/internal/seed"
)

// snapshotRestore is one invocation of "snapshot restore".
type snapshotRestore struct {
	*app
	target          seed.Target
	archiveLocation string
	maxPoint        int64
	// at is nil without --at.
	at *time.Time
	// nextCommand selects the same state on another member.
	nextCommand []string
}

func (a *app) newSnapshotRestoreCommand() *cobra.Command {
	r := &snapshotRestore{app: a, nextCommand: []string{"revctl", "snapshot", "restore"}}
	command := &cobra.Command{
		Use:   "restore (FILE | --archive URL) --data-dir DIR [--at TIME] [--revision N] [--voters N]",
		Short: "Prepare one member of a new cluster from a backup or an archive",
		Long: "Prepare one member of a new cluster from a backup or an archive. The revision jumps past any that\n" +
			"clients may have seen, so their watches are refused and they list again. The first run chooses that\n" +
			"revision and prints the command for the other members.\n\n" + locationHelp,
		Example: "  revctl snapshot restore revstore.backup --data-dir /var/lib/revstore",
		Args:    requireFileOrArchive,
	}
	flags := command.Flags()
	registerTargetFlags(command, &r.target, "revision of the new cluster, as printed for its first member")
	parseRestoreTime := registerRestoreTimeFlag(command)
	flags.StringVar(&r.archiveLocation, "archive", "", "restore from the archive at `URL`")
	flags.Int64Var(&r.maxPoint, "point", 0, "ignore the archive's points after `N`, as printed for the first member")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if flags.Changed("point") && (len(arguments) > 0 || r.maxPoint < 1) {
			return fmt.Errorf("--point is %d, expected a positive number, and --archive", r.maxPoint)
		}
		var err error
		if r.at, err = parseRestoreTime(); err != nil {
			return err
		}
		restored, err := r.restoreSource(command.Context(), arguments)
		if err != nil {
			return explainBackupError(err)
		}
		return r.printRestored(restored)
	}
	return command
}

func requireFileOrArchive(command *cobra.Command, arguments []string) error {
	if command.Flags().Changed("archive") {
		return requireArguments(0, 0)(command, arguments)
	}
	return requireArguments(1, 1)(command, arguments)
}

// registerRestoreTimeFlag adds --at. parseTime returns nil if that is absent.
func registerRestoreTimeFlag(command *cobra.Command) (parseTime func() (*time.Time, error)) {
	text := command.Flags().String("at", "", "restore the state as of `TIME` (default: the last state)")
	return func() (*time.Time, error) {
		if !command.Flags().Changed("at") {
			return nil, nil
		}
		at, err := parseTimeFlag("--at", *text, time.Now())
		return &at, err
	}
}

// restoreSource restores the file in arguments, or the archive if there is none.
func (r *snapshotRestore) restoreSource(ctx context.Context, arguments []string) (seed.Restored, error) {
	if len(arguments) > 0 {
		r.nextCommand = append(r.nextCommand, arguments[0])
		return seed.RestoreBackup(ctx, r.newBackupFile(arguments[0]), r.target, r.at)
	}
	opened, err := r.openArchive(r.archiveLocation)
	if err != nil {
		return seed.Restored{}, err
	}
	point, err := opened.SelectPoint(ctx, r.maxPoint, r.at)
	if err != nil {
		return seed.Restored{}, err
	}
	r.printNote(
		"Restoring point %d of cluster %s, from %s.",
		point.Sequence,
		formatID(point.ClusterID),
		formatTime(point.Time),
	)
	if isPending, err := point.HasPendingPurge(ctx); err != nil {
		return seed.Restored{}, err
	} else if isPending {
		r.printNote(`A purge of the archive is pending, and the new cluster can have its versions: repeat "revctl purge --archive" there.`)
	}
	r.nextCommand = append(r.nextCommand, "--archive", r.archiveLocation, "--point", fmt.Sprint(point.Newest.Sequence))
	restored, err := seed.RestoreBackup(ctx, point, r.target, r.at)
	if explanation := point.ExplainMissingTime(); errors.Is(err, seed.ErrNoState) && explanation != "" {
		err = fmt.Errorf("%w\n%s", err, explanation)
	}
	return restored, err
}

func (r *snapshotRestore) printRestored(restored seed.Restored) error {
	if restored.SubstitutedKeyCount > 0 {
		r.printNote("%s got a new lease with the remaining TTL, because the old id may have been granted again.",
			formatCount(restored.SubstitutedKeyCount, "key"))
	}
	r.printNote(
		"Stop every kube-controller-manager before the new cluster starts: a running one can delete restored objects.",
	)
	text := fmt.Sprintf("Restored %s as of revision %d into %s. The new cluster starts at revision %d.\n",
		formatCount(int(restored.KeyCount), "key"), restored.BackupRevision, r.target.DataDirectory, restored.Revision)
	text += describeRequiredVoters(restored.VoterCount)
	if r.target.Revision != 0 {
		return r.printResult(restoredBackupRecord(restored), text)
	}
	command := r.nextCommand
	if r.at != nil {
		command = append(command, "--at", r.at.UTC().Format(time.RFC3339Nano))
	}
	if r.identityPath != "" {
		command = append(command, "--identity", r.identityPath)
	}
	if r.target.VoterCount != 0 {
		command = append(command, "--voters", strconv.Itoa(r.target.VoterCount))
	}
	command = append(command, "--revision", fmt.Sprint(restored.Revision), "--data-dir", "DIR")
	text += "Prepare every other member with the same source and revision, then start them all:\n  " + formatCommand(
		command,
	) + "\n"
	return r.printResult(restoredBackupRecord(restored), text)
}
