package model

import (
	"slices"
	"time"

	appsv1 "k8s.io/api/apps/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

// Verb is the operation of a Command.
type Verb string

// The verbs.
const (
	VerbCreate Verb = "create"
	// VerbEdit sets Options.Content, and VerbScale Options.PodCount.
	VerbEdit        Verb = "edit"
	VerbScale       Verb = "scale"
	VerbTogglePause Verb = "pause or resume"
	VerbAddOwner    Verb = "add owner to"
	VerbRemoveOwner Verb = "remove owner from"
	VerbDelete      Verb = "delete"
	// VerbDeleteAll is "kubectl delete all --all" in the Namespace Target.
	VerbDeleteAll Verb = "delete all in"
	VerbSucceed   Verb = "exit 0 in"
	VerbFail      Verb = "exit 1 in"
	VerbUndelete  Verb = "undelete"
	VerbRestore   Verb = "restore"
	VerbRevert    Verb = "revert"
	VerbUndo      Verb = "undo"
)

// Command is one step of a history. A command whose objects are absent has no effect, so any subsequence can be replayed.
type Command struct {
	// ID ascends within a history.
	ID     int
	Verb   Verb
	Target Ref
	// Owner is optional for VerbCreate. IsController makes the reference a controller's.
	Owner        Ref
	IsController bool
	Options      Options
	Policy       metav1.DeletionPropagation

	// SourceID is the command before which the revision of a restore, or the --since of an undelete, lies. For
	// VerbUndo, it is the command to undo.
	SourceID int
	// EndID is the first command that a revert of those from SourceID leaves.
	EndID int
	// IsNamespaceFlag selects the Namespace Target by -n instead of by name.
	IsNamespaceFlag bool
	Prune           bool
	// CancelsDeletion and OverwritesRecreated are as in Request.
	CancelsDeletion, OverwritesRecreated bool
	// SkipsConflicts and Selector are as in Request. Excluded is an optional argument of --exclude.
	SkipsConflicts bool
	Selector       string
	Excluded       Ref

	// Delay follows the command. Then the controllers, scheduled by Seed, make at most MaxWriteCount writes.
	Delay         time.Duration
	Seed          uint64
	MaxWriteCount int
}

// deleteAllOrder is the order in which kubectl expands the category "all".
var deleteAllOrder = []*Kind{Pod, Deployment, ReplicaSet, StatefulSet, CronJob, Job}

// executeRequest executes a command that goes through the API server.
func (c *Cluster) executeRequest(command Command) {
	c.actor = ActorUser
	target, owner := c.findLive(command.Target), c.findLive(command.Owner)
	if command.Verb == VerbCreate {
		object := NewObject(command.Target, command.Options)
		if owner != nil {
			addOwner(object, owner, command.IsController)
		}
		c.createObject(command.Target.Kind, object)
	}
	if target == nil {
		return
	}
	switch command.Verb {
	case VerbEdit, VerbScale, VerbTogglePause:
		updateObject(c, target, command.EditObject)
	case VerbAddOwner:
		if owner != nil && findOwnerReference(target.object, owner.uid) == nil {
			c.addOwnerUnlessCyclic(target, owner, command.IsController && !hasController(target.object))
		}
	case VerbRemoveOwner:
		owners := filterSlice(c.listOwners(target.object), func(owner *incarnation) bool { return owner.Ref == command.Owner })
		if len(owners) > 0 {
			c.removeOwnerAsUser(target, owners[0])
		}
	case VerbDelete:
		c.deleteAsUser(target, command.Policy, c.newDirectDeletion())
	case VerbDeleteAll:
		c.deleteAll(target.Name)
	case VerbSucceed, VerbFail:
		if c.actor = ActorKubelet; target.isIntact() && isRunningBatchPod(target) {
			c.finishPod(target, map[Verb]podResult{VerbSucceed: podSucceeded, VerbFail: podFailed}[command.Verb])
		}
	}
}

// EditObject applies VerbEdit, VerbScale or VerbTogglePause to object.
func (command Command) EditObject(object Object) {
	deployment, isDeployment := object.(*appsv1.Deployment)
	switch {
	case command.Verb == VerbEdit:
		SetContent(object, command.Options.Content)
	case command.Verb == VerbTogglePause:
		deployment.Spec.Paused = !deployment.Spec.Paused
	case isDeployment:
		deployment.Spec.Replicas = &command.Options.PodCount
	default:
		object.(*appsv1.StatefulSet).Spec.Replicas = &command.Options.PodCount
	}
}

func (c *Cluster) addOwnerUnlessCyclic(item, owner *incarnation, isController bool) {
	if !slices.Contains(c.listAncestors(owner), item) {
		updateObject(c, item, func(object Object) { addOwner(object, owner, isController) })
	}
}

func (c *Cluster) deleteAsUser(item *incarnation, policy metav1.DeletionPropagation, truth deletion) {
	if !item.isIntact() {
		return
	}
	revision := c.getRevision() + 1
	parents := c.listDeletedParents(item)
	if len(parents) > 0 {
		c.racingRevisions = append(c.racingRevisions, revision)
	}
	truth.followsParent = slices.Contains(newCascadedDeletion(parents...).causes, truth.getLastCause())
	if slices.Contains(c.substitutedRevisions, revision) {
		c.deleteEagerly(item, policy)
		return
	}
	c.actor = ActorUser
	c.deleteObject(item, policy, truth)
}

// deleteAll lists the objects first, as kubectl does. The controllers run between its requests.
func (c *Cluster) deleteAll(namespace string) {
	truth, items := c.newDirectDeletion(), filterSlice(c.live, func(item *incarnation) bool { return item.Namespace == namespace })
	for _, kind := range deleteAllOrder {
		for _, item := range filterKind(items, kind) {
			c.deleteAsUser(item, metav1.DeletePropagationBackground, truth)
			c.runControllers(pickElement(c.random, 0, 2, 6, unlimitedWrites))
		}
	}
}

// removeOwnerAsUser races with the controllers if owner is deleted, and item has another one.
func (c *Cluster) removeOwnerAsUser(item, owner *incarnation) {
	revision := c.getRevision() + 1
	if !owner.isIntact() && !isOrphaning(owner) && len(item.object.GetOwnerReferences()) > 1 {
		c.racingRevisions = append(c.racingRevisions, revision)
	}
	if slices.Contains(c.substitutedRevisions, revision) {
		c.actor, item.droppedOwners = ActorOperator, append(item.droppedOwners, owner)
	}
	updateObject(c, item, func(object Object) { removeOwner(object, owner.uid) })
}
