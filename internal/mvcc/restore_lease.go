package mvcc

import (
	"cmp"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
)

// checkLeases refuses a plan on a view if Apply might attach a key to a later lease with the id of the key's own.
func (p *restorePlan) checkLeases(state *summary) error {
	grantBounds := map[kv.LeaseID]kv.Revision{}
	for index := range p.steps {
		step := &p.steps[index]
		id := step.source.Lease
		if id == 0 || step.isLeaseExpired {
			continue
		}
		var err error
		bound, isCached := grantBounds[id]
		if !isCached {
			if bound, err = p.findGrantBound(id, state.migration.CutoverRevision); err != nil {
				return err
			}
			grantBounds[id] = bound
		}
		// The end of a lease deletes its keys, so a version that was live at or after the grant belongs to this lease.
		isSameLease := step.source.ModRevision >= bound
		if !isSameLease && bound <= p.GetRevision() {
			version, err := p.Get(step.key, max(bound, p.window.oldestRevision), false)
			if err != nil {
				return err
			}
			isSameLease = version.ModRevision == step.source.ModRevision
		}
		if !isSameLease {
			return status.Errorf(codes.FailedPrecondition, "revstore: key %q had lease %x at revision %d, but the current lease with "+
				"that id may be a later one, because it predates cluster version %d, an import or a migration: "+
				"restore a range without that key, or wait until the lease has ended", step.key, id, step.source.ModRevision, clusterversion.V3)
		}
	}
	return nil
}

// findGrantBound returns a revision by which the current lease with id had been granted, or zero if Apply checks that
// itself. cutoverRevision is zero without a completed migration.
func (p *restorePlan) findGrantBound(id kv.LeaseID, cutoverRevision kv.Revision) (kv.Revision, error) {
	l, _, isFound := p.leases.DescribeLease(id, false)
	if !isFound || l.GrantRevision != 0 {
		return 0, nil
	}
	bound := cmp.Or(cutoverRevision, l.ObservedRevision)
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
