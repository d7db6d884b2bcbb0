package wire

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const (
	// zstdBlockFormat is the first byte of a block.
	zstdBlockFormat = 2
	// MaxBlockBytes bounds the data of a block before compression.
	MaxBlockBytes = 8 << 20
)

// AcceptsZstdKey is the request metadata by which a client of WatchBatches announces that it decodes Zstandard.
const AcceptsZstdKey = "accepts-zstd-blocks"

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
func AppendBlocks(buffer, events []byte) []byte {
	for chunk := range slices.Chunk(events, MaxBlockBytes) {
		// The length precedes the data, so compress after a gap and then move the data down.
		start := len(buffer)
		buffer = getZstdEncoder().EncodeAll(chunk, append(buffer, make([]byte, maxBlockPrefixBytes)...))
		data := buffer[start+maxBlockPrefixBytes:]
		buffer = append(appendLength(buffer[:start], fieldBatchBlocks, 1+len(data)), zstdBlockFormat)
		buffer = append(buffer, data...)
	}
	return buffer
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
		// The decoder does not exceed the capacity of events.
		events, err = getZstdDecoder().DecodeAll(block[1:], events)
		if err != nil {
			return nil, fmt.Errorf("block %d: %w", index, err)
		}
	}
	return events, nil
}

func getDecodedSize(block []byte) (int, error) {
	if len(block) == 0 {
		return 0, errors.New("no format byte")
	}
	if block[0] != zstdBlockFormat {
		return 0, fmt.Errorf("format is %d, expected %d", block[0], zstdBlockFormat)
	}
	return getFrameContentSize(block[1:], MaxBlockBytes)
}
