package model

import (
	"maps"
	"reflect"
	"slices"
)

// maxSubstitutionCount limits FindTwin to the subsets of the last racing requests.
const maxSubstitutionCount = 8

func (r *Run) executeAll(commands []Command) *Run {
	for _, command := range commands {
		r.Execute(command)
	}
	return r
}

// Minimize returns a run with the same kind of violation, from which no single command can be removed. It has a twin
// only if r has one.
func (r *Run) Minimize() *Run {
	hasTwin := r.FindTwin() != nil
	for commandCount := 0; commandCount != len(r.Commands); {
		commandCount = len(r.Commands)
		for index := commandCount - 2; index >= 0; index = min(index, len(r.Commands)-1) - 1 {
			commands := slices.Delete(slices.Clone(r.Commands), index, index+1)
			if index > 0 {
				commands[index-1].Delay += r.Commands[index].Delay
			}
			shorter := NewRun(r.scenario, r.planner).executeAll(commands)
			if shorter.Violation != nil && shorter.Violation.Kind == r.Violation.Kind && (hasTwin || shorter.FindTwin() == nil) {
				r = shorter
			}
		}
	}
	return r
}

// FindTwin shows that the store's history does not determine the intent of the wrong plan of r. It returns a run with
// the same versions, byte for byte, and the same requests, in which that plan is right, because a controller made
// requests that a user made in r. It returns nil if there is none.
func (r *Run) FindTwin() *Run {
	revisions := r.cluster.racingRevisions
	revisions = revisions[max(0, len(revisions)-maxSubstitutionCount):]
	for subset := 1<<len(revisions) - 1; subset > 0; subset-- {
		twin := NewRun(r.scenario, r.planner)
		twin.requests = maps.Clone(r.requests)
		for index, revision := range revisions {
			if subset>>index&1 == 1 {
				twin.cluster.substitutedRevisions = append(twin.cluster.substitutedRevisions, revision)
			}
		}
		if twin.executeAll(r.Commands).Violation == nil && reflect.DeepEqual(twin.lastPlan, r.lastPlan) &&
			reflect.DeepEqual(twin.cluster.history[:twin.lastHistoryLength], r.cluster.history[:r.lastHistoryLength]) {
			return twin
		}
	}
	return nil
}
