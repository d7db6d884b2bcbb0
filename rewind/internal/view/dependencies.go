package view

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/graph"
	"github.com/voskar-cloud/revstore/internal/kube/kinds"
	"github.com/voskar-cloud/revstore/rewind/internal/protocol"
)

const reasonHiddenData = "it has or had data or other dependents that you cannot read"

// graphLimit bounds the concurrent calls of readGraph, each of which can hold the metadata of a whole namespace.
var graphLimit = semaphore.NewWeighted(4)

// maxGraphBytes keeps the graphs of graphLimit within half of the memory limit of the shipped manifest.
const maxGraphBytes = 256 << 20

var errGraphTooLarge = fmt.Errorf("%w: the namespace has too much history for rewind-apiserver to check this plan; "+
	"ask an administrator to use revctl", ErrInvalidRequest)

// CheckDependencies finds the writes that the planner would decide wrongly, because a related object appears to be
// absent. Beyond the view, it reveals only whether a visible object has such a dependent.
func (v *View) CheckDependencies(
	ctx context.Context,
	request *protocol.DependencyRequest,
) (*protocol.DependencyResponse, error) {
	if len(request.Writes) > historypb.MaxRestoreKeys {
		return nil, fmt.Errorf(
			"%w: the plan has %d writes, expected at most %d",
			ErrInvalidRequest,
			len(request.Writes),
			historypb.MaxRestoreKeys,
		)
	}
	writes := slices.DeleteFunc(slices.Clone(request.Writes), func(write protocol.PlannedWrite) bool {
		ref := kube.ParseKey(v.Store.Prefix, write.Key)
		revision, err := v.resolveRevision(write.Revision)
		return err != nil || write.Revision == 0 || ref.HasContent() || !v.isVisible(ctx, ref, revision)
	})
	response := &protocol.DependencyResponse{Refusals: map[string]string{}}
	if len(writes) == 0 {
		return response, v.authorizationErr
	}
	if err := graphLimit.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer graphLimit.Release(1)
	whole, err := v.readGraph(ctx, writes, maxGraphBytes)
	if err != nil {
		return nil, err
	}
	search := dependencySearch{View: v}
	for _, object := range whole.Incarnations {
		if version := object.GetLastVersion(); !version.IsKubernetes() || version.Object != nil || !v.isHidden(ctx, object) {
			continue
		} else if object.IsRemoved() {
			search.undecodableRemovalRevision = max(search.undecodableRemovalRevision, object.Removal.Revision)
		} else {
			search.undecodableModRevision = max(search.undecodableModRevision, version.ModRevision)
		}
	}
	for _, write := range writes {
		if object := whole.FindAt(write.Key, write.Revision); object != nil {
			if reason := search.findRefusal(ctx, whole, object, write); reason != "" {
				response.Refusals[write.Key] = reason
			}
		}
	}
	return response, cmp.Or(v.authorizationErr, search.err)
}

// readGraph reads, with all permissions, what the namespace has lost since the revisions of writes, and what it has.
// It fails once that exceeds maxBytes.
func (v *View) readGraph(ctx context.Context, writes []protocol.PlannedWrite, maxBytes int64) (*graph.Graph, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	request := kube.Request{Selection: kube.SelectNamespace(v.Store.Prefix, v.namespace), Undelete: true}
	request.Revision = v.revision
	readsLiveObjects, adapters := false, kinds.NewAdapters()
	for _, write := range writes {
		if write.Action != kube.ActionDelete {
			request.Revision = min(request.Revision, write.Revision)
		}
		readsLiveObjects = readsLiveObjects || write.Action != kube.ActionCreate
	}
	store := v.Store.NewMetadataStore()
	var usedBytes atomic.Int64
	store.RecordEntryBytes = func(sizeBytes int) {
		if usedBytes.Add(int64(sizeBytes)) > maxBytes {
			cancel(errGraphTooLarge)
		}
	}
	deletions, err := store.ReadGraph(ctx, request, adapters)
	if err = cmp.Or(context.Cause(ctx), err); err != nil || !readsLiveObjects {
		return deletions, err
	}
	history := deletions.History
	objects, err := store.ListObjects(ctx, request.Selection, history.Revision)
	if err = cmp.Or(context.Cause(ctx), err); err != nil {
		return nil, err
	}
	for _, live := range objects {
		ref := v.Store.IdentifyKey(string(live.Key), live.Object)
		history.Versions = append(history.Versions, graph.Version{Ref: ref, Entry: live})
	}
	return graph.BuildGraph(history, adapters.ListImplicitParents), nil
}

// isHidden reports whether a plan needs object, and no list in the view has it.
func (v *View) isHidden(ctx context.Context, object *graph.Incarnation) bool {
	return object.Ref.Namespace == v.namespace && kube.FindEntryExclusion(object.Ref, object.GetLastVersion()) == "" &&
		!v.isListable(ctx, object.Ref.Path, min(object.GetEndRevision(), v.revision))
}

