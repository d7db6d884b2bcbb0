package plan

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/graph"
)

// Rule is the number of a rule in docs/rewind-reference.md.
type Rule int

// The rules that put a step into a plan.
const (
	RuleUndelete   Rule = 1
	RuleRestore    Rule = 2
	RuleCascade    Rule = 3
	RuleController Rule = 4
	RuleUID        Rule = 5
	RuleOmission   Rule = 7
	RuleChoice     Rule = 8
	RuleRevert     Rule = 9
)

// Step is the decision about one key.
type Step struct {
	Key    string
	Ref    kube.Ref
	Action kube.Action
	Rule   Rule
	// Details gives the reason for a skip, conflict or choice, and what an operator should know about a write.
	Details []string
	// Fields lists the paths that an update changes.
	Fields []string
	// Choice is a question that must be answered if the step is to write its key.
	Choice *Choice

	// Source is the version to write, which Incarnation had at ReadRevision. It is nil if the key was absent or is
	// skipped.
	Source       *kube.Entry
	SourceUID    types.UID
	Incarnation  *graph.Incarnation
	ReadRevision int64
	// Deleted is the incarnation whose deletion the step reverses, or nil. Latest is its last intact version, or nil if
	// that equals Source.
	Deleted *graph.Incarnation
	Latest  *kube.Entry
	// Parents are the steps because of which the object is recreated. Owners are those that it referred to.
	// CascadeOwner is the selected ancestor of an object that is not selected.
	Parents, Owners []*Step
	CascadeOwner    *Step
	// RecreatedDependents are the only reason why rule 4 does not leave the object to its controller, if it has any.
	RecreatedDependents []*Step
	// IsNamed marks the key that the request names: a skip of it is a conflict. ReplacesLive is false if a live object
	// is left as it is. IsFinal marks a decision that does not depend on the live state.
	IsSelected, IsNamed, ReplacesLive, IsFinal bool
	LabelMatch                                 kube.LabelMatch
	// NewUID is empty if the object keeps its UID. HadDependents is true unless the history shows that it owned
	// nothing.
	NewUID        types.UID
	HadDependents bool
	// CachedOwnerUIDs are the UIDs of the owners in Source that the garbage collector may have cached as absent. An
	// owner can exist under one of them, such as a Job with orphaned Pods.
	CachedOwnerUIDs []types.UID
	// Overwrites is true if the live object of Key is another one, and gets the content of Incarnation.
	Overwrites bool
	// CancelsDeletion is true if Deleted is still terminating, and the step removes the marks of its deletion.
	CancelsDeletion bool
	// OtherOwners are the owners at the deletion that Source does not name. The object is written if one exists.
	OtherOwners []*graph.Incarnation
	// MayLoseOwners recreates the object even if all its owners stay absent. ReleasesDependents sets that in its
	// dependents.
	MayLoseOwners, ReleasesDependents bool
	Survivors                         []Survivor
	// Consumers holds, for a claim, the StatefulSets that add its replica. Each that gets its name implies MayLoseOwners,
	// because a scale-down makes the replica's Pod the owner.
	Consumers []*Step
	// Adopters is set for a live object whose references to these deleted owners are updated. DeletedOwners replaces it
	// if the plan also restores that object. Both put the step into the batch of these steps.
	Adopters, DeletedOwners []*Step
	// PossibleOwner is set for an undecodable source that may refer to the old UID of that recreated object.
	PossibleOwner *Step
	// IsOptional is true if the restore may proceed after a controller has deleted the object.
	IsOptional bool

	MergeState
	AdapterState
	EvaluationState
	Placement

	// omission is the reason not to write the object. isRebuilt is true if that is only its controller.
	omission  string
	isRebuilt bool
	// isOutsideRequest marks a child that --prune or --written-in omits, unless an adapter requires it. isDisplaced
	// marks an object whose name, or that of all its parents, another object gets.
	isIncluded, isOutsideRequest, isDisplaced bool
	// hasBaseValue is true if rule 3 has chosen ReadRevision.
	hasBaseValue, hasChildrenAdded bool
	// mayBeFinalized marks data that a finalizer can have deleted during the cascade of another step.
	mayBeFinalized bool
}

