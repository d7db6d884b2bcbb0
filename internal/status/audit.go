package status

import (
	"context"

	"google.golang.org/grpc/metadata"
)

const requestsAuditKey = "revstore-audit"

// RequestAudit marks an outgoing DeleteRange as an operator's, which gets an audit line while authentication is
// enabled.
func RequestAudit(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, requestsAuditKey, "true")
}

// RequestsAudit reports whether an incoming call was marked with RequestAudit.
func RequestsAudit(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, requestsAuditKey)) != 0
}
