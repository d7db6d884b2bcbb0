package plan

import (
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/graph"
)

// markOverwrite sets Overwrites if the request lets the step's absent object take over the intact holder of its name.
func (p *Planner) markOverwrite(step *Step) {
	if p.isNameTaken(step) && step.Deleted.UID != "" {
		holder := p.Graph.FindLive(step.Key)
		step.Overwrites = holder.DeletionRevision == 0 && holder.UID != "" &&
			(p.Request.OverwriteRecreated || p.Request.ThroughAPI && step.hasContentOf(holder.GetLastVersion()))
	}
}

// hasContentOf reports whether holder differs from the step's source only in its identity. The API server assigns a
// random UID, so only the content shows that an earlier command has recreated the object through it.
func (s *Step) hasContentOf(holder *kube.Entry) bool {
	if s.Source.GetObject() == nil || holder.GetObject() == nil {
		return false
	}
	object, err := kube.ReplaceIdentity(s.Key, s.Source.Object, holder.Object)
	if err == nil && object.IsJob() {
		return kube.HasEqualJobManifest(s.Ref, object, holder.Object) // A Job is created from its manifest.
	}
	return err == nil && kube.NewEntry(s.Source.KeyValue, object, nil).IsEquivalent(holder)
}

// convertOverwrite turns a step with Overwrites into the restore of the live holder. From then on, only SourceUID and
// Incarnation tell of the absent object.
func (p *Planner) convertOverwrite(step *Step) {
	holder := p.Graph.FindLive(step.Key).GetLastVersion()
	object, err := kube.ReplaceIdentity(step.Key, step.Source.Object, holder.Object)
	if err != nil {
		step.SetFinalAction(kube.ActionConflict, "%v", err)
		return
	}
	if step.Source = kube.NewEntry(step.Source.KeyValue, object, nil); p.Request.ThroughAPI && step.hasContentOf(holder) &&
		object.IsJob() {
		step.Source = kube.NewEntry(step.Source.KeyValue, holder.Object, nil)
	}
	step.Deleted, step.Latest, step.ReplacesLive = nil, nil, p.Request.OverwriteRecreated
}

// getFormer returns the absent incarnation of a step that IsAbsent or Overwrites.
func (s *Step) getFormer() *graph.Incarnation {
	if s.Deleted == nil {
		return s.Incarnation.GetLast()
	}
	return s.Deleted
}

// IsRecreated reports whether the step's object is absent, and takes over no other.
func (s *Step) IsRecreated() bool { return s.IsAbsent() && !s.Overwrites }
