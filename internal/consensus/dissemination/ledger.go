package dissemination

import (
	"cmp"
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
)

// span is the range [start, end) of an entry's data, with consecutive records of one forward.
type span struct {
	start, end int
	proposerID uint64
	holders    *logentry.Holders
	sequences  []uint64
}

// layout tells which followers have which records of the entry with index.
type layout struct {
	index      uint64
	appendTime time.Duration
	sizeBytes  int
	spans      []span
	// data and hash are set when the entry is first sent without records.
	data, hash []byte
}

// Omission is an entry as one follower is sent it.
type Omission struct {
	Gaps []Gap
	// Parts alias the entry's data, and Hash is that of all of it.
	Parts        [][]byte
	Hash         []byte
	OmittedBytes int
}

// Ledger is what the leader of one term knows of the records that its followers have. The zero value knows nothing.
type Ledger struct {
	// layouts is sorted by index.
	layouts   []layout
	sizeBytes int
	followers map[uint64]followerState
}

// followerState holds the entry that a follower was sent last, and the last one that it must be sent in full.
type followerState struct{ sentIndex, fullIndex uint64 }

// AddEntry records the holders of records, which are those of the new entry with index and sizeBytes.
func (l *Ledger) AddEntry(now time.Duration, index uint64, sizeBytes int, records []logentry.Record) {
	var spans []span
	sequences, offset, first := make([]uint64, len(records)), logentry.HeaderBytes, 0
	for position := range records {
		record := &records[position]
		if position == 0 || record.Holders != records[position-1].Holders || record.ProposerID != records[position-1].ProposerID {
			spans, first = append(spans, span{start: offset, proposerID: record.ProposerID, holders: record.Holders}), position
		}
		sequences[position], offset = record.Sequence, offset+record.GetEncodedBytes()
		spans[len(spans)-1].end, spans[len(spans)-1].sequences = offset, sequences[first:position+1:position+1]
	}
	spans = slices.DeleteFunc(spans, func(held span) bool { return held.holders == nil })
	if len(spans) > 0 {
		l.layouts = append(l.layouts, layout{index: index, appendTime: now, sizeBytes: sizeBytes, spans: spans})
		l.sizeBytes += sizeBytes
	}
}

func (l *Ledger) findLayout(index uint64) *layout {
	position, isFound := slices.BinarySearchFunc(l.layouts, index, func(known layout, index uint64) int { return cmp.Compare(known.index, index) })
	if !isFound {
		return nil
	}
	return &l.layouts[position]
}

// OmitRecords returns the entry with index and data without the records of follower id, in at most maxGapCount gaps. A
// follower that is sent an entry again may have lost any record, so it then gets all entries up to lastIndex in full.
func (l *Ledger) OmitRecords(id, index, lastIndex uint64, data []byte, maxGapCount int) (omission Omission) {
	if l.followers == nil {
		l.followers = map[uint64]followerState{}
	}
	follower := l.followers[id]
	if index <= follower.sentIndex {
		follower.fullIndex = lastIndex
	}
	l.followers[id] = followerState{index, follower.fullIndex}
	known := l.findLayout(index)
	if index <= follower.fullIndex || known == nil || known.sizeBytes != len(data) {
		return omission
	}
	end := 0
	for _, held := range known.spans {
		last := len(omission.Gaps) - 1
		switch {
		case !slices.Contains(held.holders.IDs, id):
			continue
		case held.start == end && omission.Gaps[last].ProposerID == held.proposerID:
			omission.Gaps[last].Sequences = append(omission.Gaps[last].Sequences, held.sequences...)
		case len(omission.Gaps) == maxGapCount:
			continue
		default:
			omission.Parts = append(omission.Parts, data[end:held.start])
			omission.Gaps = append(omission.Gaps, Gap{held.proposerID, held.start - omission.OmittedBytes, held.sequences})
		}
		end, omission.OmittedBytes = held.end, omission.OmittedBytes+held.end-held.start
	}
	if end > 0 {
		if known.data == nil {
			known.data, known.hash = data, appendHash(nil, data)
		}
		omission.Parts, omission.Hash = append(omission.Parts, data[end:]), known.hash
	}
	return omission
}

// ListOmittedRecords returns the encoded records of proposerIDs that follower id was not sent in the entry with index.
func (l *Ledger) ListOmittedRecords(id, index uint64, proposerIDs []uint64) (parts [][]byte) {
	if known := l.findLayout(index); known != nil && known.data != nil {
		for _, held := range known.spans {
			if slices.Contains(held.holders.IDs, id) && slices.Contains(proposerIDs, held.proposerID) {
				parts = append(parts, known.data[held.start:held.end])
			}
		}
	}
	return parts
}

// DropEntries forgets the oldest entries while they exceed maxBytes, have expired, or have reached all their holders.
func (l *Ledger) DropEntries(now time.Duration, maxBytes int, matchIndexes map[uint64]uint64) {
	for len(l.layouts) > 0 {
		oldest := &l.layouts[0]
		isNeeded := slices.ContainsFunc(oldest.spans, func(held span) bool {
			return slices.ContainsFunc(held.holders.IDs, func(id uint64) bool { return matchIndexes[id] < oldest.index })
		})
		if isNeeded && l.sizeBytes <= maxBytes && now-oldest.appendTime < maxOmissionAge {
			return
		}
		l.sizeBytes -= oldest.sizeBytes
		*oldest, l.layouts = layout{}, l.layouts[1:]
	}
}
