package rpcmeta

import (
	"context"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"
)

// HasKey reports whether the incoming call of ctx has a value for key.
func HasKey(ctx context.Context, key string) bool {
	return len(metadata.ValueFromIncomingContext(ctx, key)) > 0
}

// GetRelayedClientID tells apart the clients of the proxy that has sent an incoming call. It is empty without a proxy.
func GetRelayedClientID(ctx context.Context) string {
	values := metadata.ValueFromIncomingContext(ctx, SharedConnectionKey)
	if len(values) == 0 {
		return ""
	}
	return values[len(values)-1]
}

// RequiresLeader reports whether the client of an incoming call has used clientv3.WithRequireLeader.
func RequiresLeader(ctx context.Context) bool {
	values := metadata.ValueFromIncomingContext(ctx, rpctypes.MetadataRequireLeaderKey)
	return slices.Contains(values, rpctypes.MetadataHasLeader)
}

// DescribeClient returns the value of ForwardedForKey for a client at address, whose certificate has subject.
func DescribeClient(address, subject string) metadata.MD {
	return metadata.Pairs(ForwardedForKey, strings.TrimSpace(address+" "+subject))
}

// RequestAudit marks an outgoing DeleteRange as an operator's, which gets an audit line while authentication is
// enabled.
func RequestAudit(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, requestsAuditKey, "true")
}

// RequestsAudit reports whether an incoming call was marked with RequestAudit.
func RequestsAudit(ctx context.Context) bool {
	return HasKey(ctx, requestsAuditKey)
}

// RequestEndAtHalfClose marks an outgoing watch stream. Its server answers a half-close as it would a shutdown.
func RequestEndAtHalfClose(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, endsAtHalfCloseKey, "true")
}

// EndsAtHalfClose reports whether an incoming call was marked with RequestEndAtHalfClose.
func EndsAtHalfClose(ctx context.Context) bool {
	return HasKey(ctx, endsAtHalfCloseKey)
}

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
	return HasKey(ctx, readsHistoryKey)
}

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

// AllowWithoutQuorum marks an outgoing Snapshot, MemberList or Status call as one that accepts whatever state the
// member has.
func AllowWithoutQuorum(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, withoutQuorumKey, "true")
}

// IsAllowedWithoutQuorum reports whether an incoming call was marked with AllowWithoutQuorum.
func IsAllowedWithoutQuorum(ctx context.Context) bool {
	return HasKey(ctx, withoutQuorumKey)
}

type ownCallKey struct{}

// WithOwnCall returns a context whose call a proxy sends with its own identity, and not on behalf of a client.
func WithOwnCall(ctx context.Context) context.Context {
	return context.WithValue(ctx, ownCallKey{}, true)
}

// IsOwnCall reports whether ctx is from WithOwnCall.
func IsOwnCall(ctx context.Context) bool { return ctx.Value(ownCallKey{}) != nil }
