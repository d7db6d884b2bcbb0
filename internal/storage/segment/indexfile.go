package segment

import (
	"fmt"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment/index"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// indexBlockBytes is the size of a frame of the index file, the unit in which Open decodes it in parallel.
const indexBlockBytes = 256 << 10

// writeIndexFile writes the index as of the persisted checkpoint.
func (j *job) writeIndexFile() error {
	e := j.engine
	keys := e.maintenance.checkpointKeys
	info := indexFileInfo{Log: e.persisted.Log, BaseRevision: e.persisted.Retention.BaseRevision}
	file := &storedFile{name: fmt.Sprintf("%016x-%016x%s", info.Log.End, info.BaseRevision, indexSuffix)}
	j.outputs = append(j.outputs, file)

	var encoder index.BlockEncoder
	finishBlock := func() {
		offset := file.sizeBytes.Load() + int64(len(j.pending))
		j.pending = record.AppendFrame(j.pending, uint32(offset), encoder.FinishBlock())
	}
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
		encoder.AddKey(key, head)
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
		set.indexFile = file
		return obsoleteFiles
	})
}

// loadIndex returns the tree in the index file.
func (r *reader) loadIndex() (*index.Tree, error) {
	file := r.files.indexFile
	if file == nil {
		return index.NewTree(), nil
	}
	var bodies [][]byte
	for offset := int64(0); offset < file.sizeBytes.Load(); {
		body, frameBytes, err := file.readFrameBody(offset, uint32(offset))
		if err != nil {
			return nil, err
		}
		bodies, offset = append(bodies, body), offset+int64(frameBytes)
	}
	blocks := make([]index.Block, len(bodies))
	err := runWorkers(r.countWorkers(len(bodies)*minTasksPerWorker), len(bodies), func(position int) (err error) {
		blocks[position], err = index.DecodeBlock(bodies[position])
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", file.name, err)
	}
	return index.BuildTree(blocks)
}
