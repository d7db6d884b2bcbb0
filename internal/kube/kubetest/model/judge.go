package model

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

// Property is a requirement on every plan.
type Property int

// The properties.
const (
	// NoRevival: the plan recreates and prunes nothing but what the request reverses.
	NoRevival Property = iota + 1
	// NoOmission: it omits nothing that the request reverses, and lists the deleted data that it leaves.
	NoOmission
	// IntendedValues: it writes the intended content, owner references and UIDs.
	IntendedValues
	// Survival: the controllers delete nothing that it restored, and claims stay bound.
	Survival
	// Idempotence: a repetition of the request writes nothing.
	Idempotence
	// WorkRunsOnce: a completed unit of work is not repeated, and an interrupted one is.
	WorkRunsOnce
	// NoNeedlessRefusal: an ordinary deletion needs no choice, and each conflict has a cause in the cluster.
	NoNeedlessRefusal
)

// Violation describes a wrong plan. Kind has no names of objects, so that it groups similar violations.
type Violation struct {
	Property     Property
	Kind, Detail string
}

func (v *Violation) String() string {
	return fmt.Sprintf("property %d, %s: %s", v.Property, v.Kind, v.Detail)
}

// reportViolation keeps the first violation.
func (r *Run) reportViolation(property Property, kind, format string, arguments ...any) {
	if r.Violation == nil {
		r.Violation = &Violation{property, kind, fmt.Sprintf(format, arguments...)}
	}
}

type decodedWrite struct {
	Ref
	// object and value are nil for a deletion.
	object Object
	value  []byte
}

// judgment is the check of one accepted plan.
type judgment struct {
	*Run
	*intent
	// command is the request as given. That of intent also excludes the skipped conflicts.
	command Request
	plan    Plan
	writes  []decodedWrite
	// cause is that of the plan's deletions.
	cause *cause
	// canceled are the terminating objects that the plan keeps.
	canceled     []*incarnation
	hasOverwrite bool
	// stableItems are the objects that no deletion was about to reach before the plan.
	stableItems []*incarnation
}

// IsRefused reports whether the plan must not be applied.
func (p Plan) IsRefused() bool { return len(p.Choices)+len(p.Conflicts) > 0 }

// judgePlan checks plan, and applies it unless it is refused or its writes are wrong.
func (r *Run) judgePlan(request Request, plan Plan) Outcome {
	c := r.cluster
	if plan.IsRefused() {
		r.checkRefusal(c.deriveIntent(request, nil), plan)
		return OutcomeConflict
	}
	if len(plan.SkippedConflicts) > 0 {
		r.checkRefusal(c.deriveIntent(request, nil), Plan{Conflicts: plan.SkippedConflicts})
	}
	j, recreated := &judgment{Run: r, plan: plan, command: request, cause: &cause{c.getRevision()}}, map[lineage]Object{}
	for _, write := range plan.Writes {
		decoded, err := decodeWrite(write)
		if err != nil {
			r.reportViolation(IntendedValues, "undecodable write", "%s: %v", write.Key, err)
			return OutcomeWrong
		}
		if object := decoded.object; object != nil {
			last := getLast(c.byLineage[getLineage(object.GetUID())])
			if !last.isLive() || !last.isIntact() && !isMarked(object) {
				recreated[getLineage(object.GetUID())] = object
			}
		}
		j.writes = append(j.writes, decoded)
	}
	j.intent = c.deriveIntent(excludeConflicts(request, plan), recreated)
	j.stableItems = filterSlice(c.live, func(item *incarnation) bool {
		volume, isVolume := item.object.(*corev1.PersistentVolume)
		return c.isStable(item) && (!isVolume || c.isStable(c.byUID[volume.Spec.ClaimRef.UID]))
	})
	for _, runStep := range []func(){
		j.checkLaterChanges, j.checkWrites, j.checkOmissions, j.applyWrites, j.checkReferences, j.checkCanceledReferences,
		j.checkRepetition, j.waiveResults, j.checkSurvival, j.checkWork, j.checkListing,
	} {
		if r.Violation == nil {
			runStep()
		}
	}
	switch {
	case len(j.canceled) > 0:
		c.forgetCascades(j.canceled)
		return OutcomeCanceled
	case j.hasOverwrite:
		return OutcomeOverwritten
	case len(plan.SkippedConflicts) > 0:
		return OutcomePartial
	}
	return OutcomeRight
}

