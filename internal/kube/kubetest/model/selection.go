package model

import (
	"slices"
	"strings"
)

// addRemainingChildren permits the children of earlier, whose name live has. An interrupted restore can have left them,
// and a Namespace or CRD that was created anew can take its old content.
func (n *intent) addRemainingChildren(live, earlier *incarnation) {
	incarnations := n.byLineage[live.lineage]
	isPrevious := earlier == getLast(incarnations[:len(incarnations)-1])
	if (isPrevious || live.Kind.isContainer() && earlier.lineage != live.lineage) &&
		earlier.removalRevision > n.request.Revision {
		n.addChildren(earlier, earlier.deletion.getLastCause(), false)
		if earlier.Kind == StatefulSet {
			n.addScaledClaims(&expectation{item: earlier, reversed: earlier.deletion.getLastCause()})
		}
	}
}

func (n *intent) isSelected(item *incarnation) bool {
	switch request := n.request; {
	case !request.matchesSelector(item.Ref),
		request.isRevert() && !n.isWrittenIn(item.key, request.Revision+1, request.LastReverted):
		return false
	case request.Selector != "" && !request.hasNegativeSelector() && request.Namespace != "" && item.Kind == Tenant:
		return true
	case request.isUndo():
		return n.isWrittenIn(item.key, request.FirstWritten, request.LastWritten)
	case request.Namespace != "":
		return item.Namespace == request.Namespace || item.Ref == Ref{Kind: Namespace, Name: request.Namespace}
	case request.Prefix != "":
		return strings.HasPrefix(item.key, request.Prefix)
	}
	// Without --since, an undelete covers the content of a Namespace or CRD only as its children.
	return item.key == n.request.Key || n.request.Revision > 0 && isInContainer(item, n.request.Key)
}

func isInContainer(item *incarnation, containerKey string) bool {
	return slices.ContainsFunc(item.containerRefs, func(container Ref) bool {
		return container.GetKey() == containerKey
	})
}

// selectName applies rules 1 and 2 to a selected name, whose last incarnation is last.
func (n *intent) selectName(last *incarnation) (roots []expectation) {
	revision := n.request.Revision
	if n.request.isRevert() {
		return n.selectRevertedName(last)
	}
	if n.request.IsUndelete {
		if n.isCancelable(last) && last.deletion.revision > revision && n.findOriginal(last) == last {
			root := newExpectation(last, last.deletion.getLastCause(), true)
			root.needsAnswer = n.mayBeRevoked(last)
			return []expectation{root}
		}
		if last.isLive() || last.removalRevision <= revision {
			return nil
		}
		original := n.findOriginal(last)
		if original != last && !last.hasSameRoots(original) {
			// With overlapping cascades, last is a replacement in one of them and an original in another.
			return []expectation{
				newExpectation(original, original.deletion.getLastCause(), false),
				newExpectation(last, last.deletion.getLastCause(), false),
			}
		}
		root := newExpectation(original, original.deletion.getLastCause(),
			min(original.deletion.revision, last.deletion.revision) > revision)
		root.needsAnswer = n.mayBeRevoked(original)
		return []expectation{root}
	}
	if last.isLive() && n.isNewer(last) {
		n.newer = append(n.newer, last)
	}
	source := n.findSource(last.Ref)
	if source == nil {
		return nil
	}
	current := getLast(n.byLineage[source.lineage])
	if current.isLive() {
		// The inclusion of a deleted object gives the live one that object's content instead.
		if included, _ := n.findIncluded(last.Ref); included == nil || included.lineage == current.lineage {
			n.updates[current] = source.getIntactObject(revision)
		}
		return nil
	}
	reversed := current.deletion.getLastCause()
	root := expectation{item: current, reversed: reversed, intended: source.getIntactObject(revision), isRequired: true}
	if !source.existsAt(revision) {
		// Only the restore of the terminating Namespace or CRD itself must reverse the part that had been done.
		root.isRequired = slices.ContainsFunc(source.deletion.containers, func(container *incarnation) bool {
			return container.isDeletedAt(source.deletion.revision) && container.existsAt(revision) &&
				n.isSelected(container)
		})
	}
	if slices.Min(source.deletion.listBaseRevisions()) < revision {
		// The restored revision is inside a cascade, so the state before that cascade is as good.
		root.alternatives = listBaseObjects(source)
		if original := n.findOriginal(source); original != source {
			root.isRequired = false
			roots = append(roots, newExpectation(original, original.deletion.getLastCause(), false))
		}
	}
	return append(roots, root)
}

// mayBeRevoked reports whether item is a Secret that was deleted directly, and before the Namespace that is named.
func (n *intent) mayBeRevoked(item *incarnation) bool {
	return item.Kind == Secret && item.deletion.isDirect() &&
		slices.ContainsFunc(item.deletion.containers, func(namespace *incarnation) bool {
			return namespace.key == n.request.Key && !namespace.isIntact() &&
				!namespace.isDeletedAt(item.deletion.revision)
		})
}

// findSource returns the object that ref had at the restored revision, or that the deletion of its Namespace or CRD,
// which was in progress then, had removed.
func (n *intent) findSource(ref Ref) *incarnation {
	revision := n.request.Revision
	if source := n.findAt(ref, revision); source != nil || ref.GetKey() == n.request.Key {
		return source
	}
	return getLast(filterSlice(n.byRef[ref], func(item *incarnation) bool {
		return !item.isLive() && item.removalRevision <= revision && !item.deletion.isDirect() &&
			slices.ContainsFunc(item.deletion.containers, func(container *incarnation) bool {
				return container.existsAt(revision) && !container.isIntact() &&
					container.deletion.revision < item.deletion.revision
			})
	}))
}

// isRestoredContent reports whether content is right for the selected live object item. Unless it is data, that
// includes its content before a deletion of its Namespace or CRD that was in progress at the restored revision.
func (n *intent) isRestoredContent(item *incarnation, content string) bool {
	source := n.findSource(item.Ref)
	return content == GetContent(n.updates[item]) || !item.Kind.isData() &&
		slices.ContainsFunc(item.containerRefs, func(ref Ref) bool {
			container := n.findAt(ref, n.request.Revision)
			return container.isDeletedAt(n.request.Revision) &&
				content == GetContent(source.getIntactObject(container.deletion.revision))
		})
}

func (n *intent) isNewer(item *incarnation) bool {
	source := n.findSource(item.Ref)
	return source == nil || source.lineage != item.lineage
}
