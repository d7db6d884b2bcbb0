package backup

import (
	"cmp"
	"fmt"
)

// FindMostRecent returns the index of the first manifest whose log is at least as recent as every other, in Raft's
// order: by the term of the last entry, then by its index. A longer log of an earlier term ends in entries that a later
// leader has replaced.
func FindMostRecent(manifests []Manifest) (int, error) {
	bestIndex := 0
	for index, manifest := range manifests {
		best := manifests[bestIndex]
		switch {
		case manifest.ClusterID != best.ClusterID:
			return 0, fmt.Errorf("cannot compare the copies of members %q and %q: they belong to different clusters, %x and %x",
				best.MemberName, manifest.MemberName, best.ClusterID, manifest.ClusterID)
		case manifest.LastIndex == 0:
			return 0, fmt.Errorf("cannot compare the copy of member %q: it is from an earlier version of revstore and has no log position", manifest.MemberName)
		case cmp.Or(cmp.Compare(manifest.LastTerm, best.LastTerm), cmp.Compare(manifest.LastIndex, best.LastIndex)) > 0:
			bestIndex = index
		}
	}
	return bestIndex, nil
}
