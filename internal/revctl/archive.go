package revctl

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"regexp"
	"runtime/debug"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/time/rate"

	"github.com/voskar-cloud/revstore/api/archivepb"
	"github.com/voskar-cloud/revstore/internal/archive"
	"github.com/voskar-cloud/revstore/internal/encryption"
	"github.com/voskar-cloud/revstore/internal/objectstore"
	"github.com/voskar-cloud/revstore/internal/seed"
)

const (
	locationHelp = "URL is a directory or s3://BUCKET/PREFIX. For S3, set AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY\n" +
		"and, unless it is Amazon's, AWS_ENDPOINT_URL."
	minArchiveInterval = 10 * time.Millisecond
	// maxPendingRetryCount exceeds the archiver's concurrent requests.
	maxPendingRetryCount = 256
	// archiverMemoryBytes exceeds the archiver's buffers. It keeps their garbage from doubling its memory.
	archiverMemoryBytes = 384 << 20
)

// bareMinutesPattern matches an age that can be meant as months.
var bareMinutesPattern = regexp.MustCompile(`^[-\s]*[\d.]+\s*m\s*$`)

func (a *app) newArchiveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "archive",
		Short: "Copy every change to a directory or to S3, for \"snapshot restore --archive\"",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(a.newArchiveRunCommand(), &cobra.Command{
		Use:   "status URL",
		Short: "Show the newest point, the bases and the gaps of an archive",
		Long:  "Show the newest point, the bases and the gaps of an archive. It needs no key.\n\n" + locationHelp,
		Args:  requireArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			_, status, err := a.readArchiveStatus(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			record := newArchiveRecord(status)
			return a.printResult(record, record.String())
		},
	}, &cobra.Command{
		Use:   "verify URL",
		Short: "Read every file of an archive, and rehearse a restore",
		Long: "Check every file of an archive against its checksum. With --identity, or without encryption,\n" +
			"also restore the newest point to unnamed files in $TMPDIR.\n\n" + locationHelp,
		Args: requireArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return a.verifyArchive(command.Context(), arguments[0])
		},
	})
	return command
}

// archiveRunFlags are the flags of "archive run", apart from --encrypt-to.
type archiveRunFlags struct {
	location, retention, replacedCluster, metricsAddress string
	interval                                             time.Duration
	allowsUnencrypted                                    bool
}

func (a *app) newArchiveRunCommand() *cobra.Command {
	var options archiveRunFlags
	command := &cobra.Command{
		Use:   "run --to URL (--encrypt-to RECIPIENT | --allow-unencrypted) [--keep AGE]",
		Short: "Archive a cluster until interrupted",
		Long: "Archive a cluster until interrupted: a backup, and then its changes.\n" +
			"A second archiver on the same URL stands by.\n\n" + locationHelp,
		Example: "  revctl archive run --to s3://backups/cluster-1 --keep 30d --encrypt-to age1...",
		Args:    requireArguments(0, 0),
	}
	flags := command.Flags()
	flags.StringVar(&options.location, "to", "", "the archive's `URL`")
	flags.StringVar(&options.retention, "keep", "30d", "keep every point of this `AGE` restorable")
	flags.DurationVar(&options.interval, "interval", time.Second, "time between points")
	flags.BoolVar(
		&options.allowsUnencrypted,
		"allow-unencrypted",
		false,
		"store all values, including old Secrets, without encryption",
	)
	flags.StringVar(
		&options.replacedCluster,
		"replaces-cluster",
		"",
		"continue the archive of cluster `ID`, from which this one was restored",
	)
	flags.StringVar(&options.metricsAddress, "metrics-address", "", "serve /metrics at `HOST:PORT`")
	a.registerRecipientFlag(command)
	_ = command.MarkFlagRequired("to") // It fails only for an unknown flag.
	command.RunE = func(command *cobra.Command, _ []string) error {
		config, err := a.newArchiverConfig(options)
		if err == nil && bareMinutesPattern.MatchString(options.retention) {
			err = a.checkRetentionIsKept(command.Context(), options, config.Retention)
		}
		if err != nil {
			return err
		}
		return a.runArchiver(command.Context(), config, options.metricsAddress)
	}
	return command
}

