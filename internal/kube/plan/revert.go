package plan

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/graph"
)

// MergeState describes how a step retains later changes or kept fields of its live object.
type MergeState struct {
	// MergedLive is the live version on which the step's result depends, or nil.
	MergedLive *kube.Entry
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
		if s.MergedLive = live.GetLastVersion(); !s.MergedLive.IsEquivalent(endVersion) {
			s.MergeRefusal = "it was created in the reverted revisions, and has been changed since; " +
				"exclude it, and delete it with kubectl"
		}
		return true
	}
	if s.IsFinal {
		return true
	}
	object := s.Incarnation
	for object.Next != nil && object.Next.CreateRevision <= endRevision {
		object = object.Next
	}
	base, last := object.GetVersionAt(min(endRevision, object.GetEndRevision()-1)), object.GetLast()
	isDeleted, isExcluded := isDeletedInRange(object), kube.FindEntryExclusion(s.Ref, s.Source) != ""
	// The undo of a revert prunes what that has recreated.
	isDeletedLater := last.IsRemoved() && (!isDeleted || last != object && last.Removal.Restore == graph.RestoreID{})
	switch {
	case !isDeleted && !hasUserChange(s.Ref, s.Source, base),
		isExcluded && !s.IsNamed && (!isDeleted || isDeletedLater):
		return false
	case isDeletedLater:
		s.SetFinalAction(kube.ActionConflict, "it has been deleted since, in revision %d; undelete or exclude it",
			last.DeletionRevision)
		s.LabelMatch.AddVersion(&request.Filter, request.Selection, s.Source)
		s.Source, s.Incarnation, s.Deleted, s.Latest = nil, nil, nil, nil
	case live == last:
		s.mergeSource(request, cmp.Or(base, s.Source), live.GetLastVersion())
	case live == nil:
	case live.UID == "" || object.UID == "":
		// Without UIDs, the evaluation cannot tell that another object has the key.
		s.mergeSource(request, endVersion, live.GetLastVersion())
	case request.OverwriteRecreated:
		// A holder that was created later gets the whole old content.
		s.mergeSource(request, cmp.Or(endVersion, live.GetLastVersion()), live.GetLastVersion())
	}
	return true
}

// keepLiveFields applies Request.KeptFields to a step of rule 2.
func (s *Step) keepLiveFields(g *graph.Graph, request kube.Request) {
	live := g.FindLive(s.Key)
	if s.Source != nil && live != nil && (!s.IsAbsent() || request.OverwriteRecreated) {
		s.mergeSource(request, live.GetLastVersion(), live.GetLastVersion())
	}
}

// hasUserChange reports whether two versions of ref differ in more than what controllers maintain.
func hasUserChange(ref kube.Ref, old, current *kube.Entry) bool {
	return !old.IsEquivalent(current) ||
		ref.IsCustom() && old.Object != nil && kube.HasUserStatusChange(old.Object, current.Object)
}

// mergeSource replaces Source with live, without the changes from Source to base.
func (s *Step) mergeSource(request kube.Request, base, live *kube.Entry) {
	old := s.Source
	if s.MergedLive = live; live.IsTerminating() {
		return
	}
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