func decodeWrite(write Write) (decoded decodedWrite, err error) {
	ref, isKnown := ParseKey(write.Key)
	if !isKnown {
		return decoded, fmt.Errorf("the key %q is of no kind of the model", write.Key)
	}
	if decoded.Ref, decoded.value = ref, write.Value; write.Value != nil {
		decoded.object, err = DecodeObject(ref.Kind, write.Value)
	}
	return decoded, err
}

// getFinalObject returns the value of ref after the plan, or nil. It must precede applyWrites.
func (j *judgment) getFinalObject(ref Ref) Object {
	for _, write := range slices.Backward(j.writes) {
		if write.Ref == ref {
			return write.object
		}
	}
	if live := j.findLive(ref); live != nil {
		return live.object
	}
	return nil
}

func (j *judgment) checkWrites() {
	for _, write := range j.writes {
		switch live := j.findLive(write.Ref); {
		case write.object == nil:
			if !j.request.Prune || !slices.Contains(j.newer, live) || j.isExcluded(live) || j.isChangedSinceRestore(write.Ref) {
				j.reportViolation(NoRevival, "prune of an object that is not newer", "%s", write.Ref)
			} else if needsAPIServerDeletion(live) {
				j.reportViolation(NoRevival, "prune bypasses a finalizer", "%s", live)
			}
		case isMarked(write.object) && (live == nil || live.isIntact()):
			j.reportViolation(IntendedValues, "terminating version", "%s", write.Ref)
		case live == nil:
			j.checkCreation(write)
		case live.uid != write.object.GetUID():
			j.reportViolation(IntendedValues, "live object gets another UID", "%s", live)
		case !live.isIntact() && !isMarked(write.object):
			j.checkCancellation(live, write.object)
		default:
			j.checkUpdate(live, GetContent(write.object))
		}
	}
}

func needsAPIServerDeletion(item *incarnation) bool {
	return item.Kind.isContainer() || len(item.object.GetFinalizers()) > 0
}

// isChangedSinceRestore reports whether the request is an undo that would discard a later change of ref.
func (n *intent) isChangedSinceRestore(ref Ref) bool {
	if !n.request.isUndo() || !n.isSelected(getLast(n.byRef[ref])) {
		return false
	}
	restored, live := n.findAt(ref, n.request.LastWritten), n.findLive(ref)
	if restored == nil || live == nil {
		return restored != live
	}
	return restored.lineage != live.lineage || GetContent(restored.getIntactObject(n.request.LastWritten)) != GetContent(live.object)
}

func (j *judgment) checkUpdate(live *incarnation, content string) {
	switch intended := j.updates[live]; {
	case content == GetContent(live.object):
	case j.permitsOverwrite(live, content):
		j.hasOverwrite = true
	case intended == nil || j.isExcluded(live) || j.isChangedSinceRestore(live.Ref):
		j.reportViolation(IntendedValues, "update outside the request", "%s gets %q", live, content)
	case !j.isRestoredContent(live, content):
		j.reportViolation(IntendedValues, "wrong content", "%s gets %q, expected %q", live, content, GetContent(intended))
	}
}

