package model

import (
	"slices"
	"strings"

	"k8s.io/apimachinery/pkg/labels"
)

// groupLabel has an object's name as its value, if that is one of userNames. So all versions of a key match alike.
const groupLabel = "group"

var userNames = []string{"a", "b", "c"}

func getGroupLabels(ref Ref) labels.Set {
	if !slices.Contains(userNames, ref.Name) {
		return nil
	}
	return labels.Set{groupLabel: ref.Name}
}

func (r Request) hasNegativeSelector() bool { return strings.Contains(r.Selector, "!=") }

func (r Request) matchesSelector(ref Ref) bool {
	if r.Selector == "" {
		return true
	}
	selector, err := labels.Parse(r.Selector)
	return err == nil && selector.Matches(getGroupLabels(ref))
}

// isProtected reports whether the request must not let the garbage collector delete item.
func (n *intent) isProtected(item *incarnation) bool {
	return n.isExcluded(item) || n.request.hasNegativeSelector() && !n.request.matchesSelector(item.Ref)
}

// needsExcludedObject reports whether the recreation of item must write its UID to an excluded volume or dependent.
func (n *intent) needsExcludedObject(item *incarnation) bool {
	return slices.ContainsFunc(filterSlice(n.live, n.isExcluded), func(other *incarnation) bool {
		return hasOwner(other.object, item.lineage) || item.Kind == Claim && other == n.findVolume(item.object)
	})
}

// leavesNameToHolder reports whether --skip-conflicts keeps another object with the name of item, which the plan lists.
func (j *judgment) leavesNameToHolder(item *incarnation) bool {
	holder := j.findLive(item.Ref)
	return j.request.SkipsConflicts && holder != nil && holder.lineage != item.lineage &&
		j.getFinalObject(item.Ref) != nil && slices.Contains(j.plan.OmittedKeys, item.key)
}

// writesSkippedConflict reports whether the judged writes have removed the obstacle of a conflict, so that repeated has it.
func (j *judgment) writesSkippedConflict(repeated Plan) bool {
	return slices.ContainsFunc(j.plan.SkippedConflicts, func(conflict Conflict) bool {
		return slices.ContainsFunc(repeated.Writes, func(write Write) bool { return write.Key == conflict.Key })
	})
}

// isExcluded reports whether --exclude or a skipped conflict omits item.
func (n *intent) isExcluded(item *incarnation) bool {
	return slices.ContainsFunc(n.request.ExcludedKeys, func(key string) bool {
		return key == item.key || strings.HasSuffix(key, "/") && strings.HasPrefix(item.key, key)
	})
}

// excludeConflicts returns the request that the writes of plan must satisfy: --skip-conflicts omits each conflict.
func excludeConflicts(request Request, plan Plan) Request {
	request.ExcludedKeys = slices.Clone(request.ExcludedKeys)
	for _, conflict := range plan.SkippedConflicts {
		request.ExcludedKeys = append(request.ExcludedKeys, conflict.Key)
	}
	return request
}

// addFilters gives a rewind command --skip-conflicts, --exclude or a label selector.
func (g *generator) addFilters(command *Command) {
	command.SkipsConflicts = g.drawPercent(60)
	command.Prune = command.Prune || command.Verb == VerbRestore && g.drawPercent(50)
	candidates := filterSlice(g.cluster.incarnations, func(item *incarnation) bool {
		return item.Ref != command.Target && !item.Kind.isContainer()
	})
	if len(candidates) > 0 && g.drawPercent(50) {
		command.Excluded = pickElement(g.random, candidates...).Ref
		if command.Excluded.Kind != command.Target.Kind && g.drawPercent(30) {
			command.Excluded.Name = ""
		}
	}
	if (command.IsNamespaceFlag || command.Target.Name == "") && g.drawPercent(50) {
		command.Selector = groupLabel + pickElement(g.random, "=", "!=") + pickElement(g.random, userNames...)
	}
}
