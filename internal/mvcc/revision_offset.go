package mvcc

import (
	"time"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
)

// GetRevisionOffset returns the largest amount by which the revision has exceeded the Unix time in microseconds, in
// this cluster or in one that it was restored from. It is zero before cluster version 3.
func (s *Store) GetRevisionOffset() kv.Revision { return s.getSummary().revisionOffset }

// updateRevisionOffset runs after each batch. Those that prepare a restored store have no time.
func (a *applier) updateRevisionOffset() {
	if a.clusterVersion.Has(clusterversion.RevisionOffset) && a.batch.UnixNanos != 0 {
		unixMicros := max(a.batch.UnixNanos, a.commitUnixNanos) / int64(time.Microsecond)
		a.revisionOffset = max(a.revisionOffset, a.revision-kv.Revision(unixMicros))
	}
}
