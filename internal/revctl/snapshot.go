package revctl

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/term"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/backup"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/seed"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

const (
	transferProgressInterval = 2 * time.Second
	standardOutputPath       = "-"
)

// errReceiveBackup wraps an error with which the member ended the transfer.
var errReceiveBackup = errors.New("receive backup")

type backupRecord struct {
	Time           time.Time   `json:"time"`
	ClusterID      string      `json:"cluster_id"`
	Member         string      `json:"member"`
	Revision       kv.Revision `json:"revision"`
	OldestRevision kv.Revision `json:"oldest_revision"`
	LeaseCount     int         `json:"lease_count"`
	SizeBytes      int64       `json:"size_bytes"`
	Checksum       string      `json:"sha256"`
	LastTerm       uint64      `json:"last_term"`
	LastIndex      uint64      `json:"last_index"`
	LogEntryCount  uint64      `json:"log_entry_count"`
	HasLostLog     bool        `json:"has_lost_log,omitempty"`
	// File and IsMostRecent are set only if several files are compared.
	File         string `json:"file,omitempty"`
	IsMostRecent bool   `json:"is_most_recent,omitempty"`
}

type restoredBackupRecord struct {
	BackupRevision kv.Revision `json:"backup_revision"`
	Revision       kv.Revision `json:"revision"`
	KeyCount       int64       `json:"key_count"`
	VoterCount     int         `json:"voter_count,omitempty"`

	SubstitutedKeyCount int `json:"substituted_lease_key_count,omitempty"`
}

func (a *app) newSnapshotCommand() *cobra.Command {
	command := &cobra.Command{
		Use:        "snapshot",
		SuggestFor: []string{"backup"},
		Short:      "Save, verify and restore backups, with their history",
		Args:       cobra.NoArgs,
		RunE:       func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(a.newSnapshotSaveCommand(), a.newSnapshotRestoreCommand(), &cobra.Command{
		Use:   "status FILE...",
		Short: "Verify and describe backup files, and name the most recent one",
		Args:  requireArguments(1, math.MaxInt),
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) > 1 {
				return a.compareBackups(command.Context(), arguments)
			}
			description, err := backup.Verify(command.Context(), a.newBackupFile(arguments[0]))
			if err != nil {
				return explainBackupError(err)
			}
			return a.printBackup(description)
		},
	})
	return command
}

func explainBackupError(err error) error {
	if errors.Is(err, backup.ErrNotBackup) {
		return fmt.Errorf("%w; decompress a compressed file first, or use \"revctl import\" for a snapshot of etcd", err)
	}
	return err
}

func newBackupRecord(description backup.Description) (backupRecord, error) {
	state, err := mvcc.DescribeState(description.StoreState)
	return backupRecord{
		Time: description.CreateTime, ClusterID: formatID(description.ClusterID), Member: description.MemberName,
		Revision: state.Revision, OldestRevision: state.OldestRevision, LeaseCount: state.LeaseCount,
		SizeBytes: description.SizeBytes, Checksum: hex.EncodeToString(description.Checksum),
		LastTerm: description.LastTerm, LastIndex: description.LastIndex, LogEntryCount: description.LogEntryCount, HasLostLog: description.HasLostLog,
	}, err
}

func formatBackups(records ...backupRecord) string {
	var rows [][]string
	for _, record := range records {
		rows = append(rows, []string{
			record.File, formatTime(record.Time), record.ClusterID, record.Member, fmt.Sprint(record.Revision),
			fmt.Sprint(record.OldestRevision), fmt.Sprint(record.LeaseCount), formatBytes(record.SizeBytes),
			formatNumber(record.LastTerm), formatNumber(record.LastIndex), formatNumber(record.LogEntryCount),
		})
	}
	return formatTableRows([]string{
		"FILE", "TIME", "CLUSTER", "MEMBER", "REVISION", "OLDEST REVISION", "LEASES", "SIZE", "LAST TERM", "LAST INDEX", "UNAPPLIED ENTRIES",
	}, rows)
}

func (a *app) printBackup(description backup.Description) error {
	record, err := newBackupRecord(description)
	if err != nil {
		return err
	}
	text := formatBackups(record)
	if err := checkLostLogs([]backup.Manifest{description.Manifest}); err != nil {
		text += fmt.Sprintf("Warning: %v.\n", err)
	}
	return a.printResult(record, text)
}

func (a *app) newSnapshotSaveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "save FILE",
		Short: "Save a backup of a running cluster",
		Long: "Save a backup that holds every write acknowledged before the command started, and the history window.\n" +
			"FILE is replaced only once the new backup is complete and verified. \"-\" is standard output.",
		Example: "  revctl snapshot save revstore.backup",
		Args:    requireArguments(1, 1),
	}
	command.Flags().BoolVar(&a.connection.isWithoutQuorum, "without-quorum", false,
		"the majority is lost: save the most recent copy among --endpoints, with its uncommitted log")
	a.registerRecipientFlag(command)
	command.RunE = a.runConnected(func(ctx context.Context, arguments []string) (err error) {
		var description backup.Description
		path, output := arguments[0], a.stdout
		save := func(ctx context.Context, source *client.Client) (backup.Description, error) {
			if path == standardOutputPath {
				description, err := a.streamBackup(ctx, source, output)
				if err == nil {
					err = checkRescuedCutover(ctx, description, "", "")
				}
				return description, err
			}
			return a.saveBackup(ctx, source, path)
		}
		if path == standardOutputPath {
			file, isFile := output.(*os.File)
			if isFile && term.IsTerminal(int(file.Fd())) {
				return errors.New("FILE is \"-\", but standard output is a terminal; redirect it to a file or a pipe")
			}
			a.stdout = a.stderr
		}
		if a.connection.isWithoutQuorum {
			description, err = a.saveRescueBackup(ctx, path, save)
		} else {
			description, err = save(ctx, a.client)
		}
		if errors.Is(err, errReceiveBackup) && !a.connection.isWithoutQuorum && !a.hasQuorumEndpoint(ctx) {
			return fmt.Errorf("%w\nIf the majority is lost for good, see --without-quorum", err)
		}
		if errors.Is(err, backup.ErrNotBackup) {
			return errors.New("the server is not revstore; save a snapshot of etcd with \"etcdctl snapshot save\"")
		} else if err != nil {
			return err
		}
		return a.printBackup(description)
	})
	return command
}

