package segment

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// anchorInterval is the number of entries that a lookup in a recordTable decodes at most.
const anchorInterval = 16

// recordTable locates the records of a packed file. A store has an entry for every live key, so they stay in the
// encoding of the footer, which takes about 5 bytes instead of 16.
type recordTable struct {
	// encoded has two varints per record: its address minus the previous one, and its frame size.
	encoded []byte
	// anchors[i] is the cursor before record i*anchorInterval, and end the one after the last record.
	anchors     []tableCursor
	end         tableCursor
	recordCount int
}

// tableCursor is the state of decoding between two entries.
type tableCursor struct {
	previousAddress record.Address
	fileOffset      int64
	encodedOffset   int
}

// tableEntry describes the record at one position of a packed file.
type tableEntry struct {
	position           int
	address            record.Address
	offset, frameBytes int64
}

func newRecordTable(start record.Address) *recordTable {
	return &recordTable{end: tableCursor{previousAddress: start}}
}

// decodeRecordTable returns the table in the footer of the file that starts at start. It does not retain encoded.
func decodeRecordTable(start record.Address, encoded []byte) (*recordTable, error) {
	table, decoder := newRecordTable(start), record.NewDecoder(encoded)
	table.encoded = make([]byte, 0, len(encoded))
	for address := start; decoder.GetRemainingBytes() > 0; {
		address += record.Address(decoder.ReadUvarint())
		table.addEntry(address, int64(decoder.ReadUvarint()))
	}
	if table.recordCount == 0 || decoder.GetError() != nil {
		return nil, fmt.Errorf("footer of the file at address %d has no valid table: %w", start, storage.ErrCorrupt)
	}
	table.anchors = slices.Clone(table.anchors)
	return table, nil
}

// addEntry adds the record that follows the last one in the file.
func (t *recordTable) addEntry(address record.Address, frameBytes int64) {
	if t.recordCount%anchorInterval == 0 {
		t.anchors = append(t.anchors, t.end)
	}
	t.encoded = binary.AppendUvarint(t.encoded, uint64(address-t.end.previousAddress))
	t.encoded = binary.AppendUvarint(t.encoded, uint64(frameBytes))
	t.end = tableCursor{previousAddress: address, fileOffset: t.end.fileOffset + frameBytes, encodedOffset: len(t.encoded)}
	t.recordCount++
}

// trimCapacity releases the spare capacity of a complete table.
func (t *recordTable) trimCapacity() {
	t.encoded, t.anchors = slices.Clone(t.encoded), slices.Clone(t.anchors)
}

// scanEntries visits the entries with addresses from start on, until visit returns false. The table is not empty.
func (t *recordTable) scanEntries(start record.Address, visit func(tableEntry) bool) {
	anchorIndex := sort.Search(len(t.anchors)-1, func(index int) bool { return t.anchors[index+1].previousAddress >= start })
	anchor := t.anchors[anchorIndex]
	entry := tableEntry{position: anchorIndex * anchorInterval, address: anchor.previousAddress, offset: anchor.fileOffset}
	for decoder := record.NewDecoder(t.encoded[anchor.encodedOffset:]); entry.position < t.recordCount; entry.position++ {
		entry.address += record.Address(decoder.ReadUvarint())
		entry.frameBytes = int64(decoder.ReadUvarint())
		if entry.address >= start && !visit(entry) {
			return
		}
		entry.offset += entry.frameBytes
	}
}
