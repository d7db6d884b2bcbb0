package model

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

// Scenario is a family of histories.
type Scenario string

// The scenarios.
const (
	// Ordinary creates and edits objects, deletes one of them, and undeletes it by name.
	Ordinary Scenario = "ordinary"
	// Sequential has 15 to 59 random commands. The controllers finish after each, and no user changes an object whose
	// deletion, or that of an ancestor, is in progress.
	Sequential Scenario = "sequential"
	// Racing has neither of those restrictions.
	Racing Scenario = "racing"
	// Stuck is Ordinary with a finalizer that never finishes, and an undelete with --cancel-deletion.
	Stuck Scenario = "stuck"
	// Incident is Sequential with such finalizers, --cancel-deletion, reinstallations and --overwrite-recreated.
	Incident Scenario = "incident"
	// ConcurrentIncident is Incident with the races of Racing.
	ConcurrentIncident Scenario = "concurrent-incident"
	// Filtered and ConcurrentFiltered are the two incident scenarios with --skip-conflicts, --exclude and label selectors.
	Filtered           Scenario = "filtered"
	ConcurrentFiltered Scenario = "concurrent-filtered"
	// Reverted is Sequential with those flags and with reverts of earlier commands.
	Reverted Scenario = "reverted"
	// Reproducible is the part of Sequential whose results depend neither on the order of the controllers nor on time
	// or generated names, in one namespace and without answers. A real control plane must therefore reach the same
	// states.
	Reproducible Scenario = "reproducible"
)

// needsAnswers reports whether the histories have controllers that make deletions ambiguous, and users who answer
// choices.
func (s Scenario) needsAnswers() bool {
	return s == Sequential || s == Racing || s == Reverted || s.hasIncidents()
}

func (s Scenario) hasIncidents() bool {
	return s == Incident || s == ConcurrentIncident || s == Filtered || s == ConcurrentFiltered
}

// HasFilters reports whether rewinds get --skip-conflicts, --exclude and label selectors.
func (s Scenario) HasFilters() bool { return s == Filtered || s == ConcurrentFiltered || s == Reverted }

func (s Scenario) isOrdinary() bool { return s == Ordinary || s == Stuck }

// HasRaces reports whether users act while the controllers do, so that a wrong plan can have a twin.
func (s Scenario) HasRaces() bool {
	return s == Racing || s == ConcurrentIncident || s == ConcurrentFiltered
}

func pickElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func pickPolicy(random *rand.Rand) metav1.DeletionPropagation {
	return pickElement(random, metav1.DeletePropagationBackground, metav1.DeletePropagationBackground,
		metav1.DeletePropagationBackground, metav1.DeletePropagationForeground, metav1.DeletePropagationOrphan)
}

// generator chooses each command from the state that the earlier ones have left.
type generator struct {
	*Run
	random *rand.Rand
	// kinds are those that users create in this history. Few kinds and three names make collisions frequent.
	kinds []*Kind
	// hasCycle ends the history.
	hasCycle bool
}

var kindMixes = [][]*Kind{
	{Secret, Secret, ConfigMap, Database},
	{Secret, ConfigMap, Database, Database, Shard, Tenant},
	{Secret, Claim, Database, Deployment, StatefulSet, StatefulSet},
	{Secret, Pod, Job, Job, CronJob},
	{Secret, ConfigMap, Claim, Database, Shard, Tenant, Deployment, StatefulSet, Pod, Job, CronJob},
}

var reproducibleKinds = []*Kind{Secret, ConfigMap, Claim, Database, Database, Deployment, StatefulSet, Job}

