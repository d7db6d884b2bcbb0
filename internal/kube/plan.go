package kube

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
)

// maxPlanKeys bounds the number of changed keys that one plan examines, and so its memory.
const maxPlanKeys = 200_000

// ErrNoObjects reports that no value that the restore would read or replace is a Kubernetes object. The server's own
// restore then applies.
var ErrNoObjects = errors.New("no Kubernetes object is affected")

// Request describes a restore.
type Request struct {
	Selection Selection
	Filter    Filter
	// Undelete recreates deleted objects, and leaves live ones as they are.
	Undelete bool
	// Revision is the revision to restore. With Undelete, deletions before it are ignored, and zero means the whole
	// window or, for a Namespace or CRD, the moment at which its deletion began.
	Revision int64
	// ObjectOnly omits the content of a Namespace or CRD, and what the garbage collector deleted with an object.
	ObjectOnly bool
	// Prune deletes the objects that did not exist at Revision.
	Prune bool
	// CopyUndecodable restores encrypted and undecodable values byte for byte, instead of refusing them.
	CopyUndecodable bool
	// CopyAll treats every value as a plain one, so that no rule applies.
	CopyAll bool
	// AllowUnchecked copies such a value even if a rule that protects other objects cannot be checked for it.
	AllowUnchecked bool
	// AllowUnreadable writes a value even if the API server may no longer have its encryption provider or key.
	AllowUnreadable bool
	// ReviveCredentials makes the tokens valid again that a deletion or change has revoked.
	ReviveCredentials bool
	// RepeatWork recreates a Job, CronJob or Pod with its old status, so that what it has done since is done again. It
	// also restores the status of a live custom resource whose CRD has no status subresource.
	RepeatWork bool
}

// omitsDependents ignores ObjectOnly in an undo, whose OnlyKeys already omits all dependents that a recreated owner does not need.
func (r *Request) omitsDependents() bool { return r.ObjectOnly && r.Filter.OnlyKeys == nil }

// Plan is a restore that has been checked against the live state, but not applied.
type Plan struct {
	// SourceRevision is the revision that is restored. For an undelete, it is the oldest one that is read.
	SourceRevision int64
	// Steps are in the order of writing.
	Steps []*Step

	store   *Store
	request Request
	// startRevision is the cluster's revision before any change was listed.
	startRevision int64
	// sendsSources is set once a source has left the window, so that the server can no longer copy it.
	sendsSources bool
	// dependents is nil unless the plan may prune an object.
	dependents *dependentIndex
	// reservations holds the values that the last evaluation gives to keys without a step: address allocators, volumes and
	// quotas. A nil value deletes its key. Each key is among the guards of an evaluated step.
	reservations map[string][]byte
	// newestVersions and confirmedKeys cache readNewestVersion and isWriteKeyInUse, under the common prefix of a
	// resource's keys.
	newestVersions map[string]*entry
	confirmedKeys  map[string]bool
	// plannedServices holds the keys of the Services whose steps have a source.
	plannedServices map[string]bool
	// unreadableObjects holds, by key, the undecodable objects that the deleted owners can own at startRevision.
	// earlierUnreadableObjects is that of a plan that was made collectionObservationPeriod earlier, or nil.
	unreadableObjects, earlierUnreadableObjects map[string]unreadableObject
}

func (s *Store) newPlan(request Request) *Plan {
	return &Plan{
		SourceRevision: request.Revision, store: s, request: request, sendsSources: s.backup != nil,
		newestVersions: map[string]*entry{}, confirmedKeys: map[string]bool{}, plannedServices: map[string]bool{},
		unreadableObjects: map[string]unreadableObject{},
	}
}

// NeedsPlan reports whether the server's own restore cannot execute request, even for plain keys.
func (s *Store) NeedsPlan(request Request) bool { return s.backup != nil || !request.Filter.IsEmpty() }

// PlanRestore decides, without writing, what restoring the selection requires.
func (s *Store) PlanRestore(ctx context.Context, request Request) (*Plan, error) {
	plan, err := s.makePlan(ctx, request, nil)
	if err != nil || !plan.needsObservation() {
		return plan, err
	}
	if err := waitForDuration(ctx, collectionObservationPeriod); err != nil {
		return nil, err
	}
	return s.makePlan(ctx, request, plan.unreadableObjects)
}

