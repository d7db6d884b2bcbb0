package kube

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	"k8s.io/apimachinery/pkg/types"
)

// Action is what a Step does.
type Action string

// The actions, of which the first three write.
const (
	ActionCreate Action = "create"
	ActionUpdate Action = "update"
	ActionDelete Action = "delete"
	// ActionUnchanged marks a key that is already in the requested state.
	ActionUnchanged Action = "unchanged"
	// ActionSkip marks a key that a restore leaves out by design.
	ActionSkip Action = "skip"
	// ActionConflict marks a key that should be restored, but cannot be restored safely.
	ActionConflict Action = "conflict"
)

// IsWrite reports whether the action changes its key.
func (a Action) IsWrite() bool { return a == ActionCreate || a == ActionUpdate || a == ActionDelete }

// Step is the decision about one key.
type Step struct {
	Key    string
	Ref    Ref
	Action Action
	// Details gives the reason for a skip or conflict, and what an operator should know about a write.
	Details []string
	// Fields lists the paths that an update changes.
	Fields []string

	// source is the version to restore, as read at readRevision. It is nil if the key was absent or is excluded.
	source       *entry
	readRevision int64
	// sourceUID is that of the version at readRevision, even if it is excluded. lastUID and wasTerminating describe the
	// version before deletionRevision. ownerUIDs holds the owners of both versions, or the result of readDetachedOwners.
	sourceUID, lastUID types.UID
	ownerUIDs          []types.UID
	wasTerminating     bool
	// hadDependents is true if the garbage collector may have cached sourceUID as absent.
	hadDependents bool
	// unreadableDependent is a live, undecodable object that the deleted one may have owned. isCollectionPending is true if
	// the garbage collector may not yet have processed it.
	unreadableDependent *Ref
	isCollectionPending bool
	// replicaClaimKeys holds the claims that the plan has seen live for the replicas that the step adds to a StatefulSet.
	replicaClaimKeys []string
	// requiresVolume marks the claim of an added replica that is skipped if its volume is absent or terminating.
	requiresVolume bool
	// hasLiveSelector marks live Endpoints whose live Service has a selector, so that the endpoints controller updates them.
	hasLiveSelector bool
	// selectorService is set for an object that is deleted or emptied because that Service loses its selector. selectorObjectKeys holds,
	// for that Service, the keys of listSelectorObjects at the time of the plan.
	selectorService    *Step
	selectorObjectKeys map[string]bool
	// restoresStatus is a result of shouldRestoreStatus.
	restoresStatus bool
	// isRolloutRecord marks a ReplicaSet or ControllerRevision that is restored, or has survived, although it has a controller.
	isRolloutRecord bool
	// isHeld marks a deleted workload whose controller must see its rollout records first. It is written last, after informerDelay.
	isHeld bool
	// competitors holds, for a held workload, a step for each live or planned workload that would adopt its rolloutRecords
	// during informerDelay. isCompetitor marks such a step, whose prune is written first.
	rolloutRecords, competitors []*Step
	isCompetitor                bool
	// precedesOwner marks data that is written before, and without a reference to, an owner that the plan recreates.
	// followsOwner marks an adoption, or the claim of a Pod, which is written in one batch with its owner.
	precedesOwner, followsOwner bool
	// adopters is set for a live object whose references to these deleted owners are updated. Such a step isOptional if
	// the restore may proceed after the garbage collector has deleted the object, and isDropped once that has happened.
	// A step whose lease ends before its write isDropped too.
	adopters              []*Step
	isOptional, isDropped bool
	// deletedOwners replaces adopters for a retained dependent that the plan also restores.
	deletedOwners []*Step
	// survivors are the live direct dependents of a deleted owner that are neither terminating nor pruned.
	survivors []*liveDependent
	// isCounted marks the adoption of a Pod whose result its Job's status includes. countedOrphans holds, for a Job, the
	// ownerless Pods of that kind.
	isCounted      bool
	countedOrphans []*Step
	// countingJob is set for a Pod among the countedOrphans of that Job.
	countingJob *Step
	// interruptedJobs holds, for a CronJob, the unfinished Jobs that are recreated with it.
	interruptedJobs []*Step
	// isExpiredRun marks a Job that the deletion of its Pods finished, and that its TTL deleted shortly before its CronJob.
	isExpiredRun bool
	// laterDataOwner is the absent object, this one or an ancestor, with which readLaterData recreates the data that this
	// one owned. laterOwnerUIDs holds, for that object, its deleted descendants that were created after readRevision.
	laterDataOwner *Step
	laterOwnerUIDs []types.UID
	// hasPendingCleanup marks a deleted Job from whose Pods the controller is still removing the tracking finalizer.
	hasPendingCleanup bool
	// deletionRevision is that of the key's last deletion after readRevision, or zero. isModified is true if the key may
	// also have been put after readRevision.
	deletionRevision int64
	isModified       bool
	// hasEarlierDeletion is true if the listed changes of the key include a deletion before deletionRevision.
	hasEarlierDeletion bool
	// isDeletedByRestore is true if a restore wrote the deletion at deletionRevision.
	isDeletedByRestore bool
	// intactRevision is the last revision before the deletion of the object's Namespace or CRD began, if that was
	// terminating when the object was read, or else zero.
	intactRevision int64
	// latest is the last version of an absent object before its deletion began, or nil if that is the source.
	latest *entry
	// uninterruptedJob is a result of findUninterruptedJob.
	uninterruptedJob *entry
	isLatestRead     bool
	// isLatestExpired is true if the object was deleted after the backup and before the cluster's window.
	isLatestExpired bool
	labelMatch      labelMatch
	// isLastVersion is true if readRevision was chosen as the last one before the deletion.
	isLastVersion bool
	// cascadeOwner is set for a key outside the selection, and names the selected object with which it was deleted.
	cascadeOwner *Step
	// newUID is the UID with which the object is recreated, or empty if it keeps its own.
	newUID types.UID
	// isNamed marks the key that the request names: a skip of it is a conflict. isFinal marks a decision that does not
	// depend on the live state.
	isNamed, isFinal bool
	// hasRebuiltOwner keeps a result of isDataOfRebuiltOwner, because the owner's versions can leave the window.
	hasRebuiltOwner bool
	// writtenRevision is the revision at which Apply wrote the step, or zero.
	writtenRevision int64
	// live is the current version, and merged the source adapted to it, or nil if the source needs no adaptation.
	live     *entry
	merged   []byte
	mergeErr error
	// value and guards are results of the last evaluation. A nil value copies the source.
	value  []byte
	guards map[string]int64
	// allocationRevision, if not zero, is a revision after which no object of the step's resource may have been created.
	allocationRevision int64
	// sourceOwnerCount and lastOwnerCount count the owner references of the source, which are first in ownerUIDs, and of the last version.
	sourceOwnerCount, lastOwnerCount int
	// deletionCount is the number of deletions of Key that listChangedKeys has listed.
	deletionCount int
}

