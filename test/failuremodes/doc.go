// Package failuremodes reproduces the conditions of faults that were reported against etcd and compatible stores.
// README.md in this directory maps each fault to its test.
//
// The members run in the test's process, with the production replica and gRPC server, on an in-memory disk and
// network. A test can therefore stall a sync, cut the power or hold back messages at an exact point.
package failuremodes
