// Package archivepb holds the messages and gRPC stubs of the Archive service, version 1, which "revctl archive run"
// calls. archive.proto is the specification.
package archivepb
