package revctl_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/revctl"
)

var (
	benchmarkObjectCount = flag.Int("revctl.objects", 100_000, "number of objects in BenchmarkLargeStore")
	isBenchmarkEncrypted = flag.Bool("revctl.encrypted", false, "encrypt the objects in BenchmarkLargeStore")
)

const (
	objectsPerNamespace      = 1000
	operationsPerTransaction = 100
	// largeNamespaceCount namespaces' worth of objects are in the Namespace "team-0".
	largeNamespaceCount        = 10
	clusterScopedResourceCount = 50
)

// getFirstIndex returns the index of the first object of a namespace other than team-0.
func getFirstIndex(team int) int { return (team + largeNamespaceCount - 1) * objectsPerNamespace }

func newBenchmarkPut(index, version int) clientv3.Op {
	return newObjectPut(newBenchmarkObject(index, version))
}

// newBenchmarkObject returns an object of about 2 KB. One in a hundred is a Service, and the others are ConfigMaps,
// Secrets and Deployments.
func newBenchmarkObject(index, version int) (key string, object runtime.Object) {
	metadata := kubetest.NewMetadata(fmt.Sprint("object-", index))
	metadata.Namespace = fmt.Sprint("team-", max(index/objectsPerNamespace-largeNamespaceCount+1, 0))
	metadata.Labels = map[string]string{"version": fmt.Sprint(version), "release": fmt.Sprint(index % 10)}
	metadata.Annotations = map[string]string{"text": strings.Repeat(fmt.Sprintf("%x ", rand.NewPCG(uint64(index), 0).Uint64()), 110)}
	var path string
	switch {
	case index%100 == 0:
		clusterIP := fmt.Sprintf("10.96.%d.%d", index/100/256, index/100%256)
		path, object = "services/specs", &corev1.Service{ObjectMeta: metadata, Spec: corev1.ServiceSpec{ClusterIP: clusterIP}}
	case index%3 == 0:
		path, object = "configmaps", &corev1.ConfigMap{ObjectMeta: metadata}
	case index%3 == 1:
		path, object = "secrets", &corev1.Secret{ObjectMeta: metadata}
	default:
		metadata.Generation = int64(version + 1)
		path, object = "deployments", &appsv1.Deployment{ObjectMeta: metadata}
	}
	return fmt.Sprintf("/registry/%s/%s/%s", path, metadata.Namespace, metadata.Name), object
}

func newObjectPut(key string, object runtime.Object) clientv3.Op {
	if !*isBenchmarkEncrypted {
		return clientv3.OpPut(key, kubetest.Encode(object))
	}
	return clientv3.OpPut(key, encryptValue("zero", key, kubetest.Encode(object)))
}

func writeAll(b *testing.B, connection *clientv3.Client, count int, newOperation func(index int) clientv3.Op) {
	var group errgroup.Group
	group.SetLimit(8)
	for start := 0; start < count; start += operationsPerTransaction {
		group.Go(func() error {
			var operations []clientv3.Op
			for index := start; index < min(start+operationsPerTransaction, count); index++ {
				operations = append(operations, newOperation(index))
			}
			_, err := connection.Txn(b.Context()).Then(operations...).Commit()
			return err
		})
	}
	require.NoError(b, group.Wait())
}

// deleteStuckNamespace deletes team-8, which the finalizers of its Services hold.
func deleteStuckNamespace(b *testing.B, connection *clientv3.Client) {
	namespace := &corev1.Namespace{ObjectMeta: kubetest.NewMetadata("team-8")}
	namespace.Namespace, namespace.DeletionTimestamp = metav1.NamespaceNone, new(metav1.Now())
	writeAll(b, connection, 1,
		func(int) clientv3.Op { return newObjectPut("/registry/namespaces/team-8", namespace) })
	writeAll(b, connection, objectsPerNamespace, func(offset int) clientv3.Op {
		key, object := newBenchmarkObject(getFirstIndex(8)+offset, 1)
		service, isService := object.(*corev1.Service)
		if !isService {
			return clientv3.OpDelete(key)
		}
		service.DeletionTimestamp, service.Finalizers = namespace.DeletionTimestamp, []string{"example.com/cleanup"}
		return newObjectPut(key, service)
	})
}

