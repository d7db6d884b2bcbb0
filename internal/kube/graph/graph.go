// Package graph turns versions of keys into the incarnations of Kubernetes objects, links each to its parents, and
// classifies its deletion as direct or cascaded. It performs no I/O and reads no clock. No other package decides what
// was deleted with an object.
package graph

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/internal/kube"
)

// History is the input of BuildGraph.
type History struct {
	// Versions can be in any order, repeat, and omit versions that no rule reads. For each incarnation, they include
	// the one before its removal.
	Versions []Version
	// SelectedKeys holds the revision of the last listed change of each key that the request selects.
	SelectedKeys map[string]int64
	// Revision is the one at which the scan was pinned. BackupRevision is the last one of the backup, or zero.
	Revision, BackupRevision int64
	// OldestRevision is the first one of the cluster's window. It may be zero without a backup.
	OldestRevision int64
}

// Version is one value of a key.
type Version struct {
	Ref   kube.Ref
	Entry *kube.Entry
	// Removal is set if the next change of the key removed it.
	Removal Removal
}

// Removal is the write that made a key absent.
type Removal struct {
	Revision int64
	// Restore is zero unless a restore pruned the key.
	Restore RestoreID
	// IsExpired is true if the write lies between the backup and the window. Revision then follows the backup's last.
	IsExpired bool
}

// RestoreID is common to the writes of one atomic restore.
type RestoreID struct{ SourceRevision, CommitUnixNanos int64 }

// Graph holds the incarnations of a History. It is immutable.
type Graph struct {
	History
	// Incarnations are ordered by key, and then by CreateRevision.
	Incarnations []*Incarnation

	byKey           map[string][]*Incarnation
	byID, referrers map[objectID][]*Incarnation
}

// objectID is common to an object and its recreations by restores.
type objectID struct {
	kind      string
	uidPrefix types.UID
}

func getReferenceID(reference metav1.OwnerReference) objectID {
	return objectID{reference.Kind, kube.GetUIDPrefix(reference.UID)}
}

// ImplicitParentLister returns the parents that Kubernetes finds by name. It must not read links or deletion classes.
type ImplicitParentLister func(*Graph, *Incarnation) []Link

// BuildGraph links and classifies the incarnations of history.
func BuildGraph(history History, listImplicitParents ImplicitParentLister) *Graph {
	g := &Graph{
		History: history, byKey: make(map[string][]*Incarnation, len(history.Versions)),
		byID: make(map[objectID][]*Incarnation, len(history.Versions)), referrers: map[objectID][]*Incarnation{},
	}
	firstPrunes := map[RestoreID]int64{}
	for _, version := range history.Versions {
		g.addVersion(version)
		if removal := version.Removal; removal.Restore != (RestoreID{}) {
			firstPrunes[removal.Restore] = min(cmp.Or(firstPrunes[removal.Restore], removal.Revision), removal.Revision)
		}
	}
	slices.SortFunc(g.Incarnations, func(a, b *Incarnation) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.CreateRevision, b.CreateRevision))
	})
	clear(g.byKey)
	for _, object := range g.Incarnations {
		object.sortVersions()
		// The order of the deletions between the backup and the window is unknown, so they count as simultaneous.
		if object.CreateRevision <= g.BackupRevision && object.IsDeletedAt(g.OldestRevision-1) {
			object.DeletionRevision = min(object.DeletionRevision, g.BackupRevision+1)
		}
		g.indexIncarnation(object)
	}
	for _, object := range g.Incarnations {
		if !object.GetLastVersion().IsKubernetes() {
			continue
		}
		object.Parents = slices.Concat(g.listContainers(object), g.listOwners(object), listImplicitParents(g, object))
		for _, parent := range object.Parents {
			parent.Children = append(parent.Children, Link{object, parent.Relation})
		}
	}
	for _, object := range g.Incarnations {
		object.classifyDeletion(firstPrunes)
	}
	return g
}

func (g *Graph) addVersion(version Version) {
	key, createRevision := string(version.Entry.Key), version.Entry.CreateRevision
	index := slices.IndexFunc(g.byKey[key],
		func(other *Incarnation) bool { return other.CreateRevision == createRevision })
	if index < 0 {
		added := &Incarnation{Key: key, Ref: version.Ref, CreateRevision: createRevision}
		index, g.byKey[key], g.Incarnations = len(g.byKey[key]), append(g.byKey[key],
			added), append(g.Incarnations, added)
	}
	object := g.byKey[key][index]
	object.Versions = append(object.Versions, version.Entry)
	if version.Removal.Revision != 0 && (!object.IsRemoved() || object.Removal.IsExpired) {
		object.Removal = version.Removal
	}
}

