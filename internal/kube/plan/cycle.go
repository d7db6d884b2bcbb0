package plan

import (
	"slices"

	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/graph"
)

// refuseOwnershipCycles makes a conflict of one step in each cycle of owner references among the recreated objects.
// Owners are evaluated before their dependents, so the first object of a cycle would be skipped as ownerless.
func (p *Planner) refuseOwnershipCycles() {
	steps := slices.DeleteFunc(p.listSteps(), func(step *Step) bool {
		return step.IsFinal || step.isOutsideRequest || !step.IsAbsent() || p.isNameTaken(step) ||
			len(step.Source.ListOwners()) == 0
	})
	refuseStep := func(step *Step) {
		step.SetFinalAction(kube.ActionConflict, "its owner references form a cycle; rewind it by name with "+
			"--object-only, which removes its references to absent owners, then repeat the command")
		step.Source, step.Choice = nil, nil
	}
	owners, isOnPath := indexOwners(steps), map[*Step]bool{}
	var path []*Step
	isChanged := false
	var visitStep func(step *Step)
	visitStep = func(step *Step) {
		if isCycle, isVisited := isOnPath[step]; isVisited {
			if isCycle && dropFormerReference(path[slices.Index(path, step):]) {
				isChanged = true
			} else if isCycle {
				refuseStep(step)
			}
			return
		}
		isOnPath[step], path = true, append(path, step)
		for _, owner := range owners[step] {
			if owner.Deleted.IsOwnerOf(step.Source) || slices.ContainsFunc(step.OtherOwners, owner.isIncarnation) {
				visitStep(owner)
			}
		}
		isOnPath[step], path = false, path[:len(path)-1]
	}
	for _, step := range steps {
		// indexOwners omits a reference of an object to itself.
		if !step.IsNamed && !step.MayLoseOwners && step.Deleted.IsOwnerOf(step.Source) {
			refuseStep(step)
		}
		visitStep(step)
	}
	if isChanged {
		p.refuseOwnershipCycles() // Another cycle can pass through the visited steps.
	}
}

// dropFormerReference removes a reference of cycle, in which each step refers to the next, that its object no longer
// had at its deletion. Sources from different revisions can form a cycle that never existed.
func dropFormerReference(cycle []*Step) (isDropped bool) {
	for index, step := range cycle {
		owner := cycle[(index+1)%len(cycle)].Deleted
		referenceIndex := slices.IndexFunc(step.Source.ListOwners(), owner.IsDenotedBy)
		if referenceIndex < 0 || owner.IsOwnerOf(step.GetLatest()) {
			continue
		}
		edited := kube.OpenDocument(step.Source.Object)
		edited.ReplaceOwners(step.Source.Object, map[int]types.UID{referenceIndex: ""})
		if object := edited.DecodeObject(step.Key); object != nil {
			step.Source = kube.NewEntry(step.Source.KeyValue, object, nil)
			return true
		}
	}
	return false
}

// isIncarnation reports whether object is an incarnation of the step's absent object.
func (s *Step) isIncarnation(object *graph.Incarnation) bool { return object.GetLast() == s.Deleted }
