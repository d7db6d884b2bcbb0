package shapes

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	objectBytes     = 2048
	restoreKeyCount = 10_000
)

func BenchmarkManyKeys(b *testing.B) {
	f, keyCount := startFixture(b), *size
	original := f.putKeys(keyCount, objectBytes, 0)
	f.putKeys(restoreKeyCount, objectBytes, 1)
	all := []byte(prefixEnd)

	f.measureRequest("list, 500 a page", keyCount, f.listPages(0))
	f.measureRequest("list, 500 a page, past revision", keyCount, f.listPages(original))
	f.measureRequest("RangeStream", keyCount, f.streamRange)
	f.measureRequest("all keys without values", keyCount, f.countKeys(clientv3.WithKeysOnly()))
	f.measureRequest("last key in descending order", 1, f.countKeys(clientv3.WithLastKey()...))
	f.measureRequest("newest key by modification", 1, f.countKeys(clientv3.WithLastRev()...))
	f.measureRequest("10 keys with a revision filter", 10, f.countKeys(clientv3.WithMinModRev(original+1), clientv3.WithLimit(10)))
	f.measureRequest("100 concurrent ranges of 10,000 keys", 100, f.readConcurrently(100, 10_000))
	f.measureRequest("range of 100,000 keys", 1, f.readConcurrently(1, 100_000))
	f.measureRequest("range of 100,000 keys in a write transaction", 100_000, f.readAndWrite(100_000))
	f.measureRequest("compare of all keys in a write transaction", 1, f.compareAndWrite)
	f.measureRequest("history of one key", 2, f.listVersions(formatKey(0), nil, 0, 1))
	f.measureRequest("history of the range, first page", 1000, f.listVersions(prefix, all, 0, 1))
	f.measureRequest("restore one key", 1, f.restoreKeys(formatKey(0), nil, original))
	f.measureRequest("restore the range, 10,000 keys changed", restoreKeyCount-1, f.restoreKeys(prefix, all, original))

	beforeDeletion := f.getKeys(prefix).Header.Revision
	f.measureRequest("delete all keys in one revision", keyCount, f.deleteKeys)
	f.measureRequest("range of tombstones", 0, f.countKeys(clientv3.WithLimit(500)))
	f.measureRequest("first page before the deletion", 500, f.countKeys(clientv3.WithLimit(500), clientv3.WithRev(beforeDeletion)))
	f.measureRequest("watch that revision", keyCount, f.watchEvents(beforeDeletion+1, keyCount))
	f.measureRequest("history of that revision, 100 pages", 100_000, f.listVersions(prefix, all, 0, 100))
	f.measureRequest("undelete one key", 1, f.restoreKeys(formatKey(keyCount-1), nil, 0))
	f.measureRequest("undelete 10,000 keys", restoreKeyCount, f.restoreKeys(prefix, []byte(formatKey(restoreKeyCount)), 0))
}

func BenchmarkHotKey(b *testing.B) {
	f, key := startFixture(b), formatKey(txnOpCount)
	first := f.putKeys(txnOpCount, objectBytes, 0) + 1
	base := newValue(0, objectBytes)
	f.runConcurrently(*size, 256, func(index int) error {
		_, err := f.Put(f.ctx, key, base+formatKey(index))
		return err
	})
	f.measureRequest("read the first version", txnOpCount+1, f.countKeys(clientv3.WithRev(first)))
	f.measureRequest("history, newest page", 1000, f.listVersions(key, nil, 0, 1))
	f.measureRequest("history, oldest page", 1000, f.listVersions(key, nil, first+999, 1))
	f.measureRequest("history, 100 pages", 100_000, f.listVersions(key, nil, 0, 100))
	f.measureRequest("history of the neighboring keys", txnOpCount, f.listVersions(prefix, []byte(key), 0, 1))
	f.measureRequest("watch all versions, with previous values", *size, f.watchEvents(first, *size, clientv3.WithPrevKV()))
	f.measureRequest("restore the first version", 1, f.restoreKeys(key, nil, first))
	f.measureRequest("undelete in the range, nothing deleted", 0, f.restoreKeys(prefix, []byte(prefixEnd), 0))
}

