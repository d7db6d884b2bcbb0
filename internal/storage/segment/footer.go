package segment

import (
	"encoding/binary"
	"fmt"
	"path/filepath"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// encodeFooter returns the frame that follows the records of a sealed file. table can be nil.
func (f *dataFile) encodeFooter(table *recordTable) []byte {
	body := binary.AppendUvarint(nil, uint64(f.lastHeader.Revision))
	body = binary.LittleEndian.AppendUint64(body, uint64(f.lastHeader.CommitUnixNanos))
	body = binary.AppendUvarint(body, uint64(f.lastHeader.RestoredFrom))
	body = binary.AppendUvarint(body, uint64(len(f.getMarks())))
	previous := mark{address: f.start}
	for _, current := range f.getMarks() {
		body = binary.AppendUvarint(body, uint64(current.address-previous.address))
		body = binary.AppendUvarint(body, uint64(current.revision-previous.revision))
		previous = current
	}
	if table != nil {
		body = append(body, table.encoded...)
	}
	return record.AppendFrame(nil, uint32(f.start), body)
}

// encodeLogTrailer returns the footer and the key filter of a sealed log file that is still in memory. A raw one gets
// the table of a packed file, with which it can expire in place, and a summary. It sets f.summaryBytes.
func (f *dataFile) encodeLogTrailer() ([]byte, error) {
	var filter keyFilterBuilder
	var table *recordTable
	if f.mix.isRaw() {
		table = newRecordTable(f.start)
	}
	var summary summaryBuilder
	if table != nil && f.allowsSummary {
		summary.maxBytes = int(f.getRecordBytes() / summarySizeDivisor)
	}
	var current record.Record
	for address, marks := f.start, f.getMarks(); address < f.getEnd(); {
		frameBytes, err := f.decodeRecord(int64(address-f.start), address, &current)
		if err != nil {
			return nil, err
		}
		if filter.addRecord(&current, marks); table != nil {
			table.addEntry(address, int64(frameBytes))
		}
		summary.addRecord((*f.content.Load())[address-f.start:], len(current.Payload))
		address += record.Address(frameBytes)
	}
	trailer := filter.appendFilter(f.encodeFooter(table), f)
	complete := summary.appendSummary(trailer, f.start)
	f.summaryBytes = int64(len(complete) - len(trailer))
	return complete, nil
}

// footer is a decoded footer. Its table is still encoded, and can be empty.
type footer struct {
	lastHeader   kv.RevisionHeader
	marks        []mark
	encodedTable []byte
	frameBytes   int
}

func (f *dataFile) readFooter(recordBytes int64) (decoded footer, err error) {
	body, frameBytes, err := f.readFrameBody(recordBytes, uint32(f.start))
	if err != nil {
		return decoded, err
	}
	decoder := record.NewDecoder(body)
	decoded.frameBytes = frameBytes
	decoded.lastHeader = kv.RevisionHeader{
		Revision: kv.Revision(decoder.ReadUvarint()), CommitUnixNanos: decoder.ReadInt64(),
		RestoredFrom: kv.Revision(decoder.ReadUvarint()),
	}
	decoded.marks = make([]mark, min(decoder.ReadUvarint(), uint64(len(body))))
	current := mark{address: f.start}
	for position := range decoded.marks {
		current.address += record.Address(decoder.ReadUvarint())
		current.revision += kv.Revision(decoder.ReadUvarint())
		decoded.marks[position] = current
	}
	decoded.encodedTable = decoder.ReadBytes(uint64(decoder.GetRemainingBytes()))
	return decoded, decoder.GetError()
}

// loadFooter reads the footer of a sealed file, which starts at recordBytes.
func (f *dataFile) loadFooter(recordBytes int64) error {
	decoded, err := f.readFooter(recordBytes)
	if err == nil && filepath.Ext(f.name) == packedSuffix {
		f.table, err = decodeRecordTable(f.start, decoded.encodedTable)
	}
	if err != nil {
		return err
	}
	f.lastHeader = decoded.lastHeader
	f.marks.Store(&decoded.marks)
	if len(decoded.marks) == 0 || f.getRecordBytes() != recordBytes {
		return fmt.Errorf("footer of %s does not describe %d bytes of records: %w",
			f.name, recordBytes, storage.ErrCorrupt)
	}
	f.locateFilter(decoded.frameBytes)
	return nil
}

// loadTable returns the table of a packed file or of a raw log file.
func (f *dataFile) loadTable() (*recordTable, error) {
	if f.isPacked() {
		return f.table, nil
	}
	if f.logTable != nil {
		return f.logTable, nil
	}
	decoded, err := f.readFooter(f.getRecordBytes())
	if err == nil {
		f.logTable, err = decodeRecordTable(f.start, decoded.encodedTable)
	}
	return f.logTable, err
}
