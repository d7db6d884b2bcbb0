package segment

import (
	"fmt"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment/index"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// indexBlockBytes is the size of a frame of the index file, the unit in which Open decodes it in parallel.
const indexBlockBytes = 256 << 10

// checkpointKeys is the index at a checkpoint.
type checkpointKeys struct {
	index.Snapshot
	usage keyUsage
	// These report that the checkpoint has clusterversion.IndexLifetimes and clusterversion.IndexLeases.
	hasLifetimes, hasLeases bool
}

// writeIndexFile writes the index as of the persisted checkpoint.
func (j *job) writeIndexFile() error {
	e := j.engine
	keys, usage := e.maintenance.checkpointKeys.Snapshot, e.maintenance.checkpointKeys.usage
	info := indexFileInfo{Log: e.persisted.Log, BaseRevision: e.persisted.Retention.BaseRevision}
	info.HasLifetimes, info.HasLeases = e.maintenance.checkpointKeys.hasLifetimes, e.maintenance.checkpointKeys.hasLeases
	file := &storedFile{name: fmt.Sprintf("%016x-%016x%s", info.Log.End, info.BaseRevision, indexSuffix)}
	j.outputs = append(j.outputs, file)

	encoder := index.BlockEncoder{HasLifetimes: info.HasLifetimes}
	leases := leaseEncoder{files: j.files, previous: newLeaseCursor(j.files.indexFile, &e.persisted.Index)}
	addFrame := func(body []byte) {
		offset := file.sizeBytes.Load() + int64(len(j.pending))
		info.blockOffsets = append(info.blockOffsets, offset)
		j.pending = record.AppendFrame(j.pending, uint32(offset), body)
	}
	finishBlock := func() {
		if addFrame(encoder.FinishBlock()); info.HasLeases {
			addFrame(leases.finishBlock())
		}
	}
	var keyCount int64
	var err error
	keys.Scan(kv.Range{}, info.BaseRevision, func(key []byte, head index.Head) bool {
		// Only an update overwrites a head of a frozen index, so the key has a version at the checkpoint.
		if head.Revision > info.Log.Header.Revision {
			var version record.Record
			if _, err = j.files.findVersion(head.Address, info.Log.Header.Revision, &version); err != nil {
				return false
			}
			head.Address, head.Revision, head.HasLease = version.Address, version.Revision, version.Lease != 0
		}
		if info.HasLeases && head.HasLease {
			if err = leases.addRecord(head.Address); err != nil {
				return false
			}
		}
		encoder.AddKey(key, head)
		keyCount++
		if encoder.GetBlockBytes() >= min(indexBlockBytes, e.options.StepBytes) {
			finishBlock()
			err = j.advanceStep()
		}
		return err == nil
	})
	if err != nil {
		return err
	}
	finishBlock()
	if err := j.completeOutput(); err != nil {
		return err
	}
	updated := *e.persisted
	info.SnapshotFile = file.describeFile()
	updated.Index = info
	return j.commitOutputs(&updated, func(set *fileSet) (obsoleteFiles []*storedFile) {
		if set.indexFile != nil {
			obsoleteFiles = append(obsoleteFiles, set.indexFile)
		}
		set.indexFile, e.indexedCreatedBytes, e.maintenance.indexedKeyCount = file, usage.createdBytes, keyCount
		return obsoleteFiles
	})
}

// loadIndex returns the tree in the index file, with the later records applied. It sets info.blockOffsets, and
// accounts for the keys.
func (e *Engine) loadIndex(info *indexFileInfo) (*index.Tree, error) {
	builder := index.Loader{HasLifetimes: info.HasLifetimes}
	file, window := e.files.indexFile, scanWindow{}
	for offset := int64(0); file != nil && offset < file.sizeBytes.Load(); {
		window.advanceTo(file, offset)
		body, frameBytes, err := file.readFrameBody(offset, uint32(offset))
		if isLeaseFrame := info.HasLeases && len(info.blockOffsets)%2 == 1; err == nil && !isLeaseFrame {
			err = builder.AddBlock(body)
		}
		if err != nil {
			return nil, err
		}
		info.blockOffsets = append(info.blockOffsets, offset)
		offset += int64(frameBytes)
	}
	err := e.addReplayedRecords(&builder, info.Log.End)
	if err != nil {
		return nil, err
	}
	parts := make([]loadedKeys, builder.GetPartCount())
	err = runWorkers(e.countWorkers(len(parts)*minTasksPerWorker), len(parts), func(position int) error {
		err := builder.MergePart(position)
		var part loadedKeys
		builder.ScanPart(position, func(keyBytes int, head index.Head) { part.addKey(keyBytes, head, info.Log.Header.Revision) })
		parts[position] = part
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, part := range parts {
		e.usage.tombstoneBytes += part.usage.tombstoneBytes
		e.usage.createdBytes += part.usage.createdBytes
		e.maintenance.indexedKeyCount += part.indexedCount
	}
	return builder.BuildTree()
}

// addReplayedRecords passes the records from start on to builder. Each worker reads consecutive files.
func (e *Engine) addReplayedRecords(builder *index.Loader, start record.Address) error {
	files := e.files.files[max(e.files.findFile(start), 0):]
	lists := make([]*index.ChangeList, e.countWorkers(len(files)*minTasksPerWorker))
	for worker := range lists {
		lists[worker] = builder.NewChangeList()
	}
	return runWorkers(len(lists), len(lists), func(worker int) error {
		share := fileSet{files: files[len(files)*worker/len(lists) : len(files)*(worker+1)/len(lists)]}
		return share.scanFiles((*dataFile).scanSummary, start, e.log.End, func(current *record.Record) bool {
			if current.Kind != record.EmptyRevision {
				lists[worker].AddRecord(current)
			}
			return true
		})
	})
}
