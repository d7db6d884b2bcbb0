package kubernetes

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"path"
	"slices"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/client-go/dynamic"

	"github.com/voskar-cloud/revstore/internal/kube/kubetest/model"
)

const (
	modelNodeName   = "node"
	generatedPrefix = "generated-"
)

// modelClient exchanges the model's objects with a real API server, in which namespace replaces model.MainNamespace.
// It also implements the model's operator, provisioner and kubelet.
type modelClient struct {
	client    dynamic.Interface
	namespace string
}

func (c *modelClient) getResource(kind *model.Kind) dynamic.ResourceInterface {
	version := schema.FromAPIVersionAndKind(kind.APIVersion, kind.Name).GroupVersion()
	resource := c.client.Resource(version.WithResource(path.Base(kind.Path)))
	if kind.IsClusterScoped {
		return resource
	}
	return resource.Namespace(c.namespace)
}

// getName returns the name that ref has in the API server.
func (c *modelClient) getName(ref model.Ref) string {
	if ref.Kind == model.Namespace {
		return c.namespace
	}
	return ref.Name
}

func (c *modelClient) encodeObject(kind *model.Kind, object model.Object) *unstructured.Unstructured {
	encoded := &unstructured.Unstructured{}
	value, _ := json.Marshal(object) // The API server refuses the result of a failure.
	_ = json.Unmarshal(value, &encoded.Object)
	encoded.SetGroupVersionKind(schema.FromAPIVersionAndKind(kind.APIVersion, kind.Name))
	encoded.SetName(c.getName(model.Ref{Kind: kind, Name: object.GetName()}))
	if !kind.IsClusterScoped {
		encoded.SetNamespace(c.namespace)
	}
	return encoded
}

func (c *modelClient) createObject(ctx context.Context, kind *model.Kind, object model.Object) error {
	_, err := c.getResource(kind).Create(ctx, c.encodeObject(kind, object), metav1.CreateOptions{})
	return err
}

func (c *modelClient) updateObject(
	ctx context.Context, kind *model.Kind, object model.Object, subresources ...string,
) error {
	_, err := c.getResource(kind).Update(ctx, c.encodeObject(kind, object), metav1.UpdateOptions{}, subresources...)
	return err
}

func (c *modelClient) deleteObject(
	ctx context.Context, kind *model.Kind, object model.Object, options metav1.DeleteOptions,
) error {
	options.Preconditions = metav1.NewUIDPreconditions(string(object.GetUID()))
	return c.getResource(kind).Delete(ctx, object.GetName(), options)
}

// listObjects returns the namespace, its content and its volumes, under the references that they have in the model.
func (c *modelClient) listObjects(ctx context.Context) (map[model.Ref]model.Object, error) {
	objects := map[model.Ref]model.Object{}
	for _, kind := range model.Kinds {
		if kind == model.Definition || kind == model.Tenant {
			continue
		}
		list, err := c.getResource(kind).List(ctx, metav1.ListOptions{})
		if err != nil {
			return nil, err
		}
		for _, item := range list.Items {
			value, _ := item.MarshalJSON() // DecodeObject refuses the result of a failure.
			object, err := model.DecodeObject(kind, value)
			if err != nil {
				return nil, err
			}
			volume, isVolume := object.(*corev1.PersistentVolume)
			switch name := object.GetName(); {
			case kind == model.Namespace && name == c.namespace:
				objects[model.Ref{Kind: kind, Name: model.MainNamespace}] = object
			case isVolume && volume.Spec.ClaimRef.Namespace == c.namespace:
				objects[model.Ref{Kind: kind, Name: name}] = object
			case !kind.IsClusterScoped && name != "kube-root-ca.crt":
				objects[model.Ref{Kind: kind, Namespace: model.MainNamespace, Name: name}] = object
			}
		}
	}
	return objects, nil
}

// reconcileObjects makes one pass over objects. It ignores failed requests, which the next pass repeats.
func (c *modelClient) reconcileObjects(ctx context.Context, objects map[model.Ref]model.Object) {
	for ref, object := range objects {
		switch object := object.DeepCopyObject().(type) {
		case *model.CustomResource:
			_ = c.reconcileResource(ctx, ref, object, objects)
		case *corev1.Pod:
			_ = c.runPod(ctx, object)
		case *corev1.PersistentVolumeClaim:
			if object.Spec.VolumeName == "" && object.DeletionTimestamp == nil {
				_ = c.createObject(ctx, model.Volume, model.NewVolume(object))
			}
		case *corev1.PersistentVolume:
			if object.Status.Phase == corev1.VolumeReleased &&
				object.Spec.PersistentVolumeReclaimPolicy == corev1.PersistentVolumeReclaimDelete {
				_ = c.deleteObject(ctx, model.Volume, object, metav1.DeleteOptions{})
			}
		}
	}
}

// reconcileResource creates the absent children of resource, or runs its finalizer.
func (c *modelClient) reconcileResource(
	ctx context.Context, ref model.Ref, resource *model.CustomResource, objects map[model.Ref]model.Object,
) error {
	if resource.DeletionTimestamp == nil {
		for _, kindName := range resource.Spec.Children {
			if kind := model.FindKind(kindName); objects[newModelRef(kind, ref.Name)] == nil {
				return c.createObject(ctx, kind, model.NewChild(resource, kind, generatedPrefix+rand.Text()))
			}
		}
		return nil
	}
	index := slices.Index(resource.Finalizers, model.CleanupFinalizer)
	if index < 0 || slices.Contains(resource.Finalizers, metav1.FinalizerOrphanDependents) {
		return nil
	}
	for childRef, child := range objects {
		owners := child.GetOwnerReferences()
		if resource.Spec.Cleanup == model.CleanupDependents && len(owners) == 1 && owners[0].UID == resource.UID &&
			child.GetDeletionTimestamp() == nil {
			options := metav1.DeleteOptions{PropagationPolicy: new(metav1.DeletePropagationBackground)}
			return c.deleteObject(ctx, childRef.Kind, child, options)
		}
	}
	resource.Finalizers = slices.Delete(resource.Finalizers, index, index+1)
	return c.updateObject(ctx, ref.Kind, resource)
}

// runPod is the scheduler and the kubelet. SIGTERM fails every Pod.
func (c *modelClient) runPod(ctx context.Context, pod *corev1.Pod) error {
	switch {
	case pod.DeletionTimestamp != nil && pod.Status.Phase == corev1.PodFailed:
		return c.deleteObject(ctx, model.Pod, pod, metav1.DeleteOptions{GracePeriodSeconds: new(int64(0))})
	case pod.DeletionTimestamp != nil:
		pod.Status.Phase = corev1.PodFailed
	case pod.Spec.NodeName == "":
		binding := &corev1.Binding{
			ObjectMeta: metav1.ObjectMeta{Name: pod.Name}, Target: corev1.ObjectReference{Name: modelNodeName},
		}
		encoded := c.encodeObject(&model.Kind{Name: "Binding", APIVersion: "v1"}, binding)
		_, err := c.getResource(model.Pod).Create(ctx, encoded, metav1.CreateOptions{}, "binding")
		return err
	case pod.Status.Phase == corev1.PodPending:
		pod.Status.Phase = corev1.PodRunning
		pod.Status.Conditions = []corev1.PodCondition{{Type: corev1.PodReady, Status: corev1.ConditionTrue}}
	default:
		return nil
	}
	return c.updateObject(ctx, model.Pod, pod, "status")
}
