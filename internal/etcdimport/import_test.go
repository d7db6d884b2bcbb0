package etcdimport_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/etcdimport"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/memory"
)

func encodeRecordKey(revision, sequence int64) []byte {
	return binary.BigEndian.AppendUint64(append(binary.BigEndian.AppendUint64(nil, uint64(revision)), '_'), uint64(sequence))
}

// buildDatabase returns a database at revision 20, whose newest record was compacted.
func buildDatabase(t *testing.T) []byte {
	path := filepath.Join(t.TempDir(), "db")
	database, err := bbolt.Open(path, 0o600, nil)
	require.NoError(t, err)
	require.NoError(t, database.Update(func(transaction *bbolt.Tx) error {
		putRecord := func(bucketName string, key, value []byte) {
			bucket, err := transaction.CreateBucketIfNotExists([]byte(bucketName))
			require.NoError(t, err)
			require.NoError(t, bucket.Put(key, value))
		}
		for sequence, version := range []*mvccpb.KeyValue{
			{Key: []byte("updated"), Value: []byte("old"), CreateRevision: 2, ModRevision: 4, Version: 3},
			{Key: []byte("deleted"), CreateRevision: 5, ModRevision: 5, Version: 1},
			{Key: []byte("updated"), Value: []byte("new"), CreateRevision: 2, ModRevision: 7, Version: 4},
			{Key: []byte("leased"), CreateRevision: 7, ModRevision: 7, Version: 1, Lease: 9},
			{Key: []byte("detached"), CreateRevision: 8, ModRevision: 8, Version: 1, Lease: 10},
			{Key: []byte("deleted")},
		} {
			recordKey := encodeRecordKey(version.ModRevision, int64(sequence))
			if version.Version == 0 {
				recordKey = append(encodeRecordKey(9, 0), 't')
			}
			record, err := proto.Marshal(version)
			require.NoError(t, err)
			putRecord("key", recordKey, record)
		}
		putRecord("meta", []byte("finishedCompactRev"), encodeRecordKey(20, 0))
		putRecord("lease", []byte{9}, []byte{1 << 3, 9, 2 << 3, 60, 3 << 3, 30})
		putRecord("auth", []byte("authEnabled"), []byte{1})
		return nil
	}))
	require.NoError(t, database.Close())
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

func appendChecksum(database []byte) []byte {
	checksum := sha256.Sum256(database)
	return slices.Concat(database, checksum[:])
}

func importContent(t *testing.T, content []byte, options etcdimport.Options) (storage.View, etcdimport.Result, error) {
	path, engine := filepath.Join(t.TempDir(), "snapshot"), memory.New()
	require.NoError(t, os.WriteFile(path, content, 0o600))
	result, err := etcdimport.Import(t.Context(), path, engine, options)
	return engine.AcquireView(), result, err
}

func TestImportKeepsLiveVersions(t *testing.T) {
	database := buildDatabase(t)
	checksum := sha256.Sum256(database)
	for _, content := range [][]byte{appendChecksum(database), database} {
		options := etcdimport.Options{AllowMissingChecksum: len(content) == len(database)}
		view, result, err := importContent(t, content, options)
		require.NoError(t, err)
		require.True(t, result.Access.IsEnabled)
		result.Access = nil
		require.Equal(t, etcdimport.Result{
			Revision: 20, KeyCount: 3, LeaseTTLs: map[kv.LeaseID]int64{9: 60}, DetachedKeyCount: 1, Checksum: checksum[:],
		}, result)
		var versions []kv.KeyValue
		require.NoError(t, view.ScanKeys(storage.KeyQuery{Revision: 20, WithValues: true}, func(version *kv.KeyValue) bool {
			versions = append(versions, *version)
			return true
		}))
		require.Equal(t, []kv.KeyValue{
			{Key: []byte("detached"), CreateRevision: 8, ModRevision: 8, Version: 1},
			{Key: []byte("leased"), CreateRevision: 7, ModRevision: 7, Version: 1, Lease: 9},
			{Key: []byte("updated"), Value: []byte("new"), CreateRevision: 2, ModRevision: 7, Version: 4},
		}, versions)
	}
}

func TestImportRefusesInvalidFiles(t *testing.T) {
	database, metaBytes := buildDatabase(t), 2*os.Getpagesize()
	for name, test := range map[string]struct {
		content       []byte
		expectedError error
	}{
		"empty":         {nil, etcdimport.ErrNotSnapshot},
		"text":          {bytes.Repeat([]byte("text"), 200), etcdimport.ErrNotSnapshot},
		"truncated":     {database[:len(database)/2], etcdimport.ErrMissingChecksum},
		"changed":       {bytes.Replace(appendChecksum(database), []byte("new"), []byte("NEW"), 1), etcdimport.ErrDamaged},
		"invalid pages": {appendChecksum(slices.Concat(database[:metaBytes], make([]byte, len(database)-metaBytes))), etcdimport.ErrDamaged},
	} {
		_, _, err := importContent(t, test.content, etcdimport.Options{})
		require.ErrorIs(t, err, test.expectedError, name)
	}
}
