package model

import (
	"slices"
	"strings"

	appsv1 "k8s.io/api/apps/v1"
)

func (r Request) isRevert() bool { return r.LastReverted != 0 }

// isWrittenIn reports whether one of the revisions from first to last wrote key.
func (c *Cluster) isWrittenIn(key string, first, last int64) bool {
	return slices.ContainsFunc(c.history[first-FirstRevision:last-FirstRevision+1],
		func(version Version) bool { return version.Key == key })
}

// selectRevertedName applies rule 9 to a name that the reverted revisions wrote, whose last incarnation is last.
func (n *intent) selectRevertedName(last *incarnation) []expectation {
	revision, lastReverted := n.request.Revision, n.request.LastReverted
	if end := n.findAt(last.Ref, lastReverted); last.isLive() && n.isNewer(last) && end != nil && end.lineage == last.lineage {
		n.newer = append(n.newer, last)
		if GetContent(end.getIntactObject(lastReverted)) != GetContent(last.object) {
			n.changedAgain = append(n.changedAgain, last)
		}
	}
	source := n.findAt(last.Ref, revision)
	if source == nil {
		return nil
	}
	incarnations := n.byLineage[source.lineage]
	current := getLast(incarnations)
	if current.isLive() {
		end := getLast(filterSlice(incarnations, func(item *incarnation) bool { return item.getCreateRevision() <= lastReverted }))
		merged, isConflict := mergeContent(source.getIntactObject(revision), end.getIntactObject(lastReverted), current.object)
		if n.updates[current] = merged; isConflict {
			n.changedAgain = append(n.changedAgain, current)
		}
		return nil
	}
	if source.isIntact() || slices.Min(source.deletion.listBaseRevisions()) >= lastReverted {
		return nil // A later command has deleted it.
	}
	reversed := current.deletion.getLastCause()
	isEarlier := reversed.baseRevision < revision
	if isEarlier && current.key != n.request.Key && lastReverted > revision+1 {
		return nil
	}
	root := expectation{item: current, reversed: reversed, intended: source.getIntactObject(revision)}
	root.isRequired = !isEarlier && source == last && source.deletion.revision <= lastReverted &&
		slices.Min(source.deletion.listBaseRevisions()) >= revision
	if !root.isRequired {
		root.alternatives = listBaseObjects(source)
	}
	return []expectation{root}
}

// mergeContent returns live without the changes of its content from old to end. It is a conflict if a later change has
// given one of these fields a third value.
func mergeContent(old, end, live Object) (merged Object, isConflict bool) {
	merged = live.DeepCopyObject().(Object)
	merged.SetOwnerReferences(old.GetOwnerReferences()) // For rule 4, as in a restore.
	oldFields, endFields := strings.Split(GetContent(old), " "), strings.Split(GetContent(end), " ")
	for index, liveField := range strings.Split(GetContent(live), " ") {
		if oldFields[index] == endFields[index] {
			continue
		}
		isConflict = isConflict || liveField != endFields[index] && liveField != oldFields[index]
		switch deployment, isDeployment := merged.(*appsv1.Deployment); {
		case index == 0:
			SetContent(merged, oldFields[0])
		case !isDeployment:
			merged.(*appsv1.StatefulSet).Spec.Replicas = old.(*appsv1.StatefulSet).Spec.Replicas
		case index == 1:
			deployment.Spec.Replicas = old.(*appsv1.Deployment).Spec.Replicas
		default:
			deployment.Spec.Paused = old.(*appsv1.Deployment).Spec.Paused
		}
	}
	return merged, isConflict
}

// checkLaterChanges requires a conflict where a revert cannot keep a later change.
func (j *judgment) checkLaterChanges() {
	for _, item := range j.changedAgain {
		if j.isStable(item) && !j.isExcluded(item) && (j.mustUpdate(item) || j.getFinalObject(item.Ref) == nil) {
			j.reportViolation(IntendedValues, "later change without a conflict", "%s", item)
		}
	}
}

// revertCommands reverts up to three of the last commands, in the namespace or for one object that they wrote.
func (g *generator) revertCommands() {
	if len(g.Commands) == 0 {
		return
	}
	firstID := len(g.Commands) - g.random.IntN(min(len(g.Commands), 8))
	command := Command{
		Verb: VerbRevert, Target: Ref{Kind: Namespace, Name: MainNamespace}, IsNamespaceFlag: true, Prune: true,
		SourceID: firstID, EndID: min(firstID+1+g.random.IntN(3), len(g.Commands)+1),
	}
	if written := g.cluster.history[g.baseRevisions[firstID]+1-FirstRevision:]; len(written) > 0 && g.drawPercent(40) {
		command.Target, _ = ParseKey(written[0].Key)
		command.IsNamespaceFlag = false
	}
	g.submitRewind(command)
}
