package modeladapter

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest/model"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
)

// historyClient serves the reads of scan.Client from a model's history. Its other methods panic.
type historyClient struct {
	scan.Client
	store *historyStore
}

// historyStore serves the Range and read-only Txn calls of the KV service.
type historyStore struct {
	etcdserverpb.KVClient
	history []model.Version
	// keys is sorted, and revisionsByKey ascends.
	keys           []string
	revisionsByKey map[string][]int64
}

func newHistoryClient(history []model.Version) *historyClient {
	store := &historyStore{history: history, revisionsByKey: map[string][]int64{}}
	for _, version := range history {
		store.revisionsByKey[version.Key] = append(store.revisionsByKey[version.Key], version.Revision)
	}
	store.keys = slices.Sorted(maps.Keys(store.revisionsByKey))
	return &historyClient{store: store}
}

func containsKey(keys client.Keys, key string) bool {
	return key == keys.Key || key > keys.Key && (keys.RangeEnd == "\x00" || key < keys.RangeEnd)
}

// findKeyValue returns nil if key is absent at revision.
func (s *historyStore) findKeyValue(key string, revision int64) *mvccpb.KeyValue {
	revisions := s.revisionsByKey[key]
	count, _ := slices.BinarySearch(revisions, revision+1)
	if count == 0 {
		return nil
	}
	version := s.history[revisions[count-1]-model.FirstRevision]
	if version.Value == nil {
		return nil
	}
	return &mvccpb.KeyValue{
		Key: []byte(key), Value: version.Value, CreateRevision: version.CreateRevision, ModRevision: version.Revision,
		Version: int64(count - slices.Index(revisions, version.CreateRevision)),
	}
}

func (s *historyStore) newHeader() *etcdserverpb.ResponseHeader {
	return &etcdserverpb.ResponseHeader{Revision: model.FirstRevision - 1 + int64(len(s.history))}
}

func (s *historyStore) readRange(request *etcdserverpb.RangeRequest) *etcdserverpb.RangeResponse {
	response := &etcdserverpb.RangeResponse{Header: s.newHeader()}
	keys := client.Keys{Key: string(request.Key), RangeEnd: string(request.RangeEnd)}
	index, _ := slices.BinarySearch(s.keys, keys.Key)
	for ; index < len(s.keys) && containsKey(keys, s.keys[index]); index++ {
		keyValue := s.findKeyValue(s.keys[index], cmp.Or(request.Revision, response.Header.Revision))
		if keyValue != nil {
			if request.KeysOnly {
				keyValue.Value = nil
			}
			response.Kvs = append(response.Kvs, keyValue)
		}
	}
	if response.Count = int64(len(response.Kvs)); request.CountOnly {
		response.Kvs = nil
	} else if request.Limit > 0 && response.Count > request.Limit {
		response.Kvs, response.More = response.Kvs[:request.Limit], true
	}
	return response
}

func (s *historyStore) Range(
	_ context.Context, request *etcdserverpb.RangeRequest, _ ...grpc.CallOption,
) (*etcdserverpb.RangeResponse, error) {
	return s.readRange(request), nil
}

func (s *historyStore) Txn(
	_ context.Context, request *etcdserverpb.TxnRequest, _ ...grpc.CallOption,
) (*etcdserverpb.TxnResponse, error) {
	response := &etcdserverpb.TxnResponse{Header: s.newHeader(), Succeeded: true}
	for _, operation := range request.Success {
		response.Responses = append(response.Responses, &etcdserverpb.ResponseOp{
			Response: &etcdserverpb.ResponseOp_ResponseRange{ResponseRange: s.readRange(operation.GetRequestRange())},
		})
	}
	return response, nil
}

func (c *historyClient) Get(
	ctx context.Context, key string, options ...clientv3.OpOption,
) (*clientv3.GetResponse, error) {
	return clientv3.NewKVFromKVClient(c.store, nil).Get(ctx, key, options...)
}

func (c *historyClient) Txn(ctx context.Context) clientv3.Txn {
	return clientv3.NewKVFromKVClient(c.store, nil).Txn(ctx)
}

func (c *historyClient) LimitContext(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithCancel(ctx)
}

func (c *historyClient) GetRetention(context.Context) (*historypb.GetRetentionResponse, error) {
	return &historypb.GetRetentionResponse{OldestRevision: 1}, nil
}

func (c *historyClient) GetCommitTime(_ context.Context, revision int64) (time.Time, error) {
	if revision < model.FirstRevision {
		return time.Time{}, nil
	}
	return c.store.history[revision-model.FirstRevision].Time, nil
}

func (c *historyClient) ListVersions(
	_ context.Context, keys client.Keys, options client.ListOptions,
) iter.Seq2[*historypb.Version, error] {
	return func(yield func(*historypb.Version, error) bool) {
		for _, version := range slices.Backward(c.store.history) {
			isListed := containsKey(keys, version.Key) && strings.Contains(version.Key, options.KeyContains) &&
				version.Revision >= options.MinRevision &&
				version.Revision <= cmp.Or(options.MaxRevision, version.Revision) &&
				(version.Value == nil || !options.DeletionsOnly)
			if isListed && !yield(c.store.convertVersion(version, options), nil) {
				return
			}
		}
	}
}

func (s *historyStore) convertVersion(version model.Version, options client.ListOptions) *historypb.Version {
	converted := &historypb.Version{
		Key: []byte(version.Key), Revision: version.Revision, CommitUnixNanos: version.Time.UnixNano(),
		Operation: historypb.Operation_OPERATION_UPDATE, ValueSize: int64(len(version.Value)),
		RestoredFrom: version.RestoredFrom, CreateRevision: version.CreateRevision,
		Version: s.findKeyValue(version.Key, version.Revision).GetVersion(),
	}
	if version.Value == nil {
		converted.Operation = historypb.Operation_OPERATION_DELETE
	} else if version.Revision == version.CreateRevision {
		converted.Operation = historypb.Operation_OPERATION_CREATE
	}
	if options.WithValues {
		converted.Value = version.Value
	}
	if previous := s.findKeyValue(version.Key, version.Revision-1); options.WithPrevious && previous != nil {
		converted.PreviousValue, converted.PreviousRevision = previous.Value, previous.ModRevision
	}
	return converted
}
