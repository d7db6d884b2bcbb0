package segment

import (
	"bytes"
	"math/rand/v2"
	"slices"

	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

const (
	// Of the records that are drawn from the input of a job, estimateSampleCount estimate the size of its output, and up
	// to trainingSampleCount others are candidates for a dictionary.
	estimateSampleCount = 64
	trainingSampleCount = 4096
	// Training decodes at most this multiple of the size of a dictionary.
	maxTrainingFactor = 16
	// Training indexes its dictionary again whenever that has grown by this fraction of its full size.
	reindexDivisor = 64
	// recordOverheadBytes approximates the size of a frame without its key and payload.
	recordOverheadBytes = 32
)

// weightedSample is a record that was drawn drawCount times.
type weightedSample struct {
	record.Record
	drawCount int
}

// inputSamples describes the records of an address range that a packer keeps. A record is drawn with a probability that
// is proportional to its result of packer.getMaxFrameBytes, whose sum is maxBytes.
type inputSamples struct {
	storedBytes, maxBytes int64
	estimation, training  []weightedSample
}

// chooseDictionary returns the dictionary for the records in [start, end) that satisfy isKept. That is p.dictionary,
// unless another one saves a quarter of the output. A value that many keys share takes a few bytes with a dictionary
// that holds it, and its full size with any other.
func (p *packer) chooseDictionary(start, end record.Address, isKept func(*record.Record) bool) (*dictionary, error) {
	samples, err := p.drawSamples(start, end, isKept)
	if err != nil || len(samples.estimation) == 0 {
		return p.dictionary, err
	}
	best := p.dictionary
	bestBytes, err := p.estimateOutputBytes(samples, best)
	if err != nil || p.isGrowthSmall(samples.storedBytes, bestBytes) {
		return best, err
	}
	trained, err := p.trainOnSamples(samples)
	if err != nil {
		return nil, err
	}
	candidates := []*dictionary{trained}
	options, own := p.job.engine.options, p.job.files.files[p.job.files.findFile(start)].dictionary
	if !own.isErasedBy(p.trainedRevision - 1) {
		candidates = []*dictionary{own, trained}
	}
	storedLarge := p.listLargeDictionaries()
	compareCandidates := func(candidates ...*dictionary) error {
		for _, candidate := range candidates {
			outputBytes, err := p.estimateOutputBytes(samples, candidate)
			if err != nil {
				return err
			}
			if !slices.Contains(storedLarge, candidate) {
				outputBytes += int64(len(candidate.encoded))
			}
			if outputBytes < bestBytes-bestBytes/4 {
				best, bestBytes = candidate, outputBytes
			}
		}
		return nil
	}
	if err := compareCandidates(candidates...); err != nil {
		return nil, err
	}
	needsSpace := bestBytes-samples.storedBytes > min(p.job.space.getMaxGrowthBytes(options), p.job.space.getUnreservedBytes(options))
	if options.disablesLargeDictionaries || p.isGrowthSmall(samples.storedBytes, bestBytes) || !needsSpace && !own.isLarge(options) {
		return best, nil
	}
	large, err := p.trainLargeDictionary(start, end, isKept, trained.Keys)
	if err == nil {
		err = compareCandidates(append(storedLarge, large)...)
	}
	return best, err
}

// isGrowthSmall reports whether outputBytes exceeds storedBytes by too little to pay for another dictionary.
func (p *packer) isGrowthSmall(storedBytes, outputBytes int64) bool {
	return outputBytes <= storedBytes+storedBytes/4+int64(p.job.engine.options.FileBytes/dictionarySizeDivisor)
}

func getFrameBytes(current *record.Record, valueBytes int) int64 {
	return int64(recordOverheadBytes + current.GetKeyBytes() + valueBytes)
}

// getMaxFrameBytes returns the size of current with a dictionary that holds nothing of it.
func (p *packer) getMaxFrameBytes(current *record.Record) int64 {
	if current.Encoding == record.FromPrevious && current.Address >= p.expiredEnd {
		return getFrameBytes(current, len(current.Payload))
	}
	return getFrameBytes(current, current.ValueBytes)
}

// drawSamples draws none if no record can grow much with p.dictionary.
func (p *packer) drawSamples(start, end record.Address, isKept func(*record.Record) bool) (*inputSamples, error) {
	samples := new(inputSamples)
	var maxOutputBytes int64
	var frame []byte
	err := p.job.scanRecords(start, end, func(current *record.Record) error {
		if !isKept(current) {
			return nil
		}
		frame = current.AppendTo(frame[:0])
		samples.storedBytes += int64(len(frame))
		samples.maxBytes += p.getMaxFrameBytes(current)
		if current.Dictionary != &p.dictionary.Dictionary || current.Encoding == record.FromPrevious {
			maxOutputBytes += p.getMaxFrameBytes(current)
		} else {
			maxOutputBytes += int64(len(frame))
		}
		return nil
	})
	if err != nil || p.isGrowthSmall(samples.storedBytes, maxOutputBytes) {
		return samples, err
	}
	// The seed is constant, because every member must draw the same samples.
	random := rand.New(rand.NewPCG(1, 1))
	estimationOffsets := drawOffsets(random, estimateSampleCount, samples.maxBytes)
	trainingOffsets := drawOffsets(random, trainingSampleCount, samples.maxBytes)
	var endOffset int64
	appendDrawn := func(drawn []weightedSample, offsets *[]int64, current *record.Record) []weightedSample {
		drawCount, _ := slices.BinarySearch(*offsets, endOffset)
		if *offsets = (*offsets)[drawCount:]; drawCount == 0 {
			return drawn
		}
		return append(drawn, weightedSample{Record: *current, drawCount: drawCount})
	}
	err = p.job.scanRecords(start, end, func(current *record.Record) error {
		if isKept(current) {
			endOffset += p.getMaxFrameBytes(current)
			samples.estimation = appendDrawn(samples.estimation, &estimationOffsets, current)
			samples.training = appendDrawn(samples.training, &trainingOffsets, current)
		}
		return nil
	})
	random.Shuffle(len(samples.training), func(i, j int) {
		samples.training[i], samples.training[j] = samples.training[j], samples.training[i]
	})
	return samples, err
}

// drawOffsets returns offsetCount ascending numbers below limit.
func drawOffsets(random *rand.Rand, offsetCount int, limit int64) []int64 {
	offsets := make([]int64, offsetCount)
	for position := range offsets {
		offsets[position] = random.Int64N(limit)
	}
	slices.Sort(offsets)
	return offsets
}

func (p *packer) estimateOutputBytes(samples *inputSamples, candidate *dictionary) (outputBytes int64, err error) {
	encoder := &p.workers[0]
	var frame []byte
	for _, sample := range samples.estimation {
		// The sample stands for this number of records of its size.
		recordCount := float64(samples.maxBytes) * float64(sample.drawCount) / estimateSampleCount / float64(p.getMaxFrameBytes(&sample.Record))
		if err := encoder.reencodeRecord(p, &sample.Record, &candidate.Dictionary); err != nil {
			return 0, err
		}
		frame = sample.AppendTo(frame[:0])
		outputBytes += int64(recordCount * float64(len(frame)))
	}
	return outputBytes, nil
}

// trainOnSamples returns a dictionary of the values that would grow without it, each once.
func (p *packer) trainOnSamples(samples *inputSamples) (*dictionary, error) {
	fullBytes := p.job.engine.options.FileBytes / dictionarySizeDivisor
	capacityBytes := fullBytes + maxValueSampleBytes
	trained := record.Dictionary{Revision: p.trainedRevision}
	for _, sample := range samples.training[:min(len(samples.training), maxKeySampleCount)] {
		key := sample.AppendKey(nil)
		trained.Keys = append(trained.Keys, key[:min(len(key), maxKeySampleBytes)])
	}
	slices.SortFunc(trained.Keys, bytes.Compare)
	var plainEncoder, trainedEncoder valueEncoder
	indexed, decodedBytes := new(record.Dictionary), 0
	for position := range samples.training {
		sample := &samples.training[position].Record
		if len(trained.Values) >= capacityBytes || decodedBytes >= maxTrainingFactor*capacityBytes {
			break
		}
		if sample.Encoding == record.Raw || sample.Encoding == record.FromPrevious && sample.Address >= p.expiredEnd {
			continue
		}
		value := make([]byte, sample.ValueBytes)
		if err := p.job.files.decodeValue(sample, value, nil); err != nil {
			return nil, err
		}
		decodedBytes += len(value)
		plain, encoded := record.Record{Dictionary: &emptyDictionary.Dictionary}, record.Record{Dictionary: indexed}
		plainEncoder.encodeValue(&plain, value)
		trainedEncoder.encodeValue(&encoded, value)
		if len(encoded.Payload) <= max(2*len(sample.Payload), len(plain.Payload)/4) {
			continue
		}
		trained.Values = append(trained.Values, value[:min(len(value), capacityBytes-len(trained.Values))]...)
		if len(trained.Values)-len(indexed.Values) >= fullBytes/reindexDivisor {
			indexed = &record.Dictionary{Values: trained.Values}
		}
	}
	return decodeDictionary(trained.Encode())
}
