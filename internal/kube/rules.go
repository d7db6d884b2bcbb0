package kube

import (
	"context"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

// excludedResources are never restored, for the reason given.
var excludedResources = map[string]string{
	pathEvents:             "Events are not restored",
	pathLeases:             "Leases are renewed by their holders",
	"leasecandidates":      "Leases are renewed by their holders",
	"masterleases":         "maintained by the API server",
	"peerserverleases":     "maintained by the API server",
	pathIPAddresses:        "maintained by the API server",
	pathRanges:             "an allocation table that all Services share",
	"storageversions":      "maintained by the API server",
	"csinodes":             "published by the kubelet",
	"csistoragecapacities": "published by its driver",
	"resourceslices":       "published by its driver",
	"volumeattachments":    "rebuilt for the Pods that use the volume now",
}

// requestResources are never restored either, but users write them, so their changes are not routine.
var requestResources = []string{
	"certificatesigningrequests", "podcertificaterequests", "evictionrequests", "evictions", "resourcepoolstatusrequests",
	"storageversionmigrations",
}

// dataResources hold data that no controller can rebuild, so they are restored even if a controller owns them.
var dataResources = []string{pathConfigMaps, pathSecrets, pathClaims, pathVolumes}

// findExclusion returns the reason to leave an object to the control plane, or "". object is nil if undecodable.
func findExclusion(ref Ref, object *Object) string {
	if reason := excludedResources[ref.Path]; reason != "" {
		return reason
	}
	if ref.Path == pathConfigMaps && ref.Name == "kube-root-ca.crt" {
		return "published by the control plane"
	}
	if object == nil || slices.Contains(dataResources, ref.Path) || ref.HasContent() {
		return ""
	}
	if ref.Path == pathEndpoints && object.metadata.GetLabels()["endpoints.kubernetes.io/managed-by"] != "" {
		return reasonSelector
	}
	if controller := metav1.GetControllerOfNoCopy(object.metadata); controller != nil {
		if ref.Path == pathJobs && controller.Kind == "CronJob" {
			return "left to its CronJob, which does not repeat a run; kubectl create job --from starts another"
		}
		return "rebuilt by the " + controller.Kind + " that controls it"
	}
	return ""
}

const reasonSelector = "rebuilt from the selector of its Service"

func findEntryExclusion(ref Ref, version *entry) string {
	reason := findExclusion(ref, version.object)
	switch {
	case slices.Contains(requestResources, ref.Path):
		return "a one-time request, which could be executed again; create a new one through the API"
	case reason == "" && version.Lease != 0 && version.isKubernetes():
		return reasonLease
	case string(version.Key) == "compact_rev_key":
		return "maintained by the API server"
	}
	return reason
}

// evaluation checks steps, in the order of writing, against the live state and the steps before them.
type evaluation struct {
	*Plan
	// written holds the earlier steps that create or update their key.
	written map[string]*Step
	// live caches current versions, and customResources and allocators the state of one prefix each.
	live            map[string]*entry
	customResources map[string][]*Resource
	allocators      map[string]*addressAllocator
	// holders and providers describe the live objects of one resource each, under the common prefix of their keys.
	holders   map[string]holderTable
	providers map[string]*providerSet
	// holderRevision precedes all scans for holders. unassignedNodes are the live Nodes without a Pod CIDR.
	holderRevision  int64
	unassignedNodes []*entry
	// assignedNodeStep is an earlier step that claims a Pod CIDR, and unassignedNodeStep one that creates a Node without any.
	assignedNodeStep, unassignedNodeStep *Step
	// reservedEdits holds the edits of reserveEdit by key.
	reservedEdits map[string]func(*document)
	// definitions caches decoded CRDs, which can be large and have many objects.
	definitions map[*entry]*definition
	// deletionStarts caches findDeletionStart.
	deletionStarts map[*Step]deletionStart
	// err is the first failed read. It invalidates every decision.
	err error
}

func (p *Plan) newEvaluation() *evaluation {
	p.reservations = map[string][]byte{}
	return &evaluation{
		Plan: p, written: map[string]*Step{}, live: map[string]*entry{}, customResources: map[string][]*Resource{},
		allocators: map[string]*addressAllocator{}, holders: map[string]holderTable{}, providers: map[string]*providerSet{},
		definitions: map[*entry]*definition{}, reservedEdits: map[string]func(*document){}, deletionStarts: map[*Step]deletionStart{},
	}
}

func (p *Plan) evaluateSteps(ctx context.Context, steps []*Step) error {
	steps = slices.DeleteFunc(slices.Clone(steps), func(step *Step) bool { return step.isFinal })
	e := p.newEvaluation()
	e.err = p.store.readLiveVersions(ctx, steps)
	if e.err == nil {
		e.err = p.store.readLatestVersions(ctx, steps)
	}
	for _, step := range steps {
		e.live[step.Key] = step.live
		if step.source == nil && step.live != nil {
			step.Ref = p.store.IdentifyKey(step.Key, step.live.object)
		}
	}
	if e.err == nil {
		e.err = e.updateDependents(ctx, steps)
	}
	for index := 0; index < len(steps) && e.err == nil; index++ {
		step := steps[index]
		step.Action, step.Details, step.value, step.guards = ActionUnchanged, nil, nil, map[string]int64{}
		step.allocationRevision = 0
		if step.selectorService != nil {
			e.evaluateSelectorCleanup(ctx, step)
			continue
		}
		if step.source == nil {
			e.evaluateRemoval(ctx, step)
			e.reserveAllocations(ctx, step)
			continue
		}
		if step.adopters != nil {
			e.evaluateAdoption(ctx, step, step.adopters, step.live.getObject())
			continue
		}
		e.evaluateWrite(ctx, step)
		if step.Action.IsWrite() {
			e.written[step.Key] = step
		}
		e.adoptRetainedDependent(ctx, step)
	}
	e.moveReservedEdits(steps)
	e.encodeBitmaps()
	return e.err
}

func (e *evaluation) getLive(ctx context.Context, key string) *entry {
	live, isCached := e.live[key]
	if isCached || e.err != nil {
		return live
	}
	var keyValues []*mvccpb.KeyValue
	if keyValues, e.err = e.store.readKeys(ctx, clientv3.OpGet(key)); e.err == nil {
		live = e.store.newEntry(ctx, keyValues[0])
		e.live[key] = live
	}
	return live
}

// scanLive visits the live versions of the keys under prefix.
func (e *evaluation) scanLive(ctx context.Context, prefix string, visit func(*mvccpb.KeyValue)) {
	if e.err == nil {
		e.err = e.store.scanPrefix(ctx, prefix, visit)
	}
}

// getResult returns the version that key will have after the earlier steps.
func (e *evaluation) getResult(ctx context.Context, key string) *entry {
	if step := e.written[key]; step != nil {
		return step.source
	}
	return e.getLive(ctx, key)
}

// evaluateRemoval handles a key that did not exist at the source revision.
func (e *evaluation) evaluateRemoval(ctx context.Context, step *Step) {
	if step.live == nil {
		return
	}
	switch reason := e.findLiveExclusion(ctx, step.Ref, step.live); {
	case reason != "":
		step.setAction(ActionSkip, "%s", reason)
		return
	case !e.request.Prune:
		step.setAction(ActionSkip, "created after revision %d; --prune deletes it", step.readRevision)
		return
	case step.countingJob != nil && step.countingJob.Action == ActionCreate && step.countingJob.guards[step.Key] != 0:
		step.setAction(ActionSkip, "the recreated %s adopts it and counts its result", step.countingJob.Ref)
		return
	case e.refuseUndecodable(step, step.live):
	case needsFinalization(step.Ref, step.live.object):
		step.setAction(ActionConflict, "deleting it here would bypass its finalizers; use kubectl delete")
	case e.refuseUncheckedDeletion(step):
	default:
		step.setAction(ActionDelete, "created after revision %d", step.readRevision)
	}
	if step.live.object != nil {
		e.dependents.checkDeletion(step, e.request.AllowUnchecked)
		e.checkEndpointsDeletion(ctx, step)
	}
}

// refuseUncheckedDeletion marks a conflict if the live version is an object whose finalizers and UID cannot be read.
func (e *evaluation) refuseUncheckedDeletion(step *Step) (isRefused bool) {
	isRefused = step.live.isKubernetes() && step.live.object == nil && !e.request.AllowUnchecked && !e.isAsRestored(step)
	if isRefused {
		step.refuseUnchecked("its deletion could bypass finalizers or extend to older objects: " + step.live.decodeErr.Error())
	}
	return isRefused
}

func needsFinalization(ref Ref, object *Object) bool {
	return ref.HasContent() || object != nil && len(object.metadata.GetFinalizers()) > 0
}

// refuseUndecodable marks a conflict if the rules cannot be checked for version. A Namespace or CRD is never copied
// unseen, because its last version is terminating.
func (e *evaluation) refuseUndecodable(step *Step, version *entry) (isRefused bool) {
	if step.labelMatch.isUnreadable && version.isKubernetes() && version.object == nil {
		step.setAction(ActionConflict, "its labels cannot be read: %v; --exclude omits it", version.decodeErr)
		return true
	}
	if !version.isKubernetes() || version.object != nil || e.request.CopyUndecodable && !step.Ref.HasContent() {
		return false
	}
	step.setAction(ActionConflict, "%v; --raw restores it byte for byte", version.decodeErr)
	if step.Ref.HasContent() {
		step.setAction(ActionConflict, "%v; restore its key with --raw to a revision before its deletion began", version.decodeErr)
	}
	return true
}

func (e *evaluation) evaluateWrite(ctx context.Context, step *Step) {
	source, live := step.source.object, step.live.getObject()
	// A named Namespace or CRD has a step whatever its labels are, because its selected content may need it.
	keepsLive := e.request.Undelete || step.cascadeOwner != nil || len(e.request.Filter.Labels) > 0 && !step.labelMatch.mayMatch()
	step.restoresStatus = !keepsLive && e.shouldRestoreStatus(ctx, step)
	step.hasLiveSelector = step.Ref.Path == pathEndpoints && live != nil && hasSelector(e.getLive(ctx, step.Ref.replacePath(pathServices).GetKey()))
	switch {
	case step.isRolloutRecord && step.live != nil:
		step.setAction(ActionSkip, "%s", findEntryExclusion(step.Ref, step.source))
	case step.live.isTerminating():
		step.refuseTerminating()
	case source != nil && live != nil && !isSameObject(source.metadata.GetUID(), live.metadata.GetUID()):
		action := ActionConflict
		if keepsLive {
			action = ActionSkip
		}
		// After that deletion, an undelete would recreate the other object.
		step.setAction(action, "the name now belongs to another object (a different UID); delete that one, then use restore --revision %d",
			step.readRevision)
		if action == ActionConflict && e.findLiveExclusion(ctx, step.Ref, step.live) == reasonSelector {
			step.addDetail("first remove the selector of its Service, or restore that with --exclude %s", step.Ref)
		}
	case step.live != nil && keepsLive:
	case step.live.isEquivalent(step.source) && !step.restoresStatus:
		e.checkOrdinaryStatus(ctx, step)
	case e.refuseUndecodable(step, step.source) || e.refuseUndecodable(step, step.live):
	case live != nil && source == nil && !step.source.isKubernetes():
		step.setAction(ActionConflict, "the old value is not a Kubernetes object")
	default:
		if step.Action = ActionCreate; step.live != nil {
			step.Action = ActionUpdate
		}
		e.checkLease(ctx, step)
		for _, check := range []func(context.Context, *Step){
			e.checkCredential, e.checkUnreadableDependents, e.checkObject, e.checkRolloutRecord, e.checkUnknownProgress, e.checkContainers, e.checkAPIVersion,
			e.checkOrdinaryStatus, e.checkResource, e.checkSelectorObjects, e.checkEncryption, e.rebindVolume, e.reserveAllocations,
		} {
			if step.Action.IsWrite() && step.source.isKubernetes() {
				check(ctx, step)
			}
		}
	}
}

// checkObject computes the value to write.
func (e *evaluation) checkObject(ctx context.Context, step *Step) {
	source, live := step.source.object, step.live.getObject()
	var err error
	switch {
	case source == nil:
		step.addDetail("copied byte for byte: %v", step.source.decodeErr)
	case step.restoresStatus:
		step.value, err = mergeWithLive(source, live, true)
		if merged, err := Decode(step.Key, step.value); err == nil {
			step.Fields = DescribeChange(live, merged).Fields
		}
	case live != nil:
		step.value, err = step.merged, step.mergeErr
	default:
		step.value, err = e.recreateObject(ctx, step)
	}
	if err != nil {
		step.setAction(ActionConflict, "%v", err)
	}
	if step.cascadeOwner != nil && step.Action.IsWrite() {
		step.addDetail("deleted with %s", step.cascadeOwner.Ref)
		if step.Ref.HasContent() {
			step.addDetail("without its objects, which the target %s includes", step.Ref)
		}
	}
	if !e.request.Undelete && step.readRevision < e.request.Revision && (step.isNamed || step.Ref.HasContent()) {
		step.addDetail("terminating at revision %d, and last intact at revision %d", e.request.Revision, step.readRevision)
	}
}

func (e *evaluation) checkContainers(ctx context.Context, step *Step) {
	for _, container := range step.Ref.listContainers() {
		switch version := e.getResult(ctx, container.GetKey()); {
		case version == nil:
			step.setAction(ActionConflict, "%s does not exist; undelete it first", container)
		case version.isTerminating():
			step.setAction(ActionConflict, "%s is terminating; wait until it is gone, then undelete it", container)
		default:
			step.guards[container.GetKey()] = e.getLive(ctx, container.GetKey()).getModRevision()
		}
	}
}