func (a *app) newArchiverConfig(options archiveRunFlags) (config archive.Config, err error) {
	config = archive.Config{
		Recipients: a.recipients, Interval: options.interval, CallTimeout: a.connection.requestTimeout,
		Logger: slog.New(slog.NewTextHandler(a.stderr, nil)),
	}
	config.Retention, err = parseAge(options.retention)
	switch {
	case options.allowsUnencrypted == (len(a.recipients.ListKeys()) > 0):
		return config, errors.New(
			"an archive holds old Secrets; give either --encrypt-to with a public key of age-keygen, " +
				"or --allow-unencrypted",
		)
	case options.interval < minArchiveInterval:
		return config, fmt.Errorf("--interval is %s, expected at least %s", options.interval, minArchiveInterval)
	case err != nil:
		return config, fmt.Errorf("--keep is %q: %w", options.retention, err)
	case config.Retention < options.interval:
		return config, fmt.Errorf("--keep is %q, expected at least --interval", options.retention)
	}
	if options.replacedCluster != "" {
		config.ReplacedClusterID, err = strconv.ParseUint(strings.TrimSpace(options.replacedCluster), 16, 64)
		if err != nil {
			return config, fmt.Errorf(
				"--replaces-cluster is %q, expected the id that \"archive status\" prints",
				options.replacedCluster,
			)
		}
	}
	retries := make(chan error, maxPendingRetryCount)
	config.StoreRetries = retries
	config.Store, err = objectstore.Open(options.location, func(err error) {
		select {
		case retries <- err:
		default:
		}
	})
	return config, err
}

// checkRetentionIsKept fails if the archive has had a much longer retention, whose points would expire.
func (a *app) checkRetentionIsKept(ctx context.Context, options archiveRunFlags, retention time.Duration) error {
	_, status, err := a.readArchiveStatus(ctx, options.location)
	if errors.Is(err, archive.ErrEmpty) {
		return nil
	} else if err != nil {
		return err
	}
	// An archive with this retention spans up to twice as much, and the upload of a base.
	if status.Newest.Time.Sub(status.Bases[0].Time) > 3*retention {
		return fmt.Errorf("--keep %s means minutes, and would expire the points from %s on; write %gmin for that, or a number of days such as 180d",
			options.retention, formatTime(status.Bases[0].Time), retention.Minutes())
	}
	return nil
}

func (a *app) runArchiver(ctx context.Context, config archive.Config, metricsAddress string) error {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), archiverMemoryBytes)))
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	if metricsAddress != "" {
		listener, err := net.Listen("tcp", metricsAddress)
		if err != nil {
			return fmt.Errorf("--metrics-address: %w", err)
		}
		server := &http.Server{
			Handler:           promhttp.HandlerFor(registry, promhttp.HandlerOpts{}),
			ReadHeaderTimeout: time.Minute,
		}
		defer server.Close()
		go server.Serve(listener) //nolint:errcheck // It returns only after Close.
		config.Logger.Info("serving metrics", "address", listener.Addr().String())
	}
	if err := a.openConnection(ctx); err != nil {
		return err
	}
	// A member that is down now can be the only one later.
	a.client.SetEndpoints(a.connection.listEndpoints()...)
	config.Client, config.Registerer = archivepb.NewArchiveClient(a.client.ActiveConnection()), registry
	config.KeyClient = pb.NewKVClient(a.client.ActiveConnection())
	config.StartBackup = func(ctx context.Context) (io.Reader, func()) { return a.startTransfer(ctx, a.client) }
	config.Logger.Info("archiving", "to", config.Store, "keep", config.Retention)
	err := archive.Run(ctx, config)
	if foreign, isForeign := errors.AsType[*archive.ForeignClusterError](err); isForeign && foreign.ReusesRevisions {
		return fmt.Errorf("%w, which was not restored from it and assigns the archived revisions again. "+
			`Use another --to, or replace this cluster with "revctl snapshot restore --archive"`, err)
	} else if isForeign {
		return fmt.Errorf(
			"%w. Use another --to or, if that cluster is gone and this one was restored from it, add --replaces-cluster %x",
			err,
			foreign.ArchivedID,
		)
	}
	return err
}

func (a *app) openArchive(location string) (archive.Archive, error) {
	retryNotes := rate.Sometimes{Interval: transferProgressInterval}
	store, err := objectstore.Open(location, func(err error) {
		retryNotes.Do(func() { a.printNote("Repeating a request: %v", err) })
	})
	progress := newProgressLimiter()
	return archive.Archive{
		Store:      store,
		Identities: a.identities,
		ReportProgress: func(activity string, doneCount, totalCount int) {
			if progress.Allow() {
				a.printNote("%s: %d of %d.", activity, doneCount, totalCount)
			}
		},
	}, err
}

func (a *app) readArchiveStatus(
	ctx context.Context,
	location string,
) (opened archive.Archive, status archive.Status, err error) {
	opened, err = a.openArchive(location)
	if err == nil {
		status, err = opened.GetStatus(ctx)
	}
	return opened, status, err
}