func (s *Store) makePlan(ctx context.Context, request Request, earlierUnreadableObjects map[string]unreadableObject) (*Plan, error) {
	plan := s.newPlan(request)
	plan.earlierUnreadableObjects = earlierUnreadableObjects
	if request.CopyAll {
		plan.store = &Store{client: s.client, Prefix: s.Prefix, isOpaque: true}
	}
	var err error
	plan.startRevision, err = s.readCurrentRevision(ctx)
	if err != nil {
		return nil, err
	}
	revision, err := plan.findIntactRevision(ctx)
	if err != nil {
		return nil, err
	}
	steps, hasObjects, err := plan.collectSteps(ctx, request.Selection, request.Undelete, revision, "")
	if err == nil && !request.Undelete && !request.Selection.IsSingleKey() {
		steps, err = plan.addIntactContent(ctx, steps, revision)
	}
	if err != nil {
		return nil, err
	}
	if request.Selection.IsSingleKey() && !request.ObjectOnly && len(steps) > 0 {
		content, err := plan.collectContent(ctx, steps[0])
		if err != nil {
			return nil, err
		}
		steps = append(steps, content...)
	}
	err = plan.readIntactSources(ctx, steps)
	if err == nil {
		err = plan.readOwnedRecords(ctx, listDeletedOwners(steps), steps)
	}
	if err == nil {
		err = plan.readLastOwners(ctx, steps)
	}
	if err == nil {
		err = plan.readLaterJobs(ctx, listDeletedOwners(steps), steps)
	}
	if err == nil && request.coversLaterData() {
		err = plan.readDetachedOwners(ctx, slices.DeleteFunc(slices.Clone(steps), func(step *Step) bool { return step.source != nil || !step.hasEarlierDeletion }))
	}
	if err == nil {
		err = plan.readLaterData(ctx, listDeletedOwners(steps), steps)
	}
	if err != nil {
		return nil, err
	}
	cascade, err := plan.collectCascade(ctx, steps)
	if err != nil {
		return nil, fmt.Errorf("find what the garbage collector deleted with the target, which --object-only omits: %w", err)
	}
	steps = append(steps, cascade...)
	if err := plan.readUndeletedOriginals(ctx, steps); err != nil {
		return nil, err
	}
	data, err := plan.collectDataAfterBackup(ctx, steps)
	if err != nil {
		return nil, fmt.Errorf("find the data that was created after the backup, which --object-only omits: %w", err)
	}
	steps = append(steps, data...)
	claims, err := plan.collectReplicaClaims(ctx, steps)
	if err != nil {
		return nil, fmt.Errorf("find the deleted claims of the StatefulSets, which --object-only omits: %w", err)
	}
	steps = append(steps, claims...)
	endpoints, err := plan.collectManualEndpoints(ctx, steps)
	if err != nil {
		return nil, fmt.Errorf("find the Endpoints of the Services that lose their selector, which --object-only omits: %w", err)
	}
	jobs, err := plan.collectJobsAfterBackup(ctx, steps)
	if err != nil {
		return nil, fmt.Errorf("find the Jobs that were created after the backup, which --object-only omits: %w", err)
	}
	runs, err := plan.collectExpiredRuns(ctx, slices.Concat(steps, jobs))
	if err != nil {
		return nil, fmt.Errorf("find the Jobs that their TTL deleted before their CronJob, which --object-only omits: %w", err)
	}
	steps, err = plan.addLaterEndpoints(ctx, slices.Concat(steps, endpoints, jobs, runs))
	if err != nil {
		return nil, fmt.Errorf("find the newer Endpoints of the Services without a selector, which --object-only omits: %w", err)
	}
	steps, err = plan.addSelectorCleanup(ctx, steps)
	if err != nil {
		return nil, fmt.Errorf("find the EndpointSlices of the Services that lose their selector, which --object-only omits: %w", err)
	}
	err = plan.includeRolloutRecords(ctx, steps)
	if err != nil {
		return nil, err
	}
	pending, err := plan.inspectCollector(ctx, steps)
	if err != nil {
		return nil, fmt.Errorf("find the dependents of the deleted objects: %w", err)
	}
	steps = plan.addLiveSteps(steps, pending)
	err = plan.findCompetitors(ctx, steps)
	if err != nil {
		return nil, err
	}
	for _, step := range steps {
		if step.Ref.Path == pathServices {
			plan.plannedServices[step.Key] = step.source != nil
		}
	}
	sortSteps(steps)
	err = plan.refuseChangedSinceRestore(ctx, s, steps)
	if err == nil {
		err = plan.evaluateSteps(ctx, steps)
	}
	if err == nil {
		err = plan.refuseStepsAboveQuota(ctx, steps)
	}
	if err == nil {
		err = plan.refuseOwnersWithoutAdoption(ctx, steps)
	}
	if err != nil {
		return nil, err
	}
	if !hasObjects && !slices.ContainsFunc(steps, func(step *Step) bool { return step.live.isKubernetes() }) {
		if !s.NeedsPlan(request) {
			return nil, ErrNoObjects
		}
		plan.request.Prune = !request.Undelete // As in the server's restore.
		err = plan.evaluateSteps(ctx, steps)
	}
	if err == nil {
		// The evaluation may have read a later version.
		err = plan.refuseChangedSinceRestore(ctx, s, steps)
	}
	if err == nil {
		err = plan.refuseOwnerlessRecords(ctx, steps)
	}
	refuseWorkloadsWithoutClaims(steps)
	sortSteps(steps) // The evaluation has set precedesOwner.
	plan.setSteps(steps)
	return plan, err
}

