package dataset

import (
	"encoding/binary"
	"time"

	"github.com/zeebo/xxh3"
)

// trailerBytes is the size of an encoded Trailer and its checksum.
// Layout, little endian: scheduled time in ns (8), share (2), previous hash (8), checksum (8).
const trailerBytes = 26

// Trailer ends every value.
type Trailer struct {
	ScheduledTime time.Duration // On the writing share's clock, since the start of the run.
	Share         uint16
	PreviousHash  uint64 // Identifies the version that this value replaces; 0 for a create.
}

// MixHash combines two words into one hash. It is a bijection in each argument.
func MixHash(first, second uint64) uint64 {
	hash := (first^first>>32)*0x9e3779b97f4a7c15 + second
	hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
	hash = (hash ^ hash>>27) * 0x94d049bb133111eb
	return hash ^ hash>>31
}

func computeChecksum(key, value []byte, version int64) uint64 {
	return MixHash(MixHash(xxh3.Hash(key), xxh3.Hash(value)), uint64(version))
}

// AppendTrailer completes the value of one version of key, and returns it with its checksum.
func AppendTrailer(body, key []byte, version int64, trailer Trailer) (value []byte, checksum uint64) {
	value = binary.LittleEndian.AppendUint64(body, uint64(trailer.ScheduledTime))
	value = binary.LittleEndian.AppendUint16(value, trailer.Share)
	value = binary.LittleEndian.AppendUint64(value, trailer.PreviousHash)
	checksum = computeChecksum(key, value, version)
	return binary.LittleEndian.AppendUint64(value, checksum), checksum
}

// TrimTrailer returns the body of a value that AppendTrailer returned.
func TrimTrailer(value []byte) []byte { return value[:len(value)-trailerBytes] }

// ParseTrailer reports whether value is intact and was written as that version of key.
func ParseTrailer(value, key []byte, version int64) (trailer Trailer, checksum uint64, isValid bool) {
	if len(value) < trailerBytes {
		return Trailer{}, 0, false
	}
	encoded := value[len(value)-trailerBytes:]
	checksum = computeChecksum(key, value[:len(value)-8], version)
	return Trailer{
		ScheduledTime: time.Duration(binary.LittleEndian.Uint64(encoded)),
		Share:         binary.LittleEndian.Uint16(encoded[8:]),
		PreviousHash:  binary.LittleEndian.Uint64(encoded[10:]),
	}, checksum, checksum == binary.LittleEndian.Uint64(encoded[18:])
}
