package record

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"math/bits"

	"github.com/voskar-cloud/revstore/internal/storage"
)

const (
	checksumBytes = 4
	// MaxFrameHeaderBytes is what MeasureFrame reads at most.
	MaxFrameHeaderBytes = checksumBytes + binary.MaxVarintLen64
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// AppendFrame appends a frame whose body is the concatenation of parts. The checksum starts from seed, so that a
// frame read from the wrong position is detected.
func AppendFrame(output []byte, seed uint32, parts ...[]byte) []byte {
	return AppendFrameHeader(output, seed, nil, parts...)
}

// AppendFrameHeader is AppendFrame for a body that ends with suffix, which it does not append.
func AppendFrameHeader(output []byte, seed uint32, suffix []byte, parts ...[]byte) []byte {
	start, bodyBytes := len(output), len(suffix)
	for _, part := range parts {
		bodyBytes += len(part)
	}
	output = binary.AppendUvarint(append(output, 0, 0, 0, 0), uint64(bodyBytes))
	for _, part := range parts {
		output = append(output, part...)
	}
	checksum := crc32.Update(seed, checksumTable, output[start+checksumBytes:])
	if len(suffix) > 0 {
		checksum = crc32.Update(checksum, checksumTable, suffix)
	}
	binary.LittleEndian.PutUint32(output[start:], checksum)
	return output
}

// GetFrameBytes returns the size of a frame whose body has bodyBytes.
func GetFrameBytes(bodyBytes int) int {
	return checksumBytes + (bits.Len(uint(bodyBytes)|1)+6)/7 + bodyBytes
}

// MeasureFrame returns the unverified offset of the body and size of the frame that starts data. Both are zero if
// data does not start with a frame header.
func MeasureFrame(data []byte) (bodyOffset, frameBytes int) {
	if len(data) <= checksumBytes {
		return 0, 0
	}
	bodyBytes, size := binary.Uvarint(data[checksumBytes:])
	if size <= 0 || bodyBytes > math.MaxInt/2 {
		return 0, 0
	}
	return checksumBytes + size, checksumBytes + size + int(bodyBytes)
}

// DecodeFrame verifies the frame that starts data.
func DecodeFrame(data []byte, seed uint32) (body []byte, frameBytes int, err error) {
	bodyOffset, frameBytes := MeasureFrame(data)
	if frameBytes == 0 || frameBytes > len(data) {
		return nil, 0, fmt.Errorf("frame length is invalid, %d bytes remain: %w", len(data), storage.ErrCorrupt)
	}
	if crc32.Update(seed, checksumTable, data[checksumBytes:frameBytes]) != binary.LittleEndian.Uint32(data) {
		return nil, 0, fmt.Errorf("frame of %d bytes fails its checksum: %w", frameBytes, storage.ErrCorrupt)
	}
	return data[bodyOffset:frameBytes:frameBytes], frameBytes, nil
}

// Decoder reads the fields of a frame body. After a failure, reads return zero values and GetError reports it.
type Decoder struct {
	data      []byte
	offset    int
	hasFailed bool
}

// NewDecoder returns a decoder at the start of body.
func NewDecoder(body []byte) Decoder { return Decoder{data: body} }

// ReadUvarint reads an unsigned varint.
func (d *Decoder) ReadUvarint() uint64 {
	value, size := binary.Uvarint(d.data[d.offset:])
	if size <= 0 {
		d.offset, d.hasFailed = len(d.data), true
		return 0
	}
	d.offset += size
	return value
}

// ReadBytes reads count bytes.
func (d *Decoder) ReadBytes(count uint64) []byte {
	if count > uint64(d.GetRemainingBytes()) {
		d.offset, d.hasFailed = len(d.data), true
		return nil
	}
	start := d.offset
	d.offset += int(count)
	return d.data[start:d.offset:d.offset]
}

// ReadInt64 reads 8 little-endian bytes.
func (d *Decoder) ReadInt64() int64 {
	if field := d.ReadBytes(8); field != nil {
		return int64(binary.LittleEndian.Uint64(field))
	}
	return 0
}

// GetRemainingBytes returns the number of unread bytes.
func (d *Decoder) GetRemainingBytes() int { return len(d.data) - d.offset }

// GetError returns an error if any read failed.
func (d *Decoder) GetError() error {
	if d.hasFailed {
		return fmt.Errorf("frame body of %d bytes has a truncated field: %w", len(d.data), storage.ErrCorrupt)
	}
	return nil
}
