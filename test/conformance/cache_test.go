package conformance

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/api/equality"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/apiserver/pkg/apis/example"
	"k8s.io/apiserver/pkg/storage"
	"k8s.io/apiserver/pkg/storage/cacher"
	"k8s.io/utils/clock"

	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// startCache puts the watch cache in front of the store. Its consistent reads depend on progress requests.
func (f *fixture) startCache(t *testing.T, isClusterScoped bool) {
	getKey := storage.NamespaceKeyFunc
	if isClusterScoped {
		getKey = storage.NoNamespaceKeyFunc
	}
	cache, err := cacher.NewCacherFromConfig(cacher.Config{
		Storage:             f.Interface,
		Versioner:           storage.APIObjectVersioner{},
		GroupResource:       podResource,
		EventsHistoryWindow: cacher.DefaultEventFreshDuration,
		ResourcePrefix:      resourcePrefix,
		KeyFunc:             func(object runtime.Object) (string, error) { return getKey(resourcePrefix, object) },
		GetAttrsFunc:        getPodAttributes,
		NewFunc:             newPod,
		NewListFunc:         newPodList,
		Codec:               f.codec,
		Clock:               clock.RealClock{},
	})
	require.NoError(t, err)
	t.Cleanup(cache.Stop)
	require.NoError(t, cache.Wait(clustertest.NewContext(t)))
	delegator := cacher.NewCacheDelegator(cache, f.Interface)
	t.Cleanup(delegator.Stop)
	f.Interface, f.cache = delegator, cache
}

func getPodAttributes(object runtime.Object) (labels.Set, fields.Set, error) {
	pod, isPod := object.(*example.Pod)
	if !isPod {
		return nil, nil, fmt.Errorf("object has type %T, expected %T", object, pod)
	}
	return pod.Labels, fields.Set{
		"metadata.name":      pod.Name,
		"metadata.namespace": pod.Namespace,
		"spec.nodeName":      pod.Spec.NodeName,
		"spec.restartPolicy": string(pod.Spec.RestartPolicy),
		"status.phase":       string(pod.Status.Phase),
	}, nil
}

// synchronousStore returns from Create only when the watch cache has the object. Tests that watch from resource
// version 0 need that, because such a watch starts from whatever the cache holds.
type synchronousStore struct {
	storage.Interface
}

func (s synchronousStore) Create(ctx context.Context, key string, object, created runtime.Object, ttl uint64) error {
	if err := s.Interface.Create(ctx, key, object, created, ttl); err != nil {
		return err
	}
	return wait.PollUntilContextCancel(ctx, pollInterval, true, func(ctx context.Context) (bool, error) {
		cached := newPod()
		err := s.Get(ctx, key, storage.GetOptions{ResourceVersion: "0", IgnoreNotFound: true}, cached)
		return equality.Semantic.DeepEqual(cached, created), err
	})
}
