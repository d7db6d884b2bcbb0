// Package grpcserver serves gRPC over HTTP/2 with few system calls and goroutine switches. It runs the handlers that
// protoc generates for grpc-go. See journal/grpc-server.md.
//
// A connection has one goroutine, its reader. Whoever has output writes it to the socket without blocking, and a Batch
// combines the output of many calls into one write for each connection. Only a connection whose socket is full gets a
// writer goroutine, so a slow client delays no other. An InlineHandler serves a unary call without a goroutine.
//
// limits.go lists the bounds on what a client can make the server hold.
package grpcserver
