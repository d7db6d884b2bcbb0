package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	formatVersion = 1
	groupMagic    = "RVWG"
	endMagic      = "STOP" // differs from groupMagic in every byte, so that damage cannot turn one into the other

	tagBytes         = 20 // magic, file sequence, offset
	timedMarkerBytes = 32 // tag, wall time, checksum
	groupHeaderBytes = 112
	entryHeaderBytes = 25

	flagSealed            = 1 << 0
	flagComplete          = 1 << 1
	flagMayLackSyncedData = 1 << 2
	flagOriginal          = 1 << 3
	// These bits of the flags hold logState.priorVoterCount.
	priorVoterCountShift, priorVoterCountMask = 4, 0xf
	// The flags from this bit on, below flagHasSideFiles, hold groupHeader.fileBytes.
	fileBytesShift   = 8
	flagHasSideFiles = 1 << 63
)

var (
	byteOrder     = binary.LittleEndian
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, checksumTable) }

// logState is everything about the log except its entries. Each group repeats it, so the last group is authoritative.
type logState struct {
	oldestSequence      uint64 // files with a lower sequence are obsolete
	baseIndex, baseTerm uint64 // of the entry before the first one
	term, vote, commit  uint64
	locationHash        uint64 // of the directory's vfs.Identity; 0 if the platform has none
	isComplete          bool
	mayLackSyncedData   bool
	priorVoterCount     int
	isOriginal          bool // the log is not complete, but Open has found OriginOriginal ever since it was
	hasSideFiles        bool // the side files exist, and can hold later entries
}

// groupHeader starts the bytes of one Sync.
type groupHeader struct {
	logState
	isSealed        bool // the log continues in the next file
	wallUnixNanos   uint64
	payloadBytes    uint64
	payloadChecksum uint32
	// fileBytes is the size of the file before this group was written, or zero in a group of an earlier release.
	fileBytes int64
}

func newGroupHeader(state logState, payload []byte) groupHeader {
	return groupHeader{logState: state, payloadBytes: uint64(len(payload)), payloadChecksum: computeChecksum(payload)}
}

func (h *groupHeader) listWords() [9]*uint64 {
	return [...]*uint64{
		&h.payloadBytes, &h.wallUnixNanos, &h.locationHash, &h.oldestSequence, &h.baseIndex, &h.baseTerm,
		&h.term, &h.vote, &h.commit,
	}
}

// appendTag binds a record to its position, which invalidates the earlier content of a recycled file.
func appendTag(buffer []byte, magic string, sequence uint64, offset int64) []byte {
	return byteOrder.AppendUint64(byteOrder.AppendUint64(append(buffer, magic...), sequence), uint64(offset))
}

func hasTag(content []byte, magic string, sequence uint64, offset int64) bool {
	var tag [tagBytes]byte
	return bytes.HasPrefix(content[offset:], appendTag(tag[:0], magic, sequence, offset))
}

// appendTimedMarker appends an end marker that also records the wall time of a write which completes no group.
func appendTimedMarker(buffer []byte, sequence uint64, offset int64, wallTime time.Time) []byte {
	start := len(buffer)
	buffer = byteOrder.AppendUint64(appendTag(buffer, endMagic, sequence, offset), uint64(wallTime.UnixNano()))
	return byteOrder.AppendUint32(buffer, computeChecksum(buffer[start:]))
}

// decodeMarkerTime returns the zero time if the content of file sequence has no intact timed marker at offset.
func decodeMarkerTime(content []byte, sequence uint64, offset int64) time.Time {
	data := content[offset:]
	if len(data) < timedMarkerBytes {
		return time.Time{}
	}
	wallTime := time.Unix(0, int64(byteOrder.Uint64(data[tagBytes:])))
	if !bytes.HasPrefix(data, appendTimedMarker(nil, sequence, offset, wallTime)) {
		return time.Time{}
	}
	return wallTime
}

