package segment

import (
	"fmt"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment/index"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// logState is the end of the log at one moment.
type logState struct {
	// Header is that of the newest revision.
	Header kv.RevisionHeader
	// End is the address of the next record.
	End         record.Address
	RecordCount int64
}

// reader implements storage.Reader for views and for the writer.
type reader struct {
	engine *Engine
	files  *fileSet
	keys   index.Snapshot
	log    logState
	// meter can be nil.
	meter storage.Meter
}

// The work, in the unit of storage.Meter, of skipping a key in the index and a record in the log.
const (
	headWork   = storage.VersionWork / 32
	recordWork = storage.VersionWork / 4
)

func (r *reader) addWork(work int) error {
	if r.meter == nil {
		return nil
	}
	return r.meter.AddWork(work)
}

func getLoadWork(version *kv.KeyValue) int {
	return storage.VersionWork + len(version.Key) + len(version.Value)
}

// view implements storage.View.
type view struct{ reader }

// WithMeter implements storage.View.
func (v *view) WithMeter(meter storage.Meter) storage.Reader {
	metered := v.reader
	metered.meter = meter
	return &metered
}

// Release implements storage.View.
func (v *view) Release() {
	v.engine.releaseFiles(v.files)
	v.files = nil
}

// GetRevision implements storage.Reader.
func (r *reader) GetRevision() kv.Revision { return r.log.Header.Revision }

// checkRevision refuses a revision whose state is not stored. A read of it would look like corruption.
func (r *reader) checkRevision(revision kv.Revision) error {
	oldestRevision := r.files.expired.LastHeader.Revision
	if revision > r.GetRevision() || (revision < oldestRevision && oldestRevision > kv.InitialRevision) {
		return fmt.Errorf("revision %d is outside the stored revisions %d to %d", revision, oldestRevision, r.GetRevision())
	}
	return nil
}

// GetHeader implements storage.Reader.
func (r *reader) GetHeader(revision kv.Revision) (header kv.RevisionHeader, err error) {
	switch {
	case revision <= kv.InitialRevision:
		return kv.RevisionHeader{Revision: kv.InitialRevision}, nil
	case revision >= r.GetRevision():
		return r.log.Header, nil
	}
	if err := r.checkRevision(revision); err != nil {
		return header, err
	}
	err = r.engine.runRead(func() (err error) {
		_, header, err = r.files.findRevisionEnd(revision, r.log.End)
		return err
	})
	return header, err
}

// Get implements storage.Reader.
func (r *reader) Get(key []byte, revision kv.Revision, withValue bool) (version kv.KeyValue, err error) {
	if err := r.checkRevision(revision); err != nil {
		return version, err
	}
	head := r.keys.GetHead(key)
	if wasLive, isKnown := head.WasLive(revision); isKnown && !wasLive {
		return version, r.addWork(storage.VersionWork)
	}
	var task loadTask
	put := &task.put
	err = r.engine.runRead(func() error {
		isFound, err := r.files.findVersion(head.Address, revision, put)
		if !isFound || !put.IsPut() {
			return err
		}
		if withValue {
			err = r.addValueWork(&task, put)
		}
		if err == nil {
			version, err = r.files.loadPut(put, withValue, &r.engine.hotValues, allocateOnHeap)
		}
		return err
	})
	if err == nil && version.Value != nil && put.Address == head.Address {
		// The proposer of an update reads the current version shortly before the writer needs it.
		r.engine.hotValues.addVersion(put.Address, &version)
	}
	if err != nil {
		return version, err
	}
	return version, r.addWork(getLoadWork(&version) - task.reportedWork)
}

// Count implements storage.Reader.
func (r *reader) Count(keys kv.Range, revision kv.Revision) (count int64, err error) {
	if err := r.checkRevision(revision); err != nil {
		return 0, err
	}
	err = r.engine.runRead(func() (err error) {
		count, err = r.keys.Count(keys, revision, r)
		return err
	})
	return count, err
}

// AddHeadWork implements index.Resolver.
func (r *reader) AddHeadWork(headCount int) error { return r.addWork(headCount * headWork) }

// ReadWasLive implements index.Resolver.
func (r *reader) ReadWasLive(head index.Head, revision kv.Revision) (bool, error) {
	err := r.addWork(storage.VersionWork)
	if err != nil {
		return false, err
	}
	var version record.Record
	isFound, err := r.files.findVersion(head.Address, revision, &version)
	return isFound && version.IsPut(), err
}

// ScanKeys implements storage.Reader.
func (r *reader) ScanKeys(query storage.KeyQuery, visit func(*kv.KeyValue) bool) error {
	// Without values, workers would save a third of the time for twice the CPU, which only the writer should pay.
	return r.scanVersions(query, !query.WithValues, func(task *loadTask) bool { return visit(&task.event.Current) })
}

func (r *reader) scanVersions(query storage.KeyQuery, isSerial bool, visit func(*loadTask) bool) error {
	if err := r.checkRevision(query.Revision); err != nil {
		return err
	}
	var visitedCount int64
	produce := func(output *loader) (err error) {
		if output.isSerial = isSerial; !isSerial && !query.WithValues {
			output.batchSizeLimit = maxKeysOnlyBatchSize
		}
		r.keys.ScanHeads(query.Keys, query.Revision, func(head index.Head) bool {
			// An imported key was created before its first record.
			if head.FirstLiveRevision > query.Revision ||
				head.Revision <= query.Revision && !query.Filter.MayMatch(head.Revision, head.MembershipRevision) {
				err = r.addWork(headWork)
				return err == nil
			}
			if query.Limit > 0 {
				output.batchSize = int(min(max(query.Limit-visitedCount, 1), maxBatchSize))
			}
			return output.addAddress(head.Address)
		})
		return err
	}
	load := func(task *loadTask, memory *chunkAllocator) error {
		isFound, err := r.files.findVersion(task.address, query.Revision, &task.put)
		if !isFound || !task.put.IsPut() {
			return err
		}
		if query.WithValues {
			err = r.addValueWork(task, &task.put)
		}
		if err == nil {
			task.event.Current, err = r.files.loadPut(&task.put, query.WithValues, nil, memory.allocateBytes)
		}
		return err
	}
	return r.loadInOrder(produce, load, func(task *loadTask) bool {
		if version := &task.event.Current; !version.Exists() || !query.Filter.Matches(version.ModRevision, version.CreateRevision) {
			return true
		}
		visitedCount++
		return visit(task) && visitedCount != query.Limit
	})
}
