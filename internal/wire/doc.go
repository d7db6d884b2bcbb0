// Package wire encodes the protobuf messages of watches and ranges by hand, so that values are shared between streams
// or copied only once, and provides the gRPC codec that sends them.
//
// The encoded bytes equal those of proto.Marshal, except for the field order of a range response. The functions are
// safe for concurrent use.
package wire
