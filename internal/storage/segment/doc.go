// Package segment is the storage engine: a log of delta-encoded events in revision order, cut into immutable files,
// and an in-memory index from each key to its newest record. docs/formats/segment.md describes the files.
//
// # Addresses
//
// A record's address is its byte position in the log of all records ever appended, and never changes. Records link
// to earlier versions of their key by address, and the index holds addresses. A log file stores a range of
// addresses as it was appended. A packed file stores a subset of a range, with a table from address to offset.
// Expiry replaces the oldest log file by a packed file with the versions that are still needed, so it changes
// neither the index nor any other record, and shares no lock with the writer while it works. A log file of
// incompressible values stays as it is at first, with a bitmap of its dead records.
//
// # Determinism
//
// The bytes of a log file depend only on the sequence of Append and SetBaseRevision calls. Members that apply the
// same Raft log therefore have identical files, and a snapshot transfer skips them.
//
// # Concurrency
//
// The writer appends to a memory buffer, and touches the disk only if Maintain falls far behind. Views read
// without locks. Engine.mutex is held only to exchange pointers, never during I/O. Reads of many records use several
// goroutines, but only on a file system with memory mappings, so that a simulated one sees a fixed order of calls.
//
// # Space
//
// Stats.ReserveBytes bounds what deletions and background jobs write. A job is sized for the free space, and ends
// without an error before it would fill the disk. A mapped file holds no descriptor.
//
// # Durability
//
// The manifest is the only mutable file and is replaced atomically. Everything it names was synced before, and Open
// removes everything else. Expiry acts on the base revision of the persisted checkpoint. A failed write of Maintain or
// of a checkpoint, as on a full disk, changes nothing and can be retried. After a failed sync, all later ones fail.
// Once any read finds damage, Maintain returns that error too, so that the owner replaces the directory.
package segment
