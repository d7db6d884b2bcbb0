// Package rpc is a minimal gRPC client for load generation.
//
// A call is encoded and written to the socket on the caller's goroutine, and its response is
// handled on the connection's only reader goroutine, so a request costs no goroutine handoff. Starting
// a call never blocks: bytes that the socket or HTTP/2 flow control cannot take are queued. The
// client honours SETTINGS, flow control, PING and GOAWAY, and detects a silent peer by keepalive.
//
// All methods are safe for concurrent use. Callbacks run without any lock held, must not retain the
// message bytes, and delay the other calls of their connection while they run.
package rpc
