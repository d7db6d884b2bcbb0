package auth

import (
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/auth/accesspb"
	"github.com/voskar-cloud/revstore/internal/kv"
)

// Permissions is the union of a user's roles. It is immutable.
type Permissions struct {
	isRoot bool
	// Readable and Writable hold the keys that the user may read and write.
	Readable, Writable kv.RangeSet
}

var (
	allKeys = kv.RangeSet{{}}
	// Unrestricted allows everything.
	Unrestricted = &Permissions{isRoot: true, Readable: allKeys, Writable: allKeys}
	// unknownUser has a certificate whose name is no user.
	unknownUser = &Permissions{}
)

func (s *State) mergeRoles(holder *accesspb.User) *Permissions {
	if hasRole(holder, RootRole) {
		return Unrestricted
	}
	var readable, writable []kv.Range
	if hasRole(holder, ProxyRole) {
		readable = append(readable, allKeys...)
	}
	for _, name := range holder.Roles {
		for _, granted := range s.FindRole(string(name)).GetPermissions() {
			keys, kind := kv.ParseRange(granted.Key, granted.RangeEnd), authpb.Permission_Type(granted.Type)
			if kind == authpb.Permission_READ || kind == authpb.Permission_READWRITE {
				readable = append(readable, keys)
			}
			if kind == authpb.Permission_WRITE || kind == authpb.Permission_READWRITE {
				writable = append(writable, keys)
			}
		}
	}
	return &Permissions{Readable: kv.NewRangeSet(readable...), Writable: kv.NewRangeSet(writable...)}
}

// IsRoot reports whether everything is allowed.
func (p *Permissions) IsRoot() bool { return p.isRoot }

// RequireRoot returns etcd's error unless everything is allowed.
func (p *Permissions) RequireRoot() error {
	if p == unknownUser {
		return rpctypes.ErrGRPCUserNotFound
	}
	return Require(p.isRoot)
}

// Require returns etcd's "permission denied" unless isAllowed.
func Require(isAllowed bool) error {
	if isAllowed {
		return nil
	}
	return rpctypes.ErrGRPCPermissionDenied
}

// containsKeys takes etcd's key and range_end fields.
func containsKeys(set kv.RangeSet, key, rangeEnd []byte) bool {
	if len(rangeEnd) == 0 {
		return set.Contains(key)
	}
	return set.ContainsRange(kv.ParseRange(key, rangeEnd))
}

// CanRead takes etcd's key and range_end fields.
func (p *Permissions) CanRead(key, rangeEnd []byte) bool {
	return containsKeys(p.Readable, key, rangeEnd)
}

// CanWrite is CanRead for a put or a deletion. With returnsPrevious, that is also a read.
func (p *Permissions) CanWrite(key, rangeEnd []byte, returnsPrevious bool) bool {
	return containsKeys(p.Writable, key, rangeEnd) && (!returnsPrevious || p.CanRead(key, rangeEnd))
}

// CanReadAll reports whether every key of ranges is readable.
func (p *Permissions) CanReadAll(ranges ...kv.Range) bool {
	for _, keys := range ranges {
		if !p.Readable.ContainsRange(keys) {
			return false
		}
	}
	return true
}

// Leases knows which keys are attached to each lease.
type Leases interface {
	// AreKeysWithin reports whether keys contains each key of the lease with id, if that exists.
	AreKeysWithin(id kv.LeaseID, keys kv.RangeSet) bool
}

// CanUseLease reports whether the user may renew or revoke a lease, or attach a key to it.
func (p *Permissions) CanUseLease(id int64, leases Leases) bool {
	return p.isRoot || id == 0 || leases.AreKeysWithin(kv.LeaseID(id), p.Writable)
}

// CanPut also covers the lease and prev_kv.
func (p *Permissions) CanPut(put *pb.PutRequest, leases Leases) bool {
	return p.CanWrite(put.GetKey(), nil, put.GetPrevKv()) && p.CanUseLease(put.GetLease(), leases)
}

// CanExecuteTxn covers both branches at every depth.
func (p *Permissions) CanExecuteTxn(request *pb.TxnRequest, leases Leases) bool {
	for _, compare := range request.GetCompare() {
		if !p.CanRead(compare.GetKey(), compare.GetRangeEnd()) {
			return false
		}
	}
	for _, branch := range [...][]*pb.RequestOp{request.GetSuccess(), request.GetFailure()} {
		for _, op := range branch {
			if !p.canExecuteOperation(op, leases) {
				return false
			}
		}
	}
	return true
}

func (p *Permissions) canExecuteOperation(op *pb.RequestOp, leases Leases) bool {
	switch request := op.GetRequest().(type) {
	case *pb.RequestOp_RequestRange:
		return p.CanRead(request.RequestRange.GetKey(), request.RequestRange.GetRangeEnd())
	case *pb.RequestOp_RequestPut:
		return p.CanPut(request.RequestPut, leases)
	case *pb.RequestOp_RequestDeleteRange:
		deletion := request.RequestDeleteRange
		return p.CanWrite(deletion.GetKey(), deletion.GetRangeEnd(), deletion.GetPrevKv())
	default:
		return p.CanExecuteTxn(op.GetRequestTxn(), leases) // Validation refuses an operation without a request.
	}
}

// CanRestore requires read and write permission for each key that request can change, and read permission for guards.
func (p *Permissions) CanRestore(request *historypb.RestoreRequest) bool {
	if request.GetWrites() == nil {
		return p.CanWrite(request.Key, request.RangeEnd, true)
	}
	for _, write := range request.GetWrites().Writes {
		isGuard := write.GetAction() == nil || write.GetRangeGuard() != nil
		isAllowed := p.CanRead(write.Key, write.GetRangeGuard().GetRangeEnd()) &&
			(isGuard || p.CanWrite(write.Key, nil, false))
		if !isAllowed {
			return false
		}
	}
	return true
}
