package etcdimport

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/auth/accesspb"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

const (
	// A record's key in etcd's "key" bucket is its big-endian revision, an underscore and a sequence number within the
	// revision. That of a deletion has one more byte.
	putRecordKeyBytes = 8 + 1 + 8
	// publishBytes bounds the appended data that the engine has to hold in memory.
	publishBytes = 4 << 20
)

// Options configures Import.
type Options struct {
	// AllowMissingChecksum accepts a database that was copied from etcd's data directory.
	AllowMissingChecksum bool
	// ReportProgress, if not nil, is called repeatedly while keys are written.
	ReportProgress func(importedCount, keyCount int)
}

// Result describes an imported snapshot.
type Result struct {
	Revision kv.Revision
	KeyCount int
	// LeaseTTLs holds the granted TTL of each lease, in seconds.
	LeaseTTLs map[kv.LeaseID]int64
	// DetachedKeyCount is the number of keys whose lease is not in the file. etcd never expires such a key, and it is
	// imported without a lease.
	DetachedKeyCount int
	// VoterCount is the number of etcd's voting members.
	VoterCount int
	// Access is nil if etcd has neither users nor roles.
	Access *accesspb.State
	// Checksum is the SHA-256 of the database.
	Checksum []byte
}

// Import appends the keys of the snapshot at path to the empty engine and publishes them. Commit times are unknown and
// left at zero.
func Import(ctx context.Context, path string, engine storage.Writer, options Options) (Result, error) {
	i := importer{Options: options, engine: engine}
	err := i.readFile(ctx, path, func(records [][]byte) error { return i.importRecords(ctx, records) })
	if err != nil {
		return Result{}, fmt.Errorf("import %s: %w", path, err)
	}
	return i.result, nil
}

// ReadSnapshot calls use with a revision of the snapshot at path, and with the encoded mvccpb.KeyValue of every key that
// is live at it, in revision order. That is the revision before the last, or the last if the other is compacted or below
// minRevision. The records are valid only during that call. hasCompactedEvents reports that etcd is compacted at revision, and
// that records holds every event of that revision.
func ReadSnapshot(ctx context.Context, path string, minRevision int64, use func(revision int64, records [][]byte, hasCompactedEvents bool) error) error {
	i := importer{minRevision: kv.Revision(minRevision)}
	return i.readFile(ctx, path, func(records [][]byte) error { return use(int64(i.result.Revision), records, i.hasCompactedEvents) })
}

type importer struct {
	Options
	engine storage.Writer
	result Result
	// minRevision is the argument of ReadSnapshot, or zero to read the last revision.
	minRevision kv.Revision
	// hasCompactedEvents is described at ReadSnapshot.
	hasCompactedEvents bool
}

func (i *importer) readFile(ctx context.Context, path string, use func(records [][]byte) error) (err error) {
	i.result.Checksum, err = verifyFile(path, i.AllowMissingChecksum)
	if err != nil {
		return err
	}
	return readDatabase(path, func(transaction *bbolt.Tx) error { return i.readBuckets(ctx, transaction, use) })
}

func (i *importer) readBuckets(ctx context.Context, transaction *bbolt.Tx, use func(records [][]byte) error) (err error) {
	keys, meta := transaction.Bucket([]byte("key")), transaction.Bucket([]byte("meta"))
	if keys == nil || meta == nil {
		return ErrNotSnapshot
	}
	access, err := readAccess(transaction)
	if err != nil {
		return err
	}
	if access.IsEnabled || len(access.Users)+len(access.Roles) > 0 {
		i.result.Access = access
	}
	// Compaction can remove the record of the newest revision, if that was a deletion.
	lastRecordKey, _ := keys.Cursor().Last()
	oldestRevision := max(kv.InitialRevision, decodeRevision(meta.Get([]byte("scheduledCompactRev"))), decodeRevision(meta.Get([]byte("finishedCompactRev"))))
	i.result.Revision = max(oldestRevision, decodeRevision(lastRecordKey))
	if i.minRevision != 0 && i.result.Revision > max(oldestRevision, i.minRevision) {
		i.result.Revision--
	}
	i.hasCompactedEvents = i.result.Revision == oldestRevision && hasOnlyPuts(keys, oldestRevision)
	if i.result.LeaseTTLs, err = readLeases(transaction); err != nil {
		return err
	}
	if i.result.VoterCount, err = countVoters(transaction); err != nil {
		return err
	}
	records, err := listLiveRecords(ctx, keys, i.result.Revision)
	if err != nil {
		return err
	}
	i.result.KeyCount = len(records)
	return use(records)
}

func (i *importer) importRecords(ctx context.Context, records [][]byte) error {
	if err := i.appendRecords(ctx, records); err != nil {
		return err
	}
	if err := i.advanceRevision(i.result.Revision); err != nil {
		return err
	}
	i.engine.SetBaseRevision(i.result.Revision, false)
	return i.engine.Publish()
}

