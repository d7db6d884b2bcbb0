package scan

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/graph"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// maxPlanKeys bounds the number of changed keys that one plan examines, and so its memory.
const maxPlanKeys = 200_000

var errTooManyKeys = fmt.Errorf(
	"more than %d of the selected keys have changed: select one namespace or resource type at a time", maxPlanKeys)

// scanner collects the history for one request.
type scanner struct {
	store    *Store
	request  kube.Request
	adapters plan.Adapters
	history  graph.History
	// graph and steps cache getGraph and selectSteps. isAdded holds the elements of history.Versions.
	graph   *graph.Graph
	steps   []*plan.Step
	isAdded map[versionID]bool
	// results caches the reads. A nil entry is an absent key, or one whose revision has expired.
	results map[Position]*kube.Entry
	// refs has an element for each key with a version in history.
	refs map[string]kube.Ref
	// removedOwners holds the last version of each removed object.
	removedOwners map[ownerID]*kube.Entry
	// listedParents holds the keys of the parents all of whose deletions have been read.
	listedParents map[string]bool
	// searchedSubjects holds the objects whose related keys have been read.
	searchedSubjects map[ownerID]bool
	// resources caches the custom resources that a list of CRDs defines.
	resources map[definitionList][]*kube.Resource
	// maxSelectedRevision bounds listSelectedChanges, unless it is zero.
	maxSelectedRevision int64
	// selected is the last list of changes that readSelection has made.
	selected listing
	// cascades holds the lists of changes that readCascades has made.
	cascades []cascade
	// err is the first failed read. Later reads do nothing.
	err error
}

type versionID struct {
	Position
	removal graph.Removal
}

type ownerID struct {
	kind string
	uid  types.UID
}

// change is one write of a key. removal is zero for a put.
type change struct {
	Position
	isUpdate, isRestored bool
	removal              graph.Removal
}

// listing holds all changes of selection from minRevision on, newest first.
type listing struct {
	selection   kube.Selection
	minRevision int64
	changes     []change
}

// read requests the version at a position.
type read struct {
	Position
	// removal is the change that follows the position, if that removed the key.
	removal graph.Removal
	// isRequired makes it an error if the revision has expired.
	isRequired bool
}

// ReadGraph reads the history on which the plan for request depends.
func (s *Store) ReadGraph(ctx context.Context, request kube.Request, adapters plan.Adapters) (*graph.Graph, error) {
	scan := s.newScanner(ctx, request, adapters)
	scan.readRequestedKeys(ctx)
	scan.checkRevivedKeys(ctx, request.Revision)
	scan.checkRevivedKeys(ctx, request.LastReverted)
	related := scan.readRelationsOfLiveObjects(ctx, scan.selectSteps())
	// Each read can change the base revisions and the selection.
	listRoots := func() []*graph.Incarnation {
		roots := listDeletedRoots(scan.selectSteps(), request.Revision)
		return append(roots, listRelatedData(scan.getGraph(), related)...)
	}
	if roots := listRoots(); len(roots) > 0 {
		scan.readAncestors(ctx, roots)
		scan.readCascades(ctx, listRoots())
		scan.readDroppedReferences(ctx)
		earlierCount := 0
		readEarlierCascades := func() {
			if earlier := listEarlierCascades(listRoots()); len(earlier) > earlierCount {
				earlierCount = len(earlier)
				scan.readAncestors(ctx, earlier)
				scan.readCascades(ctx, listEarlierCascades(listRoots()))
			}
		}
		readEarlierCascades()
		steps, descendants := scan.selectSteps(), listDescendants(listRoots())
		scan.readAncestors(ctx, slices.Concat(descendants, listDeletedData(scan.getGraph(), descendants)))
		scan.readBaseValues(ctx, descendants)
		scan.readRelationsOfDeletedObjects(ctx, steps, descendants)
		readEarlierCascades() // The relations can include a claim that was deleted before the requested period.
		scan.readTransientReferences(ctx, descendants)
	}
	return scan.getGraph(), scan.err
}

func (s *Store) newScanner(ctx context.Context, request kube.Request, adapters plan.Adapters) *scanner {
	scan := &scanner{
		store: s, request: request, adapters: adapters,
		history: graph.History{SelectedKeys: map[string]int64{}, BackupRevision: s.backupRevision},
		results: map[Position]*kube.Entry{}, refs: map[string]kube.Ref{}, removedOwners: map[ownerID]*kube.Entry{},
		listedParents: map[string]bool{}, searchedSubjects: map[ownerID]bool{},
		isAdded:   map[versionID]bool{},
		resources: map[definitionList][]*kube.Resource{},
	}
	scan.history.Revision, scan.err = s.ReadCurrentRevision(ctx)
	if s.Backup != nil {
		scan.readOldestRevision(ctx)
	}
	return scan
}

