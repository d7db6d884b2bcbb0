package plan

import (
	"cmp"
	"fmt"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/graph"
)

// MergeState describes how a step retains later changes or kept fields of its live object.
type MergeState struct {
	// MergedLive is the live version on which the step's result depends, or nil.
	MergedLive *kube.Entry
	// mergeBase is the version up to which the changes since Source are reversed. It is nil for an absent key.
	mergeBase *kube.Entry
	// IsSourceEdited is true if no revision has the value of Source. RetainedFields then differ from the old version.
	IsSourceEdited bool
	RetainedFields []string
	// MergeRefusal is the reason why the step must not write. MergeConflicts are such reasons for single fields.
	MergeRefusal    string
	MergeConflicts  []kube.MergeConflict
	MatchedPatterns []kube.FieldPattern
}

// selectReverted applies rule 9: it is selectAtRevision for the keys whose objects the reverted revisions have changed.
func (s *Step) selectReverted(g *graph.Graph, request kube.Request) (isSelected bool) {
	if !s.selectAtRevision(g, request) {
		return false
	}
	s.Rule = RuleRevert
	endRevision, live := request.LastReverted, g.FindLive(s.Key)
	endVersion := g.FindAt(s.Key, endRevision).GetVersionAt(endRevision)
	isDeletedInRange := func(object *graph.Incarnation) bool {
		return object.IsDeletedAt(endRevision) || object.IsCascaded && object.BaseRevision < endRevision
	}
	if s.Incarnation == nil {
		created := g.FindAt(s.Key, endRevision)
		if created == nil || live == nil || isDeletedInRange(created) {
			return false
		}
		s.MergedLive = live.GetLastVersion()
		// "helm test" writes its results to the record. A later operation would have changed the status.
		isSameRecord := request.Filter.IsRecord(live.Ref) && created.GetLast() == live &&
			kube.GetHelmStatus(s.MergedLive.Object) == kube.GetHelmStatus(endVersion.GetObject())
		if !isSameRecord && !s.MergedLive.IsEquivalent(endVersion) {
			s.MergeRefusal = "it was created in the reverted revisions, and has been changed since; " +
				"exclude it, and delete it with kubectl"
		}
		return true
	}
	object := s.Incarnation
	for object.Next != nil && object.Next.CreateRevision <= endRevision {
		object = object.Next
	}
	if precedesRequest(object, request) && !s.asksForRemoval(object, request) {
		return false
	}
	if s.IsFinal {
		return true
	}
	base, last := object.GetVersionAt(min(endRevision, object.GetEndRevision()-1)), object.GetLast()
	isDeleted, isExcluded := isDeletedInRange(object), kube.FindEntryExclusion(s.Ref, s.Source) != ""
	// The undo of a revert prunes what that has recreated.
	isDeletedLater := last.IsRemoved() && (!isDeleted || last != object && last.Removal.Restore == graph.RestoreID{})
	isChanged := isDeleted || hasUserChange(s.Ref, s.Source, base)
	if holder := g.FindAt(s.Key, endRevision); object.UID == "" || live != nil && live.UID == "" {
		// Without UIDs, only the three states of the key are known.
		isChanged, isDeletedLater = !s.Source.IsEquivalent(endVersion), live == nil && holder != nil
		last = g.FindLastCreated(s.Key, g.Revision)
	} else if live == nil && holder != nil && holder != object && !isDeletedInRange(holder) &&
		holder.GetLast().Removal.Restore == (graph.RestoreID{}) {
		isDeletedLater, last = true, holder.GetLast() // The revisions have replaced the object.
	}
	switch {
	case !isChanged, isExcluded && !s.IsNamed && (!isDeleted || isDeletedLater):
		return false
	case isDeletedLater:
		s.SetFinalAction(kube.ActionConflict, "it has been deleted since, in revision %d; undelete or exclude it",
			last.DeletionRevision)
		s.LabelMatch.AddVersion(&request.Filter, request.Selection, s.Source)
		s.Source, s.Incarnation, s.Deleted, s.Latest = nil, nil, nil, nil
	case live == nil:
	case live.UID == "" || object.UID == "":
		// Without UIDs, the evaluation cannot tell that another object has the key.
		s.mergeBase, s.MergedLive = endVersion, live.GetLastVersion()
	case live == last:
		s.mergeBase, s.MergedLive = cmp.Or(base, s.Source), live.GetLastVersion()
	case request.OverwriteRecreated:
		// A holder that was created later gets the whole old content.
		s.mergeBase, s.MergedLive = cmp.Or(endVersion, live.GetLastVersion()), live.GetLastVersion()
	}
	return true
}

