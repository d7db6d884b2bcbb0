package kubernetes

import (
	"flag"
	"fmt"
	"math"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/dynamic"
	"k8s.io/client-go/tools/clientcmd"
	"k8s.io/client-go/util/retry"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kinds"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest/model"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest/modeladapter"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

var (
	// Random histories take about 30 s each, and their orphan deletions race with the garbage collector's informers.
	// Run them after a change of the model, or of the Kubernetes version. journal/rewind-oracle.md has their results.
	modelHistoryCount = flag.Uint64("model.histories", 0, "the number of random histories to compare with the model")
	firstModelSeed    = flag.Uint64("model.seed", 0, "the seed of the first random history")
)

func newModelRef(kind *model.Kind, name string) model.Ref {
	return model.Ref{Kind: kind, Namespace: model.MainNamespace, Name: name}
}

// newOperatorHistory deletes and undeletes target twice. The operator's Database owns data through a Shard and a
// StatefulSet, and a revoked Secret that must stay deleted.
func newOperatorHistory(target model.Ref, policy metav1.DeletionPropagation, cleanup model.Cleanup) []model.Command {
	database, revoked := newModelRef(model.Database, "a"), newModelRef(model.Secret, "revoked")
	deletion := model.Command{Verb: model.VerbDelete, Target: target, Policy: policy}
	commands := []model.Command{
		{Verb: model.VerbCreate, Target: model.Database.GetDefinitionRef()},
		{Verb: model.VerbCreate, Target: model.Shard.GetDefinitionRef()},
		{Verb: model.VerbCreate, Target: model.Ref{Kind: model.Namespace, Name: model.MainNamespace}},
		{Verb: model.VerbCreate, Target: database, Options: model.Options{
			Children:      []string{model.Secret.Name, model.Shard.Name, model.StatefulSet.Name},
			ShardChildren: []string{model.ConfigMap.Name, model.Claim.Name}, PodCount: 1, DeletesClaims: true,
			Cleanup: cleanup,
		}},
		{Verb: model.VerbCreate, Target: revoked, Owner: newModelRef(model.Shard, "a")},
		{Verb: model.VerbDelete, Target: revoked, Policy: metav1.DeletePropagationBackground},
		deletion,
		{Verb: model.VerbUndelete, Target: target},
		{Verb: model.VerbEdit, Target: newModelRef(model.ConfigMap, "a"), Options: model.Options{Content: "edited"}},
		deletion,
		{Verb: model.VerbUndelete, Target: target},
	}
	for index := range commands {
		commands[index].ID, commands[index].MaxWriteCount = index+1, math.MaxInt32
	}
	return commands
}

// TestModel runs the same commands on the rewind oracle's model and on Kubernetes, and requires the same objects after
// each.
func TestModel(t *testing.T) {
	t.Parallel()
	plane := startAPIServer(t, clustertest.StartCluster(t, localcluster.Config{TLS: true}))
	config, err := clientcmd.BuildConfigFromFlags("", filepath.Join(plane.directory, "kubeconfig"))
	require.NoError(t, err)
	config.QPS = -1
	admin := &modelClient{client: dynamic.NewForConfigOrDie(config)}
	// A running garbage collector would find these types only after 30 s.
	for _, kind := range []*model.Kind{model.Database, model.Shard} {
		require.NoError(t, admin.createObject(t.Context(), model.Definition,
			model.NewObject(kind.GetDefinitionRef(), model.Options{})))
	}
	shell := &operator{t: t, plane: plane, namespace: metav1.NamespaceDefault}
	shell.waitForOutput("kubectl get databases,shards -A -o name", "")
	shell.applyManifest(`{apiVersion: v1, kind: Node, metadata: {name: ` + modelNodeName + `}}`)
	startControllers(t, plane)

	database, namespace := newModelRef(model.Database, "a"), model.Ref{Kind: model.Namespace, Name: model.MainNamespace}
	histories := map[string][]model.Command{
		"background": newOperatorHistory(database, metav1.DeletePropagationBackground, ""),
		"foreground": newOperatorHistory(database, metav1.DeletePropagationForeground, model.CleanupNothing),
		"finalizer":  newOperatorHistory(database, metav1.DeletePropagationBackground, model.CleanupDependents),
		"namespace":  newOperatorHistory(namespace, metav1.DeletePropagationBackground, model.CleanupDependents),
	}
	for seed := *firstModelSeed; seed < *firstModelSeed+*modelHistoryCount; seed++ {
		histories[fmt.Sprint("seed-", seed)] = model.RunSeed(model.Reproducible, seed, modeladapter.PlanRewind).Commands
	}
	for name, commands := range histories {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := &comparison{
				operator: &operator{t: t, plane: plane, namespace: name}, api: &modelClient{admin.client, name},
				run: model.NewRun(model.Reproducible, modeladapter.PlanRewind), counterparts: map[string]string{},
				baseRevisions: map[int]string{}, startTimes: map[int]string{}, outputs: map[int]string{},
				deletedObjects: map[int64]bool{},
				store:          scan.NewStore(client.Wrap(clustertest.NewClient(t, plane.cluster)), kube.DefaultPrefix),
			}
			for _, command := range commands {
				c.executeCommand(command)
			}
			c.checkDeletionClasses()
			if !strings.HasPrefix(name, "seed-") {
				require.Equal(t, map[model.Outcome]int{model.OutcomeRight: 2}, c.run.OutcomeCounts)
			}
		})
	}
}

