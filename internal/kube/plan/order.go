package plan

import (
	"cmp"
	"slices"

	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/internal/kube"
)

// maxOwnerDepth ends a walk along owner references that form a cycle.
const maxOwnerDepth = 16

// writeOrder lists the resources that others need, in the order in which they are written. The remaining ones follow.
// ServiceAccounts come early, before the controller can create a new "default" account in a restored Namespace.
var writeOrder = []string{
	kube.PathCRDs, kube.PathNamespaces, kube.PathServiceAccounts, "clusterroles", "roles", "clusterrolebindings",
	"rolebindings", "priorityclasses", "storageclasses", "limitranges", kube.PathQuotas, "networkpolicies",
	kube.PathServiceCIDRs, kube.PathConfigMaps, kube.PathSecrets, kube.PathVolumes, kube.PathClaims, kube.PathServices,
	kube.PathControllerRevisions, kube.PathReplicaSets,
}

// GetWriteOrder returns a number that is lower for the resource with path than for the resources that need it.
func GetWriteOrder(path string) int {
	if order := slices.Index(writeOrder, path); order >= 0 {
		return order
	}
	return len(writeOrder)
}

// Placement is the position of a step among the others.
type Placement struct {
	// EvaluationIndex is above those of the step's owners.
	EvaluationIndex int
	// Tree is common to the steps that must be written in one batch, because they refer to each other.
	Tree *Step
	// IsDelayed is true if Tree includes a step that NeedsDelay or has an AwaitedDefinition.
	IsDelayed bool
	// AwaitedDefinition is the step that recreates the CRD of an owner. The garbage collector looks owners up through
	// the API, and takes one for deleted while its type is not served.
	AwaitedDefinition *Step
	// IsDetached is true if the step can be in another batch than its owners, because their tree is too large for one.
	IsDetached bool
}

// The phases of a plan, in the order of writing.
const (
	phaseCompetitors = iota
	phaseMain
	phaseDelayed
	phaseWithoutSource
)

type rank struct {
	phase, depth, order int
	key                 string
}

func compareRanks(a, b rank) int {
	if order := cmp.Or(a.phase-b.phase, a.depth-b.depth, a.order-b.order); order != 0 {
		return order
	}
	return cmp.Compare(a.key, b.key)
}

// SortForEvaluation puts owners before their dependents, and sets EvaluationIndex.
func SortForEvaluation(steps []*Step) {
	sortSteps(steps, func(*Step) bool { return true })
	for index, step := range steps {
		step.EvaluationIndex = index
	}
}

// SortForWriting orders evaluated steps, and sets Tree and IsDelayed. Data and rollout records precede their owners, so
// that a controller which sees an owner can already have seen them.
func SortForWriting(steps []*Step) {
	assignTrees(steps)
	sortSteps(steps, func(step *Step) bool {
		return !step.Ref.IsData() && (!step.IsRolloutRecord || step.Action == kube.ActionSkip)
	})
}

func sortSteps(steps []*Step, followsOwners func(*Step) bool) {
	depths, isPrunedFirst := computeDepths(steps, followsOwners), findPrunedCompetitors(steps)
	computeRank := func(step *Step) rank {
		order := GetWriteOrder(step.Ref.Path)
		switch {
		case isPrunedFirst[step]:
			return rank{phaseCompetitors, depths[step], order, step.Key}
		case step.Source == nil && step.Action == kube.ActionDelete:
			return rank{phaseWithoutSource, depths[step], -order, step.Key}
		case step.Source == nil && !step.IsNamed:
			return rank{phaseWithoutSource, 0, -order, step.Key}
		case step.IsDelayed:
			return rank{phaseDelayed, depths[step], order, step.Key}
		}
		return rank{phaseMain, depths[step], order, step.Key}
	}
	type rankedStep struct {
		rank
		step *Step
	}
	ranked := make([]rankedStep, len(steps))
	for index, step := range steps {
		ranked[index] = rankedStep{computeRank(step), step}
		if owners := slices.Concat(step.Adopters, step.DeletedOwners); len(owners) > 0 && !step.PrecedesOwner {
			last := slices.MaxFunc(owners, func(a, b *Step) int { return compareRanks(computeRank(a), computeRank(b)) })
			ranked[index].rank = computeRank(last)
			ranked[index].key += "\x00" + step.Key
		}
	}
	slices.SortFunc(ranked, func(a, b rankedStep) int { return compareRanks(a.rank, b.rank) })
	for index := range ranked {
		steps[index] = ranked[index].step
	}
}

// getVersion returns the version that the step writes or, without one, the version that it may delete.
func (s *Step) getVersion() *kube.Entry { return cmp.Or(s.Source, s.Live) }

// indexOwners returns the steps of the owners of each step that has some. Both have a source, or neither has.
func indexOwners(steps []*Step) map[*Step][]*Step {
	byUID, owners := make(map[types.UID]*Step, len(steps)), map[*Step][]*Step{}
	for _, step := range steps {
		if object := step.getVersion().GetObject(); object != nil {
			byUID[kube.GetUIDPrefix(object.Metadata.GetUID())] = step
		}
	}
	for _, step := range steps {
		var uids []types.UID
		for _, reference := range step.getVersion().ListOwners() {
			uids = append(uids, reference.UID)
		}
		for _, later := range step.OtherOwners {
			uids = append(uids, later.UID)
		}
		for _, uid := range uids {
			owner := byUID[kube.GetUIDPrefix(uid)]
			// A live owner exists in any order, and its own source can have the references of another revision.
			if owner != nil && owner != step && (owner.Source == nil) == (step.Source == nil) &&
				(owner.Source == nil || owner.IsReversed()) {
				owners[step] = append(owners[step], owner)
			}
		}
	}
	return owners
}

