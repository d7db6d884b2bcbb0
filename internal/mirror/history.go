package mirror

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/wire"
)

const (
	// The suspended scans, counted as at least minReadAheadDivisor, divide membudget.ReplayedEvents for their read-ahead.
	minReadAheadDivisor   = 8
	maxSuspendedScanCount = 24
	suspendedScanTimeout  = 2 * time.Second
	// sourceScanBytes is the memory of a page and its encoding. It, and not the processors, bounds the scans that wait for
	// the Source.
	sourceScanBytes = 512 << 10
)

// historyScan reads events that no mirror has. A lagging watcher calls ScanEvents once for each response, so a scan is
// suspended between those calls, with the events that it has received or requested.
type historyScan struct {
	pageReader
	// events are those of the last page that were not accepted yet.
	events         []*wire.DeltaEvent
	suspensionTime time.Duration
}

// scanKey identifies the queries that can resume a scan.
type scanKey struct {
	keys         rangeKey
	withPrevious bool
	minRevision  kv.Revision
}

// suspendedScans is safe for concurrent use.
type suspendedScans struct {
	mutex sync.Mutex
	scans map[scanKey]*historyScan
}

func (s *suspendedScans) addScan(key scanKey, scan *historyScan) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.scans) < maxSuspendedScanCount {
		s.scans[key] = scan
	}
}

func (s *suspendedScans) takeScan(key scanKey) *historyScan {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	scan := s.scans[key]
	delete(s.scans, key)
	return scan
}

func (s *suspendedScans) countScans() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.scans)
}

func (s *suspendedScans) expireScans(now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.scans, func(_ scanKey, scan *historyScan) bool { return now-scan.suspensionTime >= suspendedScanTimeout })
}

// scanSource is ScanEvents without the mirrors.
func (v view) scanSource(query storage.EventQuery, visit func(*kv.RevisionHeader, *kv.Event) bool) (err error) {
	scan := v.openScan(query)
	// visitedRevision is the highest of which an event is not in scan.events any more.
	visitedRevision := query.MinRevision
	for len(scan.events) > 0 || scan.hasMorePages() {
		if len(scan.events) == 0 {
			scan.events, err = scan.readPage(context.Background())
			if err != nil {
				return err
			}
			continue
		}
		received := scan.events[0]
		revision := kv.Revision(received.ModRevision)
		if revision > query.MaxRevision {
			return nil
		}
		if query.Keys.Contains(received.Key) {
			event, err := received.BuildEvent(nil)
			if err != nil {
				return err
			}
			if !visit(&kv.RevisionHeader{Revision: revision}, &event) {
				break
			}
		}
		scan.events, visitedRevision = scan.events[1:], revision
	}
	if len(scan.events) > 0 && kv.Revision(scan.events[0].ModRevision) > visitedRevision {
		scan.suspensionTime = v.cache.config.Clock.ReadMonotonic()
		v.cache.scans.addScan(scanKey{newRangeKey(query.Keys), query.WithPrevious, kv.Revision(scan.events[0].ModRevision)}, scan)
	}
	return nil
}

// openScan returns a suspended scan that continues with query, or a new one.
func (v view) openScan(query storage.EventQuery) *historyScan {
	c := v.cache
	var scan *historyScan
	if len(query.AfterKey) == 0 && v.canUseCopies(query) {
		scan = c.scans.takeScan(scanKey{newRangeKey(query.Keys), query.WithPrevious, query.MinRevision})
	}
	if scan == nil {
		source := c.config.Source
		if v.canUseCopies(query) {
			source = &c.pages
		}
		// Zstandard takes several times as long as the read. A congested connection is compressed as a whole.
		return &historyScan{pageReader: pageReader{config: &c.config, source: source, request: &deltapb.ReadEventsRequest{
			Selection:   wire.EncodeSelection(wire.Selection{Keys: kv.RangeSet{query.Keys.ShortenBounds(maxBoundBytes)}}),
			MinRevision: int64(query.MinRevision), MaxRevision: int64(query.MaxRevision), AfterKey: query.AfterKey,
			MaxBytes: int64(query.ReadAheadBytes), OmitPrevious: !query.WithPrevious, OmitCompression: true,
		}}}
	}
	c.metrics.resumedScans.Inc()
	scan.request.MaxRevision, scan.request.MaxBytes = int64(query.MaxRevision), 0
	// Little is read for a client that soon stops receiving.
	maxBytes := c.config.Memory.GetBytes(membudget.ReplayedEvents) / max(minReadAheadDivisor, c.scans.countScans()+1)
	scan.readAheadBytes = min(scan.readAheadBytes+query.ReadAheadBytes, maxBytes)
	return scan
}
