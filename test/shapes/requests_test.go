package shapes

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/historypb"
)

var acceptLargeResponse = grpc.MaxCallRecvMsgSize(64 << 20)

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

// readConcurrently sends requestCount ranges of keyCount keys at once. Each must be complete, or refused for its size.
// It returns the number of complete ones.
func (f *fixture) readConcurrently(requestCount, keyCount int) func() (int, error) {
	return func() (int, error) {
		var completeCount atomic.Int64
		f.runConcurrently(requestCount, requestCount, func(int) error {
			response, err := f.Get(f.ctx, prefix, clientv3.WithRange(formatKey(keyCount)))
			if status.Code(err) == codes.ResourceExhausted {
				return nil
			}
			if err == nil && len(response.Kvs) == keyCount {
				completeCount.Add(1)
			}
			return err
		})
		return int(completeCount.Load()), nil
	}
}

// readAndWrite reads the first keyCount keys in a transaction that also writes.
func (f *fixture) readAndWrite(keyCount int) func() (int, error) {
	return func() (int, error) {
		response, err := f.Txn(f.ctx).Then(clientv3.OpPut("/other", ""), clientv3.OpGet(prefix, clientv3.WithRange(formatKey(keyCount)))).Commit()
		require.NoError(f.b, err)
		return len(response.Responses[1].GetResponseRange().Kvs), nil
	}
}

// compareAndWrite compares the modification revision of every key, and returns 1 if the transaction succeeded.
func (f *fixture) compareAndWrite() (int, error) {
	response, err := f.Txn(f.ctx).If(clientv3.Compare(clientv3.ModRevision(prefix).WithPrefix(), ">", 0)).Then(clientv3.OpPut("/other", "")).Commit()
	require.NoError(f.b, err)
	return len(response.Responses), nil
}

// watchEvents watches the keys from revision on, until it has received eventCount events.
func (f *fixture) watchEvents(revision int64, eventCount int, options ...clientv3.OpOption) func() (int, error) {
	return func() (count int, err error) {
		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		for response := range f.Watch(ctx, prefix, append(options, clientv3.WithPrefix(), clientv3.WithRev(revision))...) {
			if count += len(response.Events); count >= eventCount || response.Err() != nil {
				return count, response.Err()
			}
		}
		return count, ctx.Err()
	}
}

// waitUntilExpired returns 1 once the window has passed revision and the storage takes less than maxBytes.
func (f *fixture) waitUntilExpired(revision, maxBytes int64) func() (int, error) {
	return func() (int, error) {
		require.Eventually(f.b, func() bool {
			retention, retentionErr := f.history.GetRetention(f.ctx, &historypb.GetRetentionRequest{})
			member, statusErr := f.member.GetStatus(f.ctx)
			return retentionErr == nil && statusErr == nil && retention.OldestRevision >= revision && member.DbSizeInUse < maxBytes
		}, 5*time.Minute, 100*time.Millisecond)
		return 1, nil
	}
}
