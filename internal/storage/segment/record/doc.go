// Package record encodes the checksummed frames of the segment engine's files, and the record that stores one event.
//
// All functions are pure. Decoders accept arbitrary input, return errors that match storage.ErrCorrupt, and return
// slices that alias the input. docs/formats/segment.md has the layouts.
package record
