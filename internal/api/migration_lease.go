package api

import (
	"cmp"
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/kv"
)

// etcdLeases implements auth.Leases with calls to the source of a migration, whose copy can lack keys of a lease.
type etcdLeases struct {
	ctx     context.Context
	service *service
	// err is that of the first failed call.
	err error
}

func (l *etcdLeases) AreKeysWithin(id kv.LeaseID, keys kv.RangeSet) bool {
	request, response := &pb.LeaseTimeToLiveRequest{ID: int64(id), Keys: true}, &pb.LeaseTimeToLiveResponse{}
	encoded, err := l.service.Etcd.ForwardUnary(
		l.ctx, pb.Lease_LeaseTimeToLive_FullMethodName, request, true, l.service.limiter.GetMaxResponseBytes())
	defer encoded.Free()
	l.err = cmp.Or(l.err, err, proto.Unmarshal(encoded.Materialize(), response))
	return l.err == nil && !slices.ContainsFunc(response.Keys, func(key []byte) bool { return !keys.Contains(key) })
}

// authorizeOnEtcd must precede the forwarding of request, which etcd executes with the permissions of this member.
func (s *service) authorizeOnEtcd(ctx context.Context, granted grant, request any) error {
	if granted.err != nil || granted.permissions.IsRoot() {
		return granted.err
	}
	switch request.(type) {
	case *pb.LeaseGrantRequest:
		return nil
	case *pb.LeaseLeasesRequest:
		return granted.permissions.RequireRoot() // The check would need a call for each lease.
	}
	leases := &etcdLeases{ctx: ctx, service: s}
	isAllowed := s.canAccessKeys(granted.permissions, leases, request)
	return cmp.Or(leases.err, auth.Require(isAllowed))
}
