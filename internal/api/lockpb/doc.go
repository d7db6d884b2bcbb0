// Package lockpb holds the generated code of etcd's Lock and Election services, which etcd publishes only in its server
// module. api/generate.sh regenerates it.
package lockpb
