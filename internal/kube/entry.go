package kube

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/api/historypb"
)

// entry is one immutable version of a key. A nil *entry is an absent key.
type entry struct {
	// KeyValue has the stored value, which may be encrypted.
	*mvccpb.KeyValue
	// Exactly one of object and decodeErr is set.
	object         *Object
	decodeErr      error
	getFingerprint func() fingerprint
}

func (s *Store) newVersionEntry(ctx context.Context, version *historypb.Version) *entry {
	return s.newEntry(ctx, &mvccpb.KeyValue{
		Key: version.GetKey(), Value: version.GetValue(), CreateRevision: version.GetCreateRevision(), ModRevision: version.GetRevision(),
	})
}

func (s *Store) newEntry(ctx context.Context, keyValue *mvccpb.KeyValue) *entry {
	if keyValue == nil {
		return nil
	}
	object, err := s.DecodeValue(ctx, string(keyValue.Key), keyValue.Value)
	return &entry{KeyValue: keyValue, object: object, decodeErr: err, getFingerprint: sync.OnceValue(func() fingerprint {
		if object == nil {
			return sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, uint64(keyValue.Lease)), keyValue.Value...))
		}
		return object.computeFingerprint()
	})}
}

func (e *entry) getObject() *Object {
	if e == nil {
		return nil
	}
	return e.object
}

func (e *entry) getModRevision() int64 {
	if e == nil {
		return 0
	}
	return e.ModRevision
}

func (e *entry) listOwners() []metav1.OwnerReference {
	if e.getObject() == nil {
		return nil
	}
	return e.object.metadata.GetOwnerReferences()
}

func (e *entry) isTerminating() bool { return e.getObject() != nil && e.object.IsTerminating() }

// satisfiesReference reports whether the version is the object with uid, and is not terminating. An undecodable one is
// assumed to be that object.
func (e *entry) satisfiesReference(uid types.UID) bool {
	return e != nil && !e.isTerminating() && (e.object == nil || e.object.metadata.GetUID() == uid)
}

// isKubernetes reports whether an API server wrote the value, whether or not it can be decoded.
func (e *entry) isKubernetes() bool { return e != nil && !errors.Is(e.decodeErr, ErrNotObject) }

// isEquivalent reports whether the versions differ at most in what controllers maintain.
func (e *entry) isEquivalent(other *entry) bool {
	return e == other || e != nil && other != nil && e.getFingerprint() == other.getFingerprint()
}

// convertEntry returns the version as a T, which is empty if the version is absent or undecodable.
func convertEntry[T any](version *entry) *T { return convertObject[T](version.getObject()) }

func convertObject[T any](object *Object) *T {
	if object == nil {
		return new(T)
	}
	converted, isTyped := any(object.typed).(*T)
	if !isTyped {
		converted = new(T)
		_ = object.convertTo(converted) // A field of an unexpected type stays empty.
	}
	return converted
}
