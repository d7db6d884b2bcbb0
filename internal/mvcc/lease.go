package mvcc

import (
	"math"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc/lease"
	"github.com/voskar-cloud/revstore/internal/storage"
)

const (
	minLeaseTTLSeconds = 2
	maxLeaseTTLSeconds = 9_000_000_000
	// maxExpiryWork limits the leases plus keys that one batch expires, so that many simultaneous deadlines do not
	// stall writes. The keys of one lease are never split.
	maxExpiryWork = 2000
	// revokeChunkKeyCount is the number of keys of a revoked lease that are loaded together.
	revokeChunkKeyCount = 1024
)

// GetLease describes a lease. An unknown one has TTL -1.
func (s *Store) GetLease(request *pb.LeaseTimeToLiveRequest) *pb.LeaseTimeToLiveResponse {
	current := s.getSummary()
	response := &pb.LeaseTimeToLiveResponse{
		Header: &pb.ResponseHeader{Revision: int64(current.revision)}, ID: request.ID, TTL: -1,
	}
	l, keys, isFound := s.leases.DescribeLease(kv.LeaseID(request.ID), request.Keys)
	if !isFound {
		return response
	}
	response.GrantedTTL = l.TTLSeconds
	// The table can be ahead of the published clock.
	response.TTL = min(max(int64((l.Deadline-current.now)/time.Second), 0), l.TTLSeconds)
	slices.Sort(keys)
	for _, key := range keys {
		response.Keys = append(response.Keys, []byte(key))
	}
	return response
}

// HasLeaseEnded reports whether version had a lease that no longer exists.
func (s *Store) HasLeaseEnded(version *kv.KeyValue) bool { return s.leases.HasLeaseEnded(version) }

// CountLeaseKeys returns the number of keys that are attached to a lease.
func (s *Store) CountLeaseKeys(id kv.LeaseID) int { return s.leases.CountLeaseKeys(id) }

// CountLeases returns the number of leases.
func (s *Store) CountLeases() int { return s.leases.CountLeases() }

// GetLeaseBytes estimates the memory of the leases and of their copies of keys.
func (s *Store) GetLeaseBytes() int64 { return s.leases.GetMemoryBytes() }

// ListLeases returns the ids of all leases in ascending order.
func (s *Store) ListLeases() []kv.LeaseID {
	ids := s.leases.ListIDs()
	slices.Sort(ids)
	return ids
}

func (a *applier) applyLeaseGrant(request *pb.LeaseGrantRequest) (any, error) {
	id := kv.LeaseID(request.ID)
	switch {
	case a.isOutOfSpace():
		return nil, rpctypes.ErrGRPCNoSpace
	case id == 0:
		return nil, rpctypes.ErrGRPCLeaseNotFound
	case request.TTL > maxLeaseTTLSeconds:
		return nil, rpctypes.ErrGRPCLeaseTTLTooLarge
	case a.leases.HasLease(id):
		return nil, rpctypes.ErrGRPCLeaseExist
	}
	l := &lease.Lease{ObservedRevision: a.revision}
	l.ID, l.TTLSeconds = id, max(request.TTL, minLeaseTTLSeconds)
	if a.clusterVersion.Has(clusterversion.LeaseGrantRevision) {
		l.GrantRevision = a.revision
	}
	l.Timer = a.newLeaseTimer(l.TTLSeconds)
	a.leases.AddLease(l)
	a.hashLease(kindLeaseGrant, l)
	return &pb.LeaseGrantResponse{Header: a.getReader().newHeader(), ID: request.ID, TTL: l.TTLSeconds}, nil
}

func (a *applier) newLeaseTimer(ttlSeconds int64) lease.Timer {
	if !a.clusterVersion.Has(clusterversion.CommitNotices) {
		return lease.StartTimer(ttlSeconds, a.now)
	}
	a.leaseSequence++
	return lease.Timer{Deadline: math.MaxInt64, Sequence: a.leaseSequence}
}

func (a *applier) applyLeaseRenew(request *pb.LeaseKeepAliveRequest) (any, error) {
	if err := a.authorizeLease(request.ID); err != nil {
		a.leaseDenialIndex.Store(a.batch.Index)
		return nil, err
	}
	response := &pb.LeaseKeepAliveResponse{Header: a.getReader().newHeader(), ID: request.ID}
	l := a.leases.GetLease(kv.LeaseID(request.ID))
	if l != nil {
		a.leases.SetTimer(l, a.newLeaseTimer(l.TTLSeconds))
		a.hashLease(kindLeaseRenew, l)
		response.TTL = l.TTLSeconds
	}
	return response, nil
}

func (a *applier) applyLeaseRevoke(request *pb.LeaseRevokeRequest) (any, error) {
	if err := a.authorizeLease(request.ID); err != nil {
		a.leaseDenialIndex.Store(a.batch.Index)
		return nil, err
	}
	l := a.leases.GetLease(kv.LeaseID(request.ID))
	if l == nil {
		return nil, rpctypes.ErrGRPCLeaseNotFound
	}
	if err := a.revokeLease(l); err != nil {
		return nil, err
	}
	return &pb.LeaseRevokeResponse{Header: a.getReader().newHeader()}, nil
}

func (a *applier) expireLeases() error {
	for work := 0; work < maxExpiryWork && !a.areLeasesSuspended(); {
		l := a.leases.FindOverdueLease(a.now)
		if l == nil {
			break
		}
		work += 1 + l.CountKeys()
		if err := a.revokeLease(l); err != nil {
			return err
		}
	}
	return nil
}

// revokeLease removes a lease and deletes its keys in one revision, in key order.
func (a *applier) revokeLease(l *lease.Lease) error {
	a.leases.RemoveLease(l)
	a.hashLease(kindLeaseRevoke, l)
	defer a.endRevision()
	if l.CountKeys() == 0 {
		return nil
	}
	// Consecutive keys are deleted as a range, which needs neither a sort nor a search for each.
	span := l.GetKeySpan()
	spanKeyCount, err := a.engine.Count(span, a.revision)
	if err != nil {
		return err
	}
	if spanKeyCount == int64(l.CountKeys()) {
		_, err := a.deleteRange(span)
		return err
	}
	keys := l.ListKeys()
	slices.Sort(keys)
	for chunk := range slices.Chunk(keys, revokeChunkKeyCount) {
		if err := a.deleteLiveKeys(chunk); err != nil {
			return err
		}
	}
	return nil
}

// deleteLiveKeys deletes sortedKeys, which are all live.
func (a *applier) deleteLiveKeys(sortedKeys []string) error {
	keys := make([][]byte, len(sortedKeys))
	for i, key := range sortedKeys {
		keys[i] = []byte(key)
	}
	a.engine.Prefetch(storage.PrefetchQuery{Keys: keys, WithValues: !a.isOversized})
	for _, key := range keys {
		version, err := a.engine.Get(key, a.revision, !a.isOversized)
		if err == nil {
			err = a.deleteVersion(&version)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *applier) hashLease(kind commandKind, l *lease.Lease) {
	a.hash = mixHash(a.hash, int64(kind), int64(l.ID), l.TTLSeconds, int64(l.Deadline))
}
