package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/archivepb"
	"github.com/voskar-cloud/revstore/internal/encryption"
	"github.com/voskar-cloud/revstore/internal/objectstore"
)

const (
	// idleInterval separates the points of a cluster in which nothing changes.
	idleInterval = 30 * time.Second
	// An archiver that has lost a number to another one takes over after takeoverIntervalCount intervals without a
	// point.
	takeoverIntervalCount = 3
	// An archiver compares its last point with the archive's after each checkIntervalCount intervals.
	checkIntervalCount = 30
	// shutdownTimeout bounds the upload of the last table.
	shutdownTimeout = 5 * time.Second
	logInterval     = 10 * time.Second
	markerContent   = "This is an archive of revstore. \"revctl archive status\" describes it.\n"
)

var (
	errConflict    = errors.New("another archiver has written the next point")
	errBaseDeleted = errors.New(
		"the archive has lost its last base, so its new points cannot be restored; use another location",
	)
	// errGap reports that the cluster no longer has the events after the last point.
	errGap = errors.New("the cluster's history does not continue the last point")
)

// ForeignClusterError refuses a cluster other than that of the newest point.
type ForeignClusterError struct {
	ArchivedID, ClusterID uint64
	// ReusesRevisions reports that the cluster has or will have other content at archived revisions. It can then not
	// replace the archived one.
	ReusesRevisions bool
}

func (e *ForeignClusterError) Error() string {
	return fmt.Sprintf(
		"the archive is of cluster %x, but the endpoints belong to cluster %x",
		e.ArchivedID,
		e.ClusterID,
	)
}

// Config configures Run.
type Config struct {
	Store     objectstore.Store
	Client    archivepb.ArchiveClient
	KeyClient pb.KVClient
	// StartBackup begins the transfer of a backup. abortTransfer is called also after its end.
	StartBackup func(ctx context.Context) (content io.Reader, abortTransfer func())
	Recipients  encryption.Recipients
	// Interval separates points, Retention is how long they stay restorable, and CallTimeout bounds each call of
	// Client.
	Interval, Retention, CallTimeout time.Duration
	// SpanPointCount is the most points that share a table. Zero selects the default.
	SpanPointCount int
	// ReplacedClusterID is another cluster whose archive this one may continue, or zero.
	ReplacedClusterID uint64
	Logger            *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer
	// StoreRetries may be nil. It has the failures after which Store repeats a request.
	StoreRetries <-chan error
}

type archiver struct {
	Config
	reader Archive
	// status has no Newest while the archive is empty.
	status Status
	// hasGap reports that the next point cannot continue status.Newest.
	hasGap bool
	// lastHash is the archivepb.Point.Hash of status.Newest, if this process has written that.
	lastHash uint64
	// upload is the next base, or nil. No periodic one starts before nextUploadTime.
	upload         *baseUpload
	nextUploadTime time.Time
	// failedBaseCount counts the uploads that have failed since the last base.
	failedBaseCount int
	// purgeCount is the number of the last purge request that this archiver has seen, and passedPurgeCount that number
	// before its last point. Only a base after that point fulfills the request, because a killed archiver can have left
	// purged versions under the point's sequence.
	purgeCount, passedPurgeCount int64
	// purgeRevision is that of the request purgeCount, or zero. deferredPurgeCount is the last request that the cluster
	// has been found to lack.
	purgeRevision      int64
	deferredPurgeCount atomic.Int64
	// unaudited are the points that this process has written since its last call of auditPoints.
	unaudited []*Manifest
	states    stateEncoder
	indexer   *indexer
	// deletionLimits holds the newest sequence below which everything can be deleted.
	deletionLimits chan int64

	errorLog, progressLog       rate.Sometimes
	pointTime                   prometheus.Gauge
	uploadedBytes, failureCount prometheus.Counter
}

