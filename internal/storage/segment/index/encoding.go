package index

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/voskar-cloud/revstore/internal/delta"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// BlockEncoder encodes ascending keys and their heads as blocks for DecodeBlock. The zero value is ready.
type BlockEncoder struct {
	block       []byte
	previousKey []byte
}

// AddKey adds an entry to the current block.
func (e *BlockEncoder) AddKey(key []byte, head Head) {
	sharedBytes, packed := delta.CountCommonBytes(e.previousKey, key), newSlot(head)
	e.block = binary.AppendUvarint(e.block, uint64(sharedBytes))
	e.block = binary.AppendUvarint(e.block, uint64(len(key)-sharedBytes))
	e.block = append(e.block, key[sharedBytes:]...)
	e.block = binary.AppendUvarint(e.block, packed.location)
	e.block = binary.AppendUvarint(e.block, uint64(packed.revision))
	e.block = binary.AppendUvarint(e.block, uint64(head.Revision-head.MembershipRevision))
	e.previousKey = append(e.previousKey[:sharedBytes], key[sharedBytes:]...)
}

// GetBlockBytes returns the size of the current block.
func (e *BlockEncoder) GetBlockBytes() int { return len(e.block) }

// FinishBlock returns the current block, which is valid until the next AddKey, and starts another.
func (e *BlockEncoder) FinishBlock() []byte {
	block := e.block
	e.block, e.previousKey = e.block[:0], e.previousKey[:0]
	return block
}

// Block is a decoded block.
type Block struct {
	leaves []*node
}

// DecodeBlock decodes a result of BlockEncoder.FinishBlock. It does not retain data.
func DecodeBlock(data []byte) (Block, error) {
	// Leaves start with room for insertions, so that the first ones do not split them all.
	const leafKeyCount = maxLeafKeys * 7 / 8
	var (
		block       Block
		keys        [][]byte
		slots       []slot
		buffer, key []byte
	)
	for decoder := record.NewDecoder(data); decoder.GetRemainingBytes() > 0; {
		sharedBytes := decoder.ReadUvarint()
		suffix := decoder.ReadBytes(decoder.ReadUvarint())
		decoded := slot{location: decoder.ReadUvarint(), revision: int64(decoder.ReadUvarint())}
		decoded.membershipRevision = kv.Revision(decoded.revision) - kv.Revision(decoder.ReadUvarint())
		slots = append(slots, decoded)
		if err := decoder.GetError(); err != nil {
			return Block{}, err
		}
		isFirstKey := len(keys) == 0 && len(block.leaves) == 0
		if sharedBytes > uint64(len(key)) || (!isFirstKey && bytes.Compare(suffix, key[sharedBytes:]) <= 0) {
			return Block{}, fmt.Errorf("index key after %q is not ascending: %w", key, storage.ErrCorrupt)
		}
		key = append(key[:sharedBytes], suffix...)
		buffer = append(buffer, key...)
		keys = append(keys, buffer[len(buffer)-len(key):])
		if len(keys) == leafKeyCount || len(buffer) >= maxLeafBytes || decoder.GetRemainingBytes() == 0 {
			block.leaves = append(block.leaves, newNode(0, keys, slots, nil))
			keys, slots, buffer = keys[:0], slots[:0], buffer[:0]
		}
	}
	return block, nil
}

// BuildTree returns the tree of blocks, which are in the order in which they were encoded.
func BuildTree(blocks []Block) (*Tree, error) {
	// separators[i] is the lower bound of nodes[i].
	var nodes []*node
	var separators [][]byte
	var lastKey []byte
	for _, block := range blocks {
		for _, leaf := range block.leaves {
			firstKey := leaf.keys.appendKey(nil, 0)
			if len(nodes) > 0 {
				if bytes.Compare(lastKey, firstKey) >= 0 {
					return nil, fmt.Errorf("index block after %q is not ascending: %w", lastKey, storage.ErrCorrupt)
				}
				firstKey = getSeparator(lastKey, firstKey)
			}
			nodes, separators = append(nodes, leaf), append(separators, firstKey)
			lastKey = leaf.keys.appendKey(lastKey[:0], len(leaf.slots)-1)
		}
	}
	if len(nodes) == 0 {
		return NewTree(), nil
	}
	for len(nodes) > 1 {
		var parents []*node
		var parentSeparators [][]byte
		for children := range slices.Chunk(nodes, maxChildren*7/8) {
			parents = append(parents, newNode(0, separators[1:len(children)], nil, children))
			parentSeparators = append(parentSeparators, separators[0])
			separators = separators[len(children):]
		}
		nodes, separators = parents, parentSeparators
	}
	return &Tree{Snapshot: Snapshot{root: nodes[0]}}, nil
}
