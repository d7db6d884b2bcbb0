package segment

import (
	"bytes"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/voskar-cloud/revstore/internal/delta"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// A key filter follows the footer of a file with events. For each block, which is the records from one mark to the
// next, it is a Bloom filter of the path components of their keys: the parts that end with a slash, such as a resource
// and a namespace. It is stored transposed, as one frame per bit, so a lookup reads a few rows and yields all blocks
// that can match. See journal/history-reads.md.

const (
	// With these, 0.3% of the blocks match by chance.
	filterBitsPerComponent = 12
	filterProbeCount       = 8
	minFilterRowCount      = 128
	// A filter takes at most 1/filterSizeDivisor of the size of the records. A small file has none.
	filterSizeDivisor = 32
)

// keyFilter locates the rows of a file's filter.
type keyFilter struct {
	offset   int64
	rowCount int
}

func getFilterRowBytes(blockCount int) int { return (blockCount + 7) / 8 }

func getFilterFrameBytes(blockCount int) int64 {
	return int64(record.GetFrameBytes(getFilterRowBytes(blockCount)))
}

// appendComponentHashes appends the hash of each non-empty part of path that a slash ends.
func appendComponentHashes(hashes []uint64, path []byte) []uint64 {
	for {
		component, remainder, hasSlash := bytes.Cut(path, []byte("/"))
		if !hasSlash {
			return hashes
		}
		if path = remainder; len(component) > 0 {
			hashes = append(hashes, xxh3.Hash(component))
		}
	}
}

// hashRequiredComponents returns the hashes of the components that every key of query has.
func hashRequiredComponents(query *storage.EventQuery) []uint64 {
	// The text before the first slash of a substring can be the end of a longer component.
	_, completeComponents, _ := bytes.Cut(query.KeyContains, []byte("/"))
	return appendComponentHashes(appendComponentHashes(nil, getCommonPrefix(query.Keys)), completeComponents)
}

// getCommonPrefix returns a prefix of every key in the range, which is not empty.
func getCommonPrefix(keys kv.Range) []byte {
	commonBytes := delta.CountCommonBytes(keys.Start, keys.End)
	if len(keys.End) == commonBytes+1 && len(keys.Start) > commonBytes &&
		keys.End[commonBytes] == keys.Start[commonBytes]+1 {
		commonBytes++
	}
	return keys.Start[:commonBytes]
}

// computeFilterRows returns the rows of a component. They differ between files, so that a false match does not repeat.
func computeFilterRows(hash uint64, fileStart record.Address, rowCount int) (rows [filterProbeCount]int) {
	hash += uint64(fileStart)
	for probe := range rows {
		hash = (hash^hash>>32)*0x9E3779B97F4A7C15 + 1
		row, _ := bits.Mul64(hash, uint64(rowCount))
		rows[probe] = int(row)
	}
	return rows
}

// keyFilterBuilder collects the components of the records of one file. The zero value is ready.
type keyFilterBuilder struct {
	// hashes has those of each finished block once. blockEnds has the index in hashes after each such block.
	hashes    []uint64
	blockEnds []int
	// previousKey is the last key of the current block.
	key, previousKey []byte
}

// addRecord takes the records in address order. marks includes the mark of added, if it has one.
func (b *keyFilterBuilder) addRecord(added *record.Record, marks []mark) {
	if next := len(b.blockEnds) + 1; next < len(marks) && added.Address >= marks[next].address {
		b.finishBlock()
	}
	b.key = added.AppendKey(b.key[:0])
	knownBytes := bytes.LastIndexByte(b.key[:delta.CountCommonBytes(b.key, b.previousKey)], '/') + 1
	b.hashes = appendComponentHashes(b.hashes, b.key[knownBytes:])
	b.key, b.previousKey = b.previousKey, b.key
}

func (b *keyFilterBuilder) finishBlock() {
	start := 0
	if len(b.blockEnds) > 0 {
		start = b.blockEnds[len(b.blockEnds)-1]
	}
	slices.Sort(b.hashes[start:])
	b.hashes = b.hashes[:start+len(slices.Compact(b.hashes[start:]))]
	b.blockEnds, b.previousKey = append(b.blockEnds, len(b.hashes)), b.previousKey[:0]
}

// appendFilter appends the filter of file, all of whose records were added, to its footer.
func (b *keyFilterBuilder) appendFilter(footer []byte, file *dataFile) []byte {
	b.finishBlock()
	blockCount, squareSum, start := len(b.blockEnds), 0, 0
	for _, end := range b.blockEnds {
		squareSum, start = squareSum+(end-start)*(end-start), end
	}
	// The quadratic mean gives more weight to the blocks with many components, which would otherwise always match.
	rowCount := max(filterBitsPerComponent*int(math.Sqrt(float64(squareSum/blockCount))), minFilterRowCount)
	rowCount = min(rowCount, int(file.getRecordBytes()/filterSizeDivisor/getFilterFrameBytes(blockCount)))
	if rowCount < minFilterRowCount {
		return footer
	}
	rowBytes := getFilterRowBytes(blockCount)
	matrix, start := make([]byte, rowCount*rowBytes), 0
	for block, end := range b.blockEnds {
		for _, hash := range b.hashes[start:end] {
			for _, row := range computeFilterRows(hash, file.start, rowCount) {
				matrix[row*rowBytes+block/8] |= 1 << (block % 8)
			}
		}
		start = end
	}
	for row := range rowCount {
		footer = record.AppendFrame(footer, uint32(file.start)+uint32(row)+1, matrix[row*rowBytes:][:rowBytes])
	}
	return footer
}

// locateFilter makes the filter of a complete file available, if it has one. footerBytes is the size of the footer.
func (f *dataFile) locateFilter(footerBytes int) {
	offset := f.getRecordBytes() + int64(footerBytes)
	if rowCount := (f.sizeBytes.Load() - f.summaryBytes - offset) / getFilterFrameBytes(len(f.getMarks())); rowCount > 0 {
		f.filter.Store(&keyFilter{offset: offset, rowCount: int(rowCount)})
	}
}

// blockSet is a subset of the blocks of a file.
type blockSet struct {
	file  *dataFile
	marks []mark
	// bitmap has a bit for each mark. If it is nil, the set has all blocks.
	bitmap []byte
}

// findBlocks returns the blocks that can have a key with all components of hashes.
func (f *dataFile) findBlocks(hashes []uint64) (blockSet, error) {
	filter := f.filter.Load()
	blocks := blockSet{file: f, marks: f.getMarks()}
	if filter == nil || len(hashes) == 0 {
		return blocks, nil
	}
	blocks.bitmap = bytes.Repeat([]byte{0xff}, getFilterRowBytes(len(blocks.marks)))
	frameBytes := getFilterFrameBytes(len(blocks.marks))
	// The last component is the most selective.
	for _, hash := range slices.Backward(hashes) {
		for _, row := range computeFilterRows(hash, f.start, filter.rowCount) {
			body, _, err := f.readFrameBody(filter.offset+int64(row)*frameBytes, uint32(f.start)+uint32(row)+1)
			if err != nil {
				return blocks, err
			}
			if len(body) != len(blocks.bitmap) {
				return blocks, fmt.Errorf("filter of %s has a row of %d bytes for %d blocks: %w",
					f.name, len(body), len(blocks.marks), storage.ErrCorrupt)
			}
			var union byte
			for index := range body {
				blocks.bitmap[index] &= body[index]
				union |= blocks.bitmap[index]
			}
			if union == 0 {
				return blockSet{file: f}, nil
			}
		}
	}
	return blocks, nil
}

func (s blockSet) countBlocks() int {
	if s.bitmap == nil {
		return len(s.marks)
	}
	return countSetBits(s.bitmap)
}

func countSetBits(bitmap []byte) (bitCount int) {
	for _, bitmapByte := range bitmap {
		bitCount += bits.OnesCount8(bitmapByte)
	}
	return bitCount
}

func (s blockSet) hasBlock(block int) bool {
	return block >= 0 && block < len(s.marks) && (s.bitmap == nil || s.bitmap[block/8]&(1<<(block%8)) != 0)
}

// visitBlocks visits the part of each block that is in [start, end), until visit returns false.
func (s blockSet) visitBlocks(
	start, end record.Address, isDescending bool, visit func(start, end record.Address) bool,
) (shouldContinue bool) {
	firstBlock, endBlock := max(countMarksBelow(s.marks, start+1)-1, 0), countMarksBelow(s.marks, end)
	for offset := range max(endBlock-firstBlock, 0) {
		block := firstBlock + offset
		if isDescending {
			block = endBlock - 1 - offset
		}
		if !s.hasBlock(block) {
			continue
		}
		blockStart, blockEnd := max(start, s.marks[block].address), min(end, s.file.getEnd())
		if block+1 < len(s.marks) {
			blockEnd = min(end, s.marks[block+1].address)
		}
		if blockStart < blockEnd && !visit(blockStart, blockEnd) {
			return false
		}
	}
	return true
}

// visitBlockSets visits the result of findBlocks for each file that overlaps [start, end), until visit returns false.
func (r *reader) visitBlockSets(
	hashes []uint64, start, end record.Address, isDescending bool, visit func(blockSet) bool,
) error {
	if start >= end {
		return nil
	}
	files := r.files.files[max(r.files.findFile(start), 0) : r.files.findFile(end-1)+1]
	iterateFiles := slices.All(files)
	if isDescending {
		iterateFiles = slices.Backward(files)
	}
	for _, file := range iterateFiles {
		blocks, err := file.findBlocks(hashes)
		if err == nil && len(hashes) > 0 {
			err = r.addWork(storage.VersionWork)
		}
		if err != nil || !visit(blocks) {
			return err
		}
	}
	return nil
}