// findIntactRevision returns the request's revision or, if the Namespace or CRD of a selected set was then terminating
// and had lost part of its content, the last revision before that deletion began.
func (p *Plan) findIntactRevision(ctx context.Context) (int64, error) {
	selection, revision := p.request.Selection, p.request.Revision
	if p.request.Undelete || selection.IsSingleKey() {
		return revision, nil
	}
	containers := []Ref{GetNamespaceRef(p.store.Prefix, selection.Namespace)}
	if selection.Namespace == "" {
		containers = parseKey(p.store.Prefix, selection.Keys.Key+"name").listContainers()
	}
	var steps []*Step
	for _, container := range containers {
		steps = append(steps, &Step{Key: container.GetKey(), readRevision: revision})
	}
	_, err := p.readSources(ctx, steps, false)
	for _, step := range steps {
		revision = min(revision, step.readRevision)
	}
	return revision, err
}

// addIntactContent replaces, for each Namespace or CRD among steps that was terminating at revision, the steps of its
// selected content by those that read it before that deletion began.
func (p *Plan) addIntactContent(ctx context.Context, steps []*Step, revision int64) ([]*Step, error) {
	keys := p.request.Selection.Keys
	for _, container := range slices.Clone(steps) {
		if !container.Ref.HasContent() || container.readRevision >= revision {
			continue
		}
		content, err := p.collectContent(ctx, container)
		if err != nil {
			return nil, err
		}
		isReplaced := map[string]bool{}
		content = slices.DeleteFunc(content, func(step *Step) bool {
			isSelected := step.Key >= keys.Key && (step.Key < keys.RangeEnd || keys.RangeEnd == "\x00") && p.request.Selection.containsKey(step.Key)
			isReplaced[step.Key] = isSelected && step.source != nil
			return !isReplaced[step.Key]
		})
		steps = append(slices.DeleteFunc(steps, func(step *Step) bool { return isReplaced[step.Key] }), content...)
	}
	return steps, nil
}

