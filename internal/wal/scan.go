package wal

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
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

func getLatestTime(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

// decodeContent decodes groups up to the first one that is not intact.
func (s *fileScan) decodeContent(content []byte) error {
	sequence := s.file.sequence
	for !s.isSealed() {
		header, err := decodeGroupHeader(content, sequence, s.endOffset)
		if err != nil {
			return err
		}
		var entries []*raftpb.Entry
		offset, isIntact := s.endOffset+groupHeaderBytes, false
		if header != nil {
			if entries, isIntact, err = header.decodePayload(content[offset:]); err != nil {
				return fmt.Errorf("offset %d: %w", s.endOffset, err)
			}
		}
		if !isIntact {
			s.hasEndMarker = hasTag(content, endMagic, sequence, s.endOffset)
			s.markerTime = decodeMarkerTime(content, sequence, s.endOffset)
			if header != nil {
				s.markerTime = time.Unix(0, int64(header.wallUnixNanos))
			}
			return cmp.Or(s.checkNoLaterGroup(content), s.checkNotTruncated(cmp.Or(header, s.lastHeader)))
		}
		s.lastHeader, s.lastOffset, s.endOffset = header, s.endOffset, offset+int64(header.payloadBytes)
		for _, entry := range entries {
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
