package kube

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
)

var (
	fieldClaimRef     = Field{"claimRef", 4}
	fieldReferenceUID = Field{"uid", 4}
)

// GetClaimUID returns spec.claimRef.uid of a PersistentVolume, and "" for any other object.
func (o *Object) GetClaimUID() types.UID {
	if o == nil || o.Kind.GroupVersion() != corev1.SchemeGroupVersion || o.Kind.Kind != "PersistentVolume" {
		return ""
	}
	if claim := ConvertObject[corev1.PersistentVolume](o).Spec.ClaimRef; claim != nil {
		return claim.UID
	}
	return ""
}

// SetClaimUID requires a PersistentVolume that has spec.claimRef.
func (d *Document) SetClaimUID(uid types.UID) {
	spec := d.OpenMessage(d.Body, FieldSpec)
	claim := d.OpenMessage(spec, fieldClaimRef)
	claim.SetField(fieldReferenceUID, [][]byte{d.EncodeString(fieldReferenceUID, string(uid))})
	d.SetMessage(spec, fieldClaimRef, claim)
	d.SetMessage(d.Body, FieldSpec, spec)
}

// TokenResources are recreated with a new UID, because a token that names the old one would be valid again.
var TokenResources = []string{PathServiceAccounts, PathPods, PathNodes, PathSecrets, PathMutatingWebhooks, PathValidatingWebhooks}

// uidSuffixBytes is the size of the last group of a UUID.
const uidSuffixBytes = 6

// GetUIDPrefix returns the part of uid that RenewUID keeps. It has 74 random bits.
func GetUIDPrefix(uid types.UID) types.UID {
	separatorIndex := len(uid) - 2*uidSuffixBytes - 1
	if separatorIndex < 0 || uid[separatorIndex] != '-' {
		return uid
	}
	return uid[:separatorIndex]
}

// IsSameObject reports whether a and b are equal, or restores have derived them from one UID.
func IsSameObject(a, b types.UID) bool { return GetUIDPrefix(a) == GetUIDPrefix(b) }

// IsJob reports whether the object is a batch Job.
func (o *Object) IsJob() bool { return o.Kind.Group == batchv1.GroupName && o.Kind.Kind == "Job" }

// ReplaceSelectorUID gives value, an edit of the object, uid in the selector and the labels that the API server derives
// from a Job's UID. It refuses every update of a Job in which they differ.
func (o *Object) ReplaceSelectorUID(value []byte, uid types.UID) []byte {
	if !o.IsJob() {
		return value
	}
	return ReplaceUIDText(value, o.Metadata.GetUID(), uid)
}

// ReplaceUIDText replaces every occurrence of oldUID in an encoded object, which stays valid if the lengths are equal.
func ReplaceUIDText(value []byte, oldUID, newUID types.UID) []byte {
	if len(oldUID) != len(newUID) {
		return value
	}
	return bytes.ReplaceAll(value, []byte(oldUID), []byte(newUID))
}

// ReplaceOwners applies a result of checkOwners to the document of object.
func (d *Document) ReplaceOwners(object *Object, replacements map[int]types.UID) {
	references, values := object.Metadata.GetOwnerReferences(), d.Metadata.GetField(fieldOwnerReferences)
	for index, uid := range replacements {
		reference := references[index]
		reference.UID, values[index] = uid, nil
		if uid != "" {
			values[index] = d.EncodeValue(fieldOwnerReferences, &reference)
		}
	}
	d.Metadata.SetField(fieldOwnerReferences, slices.DeleteFunc(values, func(value []byte) bool { return value == nil }))
}

// ListMissingOwners returns those of references that live lacks, without a second controller.
func ListMissingOwners(references []metav1.OwnerReference, live *Entry) []metav1.OwnerReference {
	return slices.DeleteFunc(slices.Clone(references), func(owner metav1.OwnerReference) bool {
		isPresent := slices.ContainsFunc(live.ListOwners(), func(other metav1.OwnerReference) bool {
			return other.UID == owner.UID
		})
		return isPresent || owner.Controller != nil && *owner.Controller && live.GetController() != nil
	})
}

// AddOwners appends references to the owner references of the document.
func (d *Document) AddOwners(references []metav1.OwnerReference) {
	values := d.Metadata.GetField(fieldOwnerReferences)
	for _, reference := range references {
		values = append(values, d.EncodeValue(fieldOwnerReferences, &reference))
	}
	d.Metadata.SetField(fieldOwnerReferences, values)
}

// RenewUID returns a UID that is new to Kubernetes, but by which a later restore recognizes the object. It depends only on
// its arguments. revision is the cluster's current one, so that two restores never assign the same UID.
func RenewUID(uid types.UID, revision int64) types.UID {
	hash := sha256.Sum256(fmt.Appendf(nil, "%s@%d", uid, revision))
	return types.UID(fmt.Sprintf("%s-%x", GetUIDPrefix(uid), hash[:uidSuffixBytes]))
}