// readIntactSources sets intactRevision in the steps of deleted objects. Kubernetes deletes a Namespace's Pods first and
// its other types in random order, and controllers record that in the objects that remain. So an undelete reads workloads,
// rollout records and the content of a container among steps at intactRevision, if they existed then.
func (p *Plan) readIntactSources(ctx context.Context, steps []*Step) error {
	contentByKey := map[string][]*Step{}
	for _, step := range steps {
		if step.deletionRevision != 0 && (step.source.isKubernetes() || step.sourceUID != "") && excludedResources[step.Ref.Path] == "" {
			for _, container := range step.Ref.listContainers() {
				contentByKey[container.GetKey()] = append(contentByKey[container.GetKey()], step)
			}
		}
	}
	for key, content := range contentByKey {
		if err := p.setIntactRevisions(ctx, key, content); err != nil {
			return err
		}
	}
	stepsByKey := indexSteps(steps)
	outdated := slices.DeleteFunc(slices.Clone(steps), func(step *Step) bool {
		if !p.request.Undelete || step.intactRevision == 0 {
			return true
		}
		isContent := slices.ContainsFunc(step.Ref.listContainers(), func(container Ref) bool { return stepsByKey[container.GetKey()] != nil })
		isWorkload := step.Ref.Path == pathDeployments || step.Ref.Path == pathStatefulSets
		isChanged := step.source.getModRevision() > step.intactRevision
		return !isRolloutRecordPath(step.Ref.Path) && (!isChanged || !isContent && !isWorkload)
	})
	getIntactRevision := func(step *Step) int64 { return step.intactRevision }
	return p.store.readSteps(ctx, outdated, getIntactRevision, func(ctx context.Context, step *Step, keyValue *mvccpb.KeyValue, err error) error {
		if errors.Is(err, rpctypes.ErrCompacted) {
			return nil
		}
		intact := p.store.newEntry(ctx, keyValue)
		if err != nil || intact.getObject() == nil || intact.object.metadata.GetUID() != step.sourceUID {
			return err
		}
		// Without isLastVersion, readLastOwners reads the last version again.
		step.source, step.sourceUID, step.isLastVersion, step.isModified = nil, "", false, true
		step.readRevision = step.intactRevision
		return p.setSource(ctx, step, intact)
	})
}

// setIntactRevisions sets intactRevision in each step of content at whose readRevision containerKey was terminating.
func (p *Plan) setIntactRevisions(ctx context.Context, containerKey string, content []*Step) error {
	slices.SortFunc(content, func(a, b *Step) int { return cmp.Compare(b.readRevision, a.readRevision) })
	// The steps before pendingCount were read during the run of terminating versions whose oldest known one has markRevision.
	pendingCount, markRevision := 0, int64(0)
	finishPending := func() {
		for _, step := range content[:pendingCount] {
			step.intactRevision = min(cmp.Or(step.intactRevision, markRevision-1), markRevision-1)
		}
		content, pendingCount = content[pendingCount:], 0
	}
	options := client.ListOptions{MaxRevision: content[0].readRevision, WithValues: true, PageSize: searchPageSize}
	for version, err := range p.store.GetClient(options.MaxRevision).ListVersions(ctx, client.SelectKey(containerKey), options) {
		if errors.Is(err, rpctypes.ErrCompacted) {
			break // The oldest deletions leave the window while the plan is made.
		}
		if err != nil {
			return err
		}
		count := pendingCount
		for count < len(content) && content[count].readRevision >= version.GetRevision() {
			count++
		}
		if !isDeletion(version) && p.store.newVersionEntry(ctx, version).isTerminating() {
			pendingCount, markRevision = count, version.GetRevision()
			continue
		}
		intactCount := count - pendingCount
		finishPending()
		if content = content[intactCount:]; len(content) == 0 {
			break
		}
	}
	finishPending()
	return nil
}

func (p *Plan) setSteps(steps []*Step) {
	// A key that was created after the source revision is of no concern if it is gone again, or to an undelete.
	p.Steps = slices.DeleteFunc(steps, func(step *Step) bool {
		return step.source == nil && !step.isFinal && !step.isNamed && (step.live == nil || p.request.Undelete) ||
			step.adopters != nil && step.Action == ActionUnchanged
	})
	var readRevisions []int64
	for _, step := range p.Steps {
		if step.Action.IsWrite() {
			readRevisions = append(readRevisions, step.readRevision)
		} else {
			step.Fields = nil
		}
	}
	if p.request.Undelete && len(readRevisions) > 0 {
		p.SourceRevision = slices.Min(readRevisions)
	}
}