// RunSeed generates and executes a history. It ends at the first wrong plan.
func RunSeed(scenario Scenario, seed uint64, planner Planner) *Run {
	g := &generator{Run: NewRun(scenario, planner), random: rand.New(rand.NewPCG(seed, uint64(len(scenario))))}
	g.kinds = pickElement(g.random, kindMixes...)
	if scenario == Reproducible {
		g.kinds = reproducibleKinds
	}
	if scenario.isOrdinary() {
		g.generateOrdinary()
		return g.Run
	}
	for commandCount := 15 + g.random.IntN(44); len(g.Commands) < commandCount && g.Violation == nil && !g.hasCycle; {
		if scenario == Reverted && g.drawPercent(15) {
			g.revertCommands()
			continue
		}
		if scenario.hasIncidents() && g.drawPercent(12) {
			pickElement(g.random, g.cancelDeletion, g.reinstallObject)()
			continue
		}
		pickElement(g.random, g.createObject, g.createObject, g.createObject, g.createObject, g.createObject, g.createObject,
			g.editObject, g.editObject, g.editObject, g.editOwners, g.deleteObject, g.deleteObject, g.deleteObject,
			g.deleteObject, g.rewindObjects, g.rewindObjects, g.revokeAndRewind)()
	}
	g.rewindObjects()
	return g.Run
}

func (g *generator) generateOrdinary() {
	if g.scenario == Stuck {
		g.kinds = slices.Concat(g.kinds, []*Kind{Database, Database})
	}
	g.createObject()
	for range 4 + g.random.IntN(16) {
		pickElement(g.random, g.createObject, g.createObject, g.editObject)()
	}
	target := g.pickLive(func(item *incarnation) bool {
		return !hasController(item.object) && item.Ref != Shard.GetDefinitionRef()
	},
		Namespace, Definition, Deployment, StatefulSet, CronJob, Job, Database, Tenant)
	g.submitCommand(Command{Verb: VerbDelete, Target: target.Ref, Policy: pickElement(g.random,
		metav1.DeletePropagationBackground, metav1.DeletePropagationForeground)})
	g.submitRewind(Command{Verb: VerbUndelete, Target: target.Ref, CancelsDeletion: g.scenario == Stuck})
}

// submitRewind repeats a command that has suspended a deletion, as revctl does unless it is interrupted.
func (g *generator) submitRewind(command Command) {
	if g.scenario.HasFilters() {
		g.addFilters(&command)
	}
	g.submitCommand(command)
	if g.lastOutcome == OutcomeSuspended && (g.scenario == Stuck || g.drawPercent(90)) {
		g.submitCommand(command)
	}
}

// cancelDeletion deletes an object, and undeletes it with --cancel-deletion.
func (g *generator) cancelDeletion() {
	target := g.pickLive(func(item *incarnation) bool {
		return item.Kind.isContainer() || len(item.object.GetFinalizers()) > 0 || len(g.cluster.listDependents(item)) > 0
	}, append([]*Kind{Namespace, Definition}, g.kinds...)...)
	if target != nil {
		g.submitCommand(Command{Verb: VerbDelete, Target: target.Ref, Policy: pickPolicy(g.random)})
		g.submitRewind(Command{Verb: VerbUndelete, Target: target.Ref, CancelsDeletion: true})
	}
}

// reinstallObject deletes an object, repeats the creations of what is absent with new content, and restores it.
func (g *generator) reinstallObject() {
	target := g.pickLive(nil, append([]*Kind{Namespace, Namespace}, g.kinds...)...)
	if target == nil {
		return
	}
	creations := filterSlice(g.Commands, func(command Command) bool {
		return command.Verb == VerbCreate && g.cluster.findLive(command.Target).isIntact()
	})
	sourceID := len(g.Commands) + 1
	g.submitCommand(Command{Verb: VerbDelete, Target: target.Ref, Policy: pickPolicy(g.random)})
	for _, command := range creations {
		owner := g.cluster.findLive(command.Owner)
		if g.cluster.canCreate(command.Target) && (owner == nil || g.isChangeable(owner)) && g.drawPercent(80) {
			if command.Options.Content != "" {
				command.Options.Content = g.newContent()
			}
			g.submitCommand(command)
		}
	}
	g.submitCommand(Command{
		Verb: VerbRestore, Target: target.Ref, SourceID: sourceID, Prune: g.drawPercent(20), OverwritesRecreated: true,
	})
}