// AdapterState passes the decisions of adapters to the evaluation.
type AdapterState struct {
	// StatusSource is the version with whose status a Job or Pod is recreated.
	StatusSource *kube.Entry
	// InterruptedJobs holds, for a CronJob, the unfinished Jobs that are recreated with it.
	InterruptedJobs []*Step
	// IsCounted marks the adoption of a Pod whose result its Job's status includes. CountedOrphans holds, for a Job,
	// the ownerless Pods of that kind, in whose steps it is the CountingJob.
	IsCounted      bool
	CountedOrphans []*kube.Entry
	CountingJob    *Step
	// ReplicaClaimKeys holds the claims that have been seen live for the replicas that the step adds to a StatefulSet.
	ReplicaClaimKeys []string
	// RequiresVolume marks a claim that is skipped if its volume is absent or terminating.
	RequiresVolume bool
	// SelectorService is set for an object that is deleted or emptied because that Service loses its selector.
	// SelectorObjectKeys holds the keys of these objects for the Service.
	SelectorService    *Step
	SelectorObjectKeys map[string]bool
	// IsRolloutRecord marks a ReplicaSet or ControllerRevision among the RolloutRecords of a workload. IsHeld marks a
	// deleted workload whose controller must see those first, and which is therefore written later.
	IsRolloutRecord, IsHeld bool
	RolloutRecords          []*Step
	// Competitors holds, for a held workload, a step for each live or planned workload that would adopt its
	// RolloutRecords in between. IsCompetitor marks such a step, whose prune is written first.
	Competitors  []*Step
	IsCompetitor bool
}

// EvaluationState holds the results of the last check of a step against the live state.
type EvaluationState struct {
	// Live is the current version, and Merged the source adapted to it, or nil if the source needs no adaptation.
	Live     *kube.Entry
	Merged   []byte
	MergeErr error
	// A nil Value copies the source. Guards holds the modification revisions of the other keys that it depends on.
	Value  []byte
	Guards map[string]int64
	// AllocationRevision, if not zero, is a revision after which no object of the step's resource may have been
	// created.
	AllocationRevision int64
	// RestoresStatus treats the status of a live object as an ordinary field.
	RestoresStatus bool
	// HasLiveSelector marks live Endpoints whose live Service has a selector, so that the endpoints controller updates
	// them.
	HasLiveSelector bool
	// DeletedJobs are the finished Jobs that a history limit or a time to live deletes because the step is written.
	DeletedJobs []*kube.Entry
	// PrecedesOwner marks a rollout record that is written before its held owner, and without a reference to it.
	PrecedesOwner bool
	// UndeleteGuard, if not zero, is the guard revision of the server's own undelete, which alone can write the step.
	UndeleteGuard int64
	// WrittenRevision is the revision of the step's write, or zero. IsDropped is true if an optional step, or one whose
	// lease has ended, was not written.
	WrittenRevision int64
	IsDropped       bool
}

// IndexSteps returns steps by key.
func IndexSteps(steps []*Step) map[string]*Step {
	byKey := make(map[string]*Step, len(steps))
	for _, step := range steps {
		byKey[step.Key] = step
	}
	return byKey
}

// SetSource makes the step write the value that object had at revision. If the object was terminating then, or did not
// exist yet, that is its last intact value or, for later data, its base value. If revision has expired, it is the first
// known one.
func (s *Step) SetSource(object *graph.Incarnation, revision int64) {
	if revision < object.CreateRevision && object.Ref.IsData() && object.UID != "" {
		revision = object.GetBaseValueRevision()
	} else if object.IsDeletedAt(revision) || revision < object.CreateRevision {
		revision = object.DeletionRevision - 1
	}
	revision = object.SkipCanceledDeletion(revision)
	if object.GetVersionAt(revision) == nil {
		revision = object.GetEndRevision() - 1
		if len(object.Versions) > 1 {
			revision = object.Versions[1].ModRevision - 1
		}
	}
	s.Ref, s.Incarnation, s.ReadRevision, s.Source = object.Ref, object, revision, object.GetVersionAt(revision)
	s.SourceUID, s.Deleted, s.Latest = object.UID, nil, nil
	if last := object.GetLast(); last.IsRemoved() {
		s.Deleted = last
	}
	if s.Source == nil || s.Source.IsTerminating() {
		s.Source = nil
		s.SetFinalAction(kube.ActionConflict,
			"its deletion began before the history window, and a terminating version would be deleted again")
	} else if s.Deleted != nil && s.Source.Object != nil {
		if latest := s.Deleted.GetIntactVersion(); latest.GetObject() != nil &&
			!bytes.Equal(latest.Object.Value, s.Source.Object.Value) {
			s.Latest = latest
		}
	}
}

