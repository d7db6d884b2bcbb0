package load

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// maxLeaseKeyCount is the number of keys after which kube-apiserver takes a new lease.
const maxLeaseKeyCount = 1000

// leasePool keeps a granted lease ready, so that no write waits for a grant.
type leasePool struct {
	session  *Session
	ttl      time.Duration
	current  atomic.Int64
	keyCount atomic.Int64 // Of the current lease.

	mutex     sync.Mutex
	grantTime time.Time
	granted   []int64
}

func (p *leasePool) getLease() int64 {
	p.keyCount.Add(1)
	return p.current.Load()
}

// rotateLease grants a new lease if the current one is full or has used a tenth of its TTL. The rest of
// the TTL is the time that a write has to resolve an unknown outcome.
func (p *leasePool) rotateLease() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.keyCount.Load() < maxLeaseKeyCount && time.Since(p.grantTime) < p.ttl/10 {
		return nil
	}
	var response pb.LeaseGrantResponse
	request := &pb.LeaseGrantRequest{TTL: int64(p.ttl / time.Second)}
	if err := p.session.control.Call(p.session.ctx, pb.Lease_LeaseGrant_FullMethodName, request, &response); err != nil {
		return err
	}
	p.grantTime, p.granted = time.Now(), append(p.granted, response.ID)
	p.current.Store(response.ID)
	p.keyCount.Store(0)
	return nil
}

// revokeAll ends the leases that have not expired, so that every leased key has its delete event.
func (p *leasePool) revokeAll() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, id := range p.granted {
		_, err := p.session.control.CallRaw(p.session.ctx, pb.Lease_LeaseRevoke_FullMethodName, &pb.LeaseRevokeRequest{ID: id})
		if err != nil && !errors.Is(err, rpctypes.ErrGRPCLeaseNotFound) {
			return err
		}
	}
	return nil
}
