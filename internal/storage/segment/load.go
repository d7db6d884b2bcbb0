package segment

import (
	"sync"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment/index"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// loadStride saves a third of the time of encoding a value for up to 5% more bytes. See journal/cold-starts.md.
const loadStride = 2

var loadEncoders = sync.Pool{New: func() any {
	encoder := new(valueEncoder)
	encoder.codec.SetStride(loadStride)
	return encoder
}}

// LoadVersions adds keys to the base state of a new engine. They must be in ascending order, also across calls, but can
// have any revisions: the log is searched only above the base. Until FinishLoad, the engine must not be read or
// checkpointed. It retains no argument.
func (w *writer) LoadVersions(versions []kv.KeyValue) (err error) {
	keys, heads := make([][]byte, len(versions)), make([]index.Head, 0, len(versions))
	for position := range versions {
		keys[position] = versions[position].Key
	}
	for err == nil && len(heads) < len(versions) {
		heads, err = w.appendVersions(heads, versions[len(heads):])
	}
	if err == nil {
		err = w.tree.AppendKeys(keys, heads)
		w.keys = w.tree.Snapshot
	}
	return err
}

// appendVersions appends the records of versions to the log and their heads to heads, until the dictionary changes.
// Workers encode the later versions meanwhile.
func (w *writer) appendVersions(heads []index.Head, versions []kv.KeyValue) ([]index.Head, error) {
	records, dictionary := make([]record.Record, len(versions)), w.getDictionary()
	group := startWorkers(w.countWorkers(len(versions)), len(versions), func(start, end int) error {
		w.encodeVersions(records[start:end], versions[start:end], dictionary)
		return nil
	})
	defer group.stopWorkers()
	for claimIndex := range group.claims {
		err := group.waitForClaim(claimIndex)
		if err != nil {
			return nil, err
		}
		for position := group.claims[claimIndex].start; position < group.claims[claimIndex].end; position++ {
			added := &records[position]
			added.Address, w.log.Header = w.log.End, added.RevisionHeader
			heads, err = append(heads, index.NewHead(added)), w.appendRecord(added)
			w.usage.addRecord(added.Kind, added.GetKeyBytes())
			if err != nil || w.getDictionary() != dictionary {
				return heads, err
			}
		}
	}
	return heads, nil
}

// encodeVersions sets each of records, except its address, to the creation of the version with the same index.
func (w *writer) encodeVersions(records []record.Record, versions []kv.KeyValue, dictionary *record.Dictionary) {
	encoder := loadEncoders.Get().(*valueEncoder)
	defer loadEncoders.Put(encoder)
	encoder.indexes = w.encoder.indexes
	for position := range records {
		added, version := &records[position], &versions[position]
		*added = record.Record{
			RevisionHeader: kv.RevisionHeader{Revision: version.ModRevision}, Kind: record.Create,
			CreateRevision: version.CreateRevision, Version: version.Version, Lease: version.Lease,
		}
		added.SetKey(version.Key, dictionary)
		encoder.encodeValue(added, version.Value)
		added.Payload = encoder.detachPayload(added.Payload)
	}
}

// FinishLoad makes revision, which no loaded version exceeds, the current and the base revision.
func (w *writer) FinishLoad(revision kv.Revision) error {
	w.log.Header, w.isRevisionEmpty = kv.RevisionHeader{Revision: revision}, true
	err := w.finishRevision()
	w.SetBaseRevision(revision, false)
	return err
}