type dependencySearch struct {
	*View
	// undecodableRemovalRevision is the last removal of a hidden object whose owners cannot be read, and
	// undecodableModRevision the last write of a live one.
	undecodableRemovalRevision, undecodableModRevision int64
	// customResources is nil until an owner is not built in. err is the failure of that read.
	customResources []*kube.Resource
	err             error
}

// findRefusal returns "" if the view has all that write depends on.
func (s *dependencySearch) findRefusal(
	ctx context.Context,
	whole *graph.Graph,
	object *graph.Incarnation,
	write protocol.PlannedWrite,
) string {
	last := object.GetLast()
	if write.Action == kube.ActionDelete {
		return s.findPruneRefusal(ctx, last)
	}
	if write.Action == kube.ActionCreate {
		source := cmp.Or(object.GetVersionAt(write.Revision), object.Versions[0])
		if owner := s.findHiddenOwner(ctx, object.Ref, source); owner != "" {
			return "you cannot read its owner " + owner
		}
		if last.IsRemoved() && s.undecodableRemovalRevision > last.BaseRevision {
			return "it may have had data that neither you nor rewind-apiserver can read"
		}
	}
	isVisited := map[*graph.Incarnation]bool{}
	for pending := []*graph.Incarnation{last}; len(pending) > 0; pending = pending[1:] {
		for _, child := range pending[0].Children {
			if isVisited[child.Incarnation] || !isAffected(whole, child, write) {
				continue
			} else if s.isHidden(ctx, child.Incarnation) {
				return reasonHiddenData
			}
			// The data of a Pod that a controller rebuilds is not restored.
			if child.Ref.Path != kube.PathPods || child.GetLastVersion().GetController() == nil {
				isVisited[child.Incarnation], pending = true, append(pending, child.Incarnation)
			}
		}
	}
	return ""
}

// findPruneRefusal returns "" if the planner sees each object that a controller would delete with pruned, or if that
// object is dispensable: it is newer than pruned, rebuilt by its controller, and has no third-party finalizer. The
// planner sees no descendant of an object that the user cannot list.
func (s *dependencySearch) findPruneRefusal(ctx context.Context, pruned *graph.Incarnation) string {
	if s.undecodableModRevision > pruned.CreateRevision {
		return "it may have data that neither you nor rewind-apiserver can read"
	}
	type descendant struct {
		*graph.Incarnation
		isUnseen bool
	}
	isVisited := map[descendant]bool{}
	for pending := []descendant{{pruned, false}}; len(pending) > 0; pending = pending[1:] {
		for _, link := range pending[0].Children {
			if link.IsRemoved() || link.Relation == graph.Consumer || link.Ref.Namespace != s.namespace ||
				kube.ExcludedResources[link.Ref.Path] != "" {
				continue
			}
			child := descendant{link.Incarnation, pending[0].isUnseen || !s.isListable(ctx, link.Ref.Path, s.revision)}
			version := child.GetLastVersion()
			if child.isUnseen && (kube.FindEntryExclusion(child.Ref, version) == "" ||
				child.CreateRevision < pruned.CreateRevision || version.Object.HasThirdPartyFinalizer()) {
				return reasonHiddenData
			}
			if !isVisited[child] {
				isVisited[child], pending = true, append(pending, child)
			}
		}
	}
	return ""
}

// isAffected reports whether write would recreate or adopt child, a descendant of its object.
func isAffected(whole *graph.Graph, child graph.Link, write protocol.PlannedWrite) bool {
	switch {
	case child.Relation == graph.Consumer:
		// A StatefulSet replaces an absent claim with an empty one.
		isRestored := write.Action == kube.ActionUpdate && !child.IsRemovedAt(write.Revision)
		return whole.FindLive(child.Key) == nil && (write.Action == kube.ActionCreate || isRestored)
	case child.IsRemoved():
		return write.Action == kube.ActionCreate && child.IsCascaded && child.Next == nil
	default:
		return write.Action != kube.ActionUpdate
	}
}

// findHiddenOwner returns an owner that the visible version names, and whose type the user may not read, or "".
func (s *dependencySearch) findHiddenOwner(ctx context.Context, ref kube.Ref, version *kube.Entry) string {
	for _, reference := range version.ListOwners() {
		if ref.FindOwnerKey(reference, nil) == "" && s.customResources == nil && s.err == nil {
			s.customResources, s.err = s.Store.ListCustomResources(ctx,
				kube.Ref{Prefix: s.Store.Prefix, Path: kube.PathCRDs}.GetKey())
		}
		// Without a CRD, the owner is absent for everyone.
		key := ref.FindOwnerKey(reference, s.customResources)
		if key != "" && !s.isVisible(ctx, kube.ParseKey(s.Store.Prefix, key), s.revision) {
			return strings.ToLower(reference.Kind) + "/" + reference.Name
		}
	}
	return ""
}
