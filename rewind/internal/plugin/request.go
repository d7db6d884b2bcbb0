package plugin

import (
	"context"
	"encoding/json"
	"net/http"
	"path"
	"slices"
	"strconv"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

const fieldManager = "kubectl-rewind"

var (
	fieldResourceVersion = kube.Field{Name: "resourceVersion", Number: 6}
	fieldManagedFields   = kube.Field{Name: "managedFields", Number: 17}
	// assignedFields are set by the API server in a create.
	assignedFields = []kube.Field{{Name: "uid", Number: 5}, fieldResourceVersion, fieldManagedFields}
)

// apiRequest is one write. Its body is in the stored encoding, so fields that this build does not know survive.
type apiRequest struct {
	method string
	ref    kube.Ref
	// object determines the API version and the encoding.
	object *kube.Object
	body   []byte
	// deletion replaces body in a DELETE.
	deletion metav1.DeleteOptions
}

// sendRequest returns the metadata of the created or updated object.
func (g *Gateway) sendRequest(ctx context.Context, write apiRequest, isDryRun bool) (*metav1.ObjectMeta, error) {
	resource, _ := kube.FindGroupResource(write.ref.Path) // The view has only known resources.
	groupPath, contentType := path.Join("/apis", resource.Group), runtime.ContentTypeJSON
	if resource.Group == "" {
		groupPath = "/api"
	}
	if write.object.Typed != nil {
		contentType = runtime.ContentTypeProtobuf
	}
	write, version, err := g.convertRequest(write)
	if err != nil {
		return nil, err
	}
	request := g.api.Verb(write.method).AbsPath(groupPath, version).Namespace(write.ref.Namespace).
		Resource(resource.Resource).Param("fieldManager", fieldManager)
	if version != write.object.Kind.Version && write.method != http.MethodDelete {
		request.Param("fieldValidation", metav1.FieldValidationStrict) // The schema of that version may lack a field.
	}
	if write.method != http.MethodPost {
		request.Name(write.ref.Name)
	}
	if isDryRun {
		// The API server ignores the parameters of a DELETE that has a body.
		request.Param("dryRun", metav1.DryRunAll)
		write.deletion.DryRun = []string{metav1.DryRunAll}
	}
	if write.method == http.MethodDelete {
		write.body, _ = json.Marshal(write.deletion) // It has only strings.
		contentType = runtime.ContentTypeJSON
	}
	request.SetHeader("Content-Type", contentType).Body(write.body)
	result := request.Do(ctx)
	var written metav1.PartialObjectMetadata
	if err := result.Error(); err != nil {
		return nil, err
	}
	body, _ := result.Raw()
	return &written.ObjectMeta, json.Unmarshal(body, &written)
}

// uidTable maps the NewUID of each planned creation to the UID that the API server has assigned, or to "" before that.
type uidTable map[types.UID]types.UID

func (t uidTable) resolveUID(uid types.UID) types.UID {
	if assigned, isPlanned := t[uid]; isPlanned {
		return assigned
	}
	return uid
}

// decodePlannedObject returns the object that the evaluated step writes.
func decodePlannedObject(step *plan.Step) (*kube.Object, error) {
	if step.Value == nil {
		return step.Source.Object, step.Source.DecodeErr
	}
	return kube.Decode(step.Key, step.Value)
}

// buildCreate also returns the references to the owners that are created later, which the request omits. With
// releasesClusterIPs, a Service gets new ones.
func buildCreate(
	step *plan.Step,
	uids uidTable,
	releasesClusterIPs bool,
) (write apiRequest, laterOwners []metav1.OwnerReference, err error) {
	object, err := decodePlannedObject(step)
	if err == nil && (object.IsJob() || releasesClusterIPs) {
		object, err = convertToManifest(step, object)
	}
	if err != nil {
		return write, nil, err
	}
	document, replacements := kube.OpenDocument(object), map[int]types.UID{}
	for index, reference := range object.Metadata.GetOwnerReferences() {
		if replacements[index] = uids.resolveUID(reference.UID); replacements[index] == "" {
			laterOwners = append(laterOwners, reference)
		}
	}
	document.ReplaceOwners(object, replacements)
	for _, field := range assignedFields {
		document.Metadata.SetField(field, nil)
	}
	body, err := document.EncodeObject()
	return apiRequest{method: http.MethodPost, ref: step.Ref, object: object, body: body}, laterOwners, err
}

// convertToManifest returns object without what the API server has assigned, such as a Job's selector.
func convertToManifest(step *plan.Step, object *kube.Object) (*kube.Object, error) {
	manifest, err := object.BuildManifest(step.Ref)
	if err != nil {
		return nil, err
	}
	manifest["metadata"].(map[string]any)["ownerReferences"] = object.Metadata.GetOwnerReferences()
	value, err := json.Marshal(manifest)
	if err != nil {
		return nil, err
	}
	return kube.Decode(step.Key, value)
}

// buildChange returns the update or the deletion of step, on the condition that live is current. live can be a later
// version than step.Live.
func buildChange(step *plan.Step, live *kube.Entry, uids uidTable) (apiRequest, error) {
	if step.Action == kube.ActionDelete {
		return apiRequest{method: http.MethodDelete, ref: step.Ref, object: live.Object, deletion: metav1.DeleteOptions{
			PropagationPolicy: new(metav1.DeletePropagationBackground),
			Preconditions:     &metav1.Preconditions{ResourceVersion: new(strconv.FormatInt(live.ModRevision, 10))},
		}}, nil
	}
	planned, err := decodePlannedObject(step)
	updated := live.Object
	if err == nil && step.Adopters == nil {
		updated, err = mergeWithLive(step.Key, planned, live.Object, step.RestoresStatus)
	}
	if err != nil {
		return apiRequest{}, err
	}
	document, replacements := kube.OpenDocument(updated), map[int]types.UID{}
	plannedOwners := planned.Metadata.GetOwnerReferences()
	for index, reference := range live.ListOwners() {
		isSameOwner := func(other metav1.OwnerReference) bool { return kube.IsSameObject(other.UID, reference.UID) }
		if plannedIndex := slices.IndexFunc(plannedOwners, isSameOwner); plannedIndex >= 0 {
			replacements[index] = uids.resolveUID(plannedOwners[plannedIndex].UID)
		} else if slices.ContainsFunc(step.Live.ListOwners(), isSameOwner) {
			replacements[index] = ""
		}
	}
	document.ReplaceOwners(updated, replacements)
	return buildUpdate(step.Ref, updated, document, live.ModRevision)
}

// mergeWithLive returns the decoded result of kube.MergeWithLive.
func mergeWithLive(key string, planned, live *kube.Object, restoresStatus bool) (*kube.Object, error) {
	value, err := kube.MergeWithLive(planned, live, restoresStatus)
	if err != nil {
		return nil, err
	}
	return kube.Decode(key, value)
}

func buildUpdate(ref kube.Ref, object *kube.Object, document *kube.Document, modRevision int64) (apiRequest, error) {
	resourceVersion := document.EncodeString(fieldResourceVersion, strconv.FormatInt(modRevision, 10))
	document.Metadata.SetField(fieldResourceVersion, [][]byte{resourceVersion})
	body, err := document.EncodeObject()
	return apiRequest{method: http.MethodPut, ref: ref, object: object, body: body}, err
}
