package mirror

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// mirror is the copy of one range, with its recent history.
type mirror struct {
	keys      kv.Range
	directory string
	engine    *segment.Engine
	// fileBytes is the engine's Options.FileBytes.
	fileBytes atomic.Int64
	// baseRevision is the oldest revision that the engine can read.
	baseRevision atomic.Int64
	// retirementSyncID is not zero once the mirror is being dropped. Deltas can arrive until that id is complete.
	retirementSyncID atomic.Uint64
	// retirementTime is monotonic. Cache.applyMutex guards it.
	retirementTime time.Duration

	// nextBase is the next base revision. Only Maintain uses it.
	nextBase revisionMark

	// closeMutex guards isClosed, and keeps views from being acquired from a closed engine.
	closeMutex sync.RWMutex
	isClosed   bool
}

func (m *mirror) isRetired() bool { return m.retirementSyncID.Load() != 0 }

// appendEvent stores received, which follows the mirror's last event, and returns it with both values.
func (m *mirror) appendEvent(received *wire.DeltaEvent) (kv.Event, error) {
	previous, err := m.engine.Get(received.Key, m.engine.GetRevision(), true)
	if err != nil {
		return kv.Event{}, err
	}
	event, err := received.BuildEvent(&previous)
	if err == nil && event.Current.ModRevision != m.engine.GetRevision() {
		err = m.engine.BeginRevision(kv.RevisionHeader{Revision: event.Current.ModRevision})
	}
	if err != nil {
		return event, err
	}
	return event, m.engine.Append(&event)
}

// acquireView returns nil unless the mirror can be read at revision and above.
func (m *mirror) acquireView(revision kv.Revision) storage.View {
	m.closeMutex.RLock()
	defer m.closeMutex.RUnlock()
	if m.isClosed || m.isRetired() {
		return nil
	}
	// The view keeps what the base revision at its acquisition needs.
	view := m.engine.AcquireView()
	if revision < kv.Revision(m.baseRevision.Load()) {
		view.Release()
		return nil
	}
	return view
}

func (m *mirror) removeFiles(fileSystem vfs.FS) error {
	m.closeMutex.Lock()
	m.isClosed = true
	m.closeMutex.Unlock()
	return errors.Join(m.engine.Close(), fileSystem.Remove(m.directory))
}

func formatRange(keys kv.Range) string { return fmt.Sprintf("[%q, %q)", keys.Start, keys.End) }
