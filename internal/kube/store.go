package kube

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/api/historypb"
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
	ref := parseKey(s.Prefix, key)
	if object != nil && (ref.Path == "" || ref.Namespace != object.metadata.GetNamespace()) {
		return object.inferRef(s.Prefix, key)
	}
	return ref
}

// Selection is a set of keys.
type Selection struct {
	Keys client.Keys
	// Namespace, if not empty, narrows Keys, which is then the API server's prefix, to that Namespace and its content.
	Namespace string
}

// SelectNamespace selects a Namespace object and the objects in it.
func SelectNamespace(prefix, namespace string) Selection {
	return Selection{Keys: client.SelectPrefix(prefix), Namespace: namespace}
}

func selectRef(ref Ref) Selection {
	if ref.Name == "" {
		return Selection{Keys: client.SelectPrefix(ref.GetKey())}
	}
	return Selection{Keys: client.SelectKey(ref.GetKey())}
}

// IsSingleKey reports whether the selection names one key.
func (s Selection) IsSingleKey() bool { return s.Keys.RangeEnd == "" }

// ListVersions iterates over the changes to the selected keys, newest first.
func (s *Store) ListVersions(ctx context.Context, selection Selection, options client.ListOptions) iter.Seq2[*historypb.Version, error] {
	if selection.Namespace == "" {
		return s.client.ListVersions(ctx, selection.Keys, options)
	}
	// Keys are ordered by resource first, so a Namespace is no range. The server filters by substring instead, which
	// also finds resources that this build does not know. The Namespace's own key lacks the trailing slash.
	prefix := selection.Keys.Key
	ownKey := GetNamespaceRef(prefix, selection.Namespace).GetKey()
	contentOptions := options
	contentOptions.KeyContains = "/" + selection.Namespace + "/"
	return func(yield func(*historypb.Version, error) bool) {
		getNextOwn, stop := iter.Pull2(s.client.ListVersions(ctx, client.SelectKey(ownKey), options))
		defer stop()
		own, ownErr, hasOwn := getNextOwn()
		yieldOwnAbove := func(revision int64) bool {
			for ; hasOwn && (ownErr != nil || own.GetRevision() > revision); own, ownErr, hasOwn = getNextOwn() {
				if !yield(own, ownErr) || ownErr != nil {
					return false
				}
			}
			return true
		}
		for version, err := range s.client.ListVersions(ctx, selection.Keys, contentOptions) {
			if err != nil {
				yield(nil, err)
				return
			}
			isContent := parseKey(prefix, string(version.GetKey())).Namespace == selection.Namespace
			if isContent && (!yieldOwnAbove(version.GetRevision()) || !yield(version, nil)) {
				return
			}
		}
		yieldOwnAbove(0)
	}
}

// HasHistory reports whether a selected key exists, or has existed in the window.
func (s *Store) HasHistory(ctx context.Context, selection Selection) (bool, error) {
	for _, err := range s.ListVersions(ctx, selection, client.ListOptions{PageSize: 1}) {
		return err == nil, err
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

// readSteps reads each step's key as of getRevision, where zero means now, and calls visit concurrently.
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
	keyValues, chunkErr := s.readKeys(ctx, reads...)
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
	return s.readSteps(ctx, steps, func(*Step) int64 { return 0 }, func(_ context.Context, step *Step, live *mvccpb.KeyValue, err error) error {
		if err == nil && live.GetModRevision() != step.live.getModRevision() {
			step.setLive(newEntry(live))
		}
		return err
	})
}

// scanPrefix visits the live keys under prefix.
func (s *Store) scanPrefix(ctx context.Context, prefix string, visit func(*mvccpb.KeyValue)) error {
	options := []clientv3.OpOption{clientv3.WithRange(clientv3.GetPrefixRangeEnd(prefix)), clientv3.WithLimit(listPageSize)}
	for startKey := prefix; ; {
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
