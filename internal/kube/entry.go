package kube

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
)

// Entry is one immutable version of a key. A nil *Entry is an absent key.
type Entry struct {
	// KeyValue has the stored value, which may be encrypted.
	*mvccpb.KeyValue
	// Exactly one of Object and DecodeErr is set.
	Object    *Object
	DecodeErr error

	fingerprintOnce sync.Once
	fingerprint     fingerprint
}

// NewEntry returns the entry for keyValue, whose value decodes to object or fails with decodeErr.
func NewEntry(keyValue *mvccpb.KeyValue, object *Object, decodeErr error) *Entry {
	return &Entry{KeyValue: keyValue, Object: object, DecodeErr: decodeErr}
}

func (e *Entry) getFingerprint() fingerprint {
	e.fingerprintOnce.Do(func() {
		if e.Object == nil {
			e.fingerprint = sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, uint64(e.Lease)), e.Value...))
		} else {
			e.fingerprint = e.Object.computeFingerprint()
		}
	})
	return e.fingerprint
}

// GetController returns the owner reference that is marked as the controller, or nil.
func (e *Entry) GetController() *metav1.OwnerReference {
	if e.GetObject() == nil {
		return nil
	}
	return metav1.GetControllerOfNoCopy(e.Object.Metadata)
}

// GetObject returns nil if the version is absent or undecodable.
func (e *Entry) GetObject() *Object {
	if e == nil {
		return nil
	}
	return e.Object
}

// GetUID returns "" if the version is absent or undecodable.
func (e *Entry) GetUID() types.UID {
	if e.GetObject() == nil {
		return ""
	}
	return e.Object.Metadata.GetUID()
}

// GetModRevision returns zero if the version is absent.
func (e *Entry) GetModRevision() int64 {
	if e == nil {
		return 0
	}
	return e.ModRevision
}

// ListOwners returns the owner references, or nil if the version is absent or undecodable.
func (e *Entry) ListOwners() []metav1.OwnerReference {
	if e.GetObject() == nil {
		return nil
	}
	return e.Object.Metadata.GetOwnerReferences()
}

// IsTerminating reports whether the version is decodable, and its deletion has begun.
func (e *Entry) IsTerminating() bool { return e.GetObject() != nil && e.Object.IsTerminating() }

// SatisfiesReference reports whether the version is the object with uid, and is not terminating. An undecodable one is
// assumed to be that object.
func (e *Entry) SatisfiesReference(uid types.UID) bool {
	return e != nil && !e.IsTerminating() && (e.Object == nil || e.Object.Metadata.GetUID() == uid)
}

// IsKubernetes reports whether an API server wrote the value, whether or not it can be decoded.
func (e *Entry) IsKubernetes() bool { return e != nil && !errors.Is(e.DecodeErr, ErrNotObject) }

// IsEquivalent reports whether the versions differ at most in what controllers maintain.
func (e *Entry) IsEquivalent(other *Entry) bool {
	return e == other || e != nil && other != nil && e.getFingerprint() == other.getFingerprint()
}

// ConvertEntry returns the version as a T, which is empty if the version is absent or undecodable.
func ConvertEntry[T any](version *Entry) *T { return ConvertObject[T](version.GetObject()) }

// ConvertObject returns object as a T, which is empty if object is nil. The caller must not modify it.
func ConvertObject[T any](object *Object) *T {
	if object == nil {
		return new(T)
	}
	converted, isTyped := any(object.Typed).(*T)
	if !isTyped {
		converted = new(T)
		_ = object.convertTo(converted) // A field of an unexpected type stays empty.
	}
	return converted
}

// IsEncrypted reports whether the version is undecodable because its key is missing.
func (e *Entry) IsEncrypted() bool { return e != nil && errors.Is(e.DecodeErr, ErrEncrypted) }
