package kube_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
)

// recreateSecret requires that request recreates laterSecretKey, with its owner unless it is the target.
// It returns a revision that precedes the write.
func (f *fixture) recreateSecret(key string, request kube.Request) (undoRevision int64) {
	f.t.Helper()
	undoRevision = f.putValue("unrelated", "")
	plan := f.makePlan(client.SelectKey(key), request)
	require.Contains(f.t, listDecisions(plan), "create secret/later")
	require.NoError(f.t, f.applyPlan(plan))
	require.Equal(f.t, key != laterSecretKey, len(readObject[*corev1.Secret](f, laterSecretKey).OwnerReferences) > 0)
	return undoRevision
}

func (f *fixture) pruneToRevision(revision int64) {
	cluster := *f
	cluster.store = scan.NewStore(f.client, kube.DefaultPrefix)
	require.NoError(f.t, f.applyPlan(cluster.makePlan(client.SelectPrefix("/registry/"), kube.Request{Revision: revision, Prune: true})))
}

func TestRepeatedRewindCoversRecreatedSecret(t *testing.T) {
	for ownership, deleteOwner := range map[string]func(*fixture){
		"direct": func(f *fixture) { f.deleteDeploymentWithSecret() },
		"indirect": func(f *fixture) {
			f.putStatefulSetWithSecret("original")
			f.deletePrefix(deploymentKey)
			f.deleteStatefulSetWithSecret()
		},
	} {
		for _, mode := range []string{"undelete", "restore", "backup", "namespace"} {
			t.Run(ownership+" "+mode, func(t *testing.T) {
				f := startFixture(t)
				var request kube.Request
				if mode == "backup" {
					request.Revision = f.putDeploymentWithBackup()
				} else {
					request.Revision = f.putObject(deploymentKey, newDeployment("web:1", 1))
				}
				if mode == "undelete" {
					request = undelete
				}
				deleteOwner(f)
				undoRevision := f.recreateSecret(deploymentKey, request)
				for _, password := range []string{"second", "third"} {
					secret, key := readObject[*corev1.Secret](f, laterSecretKey), deploymentKey
					secret.Data = map[string][]byte{"password": []byte(password)}
					f.putObject(laterSecretKey, secret)
					if mode == "namespace" {
						key, request.AllowUnchecked = namespaceKey, true // The Namespace can leave the StatefulSet.
						f.deleteNamespaceInOrder(laterSecretKey, deploymentKey)
					} else {
						f.pruneToRevision(undoRevision)
					}
					// After the second prune, the garbage collector has not yet deleted the StatefulSet.
					if password == "second" {
						f.deletePrefix(statefulSetKey)
					}
					undoRevision = f.recreateSecret(key, request)
					require.Equal(t, secret.Data, readObject[*corev1.Secret](f, laterSecretKey).Data)
				}
			})
		}
	}
}

func TestRepeatedRewindOmitsRevokedOrUnrelatedSecret(t *testing.T) {
	for name, changeSecret := range map[string]func(f *fixture, undoRevision int64){
		"deleted before the owner": func(f *fixture, _ int64) { f.deletePrefix(laterSecretKey) },
		"orphaned and deleted after the owner": func(f *fixture, _ int64) {
			f.setSecretOwners()
			f.deletePrefix(deploymentKey)
			f.deletePrefix(laterSecretKey)
		},
		"pruned before the owner": func(f *fixture, undoRevision int64) {
			f.restoreKey(laterSecretKey, kube.Request{Revision: undoRevision, Prune: true})
		},
		"replaced": func(f *fixture, _ int64) {
			f.deletePrefix(laterSecretKey)
			f.putObject(laterSecretKey, &corev1.Secret{ObjectMeta: metav1.ObjectMeta{Name: "later", Namespace: "shop", UID: "replacement"}})
		},
		"adopted by another owner": func(f *fixture, _ int64) { f.setSecretOwners(statefulSetOwner) },
		"adopted and orphaned": func(f *fixture, _ int64) {
			f.setSecretOwners(deploymentOwner)
			f.setSecretOwners()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			restore := kube.Request{Revision: f.putObject(deploymentKey, newDeployment("web:1", 1))}
			f.deleteDeploymentWithSecret()
			changeSecret(f, f.recreateSecret(deploymentKey, restore))
			isDeletedByNamespace := f.countKeys(laterSecretKey) > 0
			f.deleteNamespaceInOrder(deploymentKey, laterSecretKey)
			decisions := listDecisions(f.makePlan(client.SelectKey(namespaceKey), restore))
			// The other owner has never existed.
			require.Equal(t, isDeletedByNamespace && name != "adopted by another owner", slices.Contains(decisions, "create secret/later"))
			f.putObject(namespaceKey, newNamespace())
			for _, request := range []kube.Request{restore, undelete} {
				require.Equal(t, []string{"create deployment/web"}, listDecisions(f.makePlan(client.SelectKey(deploymentKey), request)))
			}
		})
	}
}

