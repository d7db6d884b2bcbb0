package scan

import (
	"cmp"
	"context"
	"strings"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/graph"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// relatedKeys holds the key prefixes that adapters have declared in one resource.
type relatedKeys struct {
	prefixes     map[string]bool
	commonPrefix string
	minRevision  int64
}

func (r *relatedKeys) containsKey(key string) bool {
	for length := len(r.commonPrefix); length <= len(key) && strings.HasPrefix(key, r.commonPrefix); length++ {
		if r.prefixes[key[:length]] {
			return true
		}
	}
	return false
}

// relatedSearch holds objects whose adapters have declared related keys, and these keys under the path of their
// resource.
type relatedSearch struct {
	subjects map[ownerID]*kube.Entry
	byPath   map[string]*relatedKeys
}

func newRelatedSearch() relatedSearch {
	return relatedSearch{subjects: map[ownerID]*kube.Entry{}, byPath: map[string]*relatedKeys{}}
}

func (r relatedSearch) addSubject(subject *kube.Entry, prefixes []kube.Ref, minRevision int64) {
	for _, prefix := range prefixes {
		key := prefix.GetKey()
		keys := cmp.Or(r.byPath[prefix.Path], &relatedKeys{map[string]bool{}, key, minRevision})
		for !strings.HasPrefix(key, keys.commonPrefix) {
			keys.commonPrefix = keys.commonPrefix[:len(keys.commonPrefix)-1]
		}
		keys.prefixes[key], keys.minRevision, r.byPath[prefix.Path] = true, min(keys.minRevision, minRevision), keys
		if id := getOwnerID(subject); subject.ModRevision > r.subjects[id].GetModRevision() {
			r.subjects[id] = subject
		}
	}
}

// readRelationsOfLiveObjects reads what the adapters declare for the steps that update an object, and returns that
// search.
func (s *scanner) readRelationsOfLiveObjects(ctx context.Context, steps []*plan.Step) relatedSearch {
	updated := newRelatedSearch()
	var liveSteps []*plan.Step
	var reads []read
	for _, step := range steps {
		if !s.request.Undelete && !step.IsAbsent() &&
			len(s.adapters.ListRelatedPrefixes(step.Ref, step.Source, nil)) > 0 {
			liveSteps, reads = append(liveSteps, step), append(reads, s.getLiveVersion(step.Key))
		}
	}
	s.readVersions(ctx, reads)
	for index, step := range liveSteps {
		if live := s.results[reads[index].Position]; live.GetObject() != nil {
			updated.addSubject(live, s.adapters.ListRelatedPrefixes(step.Ref, step.Source, live), step.ReadRevision+1)
		}
	}
	for _, keys := range updated.byPath {
		s.scanLivePrefix(ctx, keys.commonPrefix, func(live *kube.Entry) {
			if key := string(live.Key); keys.containsKey(key) {
				s.addVersion(key, live, graph.Removal{})
			}
		})
	}
	s.executeSearch(ctx, updated, s.request.Revision)
	return updated
}

// listRelatedData returns the removed data among the keys of search. An adapter can add it to a plan, with its
// children.
func listRelatedData(g *graph.Graph, search relatedSearch) (data []*graph.Incarnation) {
	for _, keys := range search.byPath {
		for _, object := range g.ListByPrefix(keys.commonPrefix) {
			if object.Ref.IsData() && object.IsRemoved() && object.UID != "" && keys.containsKey(object.Key) {
				data = append(data, object)
			}
		}
	}
	return data
}

// readRelationsOfDeletedObjects reads what the adapters declare for the reversible deletions among steps and
// descendants.
func (s *scanner) readRelationsOfDeletedObjects(
	ctx context.Context,
	steps []*plan.Step,
	descendants []*graph.Incarnation,
) {
	deleted := newRelatedSearch()
	for _, step := range steps {
		if step.IsReversed() && step.Deleted.GetLastVersion().Object != nil {
			prefixes := s.adapters.ListRelatedPrefixes(step.Ref, step.Source, nil)
			deleted.addSubject(step.Deleted.GetLastVersion(), prefixes, step.Incarnation.CreateRevision)
		}
	}
	for _, object := range descendants {
		if last := object.GetLastVersion(); object.IsCascaded && (object.IsRemoved() || s.request.CancelDeletion) {
			deleted.addSubject(last, s.adapters.ListRelatedPrefixes(object.Ref, last, nil), object.CreateRevision)
		}
	}
	for len(deleted.subjects) > 0 {
		deleted = s.executeSearch(ctx, deleted, 0)
	}
}

// executeSearch reads all versions since minRevision of the subjects, and of the related objects that no other object
// controls. It returns the search for the removed ones among the latter.
func (s *scanner) executeSearch(ctx context.Context, search relatedSearch, minRevision int64) relatedSearch {
	next, isListed := newRelatedSearch(), map[*kube.Entry]bool{}
	var versions []*kube.Entry
	var reads []read
	for id, subject := range search.subjects {
		if s.searchedSubjects[id] = true; s.adapters[s.refs[string(subject.Key)].Path].ReadsOwnVersions {
			versions = append(versions, subject)
		}
	}
	for path, keys := range search.byPath {
		selection := kube.Selection{Keys: client.SelectPrefix(keys.commonPrefix)}
		deletions := s.listChanges(ctx, selection,
			client.ListOptions{MinRevision: keys.minRevision, DeletionsOnly: true})
		if removed := s.readRemovedVersions(ctx, deletions, keys.containsKey); (kube.Ref{Path: path}).IsData() {
			s.readParents(ctx, removed)
		}
		for _, version := range s.history.Versions {
			entry := version.Entry
			if version.Ref.Path != path || !keys.containsKey(string(entry.Key)) {
				continue
			}
			if owner := entry.GetController(); owner != nil && search.subjects[ownerID{owner.Kind, owner.UID}] == nil {
				continue
			}
			if version.Removal.Revision != 0 && entry.Object != nil && !s.searchedSubjects[getOwnerID(entry)] {
				next.addSubject(entry, s.adapters.ListRelatedPrefixes(version.Ref, entry, nil), entry.CreateRevision)
			}
			if !isListed[entry] {
				isListed[entry], versions = true, append(versions, entry)
			}
			// The predecessors can end at the start of the window, which a backup precedes.
			if entry.CreateRevision <= s.store.backupRevision {
				reads = append(reads, read{Position: Position{string(entry.Key), s.store.backupRevision}})
			}
		}
	}
	s.readEarlierVersions(ctx, append(versions, s.executeReads(ctx, reads)...), minRevision)
	return next
}
