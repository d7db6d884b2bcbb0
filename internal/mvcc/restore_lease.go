package mvcc

import (
	"cmp"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc/lease"
)

// checkLeases refuses a plan on a view if Apply might attach a key to a later lease with the id of the key's own.
func (p *restorePlan) checkLeases(state *summary) error {
	prover := newLeaseProver(p.reader, p.leases, state)
	for index := range p.steps {
		step := &p.steps[index]
		if step.source.Lease == 0 || step.isLeaseExpired {
			continue
		}
		isSameLease, err := prover.hasCurrentLease(step.key, &step.source)
		if err != nil {
			return err
		}
		if !isSameLease {
			return status.Errorf(codes.FailedPrecondition, "revstore: key %q had lease %x at revision %d, but the current lease with "+
				"that id may be a later one, because it predates cluster version %d, an import or a migration: "+
				"restore a range without that key, or wait until the lease has ended",
				step.key, step.source.Lease, step.source.ModRevision, clusterversion.V3)
		}
	}
	return nil
}

// FindUnprovenLeases returns those of versions whose lease id may since have been granted again. The lease of each must
// not have ended, according to HasLeaseEnded.
func (s *Store) FindUnprovenLeases(versions []kv.KeyValue) (unproven []kv.KeyValue, err error) {
	view := s.acquireView()
	defer view.Release()
	prover := newLeaseProver(view.reader, &s.leases, &view.summary)
	for _, version := range versions {
		isSameLease, err := prover.hasCurrentLease(version.Key, &version)
		if err != nil {
			return nil, err
		}
		if !isSameLease {
			unproven = append(unproven, version)
		}
	}
	return unproven, nil
}

// leaseProver tells a lease from a later one with its id, if the table has no revision of its grant.
type leaseProver struct {
	reader
	leases *lease.Table
	// cutoverRevision is zero without a completed migration.
	cutoverRevision kv.Revision
	grantBounds     map[kv.LeaseID]kv.Revision
}

func newLeaseProver(r reader, leases *lease.Table, state *summary) leaseProver {
	return leaseProver{r, leases, state.migration.CutoverRevision, map[kv.LeaseID]kv.Revision{}}
}

// hasCurrentLease reports whether source, a version of key, certainly belongs to the current lease with its lease id.
func (p leaseProver) hasCurrentLease(key []byte, source *kv.KeyValue) (isSameLease bool, err error) {
	bound, isCached := p.grantBounds[source.Lease]
	if !isCached {
		if bound, err = p.findGrantBound(source.Lease); err != nil {
			return false, err
		}
		p.grantBounds[source.Lease] = bound
	}
	if source.ModRevision >= bound || bound > p.GetRevision() {
		return source.ModRevision >= bound, nil
	}
	// The end of a lease deletes its keys, so a version that was live at or after the grant belongs to this lease.
	version, err := p.Get(key, max(bound, p.window.oldestRevision), false)
	return version.ModRevision == source.ModRevision, err
}

// findGrantBound returns a revision by which the current lease with id had been granted, or zero if Apply checks that
// itself.
func (p leaseProver) findGrantBound(id kv.LeaseID) (kv.Revision, error) {
	l, _, isFound := p.leases.DescribeLease(id, false)
	if !isFound || l.GrantRevision != 0 {
		return 0, nil
	}
	bound := cmp.Or(p.cutoverRevision, l.ObservedRevision)
	_, keys, _ := p.leases.DescribeLease(id, true)
	for _, key := range keys {
		// The table can be ahead of the view.
		version, err := p.Get([]byte(key), p.GetRevision(), false)
		if err != nil {
			return 0, err
		}
		if version.Lease == id {
			bound = min(bound, version.ModRevision)
		}
	}
	return bound, nil
}