// IsAbsent reports whether the step's object has been removed, and no restore has recreated it.
func (s *Step) IsAbsent() bool {
	return s.Deleted != nil && s.Deleted.Next == nil && !s.CancelsDeletion
}

// RestoresRevision reports whether the step gives its key the state of Request.Revision, by rule 2 or rule 9.
func (s *Step) RestoresRevision() bool { return s.Rule == RuleRestore || s.Rule == RuleRevert }

// HasBaseValue reports whether the cascade of Incarnation has determined ReadRevision instead of request.
func (s *Step) HasBaseValue(request kube.Request) bool {
	isDerived := s.Rule == RuleUndelete || s.RestoresRevision() && s.ReadRevision < request.Revision
	return s.Incarnation.IsRemoved() &&
		(s.hasBaseValue || isDerived && s.ReadRevision == s.Incarnation.GetBaseValueRevision())
}

// IsOutsideRequest reports whether --prune or --written-in omits the object.
func (s *Step) IsOutsideRequest() bool { return s.isOutsideRequest }

// Require makes the plan write an object that it would leave to its controller, or that IsOutsideRequest.
func (s *Step) Require() { s.omission, s.isOutsideRequest = "", false }

// Omit makes the plan skip the object, even if it owns a recreated one.
func (s *Step) Omit(format string, arguments ...any) {
	s.omission, s.isRebuilt = fmt.Sprintf(format, arguments...), false
}

// GetSourceRevision returns the revision that wrote the version to restore, or zero.
func (s *Step) GetSourceRevision() int64 { return s.Source.GetModRevision() }

// GetLatest returns the last intact version of an absent object.
func (s *Step) GetLatest() *kube.Entry { return cmp.Or(s.Latest, s.Source) }

// GetIntactSource returns the last decodable intact version of the incarnation that had Source, or else Source.
func (s *Step) GetIntactSource() *kube.Entry {
	if intact := s.Incarnation.GetIntactVersion(); intact.GetObject() != nil {
		return intact
	}
	return s.Source
}

// IsLatestExpired reports whether the object was deleted after the backup and before the cluster's window.
func (s *Step) IsLatestExpired() bool { return s.Deleted != nil && s.Deleted.Removal.IsExpired }

// ReplacesReference reports whether the step recreates the owner in reference with another UID.
func (s *Step) ReplacesReference(reference metav1.OwnerReference) bool {
	return s.NewUID != "" && s.NewUID != reference.UID && kube.IsSameObject(s.NewUID, reference.UID)
}

// NeedsFinalization reports whether only the API server can safely delete the object that the step writes.
func (s *Step) NeedsFinalization() bool { return kube.NeedsFinalization(s.Ref, s.Source.GetObject()) }

// NeedsDelay reports whether the step recreates a held workload.
func (s *Step) NeedsDelay() bool { return s.IsHeld && s.Action == kube.ActionCreate }

// SetLive does the costly part of evaluating an update, because it runs in parallel and once per live version.
func (s *Step) SetLive(live *kube.Entry) {
	s.Live, s.Merged, s.MergeErr = live, nil, nil
	if s.Adopters != nil || s.CancelsDeletion || s.Source.GetObject() == nil || live.GetObject() == nil ||
		live.IsEquivalent(s.Source) {
		return
	}
	s.Merged, s.MergeErr = kube.MergeWithLive(s.Source.Object, live.Object, false)
	if merged, err := kube.Decode(s.Key, s.Merged); err == nil && s.Fields == nil {
		s.Fields = kube.DescribeChange(live.Object, merged).Fields
	}
	if bytes.Equal(s.Merged, s.Source.Object.Value) {
		s.Merged = nil
	}
}

