// Package migrationpb holds the messages and gRPC stubs of the Migration service, version 1, which only "revctl migrate"
// calls. migration.proto is the specification.
package migrationpb

// MaxStepBytes is the largest total size of the messages of one ApplyStep call.
const MaxStepBytes = 32 << 20

// LocalReadKey is the gRPC metadata key of a read that a member answers from its own copy during a migration.
const LocalReadKey = "revstore-migration-local-read"

// IsForwarding reports whether etcd answers clients in this phase.
func (p Phase) IsForwarding() bool { return p == Phase_PHASE_LOADING || p == Phase_PHASE_FOLLOWING }
