package segment

import (
	"errors"
	"slices"

	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// filterLiveRecords returns a predicate that is false for the dead records of the files in [start, end).
func (j *job) filterLiveRecords(start, end int) (func(*record.Record) bool, error) {
	var deadAddresses []record.Address
	for position := start; position < end; position++ {
		file, bitmap := j.files.files[position], j.engine.persisted.Files[position].DeadRecords
		if len(bitmap) == 0 {
			continue
		}
		table, err := file.loadTable()
		if err != nil {
			return nil, err
		}
		table.scanEntries(file.start, func(entry tableEntry) bool {
			if bitmap[entry.position/8]&(1<<(entry.position%8)) != 0 {
				deadAddresses = append(deadAddresses, entry.address)
			}
			return true
		})
	}
	return func(current *record.Record) bool {
		_, isDead := slices.BinarySearch(deadAddresses, current.Address)
		return !isDead
	}, nil
}

// rewriteFiles replaces the files in [start, end) by one without dead records. A single file keeps its dictionary, so
// its records are copied as they are. A merge is optional, and is given up if it would grow them.
func (j *job) rewriteFiles(start, end int) error {
	m, dictionary := j.engine.persisted, j.files.files[end-1].dictionary
	if j.files.files[start].dictionary == dictionary {
		return j.packFiles(start, end, dictionary, false)
	}
	liveBytes := sumLiveBytes(m.Files[start:end])
	j.maxOutputBytes = min(j.maxOutputBytes, liveBytes+liveBytes/4+int64(j.engine.options.FileBytes/minFreeDivisor))
	err := j.packFiles(start, end, m.findUnerasedDictionary(dictionary), true)
	if errors.Is(err, errJobGrowsTooMuch) {
		j.engine.maintenance.schedule.getFileShortages(m.Files[start].Name).failedMergeDictionary = dictionary
	}
	return err
}

// eraseFile rewrites the file at position without its dead records, and with a dictionary that the erasure does not
// affect. Everything that the erasure discards must have expired.
func (j *job) eraseFile(position int) (err error) {
	m, file := j.engine.getErasureManifest(), j.files.files[position]
	dictionary := m.findUnerasedDictionary(file.dictionary)
	if dictionary.isErasedBy(j.eraseRevision) {
		// Samples can be taken only once the dead records are removed.
		if m.Files[position].DeadBytes > 0 {
			dictionary = file.dictionary
		} else if dictionary, err = j.files.trainDictionary(file, j.eraseRevision+1, j.engine.options); err != nil {
			return err
		}
	}
	err = j.packFiles(position, position+1, dictionary, dictionary != file.dictionary)
	if errors.Is(err, errJobGrowsTooMuch) {
		j.engine.maintenance.schedule.getFileShortages(file.name).erasure = j.describeGrowthShortage()
	}
	return err
}

// packFiles replaces the files in [start, end) by their live records. If canChoose, another dictionary is used
// if it is much better.
func (j *job) packFiles(start, end int, dictionary *dictionary, canChoose bool) (err error) {
	isKept, err := j.filterLiveRecords(start, end)
	if err != nil {
		return err
	}
	m := j.engine.getErasureManifest()
	startAddress, endAddress := j.files.files[start].start, j.files.files[end-1].getEnd()
	packer := j.newPacker(j.files.expired.End, dictionary, !m.isErasing() || !m.canExpire(j.files, j.files.getFirstUnexpiredPosition()))
	var toleratedBytes int64
	if m.isErasing() {
		// An erasure leaves no dead records, so their part of the reserve is available.
		toleratedBytes = sumLiveBytes(m.Files[start:end]) * lowSpaceDeadPercent / 100
	}
	if canChoose {
		if packer.dictionary, err = packer.chooseDictionary(startAddress, endAddress, isKept); err != nil {
			return err
		}
	}
	if err := packer.packRecords(startAddress, endAddress, false, isKept); err != nil {
		return err
	}
	updated := j.replaceFileInfos(start, end, packer.files)
	if err := j.checkGrowth(updated, toleratedBytes); err != nil {
		return err
	}
	return j.commitDataFiles(updated, start, end, packer.files)
}
