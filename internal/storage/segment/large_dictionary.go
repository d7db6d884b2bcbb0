package segment

import (
	"errors"
	"slices"

	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// maxUnindexedBytes is the growth after which trainLargeDictionary indexes its dictionary again.
const maxUnindexedBytes = 64 << 10

var errDictionaryIsFull = errors.New("dictionary has reached its capacity")

// isLarge reports whether the dictionary exceeds every one that is trained on samples.
func (d *dictionary) isLarge(options Options) bool {
	return len(d.Values) > options.FileBytes/dictionarySizeDivisor+maxValueSampleBytes
}

// listLargeDictionaries returns those of the stored files that the packer may use.
func (p *packer) listLargeDictionaries() []*dictionary {
	return slices.DeleteFunc(p.job.engine.persisted.listDictionaries(), func(d *dictionary) bool {
		return !d.isLarge(p.job.engine.options) || d.isErasedBy(p.trainedRevision-1)
	})
}

// trainLargeDictionary returns a dictionary of all values in [start, end) that would grow without it, each once. Such
// values come from the stored dictionaries, whose total size therefore bounds it.
func (p *packer) trainLargeDictionary(start, end record.Address, isKept func(*record.Record) bool, keys [][]byte) (*dictionary, error) {
	capacityBytes := 0
	for _, stored := range p.job.engine.persisted.listDictionaries() {
		capacityBytes += len(stored.Values) + len(stored.Values)/4
	}
	trained, indexed := record.Dictionary{Revision: p.trainedRevision, Keys: keys}, new(record.Dictionary)
	var encoder valueEncoder
	var value, payload []byte
	err := p.job.scanRecords(start, end, func(current *record.Record) error {
		if !isKept(current) || !current.IsPut() || current.Encoding == record.FromPrevious && current.Address >= p.expiredEnd {
			return nil
		}
		chainBytes, err := p.job.files.sumChainBytes(current)
		maxPayloadBytes := max(2*chainBytes, current.ValueBytes/16)
		if err != nil || current.ValueBytes <= maxPayloadBytes {
			return err
		}
		value = slices.Grow(value[:0], current.ValueBytes)[:current.ValueBytes]
		if err := p.job.files.decodeValue(current, value, nil); err != nil {
			return err
		}
		encoded := record.Record{Dictionary: indexed}
		if encoder.encodeValue(&encoded, value); len(encoded.Payload) <= maxPayloadBytes {
			return nil
		}
		if payload = encoder.codec.Encode(payload[:0], trained.Values[len(indexed.Values):], value); len(payload) <= maxPayloadBytes {
			return nil
		}
		if len(trained.Values)+len(value) > capacityBytes {
			return errDictionaryIsFull
		}
		if trained.Values = append(trained.Values, value...); len(trained.Values)-len(indexed.Values) >= maxUnindexedBytes {
			indexed = &record.Dictionary{Values: trained.Values}
		}
		return nil
	})
	if err != nil && !errors.Is(err, errDictionaryIsFull) {
		return nil, err
	}
	return decodeDictionary(trained.Encode())
}

// sumChainBytes returns the size of the payloads from which the value of put is decoded.
func (s *fileSet) sumChainBytes(put *record.Record) (int, error) {
	link, payloadBytes := *put, len(put.Payload)
	for link.Encoding == record.FromPrevious {
		if err := s.readRecord(link.PreviousAddress, &link); err != nil {
			return 0, err
		}
		payloadBytes += len(link.Payload)
	}
	return payloadBytes, nil
}

// extendRunOfSharedValues replaces a run that is cut by its whole first file, if a large dictionary keeps that small.
// Each part alone would have too few records to repay that dictionary, and would be expanded.
func (j *job) extendRunOfSharedValues(m *manifest, position int, run *expiringRun) error {
	if !run.isCut || run.endPosition > position+1 {
		return nil
	}
	whole, err := j.scanExpiringFiles(m, position, 1)
	if err != nil {
		return err
	}
	file := j.files.files[position]
	packer := j.newPacker(whole.expired.End, m.findUnerasedDictionary(file.dictionary), false)
	chosen, err := packer.chooseDictionary(file.start, whole.expired.End, whole.isKept)
	if err == nil && chosen.isLarge(j.engine.options) {
		*run = whole
	}
	return err
}