func (j *judgment) checkCreation(write decodedWrite) {
	item := getLast(j.byLineage[getLineage(write.object.GetUID())])
	if item == nil || item.Ref != write.Ref {
		j.reportViolation(NoRevival, "creation of an unknown object", "%s has the UID %s", write.Ref, write.object.GetUID())
		return
	}
	expectations := slices.DeleteFunc(j.listExpectations(item.lineage), func(e *expectation) bool { return e.needsAnswer })
	if len(expectations) == 0 || j.isDeclined(item) {
		kind := "revival of an object that another cascade deleted"
		if len(expectations) > 0 {
			kind = "revival of an object that a flag omits"
		} else if item.deletion.isDirect() {
			kind = "revival of a directly deleted object"
		} else if j.findOriginal(item) != item {
			kind = "revival of a replacement"
		}
		j.reportViolation(NoRevival, kind, "%s", item)
		return
	}
	var contents []string
	for _, e := range expectations {
		for _, object := range append([]Object{e.intended}, e.alternatives...) {
			contents = append(contents, GetContent(object))
		}
	}
	if source := j.findRestoredVersion(item); source != nil {
		contents = []string{GetContent(source)}
	}
	if content := GetContent(write.object); !slices.Contains(contents, content) {
		j.reportViolation(IntendedValues, "wrong content", "%s gets %q, expected %q", item, content, contents[0])
	}
	// A Job needs its UID to adopt its orphaned Pods.
	if uid := write.object.GetUID(); j.absentOwners[uid] && (item.Kind != Job || !j.hasOrphanedPods(item)) {
		j.reportViolation(Survival, "UID that the garbage collector has cached as absent", "%s", item)
	} else if j.byUID[uid] != nil && (item.Kind == Secret || item.Kind == Pod) {
		j.reportViolation(IntendedValues, "UID that revoked tokens name", "%s", item)
	}
}

// findRestoredVersion returns the only version of item that rule 2 allows, or nil.
func (j *judgment) findRestoredVersion(item *incarnation) Object {
	if included, _ := j.findIncluded(item.Ref); included != nil || j.request.IsUndelete || !j.isSelected(item) || j.isNewer(item) {
		return nil
	}
	source := j.findSource(item.Ref)
	if slices.Min(source.deletion.listBaseRevisions()) < j.request.Revision {
		return nil
	}
	return source.getIntactObject(j.request.Revision)
}

func (j *judgment) checkOmissions() {
	for _, e := range j.expectations {
		if j.mustRecreate(e) && j.recreated[e.item.lineage] == nil && !j.isOverwritten(e) &&
			!j.leavesNameToHolder(e.item) {
			kind := fmt.Sprint("omission of an object that the ", e.item.deletion.actor, " deleted")
			if j.getFinalObject(e.item.Ref) != nil {
				kind = "omission of an object whose name another has"
			}
			j.reportViolation(NoOmission, kind, "%s", e.item)
		}
	}
	for _, item := range j.live {
		intended, final := j.updates[item], j.getFinalObject(item.Ref)
		if j.isExcluded(item) || !j.isStable(item) {
			continue
		}
		if j.mustUpdate(item) && !j.isRestoredContent(item, GetContent(final)) {
			j.reportViolation(NoOmission, "omission of an update", "%s, expected %q", item, GetContent(intended))
		}
		if j.request.Prune && final != nil && slices.Contains(j.newer, item) && j.mustPrune(item) &&
			len(j.listOverwritingExpectations(item)) == 0 {
			j.reportViolation(NoOmission, "omission of a prune", "%s", item)
		}
	}
}

// mustUpdate reports whether the request restores the content of the live object item, which no controller determines.
func (n *intent) mustUpdate(item *incarnation) bool {
	intended := n.updates[item]
	return intended != nil && n.isStable(item) &&
		(item.Kind.isData() || !hasController(item.object) && !hasController(intended))
}

// mustPrune is false for an object with a controller, a Job's Pod, and what only the API server can delete or its owner.
func (j *judgment) mustPrune(item *incarnation) bool {
	// The restore of a revision inside a cascade also covers the objects that it had deleted by then.
	wasCascading := slices.ContainsFunc(j.byLineage[item.lineage], func(earlier *incarnation) bool {
		return earlier.isDeletedAt(j.request.Revision) && earlier.hasTriggerAt(j.request.Revision)
	})
	return !wasCascading && !hasController(item.object) && (item.Kind != Pod || getJobLineage(item) == "") &&
		!slices.ContainsFunc(j.live, func(other *incarnation) bool {
			return needsAPIServerDeletion(other) && slices.Contains(j.listAncestors(other), item)
		})
}