// addOwnedContainers adds to owners, for each step, its Namespace and its CRD if these have owners.
func addOwnedContainers(steps []*Step, owners map[*Step][]*Step) {
	containers := map[kube.Ref]*Step{}
	for step := range owners {
		if step.Ref.HasContent() && step.Source != nil {
			containers[step.Ref] = step
		}
	}
	for index := 0; index < len(steps) && len(containers) > 0; index++ {
		for _, ref := range steps[index].Ref.ListContainers() {
			if container := containers[ref]; container != nil && steps[index].Source != nil {
				owners[steps[index]] = append(owners[steps[index]], container)
			}
		}
	}
}

// computeDepths returns the length of the chain of parents that must precede each step. Owners are also pruned first,
// so that a prune is an ordinary cascade.
func computeDepths(steps []*Step, followsOwners func(*Step) bool) map[*Step]int {
	parents, depths := indexOwners(steps), map[*Step]int{}
	addOwnedContainers(steps, parents)
	for pass, isChanged := 0, true; isChanged && pass < maxOwnerDepth; pass++ {
		isChanged = false
		for _, step := range steps {
			for _, parent := range parents[step] {
				if depths[step] <= depths[parent] &&
					(step.Source == nil || parent.Ref.HasContent() || followsOwners(step)) {
					depths[step], isChanged = depths[parent]+1, true
				}
			}
		}
	}
	return depths
}

// assignTrees unites the writes that refer to each other. No controller replaces what a Namespace or CRD owns, so these
// only need to be written first, unless they have an owner themselves.
func assignTrees(steps []*Step) {
	for _, step := range steps {
		step.Tree = step
	}
	findTree := func(step *Step) *Step {
		for step.Tree != step {
			step, step.Tree = step.Tree, step.Tree.Tree
		}
		return step
	}
	parents := indexOwners(steps)
	setAwaitedDefinitions(steps, parents)
	addOwnedContainers(steps, parents)
	for _, step := range steps {
		if !step.Action.IsWrite() || step.PrecedesOwner {
			continue
		}
		recreated := slices.DeleteFunc(slices.Clone(parents[step]), func(parent *Step) bool {
			return step.IsDetached || !parent.Action.IsWrite() || !parent.IsReversed() ||
				parent.Ref.HasContent() && len(parents[parent]) == 0
		})
		for _, other := range slices.Concat(recreated, step.Adopters, step.DeletedOwners) {
			if other.Tree != nil {
				findTree(step).Tree = findTree(other)
			}
		}
	}
	isDelayed := map[*Step]bool{}
	for _, step := range steps {
		if step.Tree = findTree(step); step.NeedsDelay() || step.AwaitedDefinition != nil {
			isDelayed[step.Tree] = true
		}
	}
	for _, step := range steps {
		step.IsDelayed = isDelayed[step.Tree]
	}
}

// setAwaitedDefinitions sets AwaitedDefinition in the recreated custom resources that a written object refers to.
func setAwaitedDefinitions(steps []*Step, owners map[*Step][]*Step) {
	definitions := map[string]*Step{}
	for _, step := range steps {
		if step.Ref.Path == kube.PathCRDs && step.Action == kube.ActionCreate {
			definitions[step.Ref.Name] = step
		}
	}
	for _, step := range steps {
		for _, owner := range owners[step] {
			if !step.Action.IsWrite() || owner.Action != kube.ActionCreate || owner.AwaitedDefinition != nil {
				continue
			}
			if owner.AwaitedDefinition = definitions[owner.Ref.GetTypeName()]; owner.AwaitedDefinition != nil {
				owner.AddDetail("written with its dependents once the API servers serve its CRD")
			}
		}
	}
}

// GroupByTree moves the steps of each tree, in their order, to the position of its last one. It first detaches the
// writes of each tree that exceedsBatch, so that only adoptions stay with their owners.
func GroupByTree(steps []*Step, exceedsBatch func(writes []*Step) bool) {
	writesByTree := map[*Step][]*Step{}
	for _, step := range steps {
		if step.Action.IsWrite() {
			writesByTree[step.Tree] = append(writesByTree[step.Tree], step)
		}
	}
	for _, writes := range writesByTree {
		if len(writes) > 1 && exceedsBatch(writes) {
			for _, step := range writes {
				step.IsDetached, step.MayLoseOwners = true, true
			}
		}
	}
	assignTrees(steps)
	lastIndexes := make(map[*Step]int, len(steps))
	for index, step := range steps {
		lastIndexes[step.Tree] = index
	}
	slices.SortStableFunc(steps, func(a, b *Step) int { return lastIndexes[a.Tree] - lastIndexes[b.Tree] })
}

// findPrunedCompetitors returns the competitors without a source, and their descendants without one. The garbage
// collector would delete those before a later batch does.
func findPrunedCompetitors(steps []*Step) (isFound map[*Step]bool) {
	var found []*Step
	byOwner, isFound := map[types.UID][]*Step{}, map[*Step]bool{}
	for _, step := range steps {
		if step.Source != nil {
			continue
		}
		if step.IsCompetitor {
			found = append(found, step)
		}
		for _, owner := range step.Live.ListOwners() {
			byOwner[owner.UID] = append(byOwner[owner.UID], step)
		}
	}
	for ; len(found) > 0; found = found[1:] {
		step := found[0]
		if !isFound[step] && step.Live.GetObject() != nil {
			found = append(found, byOwner[step.Live.Object.Metadata.GetUID()]...)
		}
		isFound[step] = true
	}
	return isFound
}
