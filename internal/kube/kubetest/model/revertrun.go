package model

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
)

const (
	releaseName       = "web"
	releaseAnnotation = "meta.helm.sh/release-name"
	recordPrefix      = "sh.helm.release.v1." + releaseName + ".v"
)

// revertRun is a history of users and Helm, who change single fields, with reverts and restores that keep fields.
type revertRun struct {
	*Run
	*Cluster
	// snapshots has the state before the first command and after each. deletionRevisions holds, by the index of its
	// snapshot, the write with which a user began a deletion.
	snapshots         []snapshot
	deletionRevisions map[int]int64
	requestLog        []string
}

// RunRevertSeed generates and executes a history with reverts. It ends at the first wrong plan.
func RunRevertSeed(seed uint64, planner Planner) *Run {
	r := &revertRun{Run: NewRun(Reproducible, planner), deletionRevisions: map[int]int64{}}
	r.Cluster = r.cluster
	r.random, r.actor = rand.New(rand.NewPCG(seed, 0)), ActorUser
	for _, ref := range []Ref{{Kind: Namespace, Name: MainNamespace}, Database.GetDefinitionRef()} {
		r.createObject(ref.Kind, NewObject(ref, Options{}))
	}
	for r.finishCommand(false); len(r.snapshots) < 40 && r.Violation == nil; {
		r.actor = ActorUser
		switch draw := r.random.IntN(10); {
		case draw < 6:
			r.changeObject(r.pickRef("a", "b", "helm"))
			r.finishCommand(false)
		case draw < 7:
			r.upgradeRelease()
		default:
			r.revertCommands()
		}
	}
	if r.Violation != nil {
		r.Violation.Detail += fmt.Sprintf("\n%s\n%s", strings.Join(r.requestLog, "\n"),
			r.formatWrites(FirstRevision, r.getRevision()))
	}
	return r.Run
}

func (r *revertRun) finishCommand(isRewind bool) {
	r.runControllers(unlimitedWrites)
	taken := r.takeSnapshot()
	taken.isRewind = isRewind
	r.snapshots = append(r.snapshots, taken)
}

func (r *revertRun) pickRef(names ...string) Ref {
	kind := pickElement(r.random, Secret, ConfigMap, Database, Deployment, Deployment)
	// The Secret that the operator creates for a Database has a name of its own.
	return Ref{kind, MainNamespace, strings.ToLower(kind.Name) + "-" + pickElement(r.random, names...)}
}

// changeObject creates the object of ref, deletes it, or changes one or two of its fields.
func (r *revertRun) changeObject(ref Ref) {
	item := r.findLive(ref)
	switch {
	case item == nil:
		options := Options{Content: "v0", PodCount: 1}
		if ref.Name == "database-a" {
			options.Children = []string{Secret.Name}
		}
		object := NewObject(ref, options)
		if strings.HasSuffix(ref.Name, "-helm") {
			object.SetAnnotations(
				labels.Set{releaseAnnotation: releaseName, "meta.helm.sh/release-namespace": MainNamespace},
			)
		}
		r.createObject(ref.Kind, object)
	case r.random.IntN(6) == 0:
		r.deletionRevisions[len(r.snapshots)] = r.getRevision() + 1
		r.deleteAsUser(
			item,
			pickElement(r.random, metav1.DeletePropagationBackground, metav1.DeletePropagationForeground),
			r.newDirectDeletion(),
		)
	default:
		updateObject(r.Cluster, item, func(object Object) {
			for range 1 + r.random.IntN(2) {
				r.changeField(object)
			}
		})
	}
}

func (r *revertRun) changeField(object Object) {
	name, value := pickElement(r.random, "x", "y"), pickElement(r.random, "", "v1", "v2", "v3")
	deployment, isDeployment := object.(*appsv1.Deployment)
	switch draw := r.random.IntN(4); {
	case draw == 0 && isDeployment:
		deployment.Spec.Replicas = new(r.random.Int32N(4))
	case draw == 1 && isDeployment:
		container := &deployment.Spec.Template.Spec.Containers[0]
		container.Env = slices.DeleteFunc(
			container.Env,
			func(variable corev1.EnvVar) bool { return variable.Name == name },
		)
		if value != "" {
			container.Env = append(container.Env, corev1.EnvVar{Name: name, Value: value})
			slices.SortFunc(container.Env, func(a, b corev1.EnvVar) int { return strings.Compare(a.Name, b.Name) })
		}
	case draw == 2 && value != "":
		SetContent(object, value)
	default:
		object.SetLabels(labels.Merge(object.GetLabels(), labels.Set{name: value}))
		maps.DeleteFunc(object.GetLabels(), func(_, value string) bool { return value == "" })
	}
}

// upgradeRelease makes the writes of helm upgrade, between which a user changes an object of no release.
func (r *revertRun) upgradeRelease() {
	records := filterSlice(r.live, func(item *incarnation) bool { return strings.HasPrefix(item.Name, recordPrefix) })
	ref := Ref{Secret, MainNamespace, ""}
	for number := 1; ref.Name == "" || r.findLive(ref) != nil; number++ {
		ref.Name = fmt.Sprint(recordPrefix, number)
	}
	setStatus := func(status string) func(Object) {
		return func(record Object) { record.SetLabels(labels.Set{"status": status}) }
	}
	record := NewObject(ref, Options{Content: "manifest"})
	setStatus("pending-upgrade")(record)
	created := r.createObject(Secret, record)
	r.changeObject(r.pickRef("helm"))
	r.changeObject(r.pickRef("b"))
	for _, earlier := range records {
		updateObject(r.Cluster, earlier, setStatus("superseded"))
	}
	updateObject(r.Cluster, created, setStatus("deployed"))
	delete(r.deletionRevisions, len(r.snapshots))
	r.finishCommand(false)
}

