package plugin

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"path"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/apply"
	"github.com/voskar-cloud/revstore/internal/kube/kinds"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// servedResource describes how the API server serves one resource.
type servedResource struct {
	// versions begins with the storage version of a CRD, or else with the preferred one.
	versions []string
	// isConvertible is true for a custom resource whose versions differ only in apiVersion.
	isConvertible bool
}

// findUnservedVersions sets servedResources, and refuses each write whose value has an API version that is not served,
// and that only the API server could convert. A deletion has no value.
func (g *Gateway) findUnservedVersions(ctx context.Context, planned *apply.Plan) (map[*plan.Step]string, error) {
	g.servedResources = map[string]servedResource{}
	refusals := map[*plan.Step]string{}
	for _, step := range planned.ListSteps(kube.Action.IsWrite) {
		served, isCached := g.servedResources[step.Ref.Path]
		if !isCached {
			var err error
			if served, err = g.discoverResource(ctx, step.Ref); err != nil {
				return nil, fmt.Errorf("discover the API versions of %s: %w", step.Ref, err)
			}
			g.servedResources[step.Ref.Path] = served
		}
		object, needsConversion := step.Live.GetObject(), false
		if step.Action != kube.ActionDelete {
			object, _ = decodePlannedObject(step) // findRejections reports the error.
			needsConversion = object != nil && !slices.Contains(served.versions, object.Kind.Version)
		}
		if object != nil && len(served.versions) == 0 || needsConversion && !served.isConvertible {
			refusals[step] = kinds.AppendRevctlCommand(
				fmt.Sprintf("it is stored as version %s, which the API server does not serve", object.Kind.Version), step)
		}
	}
	return refusals, nil
}

func (g *Gateway) discoverResource(ctx context.Context, ref kube.Ref) (served servedResource, err error) {
	if served.versions, err = g.listServedVersions(ctx, ref.Path); err != nil || !ref.IsCustom() {
		return served, err
	}
	definitionRef := kube.Ref{Prefix: ref.Prefix, Path: kube.PathCRDs, Name: ref.GetTypeName()}
	found, err := g.store.ReadKeys(ctx, clientv3.OpGet(definitionRef.GetKey()))
	if err != nil {
		return served, err
	}
	definition := g.store.NewEntry(ctx, found[0])
	defined := kube.ConvertEntry[kube.Definition](definition)
	served.isConvertible = definition.GetObject() != nil && defined.Spec.Conversion.Strategy != kube.ConversionWebhook
	for _, storageVersion := range defined.AppendStorageVersion(nil) {
		if index := slices.Index(served.versions, storageVersion); index > 0 {
			served.versions[0], served.versions[index] = storageVersion, served.versions[0]
		}
	}
	return served, nil
}

// convertRequest returns write in a served API version. findUnservedVersions has accepted its step.
func (g *Gateway) convertRequest(write apiRequest) (converted apiRequest, version string, err error) {
	versions, kind := g.servedResources[write.ref.Path].versions, write.object.Kind
	if len(versions) == 0 || slices.Contains(versions, kind.Version) {
		return write, kind.Version, nil
	} else if write.method == http.MethodDelete {
		return write, versions[0], nil
	}
	object, err := kube.Decode(write.ref.GetKey(), write.body)
	if err != nil {
		return write, "", err
	}
	document := kube.OpenDocument(object)
	document.Body.SetField(kube.FieldAPIVersion, [][]byte{document.EncodeJSON(path.Join(kind.Group, versions[0]))})
	write.body, err = document.EncodeObject()
	return write, versions[0], err
}

// listServedVersions returns the API versions that have the resource with resourcePath, the preferred one first.
func (g *Gateway) listServedVersions(ctx context.Context, resourcePath string) (versions []string, err error) {
	resource, _ := kube.FindGroupResource(resourcePath) // The view has only known resources.
	if resource.Group == "" {
		return []string{"v1"}, nil
	}
	var group metav1.APIGroup
	err = g.readDiscovery(ctx, resource.Group, &group)
	for _, version := range group.Versions {
		var list metav1.APIResourceList
		if err := g.readDiscovery(ctx, version.GroupVersion, &list); err != nil {
			return nil, err
		}
		if slices.ContainsFunc(list.APIResources, func(item metav1.APIResource) bool { return item.Name == resource.Resource }) {
			versions = append(versions, version.Version)
		}
	}
	return versions, err
}

// readDiscovery leaves document unchanged if the group or group version name is not served.
func (g *Gateway) readDiscovery(ctx context.Context, name string, document any) error {
	body, err := g.api.Get().AbsPath(path.Join("/apis", name)).DoRaw(ctx)
	if apierrors.IsNotFound(err) {
		return nil
	} else if err != nil {
		return err
	}
	return json.Unmarshal(body, document)
}
