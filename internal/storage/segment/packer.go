package segment

import (
	"fmt"
	"runtime"
	"slices"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// maxErasureWorkerCount bounds the goroutines that encode during an erasure. Other jobs use one.
const maxErasureWorkerCount = 4

// packer writes the packed files of a job.
type packer struct {
	job *job
	// expiredEnd is the end of the expired prefix once the job has committed.
	expiredEnd record.Address
	// dictionary is that of the next file.
	dictionary *dictionary
	// erasedRevision, unless zero, is that of an erasure which discards nothing in the outputs. Samples of the first
	// one then replace a dictionary that is empty or that the erasure affects.
	erasedRevision kv.Revision
	// trainedRevision is the Revision of a dictionary that is trained on the kept records.
	trainedRevision kv.Revision
	// files are the outputs. The last one is incomplete while active is set.
	files  []*dataFile
	active *dataFile
	// filter is that of active, or nil if active is in the expired prefix.
	filter *keyFilterBuilder
	// queued are the records that are not encoded yet, with queuedBytes of values.
	queued      []record.Record
	queuedBytes int
	workers     []recordEncoder
}

// newPacker is given isErased if the erasure of the job's start discards none of the records that the packer keeps.
func (j *job) newPacker(expiredEnd record.Address, dictionary *dictionary, isErased bool) *packer {
	workerCount := 1
	if j.engine.persisted.isErasing() && j.engine.canReadInParallel {
		workerCount = max(1, min(runtime.GOMAXPROCS(0)/2, maxErasureWorkerCount))
	}
	p := &packer{job: j, expiredEnd: expiredEnd, dictionary: dictionary, trainedRevision: j.eraseRevision, workers: make([]recordEncoder, workerCount)}
	if isErased {
		p.trainedRevision++
	}
	return p
}

// packRecords writes the records in [start, end) that satisfy isKept. An output ends with an input file, once it has
// the size of a log file, or else at twice that size, because rewriting it needs as much free space. If isAdaptive,
// each input file can get another dictionary, and so start an output.
func (p *packer) packRecords(start, end record.Address, isAdaptive bool, isKept func(*record.Record) bool) error {
	set, options := p.job.files, p.job.engine.options
	outputStart := start
	queueRecord := func(current *record.Record) error {
		if !isKept(current) {
			return nil
		}
		if p.active != nil && p.active.getRecordBytes() >= 2*int64(options.FileBytes) {
			outputStart = current.Address
			err := p.completeFile(outputStart)
			if err != nil {
				return err
			}
		}
		if p.active == nil {
			p.startFile(outputStart)
		}
		p.queued, p.queuedBytes = append(p.queued, *current), p.queuedBytes+current.ValueBytes
		if p.queuedBytes < options.StepBytes*len(p.workers) && len(p.queued) < stepRecordCount {
			return nil
		}
		return p.encodeQueued()
	}
	for position := set.findFile(start); start < end; position++ {
		inputEnd := min(end, set.files[position].getEnd())
		if isAdaptive {
			chosen, err := p.chooseDictionary(start, inputEnd, isKept)
			if err == nil && p.active != nil && chosen != p.dictionary {
				outputStart, err = start, p.completeFile(start)
			}
			if err != nil {
				return err
			}
			p.dictionary = chosen
		}
		if err := p.job.scanRecords(start, inputEnd, queueRecord); err != nil {
			return err
		}
		start = inputEnd
		if p.active != nil && (start == end || p.active.getRecordBytes() >= int64(options.FileBytes)) {
			if err := p.completeFile(start); err != nil {
				return err
			}
			outputStart = start
		}
	}
	return nil
}

func (p *packer) startFile(start record.Address) {
	p.active = newDataFile(start, p.dictionary)
	p.active.name = fmt.Sprintf("%016x-%08x%s", start, p.job.engine.persisted.PackedFileCount+uint64(len(p.files)), packedSuffix)
	p.active.table, p.filter = newRecordTable(start), nil
	if start >= p.expiredEnd {
		p.filter = new(keyFilterBuilder)
	}
	p.files, p.job.outputs = append(p.files, p.active), append(p.job.outputs, &p.active.storedFile)
}

func (p *packer) completeFile(end record.Address) (err error) {
	if err := p.encodeQueued(); err != nil {
		return err
	}
	j, file := p.job, p.active
	p.active = nil
	file.end.Store(uint64(end))
	file.table.trimCapacity()
	footer := file.encodeFooter(file.table)
	if j.pending = append(j.pending, footer...); p.filter != nil {
		j.pending = p.filter.appendFilter(j.pending, file)
	}
	if err := j.completeOutput(); err != nil {
		return err
	}
	file.locateFilter(len(footer))
	if p.erasedRevision != 0 && (p.dictionary == emptyDictionary || p.dictionary.isErasedBy(p.erasedRevision)) {
		p.dictionary, err = j.files.trainDictionary(file, p.erasedRevision+1, j.engine.options)
	}
	return err
}

// encodeQueued adds the queued records to the active file. Each worker encodes a consecutive share of them.
func (p *packer) encodeQueued() error {
	queued, workerCount := p.queued, len(p.workers)
	p.queued, p.queuedBytes = queued[:0], 0
	var originals []record.Record
	if p.filter != nil {
		originals = slices.Clone(queued)
	}
	err := runWorkers(workerCount, workerCount, func(worker int) error {
		return p.workers[worker].encodeRecords(p, queued[len(queued)*worker/workerCount:len(queued)*(worker+1)/workerCount])
	})
	if err != nil {
		return err
	}
	for worker := range p.workers {
		encoder := &p.workers[worker]
		p.job.pending = append(p.job.pending, encoder.frames...)
		for _, frameBytes := range encoder.frameSizes {
			if p.active.trackRecord(&queued[0]); p.filter != nil {
				p.filter.addRecord(&originals[len(originals)-len(queued)], p.active.getMarks())
			}
			p.active.table.addEntry(queued[0].Address, int64(frameBytes))
			queued = queued[1:]
		}
	}
	return nil
}

// recordEncoder is the state of one worker.
type recordEncoder struct {
	values     valueEncoder
	key, value []byte
	// frames and frameSizes are the result of encodeRecords.
	frames     []byte
	frameSizes []int
}

// encodeRecords leaves the keys and payloads of records with their lengths, but without their content.
func (e *recordEncoder) encodeRecords(p *packer, records []record.Record) error {
	e.frames, e.frameSizes = e.frames[:0], e.frameSizes[:0]
	for position := range records {
		if err := e.reencodeRecord(p, &records[position], &p.active.dictionary.Dictionary); err != nil {
			return err
		}
		previousBytes := len(e.frames)
		e.frames = records[position].AppendTo(e.frames)
		e.frameSizes = append(e.frameSizes, len(e.frames)-previousBytes)
	}
	return nil
}

// reencodeRecord removes the dependencies of current on another dictionary, and on its predecessor if that expires.
func (e *recordEncoder) reencodeRecord(p *packer, current *record.Record, dictionary *record.Dictionary) error {
	isOtherDictionary := current.Dictionary != dictionary
	needsNewValue := (current.Encoding == record.FromPrevious && current.Address < p.expiredEnd) ||
		(current.Encoding == record.FromDictionary && isOtherDictionary)
	if needsNewValue {
		e.value = slices.Grow(e.value[:0], current.ValueBytes)[:current.ValueBytes]
		if err := p.job.files.decodeValue(current, e.value, nil); err != nil {
			return err
		}
	}
	if isOtherDictionary {
		e.key = current.AppendKey(e.key[:0])
		current.SetKey(e.key, dictionary)
	}
	if needsNewValue {
		e.values.encodeValue(current, e.value)
	}
	return nil
}
