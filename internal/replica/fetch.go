package replica

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/voskar-cloud/revstore/internal/consensus"
	"github.com/voskar-cloud/revstore/internal/snapshot"
)

const (
	// A transfer moves on to a newer checkpoint after this multiple of Config.LargeBacklogBytes. The other members then
	// keep less log for it, and it skips the files that have expired meanwhile.
	partialFetchFactor = 64
	// A complete transfer that took minRefetchAge is repeated once: copying the files that the source wrote meanwhile is
	// much faster than applying their log entries.
	minRefetchAge = time.Second
	// maxHelperCount bounds the members that send files beside the source.
	maxHelperCount = 3
	// shortageReportDuration is the time for which a snapshot that did not fit the disk is reported as a problem.
	shortageReportDuration = 5 * time.Second
)

func (m *machine) FetchSnapshot(ctx context.Context, sourceID, minIndex uint64) ([]byte, error) {
	m.stagingMutex.Lock()
	defer m.stagingMutex.Unlock()
	defer func() { m.stagingExpiry = m.config.Clock.ReadMonotonic() + stagingRetention }()
	ctx = snapshot.WithRateLimiter(snapshot.WithStallMeter(ctx, &m.fetchStall), m.fetchLimiter)
	request := snapshot.FetchRequest{
		FS:               m.directory.fileSystem,
		Source:           m.config.GetSnapshotSource(sourceID),
		MinIndex:         minIndex,
		StagingDirectory: m.directory.getStagingPath(),
		LiveDirectory:    m.directory.getEnginePath(),
		MaxBytes:         partialFetchFactor * m.config.LargeBacklogBytes,
		ReportMetadata:   func(metadata []byte) { m.fetchedMetadata.Store(&metadata) },
	}
	// An engine without a checkpoint has no files to reuse.
	if local, err := m.acquireSnapshot(); err == nil {
		defer local.Release()
		request.Local = local
	}
	defer m.fetchedMetadata.Store(nil)
	encoded, err := m.fetchNewestCheckpoint(ctx, sourceID, request)
	if shortage, ok := errors.AsType[*snapshot.SpaceError](err); ok {
		err = errors.Join(m.handleShortage(shortage, request.Local != nil), err)
	}
	if err != nil {
		return nil, fmt.Errorf("fetch snapshot: %w", err)
	}
	metadata, err := decodeMetadata(encoded)
	return metadata.ConsensusState, err
}

// fetchNewestCheckpoint repeats request until the staged checkpoint is about as new as that of the source.
func (m *machine) fetchNewestCheckpoint(ctx context.Context, sourceID uint64, request snapshot.FetchRequest) ([]byte, error) {
	lastMissingBytes, isRepeated := int64(math.MaxInt64), false
	for {
		request.Helpers = nil
		for _, id := range m.listFollowerIDs() {
			if id != sourceID && len(request.Helpers) < maxHelperCount {
				request.Helpers = append(request.Helpers, m.config.GetSnapshotSource(id))
			}
		}
		startTime := m.config.Clock.ReadMonotonic()
		encoded, err := snapshot.Fetch(ctx, request)
		duration := m.config.Clock.ReadMonotonic() - startTime
		switch partial, isPartial := errors.AsType[*snapshot.PartialError](err); {
		case isPartial:
			if partial.MissingBytes >= lastMissingBytes {
				request.MaxBytes *= 2 // The source writes faster than it sends, which must not prevent the end.
			}
			lastMissingBytes = partial.MissingBytes
		case err == nil && duration >= minRefetchAge && !isRepeated:
			request.MaxBytes, isRepeated = 0, true
		default:
			return encoded, err
		}
	}
}

// listFollowerIDs implements that field of machine.
func (r *Replica) listFollowerIDs() []uint64 {
	view := r.getClusterView()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(view.reports)), func(id uint64) bool {
		report, isCurrent := view.getCurrentReport(id)
		return !isCurrent || report.isDisconnected || id == view.LeaderID || id == r.config.MemberID
	})
}

var _ consensus.FetchStateReporter = (*machine)(nil)

func (m *machine) GetFetchedState() []byte {
	encoded := m.fetchedMetadata.Load()
	if encoded == nil {
		return nil
	}
	metadata, _ := decodeMetadata(*encoded) // FetchSnapshot reports the error.
	return metadata.ConsensusState
}

var _ consensus.FetchRateLimiter = (*machine)(nil)

func (m *machine) SetFetchRate(bytesPerSecond float64) {
	m.fetchLimiter.SetLimit(rate.Limit(bytesPerSecond))
}

var _ consensus.FetchStallReporter = (*machine)(nil)

func (m *machine) GetFetchStall() time.Duration { return m.fetchStall.GetStall() }

var _ consensus.FetchRateReporter = (*machine)(nil)

func (m *machine) GetFetchProgress() (int64, time.Duration) { return m.fetchStall.GetProgress() }

// handleShortage frees the space that a snapshot lacks, from the damaged data first. It returns ErrStateBlocksSnapshot if
// the engine's files must be removed.
func (m *machine) handleShortage(shortage *snapshot.SpaceError, hasState bool) error {
	missingBytes := shortage.RequiredBytes - shortage.FreeBytes
	var stateBytes int64
	if hasState {
		stateBytes = m.getStats().DiskBytes
	}
	isReleased, err := m.directory.releaseQuarantine(missingBytes, missingBytes-stateBytes)
	switch {
	case isReleased:
		m.config.Logger.Warn("removing damaged data, because the snapshot that replaces it needs the space", "missingBytes", missingBytes)
	case stateBytes >= missingBytes:
		return consensus.ErrStateBlocksSnapshot
	default:
		m.shortageExpiry.Store(int64(m.config.Clock.ReadMonotonic() + shortageReportDuration))
	}
	return err
}

func (m *machine) hasSnapshotShortage() bool {
	return m.config.Clock.ReadMonotonic() < time.Duration(m.shortageExpiry.Load())
}
