package watch

import (
	"slices"
	"sync"

	"google.golang.org/grpc/mem"

	"github.com/voskar-cloud/revstore/internal/freelist"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// turnsPerBlock makes a block about as large after compression as a turn of events.
const turnsPerBlock = 4

// blockKey identifies the watchers that can share a block.
type blockKey struct {
	feed   *feed
	format eventFormat
}

// block is a sequence of whole revisions of a feed, compressed once for all watchers with its key. The first watcher
// that reaches an event decides where the block ends, and the others follow the same boundaries.
type block struct {
	key          blockKey
	eventCount   int
	watcherCount int
	// sizeBytes is the size before compression.
	sizeBytes int

	once sync.Once
	// once replaces events by encoding.
	events   []*recentEvent
	encoding mem.SliceBuffer
}

func (e *recentEvent) findBlock(key blockKey) *block {
	for _, block := range e.blocks {
		if block.key == key {
			return block
		}
	}
	return nil
}

func (h *Hub) getMaxBlockBytes() int { return turnsPerBlock * h.config.TurnBytes }

// acquireBlock returns the block that holds a prefix of events, which are the last events of key.feed. The caller
// holds h.mutex.
func (h *Hub) acquireBlock(key blockKey, events []*recentEvent) *block {
	if existing := events[0].findBlock(key); existing != nil {
		return existing
	}
	created := &block{key: key, watcherCount: key.feed.watcherCount}
	for index, event := range events {
		// A watcher that starts within a block gets a short one that ends at the next shared boundary.
		startsRevision := index > 0 && event.getRevision() != events[index-1].getRevision()
		if startsRevision && (created.sizeBytes >= h.getMaxBlockBytes() || event.findBlock(key) != nil) {
			break
		}
		created.eventCount++
		created.sizeBytes += event.getSize(key.format.withPrevious)
	}
	created.events = slices.Clone(events[:created.eventCount])
	events[0].blocks = append(events[0].blocks, created)
	// The block is released with its first event, so no later than the newest one.
	h.chargeNewestEvent(created.sizeBytes)
	return created
}

// getEncoding returns the compressed events, which are empty if the filters reject all of them.
func (b *block) getEncoding() *mem.SliceBuffer {
	b.once.Do(func() {
		buffer := blockBuffers.TakeItem()
		defer blockBuffers.AddItem(buffer)
		buffer.events = buffer.events[:0]
		for _, event := range b.events {
			if b.key.format.acceptsEvent(&event.Event) {
				buffer.events = wire.AppendEvent(buffer.events, &event.Event, b.key.format.withPrevious)
			}
		}
		format := b.key.format.blockFormat
		buffer.blocks = wire.AppendSharedBlocks(buffer.blocks[:0], buffer.events, format, b.watcherCount)
		b.events, b.encoding = nil, slices.Clone(buffer.blocks)
	})
	return &b.encoding
}

// blockBuffer is the scratch space for compressing one block.
type blockBuffer struct {
	events []byte
	blocks []byte
}

var blockBuffers freelist.List[blockBuffer]

// SetBlockFormat selects the format of the next blocks of a stream that uses blocks. The default is wire.ZstdBlocks.
func (s *Stream) SetBlockFormat(format wire.BlockFormat) {
	if format == s.blockFormat {
		return
	}
	s.blockFormat = format
	for _, watcher := range s.watchers {
		watcher.format.blockFormat = format
	}
}
