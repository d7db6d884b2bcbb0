package status

import (
	"context"

	"google.golang.org/grpc/metadata"
)

const endsAtHalfCloseKey = "revstore-ends-at-half-close"

// RequestEndAtHalfClose marks an outgoing watch stream. Its server answers a half-close as it would a shutdown.
func RequestEndAtHalfClose(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, endsAtHalfCloseKey, "true")
}

// EndsAtHalfClose reports whether an incoming call was marked with RequestEndAtHalfClose.
func EndsAtHalfClose(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, endsAtHalfCloseKey)) != 0
}
