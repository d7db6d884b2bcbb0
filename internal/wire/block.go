package wire

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/voskar-cloud/revstore/internal/lz"
)

// BlockFormat is the first byte of a block, and selects the compression of the remainder.
type BlockFormat byte

// The block formats. A Zstandard block is a third to a half smaller, and takes four times as long to decode
// (journal/watch-batches.md).
const (
	NoBlocks BlockFormat = iota
	LZBlocks
	ZstdBlocks
)

// AcceptsZstdKey is the request metadata by which a client of WatchBatches announces that it decodes ZstdBlocks.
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
func AppendBlocks(buffer, events []byte, format BlockFormat) []byte {
	for chunk := range slices.Chunk(events, lz.MaxBlockBytes) {
		// The length precedes the data, so compress after a gap and then move the data down.
		start := len(buffer)
		if buffer = append(buffer, make([]byte, maxBlockPrefixBytes)...); format == ZstdBlocks {
			buffer = getZstdEncoder().EncodeAll(chunk, buffer)
		} else {
			buffer = lz.AppendBlock(buffer, chunk)
		}
		data := buffer[start+maxBlockPrefixBytes:]
		buffer = append(appendLength(buffer[:start], fieldBatchBlocks, 1+len(data)), byte(format))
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
		if BlockFormat(block[0]) == ZstdBlocks {
			// The decoder does not exceed the capacity of events.
			events, err = getZstdDecoder().DecodeAll(block[1:], events)
		} else {
			events, err = lz.AppendDecoded(events, block[1:])
		}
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
	switch BlockFormat(block[0]) {
	case LZBlocks:
		return lz.GetDecodedSize(block[1:])
	case ZstdBlocks:
		var header zstd.Header
		if err := header.Decode(block[1:]); err != nil {
			return 0, err
		}
		if !header.HasFCS || header.FrameContentSize > lz.MaxBlockBytes {
			return 0, fmt.Errorf("frame states no content size of at most %d bytes", lz.MaxBlockBytes)
		}
		return int(header.FrameContentSize), nil
	default:
		return 0, fmt.Errorf("unknown format %d", block[0])
	}
}
