package segment

import (
	"errors"
	"math"
	"slices"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// maxSupersededCount bounds the memory of a job that expires many files, at 8 bytes each.
const maxSupersededCount = 12 << 20

var errRunIsFull = errors.New("expiring run has reached its maximum growth")

// scanRecords is fileSet.scanRecords in steps.
func (j *job) scanRecords(start, end record.Address, visit func(*record.Record) error) error {
	return j.scanFiles((*dataFile).scanRecords, start, end, visit)
}

func (j *job) scanFiles(scan fileScan, start, end record.Address, visit func(*record.Record) error) error {
	var visitErr error
	err := j.files.scanFiles(scan, start, end, func(current *record.Record) bool {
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
// is the first unexpired one, and possibly of its successors too. The remaining records of the last file move to a
// packed file of their own. m is the manifest of the job's start: a later checkpoint can start another erasure.
func (j *job) expireFiles(m *manifest, position int) error {
	schedule := &j.engine.maintenance.schedule
	run, err := j.scanExpiringFiles(m, position, schedule.minExpiryFileCount)
	if err == nil {
		err = j.extendRunOfSharedValues(m, position, &run)
	}
	if err == nil {
		err = j.packExpiringRun(m, position, &run)
	}
	schedule.minExpiryFileCount = 0
	if errors.Is(err, errJobDoesNotFit) && (run.isCut || m.canExpireNow(j.files, run.endPosition)) {
		// Later files may supersede the records that did not fit.
		schedule.minExpiryFileCount, schedule.shortages[expiryJob] = 2*(run.endPosition-position), shortage{}
	} else if errors.Is(err, errJobGrowsTooMuch) {
		schedule.shortages[expiryJob] = j.describeGrowthShortage()
	}
	return err
}

func (j *job) packExpiringRun(m *manifest, position int, run *expiringRun) error {
	inputs := j.files.files[position:run.endPosition]
	first, last := inputs[0], inputs[len(inputs)-1]
	isErased := !m.isErasing() || !run.isCut && !m.canExpire(j.files, run.endPosition)
	packer := j.newPacker(run.expired.End, m.findUnerasedDictionary(last.dictionary), isErased)
	if infos := m.Files[position:run.endPosition]; m.isErasing() && areRaw(infos) && j.space.fitsRawJob(infos) {
		packer.dictionary = emptyDictionary
	} else if m.isErasing() && isErased {
		packer.erasedRevision = m.Retention.EraseRevision
	}
	err := packer.packRecords(first.start, run.expired.End, true, run.isKept)
	if err == nil {
		err = packer.packRecords(run.expired.End, last.getEnd(), true, func(*record.Record) bool { return true })
	}
	if err != nil {
		return err
	}
	earlierCount, _ := slices.BinarySearch(run.supersededAddresses, first.start)
	earlierInfos, err := j.markDead(position, run.supersededAddresses[:earlierCount])
	if err != nil {
		return err
	}
	updated := j.replaceFileInfos(position, run.endPosition, packer.files)
	updated.Expired = run.expired
	copy(updated.Files, earlierInfos)
	if err := j.checkGrowth(updated, 0); err != nil {
		return err
	}
	j.engine.maintenance.schedule.hasExpiryShrunk = sumRecordBytes(packer.files) <= sumRecordBytes(inputs)
	return j.commitDataFiles(updated, position, run.endPosition, packer.files)
}

func sumRecordBytes(files []*dataFile) (recordBytes int64) {
	for _, file := range files {
		recordBytes += file.getRecordBytes()
	}
	return recordBytes
}

// expiringRun describes the files that expire together.
type expiringRun struct {
	// endPosition is the position after the last file.
	endPosition int
	expired     expiredPrefix
	// isCut reports that the last file has further records that could expire.
	isCut bool
	// supersededAddresses are the predecessors of the expiring records, ascending. Each is in one of the files or in
	// the expired prefix. A run that isExtended lists only the latter, because its length has no bound.
	supersededAddresses []record.Address
	isExtended          bool
	// superseded holds the predecessors that are in one of the files.
	superseded addressSet
	// valueBytes is the size of the values of all records. growthBytes is that of the deltas, which expiry expands,
	// without those among the first deductedCount of supersededAddresses.
	valueBytes, growthBytes int64
	deductedCount           int
}

// minFrameBytes is below the distance of any two records.
const minFrameBytes = 16

// addressSet is a bitmap of the addresses of records from start on.
type addressSet struct {
	start record.Address
	words []uint64
}

func (s *addressSet) addAddress(address record.Address) {
	index := int((address - s.start) / minFrameBytes)
	if missingCount := index/64 + 1 - len(s.words); missingCount > 0 {
		s.words = append(s.words, make([]uint64, missingCount)...)
	}
	s.words[index/64] |= 1 << (index % 64)
}

func (s *addressSet) hasAddress(address record.Address) bool {
	index := int((address - s.start) / minFrameBytes)
	return index/64 < len(s.words) && s.words[index/64]&(1<<(index%64)) != 0
}

// scanExpiringFiles takes one file of full size, which keeps the packed files independent of timing. An erasure takes as
// many as memory and free space allow, because a version that one of them supersedes is then never encoded again. The
// run ends inside a file whose expanded deltas would exceed the free space. Unless minFileCount is zero, it takes
// that many whole files instead.
func (j *job) scanExpiringFiles(m *manifest, position, minFileCount int) (run expiringRun, err error) {
	revision, maxGrowthBytes := m.getExpiryRevision(), j.space.getMaxGrowthBytes(j.engine.options)
	minEndPosition := position + minFileCount
	run.superseded.start, run.isExtended = j.files.files[position].start, minEndPosition > position
	if run.isExtended {
		maxGrowthBytes = math.MaxInt64
	}
	var lastHeader kv.RevisionHeader
	addRecord := func(current *record.Record) error {
		err := run.deductSuperseded(j.files, maxGrowthBytes)
		if err == nil && run.growthBytes > maxGrowthBytes {
			run.expired, run.isCut = expiredPrefix{End: current.Address, LastHeader: lastHeader}, true
			return errRunIsFull
		}
		run.addRecord(current)
		lastHeader = current.RevisionHeader
		return err
	}
	var recordBytes int64
	for hasMore := true; hasMore; {
		file := j.files.files[position]
		run.expired.End, run.expired.LastHeader, err = j.files.findRevisionEnd(revision, file.getEnd())
		if err == nil {
			err = j.scanFiles((*dataFile).scanSummary, file.start, run.expired.End, addRecord)
		}
		if err != nil && !run.isCut {
			return run, err
		}
		position, recordBytes = position+1, recordBytes+file.getRecordBytes()
		if run.isExtended {
			hasMore = position < minEndPosition && m.canExpireNow(j.files, position)
			continue
		}
		hasMore = !run.isCut && m.canExpireNow(j.files, position) && len(run.supersededAddresses) < maxSupersededCount &&
			(recordBytes+m.Files[position].RecordBytes <= int64(j.engine.options.FileBytes) ||
				m.isErasing() && recordBytes+run.valueBytes < maxGrowthBytes)
	}
	run.endPosition = position
	slices.Sort(run.supersededAddresses)
	return run, nil
}

func (r *expiringRun) isKept(current *record.Record) bool {
	return current.IsPut() && !r.superseded.hasAddress(current.Address)
}

func (r *expiringRun) addRecord(current *record.Record) {
	if current.Kind != record.Create && current.PreviousAddress != 0 {
		isInRun := current.PreviousAddress >= r.superseded.start
		if isInRun {
			r.superseded.addAddress(current.PreviousAddress)
		}
		if !isInRun || !r.isExtended {
			r.supersededAddresses = append(r.supersededAddresses, current.PreviousAddress)
		}
	}
	r.valueBytes += int64(current.ValueBytes)
	if current.Encoding == record.FromPrevious {
		r.growthBytes += int64(current.ValueBytes)
	}
}

// deductSuperseded lowers growthBytes toward maxGrowthBytes. With enough space, it reads no record.
func (r *expiringRun) deductSuperseded(set *fileSet, maxGrowthBytes int64) error {
	for ; r.growthBytes > maxGrowthBytes && r.deductedCount < len(r.supersededAddresses); r.deductedCount++ {
		address := r.supersededAddresses[r.deductedCount]
		if address < set.expired.End {
			continue
		}
		var superseded record.Record
		err := set.readRecord(address, &superseded)
		if err != nil {
			return err
		}
		if superseded.Encoding == record.FromPrevious {
			r.growthBytes -= int64(superseded.ValueBytes)
		}
	}
	return nil
}

// markDead returns the descriptions of the first fileCount files, with the bits of the ascending addresses set.
func (j *job) markDead(fileCount int, addresses []record.Address) ([]dataFileInfo, error) {
	infos, copiedPosition := slices.Clone(j.engine.persisted.Files[:fileCount]), -1
	for _, address := range addresses {
		filePosition := max(j.files.findFile(address), 0)
		file := j.files.files[filePosition]
		table, err := file.loadTable()
		if err != nil {
			return nil, err
		}
		entry, err := file.findEntry(table, address)
		if err != nil {
			return nil, err
		}
		info := &infos[filePosition]
		if filePosition != copiedPosition {
			bitmap := make([]byte, (table.recordCount+7)/8)
			copy(bitmap, info.DeadRecords)
			info.DeadRecords, copiedPosition = bitmap, filePosition
		}
		info.DeadRecords[entry.position/8] |= 1 << (entry.position % 8)
		info.DeadBytes += entry.frameBytes
		if err := j.advanceStep(); err != nil {
			return nil, err
		}
	}
	return infos, nil
}

// findUnerasedDictionary returns preferred, unless the erasure affects it and does not affect another dictionary.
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
	updated.Files = slices.Concat(updated.Files[:start], describeDataFiles(packed), updated.Files[end:])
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