// GetSourceRevision returns the revision that wrote the version to restore, or zero.
func (s *Step) GetSourceRevision() int64 { return s.source.getModRevision() }

func (s *Step) getReadRevision() int64 { return s.readRevision }

func (s *Step) getLatest() *entry { return cmp.Or(s.latest, s.source) }

// setLastVersion records what the garbage collector saw in last, which must be decodable.
func (s *Step) setLastVersion(last *entry) {
	s.lastUID, s.wasTerminating = last.object.metadata.GetUID(), last.isTerminating()
	s.lastOwnerCount = len(last.listOwners())
	for _, owner := range last.object.metadata.GetOwnerReferences() {
		if !slices.Contains(s.ownerUIDs, owner.UID) {
			s.ownerUIDs = append(s.ownerUIDs, owner.UID)
		}
	}
}

// setLive does the costly part of evaluating an update, because it runs in parallel and once per live version.
func (s *Step) setLive(live *entry) {
	s.live, s.merged, s.mergeErr = live, nil, nil
	if s.adopters != nil || s.source.getObject() == nil || live.getObject() == nil || live.isEquivalent(s.source) {
		return
	}
	s.merged, s.mergeErr = mergeWithLive(s.source.object, live.object, false)
	if merged, err := Decode(s.Key, s.merged); err == nil && s.Fields == nil {
		s.Fields = DescribeChange(live.object, merged).Fields
	}
	if bytes.Equal(s.merged, s.source.object.value) {
		s.merged = nil
	}
}

