// Package rpcmeta declares the gRPC metadata with which revstore extends the etcd API, and sets and reads it.
package rpcmeta

// Keys that a relay or the gateway adds to a call.
const (
	// CallerKey is the metadata to which each relay of a call appends the encoded auth.Credentials of its own client.
	CallerKey = "revstore-caller"
	// ForwardedForKey is the metadata to which each relay of an audited call appends the address of its client.
	ForwardedForKey = "revstore-forwarded-for-bin"
	// ForwardedKey marks a call that another member has forwarded. Its value identifies that member's client.
	ForwardedKey = "revstore-forwarded"
	// SharedConnectionKey marks a call whose connection also carries the calls of other clients, as a proxy's does.
	// Each proxy appends a value that identifies its client. One of c534272 appends "true".
	SharedConnectionKey = "revstore-shared-connection"
	// ElapsedKey holds the milliseconds that a call has waited on its relays. See package deadline.
	ElapsedKey = "revstore-elapsed-ms"
	// RenewalPathKey marks a half-closed call with a batch of lease renewals. Each relay appends its id.
	RenewalPathKey = "revstore-renewal-path"
	// RenewalProbeKey marks such a call that only asks for a read barrier. It renews lease 0, which never exists, so a
	// server of c534272 also answers it only after it has reached a leader.
	RenewalProbeKey = "revstore-renewal-probe"
	// RenewalHeartbeatKey marks the Delta.Subscribe call with which a proxy of c534272 monitors a connection for renewals.
	RenewalHeartbeatKey = "revstore-renewal-heartbeat"
	// GatewayClientKey identifies the HTTP connection of a call of the JSON gateway.
	GatewayClientKey = "revstore-gateway-client"
	// GatewayCallKey identifies the HTTP request of a unary call of the JSON gateway.
	GatewayCallKey = "revstore-gateway-call"
)

// LinkKey is the metadata of every call of an upstream.FailoverClient. Its value is ProxyLink or ClientLink.
const (
	LinkKey    = "revstore-link"
	ProxyLink  = "proxy"
	ClientLink = "client"
)

// Keys of Delta.Subscribe. See docs/formats/delta-stream.md.
const (
	// StripeTokenKey gives a subscription a secret token.
	StripeTokenKey = "revstore-stripe-token" //nolint:gosec // This is no credential.
	// StripeKey makes the call a stripe of a subscription. It holds that token, a slash and an index.
	StripeKey = "revstore-stripe"
	// OmitValuesKey asks for deltapb.SubscribeResponse.OmittedValueSizes.
	OmitValuesKey = "revstore-omit-values"
)

// These keys announce the formats that a client of WatchBatches decodes.
const (
	AcceptsZstdKey = "accepts-zstd-blocks"
	AcceptsLZ4Key  = "accepts-lz4-blocks"
)

// AwaitedProxiesKey is the trailer with which a proxy refuses Delta.Subscribe before its first session. It holds the
// link ids of that proxy and of all that it waits for.
const AwaitedProxiesKey = "revstore-awaited-proxies-bin"

// BuildKey is the header of a Status response that holds the server's version.
const BuildKey = "revstore-build"

const (
	requestsAuditKey   = "revstore-audit"
	endsAtHalfCloseKey = "revstore-ends-at-half-close"
	readsHistoryKey    = "revstore-history"
	reasonKey          = "revstore-reason-bin"
	withoutQuorumKey   = "revstore-backup-without-quorum"
)
