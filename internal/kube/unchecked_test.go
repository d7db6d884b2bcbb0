package kube_test

import (
	"fmt"
	"testing"

	corev1 "k8s.io/api/core/v1"
	resourcev1 "k8s.io/api/resource/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
)

func TestPruneRefusesEncryptedObject(t *testing.T) {
	f := startFixture(t)
	request := kube.Request{Revision: f.putValue(ownedClaimKey, "k8s:enc:aescbc:v1:first:1") - 1, Prune: true}
	f.requireRawConflict(ownedClaimKey, request, "could bypass finalizers")
	request.AllowUnchecked = true
	f.requireRawConflict(ownedClaimKey, request, "")
}

func TestKeyNameIsConfirmedOnlyByOlderLiveValue(t *testing.T) {
	f := startFixture(t)
	const key, value = "/registry/configmaps/shop/settings", "k8s:enc:aescbc:v1:first:1"
	f.putValue("/registry/configmaps/shop/other", value)
	f.putValue(key, value)
	f.deletePrefix(key)
	f.requireRawConflict(key, undelete, "")
	f.putValue("/registry/configmaps/shop/other", value)
	f.requireRawConflict(key, undelete, "may have been replaced under its name")
}

func TestIrreversibleChangeIsConflictInEachEncoding(t *testing.T) {
	newVolume := func(claim *corev1.ObjectReference) runtime.Object {
		return &corev1.PersistentVolume{ObjectMeta: metav1.ObjectMeta{Name: "web"}, Spec: corev1.PersistentVolumeSpec{
			PersistentVolumeReclaimPolicy: corev1.PersistentVolumeReclaimRetain, ClaimRef: claim,
		}}
	}
	newNode := func(spec corev1.NodeSpec) runtime.Object {
		return &corev1.Node{ObjectMeta: metav1.ObjectMeta{Name: "web"}, Spec: spec}
	}
	newTaintedNode := func(value string) runtime.Object {
		return newNode(corev1.NodeSpec{Taints: []corev1.Taint{{Key: "dedicated", Value: value, Effect: corev1.TaintEffectNoExecute}}})
	}
	newTaintRule := func(pool string) runtime.Object {
		return &resourcev1.DeviceTaintRule{ObjectMeta: metav1.ObjectMeta{Name: "web"}, Spec: resourcev1.DeviceTaintRuleSpec{
			DeviceSelector: &resourcev1.DeviceTaintSelector{Pool: &pool}, Taint: resourcev1.DeviceTaint{Effect: "NoExecute"},
		}}
	}
	metadata, boundClaim := kubetest.NewMetadata("web"), &corev1.ObjectReference{Name: "data", UID: "1"}
	runWithEachEncoding(t, func(t *testing.T, f *fixture) {
		for _, test := range []struct {
			path             string
			old, current     runtime.Object
			expectedDetail   string
			outlastsDeletion bool
		}{
			{"persistentvolumes", newVolume(nil), newVolume(boundClaim), "bound to", true},
			{"persistentvolumes", newVolume(&corev1.ObjectReference{Name: "data"}), newVolume(boundClaim), "bound to", true},
			{"minions", newNode(corev1.NodeSpec{}), newNode(corev1.NodeSpec{PodCIDR: "10.1.0.0/24"}), "bound to", true},
			{"minions", newTaintedNode("batch"), newTaintedNode("database"), "would evict", true},
			{"devicetaintrules", newTaintRule("first"), newTaintRule("second"), "would evict", true},
			{
				"persistentvolumeclaims/shop", &corev1.PersistentVolumeClaim{ObjectMeta: metadata},
				&corev1.PersistentVolumeClaim{ObjectMeta: metadata, Spec: corev1.PersistentVolumeClaimSpec{VolumeName: "disk"}}, "bound to", true,
			},
			{"pods/shop", &corev1.Pod{ObjectMeta: metadata}, &corev1.Pod{ObjectMeta: metadata, Spec: corev1.PodSpec{NodeName: "node1"}}, "bound to", false},
			{"secrets/shop", &corev1.Secret{ObjectMeta: metadata}, &corev1.Secret{ObjectMeta: metadata, Immutable: new(true)}, "immutable", false},
		} {
			key := fmt.Sprintf("/registry/%s/web", test.path)
			request := kube.Request{Revision: f.putObject(key, test.old)}
			f.putObject(key, test.current)
			requireDecision(t, f.makePlan(client.SelectKey(key), request), kube.ActionConflict, test.expectedDetail)
			f.deletePrefix(key)
			if test.outlastsDeletion {
				requireDecision(t, f.makePlan(client.SelectKey(key), request), kube.ActionConflict, test.expectedDetail)
			} else {
				requireDecision(t, f.makePlan(client.SelectKey(key), request), kube.ActionCreate, "")
			}
		}
	})
}
