package model

import (
	"cmp"
	"encoding/json"
	"fmt"
	"path"
	"slices"
	"strings"

	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/types"
)

// String lists the commands with their writes and true actors, then the last plan and the violation.
func (r *Run) String() string {
	var text strings.Builder
	for index, command := range r.Commands {
		lastRevision := r.cluster.getRevision()
		if index+1 < len(r.Commands) {
			lastRevision = r.baseRevisions[r.Commands[index+1].ID]
		}
		var title fmt.Stringer = command
		if request, isRewind := r.requests[command.ID]; isRewind {
			title = request
		}
		fmt.Fprintf(&text, "$ %s\n%s", title, r.cluster.formatWrites(r.baseRevisions[command.ID]+1, lastRevision))
	}
	for _, write := range r.lastPlan.Writes {
		fmt.Fprintln(&text, "plan: write", formatWrite(write))
	}
	for _, choice := range r.lastPlan.Choices {
		fmt.Fprintln(&text, "plan: choice", choice.Key, choice.Revisions, choice.Reason)
	}
	for _, conflict := range slices.Concat(r.lastPlan.Conflicts, r.lastPlan.SkippedConflicts) {
		fmt.Fprintln(&text, "plan: conflict", conflict.Key, conflict.Reason)
	}
	if r.Violation != nil {
		fmt.Fprintln(&text, "violation:", r.Violation)
	}
	return text.String()
}

func (command Command) String() string {
	text := string(command.Verb)
	if command.Target.Kind != nil {
		text += " " + command.Target.String()
	}
	if command.Owner.Kind != nil {
		text += " owner=" + command.Owner.String()
	}
	if command.Verb == VerbDelete {
		text += " --cascade=" + strings.ToLower(string(command.Policy))
	}
	if options, _ := json.Marshal(command.Options); string(options) != "{}" {
		text += " " + strings.ReplaceAll(string(options), `"`, "")
	}
	return text
}

func (r Request) String() string {
	target := cmp.Or(r.Key, r.Prefix, "-n "+r.Namespace)
	if r.isUndo() {
		target = fmt.Sprintf("--written-in %d-%d", r.FirstWritten, r.LastWritten)
	}
	text := fmt.Sprintf("revctl restore %s --revision %d", target, r.Revision)
	if r.IsUndelete {
		text = fmt.Sprintf("revctl undelete %s --since %d", target, r.Revision)
	}
	if r.isRevert() {
		text = fmt.Sprintf("revctl revert %s --revision %d-%d", target, r.Revision+1, r.LastReverted)
	}
	for _, candidate := range r.Includes {
		text += fmt.Sprintf(" --include %s@%d", candidate.Key, candidate.Revision)
	}
	for _, key := range r.ExcludedKeys {
		text += " --exclude " + key
	}
	if r.Selector != "" {
		text += " -l " + r.Selector
	}
	for _, flag := range []struct {
		name  string
		isSet bool
	}{
		{" --prune", r.Prune},
		{" --skip-conflicts", r.SkipsConflicts},
		{" --repeat-work", r.RepeatWork},
		{" --keep-outcome", r.KeepOutcome},
		{" --cancel-deletion", r.CancelsDeletion},
		{" --overwrite-recreated", r.OverwritesRecreated},
	} {
		if flag.isSet {
			text += flag.name
		}
	}
	return text
}

func (i *incarnation) String() string {
	if i.isIntact() {
		return i.Ref.String() + formatUID(i.uid)
	}
	return fmt.Sprintf("%s%s (deleted by the %s at %d)", i.Ref, formatUID(i.uid), i.deletion.actor, i.deletion.revision)
}

// formatUID returns the revision at which the UID was assigned, and the end of its last group if a restore renewed that.
func formatUID(uid types.UID) string {
	first, _, _ := strings.Cut(string(uid), "-")
	return strings.TrimSuffix("#"+strings.TrimLeft(first, "0")+"."+string(uid[max(0, len(uid)-3):]), ".000")
}

func (c *Cluster) formatWrites(firstRevision, lastRevision int64) string {
	var text strings.Builder
	for revision := firstRevision; revision <= lastRevision; revision++ {
		version := c.history[revision-FirstRevision]
		fmt.Fprintf(&text, "%5d %s: %s\n", revision, c.writers[revision-FirstRevision], formatWrite(Write{version.Key, version.Value}))
	}
	return text.String()
}

func formatWrite(write Write) string {
	decoded, err := decodeWrite(write)
	if err != nil {
		return fmt.Sprint(write.Key, ": ", err)
	}
	if decoded.object == nil {
		return decoded.String() + " REMOVED"
	}
	fields := []string{decoded.String() + formatUID(decoded.object.GetUID()), GetContent(decoded.object)}
	switch object := decoded.object.(type) {
	case *corev1.Pod:
		fields = append(fields, string(object.Status.Phase))
	case *corev1.PersistentVolumeClaim:
		fields = append(fields, string(object.Status.Phase))
	case *corev1.PersistentVolume:
		fields = append(fields, string(object.Status.Phase), "claim="+formatUID(object.Spec.ClaimRef.UID))
	case *batchv1.Job:
		fields = append(fields, fmt.Sprintf("succeeded=%d failed=%d", object.Status.Succeeded, object.Status.Failed))
		for _, condition := range object.Status.Conditions {
			fields = append(fields, string(condition.Type))
		}
	}
	for _, reference := range decoded.object.GetOwnerReferences() {
		role := map[bool]string{false: "owner=", true: "controller="}[reference.Controller != nil]
		fields = append(fields, role+strings.ToLower(reference.Kind)+"/"+reference.Name+formatUID(reference.UID))
	}
	if decoded.object.GetDeletionTimestamp() != nil {
		fields = append(fields, "TERMINATING")
	}
	if decoded.object.GetDeletionTimestamp() == nil && isMarked(decoded.object) {
		fields = append(fields, "SUSPENDED")
	}
	for _, finalizer := range decoded.object.GetFinalizers() {
		fields = append(fields, "+"+path.Base(finalizer))
	}
	return strings.Join(strings.Fields(strings.Join(fields, " ")), " ")
}
