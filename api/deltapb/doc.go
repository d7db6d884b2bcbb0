// Package deltapb holds the messages and gRPC stubs of the Delta service, version 1. delta.proto is the specification.
// Within version 1, fields are only added.
//
// Most programs use package client instead.
package deltapb

import "time"

const (
	// MaxRangeCount is the largest number of elements in each list of a Selection.
	MaxRangeCount = 1024
	// MaxStripeCount is the largest number of stripes of one subscription.
	MaxStripeCount = 8
	// HeartbeatInterval is the longest time between two responses of Subscribe.
	HeartbeatInterval = 250 * time.Millisecond
)
