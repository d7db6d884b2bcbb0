package shapes

import (
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/voskar-cloud/revstore/api/historypb"
)

const (
	objectBytes     = 2048
	restoreKeyCount = 10_000
)

var acceptLargeResponse = grpc.MaxCallRecvMsgSize(64 << 20)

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
	f.measureRequest("history of one key", 2, f.listVersions(formatKey(0), nil, 0, 1))
	f.measureRequest("history of the range, first page", 1000, f.listVersions(prefix, all, 0, 1))
	f.measureRequest("restore one key", 1, f.restoreKeys(formatKey(0), nil, original))
	f.measureRequest("restore the range, 10,000 keys changed", restoreKeyCount-1, f.restoreKeys(prefix, all, original))

	f.measureRequest("delete all keys in one revision", keyCount, f.deleteKeys)
	f.measureRequest("range of tombstones", 0, f.countKeys(clientv3.WithLimit(500)))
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
	const keyCount, valueBytes = 1000, 1535 << 10
	f := startFixture(b)
	original := f.putKeys(keyCount, valueBytes, 0)
	f.measureRequest("RangeStream of 1,000 values of 1.5 MiB", keyCount, f.streamRange)
	f.measureRequest("delete them", keyCount, f.deleteKeys)
	f.measureRequest("history of the range, without values", 2*keyCount, f.listVersions(prefix, []byte(prefixEnd), 0, 2))
	f.measureRequest("restore 80 of them", 80, f.restoreKeys(prefix, []byte(formatKey(80)), original))
}

func (f *fixture) countKeys(options ...clientv3.OpOption) func() (int, error) {
	return func() (int, error) {
		return len(f.getKeys(prefix, append(options, clientv3.WithRange(prefixEnd))...).Kvs), nil
	}
}

func (f *fixture) listPages(revision int64) func() (int, error) {
	return func() (count int, err error) {
		for start := prefix; ; {
			page := f.getKeys(start, clientv3.WithRange(prefixEnd), clientv3.WithRev(revision), clientv3.WithLimit(500))
			if count += len(page.Kvs); !page.More {
				return count, nil
			}
			start = string(page.Kvs[len(page.Kvs)-1].Key) + "\x00"
		}
	}
}

func (f *fixture) streamRange() (count int, err error) {
	request := &pb.RangeRequest{Key: []byte(prefix), RangeEnd: []byte(prefixEnd)}
	stream, err := pb.NewKVClient(f.ActiveConnection()).RangeStream(f.ctx, request, acceptLargeResponse)
	for err == nil {
		var chunk *pb.RangeStreamResponse
		chunk, err = stream.Recv()
		count += len(chunk.GetRangeResponse().GetKvs())
	}
	if errors.Is(err, io.EOF) {
		return count, nil
	}
	return count, err
}

func (f *fixture) deleteKeys() (int, error) {
	response, err := f.Delete(f.ctx, prefix, clientv3.WithPrefix())
	require.NoError(f.b, err)
	return int(response.Deleted), nil
}

func (f *fixture) listVersions(key string, rangeEnd []byte, maxRevision int64, pageCount int) func() (int, error) {
	return func() (count int, err error) {
		request := &historypb.ListVersionsRequest{Key: []byte(key), RangeEnd: rangeEnd, MaxRevision: maxRevision}
		for page := 0; page < pageCount && err == nil; page++ {
			var response *historypb.ListVersionsResponse
			response, err = f.history.ListVersions(f.ctx, request, acceptLargeResponse)
			count, request.PageToken = count+len(response.GetVersions()), response.GetNextPageToken()
		}
		return count, err
	}
}

// restoreKeys restores the keys to revision, or undeletes them if it is zero.
func (f *fixture) restoreKeys(key string, rangeEnd []byte, revision int64) func() (int, error) {
	request := &historypb.RestoreRequest{Key: []byte(key), RangeEnd: rangeEnd, Source: &historypb.RestoreRequest_Revision{Revision: revision}}
	if revision == 0 {
		request.Source = &historypb.RestoreRequest_Undelete{Undelete: &historypb.Undelete{}}
	}
	return func() (int, error) {
		response, err := f.history.Restore(f.ctx, request, acceptLargeResponse)
		return len(response.GetChanges()), err
	}
}
