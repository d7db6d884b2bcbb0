package segment

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// A summary ends a raw log file, and repeats its records without their payloads. A start and expiry need nothing else,
// and would otherwise read the whole file. See journal/cold-reads.md.

const (
	// A file has no summary if that would exceed 1/summarySizeDivisor of its records before compression.
	summarySizeDivisor = 8
	summaryWindowBytes = 64 << 10
)

var (
	getSummaryEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
			zstd.WithWindowSize(summaryWindowBytes), zstd.WithEncoderConcurrency(1))
		return encoder
	})
	getSummaryDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0))
		return decoder
	})
)

// summaryBuilder collects the records of one file. The zero value yields no summary.
type summaryBuilder struct {
	maxBytes int
	entries  []byte
}

// addRecord takes the verified frames in address order, each of which ends with payloadBytes.
func (b *summaryBuilder) addRecord(frame []byte, payloadBytes int) {
	if len(b.entries) < b.maxBytes {
		bodyOffset, frameBytes := record.MeasureFrame(frame)
		fields := frame[bodyOffset : frameBytes-payloadBytes]
		b.entries = binary.AppendUvarint(b.entries, uint64(payloadBytes))
		b.entries = append(binary.AppendUvarint(b.entries, uint64(len(fields))), fields...)
	}
}

// appendSummary appends the summary of the file that starts at start, unless it is too large.
func (b *summaryBuilder) appendSummary(trailer []byte, start record.Address) []byte {
	if len(b.entries) >= b.maxBytes {
		return trailer
	}
	return record.AppendFrame(trailer, getSummarySeed(start), getSummaryEncoder().EncodeAll(b.entries, nil))
}

func getSummarySeed(start record.Address) uint32 { return uint32(start) - 1 }

// scanSummary is scanRecords for a visit that uses no payload.
func (f *dataFile) scanSummary(start, end record.Address, visit func(*record.Record) bool) (shouldContinue bool, err error) {
	if f.summaryBytes == 0 {
		return f.scanRecords(start, end, visit)
	}
	compressed, _, err := f.readFrameBody(f.sizeBytes.Load()-f.summaryBytes, getSummarySeed(f.start))
	if err != nil {
		return false, err
	}
	entries, err := getSummaryDecoder().DecodeAll(compressed, nil)
	var current record.Record
	decoder := record.NewDecoder(entries)
	for address := f.start; err == nil && address < min(end, f.getEnd()); {
		payloadBytes := int(decoder.ReadUvarint())
		fields := decoder.ReadBytes(decoder.ReadUvarint())
		err = current.DecodeBody(fields, payloadBytes, address, &f.dictionary.Dictionary)
		if err == nil && address >= start && !visit(&current) {
			return false, nil
		}
		address += record.Address(record.GetFrameBytes(len(fields) + payloadBytes))
	}
	if err != nil {
		return false, fmt.Errorf("decode summary of %s: %w: %w", f.name, err, storage.ErrCorrupt)
	}
	return true, nil
}
