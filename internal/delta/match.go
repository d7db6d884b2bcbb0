package delta

import "math/bits"

const (
	// accelerationShift makes the search skip one more byte per 2^accelerationShift bytes without a match, which
	// bounds the time spent on incompressible input.
	accelerationShift = 5
	// maxRemainderBytes is the longest part of a match that costs less as a literal than as an instruction.
	maxRemainderBytes = 3
	// maxOverlapBytes bounds how far a match extends backward over earlier ones, which keeps the search linear.
	maxOverlapBytes = 256
)

// match says that target[start:end] equals the bytes from source on, in the base or earlier in the target.
type match struct {
	start, end, source int
	isFromBase         bool
}

// matcher finds the parts of a target that can be copied.
type matcher struct {
	// earlier indexes the positions of the target that were searched.
	earlier hashTable
	// matches are in ascending order and do not overlap.
	matches []match
	// skippedBytes lie between two searched positions of a literal, apart from the acceleration.
	skippedBytes int
}

// SetStride makes e search only one of stride consecutive positions without a match. The default is 1. Against a
// dictionary, whose index is dense, it still finds the matches of at least stride+7 bytes.
func (e *Encoder) SetStride(stride int) { e.matcher.skippedBytes = stride - 1 }

// findMatches returns the matches of target, which are valid until the next call.
func (m *matcher) findMatches(base *indexedBase, target []byte) []match {
	m.earlier.resetTable(len(target)/4, maxWordTableBits)
	m.matches = m.matches[:0]
	// The literal in progress starts at literalStart. After a change in place, the base continues at position+baseShift.
	literalStart, baseShift := 0, 0
	for position := 0; position+wordBytes <= len(target); {
		word := loadWord(target, position)
		hash := word * hashMultiplier
		slot := m.earlier.getSlot(hash)
		earlier := int(*slot)
		*slot = uint32(position)

		source, length, isFromBase := position+baseShift, 0, true
		isFound := source+wordBytes <= len(base.data) && loadWord(base.data, source) == word
		if !isFound && len(base.data) >= wordBytes && base.words.mayContain(hash) {
			source, isFound = base.findCandidate(target[position:], hash), true
		}
		if isFound {
			length = CountCommonBytes(base.data[source:], target[position:])
		}
		if position == literalStart && length < longBytes {
			if otherSource, otherLength := base.findContinuation(target, position); otherLength >= max(length, minCopyBytes) {
				source, length = otherSource, otherLength
			}
		}
		if length < longBytes && loadWord(target, earlier) == word && earlier < position {
			if earlierLength := CountCommonBytes(target[earlier:], target[position:]); earlierLength > length {
				source, length, isFromBase = earlier, earlierLength, false
			}
		}
		if length < minCopyBytes {
			position += 1 + m.skippedBytes + (position-literalStart)>>accelerationShift
			continue
		}
		sourceData := target
		if isFromBase {
			sourceData, baseShift = base.data, source-position
		}
		extension := countCommonSuffixBytes(sourceData[:source], target[max(literalStart-maxOverlapBytes, 0):position])
		m.addMatch(match{start: position - extension, end: position + length, source: source - extension, isFromBase: isFromBase})
		position += length
		literalStart = position
	}
	return m.matches
}

// addMatch appends a match that ends after the others, and replaces those that it covers. In repetitive text the first
// match is often a short one at the wrong source, and only the next one finds the right source.
func (m *matcher) addMatch(added match) {
	for len(m.matches) > 0 {
		last := &m.matches[len(m.matches)-1]
		if added.start > last.start+maxRemainderBytes {
			overlap := max(last.end-added.start, 0)
			added.start, added.source = added.start+overlap, added.source+overlap
			break
		}
		m.matches = m.matches[:len(m.matches)-1]
	}
	m.matches = append(m.matches, added)
}

// CountCommonBytes returns the length of the common prefix of left and right.
func CountCommonBytes(left, right []byte) int {
	limit, count := min(len(left), len(right)), 0
	left, right = left[:limit], right[:limit]
	for ; count+wordBytes <= limit; count += wordBytes {
		if difference := loadWord(left, count) ^ loadWord(right, count); difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	for count < limit && left[count] == right[count] {
		count++
	}
	return count
}

// countCommonSuffixBytes returns the length of the common suffix of left and right.
func countCommonSuffixBytes(left, right []byte) int {
	limit := min(len(left), len(right))
	left, right = left[len(left)-limit:], right[len(right)-limit:]
	end := limit
	for ; end >= wordBytes; end -= wordBytes {
		if difference := loadWord(left, end-wordBytes) ^ loadWord(right, end-wordBytes); difference != 0 {
			return limit - end + bits.LeadingZeros64(difference)/8
		}
	}
	for end > 0 && left[end-1] == right[end-1] {
		end--
	}
	return limit - end
}
