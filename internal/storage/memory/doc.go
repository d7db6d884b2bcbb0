// Package memory is the reference storage.Engine: the model that the real engine is compared with, and the engine
// for unit tests of the layers above it.
//
// It keeps every version in memory for the life of the process, and discards old ones only from its checkpoint, which
// is one checksummed file. It is stricter than the interface requires: a read outside the retained revisions, or an
// event that breaks the contract of storage.Writer, returns an error.
package memory
