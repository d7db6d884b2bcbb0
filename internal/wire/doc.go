// Package wire encodes the protobuf messages of the watch path by hand, so that values are shared between streams
// instead of being copied into each message, and provides the gRPC codec that sends them.
//
// The encoded bytes equal those of proto.Marshal. The package has no mutable state.
package wire
