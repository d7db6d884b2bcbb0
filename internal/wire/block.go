package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
)

// BlockFormat is the first byte of a block. journal/watch-batches.md compares the formats.
type BlockFormat byte

const (
	// NoBlocks selects etcd's encoding of events.
	NoBlocks BlockFormat = 0
	// ZstdBlocks have half to two thirds of the size of LZ4Blocks.
	ZstdBlocks BlockFormat = 2
	// LZ4Blocks take half the time of ZstdBlocks to decode.
	LZ4Blocks BlockFormat = 3
)

const (
	// MaxBlockBytes bounds the data of a block before compression.
	MaxBlockBytes = 8 << 20
	// lz4HeaderBytes hold the decoded size.
	lz4HeaderBytes = 4
	// A search of lz4SearchDepth matches doubles the time of compression and saves a fifth of the bytes. Sending and
	// receiving those takes about as long for minSearchSubscriberCount subscribers.
	lz4SearchDepth           = 8
	minSearchSubscriberCount = 32
)

// maxBlockPrefixBytes bounds the tag, length and format byte before a block's data.
const maxBlockPrefixBytes = 8

const (
	// zstdWindowBytes covers a whole block of a busy range.
	zstdWindowBytes = 512 << 10
	// zstdConcurrency bounds the memory of the encoder, which is about 2 MB for each simultaneous block.
	zstdConcurrency = 4
)

// The constructors fail only for invalid options.
var (
	getZstdEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
			zstd.WithSingleSegment(true), zstd.WithWindowSize(zstdWindowBytes), zstd.WithEncoderConcurrency(zstdConcurrency))
		return encoder
	})
	getZstdDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true))
		return decoder
	})
)

// AppendBlocks compresses encoded events and appends them as elements of WatchBatchesResponse.blocks.
func AppendBlocks(buffer, events []byte, format BlockFormat) []byte {
	return AppendSharedBlocks(buffer, events, format, 1)
}

// AppendSharedBlocks is AppendBlocks for blocks that subscriberCount streams send.
func AppendSharedBlocks(buffer, events []byte, format BlockFormat, subscriberCount int) []byte {
	for chunk := range slices.Chunk(events, MaxBlockBytes) {
		// The length precedes the data, so compress after a gap and then move the data down.
		start := len(buffer)
		buffer = appendCompressed(append(buffer, make([]byte, maxBlockPrefixBytes)...), chunk, format, subscriberCount)
		data := buffer[start+maxBlockPrefixBytes:]
		buffer = append(appendLength(buffer[:start], fieldBatchBlocks, 1+len(data)), byte(format))
		buffer = append(buffer, data...)
	}
	return buffer
}

func appendCompressed(buffer, data []byte, format BlockFormat, subscriberCount int) []byte {
	if format == ZstdBlocks {
		return getZstdEncoder().EncodeAll(data, buffer)
	}
	buffer = slices.Grow(binary.LittleEndian.AppendUint32(buffer, uint32(len(data))), lz4.CompressBlockBound(len(data)))
	// Neither call can fail with that capacity.
	output := buffer[len(buffer):cap(buffer)]
	var sizeBytes int
	if subscriberCount < minSearchSubscriberCount {
		sizeBytes, _ = lz4.CompressBlock(data, output, nil)
	} else {
		sizeBytes, _ = lz4.CompressBlockHC(data, output, lz4SearchDepth, nil, nil)
	}
	return buffer[:len(buffer)+sizeBytes]
}

// decompressBlocks appends the data of blocks to events, unless it exceeds maxBytes.
func decompressBlocks(events []byte, blocks [][]byte, maxBytes int) ([]byte, error) {
	totalBytes := 0
	for index, block := range blocks {
		sizeBytes, err := getDecodedSize(block)
		if err != nil {
			return nil, fmt.Errorf("block %d: %w", index, err)
		}
		if sizeBytes > maxBytes-totalBytes {
			return nil, fmt.Errorf("block %d exceeds the limit of %d decompressed bytes", index, maxBytes)
		}
		totalBytes += sizeBytes
	}
	events = slices.Grow(events, totalBytes)
	for index, block := range blocks {
		var err error
		events, err = appendDecompressed(events, block)
		if err != nil {
			return nil, fmt.Errorf("block %d: %w", index, err)
		}
	}
	return events, nil
}

// appendDecompressed requires a block that getDecodedSize accepts.
func appendDecompressed(events, block []byte) ([]byte, error) {
	if BlockFormat(block[0]) == ZstdBlocks {
		return getZstdDecoder().DecodeAll(block[1:], events) // It does not exceed the capacity of events.
	}
	start, expectedBytes := len(events), int(binary.LittleEndian.Uint32(block[1:]))
	events = slices.Grow(events, expectedBytes)[:start+expectedBytes]
	sizeBytes, err := lz4.UncompressBlock(block[1+lz4HeaderBytes:], events[start:])
	if err == nil && sizeBytes != expectedBytes {
		err = fmt.Errorf("decoded size is %d bytes, expected %d", sizeBytes, expectedBytes)
	}
	return events, err
}

func getDecodedSize(block []byte) (int, error) {
	if len(block) == 0 {
		return 0, errors.New("no format byte")
	}
	format, data := BlockFormat(block[0]), block[1:]
	switch {
	case format == ZstdBlocks:
		return getFrameContentSize(data, MaxBlockBytes)
	case format != LZ4Blocks:
		return 0, fmt.Errorf("format is %d, expected %d or %d", format, ZstdBlocks, LZ4Blocks)
	case len(data) < lz4HeaderBytes || binary.LittleEndian.Uint32(data) > MaxBlockBytes:
		return 0, fmt.Errorf("header states no decoded size of at most %d bytes", MaxBlockBytes)
	default:
		return int(binary.LittleEndian.Uint32(data)), nil
	}
}
