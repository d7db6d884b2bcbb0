// Package dataset defines the keys and values of the benchmark workloads.
//
// Keys and value bodies are pure functions of an object's index and version, so no process stores
// them. Every value ends with a Trailer whose checksum binds it to its key and version; any reader can
// therefore verify it without knowing the writer. All types are immutable and safe for concurrent use.
package dataset
