package mvcc

import (
	"fmt"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
)

// GetClusterVersion returns the applied cluster version. A command proposed afterwards is applied at that version or a
// higher one.
func (s *Store) GetClusterVersion() clusterversion.Version { return s.getSummary().clusterVersion }

// EncodeClusterVersion returns a command that raises the cluster version to version. Its response is the resulting
// clusterversion.Version. It stops every member that does not support version.
func EncodeClusterVersion(version clusterversion.Version) []byte {
	return encodeCommand(kindClusterVersion, wrapperspb.Int32(int32(version)))
}

func (a *applier) applyClusterVersion(request *wrapperspb.Int32Value) (any, error) {
	version := clusterversion.Version(request.Value)
	if version > clusterversion.Max {
		return nil, fmt.Errorf("cluster version is %d, but this build supports at most %d", version, clusterversion.Max)
	}
	if version.Has(clusterversion.ClusterStartTime) && !a.clusterVersion.Has(clusterversion.ClusterStartTime) {
		// The time is replicated from here on, and members may have derived different ones.
		a.clusterStartUnixNanos = 0
		a.updateClusterStart()
	}
	if version > a.clusterVersion {
		a.clusterVersion = version
		// No epoch starts before a member has applied the version that allows a jump, so this entry is committed.
		a.confirmRevision(a.revision)
		a.engine.SetClusterVersion(version)
		a.hash = mixHash(a.hash, int64(kindClusterVersion), int64(version))
	}
	return a.clusterVersion, nil
}