// comparison executes one history in one namespace.
type comparison struct {
	*operator
	api *modelClient
	run *model.Run
	// objects are the real ones after the last command.
	objects map[model.Ref]model.Object
	// counterparts maps the identity of each object in the model to its identity in Kubernetes, and the reverse.
	counterparts map[string]string
	// baseRevisions and startTimes precede each command, and outputs has that of each applied rewind, by command ID.
	baseRevisions, startTimes, outputs map[int]string
	// deletedObjects has the creation revision of each object that the test itself has deleted.
	deletedObjects map[int64]bool
	store          *scan.Store
}

func (c *comparison) executeCommand(command model.Command) {
	c.baseRevisions[command.ID], c.startTimes[command.ID] = c.getRevision(), time.Now().Format(time.RFC3339Nano)
	c.run.Execute(command)
	require.Nil(c.t, c.run.Violation, c.run)
	c.t.Log(command)
	switch {
	case command.Target.Kind == model.Definition:
		return
	case command.Verb == model.VerbUndelete || command.Verb == model.VerbRestore || command.Verb == model.VerbUndo:
		c.executeRewind(command)
	default:
		require.NoError(c.t, retry.RetryOnConflict(retry.DefaultBackoff, func() (err error) {
			if c.objects, err = c.api.listObjects(c.t.Context()); err != nil {
				return err
			}
			return c.sendRequest(command)
		}))
	}
	c.waitForModelState()
}

func (c *comparison) sendRequest(command model.Command) error {
	ctx, kind, target := c.t.Context(), command.Target.Kind, c.objects[command.Target]
	if command.Verb == model.VerbCreate {
		target = model.NewObject(command.Target, command.Options)
	}
	// The model decides whether a reference is valid, and whether it is a controller's.
	if expected := c.run.ListObjects()[command.Target]; command.Owner.Kind != nil && expected != nil {
		references := slices.Clone(expected.GetOwnerReferences())
		for index, reference := range references {
			references[index].UID = c.objects[newModelRef(model.FindKind(reference.Kind), reference.Name)].GetUID()
		}
		target.SetOwnerReferences(references)
	}
	switch command.Verb {
	case model.VerbCreate:
		return c.api.createObject(ctx, kind, target)
	case model.VerbDelete:
		response, err := c.store.Client.Get(ctx,
			model.Ref{Kind: kind, Namespace: c.namespace, Name: target.GetName()}.GetKey())
		require.NoError(c.t, err)
		c.deletedObjects[response.Kvs[0].CreateRevision] = true
		return c.api.deleteObject(ctx, kind, target, metav1.DeleteOptions{PropagationPolicy: &command.Policy})
	case model.VerbEdit, model.VerbScale, model.VerbTogglePause:
		command.EditObject(target)
	}
	return c.api.updateObject(ctx, kind, target)
}

// executeRewind requires that revctl refuses the command exactly if the plan for the model's history does.
func (c *comparison) executeRewind(command model.Command) {
	isRefused := c.run.GetLastPlan().IsRefused()
	if command.Verb == model.VerbUndo {
		if output := c.outputs[command.SourceID]; !isRefused && strings.Contains(output, "To undo: ") {
			c.outputs[command.ID] = c.runUndoCommand(output, "--wait 0")
		}
		return
	}
	target := path.Join(path.Base(command.Target.Kind.Path), c.api.getName(command.Target))
	if command.IsNamespaceFlag {
		target = ""
	}
	if command.IsNamespaceFlag || !command.Target.Kind.IsClusterScoped {
		target += " -n $NS"
	}
	// The model has no ServiceAccounts.
	script := fmt.Sprintf("revctl %s %s --yes --wait 0 --exclude serviceaccounts", command.Verb, target)
	if command.Verb == model.VerbRestore {
		script += fmt.Sprintf(" --revision %s --prune=%t", c.baseRevisions[command.SourceID], command.Prune)
	} else if command.SourceID > 0 {
		script += " --since " + c.startTimes[command.SourceID]
	}
	if isRefused {
		c.requireFailure(script, "nothing was changed")
	} else {
		c.outputs[command.ID] = c.runScript(script)
	}
}

