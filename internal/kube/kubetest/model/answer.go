package model

import "slices"

// answerChoices adds the true answers to request. It returns false if it has none that request lacks.
func (r *Run) answerChoices(request *Request, choices []Choice) (hasAnswered bool) {
	n, answered := r.cluster.deriveIntent(*request, nil), *request
	var unanswerable *Choice
	for _, choice := range choices {
		ref, _ := ParseKey(choice.Key)
		switch {
		case choice.IsAboutWork:
			needsRepetition, needsOutcome := n.findWorkAnswers(ref)
			answered.RepeatWork, answered.KeepOutcome = answered.RepeatWork || needsRepetition, answered.KeepOutcome || needsOutcome
		case slices.Contains(answered.ExcludedKeys, choice.Key):
		case slices.ContainsFunc(answered.Includes, func(candidate Candidate) bool { return candidate.Key == choice.Key }):
		default:
			if revision, isRequired := n.findIntendedRevision(ref, choice.Revisions); revision != 0 {
				answered.Includes = append(answered.Includes, Candidate{choice.Key, revision})
			} else if isRequired {
				// The answer to another choice can add the intended candidate.
				unanswerable = &choice
			} else {
				answered.ExcludedKeys = append(answered.ExcludedKeys, choice.Key)
			}
		}
	}
	if unanswerable != nil && answered.String() == request.String() {
		r.reportViolation(NoOmission, "choice without the intended version", "%s has the candidates %v",
			unanswerable.Key, unanswerable.Revisions)
		return false
	}
	if answered.RepeatWork && answered.KeepOutcome {
		return false
	}
	if answered.String() == request.String() {
		r.reportViolation(NoNeedlessRefusal, "choice remains after its answer", "%s: %s", choices[0].Key, choices[0].Reason)
		return false
	}
	*request = answered
	return true
}

// findIntendedRevision returns the element of revisions at which ref had the version that the user intends, or zero.
// Of two objects that need the name, the user intends the newer one.
func (n *intent) findIntendedRevision(ref Ref, revisions []int64) (intendedRevision int64, isRequired bool) {
	live := n.findLive(ref)
	if live != nil && !n.isCancelable(live) && (!n.request.OverwritesRecreated || !live.isIntact()) {
		return n.findUpdateRevision(live, revisions)
	}
	for _, e := range n.expectations {
		if e.item.Ref != ref || !e.isRequired && !e.needsAnswer && e.item.key != n.request.Key || n.isDeclined(e.item) {
			continue
		}
		// No answer gives the name of a terminating object to another one.
		isRequired = isRequired || n.mustRecreate(e) && (!n.isCancelable(live) || e.item == live)
		for _, revision := range revisions {
			item := n.findAt(ref, revision)
			if item == nil || item.lineage != e.item.lineage {
				continue
			}
			// A choice lists the first and the last value. --include also accepts one in between.
			for _, version := range item.listIntactVersions() {
				if version.object == e.intended &&
					GetContent(item.getIntactObject(revision)) != GetContent(e.intended) {
					revision = version.revision
				}
			}
			if GetContent(item.getIntactObject(revision)) == GetContent(e.intended) {
				intendedRevision = max(intendedRevision, revision)
			}
		}
	}
	return intendedRevision, isRequired
}

// findUpdateRevision is findIntendedRevision for the live object item, which keeps its name. An exclusion would drop
// its update.
func (n *intent) findUpdateRevision(item *incarnation, revisions []int64) (intendedRevision int64, isRequired bool) {
	if !n.mustUpdate(item) {
		return 0, false
	}
	for _, revision := range revisions {
		source := n.findAt(item.Ref, revision)
		switch {
		case source == nil || source.lineage != item.lineage:
		case n.isRestoredContent(item, GetContent(source.getIntactObject(revision))):
			intendedRevision = revision
		case revisions[0] < n.request.Revision && n.request.Revision < revision:
			intendedRevision = n.request.Revision // It lies between the first and the last value.
		}
	}
	return intendedRevision, !n.isRestoredContent(item, GetContent(item.object))
}
