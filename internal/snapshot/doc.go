// Package snapshot copies the files of a storage.Snapshot from one member to another.
//
// The receiver pulls. Fetch assembles the files in a staging directory, while the live directory stays in use, and
// Activate replaces the live directory. Recover must run before the engine is opened at start. The two directories must
// be on one file system, and calls on them must not overlap.
//
// Fetch can be interrupted anywhere, by an error or a crash of either side, and repeated with any source: complete
// files that have a digest are never transferred twice, and a partial one continues after its last chunk, unless the
// receiver crashed or its disk failed. After a crash, the live directory holds either the complete old state or the
// complete new one. The staging directory can be removed whenever Recover has run and no Fetch is in progress; that
// only loses progress.
//
// Fetch transfers several files at once, from several members. With a local source, it starts no goroutine and reads no clock.
//
// The formats are described in docs/formats/snapshot.md.
package snapshot
