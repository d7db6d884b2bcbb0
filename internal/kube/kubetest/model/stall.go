package model

import (
	"fmt"
	"math/rand/v2"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

// namespaceDelay is the time after which the namespace controller processes a Namespace again.
const namespaceDelay = 5 * time.Second

// StalledDeletion is a cluster whose MainNamespace is being deleted while a rewind runs. Its namespace controller
// follows Delete in Kubernetes' pkg/controller/namespace/deletion: it reads the Namespace only at the start of a pass.
// Each request of a pass can stall for minutes.
type StalledDeletion struct {
	cluster   *Cluster
	namespace *incarnation
	// expectedContents has the objects that no controller rebuilds, as they were before the deletion.
	expectedContents map[Ref]string
	// pendingRefs is the remainder of the pass in flight. The controller continues when elapsed reaches resumeTime.
	pendingRefs         []Ref
	elapsed, resumeTime time.Duration
}

// StartStalledDeletion creates random objects, of which one has a finalizer that never finishes, and deletes their
// Namespace.
func StartStalledDeletion(seed uint64) *StalledDeletion {
	g := &generator{Run: NewRun(Stuck, nil), random: rand.New(rand.NewPCG(seed, 0))}
	g.kinds = []*Kind{Database}
	g.createObject()
	g.submitCommand(Command{Verb: VerbCreate, Target: Ref{Kind: Namespace, Name: MainNamespace}})
	g.submitCommand(Command{
		Verb: VerbCreate, Target: Ref{Database, MainNamespace, "stuck"}, Options: Options{Content: "stuck", Cleanup: CleanupStuck},
	})
	g.kinds = []*Kind{Secret, ConfigMap, Database, Deployment}
	for range 4 + g.random.IntN(12) {
		g.createObject()
	}
	c := g.cluster
	d := &StalledDeletion{cluster: c, namespace: c.findLive(Ref{Kind: Namespace, Name: MainNamespace})}
	d.expectedContents = d.listContents()
	c.hasTimedPass, c.actor = true, ActorUser
	c.deleteObject(d.namespace, metav1.DeletePropagationBackground, c.newDirectDeletion())
	d.AdvanceTime(time.Duration(c.random.Int64N(int64(30 * time.Second))))
	return d
}

func (d *StalledDeletion) listContents() map[Ref]string {
	contents := map[Ref]string{}
	for _, item := range d.cluster.live {
		if item.Namespace == MainNamespace && item.isIntact() && (item.Kind.isData() || !hasController(item.object)) {
			contents[item.Ref] = GetContent(item.object)
		}
	}
	return contents
}

// GetHistory returns the writes so far.
func (d *StalledDeletion) GetHistory() []Version { return d.cluster.history }

// AdvanceTime lets the controllers run for duration.
func (d *StalledDeletion) AdvanceTime(duration time.Duration) {
	c := d.cluster
	for d.elapsed += duration; d.resumeTime <= d.elapsed; c.runControllers(unlimitedWrites) {
		c.actor = ActorContainer
		if len(d.pendingRefs) == 0 {
			d.beginPass()
		} else if item := c.findLive(d.pendingRefs[0]); item != nil && item.isIntact() {
			c.deleteObject(item, metav1.DeletePropagationBackground, newCascadedDeletion(c.listDeletedParents(item)...))
			d.pendingRefs = d.pendingRefs[1:]
		} else {
			d.pendingRefs = d.pendingRefs[1:]
		}
		if len(d.pendingRefs) == 0 {
			d.resumeTime += namespaceDelay
		} else if c.random.IntN(4) == 0 {
			d.resumeTime += pickElement(c.random, time.Second, 10*time.Second, 30*time.Second, 3*time.Minute)
		}
	}
	c.now = c.now.Add(duration)
	c.runControllers(unlimitedWrites)
}

func (d *StalledDeletion) beginPass() {
	c, namespace := d.cluster, d.namespace.object.(*corev1.Namespace)
	if namespace.DeletionTimestamp == nil {
		return
	}
	if namespace.Status.Phase != corev1.NamespaceTerminating {
		updateObject(c, d.namespace,
			func(namespace *corev1.Namespace) { namespace.Status.Phase = corev1.NamespaceTerminating })
	}
	if len(namespace.Spec.Finalizers) == 0 {
		return
	}
	for _, item := range c.live {
		if item.Namespace == MainNamespace {
			d.pendingRefs = append(d.pendingRefs, item.Ref)
		}
	}
	c.random.Shuffle(len(d.pendingRefs), func(a, b int) { d.pendingRefs[a], d.pendingRefs[b] = d.pendingRefs[b], d.pendingRefs[a] })
}

// ApplyWrites makes the puts of one restore.
func (d *StalledDeletion) ApplyWrites(sourceRevision int64, writes []Write) error {
	c := d.cluster
	c.actor = ActorRewind
	for _, write := range writes {
		decoded, err := decodeWrite(write)
		if err != nil || decoded.object == nil {
			return fmt.Errorf("the write of %s is no put of an object: %w", write.Key, err)
		}
		item := c.putObject(decoded.Ref, decoded.object, decoded.value)
		c.history[len(c.history)-1].RestoredFrom = max(sourceRevision, 1)
		if !isMarked(decoded.object) {
			item.deletion = nil
		}
	}
	return nil
}

// ListLostRefs lets the pass in flight end. It returns the objects that are then absent, terminating or changed.
func (d *StalledDeletion) ListLostRefs() (lost []Ref) {
	for len(d.pendingRefs) > 0 && d.namespace.isIntact() {
		d.AdvanceTime(time.Minute)
	}
	contents := d.listContents()
	for ref, expected := range d.expectedContents {
		if content, isLive := contents[ref]; !isLive || content != expected {
			lost = append(lost, ref)
		}
	}
	if !d.namespace.isIntact() {
		lost = append(lost, d.namespace.Ref)
	}
	return lost
}