// getGraph returns the graph of the versions so far.
func (s *scanner) getGraph() *graph.Graph {
	if s.graph == nil || len(s.graph.Versions) < len(s.history.Versions) {
		s.graph, s.steps = graph.BuildGraph(s.history, s.adapters.ListImplicitParents), nil
	}
	return s.graph
}

// selectSteps returns the result of plan.SelectSteps for the versions so far.
func (s *scanner) selectSteps() []*plan.Step {
	if known := s.getGraph(); s.steps == nil {
		s.steps = plan.SelectSteps(known, s.request)
	}
	return s.steps
}

func (c change) isRemoval() bool { return c.removal.Revision != 0 }

// getReplacedVersion returns the read of the version that the change has replaced.
func (c change) getReplacedVersion() read {
	return read{Position: Position{c.Key, c.Revision - 1}, removal: c.removal}
}

func (s *scanner) getLiveVersion(key string) read {
	return read{Position: Position{key, s.history.Revision}}
}

// readRemovedVersions reads the version before each removal among changes whose key matches.
func (s *scanner) readRemovedVersions(
	ctx context.Context,
	changes []change,
	matches func(key string) bool,
) []*kube.Entry {
	var reads []read
	for _, change := range changes {
		if change.isRemoval() && matches(change.Key) {
			reads = append(reads, change.getReplacedVersion())
		}
	}
	return s.readVersions(ctx, reads)
}

// readVersions adds the results of reads to the history, and returns those that exist. For a terminating one, it also
// adds the versions back to the last intact one.
func (s *scanner) readVersions(ctx context.Context, reads []read) []*kube.Entry {
	versions := s.executeReads(ctx, reads)
	s.readEarlierVersions(ctx, versions, math.MaxInt64)
	return versions
}

// readEarlierVersions adds the predecessors of versions in their incarnations, until one is intact and was current at
// minRevision. Most terminating objects are Pods that a controller replaces, for which only minRevision counts.
func (s *scanner) readEarlierVersions(ctx context.Context, versions []*kube.Entry, minRevision int64) {
	s.readPredecessors(ctx, versions, minRevision, map[string]bool{})
}

// readDeletionMarks adds the predecessors of the terminating ones among versions, also of controlled Pods, until one is
// intact.
func (s *scanner) readDeletionMarks(ctx context.Context, versions []*kube.Entry) {
	isFollowed := map[string]bool{}
	for _, version := range versions {
		isFollowed[string(version.Key)] = true
	}
	s.readPredecessors(ctx, versions, math.MaxInt64, isFollowed)
}

// readPredecessors is readEarlierVersions. isFollowed holds the keys whose first terminating version is needed.
func (s *scanner) readPredecessors(ctx context.Context, versions []*kube.Entry, minRevision int64, isFollowed map[string]bool) {
	for len(versions) > 0 {
		var reads []read
		for _, version := range versions {
			key := string(version.Key)
			needsMark := version.IsTerminating() && (isFollowed[key] || !isControlledPod(s.refs[key], version))
			if needsMark {
				isFollowed[key] = true
			}
			// The predecessors can end at the start of the window, which a backup precedes.
			if needsMark && s.request.CancelDeletion && version.ModRevision > s.store.backupRevision &&
				version.CreateRevision <= s.store.backupRevision {
				reads = append(reads, read{Position: Position{key, s.store.backupRevision}})
			}
			if version.ModRevision > version.CreateRevision && (needsMark || version.ModRevision > minRevision) {
				reads = append(reads, read{Position: Position{string(version.Key), version.ModRevision - 1}})
			}
		}
		versions = s.executeReads(ctx, reads)
	}
}

func isControlledPod(ref kube.Ref, version *kube.Entry) bool {
	return ref.Path == kube.PathPods && version.GetController() != nil
}