// applyWrites makes the writes atomically, with one commit time.
func (j *judgment) applyWrites() {
	j.actor, j.now = ActorRewind, j.now.Add(writeDuration)
	for _, write := range j.writes {
		if write.object == nil {
			item := j.findLive(write.Ref)
			incarnations := j.byLineage[item.lineage]
			earlier := getLast(incarnations[:len(incarnations)-1])
			revertsRevival := earlier != nil &&
				(earlier.deletion.isDirect() && !earlier.deletion.followsParent || earlier.deletion.finalized != nil)
			j.recordDeletion(item, deletion{causes: []*cause{j.cause}, revertsRevival: revertsRevival})
			j.removeObject(item)
		} else {
			j.putObject(write.Ref, write.object, write.value)
		}
		j.history[len(j.history)-1].RestoredFrom = cmp.Or(j.plan.SourceRevision, j.cause.baseRevision)
	}
	for _, item := range j.canceled {
		item.deletion, item.staleDeletionCount = nil, 0 // revctl has waited for the end of the controller's pass.
	}
	for _, item := range j.incarnations {
		item.droppedOwners = slices.DeleteFunc(item.droppedOwners, (*incarnation).isIntact)
	}
	j.expectations = slices.DeleteFunc(j.expectations, func(e *expectation) bool { return e.item.isIntact() })
}

// listRecreated returns the incarnations that the plan has created.
func (j *judgment) listRecreated() []*incarnation {
	return filterSlice(j.incarnations, func(item *incarnation) bool {
		return item.creator == ActorRewind && item.getCreateRevision() > j.cause.baseRevision
	})
}

// checkReferences checks rules 4 and 5.
func (j *judgment) checkReferences() {
	for _, item := range j.live {
		if slices.Contains(j.listOwners(item.object), nil) {
			j.reportViolation(IntendedValues, "reference to an unknown UID", "%s", item)
			return
		}
	}
	for _, item := range j.listRecreated() {
		expectations, owners := j.listExpectations(item.lineage), j.listOwners(item.object)
		holdsForAll := func(holds func(*expectation) bool) bool {
			return len(filterSlice(expectations, holds)) == len(expectations)
		}
		if !j.hasIntactContainers(item.Ref) {
			j.reportViolation(Survival, "creation without a Namespace or CRD", "%s", item)
		}
		if slices.ContainsFunc(owners,
			func(owner *incarnation) bool { return owner.isLive() && j.absentOwners[owner.uid] }) {
			j.reportViolation(Survival, "reference to a UID that the garbage collector has cached as absent", "%s",
				item)
		}
		for _, oldOwner := range j.listOwners(expectations[0].intended) {
			owner := getLast(j.byLineage[oldOwner.lineage])
			if j.isStable(owner) && !slices.Contains(owners, owner) && !isRolloutRecord(item) &&
				(owner.Kind != Job || !j.hasOrphanedPods(owner)) &&
				holdsForAll(func(e *expectation) bool {
					return e.isAlways(func(object Object) bool { return hasOwner(object, owner.lineage) })
				}) {
				j.reportViolation(IntendedValues, "lost owner reference", "%s lacks %s", item, owner)
			}
		}
		if len(owners) == 0 && holdsForAll(func(e *expectation) bool {
			// An expired Job, a Pod and an owner that --prune omits do not keep their data from being recreated.
			return e.needsOwner && len(e.item.object.GetOwnerReferences()) > 0 &&
				!slices.ContainsFunc(e.item.deletion.owners, func(owner *incarnation) bool {
					return owner.Kind == Job || owner.Kind == Pod ||
						item.Kind.isData() && j.request.Prune && (j.isNewer(owner) || j.request.isUndo())
				})
		}) && !j.hasFutureOwner(expectations[0].item.deletion.owners) {
			j.reportViolation(NoRevival, "revival of a dependent of absent owners", "%s", item)
		}
		if item.key != j.request.Key && !j.ownsRecreatedObject(item) && metav1.GetControllerOf(item.object) != nil &&
			!item.Kind.isData() && !slices.Contains([]*Kind{ReplicaSet, ControllerRevision, Job, StatefulSet}, item.Kind) &&
			holdsForAll(func(e *expectation) bool { return e.isAlways(hasController) }) {
			if included, _ := j.findIncluded(item.Ref); included == nil {
				j.reportViolation(NoRevival, "revival of an object that its controller rebuilds", "%s", item)
			}
		}
	}
}

