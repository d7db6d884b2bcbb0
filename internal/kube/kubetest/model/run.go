package model

import (
	"math/rand/v2"
	"slices"
)

// maxAnswerRounds bounds how often a request is repeated with answers, since an answer can raise further choices.
const maxAnswerRounds = 6

// Outcome classifies a rewind command.
type Outcome string

// The outcomes. Only OutcomeWrong violates a property.
const (
	OutcomeRight Outcome = "right"
	// OutcomeEmpty is a right plan without writes.
	OutcomeEmpty Outcome = "empty"
	// OutcomeAnswered is a right plan after its choices were answered with the true intent.
	OutcomeAnswered Outcome = "answered"
	// OutcomeChoice has choices whose true answers cannot be given together.
	OutcomeChoice   Outcome = "choice"
	OutcomeConflict Outcome = "conflict"
	// OutcomeSuspended is the first half of an undelete that cancels the deletion of a Namespace or CRD.
	OutcomeSuspended Outcome = "suspended"
	// OutcomeCanceled and OutcomeOverwritten are right plans that keep a terminating object, or overwrite a holder.
	OutcomeCanceled    Outcome = "canceled"
	OutcomeOverwritten Outcome = "overwritten"
	// OutcomePartial is a right plan that has skipped conflicts.
	OutcomePartial Outcome = "partial"
	OutcomeWrong   Outcome = "wrong"
)

// Run is the execution of a history.
type Run struct {
	Commands      []Command
	OutcomeCounts map[Outcome]int
	// Violation is that of the last command, or nil.
	Violation *Violation

	scenario Scenario
	planner  Planner
	cluster  *Cluster
	// baseRevisions has the revision before each command, and requests the last request of each rewind, by command ID.
	baseRevisions map[int]int64
	requests      map[int]Request
	// rewinds are the commands whose plans had writes.
	rewinds []appliedRewind
	// lastPlan was made from the first lastHistoryLength versions.
	lastPlan          Plan
	lastHistoryLength int
	lastOutcome       Outcome
	isIdle            bool
	// repeatedWork has the Jobs, CronJobs and Pods that a restore with --repeat-work has recreated.
	repeatedWork map[lineage]bool
}

type appliedRewind struct {
	commandID                 int
	firstWritten, lastWritten int64
}

// NewRun returns a Run without commands, on an empty cluster.
func NewRun(scenario Scenario, planner Planner) *Run {
	cluster := NewCluster()
	cluster.hasEagerOperator, cluster.hasGracefulExits = scenario.needsAnswers(), scenario.needsAnswers()
	cluster.hasGroupLabels = scenario.HasFilters()
	return &Run{
		OutcomeCounts: map[Outcome]int{}, scenario: scenario, planner: planner, cluster: cluster,
		baseRevisions: map[int]int64{}, requests: map[int]Request{}, isIdle: true, repeatedWork: map[lineage]bool{},
	}
}

// Execute appends command to the history, unless that has a Violation.
func (r *Run) Execute(command Command) {
	if r.Violation != nil {
		return
	}
	c := r.cluster
	c.random, r.Commands, r.baseRevisions[command.ID] = rand.New(rand.NewPCG(command.Seed, 0)), append(r.Commands, command), c.getRevision()
	if request, isRewind := r.buildRequest(command); isRewind {
		r.lastOutcome = r.executeRewind(command.ID, request)
		r.OutcomeCounts[r.lastOutcome]++
	} else {
		c.executeRequest(command)
	}
	if r.Violation == nil {
		c.now = c.now.Add(command.Delay)
		r.isIdle = c.runControllers(command.MaxWriteCount)
	}
}

// ListObjects returns the live objects.
func (r *Run) ListObjects() map[Ref]Object {
	objects := map[Ref]Object{}
	for _, item := range r.cluster.live {
		objects[item.Ref] = item.object
	}
	return objects
}

// GetLastPlan returns the plan of the last rewind.
func (r *Run) GetLastPlan() Plan { return r.lastPlan }

