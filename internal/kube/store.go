package kube

import (
	"context"
	"errors"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	storagevalue "k8s.io/apiserver/pkg/storage/value"

	"github.com/voskar-cloud/revstore/client"
)

// DefaultPrefix is the default of kube-apiserver's --etcd-prefix.
const DefaultPrefix = "/registry"

const (
	// readsPerRequest is below the default --max-txn-ops of 128.
	readsPerRequest    = 64
	concurrentRequests = 8
	// versionPageSize is the server's maximum.
	versionPageSize = 10_000
	listPageSize    = 2000
	// searchPageSize suits a search of one key's history, which usually ends within a few versions.
	searchPageSize = 16
)

// Store reads and restores the objects of the API servers that use one cluster.
type Store struct {
	client *client.Client
	// Prefix is the API server's --etcd-prefix, with a trailing slash.
	Prefix string
	// transformers is nil without an EncryptionConfiguration.
	transformers storagevalue.ResourceTransformers
	// backup, if not nil, holds the revisions up to backupRevision.
	backup         *Store
	backupRevision int64
	// isOpaque makes every key and value a plain one.
	isOpaque bool
}

// NewStore returns a Store for API servers whose --etcd-prefix is prefix.
func NewStore(connection *client.Client, prefix string) *Store {
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		prefix += "/"
	}
	return &Store{client: connection, Prefix: "/" + prefix}
}

// IdentifyKey returns the Ref of key. object is its decoded value, or nil if that is unavailable.
func (s *Store) IdentifyKey(key string, object *Object) Ref {
	if s.isOpaque {
		return Ref{}
	}
	ref := parseKey(s.Prefix, key)
	if object != nil && (ref.Path == "" || ref.Namespace != object.metadata.GetNamespace()) {
		return object.inferRef(s.Prefix, key)
	}
	return ref
}

// HasHistory reports whether a selected key exists, or has existed in the window or the backup.
func (s *Store) HasHistory(ctx context.Context, selection Selection) (bool, error) {
	for _, err := range s.ListVersions(ctx, selection, client.ListOptions{PageSize: 1}) {
		return err == nil, err
	}
	if s.backup != nil {
		return s.backup.HasHistory(ctx, selection)
	}
	return false, nil
}

// readKeys executes Get operations of single keys in one request. An absent key yields nil.
func (s *Store) readKeys(ctx context.Context, reads ...clientv3.Op) ([]*mvccpb.KeyValue, error) {
	ctx, cancel := s.client.LimitContext(ctx)
	defer cancel()
	response, err := s.client.Txn(ctx).Then(reads...).Commit()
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

// stepVisitor receives the version of a step's key, which is nil if the key was absent, or the error of reading it.
type stepVisitor func(ctx context.Context, step *Step, keyValue *mvccpb.KeyValue, readErr error) error

// readSteps reads each step's key as of getRevision, where zero means now, and calls visit concurrently. A backup must
// hold all of those revisions or none.
func (s *Store) readSteps(ctx context.Context, steps []*Step, getRevision func(*Step) int64, visit stepVisitor) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentRequests)
	for chunk := range slices.Chunk(steps, readsPerRequest) {
		group.Go(func() error { return s.readChunk(ctx, chunk, getRevision, visit) })
	}
	return group.Wait()
}

func (s *Store) readChunk(ctx context.Context, chunk []*Step, getRevision func(*Step) int64, visit stepVisitor) error {
	reads := make([]clientv3.Op, len(chunk))
	for index, step := range chunk {
		reads[index] = clientv3.OpGet(step.Key, clientv3.WithRev(getRevision(step)))
	}
	keyValues, chunkErr := s.selectStore(getRevision(chunk[0])).readKeys(ctx, reads...)
	for index, step := range chunk {
		var err error
		switch {
		case chunkErr == nil:
			err = visit(ctx, step, keyValues[index], nil)
		case errors.Is(chunkErr, rpctypes.ErrCompacted) && len(chunk) > 1:
			// One revision outside the window fails the whole request.
			err = s.readChunk(ctx, chunk[index:index+1], getRevision, visit)
		default:
			err = visit(ctx, step, nil, chunkErr)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readLiveVersions brings each step's live version, and the merge that depends on it, up to date.
func (s *Store) readLiveVersions(ctx context.Context, steps []*Step) error {
	return s.readSteps(ctx, steps, func(*Step) int64 { return 0 }, func(ctx context.Context, step *Step, live *mvccpb.KeyValue, err error) error {
		if err == nil && live.GetModRevision() != step.live.getModRevision() {
			step.setLive(s.newEntry(ctx, live))
		}
		return err
	})
}

// scanPrefix visits the live keys under prefix.
func (s *Store) scanPrefix(ctx context.Context, prefix string, visit func(*mvccpb.KeyValue)) error {
	return s.scanKeys(ctx, client.SelectPrefix(prefix), visit, clientv3.WithLimit(listPageSize))
}

// scanKeys visits the live keys, in pages of the limit in options.
func (s *Store) scanKeys(ctx context.Context, keys client.Keys, visit func(*mvccpb.KeyValue), options ...clientv3.OpOption) error {
	options = append(options, clientv3.WithRange(keys.RangeEnd))
	for startKey := keys.Key; ; {
		requestContext, cancel := s.client.LimitContext(ctx)
		page, err := s.client.Get(requestContext, startKey, options...)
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
