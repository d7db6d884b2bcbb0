package mvcc

import (
	"cmp"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// MaxScanPartBytes bounds a ScanPart, whose size is only predicted.
const MaxScanPartBytes = 2 * streamChunkBytes

// ScanPart is a later chunk of a Scan, which can be read concurrently with the chunks before it.
type ScanPart struct {
	// scan is a copy whose range ends with the part. laterKeyCount predicts the keys of the Scan that follow it.
	scan          Scan
	laterKeyCount int64
	output        rangeOutput
}

// PlanPart returns the part that follows previous, or that starts at the next key if previous is nil. It returns nil
// for the last chunk, and if the engine cannot divide a range. It requires a VisitChunk that has reported more keys.
func (s *Scan) PlanPart(previous *ScanPart) *ScanPart {
	part, keyCount := &ScanPart{scan: *s, laterKeyCount: s.query.Limit}, int64(max(1, streamChunkBytes/s.meanKeyBytes))
	query := &part.scan.query
	if previous != nil {
		query.Keys.Start, part.laterKeyCount = previous.scan.query.Keys.End, previous.laterKeyCount
	}
	part.laterKeyCount -= keyCount
	view := s.store.acquireView()
	defer view.Release()
	splitter, isSplitter := view.engineView.(storage.KeySplitter)
	if !isSplitter || part.laterKeyCount <= 0 {
		return nil
	}
	end := splitter.FindSplitKey(query.Keys.Start, keyCount)
	if !query.Keys.Contains(end) || end == nil {
		return nil
	}
	query.Keys.End = end
	return part
}

// VisitKeys is Scan.VisitChunk for the part, and can be called once. It also fails with ErrBudgetExceeded beyond
// MaxScanPartBytes.
func (p *ScanPart) VisitKeys(budget Budget, visit func(*kv.KeyValue)) error {
	view, query := p.scan.store.acquireView(), p.scan.query
	defer view.Release()
	err := view.checkRevision(query.Revision)
	if err != nil {
		return err
	}
	p.output = rangeOutput{request: p.scan.request, budget: budget, visit: visit}
	err = view.newMeteredReader(budget).ScanKeys(query, func(version *kv.KeyValue) bool {
		if p.output.addKey(version) && p.output.sizeBytes > MaxScanPartBytes {
			p.output.err = ErrBudgetExceeded
		}
		return p.output.err == nil
	})
	return cmp.Or(err, p.output.err)
}

// SkipPart advances the scan behind part, which starts at the next key and has been visited without an error. It
// returns false instead if the part is empty or includes the last key: VisitChunk must then read those keys.
func (s *Scan) SkipPart(part *ScanPart) bool {
	if part.output.keyCount == 0 || part.output.keyCount >= s.query.Limit {
		return false
	}
	s.advanceCursor(part.scan.query.Keys.End, &part.output)
	return true
}

// advanceCursor moves the scan behind the keys of output.
func (s *Scan) advanceCursor(nextKey []byte, output *rangeOutput) {
	s.query.Keys.Start, s.query.Limit = nextKey, s.query.Limit-output.keyCount
	s.meanKeyBytes = output.sizeBytes / int(max(1, output.keyCount))
}
