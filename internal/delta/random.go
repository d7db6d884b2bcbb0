package delta

import (
	"bytes"
	"math/bits"
)

const (
	// minProbedBytes is the size of a target from which areUnrelated is much cheaper than a search.
	minProbedBytes = 1 << 10
	// areUnrelated examines probeCount evenly spaced strings of the target, each with probeStride starting positions.
	probeCount, probeStride = 8, 32
	probeTableBits          = 10
	// Of the probeCount*probeStride bytes, 128 ± 8 have their high bit set in random data, and almost none in text.
	minHighBitCount, maxHighBitCount = 92, 164
)

// ciphertextPrefix starts each value that kube-apiserver has encrypted. Every write has a new nonce.
var ciphertextPrefix = []byte("k8s:enc:")

// IsCiphertext reports whether value is known to have no content in common with any other value, or with itself.
func IsCiphertext(value []byte) bool { return bytes.HasPrefix(value, ciphertextPrefix) }

// ContainsCiphertext reports whether such a value starts anywhere in data.
func ContainsCiphertext(data []byte) bool { return bytes.Contains(data, ciphertextPrefix) }

// areUnrelated reports whether target looks like random data, and none of its probed strings occurs elsewhere.
func (e *Encoder) areUnrelated(base, target []byte) bool {
	if len(target) < minProbedBytes {
		return false
	}
	spacing, highBitCount := len(target)/probeCount, 0
	for start := spacing / 2; start < probeCount*spacing; start += spacing {
		for position := start; position < start+probeStride; position += wordBytes {
			highBitCount += bits.OnesCount64(loadWord(target, position) & 0x8080808080808080)
		}
	}
	if highBitCount < minHighBitCount || highBitCount > maxHighBitCount {
		return false
	}
	e.probes.resetTable(1<<probeTableBits, probeTableBits)
	for start := spacing / 2; start < probeCount*spacing; start += spacing {
		for position := start; position < start+probeStride; position++ {
			*e.probes.getSlot(loadWord(target, position) * hashMultiplier) = uint32(position)
		}
	}
	return !e.hasProbedString(base, target, false) && !e.hasProbedString(target, target, true)
}

// hasProbedString reports whether source has a string of target that is in e.probes. If source is target, a string
// does not count at its own position.
func (e *Encoder) hasProbedString(source, target []byte, isTarget bool) bool {
	for position := 0; position+wordBytes <= len(source); position += probeStride {
		word := loadWord(source, position)
		candidate := int(*e.probes.getSlot(word * hashMultiplier))
		if loadWord(target, candidate) == word && candidate > 0 && (!isTarget || candidate != position) {
			return true
		}
	}
	return false
}