// reuseSecretName creates and deletes an unrelated object under laterSecretKey.
func (f *fixture) reuseSecretName() {
	f.putObject(laterSecretKey, &corev1.Secret{ObjectMeta: metav1.ObjectMeta{Name: "later", Namespace: "shop", UID: "unrelated"}})
	f.deletePrefix(laterSecretKey)
}

func TestRepeatedRewindCoversRecreatedSecretWhoseNameWasReused(t *testing.T) {
	for _, mode := range []string{"undo", "namespace", "backup"} {
		t.Run(mode, func(t *testing.T) {
			f := startFixture(t)
			var request kube.Request
			if mode == "backup" {
				request.Revision = f.putDeploymentWithBackup()
			} else {
				request.Revision = f.putObject(deploymentKey, newDeployment("web:1", 1))
			}
			f.deleteDeploymentWithSecret()
			undoRevision := f.recreateSecret(deploymentKey, request)
			expectedRevision := f.putValue(laterSecretKey, f.getValue(laterSecretKey))
			if mode == "namespace" {
				f.deleteNamespaceInOrder(laterSecretKey, deploymentKey)
				f.putObject(namespaceKey, newNamespace())
			} else {
				f.pruneToRevision(undoRevision)
			}
			f.reuseSecretName()
			f.requireRecreatedSecret(expectedRevision, request)
		})
	}
}

func TestRepeatedRewindOmitsRevokedSecretWhoseNameWasReused(t *testing.T) {
	for name, revokeSecret := range map[string]func(f *fixture, undoRevision int64){
		"orphaned and deleted after the owner": func(f *fixture, _ int64) {
			f.setSecretOwners()
			f.deletePrefix(deploymentKey)
			f.deletePrefix(laterSecretKey)
		},
		"pruned before the owner": func(f *fixture, undoRevision int64) {
			f.restoreKey(laterSecretKey, kube.Request{Revision: undoRevision, Prune: true})
			f.deletePrefix(deploymentKey)
		},
		"undeleted after the undo and deleted": func(f *fixture, undoRevision int64) {
			f.pruneToRevision(undoRevision)
			f.restoreKey(laterSecretKey, undelete)
			f.deletePrefix(laterSecretKey)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			request := kube.Request{Revision: f.putObject(deploymentKey, newDeployment("web:1", 1))}
			f.deleteDeploymentWithSecret()
			revokeSecret(f, f.recreateSecret(deploymentKey, request))
			for range 2 {
				for _, keys := range []client.Keys{client.SelectKey(deploymentKey), client.SelectPrefix("/registry/")} {
					require.Equal(t, []string{"create deployment/web"}, listDecisions(f.makePlan(keys, request)))
				}
				f.reuseSecretName()
			}
		})
	}
}

func TestRepeatedUndeleteCoversRecreatedSecretWhoseNameWasReused(t *testing.T) {
	f := startFixture(t)
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	f.deleteDeploymentWithSecret()
	f.pruneToRevision(f.recreateSecret(deploymentKey, undelete))
	f.reuseSecretName()
	decisions := listDecisions(f.makePlan(client.SelectKey(deploymentKey), undelete))
	require.Equal(t, []string{"create secret/later", "create deployment/web"}, decisions)
}

func TestRepeatedRewindCoversRecreatedSecretAfterOwnedVersionExpired(t *testing.T) {
	f := startFixture(t)
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	f.deleteDeploymentWithSecret()
	undoRevision := f.recreateSecret(deploymentKey, undelete)
	f.pruneToRevision(undoRevision)
	f.purgeHistory(undoRevision)
	decisions := listDecisions(f.makePlan(client.SelectKey(deploymentKey), undelete))
	require.Equal(t, []string{"create secret/later", "create deployment/web"}, decisions)
}

func TestRepeatedRewindOmitsUnrelatedSecretAfterFirstVersionExpired(t *testing.T) {
	f := startFixture(t)
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	f.putObject(laterSecretKey, &corev1.Secret{ObjectMeta: newDependentMetadata("later")})
	f.deletePrefix(deploymentKey)
	f.deletePrefix(laterSecretKey)
	undoRevision := f.putValue("unrelated", "")
	plan := f.makePlan(client.SelectPrefix("/registry/"), undelete)
	require.Equal(t, []string{"create secret/later", "create deployment/web"}, listDecisions(plan))
	require.NoError(t, f.applyPlan(plan))
	f.pruneToRevision(undoRevision)
	f.purgeHistory(undoRevision)
	require.Equal(t, []string{"create deployment/web"}, listDecisions(f.makePlan(client.SelectKey(deploymentKey), undelete)))
}

