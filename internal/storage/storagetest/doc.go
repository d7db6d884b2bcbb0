// Package storagetest checks any storage.Engine against the reference engine, and measures it on difficult shapes of
// data.
//
// The property test uses rapid: -rapid.checks and -rapid.steps lengthen it, and -rapid.seed repeats a failure.
package storagetest
