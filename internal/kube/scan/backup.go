package scan

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
)

// SetBackup makes the Store read the revisions up to lastRevision from connection, which serves a backup of its
// cluster.
func (s *Store) SetBackup(connection Client, lastRevision int64) {
	s.Backup, s.backupRevision = &Store{
		Client:       connection,
		Prefix:       s.Prefix,
		Transformers: s.Transformers,
	}, lastRevision
}

// selectStore returns the Store that holds revision, where zero means now.
func (s *Store) selectStore(revision int64) *Store {
	if revision > 0 && revision <= s.backupRevision {
		return s.Backup
	}
	return s
}

// GetClient returns the connection that serves revision, where zero means now.
func (s *Store) GetClient(revision int64) Client { return s.selectStore(revision).Client }

// HasForeignBackup reports whether nothing shows that the backup, whose cluster id differs, is an earlier state of this
// cluster: neither the Namespace kube-system, which cannot be deleted, nor the commit time of a revision.
func (s *Store) HasForeignBackup(ctx context.Context) (bool, error) {
	var identities [2][]byte
	for index, store := range []*Store{s, s.Backup} {
		found, err := store.ReadKeys(ctx,
			clientv3.OpGet(kube.GetNamespaceRef(s.Prefix, metav1.NamespaceSystem).GetKey()))
		if err != nil {
			return false, err
		}
		identities[index] = found[0].GetValue()
		namespace := s.NewEntry(ctx, found[0]).GetObject()
		if namespace != nil {
			identities[index] = []byte(namespace.Metadata.GetUID())
		}
	}
	if len(identities[0])+len(identities[1]) > 0 {
		return !bytes.Equal(identities[0], identities[1]), nil
	}
	// A restore withdraws the last revisions of a rescue, so the first ones that both have are compared too.
	oldestRevision := int64(0)
	for _, store := range []*Store{s, s.Backup} {
		retention, err := store.Client.GetRetention(ctx)
		if err != nil {
			return false, err
		}
		oldestRevision = max(oldestRevision, retention.GetOldestRevision())
	}
	for _, revision := range []int64{s.backupRevision, oldestRevision, oldestRevision + 1} {
		var commitTimes [2]time.Time
		for index, store := range []*Store{s, s.Backup} {
			var err error
			commitTimes[index], err = store.Client.GetCommitTime(ctx, min(revision, s.backupRevision))
			if err != nil && !errors.Is(err, rpctypes.ErrCompacted) {
				return false, err
			}
		}
		if !commitTimes[0].IsZero() && !commitTimes[1].IsZero() {
			return !commitTimes[0].Equal(commitTimes[1]), nil
		}
	}
	return true, nil
}

// CheckBackupRevisions fails if a live key of selection has another value than the backup's version with the same
// revision, as after a rollback. A plan identifies a version by its revision. The backup starts at oldestRevision.
func (s *Store) CheckBackupRevisions(ctx context.Context, selection kube.Selection, oldestRevision int64) error {
	var (
		positions []Position
		versions  []liveVersion
	)
	err := s.scanKeys(ctx, selection.Keys, listPageSize, func(keyValue *mvccpb.KeyValue) {
		if key := string(keyValue.Key); keyValue.ModRevision <= s.backupRevision && selection.ContainsKey(key) {
			positions = append(positions, Position{key, max(keyValue.ModRevision, oldestRevision)})
			versions = append(versions, liveVersion{keyValue.ModRevision, xxh3.Hash(keyValue.Value)})
		}
	})
	if err != nil {
		return err
	}
	return s.ReadPositions(ctx, positions, func(_ context.Context, index int, saved *mvccpb.KeyValue, err error) error {
		if live := versions[index]; saved != nil && saved.ModRevision == live.modRevision && xxh3.Hash(saved.Value) != live.valueHash {
			return fmt.Errorf("the cluster has assigned revision %d of key %q again, with another value, so it does not continue that history; "+
				`"revctl get --at" and "revctl snapshot restore --at" read it`, live.modRevision, saved.Key)
		}
		return err
	})
}

