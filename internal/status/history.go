package status

import (
	"context"

	"google.golang.org/grpc/metadata"
)

const readsHistoryKey = "revstore-history"

// AllowHistory marks outgoing reads as exempt from the hiding of compacted revisions.
func AllowHistory(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, readsHistoryKey, "true")
}

// MarkHistoryRead returns the context of an incoming call as if its client had used AllowHistory.
func MarkHistoryRead(ctx context.Context) context.Context {
	pairs, _ := metadata.FromIncomingContext(ctx)
	return metadata.NewIncomingContext(ctx, metadata.Join(pairs, metadata.Pairs(readsHistoryKey, "true")))
}

// ReadsHistory reports whether an incoming call was marked with AllowHistory.
func ReadsHistory(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, readsHistoryKey)) != 0
}
