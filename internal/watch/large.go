package watch

import (
	"bytes"
	"fmt"
	"sync"

	"google.golang.org/grpc/mem"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// largeRevision sends a revision that does not fit one read from storage, without holding it in memory.
//
// A revision must arrive as one message or as adjacent fragments, and a gRPC message starts with its length. So the
// revision is read twice, in parts: first to measure them, and then each one when gRPC is about to write it. No view
// is held in between, so a client that stops reading does not delay expiry.
type largeRevision struct {
	stream   *Stream
	keys     kv.Range
	request  replayRequest
	maxBytes int // Of a part with several events, before compression.

	// mutex guards the part that was read last. gRPC asks for a part once for each frame that includes it.
	mutex      sync.Mutex
	loadedPart *revisionPart
	loadedData []byte
}

// revisionPart is a mem.Buffer that reads its events on demand.
type revisionPart struct {
	// SliceBuffer is empty. It supplies the methods that gRPC does not need for sending, or that may do nothing. A gRPC
	// version that splits buffers while sending would fail TestLargeRevisionArrivesInOneResponse in package api.
	mem.SliceBuffer
	revision  *largeRevision
	afterKey  []byte
	sizeBytes int
}

// addLargeRevision queues the revision at the cursor of watcher, and advances the cursor.
func (s *Stream) addLargeRevision(watcher *watcher, hubRevision kv.Revision) error {
	revision := &largeRevision{
		stream: s, keys: watcher.feed.keys, request: watcher.getReplayRequest(),
		maxBytes: min(s.hub.config.TurnBytes, s.options.FragmentBytes),
	}
	parts, err := revision.measureParts()
	if err != nil {
		return err
	}
	watcher.nextRevision++
	if !watcher.allowFragment {
		s.addEvents(watcher, hubRevision, parts)
		return nil
	}
	for index, part := range parts {
		watcher.hasSentEvents = true
		s.responses = append(s.responses, wire.WatchResponse{
			Revision: hubRevision, WatchID: watcher.id, Fragment: index < len(parts)-1, Events: mem.BufferSlice{part},
		})
	}
	return nil
}

func (r *largeRevision) measureParts() (parts mem.BufferSlice, err error) {
	var data, afterKey []byte
	for hasMore := true; hasMore; {
		part := &revisionPart{revision: r, afterKey: afterKey}
		if data, afterKey, err = r.readPart(data[:0], afterKey); err != nil {
			return nil, err
		}
		if part.sizeBytes, hasMore = len(data), afterKey != nil; part.sizeBytes > 0 {
			parts = append(parts, part)
		}
	}
	return parts, nil
}

// readPart encodes into the empty buffer the events that follow that of afterKey. Unless they end the revision, it
// also returns the key of the last one.
func (r *largeRevision) readPart(buffer, afterKey []byte) (data, lastKey []byte, err error) {
	replayer, revision, format := r.stream.hub.replayer, r.request.firstRevision, r.request.format
	replayer.slots <- struct{}{}
	defer func() { <-replayer.slots }()
	view, oldestRevision, err := replayer.acquireView(revision)
	if err != nil {
		return nil, nil, err
	}
	defer view.Release()
	if revision < oldestRevision {
		return nil, nil, fmt.Errorf("replay revision %d: the oldest retained revision became %d", revision, oldestRevision)
	}
	query := storage.EventQuery{
		Keys: r.keys, MinRevision: revision, MaxRevision: revision, AfterKey: afterKey,
		WithPrevious: format.withPrevious, ReadAheadBytes: r.maxBytes,
	}
	var key []byte
	err = view.ScanEvents(query, func(_ *kv.RevisionHeader, event *kv.Event) bool {
		if !format.acceptsEvent(event) {
			return true
		}
		previousBytes := len(buffer)
		if buffer = wire.AppendEvent(buffer, event, format.withPrevious); previousBytes > 0 && len(buffer) >= r.maxBytes {
			buffer, lastKey = buffer[:previousBytes], bytes.Clone(key)
			return false
		}
		key = append(key[:0], event.Current.Key...)
		return true
	})
	if err != nil {
		return nil, nil, fmt.Errorf("replay revision %d after key %q: %w", revision, afterKey, err)
	}
	if format.blockFormat != wire.NoBlocks {
		buffer = wire.AppendBlocks(nil, buffer, format.blockFormat)
	}
	return buffer, lastKey, nil
}

// Len implements mem.Buffer.
func (p *revisionPart) Len() int { return p.sizeBytes }

// ReadOnlyData implements mem.Buffer. It cannot return an error, so after one it returns zeros, which are not a valid
// protobuf field. The client then discards the whole message, and the next Poll fails.
func (p *revisionPart) ReadOnlyData() []byte {
	r := p.revision
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.loadedPart == p {
		return r.loadedData
	}
	// The previous part's buffer cannot be reused, because one frame can include both.
	data, _, err := r.readPart(make([]byte, 0, p.sizeBytes+p.sizeBytes/8), p.afterKey)
	if err == nil && len(data) != p.sizeBytes {
		err = fmt.Errorf("replay revision %d after key %q: %d bytes, expected %d",
			r.request.firstRevision, p.afterKey, len(data), p.sizeBytes)
	}
	if err != nil {
		r.stream.failStream(err)
		data = make([]byte, p.sizeBytes)
	}
	r.loadedPart, r.loadedData = p, data
	return data
}
