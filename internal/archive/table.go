package archive

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/archivepb"
	"github.com/voskar-cloud/revstore/internal/changepage"
	"github.com/voskar-cloud/revstore/internal/encryption"
	"github.com/voskar-cloud/revstore/internal/kv"
)

// blockBytes is the size of the events after which a block ends, and so the least that a read of a table decodes.
const blockBytes = 64 << 10

// Table is a file with events in key order. Each of its blocks, and their list at its end, is compressed and encrypted
// separately, so that a reader needs only the list and the blocks of its keys.
type Table struct {
	File
	// MinRevision and MaxRevision bound the events of a table of changes.
	MinRevision kv.Revision `json:"min_revision,string,omitempty"`
	MaxRevision kv.Revision `json:"max_revision,string,omitempty"`
	// ListOffset is the start of the archivepb.BlockList, and ListChecksum the XXH3 of its stored bytes.
	ListOffset   int64  `json:"list_offset"`
	ListChecksum uint64 `json:"list_xxh3,string"`
}

func listTableFiles(tables []Table) (files []File) {
	for _, table := range tables {
		files = append(files, table.File)
	}
	return files
}

// sortByKey returns events, which are in the order of their append, by key and then by revision.
func sortByKey(events []changepage.Event) []*changepage.Event {
	sorted := make([]*changepage.Event, len(events))
	for index := range events {
		if sorted[index] = &events[index]; index > 0 && events[index-1].Revision == events[index].Revision {
			events[index].IndexInRevision = events[index-1].IndexInRevision + 1
		}
	}
	slices.SortFunc(sorted, func(a, b *changepage.Event) int {
		return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(a.Revision, b.Revision))
	})
	return sorted
}

// appendComponentHashes adds a hash for each part of text that is between two slashes. A key that contains text has all
// of them.
func appendComponentHashes(hashes []uint32, text []byte) []uint32 {
	for _, text, isEnded := bytes.Cut(text, []byte("/")); isEnded; {
		var component []byte
		if component, text, isEnded = bytes.Cut(text, []byte("/")); isEnded {
			hashes = append(hashes, uint32(uint16(xxh3.Hash(component))))
		}
	}
	return hashes
}

// tableWriter builds the stored bytes of a table from events in key order.
type tableWriter struct {
	recipients encryption.Recipients
	encoder    *zstd.Encoder
	// marksPutOnlyBlocks requires clusterversion.PutOnlyBlocks.
	marksPutOnlyBlocks bool
	stored             bytes.Buffer
	list               archivepb.BlockList
	// block is nil while page is empty. Its LastKey refers to the last event.
	block      *archivepb.Block
	page       changepage.Writer
	compressed []byte
	err        error
}

// appendEvent retains the key of event until the next call.
func (w *tableWriter) appendEvent(event *changepage.Event) {
	if w.block == nil {
		w.block = &archivepb.Block{FirstKey: bytes.Clone(event.Key), HasOnlyPuts: w.marksPutOnlyBlocks}
	}
	if !bytes.HasPrefix(w.block.LastKey, event.Key[:bytes.LastIndexByte(event.Key, '/')+1]) {
		w.block.ComponentHashes = appendComponentHashes(w.block.ComponentHashes, event.Key)
	}
	w.block.LastKey, w.block.HasOnlyPuts = event.Key, w.block.HasOnlyPuts && event.Version != 0
	if w.page.AppendEvent(event); len(w.page.Page) >= blockBytes {
		w.finishBlock()
	}
}

func (w *tableWriter) finishBlock() {
	if block := w.block; block != nil {
		stored := w.appendSection(w.page.Page)
		slices.Sort(block.ComponentHashes)
		block.ComponentHashes, block.LastKey = slices.Compact(block.ComponentHashes), bytes.Clone(block.LastKey)
		block.SizeBytes, block.Checksum = int64(len(stored)), xxh3.Hash(stored)
		w.list.Blocks, w.block = append(w.list.Blocks, block), nil
		w.page.Reset()
	}
}

