package conformance

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/kubernetes"
	"go.uber.org/zap"
	"k8s.io/apimachinery/pkg/api/apitesting"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/apiserver/pkg/apis/example"
	examplev1 "k8s.io/apiserver/pkg/apis/example/v1"
	"k8s.io/apiserver/pkg/storage"
	"k8s.io/apiserver/pkg/storage/cacher"
	"k8s.io/apiserver/pkg/storage/etcd3"
	storagetesting "k8s.io/apiserver/pkg/storage/testing"
	"k8s.io/apiserver/pkg/storage/value"
	"k8s.io/utils/clock"

	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

const (
	resourcePrefix = "/pods/"
	// valuePrefix is what the transformer puts before each stored object.
	valuePrefix  = "test!"
	pollInterval = 10 * time.Millisecond
)

var podResource = schema.GroupResource{Resource: "pods"}

func newPod() runtime.Object     { return &example.Pod{} }
func newPodList() runtime.Object { return &example.PodList{} }

// fixture is a Kubernetes store on a new server.
type fixture struct {
	// Interface is the store under test: the etcd3 store, or the watch cache in front of it.
	storage.Interface
	// cache is nil without the watch cache.
	cache *cacher.Cacher

	// client bypasses the recorders.
	client       *clientv3.Client
	readRecorder *storagetesting.KVRecorder
	listRecorder *storagetesting.KubernetesRecorder
	codec        runtime.Codec
	prefixer     *storagetesting.PrefixTransformer
	transformer  *replaceableTransformer
}

func startFixture(t *testing.T, client *clientv3.Client) *fixture {
	scheme := runtime.NewScheme()
	metav1.AddToGroupVersion(scheme, metav1.SchemeGroupVersion)
	require.NoError(t, errors.Join(example.AddToScheme(scheme), examplev1.AddToScheme(scheme)))

	f := &fixture{
		client:   client,
		codec:    apitesting.TestCodec(serializer.NewCodecFactory(scheme), examplev1.SchemeGroupVersion),
		prefixer: storagetesting.NewPrefixTransformer([]byte(valuePrefix), false),
	}
	f.transformer = &replaceableTransformer{delegate: f.prefixer}

	recordedClient, err := kubernetes.New(clientv3.Config{Endpoints: client.Endpoints(), Logger: zap.NewNop()})
	require.NoError(t, err)
	t.Cleanup(func() { _ = recordedClient.Close() })
	f.listRecorder = storagetesting.NewKubernetesRecorder(recordedClient.Kubernetes)
	f.readRecorder = storagetesting.NewKVRecorder(recordedClient.KV, f.listRecorder)
	recordedClient.Kubernetes, recordedClient.KV = f.listRecorder, f.readRecorder

	compactor := etcd3.NewCompactor(f.client, 0, clock.RealClock{}, nil)
	t.Cleanup(compactor.Stop)
	leaseConfig := etcd3.NewDefaultLeaseManagerConfig()
	leaseConfig.ReuseDurationSeconds = 1
	versioner := storage.APIObjectVersioner{}
	store, err := etcd3.New(recordedClient, compactor, f.codec, newPod, newPodList, "", resourcePrefix, podResource,
		f.transformer, leaseConfig, etcd3.NewDefaultDecoder(f.codec, versioner), versioner)
	require.NoError(t, err)
	t.Cleanup(store.Close)
	f.Interface = store
	return f
}

// UpdateTransformer implements storagetesting.InterfaceWithTransformerOverride.
func (f *fixture) UpdateTransformer(modify storagetesting.TransformerModifier) (restore func()) {
	original := f.transformer.getDelegate()
	f.transformer.setDelegate(modify(original))
	return func() { f.transformer.setDelegate(original) }
}

// UpdatePrefixTransformer implements storagetesting.InterfaceWithPrefixTransformer.
func (f *fixture) UpdatePrefixTransformer(modify storagetesting.PrefixTransformerModifier) (restore func()) {
	return f.UpdateTransformer(func(value.Transformer) value.Transformer { return modify(new(*f.prefixer)) })
}

