package mvcc

import (
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
)

// StateDescription summarizes a result of Store.MarshalState.
type StateDescription struct {
	Revision       kv.Revision
	OldestRevision kv.Revision
	LeaseCount     int
	IsMigrating    bool
	PurgeRevision  kv.Revision
	ClusterVersion clusterversion.Version
	// CutoverRevision is zero unless a migration has completed.
	CutoverRevision kv.Revision
}

// DescribeState decodes a result of Store.MarshalState without an engine.
func DescribeState(encodedState []byte) (StateDescription, error) {
	decoded, leases, err := unmarshalState(encodedState)
	return StateDescription{
		decoded.revision, decoded.window.oldestRevision, len(leases), decoded.migration.Phase.IsForwarding(),
		decoded.purgeRevision, decoded.clusterVersion, decoded.migration.CutoverRevision,
	}, err
}

// GetStateVersion returns the ClusterVersion of DescribeState without decoding the rest, or zero for an empty state.
func GetStateVersion(encodedState []byte) clusterversion.Version {
	if len(encodedState) == 0 {
		return 0
	}
	return clusterversion.Version(encodedState[0])
}