func (g *generator) drawPercent(percent int) bool { return g.random.IntN(100) < percent }

func (g *generator) submitCommand(command Command) {
	command.ID, command.Seed, command.MaxWriteCount = len(g.Commands)+1, g.random.Uint64(), unlimitedWrites
	command.Delay = pickElement(g.random, 0, time.Second, time.Second, 10*time.Second, time.Minute, 6*time.Minute)
	if g.scenario.HasRaces() {
		command.MaxWriteCount = pickElement(g.random, 0, 0, 1, 2, 4, 8, unlimitedWrites, unlimitedWrites)
	}
	if command.Verb == VerbDelete && command.Target.Kind.isContainer() {
		command.Policy = metav1.DeletePropagationBackground
	}
	// The properties are not defined for cyclic ownership, which a StatefulSet can create by adopting a claim.
	g.hasCycle = g.hasCycle ||
		slices.ContainsFunc(filterKind(g.cluster.incarnations, StatefulSet), g.cluster.isOwnAncestor)
	if !g.hasCycle && (g.scenario != Reproducible || command.isReproducible()) {
		g.Execute(command)
	}
}

func (command Command) isReproducible() bool {
	target, options := command.Target, command.Options
	isUserKind := slices.Contains(reproducibleKinds, target.Kind) || target.Kind == Shard
	return command.Verb != VerbDeleteAll && options.TTLSeconds == nil && !options.AdoptsChildren &&
		options.Cleanup != CleanupNamedData && options.Cleanup != CleanupOverwrite &&
		(command.Verb == VerbUndo || target.Kind == Definition && command.Verb == VerbCreate ||
			target == Ref{Kind: Namespace, Name: MainNamespace} || isUserKind && target.Namespace == MainNamespace)
}

func (g *generator) isChangeable(item *incarnation) bool {
	return item.isIntact() && (g.scenario.HasRaces() || g.cluster.isStable(item))
}

// pickLive returns a random object that a user may change, or nil. matches may be nil.
func (g *generator) pickLive(matches func(*incarnation) bool, kinds ...*Kind) *incarnation {
	items := filterSlice(filterKind(g.cluster.live, kinds...), func(item *incarnation) bool {
		return g.isChangeable(item) && (matches == nil || matches(item))
	})
	if len(items) == 0 {
		return nil
	}
	return pickElement(g.random, items...)
}

// pickOwner returns the zero Ref if no object can own dependent.
func (g *generator) pickOwner(dependent Ref) Ref {
	owner := g.pickLive(func(item *incarnation) bool { return item.Kind == Tenant || item.Namespace == dependent.Namespace },
		Secret, ConfigMap, Claim, Database, Shard, Tenant, Deployment, StatefulSet, Job)
	if owner == nil {
		return Ref{}
	}
	return owner.Ref
}

func (g *generator) createObject() {
	ref := Ref{Kind: pickElement(g.random, g.kinds...), Name: pickElement(g.random, userNames...)}
	if g.scenario.isOrdinary() {
		// Operators that compete for one name would replace each other's children.
		ref.Name += fmt.Sprint(len(g.Commands))
	}
	if !ref.Kind.IsClusterScoped {
		ref.Namespace = MainNamespace
		if g.drawPercent(10) {
			ref.Namespace = "test"
		}
	}
	for _, container := range append(ref.listContainers(), Shard.GetDefinitionRef()) {
		if g.cluster.findLive(container) == nil {
			if len(g.cluster.byRef[container]) == 0 || g.drawPercent(30) {
				g.submitCommand(Command{Verb: VerbCreate, Target: container})
			}
		}
	}
	command := Command{Verb: VerbCreate, Target: ref, Options: g.pickOptions(ref.Kind)}
	if g.drawPercent(20) || ref.Kind.isData() && g.drawPercent(50) {
		command.Owner, command.IsController = g.pickOwner(ref), ref.Kind.isData() && g.drawPercent(50)
	}
	if g.cluster.canCreate(ref) {
		g.submitCommand(command)
	}
}

