package segment

import (
	"slices"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// maxSupersededCount bounds the memory of a job that expires many files, at 8 bytes each.
const maxSupersededCount = 12 << 20

// scanRecords is fileSet.scanRecords in steps.
func (j *job) scanRecords(start, end record.Address, visit func(*record.Record) error) error {
	var visitErr error
	err := j.files.scanRecords(start, end, func(current *record.Record) bool {
		if visitErr = visit(current); visitErr == nil {
			visitErr = j.advanceStep()
		}
		return visitErr == nil
	})
	if err != nil {
		return err
	}
	return visitErr
}

// expireFiles extends the expired prefix over the records up to the expiry revision of the file at position, which
// is the first unexpired one, and during an erasure of its successors too. Later records of the last file move to a
// packed file of their own.
func (j *job) expireFiles(position int) error {
	// A later checkpoint, persisted while the job runs, can start another erasure.
	m := j.engine.persisted
	run, err := j.scanExpiringFiles(m, position)
	if err != nil {
		return err
	}
	first, last := j.files.files[position], j.files.files[run.endPosition-1]
	earlierCount, _ := slices.BinarySearch(run.supersededAddresses, first.start)
	remaining := run.supersededAddresses[earlierCount:]
	packer := j.newPacker(run.expired.End, m.findUnerasedDictionary(last.dictionary))
	if m.isErasing() && !m.canExpire(j.files, run.endPosition) {
		packer.erasedRevision = m.Retention.EraseRevision
	}
	err = packer.packRecords(first.start, run.expired.End, func(current *record.Record) bool {
		if len(remaining) > 0 && remaining[0] == current.Address {
			remaining = remaining[1:]
			return false
		}
		return current.IsPut()
	})
	if err == nil {
		err = packer.packRecords(run.expired.End, last.getEnd(), func(*record.Record) bool { return true })
	}
	if err != nil {
		return err
	}
	updated := j.replaceFileInfos(position, run.endPosition, packer.files)
	updated.Expired = run.expired
	if err := j.markDead(updated, run.supersededAddresses[:earlierCount]); err != nil {
		return err
	}
	return j.commitDataFiles(updated, position, run.endPosition, packer.files)
}

// expiringRun describes the files that expire together.
type expiringRun struct {
	// endPosition is the position after the last file.
	endPosition int
	expired     expiredPrefix
	// supersededAddresses are the predecessors of the expiring records, ascending. Each is in one of the files or in
	// the expired prefix.
	supersededAddresses []record.Address
}

// scanExpiringFiles takes one file, which keeps the packed files independent of timing. An erasure takes as many as
// memory and free space allow, because a version that one of them supersedes is then never encoded again.
func (j *job) scanExpiringFiles(m *manifest, position int) (run expiringRun, err error) {
	revision, parent := m.getExpiryRevision(), &j.engine.directory
	freeBytes, err := parent.fileSystem.GetFreeBytes(parent.path)
	if err != nil {
		return run, err
	}
	var rawBytes int64
	for hasMore := true; hasMore; {
		file := j.files.files[position]
		if run.expired.End, run.expired.LastHeader, err = j.files.findRevisionEnd(revision, file.getEnd()); err != nil {
			return run, err
		}
		err = j.scanRecords(file.start, run.expired.End, func(current *record.Record) error {
			if current.Kind != record.Create && current.PreviousAddress != 0 {
				run.supersededAddresses = append(run.supersededAddresses, current.PreviousAddress)
			}
			rawBytes += int64(current.ValueBytes)
			return nil
		})
		if err != nil {
			return run, err
		}
		position, rawBytes = position+1, rawBytes+file.getRecordBytes()
		hasMore = m.isErasing() && m.canExpireNow(j.files, position) &&
			rawBytes < freeBytes/2 && len(run.supersededAddresses) < maxSupersededCount
	}
	run.endPosition = position
	slices.Sort(run.supersededAddresses)
	return run, nil
}

// markDead sets the bits of the ascending addresses in updated, copying the bitmaps that it changes.
func (j *job) markDead(updated *manifest, addresses []record.Address) error {
	copiedPosition := -1
	for _, address := range addresses {
		filePosition := max(j.files.findFile(address), 0)
		file, info := j.files.files[filePosition], &updated.Files[filePosition]
		entry, err := file.findEntry(address)
		if err != nil {
			return err
		}
		if filePosition != copiedPosition {
			bitmap := make([]byte, (file.table.recordCount+7)/8)
			copy(bitmap, info.DeadRecords)
			info.DeadRecords, copiedPosition = bitmap, filePosition
		}
		info.DeadRecords[entry.position/8] |= 1 << (entry.position % 8)
		info.DeadBytes += entry.frameBytes
	}
	return nil
}

// rewriteFiles replaces the files in [start, end) by one without dead records.
func (j *job) rewriteFiles(start, end int) error {
	files, infos := j.files.files[start:end], j.engine.persisted.Files[start:end]
	filePosition, position := 0, -1
	isKept := func(current *record.Record) bool {
		if position++; current.Address >= files[filePosition].getEnd() {
			filePosition, position = filePosition+1, 0
		}
		bitmap := infos[filePosition].DeadRecords
		return len(bitmap) == 0 || bitmap[position/8]&(1<<(position%8)) == 0
	}
	dictionary, err := j.chooseDictionary(end - 1)
	if err != nil {
		return err
	}
	packer := j.newPacker(j.files.expired.End, dictionary)
	if err := packer.packRecords(files[0].start, files[len(files)-1].getEnd(), isKept); err != nil {
		return err
	}
	return j.commitDataFiles(j.replaceFileInfos(start, end, packer.files), start, end, packer.files)
}

// chooseDictionary returns the dictionary for a rewrite of the file at position. That is its own, which lets records
// be copied as they are, unless an erasure affects it.
func (j *job) chooseDictionary(position int) (*dictionary, error) {
	m, file := j.engine.persisted, j.files.files[position]
	eraseRevision := m.Retention.EraseRevision
	if dictionary := m.findUnerasedDictionary(file.dictionary); !dictionary.isErasedBy(eraseRevision) {
		return dictionary, nil
	}
	// Samples can be taken only once everything that the erasure discards is known to be dead, and removed.
	if m.Files[position].DeadBytes > 0 || m.canExpire(j.files, j.files.getFirstUnexpiredPosition()) {
		return file.dictionary, nil
	}
	return j.files.trainDictionary(file, eraseRevision+1, j.engine.options)
}

// findUnerasedDictionary returns preferred, unless the erasure affects it and spares another dictionary.
func (m *manifest) findUnerasedDictionary(preferred *dictionary) *dictionary {
	for _, candidate := range append([]*dictionary{preferred}, m.listDictionaries()...) {
		if !candidate.isErasedBy(m.Retention.EraseRevision) {
			return candidate
		}
	}
	return preferred
}

// replaceFileInfos returns a copy of the persisted manifest with packed instead of the files in [start, end).
func (j *job) replaceFileInfos(start, end int, packed []*dataFile) *manifest {
	updated := *j.engine.persisted
	infos := make([]dataFileInfo, len(packed))
	for position, file := range packed {
		infos[position] = file.describeDataFile()
	}
	updated.Files = slices.Concat(updated.Files[:start], infos, updated.Files[end:])
	updated.PackedFileCount += uint64(len(packed))
	return &updated
}

func (j *job) commitDataFiles(updated *manifest, start, end int, packed []*dataFile) error {
	return j.commitOutputs(updated, func(set *fileSet) []*storedFile {
		obsoleteFiles := getStoredFiles(set.files[start:end])
		set.files = slices.Concat(set.files[:start], packed, set.files[end:])
		return obsoleteFiles
	})
}

// confirmErasure records that no file holds what was discarded at revision. The manifest is written after a sync of
// the directory, so the removals are durable first.
func (j *job) confirmErasure(revision kv.Revision) error {
	updated := *j.engine.persisted
	updated.ErasedRevision = revision
	return j.commitOutputs(&updated, nil)
}
