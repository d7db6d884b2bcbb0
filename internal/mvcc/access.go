package mvcc

import (
	"github.com/zeebo/xxh3"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/auth/accesspb"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
)

// ErrUsersUnavailable refuses users and roles while a member of the previous release could still join.
var ErrUsersUnavailable = status.Errorf(codes.FailedPrecondition,
	`revstore: users and roles need cluster version %d; see "revctl cluster-version"`, clusterversion.AccessControl)

// GetAccess returns the users and roles. They are at least as new as every view and event that was read before.
func (s *Store) GetAccess() *auth.State { return s.access.Load() }

// publishAccess writes only after a change, because every call reads that cache line.
func (s *Store) publishAccess() {
	if s.access.Load() != s.applier.access {
		s.access.Store(s.applier.access)
	}
}

// SetAccess replaces the result of GetAccess. Unlike the other methods, it is safe for concurrent use.
func (f Follower) SetAccess(access *auth.State) { f.Store.access.Store(access) }

// GetLeaseKeys returns the lease table, which is empty in the store of a Follower.
func (s *Store) GetLeaseKeys() auth.Leases { return &s.leases }

// MeasureLeaseKeys is that method of the lease table.
func (s *Store) MeasureLeaseKeys(id kv.LeaseID) (keyCount, keyBytes int) {
	return s.leases.MeasureLeaseKeys(id)
}

// EncodeAccessChange returns a command whose response is a *pb.ResponseHeader. It requires cluster version 5.
func EncodeAccessChange(change *accesspb.Change) []byte {
	return encodeCommand(kindAccessChange, change)
}

func (a *applier) applyAccessChange(change *accesspb.Change) (any, error) {
	if !a.clusterVersion.Has(clusterversion.AccessControl) {
		return nil, ErrUsersUnavailable
	}
	next, err := a.access.ApplyChange(change)
	if err != nil {
		return nil, err
	}
	a.replaceAccess(next)
	return &pb.ResponseHeader{Revision: int64(a.revision)}, nil
}

func (a *applier) replaceAccess(next *auth.State) {
	if next != a.access {
		a.access = next
		a.hash = mixHash(a.hash, int64(kindAccessChange), int64(xxh3.Hash(appendMessage(nil, next.GetMessage(), 0))))
	}
}

// decodeCopiedAccess returns the state after the field access of a migration's step.
func (a *applier) decodeCopiedAccess(encoded []byte) (*auth.State, error) {
	// A build without users ignores the field, and applies the rest of the step.
	if len(encoded) == 0 || !a.clusterVersion.Has(clusterversion.AccessControl) {
		return a.access, nil
	}
	copied := &accesspb.State{}
	if err := a.decodeMessage(encoded, copied); err != nil {
		return nil, status.Error(codes.InvalidArgument, "revstore: migration step has invalid users and roles")
	}
	return a.access.ReplaceWith(copied), nil
}

// authorizeKind makes the checks that do not depend on the payload. Each command of a client is checked here and not
// only before its proposal, so that a revocation takes effect in log order.
func (a *applier) authorizeKind(kind commandKind, hasHeader bool) error {
	switch kind {
	case kindCompact, kindAlarm:
		if !hasHeader {
			return nil // A member has proposed it for itself.
		}
	case kindLeaseGrant:
		return a.authorizeCaller(func(*auth.Permissions) bool { return true })
	case kindPurge, kindMigrationStep, kindAccessChange:
	default:
		return nil
	}
	permissions, err := a.access.GetPermissions(a.caller)
	if err != nil {
		return err
	}
	return permissions.RequireRoot()
}

// authorizeCaller fails unless the command's caller is authenticated, and is root or satisfies isAllowed.
func (a *applier) authorizeCaller(isAllowed func(*auth.Permissions) bool) error {
	permissions, err := a.access.GetPermissions(a.caller)
	if err != nil || permissions.IsRoot() {
		return err
	}
	return auth.Require(isAllowed(permissions))
}

func (a *applier) authorizeLease(id int64) error {
	return a.authorizeCaller(func(permissions *auth.Permissions) bool { return permissions.CanUseLease(id, a.leases) })
}

// isAllowedFor is auth.Permissions.CanExecuteTxn for a decoded command.
func (t *txn) isAllowedFor(permissions *auth.Permissions, leases auth.Leases) bool {
	for index := range t.compares {
		if !permissions.CanRead(t.compares[index].key, t.compares[index].rangeEnd) {
			return false
		}
	}
	for _, branch := range [...][]operation{t.success, t.failure} {
		for index := range branch {
			if !branch[index].isAllowedFor(permissions, leases) {
				return false
			}
		}
	}
	return true
}

func (op *operation) isAllowedFor(permissions *auth.Permissions, leases auth.Leases) bool {
	switch op.kind {
	case operationTxn:
		return op.nested.isAllowedFor(permissions, leases)
	case operationRange:
		return permissions.CanRead(op.key, op.rangeEnd)
	default:
		return permissions.CanWrite(op.key, op.rangeEnd, op.withPrevious) && permissions.CanUseLease(op.lease, leases)
	}
}