func (g *generator) newContent() string { return fmt.Sprint("v", len(g.Commands)+1) }

func (g *generator) pickOptions(kind *Kind) Options {
	options := Options{Content: g.newContent()}
	switch kind {
	case Claim:
		options.DeletesVolume = g.drawPercent(25)
	case Deployment:
		options.PodCount = 1 + g.random.Int32N(maxReplicaCount)
	case StatefulSet:
		options.PodCount, options.DeletesVolume = 1+g.random.Int32N(maxReplicaCount), g.drawPercent(25)
		options.DeletesClaims, options.DeletesScaledClaims = g.drawPercent(50), g.drawPercent(30)
	case Job, CronJob:
		options.PodCount, options.BackoffLimit = 1+g.random.Int32N(2), g.random.Int32N(3)
		options.TTLSeconds = pickElement(g.random, nil, nil, nil, new(int32(0)), new(int32(100)))
	case Database, Shard, Tenant:
		options.Children = pickElement(g.random, nil, []string{Secret.Name})
		if kind != Shard && g.drawPercent(50) {
			options.Children = append(options.Children, pickElement(g.random, Shard, Shard, Shard, StatefulSet, Deployment).Name)
			options.ShardChildren = pickElement(g.random, nil, []string{ConfigMap.Name}, []string{ConfigMap.Name, Claim.Name})
			options.PodCount, options.DeletesClaims = 1, g.drawPercent(50)
		}
		options.AdoptsChildren = len(options.Children) > 0 && g.drawPercent(30)
		options.Cleanup = pickElement(g.random, "", "", "", CleanupNothing, CleanupDependents)
		if !g.scenario.isOrdinary() && g.drawPercent(20) {
			options.Cleanup = pickElement(g.random, CleanupNamedData, CleanupOverwrite)
		}
		if g.scenario == Stuck && g.drawPercent(70) || g.scenario.hasIncidents() && g.drawPercent(30) {
			options.Cleanup = CleanupStuck
		}
	}
	return options
}

func (g *generator) editObject() {
	target := g.pickLive(func(item *incarnation) bool { return item.Kind != Pod || isRunningBatchPod(item) },
		Secret, ConfigMap, Database, Shard, Tenant, Deployment, StatefulSet, CronJob, Pod)
	if target == nil {
		return
	}
	command := Command{Verb: VerbEdit, Target: target.Ref}
	switch target.Kind {
	case Deployment:
		command.Verb = pickElement(g.random, VerbEdit, VerbEdit, VerbScale, VerbTogglePause)
	case StatefulSet:
		command.Verb = pickElement(g.random, VerbEdit, VerbScale, VerbScale)
	case Pod:
		command.Verb = pickElement(g.random, VerbSucceed, VerbSucceed, VerbFail)
	}
	switch command.Verb {
	case VerbEdit:
		command.Options.Content = g.newContent()
	case VerbScale:
		command.Options.PodCount = g.random.Int32N(maxReplicaCount + 1)
	}
	g.submitCommand(command)
}

func (g *generator) editOwners() {
	target := g.pickLive(nil, Namespace, Secret, ConfigMap, Database, Shard, Deployment)
	if target == nil {
		return
	}
	if owners := g.cluster.listOwners(target.object); len(owners) > 0 && g.drawPercent(30) {
		g.submitCommand(Command{Verb: VerbRemoveOwner, Target: target.Ref, Owner: pickElement(g.random, owners...).Ref})
	} else if owner := g.pickOwner(target.Ref); owner.Kind != nil {
		g.submitCommand(Command{Verb: VerbAddOwner, Target: target.Ref, Owner: owner})
	}
}

