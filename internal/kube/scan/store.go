package scan

import (
	"context"
	"iter"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	storagevalue "k8s.io/apiserver/pkg/storage/value"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
)

const (
	// readsPerRequest is below the default --max-txn-ops of 128.
	readsPerRequest    = 64
	concurrentRequests = 8
	// VersionPageSize is the server's maximum.
	VersionPageSize = 10_000
	listPageSize    = 2000
	// searchPageSize suits a search of one key's history, which usually ends within a few versions.
	searchPageSize = 16
)

// Client is the part of *client.Client that a Store uses.
type Client interface {
	clientv3.KV
	LimitContext(ctx context.Context) (context.Context, context.CancelFunc)
	ListVersions(ctx context.Context, keys client.Keys, options client.ListOptions) iter.Seq2[*historypb.Version, error]
	GetCommitTime(ctx context.Context, revision int64) (time.Time, error)
	GetRetention(ctx context.Context) (*historypb.GetRetentionResponse, error)
	ApplyRestore(ctx context.Context, sourceRevision int64,
		writes []*historypb.RestoreWrite) (*historypb.RestoreResponse, error)
	CheckRestore(ctx context.Context, sourceRevision int64,
		writes []*historypb.RestoreWrite) (*historypb.RestoreResponse, error)
	Undelete(ctx context.Context, keys client.Keys, minRevision int64,
		options client.RestoreOptions) (*historypb.RestoreResponse, error)
}

// Store reads the objects of the API servers that use one cluster.
type Store struct {
	Client Client
	// Prefix is the API server's --etcd-prefix, with a trailing slash.
	Prefix string
	// transformers is nil without an EncryptionConfiguration.
	Transformers storagevalue.ResourceTransformers
	// backup, if not nil, holds the revisions up to backupRevision.
	Backup         *Store
	backupRevision int64
	// HasArchive reports that Client also serves revisions before the cluster's window.
	HasArchive bool
	// EarlierClients serve the periods of an archive that no list of Client reaches, newest first. Names resolve in them too.
	EarlierClients []Client
	// isOpaque makes every key and value a plain one.
	isOpaque bool
	// omitsContent marks a result of NewMetadataStore.
	omitsContent bool
	// RecordEntryBytes, if set, receives an estimate of the memory of each result of NewEntry. It can be called concurrently.
	RecordEntryBytes func(sizeBytes int)
}

// NewStore returns a Store for API servers whose --etcd-prefix is prefix.
func NewStore(connection Client, prefix string) *Store {
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		prefix += "/"
	}
	return &Store{Client: connection, Prefix: "/" + prefix}
}

// ReadsBeforeWindow reports whether the Store can have versions that the cluster's own restore lacks.
func (s *Store) ReadsBeforeWindow() bool { return s.Backup != nil || s.HasArchive }

// IdentifyKey returns the Ref of key. object is its decoded value, or nil if that is unavailable.
func (s *Store) IdentifyKey(key string, object *kube.Object) kube.Ref {
	if s.isOpaque {
		return kube.Ref{}
	}
	ref := kube.ParseKey(s.Prefix, key)
	if object != nil && (ref.Path == "" || ref.Namespace != object.Metadata.GetNamespace()) {
		return object.InferRef(s.Prefix, key)
	}
	return ref
}

// HasHistory reports whether a selected key exists, or has existed in the window or the backup.
func (s *Store) HasHistory(ctx context.Context, selection kube.Selection) (bool, error) {
	for _, err := range s.ListVersions(ctx, selection, client.ListOptions{PageSize: 1}) {
		return err == nil, err
	}
	if s.Backup != nil {
		return s.Backup.HasHistory(ctx, selection)
	}
	if len(s.EarlierClients) > 0 {
		return s.newEarlierStore().HasHistory(ctx, selection)
	}
	return false, nil
}

// newEarlierStore returns the Store of the first of EarlierClients.
func (s *Store) newEarlierStore() *Store {
	return &Store{Client: s.EarlierClients[0], EarlierClients: s.EarlierClients[1:], Prefix: s.Prefix, Transformers: s.Transformers}
}

// ReadKeys executes Get operations of single keys in one request. An absent key yields nil.
func (s *Store) ReadKeys(ctx context.Context, reads ...clientv3.Op) ([]*mvccpb.KeyValue, error) {
	ctx, cancel := s.Client.LimitContext(ctx)
	defer cancel()
	response, err := s.Client.Txn(ctx).Then(reads...).Commit()
	if err != nil {
		return nil, err
	}
	keyValues := make([]*mvccpb.KeyValue, len(reads))
	for index, result := range response.Responses {
		if found := result.GetResponseRange().GetKvs(); len(found) > 0 {
			keyValues[index] = found[0]
		}
	}
	return keyValues, nil
}

// ScanPrefix visits the live keys under prefix.
func (s *Store) ScanPrefix(ctx context.Context, prefix string, visit func(*mvccpb.KeyValue)) error {
	return s.scanKeys(ctx, client.SelectPrefix(prefix), listPageSize, visit)
}

// scanKeys visits the live keys, in pages of at most pageSize.
func (s *Store) scanKeys(
	ctx context.Context,
	keys client.Keys,
	pageSize int,
	visit func(*mvccpb.KeyValue),
	options ...clientv3.OpOption,
) error {
	options = append(options, clientv3.WithRange(keys.RangeEnd), clientv3.WithLimit(int64(s.limitValueCount(pageSize))))
	for startKey := keys.Key; ; {
		requestContext, cancel := s.Client.LimitContext(ctx)
		page, err := s.Client.Get(requestContext, startKey, options...)
		cancel()
		if err != nil {
			return err
		}
		for _, keyValue := range page.Kvs {
			visit(keyValue)
			startKey = string(keyValue.Key) + "\x00"
		}
		if !page.More {
			return nil
		}
	}
}

// NewOpaqueStore returns a Store for the same cluster in which every key and value is a plain one.
func (s *Store) NewOpaqueStore() *Store {
	return &Store{Client: s.Client, Prefix: s.Prefix, isOpaque: true}
}

// NewEntry decodes keyValue, and returns nil for nil.
func (s *Store) NewEntry(ctx context.Context, keyValue *mvccpb.KeyValue) *kube.Entry {
	if keyValue == nil {
		return nil
	}
	object, err := s.DecodeValue(ctx, string(keyValue.Key), keyValue.Value)
	newEntry := kube.NewEntry
	if s.omitsContent && !slices.Contains(linkingResources, s.IdentifyKey(string(keyValue.Key), object).Path) {
		newEntry = newMetadataEntry
	}
	entry := newEntry(keyValue, object, err)
	if s.RecordEntryBytes != nil {
		s.RecordEntryBytes(estimateEntryBytes(entry))
	}
	return entry
}

func (s *Store) newVersionEntry(ctx context.Context, version *historypb.Version) *kube.Entry {
	return s.NewEntry(ctx, &mvccpb.KeyValue{
		Key:            version.GetKey(),
		Value:          version.GetValue(),
		CreateRevision: version.GetCreateRevision(),
		ModRevision:    version.GetRevision(),
	})
}

func isDeletion(version *historypb.Version) bool {
	return version.GetOperation() == historypb.Operation_OPERATION_DELETE
}
