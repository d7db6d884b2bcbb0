// Package protofield reads and appends single protobuf fields, for code that cannot afford the copies and allocations
// of generated messages or must preserve unknown fields.
//
// The package has no mutable state. A Reader belongs to one goroutine.
package protofield
