// Package view answers the store's read requests as if the store held only what one user may read of one namespace. It
// makes every authorization decision other than the permission for history in that namespace, which its caller checks.
//
// No count, page token or error of a response depends on a hidden key. CheckDependencies is the only exception.
package view

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"k8s.io/apiserver/pkg/authentication/user"
	"k8s.io/apiserver/pkg/authorization/authorizer"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
)

// maxPageBytes ends a page of keys or versions.
const maxPageBytes = 4 << 20

// ErrInvalidRequest reports a request that no view answers. Its message depends on no key in the store.
var ErrInvalidRequest = errors.New("invalid request")

// Source is the whole history, and the authority on who may read it. It is safe for concurrent use.
type Source struct {
	// Client is that of Store.
	Client     *client.Client
	Store      *scan.Store
	Authorizer authorizer.UnconditionalAuthorizer
	// HasArchive is true if Client also serves the revisions before a gap. No view has those: a rollback may have
	// discarded them, and with them another Namespace of the same name.
	HasArchive bool
}

// View serves one request, and is not safe for concurrent use. Its contexts need client.WithHistory.
type View struct {
	*Source
	user      user.Info
	namespace string
	// revision is the present, at which liveNamespace was read. A later one could belong to another Namespace.
	revision      int64
	liveNamespace *kube.Entry
	// oldestRevision follows the last gap. It is zero without HasArchive.
	oldestRevision int64
	// earlierLifetimes is nil before isInLifetime has read it.
	earlierLifetimes []lifetime
	decisions        map[permission]bool
	// namedDecisionCount counts the decisions about single objects.
	namedDecisionCount int
	// authorizationErr is the first failed authorization, after which no response may be sent.
	authorizationErr error
}

// OpenView returns the view that caller has of namespace.
func (s *Source) OpenView(ctx context.Context, caller user.Info, namespace string) (*View, error) {
	v := &View{Source: s, user: caller, namespace: namespace, decisions: map[permission]bool{}}
	ctx, cancel := s.Client.LimitContext(ctx)
	defer cancel()
	response, err := s.Client.Get(ctx, v.getNamespaceKey())
	if err != nil {
		return nil, err
	}
	if v.revision = response.Header.GetRevision(); len(response.Kvs) > 0 {
		v.liveNamespace = s.Store.NewEntry(ctx, response.Kvs[0])
	}
	if s.HasArchive {
		window, err := s.Client.GetRetention(ctx)
		if err != nil {
			return nil, err
		}
		v.oldestRevision = window.GetOldestRevision()
	}
	return v, nil
}

func (v *View) getNamespaceKey() string {
	return kube.GetNamespaceRef(v.Store.Prefix, v.namespace).GetKey()
}

func (v *View) newHeader() *pb.ResponseHeader { return &pb.ResponseHeader{Revision: v.revision} }

// resolveRevision replaces zero with the present.
func (v *View) resolveRevision(revision int64) (int64, error) {
	switch {
	case revision < 0:
		return 0, fmt.Errorf("%w: the revision is %d, expected 0 or more", ErrInvalidRequest, revision)
	case revision > v.revision:
		return 0, rpctypes.ErrFutureRev
	case revision != 0 && revision < v.oldestRevision:
		return 0, rpctypes.ErrCompacted
	}
	return cmp.Or(revision, v.revision), nil
}

// keyRange holds the keys from start up to, and without, end.
type keyRange struct{ start, end string }

func newPrefixRange(prefix string) keyRange {
	return keyRange{prefix, client.SelectPrefix(prefix).RangeEnd}
}

func (r keyRange) isEmpty() bool { return r.start >= r.end }

func (r keyRange) intersectRange(other keyRange) keyRange {
	return keyRange{max(r.start, other.start), min(r.end, other.end)}
}

// parseRange returns the API server's keys in a range with etcd's conventions.
func (v *View) parseRange(key, rangeEnd []byte) keyRange {
	all, requested := newPrefixRange(v.Store.Prefix), keyRange{string(key), string(rangeEnd)}
	if requested.end == "\x00" {
		requested.end = all.end
	}
	return requested.intersectRange(all)
}

// getVisibleRange returns the keys of the resource with path that can be in the view.
func (v *View) getVisibleRange(path string) keyRange {
	ref := kube.Ref{Prefix: v.Store.Prefix, Path: path}
	switch path {
	case kube.PathNamespaces:
		return keyRange{v.getNamespaceKey(), v.getNamespaceKey() + "\x00"}
	case kube.PathCRDs:
	default:
		ref.Namespace = v.namespace
	}
	return newPrefixRange(ref.GetKey())
}

// findSoleResource returns the path of the resource that has all of keys, or "".
func (v *View) findSoleResource(keys keyRange) string {
	directory := keys.start[:strings.LastIndex(keys.start, "/")+1]
	ref := kube.ParseKey(v.Store.Prefix, directory+"name")
	if ref.Path == "" || keys.end > newPrefixRange(ref.GetResourcePrefix()).end {
		return ""
	}
	return ref.Path
}

// ResolveTime needs no further permission: any resourceVersion shows how the revisions advance.
func (v *View) ResolveTime(
	ctx context.Context,
	request *historypb.ResolveTimeRequest,
) (_ *historypb.ResolveTimeResponse, err error) {
	response := &historypb.ResolveTimeResponse{Revision: request.GetRevision()}
	if _, isTime := request.GetQuery().(*historypb.ResolveTimeRequest_UnixNanos); isTime {
		response.Revision, err = v.Client.GetRevisionAt(ctx, time.Unix(0, request.GetUnixNanos()))
	} else if response.Revision < 1 {
		return nil, fmt.Errorf("%w: expected unixNanos or a positive revision", ErrInvalidRequest)
	} else {
		var commitTime time.Time
		if commitTime, err = v.Client.GetCommitTime(ctx, response.Revision); !commitTime.IsZero() {
			response.CommitUnixNanos = commitTime.UnixNano()
		}
	}
	if status.Code(err) == codes.FailedPrecondition { // The time is in a gap, or uncertain.
		return nil, fmt.Errorf("%w: %s", ErrInvalidRequest, status.Convert(err).Message())
	} else if err == nil && response.Revision < v.oldestRevision {
		return nil, rpctypes.ErrCompacted
	}
	return response, err
}

// GetRetention omits what describes the members.
func (v *View) GetRetention(
	ctx context.Context,
	_ *historypb.GetRetentionRequest,
) (*historypb.GetRetentionResponse, error) {
	window, err := v.Client.GetRetention(ctx)
	return &historypb.GetRetentionResponse{
		Revision: window.GetRevision(), CommitUnixNanos: window.GetCommitUnixNanos(),
		OldestRevision: window.GetOldestRevision(), OldestCommitUnixNanos: window.GetOldestCommitUnixNanos(),
		RetentionNanos: window.GetRetentionNanos(), ClusterUnixNanos: window.GetClusterUnixNanos(),
	}, err
}
