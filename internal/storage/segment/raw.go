package segment

import (
	"slices"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// A raw file consists mostly of values that did not compress, such as encrypted ones. Copying its records saves
// nothing but the space of the dead ones, so it expires in place and is rewritten only once that space is needed. Most
// of its records are dead by then, and the others are likely to stay live. See journal/raw-files.md.

const (
	// A file is raw if its raw values are minRawRatio times as large as its keys and its other, decoded values.
	minRawRatio = 6
	// maxRawDeadPercent bounds the share of dead bytes in all raw files, including those of the window.
	maxRawDeadPercent = 18
	// A raw file of which at most 1/minLiveDivisor is live is rewritten at once.
	minLiveDivisor = 64
	// A job takes up to 1/rawBatchDivisor of the raw files, because the manifest that it writes grows with their number.
	rawBatchDivisor = 64
	// A rewrite includes the neighbors that have minBatchBenefitRatio of the benefit of the best file.
	minBatchBenefitRatio = 0.75
	// maxRawExpiryBytes bounds the memory of the addresses that an expiry job collects.
	maxRawExpiryBytes = 2 << 30
	// A raw file is merged with a neighbor only if both together are below Options.FileBytes/rawMergeDivisor.
	rawMergeDivisor = 16
)

// valueMix describes the records of a file.
type valueMix struct {
	// otherBytes bounds the growth of the records if they are encoded without a dictionary and without deltas.
	rawBytes, otherBytes int64
}

func (v *valueMix) addRecord(added *record.Record) {
	v.otherBytes += int64(added.GetKeyBytes())
	if added.Encoding == record.Raw {
		v.rawBytes += int64(added.ValueBytes)
	} else {
		v.otherBytes += int64(added.ValueBytes)
	}
}

func (v *valueMix) isRaw() bool { return v.rawBytes > minRawRatio*v.otherBytes }

func areRaw(files []dataFileInfo) bool {
	return !slices.ContainsFunc(files, func(file dataFileInfo) bool { return !file.IsRaw })
}

// sumRawWindowBytes returns the size of the raw ones among files, which are unexpired, that were sealed before the base
// revision reached revision. Unlike the current size of the window, that does not depend on when a job is planned.
func sumRawWindowBytes(files []dataFileInfo, revision kv.Revision) (windowBytes int64) {
	for position := 0; position < len(files) && files[position].SealBaseRevision < revision; position++ {
		if files[position].IsRaw {
			windowBytes += files[position].RecordBytes
		}
	}
	return windowBytes
}

// findRawExpiryEnd returns the position after the raw files that expire together with the raw file at start.
func (m *manifest) findRawExpiryEnd(set *fileSet, start int) (end int) {
	windowBytes := sumRawWindowBytes(m.Files[start:], set.files[start].lastHeader.Revision)
	remainingBytes := min(windowBytes/rawBatchDivisor, maxRawExpiryBytes) - m.Files[start].RecordBytes
	for end = start + 1; end < len(m.Files) && m.Files[end].IsRaw && m.Files[end].RecordBytes <= remainingBytes; end++ {
		remainingBytes -= m.Files[end].RecordBytes
	}
	return end
}

// expireRawFiles extends the expired prefix over the raw files in [start, end), and marks their dead records. It
// rewrites only those with a live delta, whose base would be removed.
func (j *job) expireRawFiles(start, end int) error {
	files := j.files.files
	expired := expiredPrefix{End: files[end-1].getEnd(), LastHeader: files[end-1].lastHeader}
	var deadAddresses, deltaAddresses []record.Address
	err := j.scanFiles((*dataFile).scanSummary, files[start].start, expired.End, func(current *record.Record) error {
		if current.Kind != record.Create && current.PreviousAddress != 0 {
			deadAddresses = append(deadAddresses, current.PreviousAddress)
		}
		if !current.IsPut() {
			deadAddresses = append(deadAddresses, current.Address)
		} else if current.Encoding == record.FromPrevious {
			deltaAddresses = append(deltaAddresses, current.Address)
		}
		return nil
	})
	if err != nil {
		return err
	}
	slices.Sort(deadAddresses)
	isDead := func(address record.Address) bool {
		_, isFound := slices.BinarySearch(deadAddresses, address)
		return isFound
	}
	infos, err := j.markDead(end, deadAddresses)
	if err != nil {
		return err
	}
	packer, replacements := j.newPacker(expired.End, emptyDictionary, true), map[int][]*dataFile{}
	for _, address := range slices.DeleteFunc(deltaAddresses, isDead) {
		position, outputCount := j.files.findFile(address), len(packer.files)
		if replacements[position] != nil {
			continue
		}
		isKept := func(current *record.Record) bool { return !isDead(current.Address) }
		if err := packer.packRecords(files[position].start, files[position].getEnd(), false, isKept); err != nil {
			return err
		}
		replacements[position] = packer.files[outputCount:]
	}
	updated := *j.engine.persisted
	updated.Expired, updated.Files = expired, slices.Clip(infos[:start])
	updated.PackedFileCount += uint64(len(packer.files))
	var outputs, obsoleteFiles []*dataFile
	for position := start; position < end; position++ {
		if replacements[position] == nil {
			outputs, updated.Files = append(outputs, files[position]), append(updated.Files, infos[position])
			continue
		}
		outputs, obsoleteFiles = append(outputs, replacements[position]...), append(obsoleteFiles, files[position])
		updated.Files = append(updated.Files, describeDataFiles(replacements[position])...)
	}
	updated.Files = append(updated.Files, j.engine.persisted.Files[end:]...)
	return j.commitOutputs(&updated, func(set *fileSet) []*storedFile {
		set.files = slices.Concat(set.files[:start], outputs, set.files[end:])
		return getStoredFiles(obsoleteFiles)
	})
}

// fitsRawJob reports whether files can be copied without a dictionary, and leave half of the spare space.
func (s diskSpace) fitsRawJob(files []dataFileInfo) bool {
	var outputBytes int64
	for position := range files {
		outputBytes += files[position].getMaxRawOutputBytes()
	}
	return outputBytes <= s.spareBytes/2
}

func (f *dataFileInfo) getMaxRawOutputBytes() int64 {
	return f.getLiveBytes() + f.RecordBytes/minRawRatio
}

// planRawRewrite returns the interval of raw files among the first expiredCount to rewrite as one. It is empty if no
// rewrite is due.
func (m *manifest) planRawRewrite(expiredCount int, space diskSpace) (start, end int) {
	files := m.Files[:expiredCount]
	var expiredBytes, deadBytes int64
	best, bestBenefit, nearlyDead := -1, 0.0, -1
	for position := range files {
		file := &files[position]
		if !file.IsRaw {
			continue
		}
		expiredBytes, deadBytes = expiredBytes+file.RecordBytes, deadBytes+file.DeadBytes
		if benefit := file.getRewriteBenefit(); benefit > bestBenefit {
			best, bestBenefit = position, benefit
		}
		if nearlyDead < 0 && file.isNearlyDead() {
			nearlyDead = position
		}
	}
	totalBytes := expiredBytes + sumRawWindowBytes(m.Files[expiredCount:], m.Expired.LastHeader.Revision)
	// Dead records take at most half of the remaining space, as long as the cost of that is bounded.
	maxDeadBytes := min(totalBytes*maxRawDeadPercent/100, max(space.spareBytes, expiredBytes*lowSpaceDeadPercent/100),
		space.getMaxQuotaDeadBytes(expiredBytes))
	switch {
	case nearlyDead >= 0:
		return extendRawBatch(files, nearlyDead, totalBytes/rawBatchDivisor, space, (*dataFileInfo).isNearlyDead)
	case deadBytes > maxDeadBytes:
		return extendRawBatch(files, best, totalBytes/rawBatchDivisor, space, func(file *dataFileInfo) bool {
			return file.getRewriteBenefit() >= bestBenefit*minBatchBenefitRatio
		})
	default:
		return 0, 0
	}
}

func (f *dataFileInfo) isNearlyDead() bool { return f.getLiveBytes() <= f.RecordBytes/minLiveDivisor }

// getRewriteBenefit returns the bytes that a rewrite frees for each that it copies.
func (f *dataFileInfo) getRewriteBenefit() float64 {
	return float64(f.DeadBytes) / float64(f.getLiveBytes()+1)
}

// extendRawBatch returns the interval of the file at position and of its raw neighbors that satisfy isIncluded, up to
// maxInputBytes.
func extendRawBatch(
	files []dataFileInfo, position int, maxInputBytes int64, space diskSpace, isIncluded func(*dataFileInfo) bool,
) (start, end int) {
	inputBytes, outputBytes := files[position].RecordBytes, files[position].getMaxRawOutputBytes()
	addFile := func(file *dataFileInfo) (isAdded bool) {
		if !file.IsRaw || !isIncluded(file) || inputBytes+file.RecordBytes > maxInputBytes ||
			outputBytes+file.getMaxRawOutputBytes() > space.spareBytes/2 {
			return false
		}
		inputBytes, outputBytes = inputBytes+file.RecordBytes, outputBytes+file.getMaxRawOutputBytes()
		return true
	}
	start, end = position, position+1
	for start > 0 && addFile(&files[start-1]) {
		start--
	}
	for end < len(files) && addFile(&files[end]) {
		end++
	}
	return start, end
}

// rewriteRawFiles replaces the raw files in [start, end) by their live records. The outputs have no dictionary, so an
// erasure leaves them alone until a record dies.
func (j *job) rewriteRawFiles(start, end int) error {
	return j.packFiles(start, end, emptyDictionary, false)
}