func (g *generator) deleteObject() {
	var target *incarnation
	verb := VerbDelete
	switch percentile := g.random.IntN(100); {
	case percentile < 10:
		target = g.pickLive(nil, Namespace, Definition)
	case percentile < 16 && len(filterKind(g.cluster.live, Pod)) > 0:
		target, verb = g.pickLive(func(namespace *incarnation) bool {
			return !slices.ContainsFunc(g.cluster.live, func(item *incarnation) bool {
				return item.Namespace == namespace.Name && item.isIntact() && !g.isChangeable(item)
			})
		}, Namespace), VerbDeleteAll
	case percentile < 30:
		target = g.pickLive(func(item *incarnation) bool {
			volume, isVolume := item.object.(*corev1.PersistentVolume)
			return !item.Kind.isContainer() && (!isVolume || volume.Status.Phase == corev1.VolumeReleased)
		}, Kinds...)
	case percentile < 65:
		target = g.pickLive(func(item *incarnation) bool { return len(g.cluster.listDependents(item)) > 0 }, g.kinds...)
	default:
		target = g.pickLive(nil, g.kinds...)
	}
	if target != nil {
		g.submitCommand(Command{Verb: verb, Target: target.Ref, Policy: pickPolicy(g.random)})
	}
}

// revokeAndRewind deletes a dependent and then one of its owners, and undeletes that owner. In between, it may undelete
// the whole namespace and undo that. Independent random commands seldom form this sequence.
func (g *generator) revokeAndRewind() {
	dependent := g.pickLive(func(item *incarnation) bool { return len(item.object.GetOwnerReferences()) > 0 }, Secret,
		ConfigMap)
	if dependent == nil {
		return
	}
	owner, firstID := pickElement(g.random, g.cluster.listOwners(dependent.object)...), len(g.Commands)+1
	g.submitCommand(Command{Verb: VerbDelete, Target: dependent.Ref, Policy: pickPolicy(g.random)})
	if !g.isChangeable(owner) {
		return
	}
	g.submitCommand(Command{Verb: VerbDelete, Target: owner.Ref, Policy: pickPolicy(g.random)})
	if g.drawPercent(50) {
		namespace := Ref{Kind: Namespace, Name: dependent.Namespace}
		g.submitCommand(Command{Verb: VerbUndelete, Target: namespace, IsNamespaceFlag: true, SourceID: firstID})
		g.submitCommand(Command{Verb: VerbUndo, SourceID: len(g.Commands)})
	}
	g.submitCommand(Command{Verb: VerbUndelete, Target: owner.Ref})
}

func (g *generator) rewindObjects() {
	if len(g.rewinds) > 0 && g.drawPercent(15) {
		index := max(0, len(g.rewinds)-pickElement(g.random, 1, 1, 1, 2))
		g.submitCommand(Command{
			Verb: VerbUndo, SourceID: g.rewinds[index].commandID, SkipsConflicts: g.scenario.HasFilters() && g.drawPercent(60),
		})
		return
	}
	targets := g.cluster.incarnations
	if g.drawPercent(80) {
		isCascadedAllowed := g.drawPercent(25)
		targets = filterSlice(targets, func(item *incarnation) bool {
			return !item.isIntact() && (isCascadedAllowed || item.deletion.actor == ActorUser)
		})
	}
	if len(targets) == 0 {
		return
	}
	target := pickElement(g.random, targets...)
	command := Command{Verb: VerbUndelete, Target: target.Ref}
	if percentile := g.random.IntN(100); (percentile < 20 || percentile > 60 && g.scenario.HasFilters()) && target.Namespace != "" {
		command.Target, command.IsNamespaceFlag = Ref{Kind: Namespace, Name: target.Namespace}, true
	} else if percentile < 30 && !target.Kind.isContainer() {
		command.Target.Name = ""
	}
	sources := filterSlice(g.Commands, func(source Command) bool { return target.existsAt(g.baseRevisions[source.ID]) })
	if percentile := g.random.IntN(100); percentile < 60 && len(sources) > 0 {
		command.SourceID = pickElement(g.random, sources...).ID
		if percentile < 45 {
			command.Verb, command.Prune = VerbRestore, percentile < 15
		}
	}
	if g.scenario.hasIncidents() && g.drawPercent(60) {
		command.CancelsDeletion, command.OverwritesRecreated = command.Verb == VerbUndelete, command.Verb == VerbRestore
	}
	g.submitRewind(command)
}