// revertCommands reverts up to three commands, or restores the state before them.
func (r *revertRun) revertCommands() {
	startIndex := max(len(r.snapshots)-2-r.random.IntN(8), 0)
	snapshots := r.snapshots[startIndex:]
	endIndex := min(1+r.random.IntN(3), len(snapshots)-1)
	request := Request{Revision: snapshots[0].revision, LastReverted: snapshots[endIndex].revision, Prune: true}
	if revision := r.deletionRevisions[startIndex+endIndex]; revision != 0 && r.random.IntN(2) == 0 {
		request.LastReverted = revision // The cascade follows the reverted revisions.
	}
	if r.random.IntN(5) == 0 {
		request.LastReverted, endIndex = 0, len(snapshots)-1
	}
	if r.random.IntN(4) == 0 {
		request.HelmRelease = releaseName
	}
	if live := getPresent(snapshots).objects[r.pickRef("a", "b", "helm")]; live != nil && r.random.IntN(2) == 0 {
		request.KeptFields = []string{pickElement(r.random, slices.Sorted(maps.Keys(live.fields))...)}
	}
	before, expected, conflictKeys := getPresent(snapshots), map[Ref]*objectState{}, []string{}
	for _, taken := range snapshots {
		for ref := range taken.objects {
			state, isConflict := deriveReversal(ref, snapshots, endIndex, request)
			if expected[ref] = state; isConflict && !taken.objects[ref].isOwned {
				conflictKeys = append(conflictKeys, ref.GetKey())
			}
		}
	}
	slices.Sort(conflictKeys)
	writeCount := r.checkRequest(request, expected, slices.Compact(conflictKeys))
	if writeCount > 0 && r.Violation == nil && r.random.IntN(3) == 0 {
		undo := Request{Revision: before.revision, Prune: true, FirstWritten: before.revision + 1}
		undo.LastWritten = before.revision + int64(writeCount)
		r.checkRequest(undo, before.objects, nil)
	}
}

// checkRequest requires a refusal of exactly conflictKeys, or else writes that lead to expected.
func (r *revertRun) checkRequest(
	request Request,
	expected map[Ref]*objectState,
	conflictKeys []string,
) (writeCount int) {
	r.requestLog = append(r.requestLog, fmt.Sprintf("at revision %d: %v, reverting up to %d, keeping %q, of release %q",
		r.getRevision(), request, request.LastReverted, request.KeptFields, request.HelmRelease))
	plan, err := r.planner(r.history, request, r.now)
	if err != nil {
		r.checkPlannerError(request, expected, conflictKeys, err)
		return 0
	}
	var refusedKeys []string
	for _, conflict := range plan.Conflicts {
		if ref, _ := ParseKey(conflict.Key); ref.Kind != Secret || ref.Name != "database-a" {
			refusedKeys = append(refusedKeys, conflict.Key)
		}
	}
	if slices.Sort(
		refusedKeys,
	); !slices.Equal(refusedKeys, conflictKeys) ||
		plan.IsRefused() && len(conflictKeys) == 0 {
		r.reportViolation(NoNeedlessRefusal, "wrong conflicts", "%v and %v, expected %v", plan.Conflicts, plan.Choices,
			conflictKeys)
	}
	if plan.IsRefused() || r.Violation != nil {
		r.OutcomeCounts[OutcomeConflict]++
		return 0
	}
	j := &judgment{Run: r.Run, intent: &intent{Cluster: r.Cluster}, plan: plan, cause: &cause{r.getRevision()}}
	for _, write := range plan.Writes {
		decoded, err := decodeWrite(write)
		if err != nil {
			r.reportViolation(IntendedValues, "undecodable write", "%s: %v", write.Key, err)
			return 0
		}
		j.writes = append(j.writes, decoded)
	}
	j.applyWrites()
	r.finishCommand(true)
	r.checkObjects(expected)
	if repeated, _ := r.planner(r.history, request, r.now); len(plan.Writes) > 0 && len(repeated.Writes) > 0 {
		r.reportViolation(Idempotence, "repeated writes", "%s", repeated.Writes[0].Key)
	}
	r.OutcomeCounts[map[bool]Outcome{false: OutcomeEmpty, true: OutcomeRight}[len(plan.Writes) > 0]]++
	return len(plan.Writes)
}

// checkPlannerError permits an error only for a kept field that no object with an expected update has.
func (r *revertRun) checkPlannerError(
	request Request,
	expected map[Ref]*objectState,
	conflictKeys []string,
	err error,
) {
	isPermitted := len(request.KeptFields) > 0 && strings.HasPrefix(err.Error(), "--keep")
	for ref, live := range getPresent(r.snapshots).objects {
		isUpdated := live.isSameObject(expected[ref]) && !live.isEqual(expected[ref])
		isPermitted = isPermitted &&
			(!isUpdated || live.fields[request.KeptFields[0]] == "" || slices.Contains(conflictKeys, ref.GetKey()))
	}
	if !isPermitted {
		r.reportViolation(NoNeedlessRefusal, "planner error", "%v", err)
	}
}

func (r *revertRun) checkObjects(expected map[Ref]*objectState) {
	actual := getPresent(r.snapshots).objects
	for _, ref := range slices.AppendSeq(slices.Collect(maps.Keys(actual)), maps.Keys(expected)) {
		if !actual[ref].isEqual(expected[ref]) {
			r.reportViolation(IntendedValues, "wrong result", "%s is %v, expected %v", ref, actual[ref], expected[ref])
		}
	}
}