func BenchmarkLargeLease(b *testing.B) {
	const keyCount = 100_000
	f := startFixture(b)
	lease, err := f.Grant(f.ctx, 3600)
	require.NoError(b, err)
	f.putKeys(keyCount, objectBytes, 0, clientv3.WithLease(lease.ID))
	f.measureRequest("list the keys of a lease", keyCount, func() (int, error) {
		response, err := f.TimeToLive(f.ctx, lease.ID, clientv3.WithAttachedKeys())
		require.NoError(b, err)
		return len(response.Keys), nil
	})
	f.measureRequest("revoke a lease with 100,000 keys", 0, func() (int, error) {
		_, err := f.Revoke(f.ctx, lease.ID)
		return len(f.getKeys(prefix, clientv3.WithPrefix()).Kvs), err
	})
}

func BenchmarkLargeValues(b *testing.B) {
	const keyCount, valueBytes = 1400, 1535 << 10
	f := startFixture(b)
	original := f.putKeys(keyCount, valueBytes, 0)
	f.measureRequest("RangeStream of 1,400 values of 1.5 MiB", keyCount, f.streamRange)
	f.measureRequest("8 concurrent ranges of all of them, refused", 0, f.readConcurrently(8, keyCount))
	f.measureRequest("delete them", keyCount, f.deleteKeys)
	f.measureRequest("history of the range, without values", 2*keyCount, f.listVersions(prefix, []byte(prefixEnd), 0, 3))
	f.measureRequest("restore 80 of them", 80, f.restoreKeys(prefix, []byte(formatKey(80)), original))
}

func BenchmarkIncompressibleValues(b *testing.B) {
	f, keyCount := startFixture(b), *size/4
	first := f.getKeys(prefix).Header.Revision + 1
	f.commitInGroups(keyCount, txnOpCount, func(index int) clientv3.Op {
		return clientv3.OpPut(formatKey(index), newRandomValue(index, objectBytes, objectBytes))
	})
	f.measureRequest("list a quarter of the size, 500 a page", keyCount, f.listPages(0))
	f.measureRequest("watch their creation", keyCount, f.watchEvents(first, keyCount))
}

// BenchmarkKeysNeverReused creates and deletes new keys in rounds. Memory and time must not grow between rounds.
func BenchmarkKeysNeverReused(b *testing.B) {
	const roundCount, valueBytes = 4, 256
	f, keyCount := startFixture(b, "--history-retention=2s"), *size/2
	for round := range roundCount {
		var revision int64
		f.measureRequest("create and delete half the size in new keys", 0, func() (int, error) {
			f.commitInGroups(keyCount, txnOpCount, func(index int) clientv3.Op {
				return clientv3.OpPut(formatKey(round*keyCount+index), newValue(index, valueBytes))
			})
			revision = f.commitInGroups(keyCount, txnOpCount, func(index int) clientv3.Op {
				return clientv3.OpDelete(formatKey(round*keyCount + index))
			})
			return f.countKeys()()
		})
		f.measureRequest("expire them", 1, f.waitUntilExpired(revision, int64(keyCount)*valueBytes/8))
	}
}

func BenchmarkIdleStore(b *testing.B) {
	const retention = 20 * time.Second
	f, keyCount := startFixture(b, "--history-retention="+retention.String()), *size/4
	f.putKeys(keyCount, objectBytes, 0)
	revision := f.putKeys(keyCount, objectBytes, 1)
	// The probe's writes would end the idle period.
	_, err := f.waitUntilExpired(revision, int64(keyCount)*objectBytes*2/5)()
	require.NoError(b, err)
	f.measureRequest("first write and read after the window has passed", 1, f.readAndWrite(1))
	f.measureRequest("list a quarter of the size, 500 a page", keyCount, f.listPages(revision))
	f.measureRequest("history of one key", 1, f.listVersions(formatKey(0), nil, 0, 1))
}

// BenchmarkTwentyTimesTheKeys has ten times the keys of a large cluster, with small values to limit its disk use.
func BenchmarkTwentyTimesTheKeys(b *testing.B) {
	const valueBytes = 64
	f, keyCount := startFixture(b), 20**size
	var original int64
	f.measureRequest("create the keys", keyCount, func() (int, error) {
		original = f.putKeys(keyCount, valueBytes, 0)
		return int(f.getKeys(prefix, clientv3.WithPrefix(), clientv3.WithCountOnly()).Count), nil
	})
	f.putKeys(restoreKeyCount, valueBytes, 1)
	f.measureRequest("first page, past revision", 500, f.countKeys(clientv3.WithLimit(500), clientv3.WithRev(original)))
	f.measureRequest("RangeStream", keyCount, f.streamRange)
	f.measureRequest("history of one key", 2, f.listVersions(formatKey(0), nil, 0, 1))
	f.measureRequest("restore one key", 1, f.restoreKeys(formatKey(0), nil, original))
}
