package backup

import (
	"errors"
	"fmt"
	"slices"
)

var errDiverged = errors.New("the logs of these copies diverge, and the lost members may have acknowledged the writes of any one of them.\n" +
	"If a majority survives, let its members reach each other, which resolves this. Otherwise save one file from each member, " +
	"restore each into a cluster of its own, and compare their newest revisions")

// FindMostRecent returns the index of a manifest whose copy holds every entry of the others that may have been committed:
// the first with the highest PublishedRevision. Raft's order by last term and index guarantees that only among a majority.
func FindMostRecent(manifests []Manifest) (int, error) {
	for _, manifest := range manifests {
		switch {
		case manifest.ClusterID != manifests[0].ClusterID:
			return 0, fmt.Errorf("cannot compare the copies of members %q and %q: they belong to different clusters, %x and %x",
				manifests[0].MemberName, manifest.MemberName, manifests[0].ClusterID, manifest.ClusterID)
		case manifest.LastIndex == 0:
			return 0, fmt.Errorf("cannot compare the copy of member %q: it is from an earlier version of revstore and has no log position", manifest.MemberName)
		}
	}
	bestIndex := -1
	for index, manifest := range manifests {
		isPreferred := bestIndex < 0 || manifest.PublishedRevision > manifests[bestIndex].PublishedRevision
		if isPreferred && !slices.ContainsFunc(manifests, manifest.mayLackCommittedEntry) {
			bestIndex = index
		}
	}
	if bestIndex < 0 {
		return 0, errDiverged
	}
	return bestIndex, nil
}

// mayLackCommittedEntry reports whether other has an entry that m neither holds nor proves to be uncommitted.
func (m Manifest) mayLackCommittedEntry(other Manifest) bool {
	checkpointTerm := m.LastTerm
	for term := range m.EarlierTermEnds {
		checkpointTerm = min(checkpointTerm, term)
	}
	// A checkpoint holds all committed entries up to its index, which include those of all earlier terms.
	if other.LastIndex <= m.LastIndex-m.LogEntryCount || other.LastTerm < checkpointTerm {
		return false
	}
	// Logs that share an entry share all earlier ones.
	if other.LastTerm == m.LastTerm {
		return other.LastIndex > m.LastIndex
	}
	return other.LastIndex > m.EarlierTermEnds[other.LastTerm]
}
