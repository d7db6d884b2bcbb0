package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/migrationpb"
	"github.com/voskar-cloud/revstore/internal/etcdimport"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

const (
	// queuedResponseCount bounds the watch responses that are received while a step is in flight.
	queuedResponseCount = 128
	progressInterval    = 2 * time.Second
)

var (
	errCompacted = errors.New("etcd has compacted the next revision")
	errRecreated = errors.New("which cannot be copied; put it again, and repeat the command")
)

// copyWhile keeps the store current until run returns.
func (s *session) copyWhile(ctx context.Context, run func(context.Context) error) error {
	_, err := s.store.readHeader(ctx)
	if err != nil {
		return fmt.Errorf("a member cannot read from etcd; check its --etcd-cafile, --etcd-certfile and "+
			"--etcd-keyfile, and that this certificate or its --etcd-user has the root role: %w", err)
	}
	err = s.copyCompaction(ctx) // A store that is out of space refuses all versions before this.
	if err != nil {
		return err
	}
	errFinished := errors.New("finished")
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.copyEtcd(ctx) })
	group.Go(func() error { return cmp.Or(run(ctx), errFinished) })
	err = group.Wait()
	if errors.Is(err, errFinished) {
		return nil
	}
	return err
}

// copyEtcd returns only with an error.
func (s *session) copyEtcd(ctx context.Context) (err error) {
	minRevision := s.getState().Revision
	for err == nil {
		if s.getState().Phase == migrationpb.Phase_PHASE_LOADING {
			err = s.loadSnapshot(ctx, minRevision)
			if errors.Is(err, errRecreated) && minRevision != math.MaxInt64 {
				err, minRevision = nil, math.MaxInt64 // The last revision may have put the key again.
			} else if status.Code(err) == codes.InvalidArgument && strings.Contains(err.Error(), "migration step exceeds") {
				// listDeletions needs further revisions.
				err = fmt.Errorf("%w; after a large deletion, put any key a few times, and repeat the command", err)
			}
			continue
		}
		err = s.copyEvents(ctx)
		if errors.Is(err, errCompacted) || status.Code(err) == codes.InvalidArgument {
			s.ReportProgress("The events after revision %d cannot be copied: %v", s.getState().Revision, err)
			minRevision = s.getState().Revision + 1
			err = s.applyStep(ctx, &migrationpb.Step{Phase: migrationpb.Phase_PHASE_LOADING})
		}
	}
	return err
}