// checkArchivedCluster fails unless the newest point of status is of the connected cluster.
func (a *app) checkArchivedCluster(ctx context.Context, status archive.Status) error {
	ctx, cancel := a.client.LimitContext(ctx)
	defer cancel()
	response, err := a.client.Txn(ctx).Commit()
	if err == nil && response.Header.GetClusterId() != status.Newest.ClusterID {
		return &archive.ForeignClusterError{
			ArchivedID: status.Newest.ClusterID,
			ClusterID:  response.Header.GetClusterId(),
		}
	}
	return err
}

type archiveRecord struct {
	ClusterID  string              `json:"cluster_id"`
	Point      int64               `json:"point"`
	Revision   int64               `json:"revision"`
	Time       time.Time           `json:"time"`
	AgeSeconds float64             `json:"age_seconds"`
	Bases      []archiveBaseRecord `json:"bases"`
}

type archiveBaseRecord struct {
	Point        int64     `json:"point"`
	ClusterID    string    `json:"cluster_id"`
	Revision     int64     `json:"revision"`
	Time         time.Time `json:"time"`
	SizeBytes    int64     `json:"size_bytes"`
	Recipients   []string  `json:"recipients,omitempty"`
	GapStartTime time.Time `json:"gap_start_time,omitzero"`
}

func newArchiveRecord(status archive.Status) archiveRecord {
	newest := status.Newest
	record := archiveRecord{
		ClusterID: formatID(newest.ClusterID), Point: newest.Sequence, Revision: newest.Revision, Time: newest.Time,
		AgeSeconds: time.Since(newest.Time).Seconds(),
	}
	for _, manifest := range status.Bases {
		record.Bases = append(record.Bases, archiveBaseRecord{
			Point:        manifest.Sequence,
			ClusterID:    formatID(manifest.ClusterID),
			Revision:     manifest.Revision,
			Time:         manifest.Time,
			SizeBytes:    manifest.Base.GetSizeBytes(),
			Recipients:   manifest.Base.Recipients,
			GapStartTime: manifest.Base.GapStartTime,
		})
	}
	return record
}

func (r archiveRecord) String() string {
	var rows [][]string
	for _, base := range r.Bases {
		gapStart := ""
		if !base.GapStartTime.IsZero() {
			gapStart = formatTime(base.GapStartTime)
		}
		rows = append(rows, []string{
			fmt.Sprint(
				base.Point,
			),
			formatTime(base.Time),
			base.ClusterID,
			fmt.Sprint(base.Revision),
			formatBytes(base.SizeBytes),
			fmt.Sprint(len(base.Recipients) > 0),
			gapStart,
		})
	}
	return fmt.Sprintf("The newest point is %d: cluster %s at revision %d, from %s (%.1f s ago).\n\n",
		r.Point, r.ClusterID, r.Revision, formatTime(r.Time), r.AgeSeconds) +
		formatTableRows([]string{"BASE", "TIME", "CLUSTER", "REVISION", "SIZE", "ENCRYPTED", "GAP SINCE"}, rows)
}

type archiveVerificationRecord struct {
	archiveRecord
	FileCount  int   `json:"file_count"`
	SizeBytes  int64 `json:"size_bytes"`
	IsRestored bool  `json:"is_restored"`
}

func (a *app) verifyArchive(ctx context.Context, location string) error {
	opened, status, err := a.readArchiveStatus(ctx, location)
	if err != nil {
		return err
	}
	record := archiveVerificationRecord{archiveRecord: newArchiveRecord(status)}
	verified, err := opened.VerifyFiles(ctx, status)
	if err != nil {
		return err
	}
	record.FileCount, record.SizeBytes = verified.FileCount, verified.SizeBytes
	text := fmt.Sprintf(
		"%s\nVerified %s with %s.",
		record,
		formatCount(record.FileCount, "file"),
		formatBytes(record.SizeBytes),
	)
	point, err := opened.SelectPoint(ctx, status.Newest.Sequence, nil)
	if err == nil {
		err = seed.ReadBackup(ctx, point, os.TempDir(), func(seed.Content) error { return nil })
	}
	if errors.Is(err, encryption.ErrNoIdentity) && status.Bases[len(status.Bases)-1].Base.IsEncrypted() {
		return a.printResult(record, text+" With --identity, this also rehearses a restore.\n")
	} else if err != nil {
		return err
	}
	record.IsRestored = true
	return a.printResult(record, text+" The newest point can be restored.\n")
}
