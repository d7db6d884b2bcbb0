package seed

import (
	"fmt"
	"maps"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/backup"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/storage"
)

const (
	keysPerTransaction = 128
	// rewindTimeOffset exceeds the millisecond by which printed times are rounded up.
	rewindTimeOffset = 2 * time.Millisecond
)

// CheckBackupTime refuses a time after the backup was saved, for which it would yield an earlier state unnoticed.
func CheckBackupTime(manifest backup.Manifest, at time.Time) error {
	// Printed times are rounded up to a millisecond.
	if at.Sub(manifest.CreateTime) > time.Millisecond {
		return fmt.Errorf("the backup was saved before that time, at %s", historypb.FormatTime(manifest.CreateTime))
	}
	return nil
}

// findRevision returns the revision of the backup that was current at the given time.
func findRevision(store *mvcc.Store, at time.Time) (kv.Revision, error) {
	query := &historypb.ResolveTimeRequest_UnixNanos{UnixNanos: int64(at.Sub(time.Unix(0, 0)))}
	response, err := store.ResolveTime(&historypb.ResolveTimeRequest{Query: query})
	if err != nil {
		window, _ := store.GetRetention()
		return 0, fmt.Errorf("the backup, whose history starts at %s, has no state for %s: %s",
			historypb.FormatTime(time.Unix(0, window.GetOldestCommitUnixNanos())), historypb.FormatTime(at), err.Error())
	}
	return kv.Revision(response.Revision), nil
}

// rewindStore returns every key to its state at sourceRevision, with writes just below startRevision, which no client
// has seen. A key whose lease has ended stays deleted.
func rewindStore(engine storage.Engine, store *mvcc.Store, sourceRevision, startRevision kv.Revision) error {
	view := engine.AcquireView()
	defer view.Release()
	if sourceRevision == view.GetRevision() {
		return nil
	}
	isChanged := map[string]bool{}
	query := storage.EventQuery{MinRevision: sourceRevision + 1, MaxRevision: view.GetRevision()}
	err := view.ScanEvents(query, func(_ *kv.RevisionHeader, event *kv.Event) bool {
		isChanged[string(event.Current.Key)] = true
		return true
	})
	if err == nil {
		// The expiry of each lease can take a revision too.
		err = store.JumpRevision(startRevision - kv.Revision(len(isChanged)+store.CountLeases()) - 1)
	}
	// The time of the backup's last write must still select that write's state.
	store.AdvanceCommitTime(rewindTimeOffset)
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(isChanged)), keysPerTransaction) {
		if err == nil {
			err = rewindKeys(view, store, keys, sourceRevision)
		}
	}
	return err
}

func rewindKeys(view storage.View, store *mvcc.Store, keys []string, sourceRevision kv.Revision) error {
	request := &pb.TxnRequest{}
	for _, key := range keys {
		source, err := view.Get([]byte(key), sourceRevision, true)
		if err != nil {
			return err
		}
		operation := &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte(key)}}}
		if source.Exists() && !store.HasLeaseEnded(&source) {
			operation.Request = &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: source.Value, Lease: int64(source.Lease)}}
		}
		request.Success = append(request.Success, operation)
	}
	command, err := mvcc.EncodeTxn(request)
	if err != nil {
		return err
	}
	results, err := store.Apply([]mvcc.Batch{{Commands: [][]byte{command}, NeedsResults: true}})
	if err != nil {
		return err
	}
	return results[0][0].Err
}