// ownsRecreatedObject includes the objects that owner had at their deletion, rollout records that it has yet to
// adopt, and objects that are skipped only because their volumes are gone.
func (j *judgment) ownsRecreatedObject(owner *incarnation) bool {
	return len(j.listDependents(owner)) > 0 ||
		slices.ContainsFunc(j.expectations, func(e *expectation) bool {
			return (j.recreated[e.item.lineage] != nil || j.hasLostStorage(e)) &&
				(isRolloutRecord(e.item) && hasOwner(e.intended, owner.lineage) ||
					slices.ContainsFunc(e.item.deletion.owners, func(other *incarnation) bool {
						return other.lineage == owner.lineage
					}))
		})
}

// isRolloutRecord reports whether item may precede its owner, which adopts it. checkAdoption checks that.
func isRolloutRecord(item *incarnation) bool {
	return item.Kind == ReplicaSet || item.Kind == ControllerRevision
}

// isAlways reports whether holds is true of every version that a plan could take for e, and of the last one.
func (e *expectation) isAlways(holds func(Object) bool) bool {
	objects := append([]Object{e.intended, e.item.getIntactObject(math.MaxInt64)}, listBaseObjects(e.item)...)
	objects = append(objects, e.alternatives...)
	return len(filterSlice(objects, holds)) == len(objects)
}

func hasOwner(object Object, owner lineage) bool {
	return slices.ContainsFunc(object.GetOwnerReferences(), func(reference metav1.OwnerReference) bool {
		return getLineage(reference.UID) == owner
	})
}

func (j *judgment) checkRepetition() {
	if len(j.writes) == 0 {
		return
	}
	if plan, err := j.planner(j.history, j.command, j.now); err != nil {
		j.reportViolation(Idempotence, "planner error", "%v", err)
	} else if !plan.IsRefused() && !j.writesSkippedConflict(plan) {
		for _, write := range plan.Writes {
			// What a cancellation has left absent counts as deleted directly from then on.
			if len(j.canceled) == 0 || !slices.Contains(j.plan.OmittedKeys, write.Key) {
				j.reportViolation(Idempotence, "repetition writes again", "%s", write.Key)
			}
		}
	}
}

// checkListing checks rule 7 for data whose name stays unused.
func (j *judgment) checkListing() {
	for _, item := range j.listRecreated() {
		incarnations := j.byLineage[item.lineage]
		earlier := incarnations[len(incarnations)-2]
		for _, child := range earlier.deletedChildren {
			if child.Kind.isData() && !slices.Contains(child.droppedOwners, earlier) &&
				child == getLast(j.byRef[child.Ref]) && !child.isLive() &&
				child.removalRevision <= j.cause.baseRevision &&
				child.deletion.revision > j.request.Revision && !j.isDeclined(child) &&
				(!earlier.Kind.isContainer() || j.request.matchesSelector(child.Ref)) &&
				(!j.request.Prune || !j.isNewer(child)) && !slices.Contains(j.plan.OmittedKeys, child.key) {
				j.reportViolation(NoOmission, "deleted child is not listed", "%s of %s", child, item)
			}
		}
	}
}
