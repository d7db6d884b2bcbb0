package model

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/types"
)

// FirstRevision is the revision of the first write, as in an empty store.
const FirstRevision = 2

const (
	writeDuration       = 10 * time.Millisecond
	gracePeriodSeconds  = 30
	definitionFinalizer = "customresourcecleanup.apiextensions.k8s.io"
)

// Cluster is a simulated control plane with the history of its store.
type Cluster struct {
	history []Version
	// writers has the actor of each element of history, and actor is that of the next write.
	writers []Actor
	actor   Actor
	now     time.Time
	random  *rand.Rand

	// All slices are in the order of creation. byUID has the last incarnation with each UID.
	incarnations, live []*incarnation
	byRef              map[Ref][]*incarnation
	byLineage          map[lineage][]*incarnation
	byUID              map[types.UID]*incarnation

	// absentOwners is the garbage collector's cache, which is never invalidated.
	absentOwners map[types.UID]bool
	// podCounts has the number of generated Pod names for each name of an owner.
	podCounts map[string]int
	// hasEagerOperator enables deleteEagerly.
	hasEagerOperator bool
	// hasGroupLabels gives new objects the label groupLabel.
	hasGroupLabels bool
	// hasTimedPass leaves the content of Namespaces to a StalledDeletion.
	hasTimedPass bool
	// hasGracefulExits lets the Pods of Jobs exit with 0 while they are terminating.
	hasGracefulExits bool
	// racingRevisions are those at which a user deleted an object under a deleted parent, or removed a reference to a
	// deleted owner. At substitutedRevisions, a controller makes that request instead of the user.
	racingRevisions, substitutedRevisions []int64
}

// NewCluster returns a cluster without objects.
func NewCluster() *Cluster {
	return &Cluster{
		now: time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC), byRef: map[Ref][]*incarnation{},
		byLineage: map[lineage][]*incarnation{}, byUID: map[types.UID]*incarnation{}, absentOwners: map[types.UID]bool{},
		podCounts: map[string]int{},
	}
}

func (c *Cluster) getRevision() int64 { return FirstRevision - 1 + int64(len(c.history)) }

func (c *Cluster) getTimestamp() *metav1.Time { return &metav1.Time{Time: c.now.Truncate(time.Second)} }

// findLive returns the object that has the key of ref, or nil.
func (c *Cluster) findLive(ref Ref) *incarnation {
	if last := getLast(c.byRef[ref]); last.isLive() {
		return last
	}
	return nil
}

// findAt returns the object that had the key of ref at revision, or nil.
func (c *Cluster) findAt(ref Ref, revision int64) *incarnation {
	return getLast(filterSlice(c.byRef[ref], func(item *incarnation) bool { return item.existsAt(revision) }))
}

func (c *Cluster) listDependents(owner *incarnation) []*incarnation {
	return filterSlice(c.live, func(item *incarnation) bool { return findOwnerReference(item.object, owner.uid) != nil })
}

func (c *Cluster) listOwners(object Object) (owners []*incarnation) {
	for _, reference := range object.GetOwnerReferences() {
		owners = append(owners, c.byUID[reference.UID])
	}
	return owners
}

func (c *Cluster) listLiveContainers(item *incarnation) (containers []*incarnation) {
	for _, ref := range item.containerRefs {
		if container := c.findLive(ref); container != nil {
			containers = append(containers, container)
		}
	}
	return containers
}

func (c *Cluster) hasIntactContainers(ref Ref) bool {
	return !slices.ContainsFunc(ref.listContainers(), func(container Ref) bool { return !c.findLive(container).isIntact() })
}

func (c *Cluster) appendVersion(version Version) {
	if c.actor != ActorRewind {
		c.now = c.now.Add(writeDuration)
	}
	version.Revision, version.Time = c.getRevision()+1, c.now
	c.history, c.writers = append(c.history, version), append(c.writers, c.actor)
}

// putObject writes to the store, without the API server's checks.
func (c *Cluster) putObject(ref Ref, object Object, value []byte) *incarnation {
	item, version := c.findLive(ref), objectVersion{revision: c.getRevision() + 1, object: object}
	if item == nil {
		item = &incarnation{
			Ref: ref, key: ref.GetKey(), uid: object.GetUID(), lineage: getLineage(object.GetUID()), creator: c.actor,
			containerRefs: ref.listContainers(),
		}
		c.incarnations, c.live = append(c.incarnations, item), append(c.live, item)
		c.byRef[ref], c.byUID[item.uid] = append(c.byRef[ref], item), item
		c.byLineage[item.lineage] = append(c.byLineage[item.lineage], item)
	} else if last := item.versions[len(item.versions)-1]; last.overwriter != nil &&
		GetContent(last.object) == GetContent(object) {
		version.overwriter = last.overwriter
	}
	item.object, item.versions = object, append(item.versions, version)
	c.appendVersion(Version{Key: item.key, Value: value, CreateRevision: item.getCreateRevision()})
	return item
}

// removeObject deletes the key of item, whose deletion must have been recorded.
func (c *Cluster) removeObject(item *incarnation) {
	c.appendVersion(Version{Key: item.key})
	item.removalRevision = c.getRevision()
	c.live = filterSlice(c.live, (*incarnation).isLive)
	if len(c.listDependents(item)) > 0 {
		c.absentOwners[item.uid] = true
	}
}

