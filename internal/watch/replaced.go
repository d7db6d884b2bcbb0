package watch

import "github.com/voskar-cloud/revstore/internal/kv"

const (
	// maxStartLead is how far ahead of the current revision a watcher can wait in a restored cluster.
	maxStartLead = 1_000_000
	// A restore jumps to at least minRestoredRevision.
	minRestoredRevision = 1_000_000_000
	// A revision that a restore has derived from a clock is between minClockRevision and maxClockRevision.
	minClockRevision = 1_000_000_000_000_000
	maxClockRevision = 1 << 54
)

// IsFromReplacedCluster reports whether startRevision is so far ahead of currentRevision that its client must have it
// from an earlier restore, which started higher. Such a watcher would wait forever, so it ends as compacted. If neither
// revision results from a restore, it waits, as on etcd.
func IsFromReplacedCluster(startRevision, currentRevision kv.Revision) bool {
	isClockRevision := minClockRevision <= startRevision && startRevision <= maxClockRevision
	return startRevision > currentRevision+maxStartLead && (currentRevision >= minRestoredRevision || isClockRevision)
}
