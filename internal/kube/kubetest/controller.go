package kubetest

import (
	"context"
	"sync"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/client-go/kubernetes/scheme"
)

// StartNamespaceController imitates the namespace controller for the Namespace at key, until the test ends. For each
// new version that has a deletionTimestamp, no spec.finalizers and another phase than Terminating, it calls finishPass,
// which stands for the remainder of a pass in flight, and then sets that phase.
func StartNamespaceController(t testing.TB, store *clientv3.Client, key string, finishPass func()) {
	ctx, cancel := context.WithCancel(context.Background())
	responses := store.Watch(ctx, key, clientv3.WithFilterDelete(), clientv3.WithCreatedNotify())
	<-responses
	var group sync.WaitGroup
	t.Cleanup(func() {
		cancel()
		group.Wait()
	})
	group.Go(func() {
		for response := range responses {
			for _, event := range response.Events {
				var namespace corev1.Namespace
				_, _, err := scheme.Codecs.UniversalDeserializer().Decode(event.Kv.Value, nil, &namespace)
				if err == nil && namespace.DeletionTimestamp != nil && len(namespace.Spec.Finalizers) == 0 &&
					namespace.Status.Phase != corev1.NamespaceTerminating {
					finishPass()
					namespace.Status.Phase = corev1.NamespaceTerminating
					_, err = store.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(key), "=", event.Kv.ModRevision)).
						Then(clientv3.OpPut(key, Encode(&namespace))).Commit()
				}
				if err != nil && ctx.Err() == nil {
					t.Errorf("process revision %d of %s: %v", event.Kv.ModRevision, key, err)
				}
			}
		}
	})
}
