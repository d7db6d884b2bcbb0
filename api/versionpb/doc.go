// Package versionpb holds the messages and gRPC stubs of the ClusterVersion service, version 1, which
// "revctl cluster-version" calls. version.proto is the specification.
package versionpb
