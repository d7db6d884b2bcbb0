package status

import (
	"context"

	"google.golang.org/grpc/metadata"
)

const withoutQuorumKey = "revstore-backup-without-quorum"

// AllowWithoutQuorum marks an outgoing Snapshot, MemberList or Status call as one that accepts whatever state the member has.
func AllowWithoutQuorum(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, withoutQuorumKey, "true")
}

// IsAllowedWithoutQuorum reports whether an incoming call was marked with AllowWithoutQuorum.
func IsAllowedWithoutQuorum(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, withoutQuorumKey)) != 0
}
