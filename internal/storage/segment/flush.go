package segment

import (
	"fmt"
	"slices"

	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

const (
	// The log files that are held in memory take membudget.UnwrittenFiles, within these bounds. Beyond that, the writer
	// waits for the disk.
	minUnwrittenFileCount = 2
	maxUnwrittenFileCount = 6
	// A backlog is written this many steps per sync, so that it keeps ahead of the jobs.
	maxFlushStepCount = 8
)

func getLogFileName(start record.Address) string { return fmt.Sprintf("%016x%s", start, logSuffix) }

func newLogFile(start record.Address, dictionary *dictionary) *dataFile {
	file := newDataFile(start, dictionary)
	file.name = getLogFileName(start)
	file.content.Store(new([]byte))
	return file
}

// flushStep writes the next bytes of the log, if they start below limit. The active file is written only if at
// least minBytes are pending. A sealed file is completed with its footer.
func (e *Engine) flushStep(limit record.Address, minBytes int64) (hasWritten bool, err error) {
	e.flushMutex.Lock()
	defer e.flushMutex.Unlock()
	e.mutex.Lock()
	file, sealedCount := e.unwrittenFiles[0], len(e.unwrittenFiles)-1
	e.mutex.Unlock()
	isSealed := sealedCount > 0

	writtenBytes, recordBytes := file.sizeBytes.Load(), file.getRecordBytes()
	if isSealed && writtenBytes == recordBytes && file.getEnd() <= limit {
		trailer, err := file.encodeLogTrailer()
		if err == nil {
			err = file.appendDurably(&e.directory, trailer)
		}
		if err != nil {
			return false, err
		}
		buffer := file.content.Load()
		file.completeFile()
		_, footerBytes := record.MeasureFrame(trailer)
		file.locateFilter(footerBytes)
		// Readers of the next set find the file's mapping, so the buffer is free once the current set is released.
		e.replaceFiles(func(*fileSet) []*storedFile {
			e.addSpareBuffer(spareBuffer{content: buffer, lastSet: e.files})
			e.unwrittenFiles = slices.Delete(e.unwrittenFiles, 0, 1)
			return nil
		})
		return true, nil
	}
	if file.start+record.Address(writtenBytes) >= limit || (!isSealed && recordBytes-writtenBytes < minBytes) {
		return false, nil
	}
	data := (*file.content.Load())[writtenBytes:min(recordBytes, writtenBytes+maxFlushStepCount*int64(e.getStepBytes()))]
	// A sync of the Raft log queues behind one chunk. Once a whole file waits, the disk's throughput matters more.
	if sealedCount > 1 || len(data) < 2*e.getStepBytes() {
		return true, file.appendDurably(&e.directory, data)
	}
	return true, file.appendChunksDurably(&e.directory, data, e.getStepBytes())
}

// flushLog makes the log durable up to limit, and completes the sealed files that end at or below it.
func (e *Engine) flushLog(limit record.Address) error {
	for {
		if hasWritten, err := e.flushStep(limit, 1); err != nil || !hasWritten {
			return err
		}
	}
}

// limitUnwrittenFiles makes the writer wait if Maintain does not keep up, or is not called, as in an import.
func (e *Engine) limitUnwrittenFiles() error {
	var limit record.Address
	fileCount := e.options.Memory.GetBytes(membudget.UnwrittenFiles) / e.options.FileBytes >> e.fileSizeShift.Load()
	e.mutex.Lock()
	excessCount := len(e.unwrittenFiles) - min(max(fileCount, minUnwrittenFileCount), maxUnwrittenFileCount)
	if excessCount > 0 {
		limit = e.unwrittenFiles[excessCount].start
	}
	e.mutex.Unlock()
	if limit == 0 {
		return nil
	}
	return e.flushLog(limit)
}

// persistCheckpoint makes captured the state that Open recovers. keys is the index at that state.
func (e *Engine) persistCheckpoint(captured checkpoint, keys checkpointKeys) error {
	e.maintenanceMutex.Lock()
	defer e.maintenanceMutex.Unlock()
	if e.isClosed {
		return errClosed
	}
	set := e.acquireFiles()
	defer e.releaseFiles(set)
	if err := e.flushLog(captured.Log.End); err != nil {
		return fmt.Errorf("persist checkpoint at revision %d: %w", captured.Log.Header.Revision, err)
	}
	updated := *e.persisted
	updated.checkpoint, updated.Files = captured, slices.Clip(updated.Files)
	for _, file := range set.files[len(updated.Files):set.findFile(captured.Active.Start)] {
		updated.Files = append(updated.Files, file.describeDataFile())
	}
	if err := e.commitManifest(&updated, nil); err != nil {
		return fmt.Errorf("persist checkpoint at revision %d: %w", captured.Log.Header.Revision, err)
	}
	e.maintenance.checkpointKeys = &keys
	return nil
}
