package load

import (
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/voskar-cloud/revstore/internal/bench/dataset"
	"github.com/voskar-cloud/revstore/internal/bench/result"
)

// object is the latest acknowledged version of a key. Whoever set isBusy owns the other fields.
// It has no pointers, so that the garbage collector does not scan millions of them.
type object struct {
	isBusy atomic.Bool
	objectVersion
}

// objectVersion is zero for an absent key.
type objectVersion struct {
	createRevision, modRevision, version int64
	hash                                 uint64 // Covers every field of the pair.
}

func (o *object) tryAcquire() bool { return o.isBusy.CompareAndSwap(false, true) }
func (o *object) release()         { o.isBusy.Store(false) }

// getSuccessor returns the version that a put at revision creates. checksum covers its key, value and version.
func (v objectVersion) getSuccessor(revision int64, checksum uint64, lease int64) objectVersion {
	if v.version == 0 {
		v.createRevision = revision
	}
	return objectVersion{v.createRevision, revision, v.version + 1, hashVersion(checksum, v.createRevision, revision, lease)}
}

func hashVersion(checksum uint64, createRevision, modRevision, lease int64) uint64 {
	return dataset.MixHash(dataset.MixHash(checksum, uint64(createRevision)<<32^uint64(modRevision)), uint64(lease))
}

// verifyTrailer checks the value's checksum and returns the version that the pair represents.
func (kv *keyValue) verifyTrailer() (objectVersion, dataset.Trailer, error) {
	trailer, checksum, isValid := dataset.ParseTrailer(kv.value, kv.key, kv.version)
	if !isValid {
		return objectVersion{}, trailer, result.NewWrongAnswer(
			"key %q at revision %d has a value that was not written as its version %d", kv.key, kv.modRevision, kv.version)
	}
	hash := hashVersion(checksum, kv.createRevision, kv.modRevision, kv.lease)
	return objectVersion{kv.createRevision, kv.modRevision, kv.version, hash}, trailer, nil
}

// parseVersion returns the version in the answer to a read of one key.
func parseVersion(key []byte, pairs []*mvccpb.KeyValue) (objectVersion, error) {
	if len(pairs) == 0 {
		return objectVersion{}, nil
	}
	kv := convertKeyValue(pairs[0])
	if len(pairs) > 1 || string(kv.key) != string(key) {
		return objectVersion{}, result.NewWrongAnswer("a read of key %q returned %d pairs, the first with key %q", key, len(pairs), kv.key)
	}
	version, _, err := kv.verifyTrailer()
	return version, err
}

// getDeleteDigest returns the digest of the delete of the version of key with deletedHash.
func getDeleteDigest(key []byte, deletedHash uint64) result.Digest {
	return result.Digest{EventCount: 1, Content: xxh3.Hash(key), Deleted: deletedHash}
}

// getState returns a live key's term of a result.State. That of a transient key depends on the key
// alone, because a delete event without prev_kv must be able to subtract it.
func getState(key []byte, class dataset.KeyClass, hash uint64) result.State {
	if class == dataset.TransientKey {
		hash = xxh3.Hash(key)
	}
	return result.State{KeyCount: 1, Hash: hash}
}
