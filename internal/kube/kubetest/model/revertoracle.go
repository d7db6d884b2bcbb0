package model

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
)

// objectState is what users have written to an object. fields has the values under their names in --keep.
type objectState struct {
	lineage     lineage
	fields      map[string]string
	isInRelease bool
	isOwned     bool
}

// snapshot holds the objects that no controller rebuilds, while the controllers are idle.
type snapshot struct {
	revision int64
	objects  map[Ref]*objectState
	// isRewind is true if a plan has led to the snapshot.
	isRewind bool
}

func (c *Cluster) takeSnapshot() snapshot {
	result := snapshot{revision: c.getRevision(), objects: map[Ref]*objectState{}}
	for _, item := range filterKind(c.live, Secret, ConfigMap, Database, Deployment) {
		result.objects[item.Ref] = &objectState{
			lineage: item.lineage,
			fields:  listUserFields(item.object),
			isOwned: hasController(item.object),
			isInRelease: item.object.GetAnnotations()[releaseAnnotation] != "" ||
				strings.HasPrefix(item.Name, recordPrefix),
		}
	}
	return result
}

func listUserFields(object Object) map[string]string {
	fields := map[string]string{}
	for name, value := range object.GetLabels() {
		fields["metadata.labels."+name] = value
	}
	switch object := object.(type) {
	case *corev1.Secret, *corev1.ConfigMap:
		fields["data.content"] = GetContent(object)
	case *CustomResource:
		fields["spec.content"] = object.Spec.Content
	case *appsv1.Deployment:
		const container = "spec.template.spec.containers[main]."
		fields["spec.replicas"], fields[container+"image"] = fmt.Sprint(
			*object.Spec.Replicas,
		), getImage(
			&object.Spec.Template,
		)
		for _, variable := range object.Spec.Template.Spec.Containers[0].Env {
			fields[container+"env["+variable.Name+"]"] = variable.Value
		}
	}
	return fields
}

func (s *objectState) isSameObject(other *objectState) bool {
	return s != nil && other != nil && s.lineage == other.lineage
}

func (s *objectState) isEqual(other *objectState) bool {
	return s == nil && other == nil || s.isSameObject(other) && maps.Equal(s.fields, other.fields)
}

// deriveReversal returns the state of ref without the change from snapshots[0] to snapshots[endIndex]. The last
// snapshot is the present.
func deriveReversal(ref Ref, snapshots []snapshot, endIndex int, request Request) (_ *objectState, isConflict bool) {
	old, base, live := snapshots[0].objects[ref], snapshots[endIndex].objects[ref], getPresent(snapshots).objects[ref]
	isInRelease := func(state *objectState) bool { return state != nil && state.isInRelease }
	switch {
	case old.isEqual(base), request.HelmRelease != "" && !isInRelease(old) && !isInRelease(live):
		return live, false
	case old == nil:
		return nil, live != nil && !live.isEqual(base)
	case live != nil && !live.isSameObject(old):
		return live, true
	case live == nil:
		// The deletion of the object that had replaced old is a later change of the name too.
		later := snapshots[endIndex:]
		return old, base.isSameObject(old) || isDeletedByUser(ref, old, later) || isDeletedByUser(ref, base, later)
	}
	// The changes before a deletion are reverted, although a later command has recreated the object.
	for index := endIndex; !base.isSameObject(old); index-- {
		base = snapshots[index].objects[ref]
	}
	result := &objectState{lineage: live.lineage, fields: maps.Clone(live.fields)}
	for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(old.fields)), maps.Keys(base.fields)) {
		if old.fields[name] == base.fields[name] || slices.Contains(request.KeptFields, name) {
			continue
		}
		isConflict = isConflict || live.fields[name] != base.fields[name] && live.fields[name] != old.fields[name]
		if result.fields[name] = old.fields[name]; old.fields[name] == "" {
			delete(result.fields, name)
		}
	}
	return result, isConflict
}

// isDeletedByUser reports whether object is in one of snapshots, and no plan has made its last deletion.
func isDeletedByUser(ref Ref, object *objectState, snapshots []snapshot) bool {
	for index, earlier := range slices.Backward(snapshots) {
		if object.isSameObject(earlier.objects[ref]) {
			return !snapshots[index+1].isRewind
		}
	}
	return false
}

func getPresent(snapshots []snapshot) snapshot { return snapshots[len(snapshots)-1] }
