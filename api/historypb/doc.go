// Package historypb holds the messages and gRPC stubs of the History service, version 1. history.proto is the
// specification. Within version 1, fields are only added.
//
// Most programs use package client instead.
package historypb

//go:generate ../generate.sh

const (
	// MaxRestoreKeys is the largest number of keys that one Restore call changes or guards.
	MaxRestoreKeys = 20_000
	// MaxRestoreBytes is the largest total size of the values that one Restore call writes. Values sent in the
	// request also count toward the server's --max-request-bytes.
	MaxRestoreBytes = 128 << 20
	// MaxRestoreStreamBytes is the largest total size of the messages of one RestoreStream call.
	MaxRestoreStreamBytes = 32 << 20
)

// ValuePrefixConflict is part of the message with which a restore fails because of a RangeGuard's updated_value_prefix.
const ValuePrefixConflict = "was updated to a value with a guarded prefix"