// encode overwrites the first groupHeaderBytes of group.
func (h *groupHeader) encode(group []byte, sequence uint64, offset int64) {
	flags := uint64(h.fileBytes)<<fileBytesShift | uint64(h.priorVoterCount)<<priorVoterCountShift
	if h.isSealed {
		flags |= flagSealed
	}
	if h.hasSideFiles {
		flags |= flagHasSideFiles
	}
	if h.isComplete {
		flags |= flagComplete
	}
	if h.mayLackSyncedData {
		flags |= flagMayLackSyncedData
	}
	if h.isOriginal {
		flags |= flagOriginal
	}
	header := byteOrder.AppendUint32(appendTag(group[:0], groupMagic, sequence, offset), formatVersion)
	header = byteOrder.AppendUint64(header, flags)
	for _, word := range h.listWords() {
		header = byteOrder.AppendUint64(header, *word)
	}
	header = byteOrder.AppendUint32(header, h.payloadChecksum)
	byteOrder.PutUint32(group[len(header):], computeChecksum(header))
}

// decodeGroupHeader returns nil if the content of file sequence has no intact header at offset.
func decodeGroupHeader(content []byte, sequence uint64, offset int64) (*groupHeader, error) {
	data := content[offset:]
	if len(data) < groupHeaderBytes || !hasTag(content, groupMagic, sequence, offset) ||
		byteOrder.Uint32(data[groupHeaderBytes-4:]) != computeChecksum(data[:groupHeaderBytes-4]) {
		return nil, nil
	}
	if version := byteOrder.Uint32(data[tagBytes:]); version != formatVersion {
		return nil, fmt.Errorf("version %d, expected %d: %w", version, formatVersion, ErrUnknownFormat)
	}
	flags := byteOrder.Uint64(data[tagBytes+4:])
	header := &groupHeader{isSealed: flags&flagSealed != 0, payloadChecksum: byteOrder.Uint32(data[groupHeaderBytes-8:])}
	header.isComplete, header.fileBytes = flags&flagComplete != 0, int64(flags&^flagHasSideFiles>>fileBytesShift)
	header.hasSideFiles = flags&flagHasSideFiles != 0
	header.mayLackSyncedData, header.isOriginal = flags&flagMayLackSyncedData != 0, flags&flagOriginal != 0
	header.priorVoterCount = int(flags >> priorVoterCountShift & priorVoterCountMask)
	for i, word := range header.listWords() {
		*word = byteOrder.Uint64(data[tagBytes+12+8*i:])
	}
	return header, nil
}

// decodePayload returns the entries of the group whose header is followed by data, which they alias, and whether the
// checksum of the payload matches.
func (h *groupHeader) decodePayload(data []byte) (entries []*raftpb.Entry, isIntact bool, err error) {
	if h.payloadBytes > uint64(len(data)) || h.payloadChecksum != computeChecksum(data[:h.payloadBytes]) {
		return nil, false, nil
	}
	for payload := data[:h.payloadBytes]; len(payload) > 0; {
		entry := decodeEntry(payload)
		if entry == nil {
			return nil, false, fmt.Errorf("entry %d of a group is malformed: %w", len(entries), ErrCorrupt)
		}
		entries, payload = append(entries, entry), payload[getRecordBytes(entry):]
	}
	return entries, true, nil
}

func getRecordBytes(entry *raftpb.Entry) int64 { return entryHeaderBytes + int64(len(entry.GetData())) }

func appendEntry(buffer []byte, entry *raftpb.Entry) []byte {
	start := len(buffer)
	buffer = byteOrder.AppendUint32(buffer, 0)
	buffer = byteOrder.AppendUint32(buffer, uint32(len(entry.GetData())))
	buffer = byteOrder.AppendUint64(buffer, entry.GetIndex())
	buffer = byteOrder.AppendUint64(buffer, entry.GetTerm())
	buffer = append(append(buffer, byte(entry.GetType())), entry.GetData()...)
	byteOrder.PutUint32(buffer[start:], computeChecksum(buffer[start+4:]))
	return buffer
}

// decodeEntry returns the entry at the start of data, which it aliases, or nil if there is no intact one.
func decodeEntry(data []byte) *raftpb.Entry {
	if len(data) < entryHeaderBytes {
		return nil
	}
	end := entryHeaderBytes + int64(byteOrder.Uint32(data[4:]))
	if end > int64(len(data)) || byteOrder.Uint32(data) != computeChecksum(data[4:end]) {
		return nil
	}
	entry := &raftpb.Entry{
		Index: new(byteOrder.Uint64(data[8:])),
		Term:  new(byteOrder.Uint64(data[16:])),
		Type:  new(raftpb.EntryType(data[24])),
	}
	if end > entryHeaderBytes {
		entry.Data = data[entryHeaderBytes:end:end]
	}
	return entry
}
