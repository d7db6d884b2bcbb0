package seed

import (
	"fmt"
	"time"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/backup"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

const (
	// maxRestoreRevision keeps revisions exact in JSON, and far from overflow.
	maxRestoreRevision kv.Revision = 1 << 53
	// minRevisionJump applies to a revision that the clock had already passed when the backup was saved.
	minRevisionJump = 1_000_000_000
)

// revisionClock is the Unix time in microseconds plus an offset. It advances faster than any cluster's revision, and a
// restored cluster inherits the offset. So it exceeds the revisions of a backup's cluster, and those of every earlier
// restore or export of any of its backups.
type revisionClock struct {
	backupRevision, offset kv.Revision
	backupTime             time.Time
}

func newRevisionClock(manifest backup.Manifest, store *mvcc.Store) revisionClock {
	offset := store.GetRevisionOffset()
	// An earlier version has recorded no offset. CreateTime is only a substitute, because it is one member's clock.
	if !store.GetClusterVersion().Has(clusterversion.RevisionOffset) {
		offset = max(0, store.GetRevision()-kv.Revision(manifest.CreateTime.UnixMicro()))
	}
	return revisionClock{backupRevision: store.GetRevision(), offset: offset, backupTime: manifest.CreateTime}
}

func (c revisionClock) getRevision(now time.Time) kv.Revision {
	return kv.Revision(now.UnixMicro()) + c.offset
}

func (c revisionClock) getMinRevision() kv.Revision {
	return min(max(c.getRevision(c.backupTime), c.backupRevision)+1, c.backupRevision+minRevisionJump)
}

// chooseRevision returns the first revision of the store that continues the backup: requested, unless that is zero.
func (c revisionClock) chooseRevision(requested kv.Revision, now time.Time) (kv.Revision, error) {
	switch {
	case requested >= c.getMinRevision():
		return requested, nil
	case requested != 0:
		return 0, fmt.Errorf("revision is %d, expected at least %d, because clients may have seen lower ones; "+
			"it names the first revision of the new cluster, not a state to restore", requested, c.getMinRevision())
	case c.getRevision(now) < c.getMinRevision():
		return 0, fmt.Errorf("the backup was saved at %s, but this machine's clock shows %s; correct the clock, "+
			"from which the new revision is derived", historypb.FormatTime(c.backupTime), historypb.FormatTime(now))
	}
	return c.getRevision(now), nil
}

// chooseImportRevision is chooseRevision for a snapshot of etcd, which records neither its time nor an offset.
func chooseImportRevision(etcdRevision, requested kv.Revision, now time.Time) (kv.Revision, error) {
	clockRevision := kv.Revision(now.UnixMicro())
	switch {
	case requested > etcdRevision:
		return requested, nil
	case requested != 0:
		return 0, fmt.Errorf("revision is %d, expected more than etcd's revision %d and any other that clients have seen", requested, etcdRevision)
	case clockRevision <= etcdRevision:
		return 0, fmt.Errorf("etcd's revision %d is ahead of this machine's clock, which shows %s and from which the new revision is derived; "+
			"correct the clock, or pass a --revision above all that clients have seen, such as %d for the first import of this file",
			etcdRevision, historypb.FormatTime(now), etcdRevision+minRevisionJump)
	}
	return clockRevision, nil
}

func checkRequestedRevision(revision kv.Revision) error {
	if revision < 0 || revision > maxRestoreRevision {
		return fmt.Errorf("revision is %d, expected a positive number of at most %d", revision, maxRestoreRevision)
	}
	return nil
}
