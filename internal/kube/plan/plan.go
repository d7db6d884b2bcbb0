// Package plan decides from a graph.Graph which objects a restore or undelete writes, and with which versions. It
// performs no I/O and reads no clock. docs/rewind-reference.md states its rules, whose numbers the comments use.
package plan

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/graph"
)

// Plan holds the decisions that the history determines. Package apply checks them against the live state.
type Plan struct {
	// Steps has at most one element for each key.
	Steps []*Step
	// Omissions are the other deleted children of the recreated objects. Several can have one key.
	Omissions []*Step
}

// Adapter holds what is particular to one resource. Each function may be nil.
type Adapter struct {
	// ListImplicitParents returns the parents that Kubernetes finds by name.
	ListImplicitParents graph.ImplicitParentLister
	// ListRelatedPrefixes declares the keys whose history the other functions read if source replaces live, which is
	// nil for a deleted object. With ReadsOwnVersions, they also read all versions of that object.
	ListRelatedPrefixes func(ref kube.Ref, source, live *kube.Entry) []kube.Ref
	ReadsOwnVersions    bool
	// IsUsedWithoutReference declares that the graph needs the live objects of the resource that have no owner.
	IsUsedWithoutReference bool
	// Expand adds the candidates that the step's object needs, other than its cascaded children. With
	// ExpandsLiveKeys, it also gets the steps that overwrite the holder of their name, or cancel a deletion.
	Expand          func(*Planner, *Step)
	ExpandsLiveKeys bool
	// Classify applies the resource's exceptions to rule 4, and opens its choices.
	Classify func(*Planner, *Step)
	// Complete links a step that writes its key to the other steps.
	Complete func(*Planner, *Step)
}

// Adapters holds an Adapter under the storage path of its resource.
type Adapters map[string]Adapter

// ListImplicitParents is a graph.ImplicitParentLister.
func (a Adapters) ListImplicitParents(g *graph.Graph, object *graph.Incarnation) []graph.Link {
	if list := a[object.Ref.Path].ListImplicitParents; list != nil {
		return list(g, object)
	}
	return nil
}

// ListRelatedPrefixes returns nothing for an undecodable source.
func (a Adapters) ListRelatedPrefixes(ref kube.Ref, source, live *kube.Entry) []kube.Ref {
	if list := a[ref.Path].ListRelatedPrefixes; list != nil && source.GetObject() != nil {
		return list(ref, source, live)
	}
	return nil
}

// Planner is the state of MakePlan, which adapters extend.
type Planner struct {
	Graph   *graph.Graph
	Request kube.Request
	Now     time.Time

	// candidates can have several elements for a key, but one for each object. byObject holds it under the first
	// incarnation.
	candidates      []*Step
	candidatesByKey map[string][]*Step
	byObject        map[*graph.Incarnation]*Step
	// steps holds the candidate that each key has been given to, from resolveNames on.
	steps map[string]*Step
	// inheritedBases holds the results of recordInheritedBase.
	inheritedBases map[*graph.Incarnation]int64
	// cachedOwners holds the results of isCachedAsAbsent, which each dependent of an object needs.
	cachedOwners map[*graph.Incarnation]bool
}

// MakePlan applies the rules to request.
func MakePlan(g *graph.Graph, request kube.Request, adapters Adapters, now time.Time) Plan {
	p := &Planner{
		Graph: g, Request: request, Now: now,
		inheritedBases: map[*graph.Incarnation]int64{}, cachedOwners: map[*graph.Incarnation]bool{},
		candidatesByKey: map[string][]*Step{}, byObject: map[*graph.Incarnation]*Step{}, steps: map[string]*Step{},
	}
	callAdapter := func(function func(*Planner, *Step), step *Step) {
		if function != nil && step.Source.GetObject() != nil && !step.IsFinal {
			function(p, step)
		}
	}
	for _, step := range SelectSteps(g, request) {
		p.addCandidate(step)
	}
	for index := 0; index < len(p.candidates); {
		p.addDescendants(p.candidates[index:])
		for end := len(p.candidates); index < end; index++ {
			step := p.candidates[index]
			adapter := adapters[step.Ref.Path]
			isExpanded := !p.isNameTaken(step)
			if step.Overwrites || step.CancelsDeletion {
				isExpanded = adapter.ExpandsLiveKeys
			}
			if isExpanded && !step.isOutsideRequest {
				callAdapter(adapter.Expand, step)
			}
		}
	}
	p.addFinalizedData()
	p.linkOwners()
	for _, step := range p.candidates {
		if step.classify(); !step.CancelsDeletion {
			callAdapter(adapters[step.Ref.Path].Classify, step)
		}
	}
	p.includeIntermediateOwners()
	p.resolveNames()
	p.includeIntermediateOwners()
	for _, step := range p.listSteps() {
		p.completeStep(step)
	}
	p.refuseOwnershipCycles()
	p.refuseUnknownCascades()
	p.refuseRunningCollections()
	p.addUnreadableChildren()
	p.addLiveDependents()
	p.refuseTerminatingContent()
	p.refuseUnfinishedPasses()
	for _, step := range p.listSteps() {
		if !step.CancelsDeletion {
			callAdapter(adapters[step.Ref.Path].Complete, step)
		}
	}
	return p.separateOmissions()
}

