package record

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/voskar-cloud/revstore/internal/delta"
	"github.com/voskar-cloud/revstore/internal/kv"
)

// minKeyPrefixBytes is the shortest prefix that saves more than the reference to it costs.
const minKeyPrefixBytes = 4

// Dictionary holds samples that the records of a file refer to instead of repeating them. It is immutable.
type Dictionary struct {
	// An erasure at a revision below Revision discards none of the samples.
	Revision kv.Revision
	// Keys is sorted.
	Keys [][]byte
	// Values is a concatenation of values.
	Values []byte
}

// findKeyPrefix returns the sampled key that shares the longest prefix with key, and the length of that prefix.
func (d *Dictionary) findKeyPrefix(key []byte) (number, prefixBytes int) {
	position, _ := slices.BinarySearchFunc(d.Keys, key, bytes.Compare)
	for candidate := max(position-1, 0); candidate < min(position+1, len(d.Keys)); candidate++ {
		if commonBytes := delta.CountCommonBytes(d.Keys[candidate], key); commonBytes >= max(prefixBytes, minKeyPrefixBytes) {
			number, prefixBytes = candidate, commonBytes
		}
	}
	return number, prefixBytes
}

// Encode returns the dictionary as one frame.
func (d *Dictionary) Encode() []byte {
	body := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(d.Revision)), uint64(len(d.Keys)))
	for _, key := range d.Keys {
		body = append(binary.AppendUvarint(body, uint64(len(key))), key...)
	}
	return AppendFrame(nil, 0, body, d.Values)
}

// DecodeDictionary decodes a result of Dictionary.Encode.
func DecodeDictionary(frame []byte) (Dictionary, error) {
	body, _, err := DecodeFrame(frame, 0)
	if err != nil {
		return Dictionary{}, err
	}
	decoder := NewDecoder(body)
	dictionary := Dictionary{Revision: kv.Revision(decoder.ReadUvarint())}
	for range min(decoder.ReadUvarint(), uint64(len(body))) {
		dictionary.Keys = append(dictionary.Keys, decoder.ReadBytes(decoder.ReadUvarint()))
	}
	dictionary.Values = decoder.ReadBytes(uint64(decoder.GetRemainingBytes()))
	return dictionary, decoder.GetError()
}