func (r *Run) buildRequest(command Command) (request Request, isRewind bool) {
	if command.Verb == VerbUndo {
		index := slices.IndexFunc(r.rewinds, func(rewind appliedRewind) bool { return rewind.commandID == command.SourceID })
		if index < 0 {
			return Request{}, false
		}
		first, last := r.rewinds[index].firstWritten, r.rewinds[index].lastWritten
		return Request{Revision: first - 1, Prune: true, FirstWritten: first, LastWritten: last, SkipsConflicts: command.SkipsConflicts}, true
	}
	if command.Verb != VerbUndelete && command.Verb != VerbRestore && command.Verb != VerbRevert {
		return Request{}, false
	}
	request = Request{IsUndelete: command.Verb == VerbUndelete, Prune: command.Prune}
	request.CancelsDeletion, request.OverwritesRecreated = command.CancelsDeletion, command.OverwritesRecreated
	request.SkipsConflicts, request.Selector = command.SkipsConflicts, command.Selector
	if command.Excluded.Kind != nil {
		request.ExcludedKeys = []string{command.Excluded.GetKey()}
	}
	if command.SourceID > 0 {
		request.Revision = r.findBaseRevision(command.SourceID)
		if !request.IsUndelete {
			request.Revision = r.cluster.skipCanceledDeletions(request.Revision)
		}
	}
	if command.Verb == VerbRevert {
		if request.LastReverted = r.findBaseRevision(command.EndID); request.LastReverted == request.Revision {
			return Request{}, false
		}
	}
	switch {
	case command.IsNamespaceFlag:
		request.Namespace = command.Target.Name
	case command.Target.Name == "":
		request.Prefix = command.Target.GetKey()
	default:
		request.Key = command.Target.GetKey()
	}
	return request, true
}

// findBaseRevision returns the revision before the first command whose ID is at least commandID.
func (r *Run) findBaseRevision(commandID int) int64 {
	index := slices.IndexFunc(r.Commands, func(command Command) bool { return command.ID >= commandID })
	return r.baseRevisions[r.Commands[index].ID]
}

func (r *Run) executeRewind(commandID int, request Request) Outcome {
	c := r.cluster
	recordedRequest, isReplay := r.requests[commandID]
	if isReplay {
		request = recordedRequest
	}
	plan, err := r.planner(c.history, request, c.now)
	roundCount := 0
	for ; err == nil && !isReplay && r.scenario.needsAnswers() && roundCount < maxAnswerRounds; roundCount++ {
		if len(plan.Choices) == 0 || len(plan.Conflicts) > 0 && !request.SkipsConflicts ||
			!r.answerChoices(&request, plan.Choices) {
			break
		}
		plan, err = r.planner(c.history, request, c.now)
	}
	r.requests[commandID], r.lastPlan, r.lastHistoryLength = request, plan, len(c.history)
	firstWritten, outcome := c.getRevision()+1, OutcomeRight
	if err != nil {
		r.reportViolation(NoNeedlessRefusal, "planner error", "%v", err)
	} else if r.Violation == nil && !plan.IsRefused() && len(plan.Suspensions) > 0 {
		r.applySuspensions(request, plan)
		outcome = OutcomeSuspended
	} else if r.Violation == nil {
		outcome = r.judgePlan(request, plan)
	}
	switch {
	case r.Violation != nil:
		return OutcomeWrong
	case len(plan.Conflicts) > 0:
		return OutcomeConflict
	case len(plan.Choices) > 0:
		return OutcomeChoice
	case outcome == OutcomeSuspended || outcome == OutcomeCanceled:
		return outcome // Their undo is a deletion through the API.
	case len(plan.Writes) > 0:
		r.rewinds = append(r.rewinds, appliedRewind{commandID, firstWritten, firstWritten + int64(len(plan.Writes)) - 1})
	case roundCount == 0:
		return OutcomeEmpty
	}
	if roundCount > 0 && outcome == OutcomeRight {
		return OutcomeAnswered
	}
	return outcome
}
