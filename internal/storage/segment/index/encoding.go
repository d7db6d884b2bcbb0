package index

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/voskar-cloud/revstore/internal/delta"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// BlockEncoder encodes ascending keys and their heads as blocks for a Loader. The zero value is ready.
type BlockEncoder struct {
	// HasLifetimes adds Head.FirstLiveRevision to each entry.
	HasLifetimes bool
	block        []byte
	previousKey  []byte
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
	if e.HasLifetimes {
		var lifetime kv.Revision
		if head.FirstLiveRevision != 0 {
			lifetime = head.MembershipRevision - head.FirstLiveRevision + 1
		}
		e.block = binary.AppendUvarint(e.block, uint64(lifetime))
	}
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

// decodeBlock visits the entries of a block. The key is valid only during that call.
func decodeBlock(block []byte, hasLifetimes bool, visit func(key []byte, entry slot) (shouldContinue bool)) error {
	var key []byte
	for decoder, isFirst := record.NewDecoder(block), true; decoder.GetRemainingBytes() > 0; isFirst = false {
		sharedBytes := decoder.ReadUvarint()
		suffix := decoder.ReadBytes(decoder.ReadUvarint())
		entry := slot{location: decoder.ReadUvarint(), revision: int64(decoder.ReadUvarint())}
		entry.membership = (uint64(entry.revision) - decoder.ReadUvarint()) &^ firstLiveFlag
		if hasLifetimes {
			if lifetime := decoder.ReadUvarint(); lifetime != 0 && entry.isLive() {
				entry.membership |= firstLiveFlag
			} else if lifetime != 0 {
				entry.valueHash = entry.membership - lifetime + 1
			}
		}
		if err := decoder.GetError(); err != nil {
			return err
		}
		if sharedBytes > uint64(len(key)) || (!isFirst && bytes.Compare(suffix, key[sharedBytes:]) <= 0) {
			return fmt.Errorf("index key after %q is not ascending: %w", key, storage.ErrCorrupt)
		}
		if key = append(key[:sharedBytes], suffix...); !visit(key, entry) {
			break
		}
	}
	return nil
}
