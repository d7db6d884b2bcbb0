package archive

import (
	"context"
	"fmt"
	"math"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/delta"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// minDeltaStateBytes is the size below which a state is always stored whole.
const minDeltaStateBytes = 4 << 10

// stateEncoder stores a state, which has every lease, as a delta against the last whole one.
type stateEncoder struct {
	// source has the state in dictionary, of sourceBytes. It is nil unless it belongs to a point of the last base.
	source      *File
	sourceBytes int
	// deltaBytes is the size of the deltas against source. A whole state follows once they would cost more.
	deltaBytes int
	dictionary delta.Dictionary
	encoder    delta.Encoder
}

// encodeState returns what the point of manifest stores for state, and sets manifest.StateSource.
func (e *stateEncoder) encodeState(manifest *Manifest, state []byte) []byte {
	if e.source == nil || manifest.Base != nil {
		return state
	}
	// With the version first, an earlier release refuses the state for its version.
	encoded := e.encoder.EncodeWithDictionary([]byte{state[0]}, &e.dictionary, state)
	if e.deltaBytes+len(encoded) >= e.sourceBytes {
		return state
	}
	manifest.StateSource, e.deltaBytes = e.source, e.deltaBytes+len(encoded)
	return encoded
}

// commitState records that manifest, whose point has state, is stored.
func (e *stateEncoder) commitState(manifest *Manifest, state []byte) {
	if manifest.StateSource != nil {
		return
	}
	if e.source = nil; len(state) >= minDeltaStateBytes && mvcc.GetStateVersion(state).Has(clusterversion.StateDeltas) {
		e.source, e.sourceBytes, e.deltaBytes = new(manifest.getStateFile()), len(state), 0
		e.dictionary.Reset(state)
	}
}

func (m *Manifest) getStateFile() File { return m.Changes[len(m.Changes)-1] }

// readState returns the whole state of manifest.
func (a Archive) readState(ctx context.Context, manifest *Manifest) ([]byte, error) {
	last, err := a.readChanges(ctx, manifest.getStateFile())
	if err != nil || manifest.StateSource == nil {
		return last.state, err
	}
	source, err := a.readChanges(ctx, *manifest.StateSource)
	if err != nil {
		return nil, err
	}
	encoded := last.state[min(1, len(last.state)):]
	sizeBytes, err := delta.GetTargetSize(encoded, math.MaxInt32)
	state := make([]byte, sizeBytes)
	if err == nil {
		err = delta.Apply(state, source.state, encoded)
	}
	if err != nil {
		return nil, a.wrapError(manifest.getStateFile().Key, fmt.Errorf("%w: %w", ErrDamaged, err))
	}
	return state, nil
}
