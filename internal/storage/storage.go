// Package storage defines the interface between the state machine and the engine that keeps versions on disk.
//
// An engine holds the state of every key at a base revision, and every event after it. It knows nothing of Raft,
// transactions, lease expiry or time windows. It does not sync on the write path: after a crash it reopens at
// exactly its last persisted checkpoint, and the Raft log supplies the rest.
package storage

import (
	"bytes"
	"errors"
	"io"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

// A disk counts as full with less free space than Stats.ReserveBytes, MarginBytes, and the difference between
// MaxLogBytes and the size of the Raft log.
const (
	MarginBytes = 256 << 20
	// MaxLogBytes covers the retained entries, those of the next checkpoint, and preallocated files.
	MaxLogBytes = 448 << 20
)

// HysteresisDivisor is the fraction of its quota or its index limit by which a full member must fall below that.
const HysteresisDivisor = 20

var (
	// ErrCorrupt reports that persisted data is missing or fails its checksum.
	ErrCorrupt = errors.New("storage is corrupt")
	// ErrUnknownFormat reports a directory written in a format version that this build cannot read.
	ErrUnknownFormat = errors.New("unknown storage format")
)

// OpenFunc opens the engine in directory. A missing or empty directory yields an empty engine at
// kv.InitialRevision with base revision zero.
type OpenFunc func(fileSystem vfs.FS, directory string) (Engine, error)

// Reader reads versions. A revision argument must lie between the base revision and GetRevision, inclusive.
//
// Scans stop when visit returns false. The arguments of visit, and their byte slices, are valid only during that
// call.
type Reader interface {
	// GetRevision returns the newest revision.
	GetRevision() kv.Revision
	// GetHeader returns the header of the newest revision at or below revision. For kv.InitialRevision and
	// below, it returns a header with only Revision set to kv.InitialRevision.
	GetHeader(revision kv.Revision) (kv.RevisionHeader, error)
	// Get returns key as of revision, or the zero value if it was not live. The result's slices are immutable
	// and stay valid.
	Get(key []byte, revision kv.Revision, withValue bool) (kv.KeyValue, error)
	// Count returns the number of keys in the range that were live at revision.
	Count(keys kv.Range, revision kv.Revision) (int64, error)
	// ScanKeys visits the keys in the range that were live at revision, in ascending key order.
	ScanKeys(query KeyQuery, visit func(*kv.KeyValue) bool) error
	// ScanEvents visits the matching events in the order in which they were appended, or in reverse.
	ScanEvents(query EventQuery, visit func(*kv.RevisionHeader, *kv.Event) bool) error
}

// KeyQuery selects keys for Reader.ScanKeys.
type KeyQuery struct {
	Keys     kv.Range
	Revision kv.Revision
	Filter   RevisionFilter
	// Limit ends the scan after that many visits, and bounds read-ahead. Zero means no limit.
	Limit int64
	// WithValues loads Value. Every other field is always set.
	WithValues bool
}

// RevisionFilter selects versions by inclusive bounds on their revisions. A bound of zero is disabled.
type RevisionFilter struct {
	MinModRevision, MaxModRevision       kv.Revision
	MinCreateRevision, MaxCreateRevision kv.Revision
}

// Matches reports whether the filter selects a version with the given revisions.
func (f *RevisionFilter) Matches(modRevision, createRevision kv.Revision) bool {
	return f.MayMatch(modRevision, createRevision) && (f.MaxCreateRevision == 0 || createRevision <= f.MaxCreateRevision)
}

// MayMatch is Matches for a version whose creation revision is only known to be at most maxCreateRevision.
func (f *RevisionFilter) MayMatch(modRevision, maxCreateRevision kv.Revision) bool {
	return modRevision >= f.MinModRevision && (f.MaxModRevision == 0 || modRevision <= f.MaxModRevision) &&
		maxCreateRevision >= f.MinCreateRevision
}

// EventQuery selects events for Reader.ScanEvents.
type EventQuery struct {
	Keys kv.Range
	// KeyContains, if not empty, omits the events whose key does not contain it, without loading their values.
	KeyContains []byte
	// MinRevision and MaxRevision are inclusive. MinRevision is above the base revision.
	MinRevision kv.Revision
	MaxRevision kv.Revision
	Descending  bool
	// BeforeKey, if it has an event in MaxRevision, omits that event and the later ones. It requires Descending, and
	// lets a scan resume inside a large revision.
	BeforeKey []byte
	// AfterKey is the counterpart for an ascending scan. If it has an event in MinRevision, it omits that event and the
	// earlier ones.
	AfterKey []byte
	// DeletionsOnly omits the puts, without loading their values.
	DeletionsOnly bool
	// WithPrevious loads Event.Previous, with its value. Otherwise it is the zero value.
	WithPrevious bool
	// AcceptsDelta, if not nil, selects the keys whose previous version the caller has. For those, the engine may omit
	// Event.Previous, and may set Event.Delta in place of Current.Value. Several goroutines may call it at once.
	AcceptsDelta func(key []byte) bool
	// ReadAheadBytes, if not zero, is the size of keys and values after which visit is expected to end the scan. It
	// affects only speed.
	ReadAheadBytes int
}

// MatchesKey reports whether the query selects the events of key.
func (q *EventQuery) MatchesKey(key []byte) bool {
	return q.Keys.Contains(key) && bytes.Contains(key, q.KeyContains)
}

// PrefetchQuery is the argument of Writer.Prefetch. The engine retains the keys until the announcement is
// replaced, or until the next Publish.
type PrefetchQuery struct {
	Keys       [][]byte
	WithValues bool
	// PredictPut, which is optional and requires WithValues, lets the engine also encode values in parallel. It receives
	// the current version of Keys[index], and returns Current.Value and Delta of the key's probable next event, or nil.
	// Prefetch calls it at most once for each index, possibly from several goroutines. It may call Get and ScanEvents.
	PredictPut func(index int, current *kv.KeyValue) (value, valueDelta []byte)
	// OmitValues is optional. If the engine still has the Event.ValueHash of the current version of Keys[index], it may
	// call it before PredictPut. True means that the current value is not needed, and that the next event may omit its values.
	OmitValues func(index int, modRevision kv.Revision, valueHash uint64) bool
	// OmitsUnhashed lets the engine also call OmitValues for a version whose hash it lacks, with zero.
	OmitsUnhashed bool
}

// KeyPreparer is implemented by the views of an engine that gains from Writer.Prefetch.
type KeyPreparer interface {
	// PrepareKeys does the work of Writer.Prefetch concurrently with the writer, for about maxValueBytes of values at
	// most. The versions that it passes to the callbacks of query can be newer than the view, and outdated when it returns.
	PrepareKeys(query PrefetchQuery, maxValueBytes int) PreparedKeys
}

// PreparedKeys is opaque. It can be passed to Writer.AdoptKeys once.
type PreparedKeys any

// View is an immutable Reader of one published revision. It is safe for concurrent use, never blocks the writer,
// and stays readable, even after the base revision advances or the engine is closed, until Release.
type View interface {
	Reader
	// WithMeter returns a Reader of the view, for one goroutine, that reports its work to meter.
	WithMeter(meter Meter) Reader
	Release()
}

// Meter limits the work of a read, including that on versions which it skips.
type Meter interface {
	// AddWork takes work in bytes, of which loading a version counts its size plus VersionWork. An error ends the read.
	AddWork(work int) error
}

// VersionWork is the number of bytes that take as long to load as finding a version does.
const VersionWork = 512

// Writer is the part of an engine that only the apply goroutine uses. Its Reader methods see every appended event,
// published or not. The visit of ScanKeys may append an event of the visited key; no other visit may append. After any
// error the engine must be closed.
type Writer interface {
	Reader
	// Prefetch announces that the current versions of keys will be read or replaced before the next Publish, so that
	// the engine can load them in parallel. It replaces the last announcement, and affects only speed.
	Prefetch(query PrefetchQuery)
	// PreloadKeys starts reading the current versions of keys, which it retains, into the page cache. It affects only speed.
	PreloadKeys(keys [][]byte)
	// AdoptKeys is Prefetch for the query of prepared. It ignores the keys that have changed since, and all keys if
	// prepared is nil or from another engine.
	AdoptKeys(prepared PreparedKeys)
	// BeginRevision starts a revision above GetRevision. Only imports and backup restores skip revisions or
	// leave one without events.
	BeginRevision(header kv.RevisionHeader) error
	// Append adds an event to the revision begun last. The engine may retain the event's values, but no key.
	// event.Previous is the key's current version, whose Value may be omitted if the event is a deletion.
	Append(event *kv.Event) error
	// SetBaseRevision allows the engine to discard what reads at revision and above do not need. The base
	// revision never decreases. With erase, Maintain promptly removes the discarded bytes from every file, also
	// after a restart.
	SetBaseRevision(revision kv.Revision, erase bool)
	// SealDeletions lets Maintain free the keys that were deleted so far as soon as the base revision has reached the
	// current revision, however little is appended later. It is called between revisions.
	SealDeletions()
	// SetClusterVersion lets the files of later checkpoints use the formats of version. It is not persisted.
	SetClusterVersion(version clusterversion.Version)
	// Publish makes every appended event visible to new views. It is called between revisions.
	Publish() error
	// Checkpoint captures the published state together with metadata, without waiting for the disk. The returned
	// function makes it durable; it runs on another goroutine, and returns before the next Checkpoint call.
	Checkpoint(metadata []byte) (persist func() error)
	// CaptureCheckpoint is Checkpoint for metadata that takes long to encode, and is passed to persist instead.
	CaptureCheckpoint() (persist func(metadata []byte) error)
	// ScanLeasedKeys visits every live key that has a lease.
	ScanLeasedKeys(visit func(key []byte, lease kv.LeaseID)) error
}

// Engine is a multiversion store. Methods outside Writer are safe to call from any goroutine.
type Engine interface {
	Writer
	// GetMetadata returns the metadata of the checkpoint that the engine was opened at, or nil if it had none.
	GetMetadata() []byte
	// AcquireView returns a view of the newest published revision.
	AcquireView() View
	// AcquireSnapshot pins the files of the newest persisted checkpoint.
	AcquireSnapshot() (Snapshot, error)
	// Maintain does one bounded step of background work, such as expiry, and reports whether more is pending.
	// While the writer appends concurrently, it can also return false to slow down, and expects a call 50 ms later.
	// It is called from one goroutine, which also runs the persist functions of checkpoints.
	Maintain() (hasMore bool, err error)
	// SetQuota makes Maintain free space earlier as Stats.DiskBytes approaches quotaBytes. Zero means no quota.
	SetQuota(quotaBytes int64)
	// SetOutOfSpace tells Maintain that puts are refused, so that it frees even the space that is costly to free.
	SetOutOfSpace(isOutOfSpace bool)
	// IsCold reports whether recent reads have waited for the disk, so that even one key repays a PrepareKeys.
	IsCold() bool
	// GetStats returns current sizes.
	GetStats() Stats
	// Close releases the engine without persisting it and does not touch its directory afterwards. Views and
	// snapshots stay readable until they are released.
	Close() error
}

// Stats describes an engine's resource use.
type Stats struct {
	DiskBytes int64
	// ReserveBytes is the free space with which the engine can persist what was published, delete every key, and
	// discard all history. Only puts need more.
	ReserveBytes int64
	// ObsoleteBytes is the size of the removed files that views and snapshots keep on the disk.
	ObsoleteBytes int64
	// CheckpointBytes is what each checkpoint writes, however little has changed.
	CheckpointBytes int64
	LiveKeyCount    int64
	// IndexBytes is the memory of the current key index, including tombstones.
	IndexBytes int64
	// ErasedRevision is the highest base revision, set with erase, whose discarded bytes are in no file any more.
	ErasedRevision kv.Revision
	// PauseCount is how often background jobs have paused for the writer.
	PauseCount int64
}

// Snapshot is a set of immutable files. A directory that holds exactly these files opens at the checkpoint.
type Snapshot interface {
	// GetMetadata returns the metadata of the checkpoint.
	GetMetadata() []byte
	// ListFiles returns the files.
	ListFiles() []SnapshotFile
	// GetReader returns the content of the file with the given name. It is valid until Release.
	GetReader(name string) (io.ReaderAt, error)
	// DisableRepair keeps the damage that later readers find from failing the engine's Maintain.
	DisableRepair()
	Release()
}

// SnapshotFile describes one file of a Snapshot.
type SnapshotFile struct {
	Name      string
	SizeBytes int64
	// Digest identifies the content, so that a receiver can reuse a file it has. It is empty if unknown.
	Digest string
}
