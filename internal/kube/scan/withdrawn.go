package scan

import (
	"cmp"
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/client"
)

// A jump skips or withdraws revisions inside the window. The server refuses them as compacted, like expired ones, but
// ListVersions has every change around and among them.

// IsRevisionRetained reports whether revision has not left the window of the connection that serves it.
func (s *Store) IsRevisionRetained(ctx context.Context, revision int64) (bool, error) {
	retention, err := s.GetClient(revision).GetRetention(ctx)
	return err == nil && revision >= retention.GetOldestRevision(), err
}

// ReadWithdrawnVersion returns the version at a position whose read has failed with readErr, if its revision is only
// withdrawn or skipped. Otherwise it returns readErr. It is for positions derived from listed changes: a revision from
// a user may denote a lost write.
func (s *Store) ReadWithdrawnVersion(ctx context.Context, position Position, readErr error) (*mvccpb.KeyValue, error) {
	if !errors.Is(readErr, rpctypes.ErrCompacted) {
		return nil, readErr
	}
	if isRetained, err := s.IsRevisionRetained(ctx, position.Revision); !isRetained {
		return nil, cmp.Or(err, readErr)
	}
	options := client.ListOptions{WithValues: true, PageSize: searchPageSize}
	for version, err := range s.GetClient(position.Revision).ListVersions(ctx, client.SelectKey(position.Key), options) {
		switch {
		case err != nil:
			return nil, err
		case version.Revision > position.Revision:
		case isDeletion(version):
			return nil, nil
		default:
			return &mvccpb.KeyValue{
				Key: version.Key, Value: version.Value, Lease: version.Lease,
				CreateRevision: version.CreateRevision, ModRevision: version.Revision, Version: version.Version,
			}, nil
		}
	}
	return nil, readErr
}
