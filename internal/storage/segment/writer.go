package segment

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/delta"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment/index"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

const (
	minBufferBytes = 16 << 10
	// A Publish prunes tombstones from one index leaf per event, or from idlePruneLeafCount if it has no events.
	idlePruneLeafCount = 256
	// Expiry seals no log file below this fraction of Options.FileBytes, however often the base revision advances.
	minSealedDivisor = 16
	// The size of a log file doubles, up to maxFileSizeShift times, with every defaultFilesPerSize files in the window.
	// Each takes a mapping, of which Linux allows a process 65,530. A window of 3 TB has about 40,000 files.
	defaultFilesPerSize = 8192
	maxFileSizeShift    = 3
)

// writer is the state of the apply goroutine. Its reader sees every appended event.
type writer struct {
	reader
	tree    *index.Tree
	encoder valueEncoder
	frame   []byte
	// isRevisionEmpty is true from BeginRevision until the revision has a record.
	isRevisionEmpty bool
	retention       retention
	usage           keyUsage
	clusterVersion  clusterversion.Version
	// sharedBaseRevision is retention.BaseRevision for other goroutines.
	sharedBaseRevision atomic.Int64
	// fileSizeShift is the result of computeFileSizeShift at the start of the active file. It sizes only buffers.
	fileSizeShift atomic.Int32
	// prefetched can be nil.
	prefetched *prefetchTable
	// visitedTask holds the current record of the key that ScanKeys is visiting, or is nil.
	visitedTask *loadTask
	// loaded is the result of getKeyState for a key that is not prefetched.
	loaded keyState
	// hotValues is shared with the Get of every view.
	hotValues valueCache
}

// retention holds the arguments of SetBaseRevision.
type retention struct {
	BaseRevision kv.Revision
	// EraseRevision is the highest base revision that was set with erase.
	EraseRevision kv.Revision
}

// BeginRevision implements storage.Writer.
func (w *writer) BeginRevision(header kv.RevisionHeader) error {
	if header.Revision <= w.GetRevision() {
		return fmt.Errorf("begin revision %d: not above the newest revision %d", header.Revision, w.GetRevision())
	}
	if err := w.finishRevision(); err != nil {
		return err
	}
	w.log.Header, w.isRevisionEmpty = header, true
	return nil
}

func (w *writer) finishRevision() error {
	if !w.isRevisionEmpty {
		return nil
	}
	return w.appendRecord(&record.Record{RevisionHeader: w.log.Header, Address: w.log.End, Kind: record.EmptyRevision})
}

// Append implements storage.Writer.
func (w *writer) Append(event *kv.Event) error {
	current := &event.Current
	state, err := w.getKeyState(current.Key)
	if err != nil {
		return err
	}
	added := record.Record{
		RevisionHeader: w.log.Header, Address: w.log.End, Kind: record.Create,
		CreateRevision: current.CreateRevision, Version: current.Version, Lease: current.Lease,
	}
	if dictionary := w.getDictionary(); dictionary == state.newest.Dictionary {
		added.ReuseKeyPrefix(current.Key, &state.newest)
	} else {
		added.SetKey(current.Key, dictionary)
	}
	if state.newest.Address != 0 {
		added.LinkTo(&state.newest)
	}
	switch {
	case event.OmitsValues():
		err = w.setDelta(&added, state, event)
	case !event.IsDelete():
		err = w.setValue(&added, state, event)
	case isLive(&state.newest):
		added.Kind = record.Delete
	default:
		err = fmt.Errorf("append deletion of %q at revision %d: the key is not live", current.Key, added.Revision)
	}
	if err != nil {
		return err
	}
	if err := w.appendRecord(&added); err != nil {
		return err
	}
	w.usage.addRecord(&added, len(current.Key))
	head := index.NewHead(&added)
	if head.IsLive {
		head.ValueHash = event.ValueHash
	}
	w.tree.SetHeadAt(state.cursor, current.Key, head)
	w.keys = w.tree.Snapshot
	return nil
}

