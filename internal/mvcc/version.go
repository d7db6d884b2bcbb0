package mvcc

import (
	"fmt"

	"google.golang.org/protobuf/types/known/wrapperspb"
)

// ClusterVersion selects the commands, apply rules and formats that all members use. It never decreases.
type ClusterVersion int32

// The versions are specified in docs/formats/commands.md.
const (
	ClusterVersion1 ClusterVersion = 1
	ClusterVersion2 ClusterVersion = 2
	ClusterVersion3 ClusterVersion = 3
	ClusterVersion4 ClusterVersion = 4
	// MaxClusterVersion is the highest version that this build supports.
	MaxClusterVersion = ClusterVersion4
)

// GetClusterVersion returns the applied cluster version. A command proposed afterwards is applied at that version or a
// higher one.
func (s *Store) GetClusterVersion() ClusterVersion { return s.getSummary().clusterVersion }

// EncodeClusterVersion returns a command that raises the cluster version to version. Its response is the resulting
// ClusterVersion. It stops every member that does not support version.
func EncodeClusterVersion(version ClusterVersion) []byte {
	return encodeCommand(kindClusterVersion, wrapperspb.Int32(int32(version)))
}

func (a *applier) applyClusterVersion(request *wrapperspb.Int32Value) (any, error) {
	version := ClusterVersion(request.Value)
	if version > MaxClusterVersion {
		return nil, fmt.Errorf("cluster version is %d, but this build supports at most %d", version, MaxClusterVersion)
	}
	if version >= ClusterVersion3 && a.clusterVersion < ClusterVersion3 {
		// The time is replicated from here on, and members may have derived different ones.
		a.clusterStartUnixNanos = 0
		a.updateClusterStart()
	}
	if version > a.clusterVersion {
		a.clusterVersion = version
		a.hash = mixHash(a.hash, int64(kindClusterVersion), int64(version))
	}
	return a.clusterVersion, nil
}