// GetResult returns the version that an evaluated write leaves, which is nil for a deletion.
func (s *Step) GetResult() *kube.Entry {
	if s.Value == nil || s.Source == nil {
		return s.Source
	}
	object, err := kube.Decode(s.Key, s.Value)
	return kube.NewEntry(s.Source.KeyValue, object, err)
}

// EditValue applies edit to the value that the step writes.
func (s *Step) EditValue(edit func(*kube.Document)) {
	object, err := s.Source.Object, error(nil)
	if s.Value != nil {
		object, err = kube.Decode(s.Key, s.Value)
	}
	if err == nil {
		edited := kube.OpenDocument(object)
		edit(edited)
		s.Value, err = edited.EncodeObject()
	}
	if err != nil {
		s.SetAction(kube.ActionConflict, "%v", err)
	}
}

// SetAction replaces Action and Details.
func (s *Step) SetAction(action kube.Action, format string, arguments ...any) {
	if action == kube.ActionSkip && s.IsNamed {
		action = kube.ActionConflict
	}
	s.Action, s.Details = action, []string{fmt.Sprintf(format, arguments...)}
}

// SetFinalAction is SetAction for a decision that no evaluation changes.
func (s *Step) SetFinalAction(action kube.Action, format string, arguments ...any) {
	s.SetAction(action, format, arguments...)
	s.IsFinal = true
}

func (s *Step) setFinalChoice(choice *Choice) {
	s.Require()
	s.Choice, s.Rule = choice, RuleChoice
	s.SetFinalAction(kube.ActionChoice, "%s", choice.Reason)
}

// OpenChoice applies rule 8 to an evaluated step. It removes the choice of one that no answer would write.
func (s *Step) OpenChoice(request *kube.Request) {
	// The conflict of data that may be unrelated to the request matters only if the answer includes it.
	if s.Choice != nil && s.Choice.Kind == ChoiceFinalizedData && s.Action == kube.ActionConflict &&
		!request.SkipConflicts {
		s.Choice.Reason += "; its inclusion has a conflict: " + strings.Join(s.Details, "; ")
		s.setFinalChoice(s.Choice)
	}
	// An answer can give an unchanged key another value or, if it is overwritten, add the children of its object.
	isCascaded := func(child graph.Link) bool { return child.IsCascaded && child.Next == nil }
	hasOtherWrites := s.Action == kube.ActionUnchanged && s.ReplacesLive && s.Choice != nil &&
		(s.Choice.Kind == ChoiceChangedData || s.Overwrites && slices.ContainsFunc(s.getFormer().Children, isCascaded))
	if s.Choice != nil && s.Action.IsWrite() || hasOtherWrites {
		s.setFinalChoice(s.Choice)
	} else if s.Action != kube.ActionChoice {
		s.Choice = nil
	}
}

// AddDetail appends to Details.
func (s *Step) AddDetail(format string, arguments ...any) {
	s.Details = append(s.Details, fmt.Sprintf(format, arguments...))
}

// RefuseTerminating marks the conflict of a key whose live object is terminating.
func (s *Step) RefuseTerminating() {
	s.SetAction(kube.ActionConflict, "it is still terminating; wait until its deletion has finished")
	if s.Ref.Path != kube.PathPods && s.Ref.Path != kube.PathJobs {
		s.AddDetail("or use revctl undelete --cancel-deletion")
	}
	if s.Ref.Path == kube.PathClaims {
		s.AddDetail("first set the reclaim policy of its volume to Retain, which keeps the data")
	}
}

// RefuseUnchecked marks a conflict that AllowUnchecked overrides.
func (s *Step) RefuseUnchecked(risk string) {
	s.SetAction(kube.ActionConflict, "%s; --allow-unchecked accepts that risk", risk)
}