// ListSteps returns the steps whose action matches.
func (p *Plan) ListSteps(matches func(Action) bool) []*Step {
	return slices.DeleteFunc(slices.Clone(p.Steps), func(step *Step) bool { return !matches(step.Action) })
}

// collectContent returns the steps for the objects of a Namespace or CRD. Unless an undelete has a start revision, they
// are all read at the container's revision, before its deletion began to remove them.
func (p *Plan) collectContent(ctx context.Context, container *Step) ([]*Step, error) {
	byDeletion, revision := false, container.readRevision
	if p.request.Undelete && p.request.Revision != 0 {
		byDeletion, revision = true, p.request.Revision
	}
	if !container.Ref.HasContent() || container.source == nil || revision == 0 {
		return nil, nil
	}
	steps, _, err := p.collectSteps(ctx, container.Ref.getContent(), byDeletion, revision, container.Key)
	return steps, err
}

// collectSteps returns a step with its source for each selected key, except omittedKey, that changed after revision
// or, with byDeletion, that was deleted at or after it.
func (p *Plan) collectSteps(
	ctx context.Context, selection Selection, byDeletion bool, revision int64, omittedKey string,
) (steps []*Step, hasObjects bool, err error) {
	steps, err = p.listChangedKeys(ctx, selection, byDeletion, revision, func(key string) bool {
		return key == omittedKey || len(p.request.Filter.Labels) > 0 && excludedResources[parseKey(p.store.Prefix, key).Path] != ""
	})
	if err == nil {
		steps, err = p.filterByLabels(ctx, steps, 0)
	}
	if err != nil {
		return nil, false, err
	}
	hasObjects, err = p.readSources(ctx, steps, byDeletion)
	if err != nil || !byDeletion || selection.IsSingleKey() {
		return steps, hasObjects, err
	}
	terminating, err := p.collectTerminating(ctx, selection, revision)
	terminating = slices.DeleteFunc(terminating, func(step *Step) bool { return step.Key == omittedKey })
	return p.addLiveSteps(steps, terminating), hasObjects || len(terminating) > 0, err
}

func (p *Plan) readSources(ctx context.Context, steps []*Step, byDeletion bool) (hasObjects bool, err error) {
	var foundObject atomic.Bool
	err = p.store.readSteps(ctx, steps, (*Step).getReadRevision, func(ctx context.Context, step *Step, keyValue *mvccpb.KeyValue, err error) error {
		source := p.store.newEntry(ctx, keyValue)
		if source.isKubernetes() {
			foundObject.Store(true)
		}
		step.Ref = p.store.IdentifyKey(step.Key, source.getObject())
		if err == nil {
			err = p.setSource(ctx, step, source)
		}
		return step.ignoreExpiry(byDeletion, err)
	})
	return foundObject.Load(), err
}

// ignoreExpiry returns nil for the oldest deletions of a set, which leave the window while the plan is made. They count
// as never listed.
func (s *Step) ignoreExpiry(byDeletion bool, readErr error) error {
	if byDeletion && !s.isNamed && errors.Is(readErr, rpctypes.ErrCompacted) {
		return nil
	}
	return readErr
}