func (a *app) saveBackup(ctx context.Context, connection *client.Client, path string) (backup.Description, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return backup.Description{}, fmt.Errorf("%s exists and is not a regular file", path)
	}
	file, err := vfs.CreateUnnamedFile(filepath.Dir(path))
	if err != nil {
		return backup.Description{}, fmt.Errorf("create %s: %w", path, errors.Unwrap(err))
	}
	defer file.Close()
	description, err := a.streamBackup(ctx, connection, file)
	if err == nil && len(a.recipients.ListKeys()) > 0 {
		err = checkRescuedCutover(ctx, description, "", "")
	} else if err == nil {
		err = checkRescuedCutover(ctx, description, file.Name(), filepath.Dir(path))
	}
	if err == nil {
		err = file.Replace(path)
	}
	if pathErr, isPathErr := errors.AsType[*fs.PathError](err); isPathErr && pathErr.Path == file.Name() {
		err = fmt.Errorf("%s %s: %w", pathErr.Op, path, pathErr.Err)
	}
	return description, err
}

// streamBackup copies a backup to output, encrypted to a.recipients, and verifies it in the same pass.
func (a *app) streamBackup(ctx context.Context, connection *client.Client, output io.Writer) (backup.Description, error) {
	encrypted, err := a.recipients.NewWriter(output)
	if err != nil {
		return backup.Description{}, err
	}
	reader, abortTransfer := a.startTransfer(ctx, connection)
	defer abortTransfer()
	description, err := backup.VerifyStream(io.TeeReader(reader, encrypted))
	if err != nil {
		return description, err
	}
	return description, encrypted.Close()
}

func (a *app) startTransfer(ctx context.Context, connection *client.Client) (content io.Reader, abortTransfer func()) {
	ctx, cancel := context.WithCancel(ctx)
	reader, writer := io.Pipe()
	go func() { writer.CloseWithError(a.receiveBackup(ctx, connection, writer)) }()
	return reader, func() {
		cancel()
		_, _ = io.Copy(io.Discard, reader) // Waits for receiveBackup, which prints progress.
	}
}

// receiveBackup applies --command-timeout to each message, because the whole transfer can take much longer.
func (a *app) receiveBackup(ctx context.Context, connection *client.Client, writer io.Writer) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(a.connection.requestTimeout, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	stream, err := pb.NewMaintenanceClient(connection.ActiveConnection()).Snapshot(ctx, &pb.SnapshotRequest{})
	progress := newProgressLimiter()
	for receivedBytes := int64(0); err == nil; {
		var response *pb.SnapshotResponse
		if response, err = stream.Recv(); err != nil {
			break
		}
		timer.Stop()
		if _, err := writer.Write(response.Blob); err != nil {
			return err
		}
		timer.Reset(a.connection.requestTimeout)
		if receivedBytes += int64(len(response.Blob)); progress.Allow() {
			a.printNote("Received %s.", formatBytes(receivedBytes))
		}
	}
	switch {
	case errors.Is(err, io.EOF):
		return nil
	case ctx.Err() != nil:
		return fmt.Errorf("receive backup: %w", context.Cause(ctx))
	case status.Code(err) == codes.DataLoss:
		return err
	default:
		return fmt.Errorf("%w: %s", errReceiveBackup, a.explainError(ctx, err))
	}
}

// newProgressLimiter allows its first progress line only after one interval.
func newProgressLimiter() *rate.Limiter {
	limiter := rate.NewLimiter(rate.Every(transferProgressInterval), 1)
	limiter.Allow()
	return limiter
}

// registerTargetFlags adds the flags of a command that prepares a member.
func registerTargetFlags(command *cobra.Command, target *seed.Target, revisionUsage string) {
	command.Flags().StringVar(&target.DataDirectory, "data-dir", "", "empty or missing data directory of one member of the new cluster")
	_ = command.MarkFlagRequired("data-dir") // Both calls fail only for an unknown flag.
	_ = command.MarkFlagDirname("data-dir")
	command.Flags().Int64Var((*int64)(&target.Revision), "revision", 0, revisionUsage)
	command.Flags().IntVar(&target.VoterCount, "voters", 0,
		"let `N` or more members found the new cluster (default: as many as the source had voters)")
	command.PreRunE = func(*cobra.Command, []string) error {
		isValid := 1 <= target.VoterCount && target.VoterCount <= membership.MaxVoterCount
		if command.Flags().Changed("voters") && !isValid {
			return fmt.Errorf("--voters is %d, expected 1 to %d", target.VoterCount, membership.MaxVoterCount)
		}
		return nil
	}
}

func describeRequiredVoters(voterCount int) string {
	if voterCount <= 1 {
		return ""
	}
	return fmt.Sprintf("The cluster needs %d or more members, each with all of them in --initial-cluster. "+
		"For fewer, repeat this with --voters.\n", voterCount)
}