// createObject returns nil if the name is in use, or if the Namespace or CRD is absent or terminating.
func (c *Cluster) createObject(kind *Kind, object Object) *incarnation {
	ref := Ref{kind, object.GetNamespace(), object.GetName()}
	if !c.canCreate(ref) {
		return nil
	}
	uid := fmt.Sprintf("%08d-0000-4000-8000-000000000000", c.getRevision()+1)
	object.SetUID(types.UID(uid))
	object.SetCreationTimestamp(*c.getTimestamp())
	if kind.APIVersion != "v1" {
		object.SetGeneration(1)
	}
	switch object := object.(type) {
	case *corev1.Namespace:
		object.Spec.Finalizers = []corev1.FinalizerName{corev1.FinalizerKubernetes}
		object.Status.Phase = corev1.NamespaceActive
	case *corev1.PersistentVolumeClaim:
		object.Finalizers, object.Status.Phase = append(object.Finalizers, claimFinalizer), corev1.ClaimPending
	case *corev1.PersistentVolume:
		object.Finalizers, object.Status.Phase = append(object.Finalizers, volumeFinalizer), corev1.VolumePending
	case *corev1.Pod:
		object.Status.Phase = corev1.PodPending
	case *batchv1.Job:
		object.Spec.Selector = &metav1.LabelSelector{MatchLabels: labels.Set{batchv1.ControllerUidLabel: uid}}
		object.Spec.Template.Labels = labels.Merge(object.Spec.Template.Labels, labels.Set{
			batchv1.ControllerUidLabel: uid, "controller-uid": uid, batchv1.JobNameLabel: ref.Name, "job-name": ref.Name,
		})
		object.Labels = object.Spec.Template.Labels
	}
	if c.hasGroupLabels {
		object.SetLabels(labels.Merge(object.GetLabels(), getGroupLabels(ref)))
	}
	return c.putObject(ref, object, encodeObject(kind, object))
}

func (c *Cluster) canCreate(ref Ref) bool {
	return c.findLive(ref) == nil && c.hasIntactContainers(ref)
}

// updateObject applies modify to a copy of the object. An update that removes the last finalizer of a terminating
// object is not stored: it removes the key.
func updateObject[T Object](c *Cluster, item *incarnation, modify func(T)) {
	object := item.object.DeepCopyObject().(T)
	modify(object)
	if object.GetDeletionTimestamp() != nil && isFinalized(object) {
		c.removeObject(item)
		return
	}
	if object.GetGeneration() > 0 && GetContent(object) != GetContent(item.object) {
		object.SetGeneration(object.GetGeneration() + 1)
	}
	c.putObject(item.Ref, object, encodeObject(item.Kind, object))
}

func isFinalized(object Object) bool {
	namespace, isNamespace := object.(*corev1.Namespace)
	gracePeriod := object.GetDeletionGracePeriodSeconds()
	return len(object.GetFinalizers()) == 0 && (gracePeriod == nil || *gracePeriod == 0) &&
		(!isNamespace || len(namespace.Spec.Finalizers) == 0)
}

func (c *Cluster) removeFinalizer(item *incarnation, name string) {
	updateObject(c, item, func(object Object) { removeFinalizers(object, name) })
}

func (c *Cluster) newDirectDeletion() deletion {
	return deletion{causes: []*cause{{baseRevision: c.getRevision()}}}
}

// recordDeletion completes truth, which has its triggers and causes, for a deletion that begins with the next write.
func (c *Cluster) recordDeletion(item *incarnation, truth deletion) {
	if item.deletion != nil {
		return
	}
	truth.actor, truth.revision = c.actor, c.getRevision()+1
	truth.containers, truth.owners = c.listLiveContainers(item), append(c.listOwners(item.object), item.droppedOwners...)
	item.deletion = &truth
	for _, parent := range truth.listParents() {
		if getLast(parent.deletedChildren) != item {
			parent.deletedChildren = append(parent.deletedChildren, item)
		}
	}
}

// deleteObject executes a DELETE request. For a terminating object, it only replaces the propagation policy.
func (c *Cluster) deleteObject(item *incarnation, policy metav1.DeletionPropagation, truth deletion) {
	c.recordDeletion(item, truth)
	object := item.object.DeepCopyObject().(Object)
	removeFinalizers(object, metav1.FinalizerOrphanDependents, metav1.FinalizerDeleteDependents)
	switch {
	case item.Kind == Definition:
		object.SetFinalizers([]string{definitionFinalizer})
	case policy == metav1.DeletePropagationOrphan:
		object.SetFinalizers(append(object.GetFinalizers(), metav1.FinalizerOrphanDependents))
	case policy == metav1.DeletePropagationForeground:
		object.SetFinalizers(append(object.GetFinalizers(), metav1.FinalizerDeleteDependents))
	}
	if object.GetDeletionTimestamp() == nil {
		c.markTerminating(object)
	}
	if !isFinalized(object) || item.Kind == Pod {
		c.putObject(item.Ref, object, encodeObject(item.Kind, object))
	}
	if isFinalized(object) {
		c.removeObject(item)
	}
}

func (c *Cluster) markTerminating(object Object) {
	var gracePeriod int64
	switch object := object.(type) {
	case *corev1.Namespace:
		object.Status.Phase = corev1.NamespaceTerminating
	case *corev1.Pod:
		if object.Spec.NodeName != "" && !isPodFinished(object) {
			gracePeriod = gracePeriodSeconds
		}
	}
	object.SetDeletionTimestamp(&metav1.Time{Time: c.getTimestamp().Add(time.Duration(gracePeriod) * time.Second)})
	object.SetDeletionGracePeriodSeconds(&gracePeriod)
	if object.GetGeneration() > 0 {
		object.SetGeneration(object.GetGeneration() + 1)
	}
}