func (s *scanner) executeReads(ctx context.Context, reads []read) (versions []*kube.Entry) {
	if s.err != nil {
		return nil
	}
	var positions []Position
	var uncached []read
	for _, read := range reads {
		if _, isCached := s.results[read.Position]; !isCached {
			s.results[read.Position] = nil
			positions, uncached = append(positions, read.Position), append(uncached, read)
		}
	}
	results := make([]*kube.Entry, len(positions))
	s.err = s.store.ReadPositions(
		ctx,
		positions,
		func(ctx context.Context, index int, keyValue *mvccpb.KeyValue, err error) error {
			read := uncached[index]
			if err != nil && (!read.isRequired || read.removal.Revision != 0) {
				keyValue, err = s.store.ReadWithdrawnVersion(ctx, read.Position, err)
			}
			results[index] = s.store.NewEntry(ctx, keyValue)
			if !read.isRequired && errors.Is(err, rpctypes.ErrCompacted) {
				return nil
			}
			return err
		},
	)
	for index, position := range positions {
		s.results[position] = results[index]
	}
	for _, read := range reads {
		if version := s.results[read.Position]; version != nil {
			s.addVersion(read.Key, version, read.removal)
			versions = append(versions, version)
		}
	}
	return versions
}

func (s *scanner) addVersion(key string, version *kube.Entry, removal graph.Removal) {
	id := versionID{Position{key, version.ModRevision}, removal}
	if s.isAdded[id] {
		return
	}
	s.isAdded[id] = true
	ref := s.store.IdentifyKey(key, version.Object)
	s.refs[key] = ref
	s.history.Versions = append(s.history.Versions, graph.Version{Ref: ref, Entry: version, Removal: removal})
	if removal.Revision != 0 && version.Object != nil {
		s.removedOwners[getOwnerID(version)] = version
	}
}

func getOwnerID(version *kube.Entry) ownerID {
	return ownerID{version.Object.Kind.Kind, version.Object.Metadata.GetUID()}
}

// ListChangedKeys returns, in ascending order, the selected keys that may differ between fromRevision and toRevision,
// where zero means now.
func (s *Store) ListChangedKeys(
	ctx context.Context,
	scope kube.Selection,
	filter kube.Filter,
	fromRevision, toRevision int64,
) ([]string, error) {
	if toRevision != 0 && toRevision < fromRevision {
		fromRevision, toRevision = toRevision, fromRevision
	}
	positions, err := s.listSourcesUntil(
		ctx,
		kube.Request{Selection: scope, Filter: filter, Revision: fromRevision},
		toRevision,
		func(key string) bool {
			return kube.ExcludedResources[kube.ParseKey(s.Prefix, key).Path] != ""
		},
	)
	matches := make([]kube.LabelMatch, len(positions))
	for _, revision := range []int64{fromRevision, toRevision} {
		if err != nil || !filter.HasSelector() {
			break
		}
		for index := range positions {
			positions[index].Revision = revision
		}
		err = s.ReadPositions(
			ctx,
			positions,
			func(ctx context.Context, index int, keyValue *mvccpb.KeyValue, err error) error {
				matches[index].AddVersion(&filter, scope, s.NewEntry(ctx, keyValue))
				return err
			},
		)
	}
	var keys []string
	for index, position := range positions {
		if !filter.HasSelector() || matches[index].MayMatch() {
			keys = append(keys, position.Key)
		}
	}
	slices.Sort(keys)
	return keys, err
}

// ListSources returns the positions that a restore of bytes copies for request, without the keys that are omitted.
func (s *Store) ListSources(
	ctx context.Context,
	request kube.Request,
	isOmitted func(key string) bool,
) ([]Position, error) {
	return s.listSourcesUntil(ctx, request, 0, isOmitted)
}

// listSourcesUntil is ListSources for the changes up to maxRevision, where zero means now.
func (s *Store) listSourcesUntil(
	ctx context.Context, request kube.Request, maxRevision int64, isOmitted func(key string) bool,
) ([]Position, error) {
	scan := s.newScanner(ctx, request, nil)
	if s.Backup == nil {
		scan.maxSelectedRevision = maxRevision
	}
	revisions := map[string]int64{}
	for _, change := range scan.listSelectedChanges(ctx, request.Selection, request.Revision, isOmitted) {
		if change.isRemoval() {
			revisions[change.Key] = cmp.Or(revisions[change.Key], change.Revision-1)
		}
	}
	var positions []Position
	for key := range scan.history.SelectedKeys {
		if !request.Undelete {
			positions = append(positions, Position{key, request.Revision})
		} else if revisions[key] != 0 {
			positions = append(positions, Position{key, revisions[key]})
		}
	}
	slices.SortFunc(positions, func(a, b Position) int { return cmp.Compare(a.Key, b.Key) })
	return positions, scan.err
}