func decodeRevision(recordKey []byte) kv.Revision {
	if len(recordKey) < putRecordKeyBytes {
		return 0
	}
	return kv.Revision(binary.BigEndian.Uint64(recordKey))
}

// hasOnlyPuts reports whether revision has at least one record, and none that is a deletion or empty.
func hasOnlyPuts(keys *bbolt.Bucket, revision kv.Revision) (hasPut bool) {
	cursor := keys.Cursor()
	recordKey, record := cursor.Seek(binary.BigEndian.AppendUint64(nil, uint64(revision)))
	for ; decodeRevision(recordKey) == revision; recordKey, record = cursor.Next() {
		if len(recordKey) > putRecordKeyBytes || len(record) == 0 {
			return false
		}
		hasPut = true
	}
	return hasPut
}

func readLeases(transaction *bbolt.Tx) (map[kv.LeaseID]int64, error) {
	ttls := map[kv.LeaseID]int64{}
	leases := transaction.Bucket([]byte("lease"))
	if leases == nil {
		return ttls, nil
	}
	return ttls, leases.ForEach(func(key, value []byte) error {
		// The stored message belongs to etcd's server. Its id and TTL are fields 1 and 2, as in this public one.
		var lease pb.LeaseCheckpoint
		if err := proto.Unmarshal(value, &lease); err != nil {
			return fmt.Errorf("%w: lease %x: %w", ErrDamaged, key, err)
		}
		ttls[kv.LeaseID(lease.ID)] = lease.Remaining_TTL
		return nil
	})
}

// listLiveRecords returns the encoded version of every key that is live at revision, in revision order. The slices point into
// the mapped file.
func listLiveRecords(ctx context.Context, keys *bbolt.Bucket, revision kv.Revision) ([][]byte, error) {
	var records [][]byte
	seenKeys := map[string]struct{}{}
	cursor := keys.Cursor()
	for recordKey, record := cursor.Last(); recordKey != nil && ctx.Err() == nil; recordKey, record = cursor.Prev() {
		// "etcdutl snapshot restore --bump-revision" sets the revision with an empty record.
		if len(record) == 0 || decodeRevision(recordKey) > revision {
			continue
		}
		var version mvccpb.KeyValue
		if err := proto.Unmarshal(record, &version); err != nil {
			return nil, fmt.Errorf("%w: record %x: %w", ErrDamaged, recordKey, err)
		}
		if _, isSuperseded := seenKeys[string(version.Key)]; isSuperseded {
			continue
		}
		seenKeys[string(version.Key)] = struct{}{}
		if len(recordKey) > putRecordKeyBytes {
			continue
		}
		if len(version.Key) == 0 || version.Version <= 0 || version.ModRevision <= int64(kv.InitialRevision) ||
			kv.Revision(version.ModRevision) != decodeRevision(recordKey) {
			return nil, fmt.Errorf("%w: record %x has key %q, version %d and mod revision %d",
				ErrDamaged, recordKey, version.Key, version.Version, version.ModRevision)
		}
		records = append(records, record)
	}
	slices.Reverse(records)
	return records, ctx.Err()
}

func (i *importer) advanceRevision(revision kv.Revision) error {
	if revision == i.engine.GetRevision() {
		return nil
	}
	return i.engine.BeginRevision(kv.RevisionHeader{Revision: revision})
}

func (i *importer) appendRecords(ctx context.Context, records [][]byte) error {
	unpublishedBytes := 0
	for index, record := range records {
		var version mvccpb.KeyValue
		if err := proto.Unmarshal(record, &version); err != nil {
			return err
		}
		if unpublishedBytes >= publishBytes && kv.Revision(version.ModRevision) != i.engine.GetRevision() {
			if err := ctx.Err(); err != nil {
				return err
			}
			if err := i.engine.Publish(); err != nil {
				return err
			}
			if unpublishedBytes = 0; i.ReportProgress != nil {
				i.ReportProgress(index, len(records))
			}
		}
		if err := i.appendVersion(&version); err != nil {
			return err
		}
		unpublishedBytes += len(record)
	}
	return nil
}

func (i *importer) appendVersion(version *mvccpb.KeyValue) error {
	event := kv.Event{Current: kv.KeyValue{
		Key:            version.Key,
		Value:          version.Value,
		CreateRevision: kv.Revision(version.CreateRevision),
		ModRevision:    kv.Revision(version.ModRevision),
		Version:        version.Version,
		Lease:          kv.LeaseID(version.Lease),
	}}
	if _, isKnown := i.result.LeaseTTLs[event.Current.Lease]; !isKnown && event.Current.Lease != 0 {
		event.Current.Lease = 0
		i.result.DetachedKeyCount++
	}
	if err := i.advanceRevision(event.Current.ModRevision); err != nil {
		return err
	}
	return i.engine.Append(&event)
}