// checkRevivedKeys fails for a selected key that the backup had deleted by revision, and that the cluster has kept
// because it was restored to an earlier state. The graph would take it for one that existed at revision.
func (s *scanner) checkRevivedKeys(ctx context.Context, revision int64) {
	if s.err != nil || s.request.Undelete || revision == 0 || revision > s.store.backupRevision {
		return
	}
	keys := slices.Sorted(maps.Keys(s.history.SelectedKeys))
	readKeys := func(revision int64, visit func(index int, version *mvccpb.KeyValue) error) {
		positions := make([]Position, len(keys))
		for index, key := range keys {
			positions[index] = Position{key, revision}
		}
		if s.err == nil {
			s.err = s.store.ReadPositions(ctx, positions, func(_ context.Context, index int, version *mvccpb.KeyValue, err error) error {
				return cmp.Or(err, visit(index, version))
			})
		}
	}
	createRevisions := make([]int64, len(keys))
	readKeys(revision, func(index int, version *mvccpb.KeyValue) error {
		createRevisions[index] = version.GetCreateRevision()
		return nil
	})
	checkVersion := func(version *mvccpb.KeyValue) error {
		if version == nil || version.CreateRevision > revision {
			return nil
		}
		index, isSelected := slices.BinarySearch(keys, string(version.Key))
		if !isSelected || createRevisions[index] == version.CreateRevision {
			return nil
		}
		// No plan writes these.
		ref := kube.ParseKey(s.store.Prefix, string(version.Key))
		if kube.ExcludedResources[ref.Path] != "" || isControlledPod(ref, s.store.NewEntry(ctx, version)) {
			return nil
		}
		return fmt.Errorf("%q was deleted by revision %d, but the cluster has kept it since its restore or recovery; "+
			`--exclude it, and read its state with "revctl get"`, version.Key, revision)
	}
	for position, version := range s.results {
		if version != nil && position.Revision > s.store.backupRevision {
			s.err = cmp.Or(s.err, checkVersion(version.KeyValue))
		}
	}
	readKeys(s.history.Revision, func(_ int, live *mvccpb.KeyValue) error { return checkVersion(live) })
}

type liveVersion struct {
	modRevision int64
	valueHash   uint64
}

// ListChanges is ListVersions without values, and with a MinRevision. If that reaches back into the backup, the later
// changes are derived from the difference between the backup's last state and the live one, because the history in
// between may have expired. They all have the revision after the backup's last.
func (s *Store) ListChanges(
	ctx context.Context,
	selection kube.Selection,
	options client.ListOptions,
) iter.Seq2[*historypb.Version, error] {
	if s.Backup == nil || options.MinRevision > s.backupRevision+1 {
		return s.ListVersions(ctx, selection, options)
	}
	return func(yield func(*historypb.Version, error) bool) {
		differences, err := s.listDifferences(ctx, selection)
		if err != nil {
			yield(nil, err)
		} else if !slices.ContainsFunc(differences, func(version *historypb.Version) bool { return !yield(version, nil) }) {
			s.Backup.ListVersions(ctx, selection, options)(yield)
		}
	}
}

func (s *Store) listDifferences(
	ctx context.Context,
	selection kube.Selection,
) (differences []*historypb.Version, err error) {
	type keyRevisions struct{ createRevision, modRevision int64 }
	saved, live := map[string]keyRevisions{}, map[string]keyRevisions{}
	group, ctx := errgroup.WithContext(ctx)
	for store, revisions := range map[*Store]map[string]keyRevisions{s.Backup: saved, s: live} {
		group.Go(func() error {
			return store.scanKeys(ctx, selection.Keys, VersionPageSize, func(keyValue *mvccpb.KeyValue) {
				if selection.ContainsKey(string(keyValue.Key)) {
					revisions[string(keyValue.Key)] = keyRevisions{keyValue.CreateRevision, keyValue.ModRevision}
				}
			}, clientv3.WithKeysOnly())
		})
	}
	err = group.Wait()
	addDifference := func(key string, operation historypb.Operation) {
		differences = append(differences,
			&historypb.Version{Key: []byte(key), Revision: s.backupRevision + 1, Operation: operation})
	}
	for key, revisions := range live {
		if saved[key] != revisions {
			addDifference(key, historypb.Operation_OPERATION_UPDATE)
		}
	}
	for key, revisions := range saved {
		if live[key].createRevision != revisions.createRevision {
			addDifference(key, historypb.Operation_OPERATION_DELETE)
		}
	}
	return differences, err
}