// asksForRemoval reports whether request reverts the removal of object, and names that object or only that revision.
func (s *Step) asksForRemoval(object *graph.Incarnation, request kube.Request) bool {
	return object.IsRemovedAt(request.LastReverted) &&
		(s.IsNamed || object.Removal.Revision == request.LastReverted && request.LastReverted == request.Revision+1)
}

// mergeSources gives the sources of selected steps the later changes and the kept fields of their live objects.
func mergeSources(g *graph.Graph, request kube.Request, steps []*Step) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, step := range steps {
		if step.Source == nil {
			continue
		}
		if len(request.KeptFields) > 0 && step.Rule == RuleRestore && !step.IsAbsent() {
			step.MergedLive = g.FindLive(step.Key).GetLastVersion()
			step.mergeBase = step.MergedLive
		}
		if step.MergedLive != nil && !step.MergedLive.IsTerminating() {
			group.Go(func() error {
				step.mergeSource(request)
				return nil
			})
		}
	}
	_ = group.Wait()
}

// keepLiveFields applies Request.KeptFields to a step that replaces live, and that mergeSources has not covered.
func (s *Step) keepLiveFields(request kube.Request, live *kube.Entry) {
	if len(request.KeptFields) > 0 && s.MergedLive == nil && live != nil && !live.IsTerminating() {
		s.mergeBase, s.MergedLive = live, live
		s.mergeSource(request)
	}
}

// hasUserChange reports whether two versions of ref differ in more than what controllers maintain.
func hasUserChange(ref kube.Ref, old, current *kube.Entry) bool {
	return !old.IsEquivalent(current) ||
		ref.IsCustom() && old.Object != nil && kube.HasUserStatusChange(old.Object, current.Object)
}

// mergeSource replaces Source with MergedLive, without the changes from Source to mergeBase.
func (s *Step) mergeSource(request kube.Request) {
	old, base, live := s.Source, s.mergeBase, s.MergedLive
	if old.Object == nil || base.GetObject() == nil || live.Object == nil {
		if !base.IsEquivalent(live) {
			s.MergeRefusal = fmt.Sprintf("it has been changed again, last in revision %d; restore discards that",
				live.ModRevision)
		} else if len(request.KeptFields) > 0 && live.IsKubernetes() {
			s.MergeRefusal = "--keep cannot be applied to a value that cannot be decoded"
		}
		return
	}
	var keptPaths []kube.FieldPath
	keptPaths, s.MatchedPatterns = kube.MatchPatterns(request.KeptFields, old.Object, live.Object)
	if request.Filter.IsRecord(s.Ref) {
		keptPaths = nil // Helm stores the status both in the data and in a label.
	}
	hasLaterChange := !base.IsEquivalent(live) || s.Ref.IsCustom() && !kube.HasEqualStatus(base.Object, live.Object)
	if !hasLaterChange && len(keptPaths) == 0 {
		return
	}
	merged, conflicts, err := kube.MergeVersions(s.Key, old.Object, base.Object, live.Object, keptPaths)
	if err != nil {
		s.MergeRefusal = err.Error()
		return
	}
	s.Source, s.IsSourceEdited, s.MergeConflicts = kube.NewEntry(old.KeyValue, merged, nil), true, conflicts
	for _, field := range kube.DescribeChange(old.Object, merged).Fields {
		if !strings.HasPrefix(field, "status") && field != "metadata.uid" {
			s.RetainedFields = append(s.RetainedFields, field)
		}
	}
}