func (p *Plan) listChangedKeys(
	ctx context.Context, selection Selection, byDeletion bool, revision int64, isOmitted func(key string) bool,
) ([]*Step, error) {
	isNamed := selection.IsSingleKey()
	if isNamed && p.request.Filter.ExcludesKey(selection.Keys.Key) {
		return nil, fmt.Errorf("the target %s is itself excluded", selection.Keys.Key)
	}
	minRevision := revision + 1
	if byDeletion {
		minRevision = max(revision, 1)
	}
	options := client.ListOptions{MinRevision: minRevision, DeletionsOnly: byDeletion}
	if !isNamed {
		options.PageSize = versionPageSize
	}
	var steps []*Step
	stepsByKey := map[string]*Step{}
	for version, err := range p.store.listChanges(ctx, selection, options) {
		if err != nil {
			return nil, err
		}
		key := string(version.GetKey())
		if byDeletion && !isDeletion(version) || isOmitted(key) || p.request.Filter.ExcludesKey(key) {
			continue
		}
		step := stepsByKey[key]
		if step == nil {
			if len(steps) == maxPlanKeys {
				return nil, fmt.Errorf("more than %d of the selected keys have changed: select one namespace or resource type at a time", maxPlanKeys)
			}
			step = &Step{Key: key, readRevision: revision, isNamed: isNamed, isLastVersion: byDeletion}
			if byDeletion {
				step.readRevision = version.GetRevision() - 1
			}
			steps, stepsByKey[key] = append(steps, step), step
		}
		if isDeletion(version) {
			step.deletionCount++
			step.hasEarlierDeletion = step.deletionRevision != 0
			if !step.hasEarlierDeletion {
				step.isDeletedByRestore = version.GetRestoredFrom() != 0
			}
			step.deletionRevision = max(step.deletionRevision, version.GetRevision())
		} else {
			step.isModified = true
		}
		if isNamed && byDeletion {
			break
		}
	}
	if isNamed && !byDeletion && len(steps) == 0 {
		return []*Step{{Key: selection.Keys.Key, readRevision: revision, isNamed: true}}, nil
	}
	if !byDeletion && len(steps) == 0 {
		// The list omits the changes that have left the window, and no source is read that would reveal it.
		_, err := p.store.GetClient(revision).GetCommitTime(ctx, revision)
		return nil, err
	}
	if isNamed && len(steps) == 0 {
		// The key was not deleted. Its live version, which revision zero reads, shows whether it is terminating.
		steps = append(steps, &Step{Key: selection.Keys.Key, isNamed: true})
	}
	return steps, nil
}

func isDeletion(version *historypb.Version) bool {
	return version.GetOperation() == historypb.Operation_OPERATION_DELETE
}

// setSource makes the decisions that the old version alone determines. A terminating version would be deleted again,
// together with its content, so it is replaced by the last version before the deletion began.
func (p *Plan) setSource(ctx context.Context, step *Step, source *entry) error {
	if source == nil {
		return nil
	}
	if source.object != nil && step.sourceUID == "" {
		step.sourceUID = source.object.metadata.GetUID()
		step.setLastVersion(source)
		step.sourceOwnerCount = len(step.ownerUIDs)
	}
	reason, err := p.store.findExclusionAt(ctx, step.Ref, source, step.readRevision)
	if err != nil {
		return err
	}
	if reason != "" && !step.isRolloutRecord {
		step.setAction(ActionSkip, "%s", reason)
		step.isFinal = true
		return nil
	}
	if !source.isTerminating() {
		step.source = source
		return nil
	}
	nextRevision := source.ModRevision
	options := client.ListOptions{MaxRevision: step.readRevision, WithValues: true, PageSize: searchPageSize}
	for version, err := range p.store.GetClient(step.readRevision).ListVersions(ctx, client.SelectKey(step.Key), options) {
		if err != nil {
			return err
		}
		if !isDeletion(version) {
			earlier := p.store.newVersionEntry(ctx, version)
			if earlier.object == nil || earlier.object.metadata.GetUID() != source.object.metadata.GetUID() {
				break
			}
			if !earlier.isTerminating() {
				step.source, step.readRevision = earlier, nextRevision-1
				return nil
			}
		}
		nextRevision = version.GetRevision()
	}
	step.setAction(ActionConflict, "its deletion began before the history window, and a terminating version would be deleted again")
	step.isFinal = true
	return nil
}

// findLastVersion returns the last retained version of key that matches, or nil. A maxRevision of zero is no bound.
func (s *Store) findLastVersion(ctx context.Context, key string, maxRevision int64, matches func(*Object) bool) (*entry, error) {
	options := client.ListOptions{MaxRevision: maxRevision, WithValues: true, PageSize: searchPageSize}
	for version, err := range s.GetClient(maxRevision).ListVersions(ctx, client.SelectKey(key), options) {
		if err != nil {
			return nil, err
		}
		found := s.newVersionEntry(ctx, version)
		if found.object != nil && matches(found.object) {
			return found, nil
		}
	}
	return nil, nil
}