// setDelta is setValue for an event that omits its values. It rebuilds them only if the record cannot be a delta.
func (w *writer) setDelta(put *record.Record, state *keyState, event *kv.Event) (err error) {
	put.ValueBytes, err = delta.GetTargetSize(event.Delta, math.MaxInt32)
	if err != nil {
		return fmt.Errorf("append update of %q at revision %d: %w", event.Current.Key, put.Revision, err)
	}
	deltaDepth := computeDeltaDepth(&state.newest, w.retention.BaseRevision)
	if deltaDepth > 0 && isSmallDelta(event.Delta, put.ValueBytes) {
		put.Kind, put.Encoding, put.DeltaDepth, put.Payload = record.Update, record.FromPrevious, deltaDepth, event.Delta
		return nil
	}
	complete := *event
	complete.Current.Value = make([]byte, put.ValueBytes)
	complete.Previous, err = w.loadCurrent(event.Current.Key, true)
	if err == nil {
		err = applyDelta(complete.Current.Value, complete.Previous.Value, event.Delta, put.Address)
	}
	if err != nil {
		return err
	}
	return w.setValue(put, state, &complete)
}

// setValue completes the record of a put.
func (w *writer) setValue(put *record.Record, state *keyState, event *kv.Event) error {
	encoded, deltaDepth := state.predicted.encoded, computeDeltaDepth(&state.newest, w.retention.BaseRevision)
	if !state.predicted.matchesEvent(event, deltaDepth, put.Dictionary) {
		encoded = w.encoder.encodePut(event, deltaDepth, put.Dictionary)
	}
	put.Encoding, put.DeltaDepth, put.Payload = encoded.encoding, encoded.deltaDepth, encoded.payload
	put.ValueBytes = len(event.Current.Value)
	if put.Encoding == record.FromPrevious && len(event.Previous.Value) != state.newest.ValueBytes {
		return fmt.Errorf("append update of %q at revision %d: previous value has %d bytes, expected %d",
			event.Current.Key, put.Revision, len(event.Previous.Value), state.newest.ValueBytes)
	}
	if isLive(&state.newest) {
		put.Kind = record.Update
		w.hotValues.addEventIfHot(put, event)
	}
	return nil
}

func (r *reader) getDictionary() *record.Dictionary {
	return &r.files.getActiveFile().dictionary.Dictionary
}

// appendRecord copies added to the buffer of the active log file.
func (w *writer) appendRecord(added *record.Record) error {
	w.frame = added.AppendTo(w.frame[:0])
	active := w.files.getActiveFile()
	usedBytes := int(active.getRecordBytes())
	buffer := *active.content.Load()
	if requiredBytes := usedBytes + len(w.frame); requiredBytes > len(buffer) {
		maxBytes := w.engine.options.getBufferBytes() << w.computeFileSizeShift()
		grown := make([]byte, max(requiredBytes, min(max(4*len(buffer), minBufferBytes), maxBytes)))
		copy(grown, buffer[:usedBytes])
		active.content.Store(&grown)
		buffer = grown
	}
	copy(buffer[usedBytes:], w.frame)
	active.trackRecord(added)
	w.log.End += record.Address(len(w.frame))
	w.log.RecordCount++
	w.isRevisionEmpty = false
	active.end.Store(uint64(w.log.End))
	fileBytes := w.engine.options.FileBytes
	if usedBytes += len(w.frame); usedBytes < fileBytes || usedBytes < fileBytes<<w.computeFileSizeShift() {
		return nil
	}
	if err := w.engine.runRead(w.replaceFullLogFile); err != nil {
		return err
	}
	return w.engine.limitUnwrittenFiles()
}

// computeFileSizeShift returns how often Options.FileBytes is doubled for the active log file.
func (w *writer) computeFileSizeShift() int {
	sealed := w.files.files[:len(w.files.files)-1]
	windowFileCount := len(sealed) - sort.Search(len(sealed), func(position int) bool {
		return sealed[position].lastHeader.Revision > w.retention.BaseRevision
	})
	return min(windowFileCount/cmp.Or(w.engine.options.filesPerSize, defaultFilesPerSize), maxFileSizeShift)
}

// replaceFullLogFile starts the next log file, with a new dictionary if the current one is missing or old.
// A raw file is followed by none, because samples of its keys would only oblige an erasure to rewrite that file.
func (w *writer) replaceFullLogFile() (err error) {
	full, options := w.files.getActiveFile(), w.engine.options
	next := full.dictionary
	period := record.Address(dictionaryFileCount * options.FileBytes)
	isDictionaryDue := next == emptyDictionary || full.start/period != full.getEnd()/period
	if isDictionaryDue && full.mix.isRaw() {
		next = emptyDictionary
	} else if isDictionaryDue {
		if next, err = w.files.trainDictionary(full, full.getMarks()[0].revision, options); err != nil {
			return err
		}
	}
	w.startLogFile(next)
	return nil
}