func (g *Graph) indexIncarnation(object *Incarnation) {
	if object.UID != "" {
		for _, earlier := range slices.Backward(g.byKey[object.Key]) {
			if earlier.id == object.id {
				earlier.Next, object.Previous = object, earlier
				break
			}
		}
		g.byID[object.id] = append(g.byID[object.id], object)
	}
	g.byKey[object.Key] = append(g.byKey[object.Key], object)
	for _, version := range object.Versions {
		for _, reference := range version.ListOwners() {
			id := getReferenceID(reference)
			if referrers := g.referrers[id]; len(referrers) == 0 || referrers[len(referrers)-1] != object {
				g.referrers[id] = append(referrers, object)
			}
		}
	}
}

// ListIncarnations returns the incarnations of key, oldest first.
func (g *Graph) ListIncarnations(key string) []*Incarnation { return g.byKey[key] }

// FindLastCreated returns the last incarnation of key that was created up to revision, or nil.
func (g *Graph) FindLastCreated(key string, revision int64) *Incarnation {
	for _, object := range slices.Backward(g.byKey[key]) {
		if object.CreateRevision <= revision {
			return object
		}
	}
	return nil
}

// FindAt returns the incarnation that key held at revision, or nil.
func (g *Graph) FindAt(key string, revision int64) *Incarnation {
	if object := g.FindLastCreated(key, revision); object != nil && !object.IsRemovedAt(revision) {
		return object
	}
	return nil
}

// FindLive returns the incarnation that key holds at Revision, or nil.
func (g *Graph) FindLive(key string) *Incarnation { return g.FindAt(key, g.Revision) }

// FindOwner returns the incarnation that reference denoted at revision, or nil. Several have its UID if a restore kept
// it.
func (g *Graph) FindOwner(reference metav1.OwnerReference, revision int64) (owner *Incarnation) {
	for _, object := range g.byID[getReferenceID(reference)] {
		if object.UID == reference.UID && (owner == nil || object.CreateRevision <= revision) {
			owner = object
		}
	}
	return owner
}

// FindLiveByUID returns the live object of kind that has uid, or a UID that a restore has derived from it, or nil.
func (g *Graph) FindLiveByUID(kind string, uid types.UID) *Incarnation {
	objects := g.byID[objectID{kind, kube.GetUIDPrefix(uid)}]
	if len(objects) == 0 || objects[len(objects)-1].IsRemoved() {
		return nil
	}
	return objects[len(objects)-1]
}

// ListReferrers returns the incarnations that have a version with a reference for which owner.IsDenotedBy.
func (g *Graph) ListReferrers(owner *Incarnation) []*Incarnation { return g.referrers[owner.id] }

// ListLiveDependents returns the live incarnations whose last version refers to owner.
func (g *Graph) ListLiveDependents(owner *Incarnation) (dependents []*Incarnation) {
	for _, object := range g.ListReferrers(owner) {
		if !object.IsRemoved() && owner.IsOwnerOf(object.GetLastVersion()) {
			dependents = append(dependents, object)
		}
	}
	return dependents
}

// HadDependents reports whether any object has referred to the deleted owner since its base revision.
func (g *Graph) HadDependents(owner *Incarnation) bool {
	return slices.ContainsFunc(g.ListReferrers(owner), func(object *Incarnation) bool {
		firstRevision := object.GetVersionAt(owner.BaseRevision).GetModRevision()
		return !object.IsRemovedAt(owner.BaseRevision) &&
			slices.ContainsFunc(object.Versions, func(version *kube.Entry) bool {
				return version.ModRevision >= firstRevision && owner.IsOwnerOf(version)
			})
	})
}

// ListRemovedOwners returns the removed incarnations of the object that reference denotes, under any of its UIDs.
func (g *Graph) ListRemovedOwners(reference metav1.OwnerReference) []*Incarnation {
	return slices.DeleteFunc(slices.Clone(g.byID[getReferenceID(reference)]),
		func(object *Incarnation) bool { return !object.IsRemoved() })
}

// GetIntactRevision returns revision or, if the object of key was then terminating, the last one before its deletion,
// if that is known.
func (g *Graph) GetIntactRevision(key string, revision int64) int64 {
	object := g.FindAt(key, revision)
	if object != nil && object.IsDeletedAt(revision) &&
		object.GetIntactVersion() != nil {
		return object.DeletionRevision - 1
	}
	return object.SkipCanceledDeletion(revision)
}

// ListByPrefix returns the incarnations whose keys have prefix.
func (g *Graph) ListByPrefix(prefix string) []*Incarnation {
	start := sort.Search(len(g.Incarnations), func(index int) bool { return g.Incarnations[index].Key >= prefix })
	rest := g.Incarnations[start:]
	return rest[:sort.Search(len(rest), func(index int) bool { return !strings.HasPrefix(rest[index].Key, prefix) })]
}
