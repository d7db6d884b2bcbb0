package status

import (
	"context"

	"google.golang.org/grpc/metadata"
)

const reasonKey = "revstore-reason-bin"

// MaxReasonBytes bounds the result of GetReason.
const MaxReasonBytes = 1024

// AddReason gives outgoing calls the reason that their audit lines record.
func AddReason(ctx context.Context, reason string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, reasonKey, reason)
}

// GetReason returns the argument of AddReason for an incoming call, or "".
func GetReason(ctx context.Context) string {
	if values := metadata.ValueFromIncomingContext(ctx, reasonKey); len(values) > 0 {
		return values[0][:min(len(values[0]), MaxReasonBytes)]
	}
	return ""
}