func (w *tableWriter) appendSection(content []byte) (stored []byte) {
	offset := w.stored.Len()
	w.compressed = w.encoder.EncodeAll(content, w.compressed[:0])
	w.err = cmp.Or(w.err, encryptContent(&w.stored, w.recipients, w.compressed))
	return w.stored.Bytes()[offset:]
}

// uploadTable completes and stores the table of writer. After an error, the object of the result may exist.
func (a *archiver) uploadTable(ctx context.Context, sequence int64, writer *tableWriter) (table Table, err error) {
	writer.finishBlock()
	list, _ := proto.Marshal(&writer.list) // No field can fail.
	table.ListOffset = int64(writer.stored.Len())
	if table.ListChecksum = xxh3.Hash(writer.appendSection(list)); writer.err != nil {
		return table, writer.err
	}
	table.File, err = a.uploadStored(ctx, sequence, writer.stored.Bytes())
	return table, err
}

// section is a verifiable part of a table.
type section struct {
	key               string
	offset, sizeBytes int64
	checksum          uint64
}

// readSection returns the verified, decrypted and decompressed content.
func (a Archive) readSection(ctx context.Context, part section) ([]byte, error) {
	if _, isValid := parseDataKey(part.key); !isValid || part.sizeBytes <= 0 || part.sizeBytes > maxSectionBytes {
		return nil, fmt.Errorf("%s lists the invalid key %q or size %d", a.Store, part.key, part.sizeBytes)
	}
	content, err := a.Store.ReadRange(ctx, part.key, part.offset, part.sizeBytes)
	if err != nil {
		return nil, err
	}
	if xxh3.Hash(content) != part.checksum {
		return nil, a.wrapError(part.key, fmt.Errorf("%w: XXH3 mismatch at offset %d", ErrDamaged, part.offset))
	}
	if content, err = a.decryptContent(content); err == nil {
		content, err = decoder.DecodeAll(content, nil)
	}
	return content, a.wrapError(part.key, err)
}

// maxSectionBytes bounds the allocation for a section.
const maxSectionBytes = 2 * maxValueBytes

// block is an element of a table's list.
type block struct {
	section
	firstKey, lastKey []byte
	componentHashes   []uint32
	hasOnlyPuts       bool
}

func (a Archive) readBlockList(ctx context.Context, table *Table) (blocks []block, sizeBytes int, _ error) {
	content, err := a.readSection(ctx,
		section{table.Key, table.ListOffset, table.SizeBytes - table.ListOffset, table.ListChecksum})
	if err != nil {
		return nil, 0, err
	}
	var list archivepb.BlockList
	err = proto.Unmarshal(content, &list)
	offset := int64(0)
	for _, listed := range list.Blocks {
		blocks = append(blocks, block{
			section{table.Key, offset, listed.SizeBytes, listed.Checksum},
			listed.FirstKey, listed.LastKey, listed.ComponentHashes, listed.HasOnlyPuts,
		})
		offset += listed.SizeBytes
	}
	return blocks, 2*len(content) + len(blocks)*entryBytes, a.wrapError(table.Key, err)
}

// findBlocks returns the indexes from startIndex to before endIndex of the blocks that can have keys.
func findBlocks(blocks []block, keys kv.Range) (startIndex, endIndex int) {
	startIndex = sort.Search(len(blocks), func(index int) bool {
		return bytes.Compare(blocks[index].lastKey, keys.Start) >= 0
	})
	endIndex = startIndex + sort.Search(len(blocks)-startIndex, func(index int) bool {
		return len(keys.End) > 0 && bytes.Compare(blocks[startIndex+index].firstKey, keys.End) >= 0
	})
	return startIndex, endIndex
}

func compareKey(event *changepage.Event, key []byte) int { return bytes.Compare(event.Key, key) }

// findEvents returns the events of keys among sorted, which is in key order.
func findEvents(sorted []*changepage.Event, keys kv.Range) []*changepage.Event {
	startIndex, _ := slices.BinarySearchFunc(sorted, keys.Start, compareKey)
	if sorted = sorted[startIndex:]; len(keys.End) == 0 {
		return sorted
	}
	count, _ := slices.BinarySearchFunc(sorted, keys.End, compareKey)
	return sorted[:count]
}
