package kube

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"k8s.io/apimachinery/pkg/api/meta"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	kubejson "k8s.io/apimachinery/pkg/util/json"
	"k8s.io/client-go/kubernetes/scheme"

	"github.com/voskar-cloud/revstore/internal/kv"
)

var (
	// ErrNotObject reports a value that no Kubernetes API server wrote.
	ErrNotObject = errors.New("value is not a Kubernetes object")
	// ErrEncrypted reports a value that the API server encrypted at rest.
	ErrEncrypted = errors.New("value is encrypted")
	// ErrUndecodable reports a value that starts like a Kubernetes object, but is damaged or of an unknown kind.
	ErrUndecodable = errors.New("value cannot be decoded")
)

// The prefixes that identify the encoding of a stored value.
const (
	ProtobufPrefix  = "k8s\x00"
	EncryptedPrefix = "k8s:enc:"
	cborPrefix      = "\xd9\xd9\xf7"
)

// Object is a decoded value. It is immutable.
type Object struct {
	Kind     schema.GroupVersionKind
	Metadata metav1.Object
	Value    []byte
	// typed is the object as a k8s.io/api struct, or nil if it is stored as JSON. It lacks unknown fields, so it is
	// never encoded for a write.
	Typed runtime.Object
}

// Decode interprets the value of key. Its error is ErrNotObject, or wraps ErrEncrypted or ErrUndecodable.
func Decode(key string, value []byte) (*Object, error) {
	switch {
	case bytes.HasPrefix(value, []byte(ProtobufPrefix)):
		return decodeProtobuf(value)
	case bytes.HasPrefix(value, []byte(EncryptedPrefix)):
		provider, _, _ := bytes.Cut(value[len(EncryptedPrefix):], []byte(":"))
		return nil, fmt.Errorf("%w (provider %.16q) and needs --encryption-config", ErrEncrypted, provider)
	case bytes.HasPrefix(value, []byte(cborPrefix)) && bytes.Contains(value, []byte("apiVersion")):
		return nil, fmt.Errorf("%w: CBOR storage is not supported", ErrUndecodable)
	case bytes.HasPrefix(value, []byte("{")):
		return decodeJSON(key, value)
	case isStoredAsYAML(key, value):
		return nil, fmt.Errorf("%w: YAML storage is not supported", ErrUndecodable)
	default:
		return nil, ErrNotObject
	}
}

// isStoredAsYAML is false for an application's own manifest, unless its key has the form of an API server's.
func isStoredAsYAML(key string, value []byte) bool {
	hasField := func(name string) bool {
		return bytes.HasPrefix(value, []byte(name+": ")) || bytes.Contains(value, []byte("\n"+name+": "))
	}
	return (strings.HasPrefix(key, kv.KubernetesPrefix) || kv.IsSecretKey([]byte(key))) && hasField("apiVersion") && hasField("kind")
}

func decodeProtobuf(value []byte) (*Object, error) {
	var envelope runtime.Unknown
	if err := envelope.Unmarshal(value[len(ProtobufPrefix):]); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUndecodable, err)
	}
	kind := envelope.GroupVersionKind()
	typed, err := scheme.Scheme.New(kind)
	message, isMessage := typed.(interface{ Unmarshal([]byte) error })
	if err != nil || !isMessage {
		return nil, fmt.Errorf("%w: kind %.64q of %.64q is unknown to this revctl", ErrUndecodable, envelope.Kind, envelope.APIVersion)
	}
	if err := message.Unmarshal(envelope.Raw); err != nil {
		return nil, fmt.Errorf("%w as a %s: %w", ErrUndecodable, kind.Kind, err)
	}
	metadata, err := meta.Accessor(typed)
	if err != nil {
		return nil, fmt.Errorf("%w: a %s has no object metadata", ErrUndecodable, kind.Kind)
	}
	typed.GetObjectKind().SetGroupVersionKind(kind)
	return &Object{Kind: kind, Metadata: metadata, Value: value, Typed: typed}, nil
}

func decodeJSON(key string, value []byte) (*Object, error) {
	var partial metav1.PartialObjectMetadata
	if err := kubejson.Unmarshal(value, &partial); err != nil {
		if bytes.Contains(value, []byte(`"apiVersion":`)) && bytes.Contains(value, []byte(`"kind":`)) {
			return nil, fmt.Errorf("%w as JSON: %w", ErrUndecodable, err)
		}
		return nil, ErrNotObject
	}
	// An API server ends every key with the object's name. Any other key holds an application's own manifest.
	if partial.APIVersion == "" || partial.Kind == "" || partial.Name == "" || !strings.HasSuffix(key, "/"+partial.Name) {
		return nil, ErrNotObject
	}
	return &Object{Kind: partial.GroupVersionKind(), Metadata: &partial.ObjectMeta, Value: value}, nil
}

// IsTerminating reports whether the object's deletion has begun. That includes a result of SuspendDeletion, which has
// only a grace period.
func (o *Object) IsTerminating() bool {
	return o.Metadata.GetDeletionTimestamp() != nil || o.Metadata.GetDeletionGracePeriodSeconds() != nil
}

// HasThirdPartyFinalizer reports whether a finalizer is not one of Kubernetes. The receiver may be nil.
func (o *Object) HasThirdPartyFinalizer() bool {
	return o != nil && slices.ContainsFunc(o.Metadata.GetFinalizers(), func(name string) bool {
		domain, _, _ := strings.Cut("."+name, "/")
		return !slices.Contains(requestFinalizers, name) &&
			!strings.HasSuffix(domain, ".kubernetes.io") && !strings.HasSuffix(domain, ".k8s.io")
	})
}

// convertTo fills target as encoding/json does, whichever encoding the object is stored in.
func (o *Object) convertTo(target any) error {
	encoded := o.Value
	if o.Typed != nil {
		var err error
		if encoded, err = json.Marshal(o.Typed); err != nil {
			return fmt.Errorf("%w as a %s: %w", ErrUndecodable, o.Kind.Kind, err)
		}
	}
	if err := kubejson.Unmarshal(encoded, target); err != nil {
		return fmt.Errorf("%w as a %s: %w", ErrUndecodable, o.Kind.Kind, err)
	}
	return nil
}

// InferRef identifies an object whose key is not under defaultPrefix, as with another --etcd-prefix.
func (o *Object) InferRef(defaultPrefix, key string) Ref {
	ref := Ref{Prefix: defaultPrefix, Path: strings.ToLower(o.Kind.Kind), Namespace: o.Metadata.GetNamespace(), Name: o.Metadata.GetName()}
	pathStart := "/" + o.Kind.Group + "/"
	if resource := FindResourceByKind(o.Kind.GroupKind()); resource != nil {
		ref.Path, pathStart = resource.Path, "/"+resource.Path+"/"
	}
	if index := strings.Index(key, pathStart); index >= 0 {
		if parsed := ParseKey(key[:index+1], key); parsed.Name == ref.Name {
			return parsed
		}
	}
	return ref
}
