package seed

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/auth"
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

// ErrNoState reports a time that selects no revision.
var ErrNoState = errors.New("has no state")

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
		return 0, fmt.Errorf(
			"the backup, whose history starts at %s, %w for %s: %s",
			historypb.FormatTime(
				time.Unix(0, window.GetOldestCommitUnixNanos()),
			),
			ErrNoState,
			historypb.FormatTime(at),
			err.Error(),
		)
	}
	return kv.Revision(response.Revision), nil
}

// rewindStore returns every key to its state at sourceRevision, with writes just below startRevision, which no client
// has seen. A key whose lease has ended stays deleted. If its lease may be a later one with the same id, it gets a
// substitute. The result counts those keys.
func rewindStore(engine storage.Engine, store *mvcc.Store, sourceRevision, startRevision kv.Revision) (int, error) {
	view := engine.AcquireView()
	defer view.Release()
	if sourceRevision == view.GetRevision() {
		return 0, nil
	}
	// A key's element is the lease that all its later versions have, or zero.
	keptLeases := map[string]kv.LeaseID{}
	query := storage.EventQuery{MinRevision: sourceRevision + 1, MaxRevision: view.GetRevision()}
	err := view.ScanEvents(query, func(_ *kv.RevisionHeader, event *kv.Event) bool {
		key, id := string(event.Current.Key), event.Current.Lease
		if previousID, isChanged := keptLeases[key]; event.IsDelete() || isChanged && previousID != id {
			id = 0
		}
		keptLeases[key] = id
		return true
	})
	if err != nil {
		return 0, err
	}
	changedKeys := slices.Sorted(maps.Keys(keptLeases))
	unproven, err := listUnprovenVersions(view, store, changedKeys, keptLeases, sourceRevision)
	if err == nil {
		// The expiry of each lease can take a revision too. One must stay skipped, by which the jump to startRevision is
		// recognized after a later one.
		err = store.JumpRevision(startRevision - kv.Revision(len(changedKeys)+store.CountLeases()+len(unproven)) - 2)
	}
	if err != nil {
		return 0, err
	}
	// The time of the backup's last write must still select that write's state.
	store.AdvanceCommitTime(rewindTimeOffset)
	substitutes, err := grantSubstitutes(store, unproven, kv.LeaseID(startRevision))
	for keys := range slices.Chunk(changedKeys, keysPerTransaction) {
		if err == nil {
			err = rewindKeys(view, store, keys, sourceRevision, substitutes)
		}
	}
	return len(substitutes), err
}

// listUnprovenVersions returns the versions of keys at sourceRevision whose lease id may have been granted again.
func listUnprovenVersions(
	view storage.View, store *mvcc.Store, keys []string, keptLeases map[string]kv.LeaseID, sourceRevision kv.Revision,
) ([]kv.KeyValue, error) {
	var leased []kv.KeyValue
	for _, key := range keys {
		source, err := view.Get([]byte(key), sourceRevision, false)
		if err != nil {
			return nil, err
		}
		// The end of a lease would have deleted a key that has kept it.
		if source.Lease != 0 && source.Lease != keptLeases[key] && !store.HasLeaseEnded(&source) {
			leased = append(leased, kv.KeyValue{Key: []byte(key), ModRevision: source.ModRevision, Lease: source.Lease})
		}
	}
	return store.FindUnprovenLeases(leased)
}

// grantSubstitutes returns a new lease for the key of each of versions. It ends when the original would, and no client
// renews it. Every member chooses the same ids, from nextID on.
func grantSubstitutes(store *mvcc.Store, versions []kv.KeyValue, nextID kv.LeaseID) (map[string]kv.LeaseID, error) {
	getTTL := func(id kv.LeaseID) int64 { return store.GetLease(&pb.LeaseTimeToLiveRequest{ID: int64(id)}).TTL }
	byKey, byOriginal := map[string]kv.LeaseID{}, map[kv.LeaseID]kv.LeaseID{}
	for _, version := range versions {
		if byOriginal[version.Lease] == 0 {
			for getTTL(nextID) >= 0 {
				nextID++
			}
			grant := &pb.LeaseGrantRequest{ID: int64(nextID), TTL: getTTL(version.Lease)}
			if err := applyCommand(store, mvcc.EncodeLeaseGrant(grant)); err != nil {
				return nil, err
			}
			byOriginal[version.Lease] = nextID
		}
		byKey[string(version.Key)] = byOriginal[version.Lease]
	}
	return byKey, nil
}

func rewindKeys(
	view storage.View, store *mvcc.Store, keys []string, sourceRevision kv.Revision, substitutes map[string]kv.LeaseID,
) error {
	request := &pb.TxnRequest{}
	for _, key := range keys {
		source, err := view.Get([]byte(key), sourceRevision, true)
		if err != nil {
			return err
		}
		deletion := &pb.DeleteRangeRequest{Key: []byte(key)}
		operation := &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: deletion}}
		if source.Exists() && !store.HasLeaseEnded(&source) {
			put := &pb.PutRequest{
				Key:   []byte(key),
				Value: source.Value,
				Lease: int64(cmp.Or(substitutes[key], source.Lease)),
			}
			operation.Request = &pb.RequestOp_RequestPut{RequestPut: put}
		}
		request.Success = append(request.Success, operation)
	}
	command, err := mvcc.EncodeTxn(request)
	if err != nil {
		return err
	}
	return applyCommand(store, command)
}

func applyCommand(store *mvcc.Store, command []byte) error {
	if store.GetAccess().IsEnabled() {
		command = store.AddHeader(command, auth.Identity{User: auth.RootUser})
	}
	results, err := store.Apply([]mvcc.Batch{{Commands: [][]byte{command}, NeedsResults: true}})
	if err != nil {
		return err
	}
	return results[0][0].Err
}