func (s *Step) setAction(action Action, format string, arguments ...any) {
	if action == ActionSkip && s.isNamed {
		action = ActionConflict
	}
	s.Action, s.Details = action, []string{fmt.Sprintf(format, arguments...)}
}

func (s *Step) addDetail(format string, arguments ...any) {
	s.Details = append(s.Details, fmt.Sprintf(format, arguments...))
}

// writeOrder lists the resources that others need, in the order in which they are written. The remaining ones follow.
// ServiceAccounts come early, before the controller can create a new "default" account in a restored Namespace.
var writeOrder = []string{
	pathCRDs, pathNamespaces, pathServiceAccounts, "clusterroles", "roles", "clusterrolebindings", "rolebindings",
	"priorityclasses", "storageclasses", "limitranges", pathQuotas, "networkpolicies", pathServiceCIDRs,
	pathConfigMaps, pathSecrets, pathVolumes, pathClaims, pathServices, pathControllerRevisions, pathReplicaSets,
}

// sortSteps puts owners before their dependents, except those with precedesOwner, then follows writeOrder. Keys without
// a source come last, except those of findPrunedCompetitors.
func sortSteps(steps []*Step) {
	byUID, byKey := map[types.UID]*Step{}, map[string]*Step{}
	for _, step := range steps {
		if object := step.source.getObject(); object != nil {
			byUID[getUIDPrefix(object.metadata.GetUID())], byKey[step.Key] = step, step
		}
	}
	depths, isPrunedFirst := computeDepths(steps, byUID, byKey), findPrunedCompetitors(steps)
	type rank struct {
		depth, order int
		key          string
	}
	computeRank := func(step *Step) rank {
		order := slices.Index(writeOrder, step.Ref.Path)
		if order < 0 {
			order = len(writeOrder)
		}
		if isPrunedFirst[step] {
			return rank{-1, order, step.Key}
		}
		if step.source == nil && !step.isNamed {
			return rank{math.MaxInt, -order, step.Key}
		}
		return rank{depths[step], order, step.Key}
	}
	compareRanks := func(a, b rank) int {
		return cmp.Or(cmp.Compare(a.depth, b.depth), cmp.Compare(a.order, b.order), cmp.Compare(a.key, b.key))
	}
	ranks := make(map[*Step]rank, len(steps))
	for _, step := range steps {
		owners := slices.Concat(step.adopters, step.deletedOwners)
		if step.isRolloutRecord && step.precedesOwner {
			owners = nil
		}
		if owners == nil && step.Ref.Path == pathClaims && step.source != nil && len(step.ownerUIDs) == 1 {
			if pod := byUID[getUIDPrefix(step.ownerUIDs[0])]; pod != nil && pod.Ref.Path == pathPods {
				owners = []*Step{pod}
			}
		}
		ranks[step], step.followsOwner = computeRank(step), len(owners) > 0
		if step.followsOwner {
			last := computeRank(slices.MaxFunc(owners, func(a, b *Step) int { return compareRanks(computeRank(a), computeRank(b)) }))
			ranks[step] = rank{last.depth, last.order, last.key + "\x00" + step.Key}
		}
	}
	slices.SortFunc(steps, func(a, b *Step) int { return compareRanks(ranks[a], ranks[b]) })
}

// computeDepths returns the length of the chain of owners that must precede each step, or its Namespace or CRD.
func computeDepths(steps []*Step, byUID map[types.UID]*Step, byKey map[string]*Step) map[*Step]int {
	const maxOwnerDepth = 16 // Ends the walk if owner references form a cycle.
	depths := map[*Step]int{}
	for pass, isChanged := 0, true; isChanged && pass < maxOwnerDepth; pass++ {
		isChanged = false
		for _, step := range steps {
			if step.source == nil {
				continue
			}
			depth := depths[step]
			if step.isHeld {
				depth = max(depth, maxOwnerDepth)
			}
			for _, container := range step.Ref.listContainers() {
				depth = max(depth, depths[byKey[container.GetKey()]])
			}
			for _, reference := range step.source.listOwners() {
				if owner := byUID[getUIDPrefix(reference.UID)]; owner != nil && (!step.precedesOwner || owner.keepsDataAttached()) {
					depth = max(depth, depths[owner]+1)
				}
			}
			isChanged, depths[step] = isChanged || depth != depths[step], depth
		}
	}
	return depths
}