// startLogFile seals the active log file, or drops it if it is empty, and starts the next.
func (w *writer) startLogFile(next *dictionary) {
	sealed := w.files.getActiveFile()
	sealed.sealBaseRevision, sealed.allowsSummary = w.retention.BaseRevision, w.clusterVersion.Has(clusterversion.FileSummaries)
	w.fileSizeShift.Store(int32(w.computeFileSizeShift()))
	active := newLogFile(w.log.End, next)
	w.engine.replaceFiles(func(set *fileSet) []*storedFile {
		active.content.Store(w.engine.takeSpareBuffer())
		appendActiveFile := func(files []*dataFile) []*dataFile {
			if files[len(files)-1].start == active.start {
				files = files[:len(files)-1]
			}
			return append(slices.Clip(files), active)
		}
		set.files, w.engine.unwrittenFiles = appendActiveFile(set.files), appendActiveFile(w.engine.unwrittenFiles)
		return nil
	})
	w.refreshFiles()
}

func (w *writer) refreshFiles() {
	if previous := w.files; previous.next.Load() != nil {
		w.files = w.engine.acquireFiles()
		w.engine.releaseFiles(previous)
	}
}

// SetBaseRevision implements storage.Writer.
func (w *writer) SetBaseRevision(revision kv.Revision, erase bool) {
	w.retention.BaseRevision = max(w.retention.BaseRevision, revision)
	w.sharedBaseRevision.Store(int64(w.retention.BaseRevision))
	if erase {
		w.retention.EraseRevision = max(w.retention.EraseRevision, revision)
	}
	active := w.files.getActiveFile()
	sealRevision := w.retention.EraseRevision
	if active.getRecordBytes() >= int64(w.engine.options.FileBytes/minSealedDivisor) {
		sealRevision = w.retention.BaseRevision
	}
	marks := active.getMarks()
	if active.dictionary.isErasedBy(w.retention.EraseRevision) {
		w.startLogFile(emptyDictionary)
	} else if len(marks) > 0 && marks[0].revision <= sealRevision {
		// Only sealed files expire. Without this, a store with few writes would keep its oldest events indefinitely.
		w.startLogFile(active.dictionary)
	}
}

// SealDeletions implements storage.Writer.
func (w *writer) SealDeletions() {
	if active := w.files.getActiveFile(); active.hasDeletion {
		w.startLogFile(active.dictionary)
	}
}

// SetClusterVersion implements storage.Writer.
func (w *writer) SetClusterVersion(version clusterversion.Version) { w.clusterVersion = version }

// Publish implements storage.Writer.
func (w *writer) Publish() error {
	if err := w.finishRevision(); err != nil {
		return err
	}
	e := w.engine
	pruneLeafCount := int(w.log.RecordCount - e.publishedLog.RecordCount)
	if pruneLeafCount == 0 {
		pruneLeafCount = idlePruneLeafCount
	}
	w.tree.PruneTombstones(w.retention.BaseRevision, min(pruneLeafCount, idlePruneLeafCount))
	w.keys = w.tree.Freeze()
	w.releasePrefetchTable()
	e.mutex.Lock()
	e.publishedKeys, e.publishedLog, e.publishedUsage = w.keys, w.log, w.usage
	e.mutex.Unlock()
	w.refreshFiles()
	return nil
}

// Checkpoint implements storage.Writer.
func (w *writer) Checkpoint(metadata []byte) (persist func() error) {
	persistWith := w.CaptureCheckpoint()
	return func() error { return persistWith(metadata) }
}

// CaptureCheckpoint implements storage.Writer.
func (w *writer) CaptureCheckpoint() (persist func(metadata []byte) error) {
	e := w.engine
	captured := checkpoint{Log: e.publishedLog, Retention: w.retention}
	active := w.files.files[w.files.findFile(captured.Log.End)]
	captured.Active = activeFileInfo{Start: active.start, Dictionary: dictionaryReference{active.dictionary}}
	keys := checkpointKeys{Snapshot: e.publishedKeys, usage: e.publishedUsage}
	keys.hasLifetimes = w.clusterVersion.Has(clusterversion.IndexLifetimes)
	keys.hasLeases = w.clusterVersion.Has(clusterversion.IndexLeases)
	return func(metadata []byte) error {
		captured.Metadata = metadata
		return e.persistCheckpoint(captured, keys)
	}
}
