package segment

import (
	"fmt"
	"slices"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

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

// expireFile extends the expired prefix over the records at or below revision of the file at position, which is the
// first unexpired one. Later records of that file move to a packed file of their own.
func (j *job) expireFile(position int, revision kv.Revision) error {
	file := j.files.files[position]
	end, lastHeader, err := j.files.findRevisionEnd(revision, file.getEnd())
	if err != nil {
		return err
	}
	// Each record supersedes its predecessor, which is in this file or in the expired prefix.
	var supersededAddresses []record.Address
	err = j.scanRecords(file.start, end, func(current *record.Record) error {
		if current.Kind != record.Create && current.PreviousAddress != 0 {
			supersededAddresses = append(supersededAddresses, current.PreviousAddress)
		}
		return nil
	})
	if err != nil {
		return err
	}
	slices.Sort(supersededAddresses)
	earlierCount, _ := slices.BinarySearch(supersededAddresses, file.start)
	expired := expiredPrefix{End: end, LastHeader: lastHeader}
	packed, err := j.packRecords(nil, newDataFile(file.start, file.dictionary), end, expired.End, func(current *record.Record) bool {
		_, isSuperseded := slices.BinarySearch(supersededAddresses[earlierCount:], current.Address)
		return current.IsPut() && !isSuperseded
	})
	if err != nil {
		return err
	}
	packed, err = j.packRecords(packed, newDataFile(end, file.dictionary), file.getEnd(), expired.End, func(*record.Record) bool { return true })
	if err != nil {
		return err
	}
	updated := j.replaceFileInfos(position, position+1, packed)
	updated.Expired = expired
	if err := j.markDead(updated, supersededAddresses[:earlierCount]); err != nil {
		return err
	}
	return j.commitDataFiles(updated, position, position+1, packed)
}

// markDead sets the bits of the ascending addresses in updated, copying the bitmaps that it changes.
func (j *job) markDead(updated *manifest, addresses []record.Address) error {
	copiedPosition := -1
	for _, address := range addresses {
		filePosition := max(j.files.findFile(address), 0)
		file, info := j.files.files[filePosition], &updated.Files[filePosition]
		position, err := file.findPosition(address)
		if err != nil {
			return err
		}
		if filePosition != copiedPosition {
			bitmap := make([]byte, (len(file.addresses)+7)/8)
			copy(bitmap, info.DeadRecords)
			info.DeadRecords, copiedPosition = bitmap, filePosition
		}
		info.DeadRecords[position/8] |= 1 << (position % 8)
		info.DeadBytes += file.offsets[position+1] - file.offsets[position]
	}
	return nil
}

// rewriteFiles replaces the files in [start, end) by one without dead records.
func (j *job) rewriteFiles(start, end int) error {
	files, infos := j.files.files[start:end], j.engine.persisted.Files[start:end]
	filePosition, position := 0, -1
	isLive := func(current *record.Record) bool {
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
	packed, err := j.packRecords(nil, newDataFile(files[0].start, dictionary), files[len(files)-1].getEnd(), j.files.expired.End, isLive)
	if err != nil {
		return err
	}
	return j.commitDataFiles(j.replaceFileInfos(start, end, packed), start, end, packed)
}

// chooseDictionary returns the dictionary for a rewrite of the file at position. That is its own, which lets records
// be copied as they are, unless an erasure affects it.
func (j *job) chooseDictionary(position int) (*dictionary, error) {
	m, file := j.engine.persisted, j.files.files[position]
	eraseRevision := m.Retention.EraseRevision
	if !file.dictionary.isErasedBy(eraseRevision) {
		return file.dictionary, nil
	}
	for _, candidate := range m.listDictionaries() {
		if !candidate.isErasedBy(eraseRevision) {
			return candidate, nil
		}
	}
	// Samples can be taken only once everything that the erasure discards is known to be dead, and removed.
	if m.Files[position].DeadBytes > 0 || m.canExpire(j.files, j.files.getFirstUnexpiredPosition()) {
		return file.dictionary, nil
	}
	return j.files.trainDictionary(file, eraseRevision+1, j.engine.options)
}

// packRecords fills file with the records from its start to end that satisfy isKept, and appends it to files unless
// it is empty.
func (j *job) packRecords(files []*dataFile, file *dataFile, end, expiredEnd record.Address, isKept func(*record.Record) bool) ([]*dataFile, error) {
	file.name = fmt.Sprintf("%016x-%08x%s", file.start, j.engine.persisted.PackedFileCount+uint64(len(files)), packedSuffix)
	file.offsets = []int64{0}
	file.end.Store(uint64(end))
	err := j.scanRecords(file.start, end, func(current *record.Record) error {
		if !isKept(current) {
			return nil
		}
		if len(file.addresses) == 0 {
			j.outputs = append(j.outputs, &file.storedFile)
		}
		if err := j.reencodeRecord(current, &file.dictionary.Dictionary, expiredEnd); err != nil {
			return err
		}
		pendingBytes := len(j.pending)
		j.pending = current.AppendTo(j.pending)
		file.trackRecord(current)
		file.addTableEntry(current.Address, int64(len(j.pending)-pendingBytes))
		return nil
	})
	if err != nil || len(file.addresses) == 0 {
		return files, err
	}
	file.trimTable()
	j.pending = append(j.pending, file.encodeFooter()...)
	return append(files, file), j.completeOutput()
}

// reencodeRecord removes the dependencies of current on another dictionary, and on its predecessor if that expires.
func (j *job) reencodeRecord(current *record.Record, dictionary *record.Dictionary, expiredEnd record.Address) error {
	isOtherDictionary := current.Dictionary != dictionary
	needsNewValue := (current.Encoding == record.FromPrevious && current.Address < expiredEnd) ||
		(current.Encoding == record.FromDictionary && isOtherDictionary)
	if needsNewValue {
		j.value = slices.Grow(j.value[:0], current.ValueBytes)[:current.ValueBytes]
		if err := j.files.decodeValue(current, j.value, nil); err != nil {
			return err
		}
	}
	if isOtherDictionary {
		j.key = current.AppendKey(j.key[:0])
		current.SetKey(j.key, dictionary)
	}
	if needsNewValue {
		j.encoder.encodeValue(current, j.value)
	}
	return nil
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
