package wal

import (
	"bytes"
	"cmp"
	"fmt"
	"time"
)

// fileScan is the result of decoding one file.
type fileScan struct {
	file       *logFile
	entries    []scannedEntry
	lastHeader *groupHeader // nil if the file has no intact group
	lastOffset int64        // of the last intact group
	endOffset  int64        // after the last intact group
	// hasEndMarker is true if no group was completed after the last intact one.
	hasEndMarker bool
	// markerTime is the wall time in the end marker or in the header of a torn group, or the zero time.
	markerTime time.Time
}

type scannedEntry struct {
	index uint64
	position
}

func (s *fileScan) isSealed() bool { return s.lastHeader != nil && s.lastHeader.isSealed }

// decodeContent decodes groups up to the first one that is not intact.
func (s *fileScan) decodeContent(content []byte) error {
	sequence := s.file.sequence
	for !s.isSealed() {
		header, err := decodeGroupHeader(content, sequence, s.endOffset)
		if err != nil {
			return err
		}
		start := s.endOffset + groupHeaderBytes
		if header == nil || header.payloadBytes > uint64(int64(len(content))-start) ||
			header.payloadChecksum != computeChecksum(content[start:][:header.payloadBytes]) {
			s.hasEndMarker = hasTag(content, endMagic, sequence, s.endOffset)
			s.markerTime = decodeMarkerTime(content, sequence, s.endOffset)
			if header != nil {
				s.markerTime = time.Unix(0, int64(header.wallUnixNanos))
			}
			return cmp.Or(s.checkNoLaterGroup(content), s.checkNotTruncated(cmp.Or(header, s.lastHeader)))
		}
		s.lastHeader, s.lastOffset, s.endOffset = header, s.endOffset, start+int64(header.payloadBytes)
		for offset := start; offset < s.endOffset; {
			entry := decodeEntry(content[offset:s.endOffset])
			if entry == nil {
				return fmt.Errorf("entry at offset %d is malformed: %w", offset, ErrCorrupt)
			}
			recordBytes := getRecordBytes(entry)
			s.entries = append(s.entries, scannedEntry{
				entry.GetIndex(), position{term: entry.GetTerm(), sequence: sequence, offset: offset, recordBytes: recordBytes},
			})
			offset += recordBytes
		}
	}
	return nil
}

// checkNoLaterGroup tells a torn write from damage: a group is written only after its predecessor was synced.
func (s *fileScan) checkNoLaterGroup(content []byte) error {
	prefix := byteOrder.AppendUint64([]byte(groupMagic), s.file.sequence)
	for offset := s.endOffset + 1; offset < int64(len(content)); offset++ {
		distance := bytes.Index(content[offset:], prefix)
		if distance < 0 {
			break
		}
		offset += int64(distance)
		if header, err := decodeGroupHeader(content, s.file.sequence, offset); header != nil || err != nil {
			return fmt.Errorf("group at offset %d is damaged, and another follows at offset %d: %w", s.endOffset, offset, ErrCorrupt)
		}
	}
	return nil
}

// checkNotTruncated tells a torn write from a lost end of the file: no write makes a file shorter than header, the
// last intact one or nil, has recorded.
func (s *fileScan) checkNotTruncated(header *groupHeader) error {
	if !s.hasEndMarker && header != nil && s.file.sizeBytes < header.fileBytes {
		return fmt.Errorf("size is %d bytes, expected at least %d: %w", s.file.sizeBytes, header.fileBytes, ErrCorrupt)
	}
	return nil
}