// loadStore writes the objects and, after the returned TIME, 0.6 updates per object: for 2 million objects, that is
// 10 minutes at 2,000 writes/s.
func loadStore(b *testing.B, connection *clientv3.Client, objectCount int) (since string, upgradeRevision int64) {
	newNamespacePut := func(index int) clientv3.Op {
		namespace := &corev1.Namespace{ObjectMeta: kubetest.NewMetadata(fmt.Sprint("team-", index))}
		namespace.Namespace = metav1.NamespaceNone
		return newObjectPut("/registry/namespaces/"+namespace.Name, namespace)
	}
	writeAll(b, connection, objectCount/objectsPerNamespace, newNamespacePut)
	writeAll(b, connection, objectCount, func(index int) clientv3.Op { return newBenchmarkPut(index, 0) })
	// A plan lists each cluster-scoped resource separately.
	writeAll(b, connection, clusterScopedResourceCount, func(index int) clientv3.Op {
		return clientv3.OpPut(fmt.Sprintf("/registry/example.com/type%d/a", index),
			`{"apiVersion": "example.com/v1", "kind": "Type", "metadata": {"name": "a", "uid": "a"}}`)
	})
	deleteStuckNamespace(b, connection)
	deletedKeys := []string{"/registry/configmaps/team-1/object-10002", "/registry/namespaces/team-2"}
	writeAll(b, connection, len(deletedKeys), func(index int) clientv3.Op { return clientv3.OpDelete(deletedKeys[index]) })
	upgradeRevision = writeRelease(b, connection)
	since = time.Now().Format(time.RFC3339Nano)
	const stride = 1_000_003 // A prime, which spreads the updates over all namespaces.
	writeAll(b, connection, objectCount*6/10, func(index int) clientv3.Op {
		if index = index * stride % objectCount; index >= getFirstIndex(8) && index < getFirstIndex(9) {
			return clientv3.OpGet("skipped")
		}
		return newBenchmarkPut(index, 1)
	})
	return since, upgradeRevision
}