func (p *Planner) addCandidate(step *Step) {
	p.candidates, p.candidatesByKey[step.Key] = append(p.candidates, step), append(p.candidatesByKey[step.Key], step)
	if step.Incarnation != nil {
		p.byObject[step.Incarnation.GetFirst()] = step
		p.markOverwrite(step)
	}
}

// ListCandidates returns the steps so far that would write an object to key.
func (p *Planner) ListCandidates(key string) []*Step {
	return slices.DeleteFunc(slices.Clone(p.candidatesByKey[key]),
		func(step *Step) bool { return step.Incarnation == nil })
}

// GetStep returns the step of key, or nil. Only Adapter.Complete may call it.
func (p *Planner) GetStep(key string) *Step { return p.steps[key] }

// SetStep replaces the step of its key. Only Adapter.Complete may call it.
func (p *Planner) SetStep(step *Step) {
	p.steps[step.Key], p.candidates = step, append(p.candidates, step)
}

func (p *Planner) listSteps() []*Step {
	return slices.DeleteFunc(slices.Clone(p.candidates), func(step *Step) bool { return p.steps[step.Key] != step })
}

// isNameTaken reports whether the step's object is absent, and another one has its key.
func (p *Planner) isNameTaken(step *Step) bool {
	return step.IsAbsent() && p.Graph.FindLive(step.Key) != nil
}

// IsNewer reports whether object was created or recreated after the revision or the backup that the request restores,
// and did not exist then.
func (p *Planner) IsNewer(object *graph.Incarnation) bool {
	revision := p.Request.Revision
	if p.Request.Undelete {
		revision = p.Graph.BackupRevision
	}
	for earlier := object.Previous; earlier != nil; earlier = earlier.Previous {
		if earlier.CreateRevision <= revision && !earlier.IsRemovedAt(revision) {
			return false
		}
	}
	return revision != 0 && object.CreateRevision > revision
}

// separateOmissions applies rule 7.
func (p *Planner) separateOmissions() (result Plan) {
	isListed := map[*graph.Incarnation]bool{}
	addOmission := func(object *graph.Incarnation, rule Rule, format string, arguments ...any) {
		if !isListed[object] && !p.Request.Filter.MatchesExclusion(object.Key) {
			omission := &Step{Key: object.Key, Ref: object.Ref, Rule: rule, Deleted: object}
			omission.SetAction(kube.ActionSkip, format, arguments...)
			isListed[object], result.Omissions = true, append(result.Omissions, omission)
		}
	}
	for _, step := range p.candidates {
		isUnrequested := !step.IsSelected && step.Deleted != nil && step.isRebuilt && step.omission != "" &&
			(p.IsNewer(step.Deleted) || step.Ref.Path == kube.PathPods && !step.Deleted.IsDeletedAfter(graph.Container))
		switch {
		case p.steps[step.Key] == step && !step.isOutsideRequest && !isUnrequested:
			result.Steps = append(result.Steps, step)
		case !step.IsAbsent() || step.omission == "":
		case step.isRebuilt:
			addOmission(step.Deleted, RuleController, "%s", step.omission)
		default:
			addOmission(step.Deleted, RuleOmission, "%s", step.omission)
		}
		if !step.IsReversed() || step.isDisplaced || p.Request.OmitsDependents() {
			continue
		}
		for _, child := range step.Deleted.Children {
			if child.DeletionRevision == 0 || child.Next != nil || p.byObject[child.GetFirst()] != nil ||
				kube.FindEntryExclusion(child.Ref, child.GetLastVersion()) != "" || !p.coversChild(step, child) {
				continue
			}
			if child.IsRemoved() {
				addOmission(child.Incarnation, RuleOmission, "deleted in revision %d, and not with %s",
					child.DeletionRevision, step.Ref)
			} else if p.Request.CancelDeletion || child.Relation == graph.Container && p.steps[child.Key] == nil {
				addOmission(child.Incarnation, RuleOmission,
					"stays terminating: deleted in revision %d, and not with %s", child.DeletionRevision, step.Ref)
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(p.Graph.SelectedKeys)) {
		object := p.Graph.FindLastCreated(key, cmp.Or(p.Request.LastReverted, p.Graph.Revision))
		if object != nil && p.steps[key] == nil && object.Next == nil && precedesRequest(object, p.Request) &&
			object.Removal.Revision >= p.Request.Revision && !p.Request.Filter.HasSelector() && p.isPermitted(object) {
			addOmission(object, RuleOmission, "its deletion began in revision %d, before the requested ones",
				object.BaseRevision+1)
		}
	}
	return result
}
