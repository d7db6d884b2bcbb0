package segment

import (
	"runtime"

	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

const (
	// touchRecords reads at most maxTouchBytes of each record in the chains of touchCount records.
	touchCount     = 32
	maxTouchBytes  = 1024
	cacheLineBytes = 64
)

// touchRecords brings at most touchCount records and, if withValues, their delta chains into the processor's cache, and
// returns the number of records. These lie anywhere in the files, so following one chain stalls at every link, whereas
// the cache misses of one level of all chains overlap.
func (s *fileSet) touchRecords(addresses []record.Address, withValues bool) (recordCount int) {
	var frames [touchCount][]byte
	var baseAddresses [touchCount]record.Address
	var sum byte
	for depth := 0; depth <= maxDeltaDepth && len(addresses) > 1; depth++ {
		s.touchHeaders(addresses, &frames)
		bases := baseAddresses[:0]
		for position, address := range addresses {
			bodyOffset, frameBytes := record.MeasureFrame(frames[position])
			frames[position] = frames[position][:min(frameBytes, len(frames[position]), maxTouchBytes)]
			if !withValues {
				continue
			}
			distance := record.PeekDeltaDistance(frames[position][bodyOffset:])
			if distance > 0 {
				bases = append(bases, address-distance)
			}
		}
		for _, frame := range frames[:len(addresses)] {
			for offset := len(frame) - 1; offset > cacheLineBytes; offset -= cacheLineBytes {
				sum += frame[offset]
			}
		}
		addresses, recordCount = bases, recordCount+len(addresses)
	}
	runtime.KeepAlive(sum)
	return recordCount
}

// touchHeaders fills frames with the results of findMappedFrame, and reads the start of each.
func (s *fileSet) touchHeaders(addresses []record.Address, frames *[touchCount][]byte) {
	for position, address := range addresses {
		frames[position] = s.findMappedFrame(address)
	}
	var sum byte
	for _, frame := range frames[:len(addresses)] {
		if len(frame) > cacheLineBytes {
			sum += frame[0] + frame[cacheLineBytes]
		}
	}
	runtime.KeepAlive(sum)
}

// findMappedFrame returns the unverified bytes from address on, or nil if they are not in memory. address may be invalid.
func (s *fileSet) findMappedFrame(address record.Address) []byte {
	position := s.findFile(address)
	if position < 0 || address >= s.files[position].getEnd() {
		return nil
	}
	file := s.files[position]
	offset, err := file.findOffset(address)
	// The writer appends to the buffer of the active file, so its size is read first.
	recordBytes, content := file.getRecordBytes(), file.content.Load()
	if err != nil || content == nil {
		return nil
	}
	return (*content)[min(offset, recordBytes):recordBytes]
}
