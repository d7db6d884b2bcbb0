// Package clients tests the server with HTTP/2 implementations other than Go's: Python's grpcio, Node's @grpc/grpc-js
// and curl. .ci/install-tools installs the first two.
package clients
