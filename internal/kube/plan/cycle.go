package plan

import (
	"slices"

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
	var visitStep func(step *Step)
	visitStep = func(step *Step) {
		if isCycle, isVisited := isOnPath[step]; isVisited {
			if isCycle {
				refuseStep(step)
			}
			return
		}
		isOnPath[step] = true
		for _, owner := range owners[step] {
			if owner.Deleted.IsOwnerOf(step.Source) || slices.ContainsFunc(step.LaterOwners, owner.isIncarnation) {
				visitStep(owner)
			}
		}
		isOnPath[step] = false
	}
	for _, step := range steps {
		// indexOwners omits a reference of an object to itself.
		if !step.IsNamed && !step.MayLoseOwners && step.Deleted.IsOwnerOf(step.Source) {
			refuseStep(step)
		}
		visitStep(step)
	}
}

// isIncarnation reports whether object is an incarnation of the step's absent object.
func (s *Step) isIncarnation(object *graph.Incarnation) bool { return object.GetLast() == s.Deleted }
