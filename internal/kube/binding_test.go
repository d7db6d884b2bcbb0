package kube_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
)

func TestUndeletedClaimAndItsVolumeAvoidUIDThatCollectorCaches(t *testing.T) {
	const volumeKey = "/registry/persistentvolumes/disk"
	runWithEachEncoding(t, func(t *testing.T, f *fixture) {
		claim := &corev1.PersistentVolumeClaim{ObjectMeta: kubetest.NewMetadata("data"), Spec: corev1.PersistentVolumeClaimSpec{VolumeName: "disk"}}
		deleteClaim := func(policy corev1.PersistentVolumeReclaimPolicy) (intactRevision int64) {
			f.putObject(volumeKey, &corev1.PersistentVolume{ObjectMeta: metav1.ObjectMeta{Name: "disk"}, Spec: corev1.PersistentVolumeSpec{
				PersistentVolumeReclaimPolicy: policy, ClaimRef: &corev1.ObjectReference{Namespace: "shop", Name: "data", UID: claim.UID},
			}})
			f.putObject(ownedClaimKey, claim)
			owner := metav1.OwnerReference{APIVersion: "v1", Kind: "PersistentVolumeClaim", Name: "data", UID: claim.UID}
			intactRevision = f.putObject(ownedSecretKey, &corev1.Secret{ObjectMeta: newDependentMetadata("token", owner)})
			f.deletePrefix(ownedClaimKey)
			f.deletePrefix(ownedSecretKey)
			return intactRevision
		}
		requireNewBinding := func() {
			t.Helper()
			uid := readObject[*corev1.PersistentVolumeClaim](f, ownedClaimKey).UID
			require.NotEqual(t, claim.UID, uid)
			require.Equal(t, uid, readObject[*corev1.PersistentVolume](f, volumeKey).Spec.ClaimRef.UID)
		}

		revision := deleteClaim(corev1.PersistentVolumeReclaimRetain)
		excluding := kube.Request{Undelete: true, Filter: kube.Filter{ExcludedKeys: []string{volumeKey}}}
		require.Contains(t, listDecisions(f.makePlan(client.SelectKey(ownedClaimKey), excluding)), "conflict persistentvolumeclaim/data")
		f.restoreKey(ownedClaimKey, undelete)
		requireNewBinding()
		requireDecision(t, f.makePlan(client.SelectKey(volumeKey), kube.Request{Revision: revision}), kube.ActionUnchanged, "")

		terminating, volume := readObject[*corev1.PersistentVolumeClaim](f, ownedClaimKey), readObject[*corev1.PersistentVolume](f, volumeKey)
		terminating.DeletionTimestamp, volume.Labels = new(metav1.Now()), map[string]string{"edited": "true"}
		f.putObject(ownedClaimKey, terminating)
		f.putObject(volumeKey, volume)
		f.restoreKey(volumeKey, kube.Request{Revision: revision})
		requireNewBinding()

		deleteClaim(corev1.PersistentVolumeReclaimRetain)
		f.deletePrefix(volumeKey)
		require.NoError(t, f.applyPlan(f.makePlan(client.SelectPrefix("/registry/"), undelete)))
		requireNewBinding()

		deleteClaim(corev1.PersistentVolumeReclaimDelete)
		f.deletePrefix(volumeKey)
		f.restoreKey(ownedClaimKey, undelete)
		f.restoreKey(volumeKey, undelete)
		requireNewBinding()
	})
}

func TestVolumeThatItsClaimOwnsGetsNewUIDInBothReferences(t *testing.T) {
	const volumeKey = "/registry/persistentvolumes/disk"
	f := startFixture(t)
	claim := &corev1.PersistentVolumeClaim{ObjectMeta: kubetest.NewMetadata("data"), Spec: corev1.PersistentVolumeClaimSpec{VolumeName: "disk"}}
	owner := metav1.OwnerReference{APIVersion: "v1", Kind: "PersistentVolumeClaim", Name: "data", UID: claim.UID}
	f.putObject(volumeKey, &corev1.PersistentVolume{
		ObjectMeta: metav1.ObjectMeta{Name: "disk", UID: "uid-disk", OwnerReferences: []metav1.OwnerReference{owner}},
		Spec: corev1.PersistentVolumeSpec{
			PersistentVolumeReclaimPolicy: corev1.PersistentVolumeReclaimRetain, ClaimRef: &corev1.ObjectReference{Namespace: "shop", Name: "data", UID: claim.UID},
		},
	})
	f.putObject(ownedClaimKey, claim)
	f.deletePrefix(ownedClaimKey)
	f.deletePrefix(namespaceKey)
	require.NoError(t, f.applyPlan(f.makePlan(client.SelectKey(namespaceKey), kube.Request{Undelete: true, Revision: 1})))
	uid, volume := readObject[*corev1.PersistentVolumeClaim](f, ownedClaimKey).UID, readObject[*corev1.PersistentVolume](f, volumeKey)
	require.NotEqual(t, claim.UID, uid)
	require.Equal(t, uid, volume.OwnerReferences[0].UID)
	require.Equal(t, uid, volume.Spec.ClaimRef.UID)
}
