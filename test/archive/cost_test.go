package archive_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/archive"
	"github.com/voskar-cloud/revstore/internal/historysource"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/apply"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/objectstore"
)

const (
	// A call of putRandomValues writes randomBytes, in keys that fill many blocks of a table.
	randomKeyCount   = 128
	randomValueBytes = 16 << 10
	randomBytes      = randomKeyCount * randomValueBytes

	namespaceKey = "/registry/namespaces/shop"
)

// meteredStore counts the bytes that are read and created.
type meteredStore struct {
	objectstore.Store
	readBytes, createdBytes atomic.Int64
}

func (s *meteredStore) ReadObject(ctx context.Context, key string) ([]byte, error) {
	content, err := s.Store.ReadObject(ctx, key)
	s.readBytes.Add(int64(len(content)))
	return content, err
}

func (s *meteredStore) ReadRange(ctx context.Context, key string, offset, sizeBytes int64) ([]byte, error) {
	s.readBytes.Add(sizeBytes)
	return s.Store.ReadRange(ctx, key, offset, sizeBytes)
}

func (s *meteredStore) CreateObject(ctx context.Context, key string, content []byte) error {
	s.createdBytes.Add(int64(len(content)))
	return s.Store.CreateObject(ctx, key, content)
}

// putRandomValues divides content among keys with prefix, and returns the last revision.
func (f *fixture) putRandomValues(prefix string, content []byte) (revision int64) {
	for start := 0; start < randomKeyCount; start += randomKeyCount / 4 {
		var puts []clientv3.Op
		for index := start; index < start+randomKeyCount/4; index++ {
			value := content[index*randomValueBytes:][:randomValueBytes]
			puts = append(puts, clientv3.OpPut(fmt.Sprint(prefix, index), string(value)))
		}
		response, err := f.client.Txn(f.ctx).Then(puts...).Commit()
		require.NoError(f, err)
		revision = response.Header.Revision
	}
	return revision
}

func generateRandomContent() []byte {
	content := make([]byte, randomBytes)
	rand.Read(content)
	return content
}

// archiveWrites stores the writes of runWrites in tables, and purges them from the window. The result reads those
// tables, and has counted only their upload and that of a base.
func (f *fixture) archiveWrites(runWrites func()) (*historysource.Source, *meteredStore) {
	store := &meteredStore{Store: f.Store}
	config := f.newArchiverConfig(store, time.Hour)
	config.SpanPointCount = math.MaxInt
	ctx, stopArchiver := context.WithCancel(f.ctx)
	result := make(chan error, 1)
	go func() { result <- archive.Run(ctx, config) }()
	f.putAndWait("first")
	runWrites()
	lastRevision := f.putAndWait("last").Newest.Revision
	f.putAndWait("after the last") // The archiver has then added the previous point to its table.
	stopArchiver()
	require.NoError(f, <-result)
	f.purgeWindow(lastRevision)
	source, err := historysource.OpenArchive(f.ctx, archive.Archive{Store: store}, f.client)
	require.NoError(f, err)
	f.Cleanup(source.Close)
	store.readBytes.Store(0)
	return source, store
}

// measureNamespaceUndelete returns the bytes that the plan reads, if runLaterWrites follows the Namespace's deletion.
func measureNamespaceUndelete(t *testing.T, runLaterWrites func(*fixture)) (readBytes int64) {
	f := newFixture(t, localcluster.Config{MemberCount: 1}, t.TempDir())
	const configMapKey, podKey = "/registry/configmaps/shop/settings", "/registry/pods/shop/web"
	source, metered := f.archiveWrites(func() {
		f.putValues(
			namespaceKey, kubetest.Encode(&corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: "shop", UID: "shop"}}),
			configMapKey, kubetest.Encode(&corev1.ConfigMap{ObjectMeta: kubetest.NewMetadata("settings")}),
			podKey, kubetest.Encode(&corev1.Pod{ObjectMeta: kubetest.NewMetadata("web")}))
		terminating := metav1.ObjectMeta{Name: "shop", UID: "shop", DeletionTimestamp: new(metav1.Now())}
		f.putValues(namespaceKey, kubetest.Encode(&corev1.Namespace{ObjectMeta: terminating}))
		for _, key := range []string{configMapKey, podKey, namespaceKey} {
			f.deleteKey(key)
		}
		runLaterWrites(f)
	})
	store := scan.NewStore(source.Client, kube.DefaultPrefix)
	store.HasArchive = true
	request := kube.Request{Selection: kube.Selection{Keys: client.SelectKey(namespaceKey)}, Undelete: true}
	plan, err := apply.PlanRestore(f.ctx, store, request, time.Now)
	require.NoError(t, err)
	var writtenKeys []string
	for _, step := range plan.Steps {
		if step.Action.IsWrite() {
			writtenKeys = append(writtenKeys, step.Key)
		}
	}
	require.ElementsMatch(t, []string{namespaceKey, configMapKey, podKey}, writtenKeys)
	return metered.readBytes.Load()
}

func (f *fixture) createAndDeleteKeys(prefix string) {
	f.putRandomValues(prefix, generateRandomContent())
	_, err := f.client.Delete(f.ctx, prefix, clientv3.WithPrefix())
	require.NoError(f, err)
}

func TestNamespaceUndeleteSkipsUpdatesPodsAndEventsOfOtherNamespaces(t *testing.T) {
	t.Parallel()
	readBytes := measureNamespaceUndelete(t, func(f *fixture) {
		f.createAndDeleteKeys("/registry/pods/other/")
		f.createAndDeleteKeys("/registry/events/other/")
		f.putRandomValues("/registry/leases/kube-node-lease/", generateRandomContent())
	})
	require.Less(t, readBytes, int64(randomBytes/2))
}

func TestNamespaceUndeleteAfterOtherDeletions(t *testing.T) {
	t.Parallel()
	readBytes := measureNamespaceUndelete(t, func(f *fixture) { f.createAndDeleteKeys("/registry/secrets/other/") })
	require.Greater(t, readBytes, int64(randomBytes))
	t.Skip("expected failure: only the value of a deleted object shows whether the Namespace was its owner")
}

func TestChangesOfAllKeysInShortPeriod(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{MemberCount: 1}, t.TempDir())
	var options client.ListOptions
	source, metered := f.archiveWrites(func() {
		content := generateRandomContent()
		options.MinRevision = f.putRandomValues("/key/", content) + 1
		for offset := 0; offset < len(content); offset += randomValueBytes {
			content[offset]++
		}
		options.MaxRevision = f.putRandomValues("/key/", content)
	})
	versionCount := 0
	for _, err := range source.Client.ListVersions(f.ctx, client.SelectPrefix("/"), options) {
		require.NoError(t, err)
		versionCount++
	}
	require.Equal(t, randomKeyCount, versionCount)
	require.Greater(t, metered.readBytes.Load(), int64(randomBytes))
	t.Skip("expected failure: tables are in key order, so a few small changes of many keys share blocks with all others")
}

func TestArchiverWorkForIncompressibleValues(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Config{MemberCount: 1}, t.TempDir())
	_, metered := f.archiveWrites(func() { f.putRandomValues("/key/", generateRandomContent()) })
	require.Greater(t, metered.createdBytes.Load(), int64(2*randomBytes))
	t.Skip("expected failure: one process compresses, encrypts and uploads each value twice, which limits its rate")
}
