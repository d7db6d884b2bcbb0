package revctl

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// printManifests prints the selected objects at revision, where zero means now, as input for kubectl apply.
func (a *app) printManifests(ctx context.Context, selected *target, revision int64, showsSecrets bool) error {
	objects, revision, err := a.listExportedObjects(ctx, selected, revision)
	if err != nil {
		return err
	}
	var manifests []map[string]any
	omittedCount := 0
	for _, version := range objects {
		ref := a.store.IdentifyKey(string(version.Key), version.Object)
		isNamed := string(version.Key) == selected.Keys.Key
		switch {
		case !isNamed && kube.FindEntryExclusion(ref, version) != "":
			omittedCount++
			continue
		case version.Object == nil:
			return fmt.Errorf("%s: %w; --exclude omits it", formatCommand(listObjectArguments(ref)), version.DecodeErr)
		case version.Object.IsSecret() && !showsSecrets:
			return fmt.Errorf("the manifest of %s holds secret data; give --show-secrets, or --exclude secrets",
				formatCommand(listObjectArguments(ref)))
		}
		manifest, err := version.Object.BuildManifest(ref)
		if err != nil {
			return fmt.Errorf("%s: %w", formatCommand(listObjectArguments(ref)), err)
		}
		if !isNamed && kube.IsDefaultManifest(ref, manifest) {
			omittedCount++
		} else {
			manifests = append(manifests, manifest)
		}
	}
	if omittedCount > 0 {
		a.printNote("Omitted: %s that the control plane creates.", formatCount(omittedCount, "object"))
	}
	if len(manifests) == 0 {
		return a.explainAbsence(ctx, selected,
			fmt.Sprintf("at revision %d, or has no Kubernetes object to export", revision))
	}
	if a.format == formatJSON {
		return a.printResult(map[string]any{"apiVersion": "v1", "kind": "List", "items": manifests}, "")
	}
	documents := make([]string, len(manifests))
	for index, manifest := range manifests {
		if documents[index], err = encodeYAML(manifest); err != nil {
			return err
		}
	}
	_, err = io.WriteString(a.stdout, strings.Join(documents, "---\n"))
	return err
}

// listExportedObjects returns the objects that selected and its filter match, with the content of a named Namespace or
// CRD, in the order in which they can be created. It also returns the revision that it has read.
func (a *app) listExportedObjects(
	ctx context.Context,
	selected *target,
	revision int64,
) (objects []*kube.Entry, readRevision int64, err error) {
	if revision == 0 {
		if revision, err = a.store.ReadCurrentRevision(ctx); err != nil {
			return nil, 0, err
		}
	}
	selection := selected.Selection
	objects, err = a.store.ListObjects(ctx, selection, revision)
	if err == nil && selection.IsSingleKey() &&
		len(objects) > 0 {
		if ref := a.store.IdentifyKey(selection.Keys.Key, objects[0].Object); ref.HasContent() {
			var content []*kube.Entry
			content, err = a.store.ListObjects(ctx, ref.GetContent(), revision)
			objects = append(objects, content...)
		}
	}
	objects = slices.DeleteFunc(objects, func(version *kube.Entry) bool {
		var match kube.LabelMatch
		match.AddVersion(&selected.filter, selection, version)
		return selected.filter.ExcludesKey(string(version.Key)) || selected.filter.HasSelector() && !match.MayMatch()
	})
	getOrder := func(version *kube.Entry) int {
		return plan.GetWriteOrder(a.store.IdentifyKey(string(version.Key), version.Object).Path)
	}
	slices.SortFunc(objects, func(first, second *kube.Entry) int {
		return cmp.Or(getOrder(first)-getOrder(second), bytes.Compare(first.Key, second.Key))
	})
	// The content of a Namespace includes the Namespace.
	hasSameKey := func(first, second *kube.Entry) bool { return bytes.Equal(first.Key, second.Key) }
	return slices.CompactFunc(objects, hasSameKey), revision, err
}
