package etcdimport

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"os"
	"slices"

	"go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/auth/accesspb"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// transactionBytes bounds the records that bbolt holds in memory.
const transactionBytes = 8 << 20

// bucketNames lists all buckets of etcd. Its tools expect even the empty ones.
var bucketNames = []string{"key", "meta", "lease", "alarm", "cluster", "members", "members_removed", "auth", "authUsers", "authRoles"}

// Export writes the live keys of reader, leases with the given TTLs in seconds, and access as an etcd snapshot to the
// new file at path. revision, which must exceed that of reader, becomes etcd's current and compacted revision.
func Export(
	ctx context.Context, path string, reader storage.Reader, leaseTTLs map[kv.LeaseID]int64, access *accesspb.State,
	revision kv.Revision,
) error {
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{NoSync: true, NoGrowSync: true})
	if err != nil {
		return err
	}
	err = database.Update(func(transaction *bbolt.Tx) error { return writeMetadata(transaction, leaseTTLs, revision) })
	if err == nil {
		err = database.Update(func(transaction *bbolt.Tx) error { return writeAccess(transaction, access) })
	}
	if err == nil {
		err = writeKeys(ctx, database, reader)
	}
	err = errors.Join(err, database.Close())
	if err != nil {
		return err
	}
	return appendChecksum(path)
}

func encodeRecordKey(revision kv.Revision, sequence int) []byte {
	return binary.BigEndian.AppendUint64(append(binary.BigEndian.AppendUint64(nil, uint64(revision)), '_'), uint64(sequence))
}

func writeMetadata(transaction *bbolt.Tx, leaseTTLs map[kv.LeaseID]int64, revision kv.Revision) (err error) {
	buckets := map[string]*bbolt.Bucket{}
	for _, name := range bucketNames {
		buckets[name], err = transaction.CreateBucket([]byte(name))
		if err != nil {
			return err
		}
	}
	for _, id := range slices.Sorted(maps.Keys(leaseTTLs)) {
		// See readLeases for the choice of the message.
		err = putMessage(buckets["lease"], binary.BigEndian.AppendUint64(nil, uint64(id)), &pb.LeaseCheckpoint{ID: int64(id), Remaining_TTL: leaseTTLs[id]})
		if err != nil {
			return err
		}
	}
	// etcdutl takes the revision from the last record. Its own --bump-revision adds the same empty one.
	lastKey := encodeRecordKey(revision, 0)
	return errors.Join(buckets["key"].Put(lastKey, nil),
		buckets["meta"].Put([]byte("scheduledCompactRev"), lastKey), buckets["meta"].Put([]byte("finishedCompactRev"), lastKey))
}

// writeKeys writes in revision order, in which bbolt only appends pages.
func writeKeys(ctx context.Context, database *bbolt.DB, reader storage.Reader) error {
	type liveKey struct {
		key      string
		revision kv.Revision
	}
	var keys []liveKey
	query := storage.KeyQuery{Keys: kv.ParseRange([]byte{0}, []byte{0}), Revision: reader.GetRevision()}
	err := reader.ScanKeys(query, func(version *kv.KeyValue) bool {
		keys = append(keys, liveKey{string(version.Key), version.ModRevision})
		return ctx.Err() == nil
	})
	slices.SortFunc(keys, func(a, b liveKey) int { return cmp.Compare(a.revision, b.revision) })
	for index := 0; index < len(keys) && err == nil && ctx.Err() == nil; {
		err = database.Update(func(transaction *bbolt.Tx) error {
			bucket := transaction.Bucket([]byte("key"))
			bucket.FillPercent = 1
			for sizeBytes := 0; index < len(keys) && sizeBytes < transactionBytes; index++ {
				version, err := reader.Get([]byte(keys[index].key), query.Revision, true)
				if err != nil {
					return err
				}
				// The sequence number only has to be unique within its revision.
				err = putMessage(bucket, encodeRecordKey(version.ModRevision, index), &mvccpb.KeyValue{
					Key: version.Key, Value: version.Value, Version: version.Version, Lease: int64(version.Lease),
					CreateRevision: int64(version.CreateRevision), ModRevision: int64(version.ModRevision),
				})
				if err != nil {
					return err
				}
				sizeBytes += putRecordKeyBytes + len(version.Key) + len(version.Value)
			}
			return nil
		})
	}
	return cmp.Or(err, ctx.Err())
}

func putMessage(bucket *bbolt.Bucket, key []byte, message proto.Message) error {
	encoded, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	return bucket.Put(key, encoded)
}

func appendChecksum(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	if err == nil {
		_, err = file.Write(hash.Sum(nil))
	}
	return errors.Join(err, file.Sync(), file.Close())
}