// BenchmarkLargeStore times whole commands on one member, without the start of the process.
func BenchmarkLargeStore(b *testing.B) {
	cluster := clustertest.StartCluster(b, localcluster.Config{})
	connection := clustertest.NewClient(b, cluster)
	since, upgradeRevision := loadStore(b, connection, *benchmarkObjectCount)
	backupPath := filepath.Join(b.TempDir(), "backup")
	var saveOutput bytes.Buffer
	exitCode := revctl.Run(b.Context(), []string{"snapshot", "save", backupPath, "--endpoints", cluster.GetEndpoints()[0]}, nil, &saveOutput, &saveOutput)
	require.Zero(b, exitCode, saveOutput.String())
	if *isBenchmarkEncrypted {
		b.Setenv("REVCTL_ENCRYPTION_CONFIG", writeEncryptionConfig(b, "zero"))
	}
	deleteNamespace := func() {
		var deletes []clientv3.Op
		for _, path := range []string{"deployments", "services/specs", "configmaps", "secrets"} {
			deletes = append(deletes, clientv3.OpDelete("/registry/"+path+"/team-0/", clientv3.WithPrefix()))
		}
		_, err := connection.Txn(b.Context()).Then(append(deletes, clientv3.OpDelete("/registry/namespaces/team-0"))...).Commit()
		require.NoError(b, err)
	}
	version, updateRevisionCount := 1, int64(*benchmarkObjectCount*6/10/operationsPerTransaction)
	updateNamespace := func() {
		version++
		writeAll(b, connection, largeNamespaceCount*objectsPerNamespace, func(index int) clientv3.Op { return newBenchmarkPut(index, version) })
	}
	reinstall := sync.OnceFunc(func() {
		writeAll(b, connection, objectsPerNamespace, func(offset int) clientv3.Op {
			key, _ := newBenchmarkObject(getFirstIndex(9)+offset, 2)
			return clientv3.OpDelete(key)
		})
		writeAll(b, connection, objectsPerNamespace, func(offset int) clientv3.Op {
			key, object := newBenchmarkObject(getFirstIndex(9)+offset, 2)
			object.(metav1.Object).SetUID(types.UID(fmt.Sprint("reinstalled-", offset)))
			return newObjectPut(key, object)
		})
	})
	for _, test := range []struct {
		name, command, expectedText string
		prepare                     func()
	}{
		{"History", "history cm/object-3 -n team-0", "create", nil},
		{"GetAtTime", "get cm/object-3 -n team-0 --at " + since, "kind: ConfigMap", nil},
		{"RestoreObject", "restore cm/object-3 -n team-0 --wait 0 --at " + since, "Applied 1 change", func() {
			version++
			writeAll(b, connection, 1, func(int) clientv3.Op { return newBenchmarkPut(3, version) })
		}},
		{"UnknownName", "get absent", "not found", nil},
		{"Changes", "changes -n team-7 --since " + since, "metadata.labels.version", nil},
		{"PlanNamespace", "restore ns/team-7 --dry-run --at " + since, " update, 1 unchanged", nil},
		{"ReleaseChanges", "changes -n team-7 -l release=3 --since " + since, "metadata.labels.version", nil},
		{"PlanRelease", "restore -n team-7 -l release=3 --dry-run --at " + since, " update.", nil},
		{"PlanRevert", fmt.Sprint("revert --dry-run ", upgradeRevision), "keeps spec.replicas", nil},
		{"PlanRevertOfLastChange", "revert deploy/web-0 -n team-3 --dry-run", "12 -> 3", nil},
		{"PlanRevertOfDeletion", "revert cm/object-10002 -n team-1 --dry-run", "Plan: ", nil},
		{"PlanRevertOfRelease", "revert --helm-release web -n team-3 --dry-run", "101 update, 1 delete", nil},
		{
			"PlanRevertOfNamespace",
			fmt.Sprintf("revert %d..%d -n team-7 --dry-run", upgradeRevision, upgradeRevision+updateRevisionCount),
			" update.", nil,
		},
		{
			"PlanRestoreOfRelease",
			fmt.Sprint("restore --helm-release web -n team-3 --dry-run --revision ", upgradeRevision),
			"101 update, 1 delete", nil,
		},
		{"PlanKeep", "restore ns/team-7 --dry-run --keep metadata.labels --at " + since, "Nothing to restore", nil},
		{"GetFromBackup", "get cm/object-3 -n team-0 --from-backup " + backupPath, "kind: ConfigMap", nil},
		{"PlanFromBackup", "restore ns/team-7 --dry-run --from-backup " + backupPath + " --at " + since, " update, 1 unchanged", nil},
		{"PlanOldObjectUndelete", "undelete cm/object-10002 -n team-1 --dry-run", "Plan: ", nil},
		{"PlanOldNamespaceUndelete", "undelete ns/team-2 --dry-run", "Plan: 1 create", nil},
		{"PlanCancellation", "undelete ns/team-8 --cancel-deletion --dry-run", "990 create, 11 update", nil},
		{"PlanOverwrite", "restore ns/team-9 --overwrite-recreated --dry-run --at " + since, " 1000 update", reinstall},
		{"PlanNamespaceUndelete", "undelete ns/team-0 --dry-run", "Plan: 10001 create", deleteNamespace},
		{"UndeleteNamespace", "undelete ns/team-0 --wait 0", "Applied 10001 changes", deleteNamespace},
		{"RestoreNamespace", "restore ns/team-0 --wait 0 --at " + since, "Applied 10000 changes", updateNamespace},
	} {
		b.Run(test.name, func(b *testing.B) {
			for b.Loop() {
				if test.prepare != nil {
					b.StopTimer()
					test.prepare()
					b.StartTimer()
				}
				var output bytes.Buffer
				revctl.Run(b.Context(), append(strings.Fields(test.command), "--yes", "--endpoints", cluster.GetEndpoints()[0]), nil, &output, &output)
				require.Contains(b, output.String(), test.expectedText)
			}
		})
	}
}