var generatedContentPattern = regexp.MustCompile(generatedPrefix + `\w+`)

// hasGeneratedName reports whether the objects of kind have other names in the model than in Kubernetes.
func hasGeneratedName(kind *model.Kind) bool {
	return slices.Contains([]*model.Kind{model.Pod, model.ReplicaSet, model.ControllerRevision, model.Volume}, kind)
}

// describeObjects returns a sorted line for each object, without the fields that differ between model and Kubernetes.
func describeObjects(objects map[model.Ref]model.Object) (lines []string) {
	isLive := map[types.UID]bool{}
	for _, object := range objects {
		isLive[object.GetUID()] = true
	}
	for ref, object := range objects {
		// The number of released volumes depends on how often a stale cache has replaced a claim.
		volume, isVolume := object.(*corev1.PersistentVolume)
		if ref.Kind == model.Definition || isVolume && volume.Status.Phase == corev1.VolumeReleased &&
			volume.Spec.PersistentVolumeReclaimPolicy == corev1.PersistentVolumeReclaimRetain {
			continue
		}
		if hasGeneratedName(ref.Kind) {
			ref.Name = ""
		}
		line := fmt.Sprint(ref, " ", generatedContentPattern.ReplaceAllString(model.GetContent(object), "generated"),
			" isTerminating=", object.GetDeletionTimestamp() != nil)
		var owners []string
		for _, owner := range object.GetOwnerReferences() {
			if hasGeneratedName(model.FindKind(owner.Kind)) {
				owner.Name = ""
			}
			owners = append(owners, fmt.Sprint(owner.Kind, "/", owner.Name, " isLive=", isLive[owner.UID]))
		}
		lines = append(lines,
			fmt.Sprint(line, " ", describeStatus(object), " owners=", slices.Sorted(slices.Values(owners))))
	}
	slices.Sort(lines)
	return lines
}

func describeStatus(object model.Object) any {
	switch object := object.(type) {
	case *corev1.Pod:
		return object.Status.Phase
	case *corev1.PersistentVolumeClaim:
		return object.Status.Phase
	case *corev1.PersistentVolume:
		return fmt.Sprint(object.Status.Phase, " ", object.Spec.ClaimRef.Name)
	case *appsv1.Deployment:
		status := object.Status
		return []any{status.ObservedGeneration == object.Generation, status.Replicas, status.UpdatedReplicas}
	}
	return ""
}

// waitForModelState runs the operator until two consecutive lists equal the model's objects. It then requires that an
// object is the original, and not a replacement, exactly if it is so in the model.
func (c *comparison) waitForModelState() {
	expected, matchCount := c.run.ListObjects(), 0
	require.EventuallyWithT(c.t, func(collect *assert.CollectT) {
		objects, err := c.api.listObjects(c.t.Context())
		require.NoError(collect, err)
		c.api.reconcileObjects(c.t.Context(), objects)
		c.objects, matchCount = objects, matchCount+1
		if !assert.Equal(collect, describeObjects(expected), describeObjects(objects)) {
			matchCount = 0
		}
		require.GreaterOrEqual(collect, matchCount, 2)
	}, clustertest.Timeout, pollInterval)
	for ref := range expected {
		if ref.Kind == model.Definition || hasGeneratedName(ref.Kind) {
			continue
		}
		modelID, realID := trimLastGroup(expected[ref].GetUID()), trimLastGroup(c.objects[ref].GetUID())
		if c.counterparts[modelID] == "" && c.counterparts[realID] == "" {
			c.counterparts[modelID], c.counterparts[realID] = realID, modelID
		}
		require.Equal(c.t, realID, c.counterparts[modelID], "the identity of %s", ref)
	}
}

func trimLastGroup(uid types.UID) string {
	return string(uid[:strings.LastIndexByte(string(uid), '-')])
}

// checkDeletionClasses requires that the direct deletions in the real history are exactly the test's own requests.
func (c *comparison) checkDeletionClasses() {
	request := kube.Request{Undelete: true, Selection: kube.SelectNamespace(kube.DefaultPrefix+"/", c.namespace)}
	history, err := c.store.ReadGraph(c.t.Context(), request, kinds.NewAdapters())
	require.NoError(c.t, err)
	deletionCount := 0
	for _, object := range history.Incarnations {
		ref, isKnown := model.ParseKey(object.Key)
		if isKnown && !hasGeneratedName(ref.Kind) && ref.Namespace == c.namespace && object.IsRemoved() &&
			object.Removal.Restore.CommitUnixNanos == 0 {
			deletionCount++
			assert.Equal(c.t, !c.deletedObjects[object.CreateRevision], object.IsCascaded, "IsCascaded of %s",
				object.Ref)
		}
	}
	c.t.Logf("classified %d deletions", deletionCount)
}