func TestUndoneUndeleteLeavesRevokedSecretDeleted(t *testing.T) {
	f := startFixture(t)
	restore := kube.Request{Revision: f.putObject(deploymentKey, newDeployment("web:1", 1))}
	f.putObject(laterSecretKey, &corev1.Secret{ObjectMeta: newDependentMetadata("later", deploymentOwner)})
	f.deletePrefix(laterSecretKey)
	f.deletePrefix(deploymentKey)
	undoRevision := f.putValue("unrelated", "")
	plan := f.makePlan(client.SelectPrefix("/registry/"), undelete)
	require.Contains(t, listDecisions(plan), "create secret/later")
	require.NoError(t, f.applyPlan(plan))
	f.pruneToRevision(undoRevision)
	for _, request := range []kube.Request{restore, undelete, {Undelete: true, Revision: undoRevision}} {
		require.Equal(t, []string{"create deployment/web"}, listDecisions(f.makePlan(client.SelectKey(deploymentKey), request)))
	}
}

func TestUnrelatedDeletedSecretsCauseNoHistoryRequests(t *testing.T) {
	const secretCount = 100
	f := startFixture(t)
	revision := f.putObject(deploymentKey, newDeployment("web:1", 1))
	f.deletePrefix(deploymentKey)
	for index := range secretCount {
		name := fmt.Sprint("unrelated-", index)
		f.putObject("/registry/secrets/shop/"+name, &corev1.Secret{ObjectMeta: newDependentMetadata(name)})
	}
	require.NoError(t, f.applyPlan(f.makePlan(client.SelectPrefix("/registry/secrets/"), kube.Request{Revision: revision, Prune: true})))
	listCount := f.countHistoryRequests()
	require.Equal(t, []string{"create deployment/web"}, listDecisions(f.makePlan(client.SelectKey(deploymentKey), undelete)))
	require.Positive(t, listCount.Load())
	require.Less(t, listCount.Load(), int64(secretCount/2))
}

func TestNamespaceRestoreCoversUndeletedSecretOfReplacedDependent(t *testing.T) {
	f := startFixture(t)
	request := kube.Request{Revision: f.putObject(deploymentKey, newDeployment("web:1", 1))}
	f.putStatefulSetWithSecret("original")
	f.deleteStatefulSetWithSecret()
	f.recreateSecret(laterSecretKey, undelete)
	f.deleteNamespaceInOrder(laterSecretKey, deploymentKey)
	require.Contains(t, listDecisions(f.makePlan(client.SelectKey(namespaceKey), request)), "create secret/later")
}

// countHistoryRequests replaces f.store by one that counts its calls of ListVersions.
func (f *fixture) countHistoryRequests() *atomic.Int64 {
	var listCount atomic.Int64
	countLists := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if method == historypb.History_ListVersions_FullMethodName {
			listCount.Add(1)
		}
		return invoke(ctx, method, request, response, connection, options...)
	}
	counted, err := client.New(clientv3.Config{Endpoints: f.client.Endpoints(), DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(countLists)}})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { counted.Close() })
	f.store = scan.NewStore(counted, kube.DefaultPrefix)
	return &listCount
}

func TestTwiceDeletedDependentsCauseNoHistoryRequests(t *testing.T) {
	const dependentCount = 100
	f := startFixture(t)
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	var revisions [2]int64
	for round := range revisions {
		for index := range dependentCount {
			name := fmt.Sprint("db-", index)
			revisions[round] = f.putObject("/registry/serviceaccounts/shop/"+name, &corev1.ServiceAccount{ObjectMeta: newDependentMetadata(name, deploymentOwner)})
		}
		f.deletePrefix("/registry/serviceaccounts/shop/")
	}
	f.deletePrefix(deploymentKey)
	listCount := f.countHistoryRequests()
	f.makePlan(client.SelectKey(deploymentKey), kube.Request{Revision: revisions[0]})
	require.Less(t, listCount.Load(), int64(dependentCount/2))
}

func (f *fixture) setSecretOwners(owners ...metav1.OwnerReference) {
	secret := readObject[*corev1.Secret](f, laterSecretKey)
	secret.OwnerReferences = owners
	f.putObject(laterSecretKey, secret)
}
