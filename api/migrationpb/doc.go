// Package migrationpb holds the messages and gRPC stubs of the Migration service, version 1, which only "revctl migrate"
// calls. migration.proto is the specification.
package migrationpb

// MaxStepBytes is the largest total size of the messages of one ApplyStep call.
const MaxStepBytes = 32 << 20

// LocalReadKey is the gRPC metadata key of a read that a member answers from its own copy during a migration.
const LocalReadKey = "revstore-migration-local-read"

// IsForwarding reports whether etcd answers clients in this phase.
func (p Phase) IsForwarding() bool {
	return p == Phase_PHASE_LOADING || p == Phase_PHASE_FOLLOWING || p == Phase_PHASE_FENCING
}

// EncodeFenceID returns the member id of the CORRUPT alarm with which the revstore cluster clusterID fences etcd in epoch.
// etcd accepts an id that no member has.
func EncodeFenceID(clusterID uint64, epoch uint32) uint64 { return clusterID>>32<<32 | uint64(epoch) }

// DecodeFenceID returns the epoch of the alarm with memberID, and whether that alarm is a fence of the cluster clusterID.
func DecodeFenceID(clusterID, memberID uint64) (epoch uint32, isFence bool) {
	return uint32(memberID), memberID>>32 == clusterID>>32
}