// Run archives a cluster until ctx ends, in which case it returns nil. It retries whatever can succeed later.
func Run(ctx context.Context, config Config) error {
	factory := promauto.With(config.Registerer)
	a := &archiver{
		Config: config, reader: Archive{Store: config.Store}, deletionLimits: make(chan int64, 1),
		errorLog: rate.Sometimes{Interval: logInterval}, progressLog: rate.Sometimes{Interval: logInterval},
		pointTime: factory.NewGauge(prometheus.GaugeOpts{
			Name: "revstore_archive_point_timestamp_seconds", Help: "Unix time of the newest archived point, or 0.",
		}),
		uploadedBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "revstore_archive_uploaded_bytes_total", Help: "Size of the objects that were created.",
		}),
		failureCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "revstore_archive_failures_total", Help: "Number of failed attempts, which are repeated.",
		}),
	}
	runCtx, cancel := context.WithCancel(ctx)
	indexerCtx, stopIndexer := context.WithCancel(context.WithoutCancel(ctx))
	defer stopIndexer()
	context.AfterFunc(runCtx, func() { time.AfterFunc(shutdownTimeout, stopIndexer) })
	a.indexer = &indexer{archiver: a, ctx: indexerCtx}
	a.indexer.builders.SetLimit(tableConcurrency)
	var background sync.WaitGroup
	background.Go(func() { a.runDeletions(runCtx) })
	background.Go(func() { a.recordStoreRetries(runCtx) })
	err := a.prepareStore(runCtx)
	if err == nil {
		err = a.loadStatus(runCtx)
	}
	if err == nil {
		err = a.archivePoints(runCtx)
	}
	cancel()
	background.Wait()
	a.indexer.flushSpan()
	a.discardUpload(ctx)
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// prepareStore fails for a store on which points could be lost, or two archivers could replace each other's manifests.
func (a *archiver) prepareStore(ctx context.Context) error {
	if err := objectstore.CheckWrites(ctx, a.Store); err != nil {
		return err
	}
	if err := a.Store.CreateObject(ctx, markerKey, []byte(markerContent)); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// loadStatus adopts what other archivers have written.
func (a *archiver) loadStatus(ctx context.Context) error {
	if err := a.checkPurges(ctx); err != nil {
		return err
	}
	newest, err := a.reader.readNewest(ctx)
	if errors.Is(err, ErrEmpty) {
		a.discardUpload(ctx)
		a.status, a.hasGap = Status{}, true
		return nil
	} else if err != nil {
		return err
	}
	if a.status.Newest == nil || newest.BaseSequence != a.status.Newest.BaseSequence || a.needsBase() {
		bases, err := a.reader.listBases(ctx, newest)
		if err != nil {
			return err
		}
		a.discardUpload(ctx)
		a.status.Bases = bases
	}
	a.hasGap, a.lastHash, a.unaudited, a.states.source = false, 0, nil, nil
	a.setNewest(newest)
	return nil
}

func (a *archiver) setNewest(newest *Manifest) {
	a.status.Newest = newest
	a.status.Bases = slices.DeleteFunc(
		a.status.Bases,
		func(base *Manifest) bool { return base.Sequence < newest.OldestSequence },
	)
	a.pointTime.Set(float64(newest.Time.UnixMilli()) / 1000)
	select {
	case <-a.deletionLimits:
	default:
	}
	a.deletionLimits <- newest.Deletion.Sequence
}

func (a *archiver) getNextSequence() int64 {
	if a.status.Newest == nil {
		return 1
	}
	return a.status.Newest.Sequence + 1
}

func (a *archiver) recordFailure(ctx context.Context, message string, err error) {
	if ctx.Err() == nil {
		a.failureCount.Inc()
		a.errorLog.Do(func() { a.Logger.Warn(message, "error", err) })
	}
}

func (a *archiver) recordStoreRetries(ctx context.Context) {
	for {
		select {
		case err := <-a.StoreRetries:
			a.recordFailure(ctx, "repeating a request", err)
		case <-ctx.Done():
			return
		}
	}
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (a *archiver) archivePoints(ctx context.Context) error {
	for count := 1; ctx.Err() == nil; count++ {
		startTime := time.Now()
		err := a.archivePoint(ctx)
		if err == nil && count%checkIntervalCount == 0 {
			err = cmp.Or(a.checkNewest(ctx), a.checkPurges(ctx))
		}
		_, isForeign := errors.AsType[*ForeignClusterError](err)
		switch {
		case isForeign, errors.Is(err, errBaseDeleted):
			return err
		case status.Code(err) == codes.Unimplemented:
			return errors.New("a server does not support archiving; it is etcd, or an earlier release of revstore")
		case errors.Is(err, errObjectLost):
			a.failureCount.Inc()
			a.Logger.Error("starting a new base, because points cannot be restored", "cause", err)
			a.discardUpload(ctx)
			a.hasGap = true
		case errors.Is(err, errGap):
			a.Logger.Warn("starting a new base, after a gap", "cause", err)
			a.discardUpload(ctx)
			a.hasGap, a.passedPurgeCount = true, 0 // The cluster can be one from before a purge.
		case errors.Is(err, errConflict):
			a.waitForTakeover(ctx)
		case err != nil:
			a.recordFailure(ctx, "cannot archive a point", err)
		}
		_ = sleep(ctx, a.Interval-time.Since(startTime))
	}
	return ctx.Err()
}

// checkNewest detects points that nobody would restore. After a long pause, this archiver can have reused numbers that
// another one has already deleted.
func (a *archiver) checkNewest(ctx context.Context) error {
	newest, err := a.reader.readNewest(ctx)
	if err == nil && newest.Sequence > a.status.Newest.Sequence {
		return errConflict
	}
	if err == nil {
		_, err = a.reader.readBase(ctx, a.status.Newest.BaseSequence)
	}
	if errors.Is(err, ErrEmpty) || errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", errBaseDeleted, err)
	} else if err != nil {
		return err
	}
	return a.auditPoints(ctx)
}

// waitForTakeover returns once the other archiver has stopped writing points.
func (a *archiver) waitForTakeover(ctx context.Context) {
	a.Logger.Debug("another archiver is active")
	a.indexer.finishSpan()
	for seenSequence := int64(0); ctx.Err() == nil; _ = sleep(ctx, takeoverIntervalCount*a.Interval) {
		if err := a.loadStatus(ctx); err != nil {
			a.recordFailure(ctx, "cannot read the archive", err)
		} else if seenSequence == a.getNextSequence() {
			return
		} else {
			seenSequence = a.getNextSequence()
		}
	}
}

func (a *archiver) getPoint(ctx context.Context) (*archivepb.Point, error) {
	newest, request := a.status.Newest, &archivepb.GetPointRequest{}
	if newest != nil {
		request.PreviousRevision = newest.Revision
	}
	point, err := callHedged(ctx, a.CallTimeout, a.Client.GetPoint, request)
	if err != nil || newest == nil {
		return point, err
	}
	archived, current := newest.CommitUnixNanos, point.PreviousCommitUnixNanos
	switch reusesRevisions := point.Revision < newest.Revision || current != 0 && current != archived; {
	case point.ClusterId == newest.ClusterID:
		switch {
		case a.hasGap || archived == 0 || archived == current:
		case current == 0:
			// The events after it can still be readable, but nothing shows that they follow the archived ones.
			return nil, fmt.Errorf("%w: revision %d is not in its history window", errGap, newest.Revision)
		default:
			return nil, fmt.Errorf("%w: the cluster was rolled back, and has another revision %d", errGap, newest.Revision)
		}
	case newest.ClusterID != a.ReplacedClusterID || reusesRevisions:
		return nil, &ForeignClusterError{newest.ClusterID, point.ClusterId, reusesRevisions}
	case !a.hasGap:
		return nil, fmt.Errorf("%w: the cluster was replaced", errGap)
	}
	return point, nil
}

// archivePoint uploads the changes up to the present and their manifest, which also lists a base that is complete.
func (a *archiver) archivePoint(ctx context.Context) error {
	// The point must not precede the base, so it is requested afterwards.
	base, err := a.getCompletedBase(ctx)
	if err != nil {
		return err
	}
	if base != nil && a.isPurging(base) {
		a.indexer.flushSpan() // No table of purged events may follow their deletion.
	}
	point, err := a.getPoint(ctx)
	if err != nil {
		return err
	}
	manifest, previous := a.newManifest(point, base), a.status.Newest
	appliedPurgeCount := a.countAppliedPurges(point.State)
	var archivedRevision int64
	switch {
	case base != nil && (a.upload.clusterID != point.ClusterId || base.Revision > point.Revision):
		return fmt.Errorf("%w: the base is of another cluster", errGap)
	case a.hasGap:
		archivedRevision = base.Revision
	default:
		archivedRevision = previous.Revision
		a.startUploadIfDue(ctx, manifest.Time)
		isIdle := base == nil && point.Hash == a.lastHash && a.passedPurgeCount == appliedPurgeCount
		if isIdle && manifest.Time.Sub(previous.Time) < idleInterval {
			return nil
		}
	}
	manifest.Changes, err = a.uploadChanges(ctx, point, archivedRevision, a.states.encodeState(manifest, point.State))
	if errors.Is(rpctypes.Error(err), rpctypes.ErrCompacted) {
		err = errGap
	}
	if err == nil {
		manifest.ChangeBytes += sumSizes(manifest.Changes)
		err = a.commitManifest(ctx, manifest)
	}
	if err != nil {
		a.indexer.discardPoint()
		if ctx.Err() == nil { // Otherwise the manifest may exist.
			a.deleteFiles(ctx, manifest.Changes)
		}
		return err
	}
	a.states.commitState(manifest, point.State)
	a.indexer.commitPoint(manifest, archivedRevision, point.State)
	if base != nil {
		a.Logger.Info("archived a base",
			"point", manifest.Sequence, "revision", base.Revision, "bytes", base.GetSizeBytes())
		a.status.Bases, a.upload, a.failedBaseCount = append(a.status.Bases, manifest), nil, 0
	}
	a.hasGap, a.lastHash, a.passedPurgeCount = false, point.Hash, appliedPurgeCount
	a.setNewest(manifest)
	a.unaudited = append(a.unaudited, manifest)
	return nil
}

// newManifest leaves the changes unset. base may be nil unless a.hasGap.
func (a *archiver) newManifest(point *archivepb.Point, base *Base) *Manifest {
	manifest := &Manifest{
		FormatVersion:   formatVersion,
		Sequence:        a.getNextSequence(),
		ClusterID:       point.ClusterId,
		Revision:        point.Revision,
		CommitUnixNanos: point.CommitUnixNanos,
		Time:            time.Unix(0, point.UnixNanos).UTC(),
		VoterCount:      int(point.VoterCount),
		Base:            base,
	}
	manifest.BaseSequence, manifest.OldestSequence = manifest.Sequence, manifest.Sequence
	previous := a.status.Newest
	if previous == nil {
		return manifest
	}
	manifest.PreviousChecksum, manifest.OldestSequence = previous.Checksum, a.findOldestSequence(manifest.Time)
	if manifest.Time.Before(previous.Time) {
		manifest.Time = previous.Time
	}
	manifest.Deletion = a.advanceDeletion(previous.Deletion, manifest.Time)
	if base == nil {
		manifest.BaseSequence, manifest.ChangeBytes = previous.BaseSequence, previous.ChangeBytes
		return manifest
	}
	if base.PreviousSequence = previous.BaseSequence; a.isPurging(base) {
		manifest.OldestSequence = manifest.Sequence
		manifest.Deletion = Deletion{base.FirstSequence, base.FirstSequence, manifest.Time}
	}
	if a.hasGap {
		base.GapStartTime = previous.Time
	}
	return manifest
}

var errTruncatedManifest = errors.New("an earlier attempt has stored only a part of it")

// commitManifest fails only with errConflict, or when ctx ends. It repeats an attempt whose outcome is unknown.
func (a *archiver) commitManifest(ctx context.Context, manifest *Manifest) error {
	content, checksum, err := encodeChecksummed(manifest)
	if err != nil {
		return err
	}
	manifest.Checksum = checksum
	key := formatManifestKey(manifest.Sequence)
	createOrCompare := func() error {
		err := a.Store.CreateObject(ctx, key, content)
		if !errors.Is(err, fs.ErrExist) {
			return err
		}
		stored, err := a.Store.ReadObject(ctx, key)
		if err != nil || bytes.Equal(stored, content) {
			return err
		}
		// The random key shows that no other archiver has written this part, and may delete its replacement.
		isNamed := func(file File) bool { return bytes.Contains(stored, []byte(file.Key)) }
		if bytes.HasPrefix(content, stored) && slices.ContainsFunc(manifest.Changes, isNamed) {
			return cmp.Or(a.Store.DeleteObject(ctx, key), a.reader.wrapError(key, errTruncatedManifest))
		}
		// A conflict deletes the files of manifest, so a damaged response must not pass for one.
		if _, _, err := decodeChecksummed(stored); err != nil {
			return a.reader.wrapError(key, err)
		}
		return errConflict
	}
	for {
		err := createOrCompare()
		if err == nil {
			a.uploadedBytes.Add(float64(len(content)))
		}
		if err == nil || errors.Is(err, errConflict) {
			return err
		}
		a.recordFailure(ctx, "cannot write a manifest", err)
		if err := sleep(ctx, a.Interval); err != nil {
			if manifest.Base != nil {
				a.upload = nil // The manifest may exist, so its base must not be deleted.
			}
			return err
		}
	}
}