func (f *fixture) increaseRevision(ctx context.Context, t *testing.T) int64 {
	response, err := f.client.Put(ctx, "unrelated", "")
	require.NoError(t, err)
	return response.Header.Revision
}

// compactStore does one round of kube-apiserver's compactor and waits until the store has observed it.
func (f *fixture) compactStore(ctx context.Context, t *testing.T, resourceVersion string) {
	revision, err := strconv.ParseInt(resourceVersion, 10, 64)
	require.NoError(t, err)
	// The first attempt only learns the version of the compaction key if an earlier round has written it.
	keyVersion, _, _, err := etcd3.Compact(ctx, f.client, 0, revision)
	if err != nil {
		_, _, _, err = etcd3.Compact(ctx, f.client, keyVersion, revision)
	}
	require.NoError(t, err)
	// The watch cache polls the store for this revision every 15 s.
	require.Eventually(t, func() bool { return f.CompactRevision() == revision }, clustertest.Timeout, pollInterval)
}

func (f *fixture) checkStoredObject(ctx context.Context, t *testing.T, key string) {
	response, err := f.client.Get(ctx, key)
	require.NoError(t, err)
	require.Len(t, response.Kvs, 1)
	pod := &example.Pod{}
	require.NoError(t, runtime.DecodeInto(f.codec, response.Kvs[0].Value[len(valuePrefix):], pod))
	require.Empty(t, pod.ResourceVersion)
}

// checkReadCounts fails if a list decoded more objects, or made more requests, than exact counts allow.
func (f *fixture) checkReadCounts(t *testing.T, pageSize, objectCount uint64) {
	if f.cache != nil {
		// The watch cache reads in the background and answers some lists itself.
		return
	}
	require.Equal(t, objectCount, f.prefixer.GetReadsAndReset())
	// A list with a selector doubles its limit until it has enough objects.
	expectedRequestCount := uint64(1)
	for readCount := uint64(1); pageSize > 0 && readCount < objectCount; expectedRequestCount++ {
		readCount += pageSize << expectedRequestCount
	}
	require.Equal(t, expectedRequestCount, f.readRecorder.GetReadsAndReset()+f.readRecorder.GetStreamReadsAndReset())
}

func (f *fixture) listKeys(ctx context.Context) (keys []string, err error) {
	response, err := f.client.Get(ctx, resourcePrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly())
	if err != nil {
		return nil, err
	}
	for _, version := range response.Kvs {
		keys = append(keys, string(version.Key))
	}
	return keys, nil
}

// replaceableTransformer lets a test change the transformer of a running store, or make its reads fail.
type replaceableTransformer struct {
	isFailing atomic.Bool

	mutex    sync.Mutex
	delegate value.Transformer
}

func (r *replaceableTransformer) getDelegate() value.Transformer {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.delegate
}

func (r *replaceableTransformer) setDelegate(delegate value.Transformer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.delegate = delegate
}

func (r *replaceableTransformer) TransformFromStorage(
	ctx context.Context, data []byte, dataContext value.Context,
) ([]byte, bool, error) {
	if r.isFailing.Load() {
		return nil, false, errors.New("injected read failure")
	}
	return r.getDelegate().TransformFromStorage(ctx, data, dataContext)
}

func (r *replaceableTransformer) TransformToStorage(
	ctx context.Context, data []byte, dataContext value.Context,
) ([]byte, error) {
	return r.getDelegate().TransformToStorage(ctx, data, dataContext)
}

// newCorruptObjectError returns an error of the private type by which the etcd3 store recognizes a corrupt object.
func newCorruptObjectError(ctx context.Context) error {
	failing := &replaceableTransformer{}
	failing.isFailing.Store(true)
	_, _, err := etcd3.WithCorruptObjErrorHandlingTransformer(failing).TransformFromStorage(ctx, nil, nil)
	return err
}