// copyEvents does not use clientv3's watcher, which buffers without a limit. It returns only with an error.
func (s *session) copyEvents(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	queue := make(chan []*mvccpb.Event, queuedResponseCount)
	group.Go(func() error {
		defer close(queue)
		return s.etcd.wrapError(s.receiveEvents(ctx, queue))
	})
	group.Go(func() (err error) {
		writer := stepWriter{session: s}
		for events := range queue {
			for index := 0; index < len(events) && err == nil; index++ {
				err = writer.addVersion(ctx, events[index].Kv.ModRevision, encodeVersion(events[index].Kv))
			}
			if err == nil && len(queue) == 0 {
				err = writer.flushStep(ctx)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

// receiveEvents queues whole revisions: etcd splits one only for a watch that allows fragments.
func (s *session) receiveEvents(ctx context.Context, queue chan<- []*mvccpb.Event) error {
	stream, err := pb.NewWatchClient(s.etcd).Watch(clientv3.WithRequireLeader(ctx))
	if err != nil {
		return err
	}
	request := &pb.WatchCreateRequest{Key: []byte{0}, RangeEnd: []byte{0}, StartRevision: s.getState().Revision + 1}
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}) // Recv reports a failure.
	for {
		response, err := stream.Recv()
		switch {
		case err != nil:
			return err
		case response.CompactRevision != 0:
			return errCompacted
		case response.Canceled:
			return fmt.Errorf("watch was canceled: %s", response.CancelReason)
		}
		select {
		case queue <- response.Events:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func encodeVersion(version *mvccpb.KeyValue) []byte {
	encoded, _ := proto.Marshal(version) // Only a message with a string field can fail.
	return encoded
}

// loadSnapshot brings the store, whether empty, partly loaded or outdated, to the revision of a new snapshot. If minRevision
// allows, it leaves the last revision to copyEvents, because clientv3 resumes a watch at the revision of its creation.
func (s *session) loadSnapshot(ctx context.Context, minRevision int64) error {
	file, err := vfs.CreateUnnamedFile(s.WorkDirectory)
	if err != nil {
		return err
	}
	defer file.Close()
	s.ReportProgress("Saving a snapshot of etcd in %s.", s.WorkDirectory)
	err = s.etcd.wrapError(s.receiveSnapshot(ctx, file))
	if err != nil {
		return err
	}
	return etcdimport.ReadSnapshot(ctx, file.Name(), minRevision, func(revision int64, records [][]byte, hasCompactedEvents bool) error {
		return s.loadRecords(ctx, revision, records, hasCompactedEvents)
	})
}

func (s *session) receiveSnapshot(ctx context.Context, writer io.Writer) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	errStalled := status.Errorf(codes.DeadlineExceeded, "the snapshot has made no progress for %s", s.RequestTimeout)
	stallTimer := time.AfterFunc(s.RequestTimeout, func() { cancel(errStalled) })
	defer stallTimer.Stop()
	stream, err := pb.NewMaintenanceClient(s.etcd).Snapshot(ctx, &pb.SnapshotRequest{})
	for err == nil {
		stallTimer.Reset(s.RequestTimeout)
		var response *pb.SnapshotResponse
		response, err = stream.Recv()
		if err == nil {
			_, err = writer.Write(response.Blob)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	if errors.Is(context.Cause(ctx), errStalled) {
		return errStalled
	}
	return err
}

func (s *session) loadRecords(ctx context.Context, snapshotRevision int64, records [][]byte, hasCompactedEvents bool) error {
	storeRevision := s.getState().Revision
	if snapshotRevision < storeRevision {
		return newRevisionError(snapshotRevision, storeRevision)
	}
	deletions, err := s.listDeletions(ctx, snapshotRevision, records)
	if err != nil {
		return err
	}
	writer, progress := stepWriter{session: s}, rate.Sometimes{Interval: progressInterval}
	addDeletions := func(maxRevision int64) (err error) {
		for ; err == nil && len(deletions) > 0 && deletions[0].ModRevision <= maxRevision; deletions = deletions[1:] {
			err = writer.addVersion(ctx, deletions[0].ModRevision, encodeVersion(deletions[0]))
		}
		return err
	}
	for index, record := range records {
		revision := decodeVersion(record).ModRevision
		if revision <= storeRevision {
			continue
		}
		progress.Do(func() { s.ReportProgress("Copied %d of %d keys.", index, len(records)) })
		err = addDeletions(revision)
		if err == nil {
			err = writer.addVersion(ctx, revision, record)
		}
		if err != nil {
			return err
		}
	}
	err = addDeletions(snapshotRevision)
	if err != nil {
		return err
	}
	step := &migrationpb.Step{Versions: writer.versions, Revision: snapshotRevision, Phase: migrationpb.Phase_PHASE_FOLLOWING}
	// In a store that was not empty, these events could have outdated predecessors, and include the result of listDeletions.
	if hasCompactedEvents && storeRevision == int64(kv.InitialRevision) {
		step.CompactRevision = snapshotRevision
	}
	return s.applyStep(ctx, step)
}

func newRevisionError(etcdRevision, storeRevision int64) error {
	return fmt.Errorf("etcd is at revision %d, below its copy at %d; after a restore of etcd, migrate to a new cluster", etcdRevision, storeRevision)
}

func decodeVersion(record []byte) *mvccpb.KeyValue {
	version := &mvccpb.KeyValue{}
	_ = proto.Unmarshal(record, version) // ReadSnapshot has decoded it before.
	return version
}

// listDeletions returns, in revision order, a deletion of each key of the store that etcd has deleted since. Their true
// revisions are unknown, and no revision before the snapshot's stays readable.
func (s *session) listDeletions(ctx context.Context, snapshotRevision int64, records [][]byte) ([]*mvccpb.KeyValue, error) {
	storeRevision := s.getState().Revision
	if storeRevision == snapshotRevision {
		return nil, nil
	}
	storedKeys := map[string]bool{}
	err := s.scanStore(ctx, &pb.RangeRequest{Revision: storeRevision, KeysOnly: true}, func(_, _ []byte, page []*mvccpb.KeyValue) error {
		for _, version := range page {
			storedKeys[string(version.Key)] = true
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	var deletions []*mvccpb.KeyValue
	for index := 0; index < len(records) && len(storedKeys) > 0; index++ {
		version := decodeVersion(records[index])
		if storedKeys[string(version.Key)] && version.CreateRevision > storeRevision {
			// Without a deletion, the index would keep the earlier creation. etcd can delete and create a key in one revision.
			revision := max(version.CreateRevision-1, storeRevision+1)
			if revision == version.ModRevision {
				return nil, fmt.Errorf("key %q was deleted and created in revision %d, %w", version.Key, revision, errRecreated)
			}
			deletions = append(deletions, &mvccpb.KeyValue{Key: version.Key, ModRevision: revision})
		}
		delete(storedKeys, string(version.Key))
	}
	for key := range storedKeys {
		// Using all skipped revisions keeps each one small enough for a step.
		revision := snapshotRevision - int64(len(deletions))%(snapshotRevision-storeRevision)
		deletions = append(deletions, &mvccpb.KeyValue{Key: []byte(key), ModRevision: revision})
	}
	slices.SortFunc(deletions, func(a, b *mvccpb.KeyValue) int { return cmp.Compare(a.ModRevision, b.ModRevision) })
	return deletions, nil
}
