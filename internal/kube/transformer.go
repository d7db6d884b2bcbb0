package kube

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"strings"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apiserver/pkg/server/options/encryptionconfig"
	storagevalue "k8s.io/apiserver/pkg/storage/value"
	"k8s.io/klog/v2"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
)

// newestPutPageSize suits both a search that ends at the first version, and one that lists every key of a resource.
const newestPutPageSize = 1000

// discardLibraryLog disables the log of the transformers, which repeats the errors that they return.
var discardLibraryLog = sync.OnceFunc(func() { klog.SetSlogLogger(slog.New(slog.DiscardHandler)) })

// LoadEncryptionConfig makes the Store decrypt and encrypt values as an API server with the EncryptionConfiguration at
// path does. The connections to KMS plugins stay open until ctx ends.
func (s *Store) LoadEncryptionConfig(ctx context.Context, path string) error {
	discardLibraryLog()
	config, err := encryptionconfig.LoadEncryptionConfig(ctx, path, false, "revctl")
	if err != nil {
		// The error for a missing kind or apiVersion quotes the whole file, with its keys.
		message, _, _ := strings.Cut(err.Error(), " in '")
		return errors.New(message)
	}
	for _, plugin := range config.HealthChecks {
		err = plugin.Check(new(http.Request).WithContext(ctx))
		if err != nil {
			return fmt.Errorf("a KMS plugin is unavailable; run revctl on a machine that has its socket: %w", err)
		}
	}
	s.transformers = encryptionconfig.StaticTransformers(config.Transformers)
	return nil
}

// findTransformer returns nil without an EncryptionConfiguration, for a key that is not the API server's, and for the
// allocation tables, which the API server reads as plain text even if it encrypts "*.*".
func (s *Store) findTransformer(key string) storagevalue.Transformer {
	path := parseKey(s.Prefix, key).Path
	if s.transformers == nil || path == "" || path == pathRanges {
		return nil
	}
	groupResource := schema.ParseGroupResource(Ref{Path: path}.GetTypeName())
	builtin := findResourceByPath(path)
	if builtin != nil {
		groupResource = schema.GroupResource{Group: builtin.Group, Resource: builtin.Plural}
	}
	return s.transformers.TransformerForResource(groupResource)
}

// DecodeValue is Decode for a stored value, which it decrypts first.
func (s *Store) DecodeValue(ctx context.Context, key string, value []byte) (*Object, error) {
	if s.isOpaque {
		return nil, ErrNotObject
	}
	if s.transformers == nil || !bytes.HasPrefix(value, []byte(encryptedPrefix)) {
		return Decode(key, value)
	}
	transformer := s.findTransformer(key)
	if transformer == nil {
		return nil, fmt.Errorf("%w, and --encryption-config applies only to objects under --etcd-prefix %s", ErrEncrypted, s.Prefix)
	}
	plaintext, _, err := transformer.TransformFromStorage(ctx, value, storagevalue.DefaultContext(key))
	if err == nil {
		var object *Object
		object, err = Decode(key, plaintext)
		// aescbc is not authenticated, so a wrong key can yield random bytes without an error.
		if !errors.Is(err, ErrNotObject) {
			return object, err
		}
	}
	return nil, fmt.Errorf("%w with %.200q, and that key is missing or wrong in --encryption-config (%s)",
		ErrEncrypted, identifyProvider(value), err.Error())
}

// encryptValue returns what the API server would store for plaintext now.
func (s *Store) encryptValue(ctx context.Context, key string, plaintext []byte) ([]byte, error) {
	transformer := s.findTransformer(key)
	if transformer == nil {
		return plaintext, nil
	}
	value, err := transformer.TransformToStorage(ctx, plaintext, storagevalue.DefaultContext(key))
	if err != nil {
		return nil, fmt.Errorf("encrypt %s: %w", key, err)
	}
	return value, nil
}

// hasWriteKey reports whether the value is stored as encryptValue would store it. Keys can share a name, so only a
// decryption shows that.
func (s *Store) hasWriteKey(ctx context.Context, keyValue *mvccpb.KeyValue) bool {
	transformer := s.findTransformer(string(keyValue.Key))
	if transformer == nil {
		return true
	}
	_, isStale, err := transformer.TransformFromStorage(ctx, keyValue.Value, storagevalue.DefaultContext(keyValue.Key))
	return err == nil && !isStale
}

// isWriteKeyInUse reports whether a live value shows that the API servers still have the key with which revctl encrypts
// the resource of ref, and which identifyProvider describes as provider. Other resources count if that one has no value.
func (e *evaluation) isWriteKeyInUse(ctx context.Context, ref Ref, provider string) bool {
	prefix := ref.getResourcePrefix()
	isConfirmed, isCached := e.confirmedKeys[prefix]
	if isCached {
		return isConfirmed
	}
	addEvidence := func(keyValue *mvccpb.KeyValue) {
		// The KMS plugin, which revctl shares with the API servers, decrypts under all of its key IDs.
		isConfirmed = isConfirmed || keyValue != nil && trimKeyID(identifyProvider(keyValue.Value)) == trimKeyID(provider) &&
			e.store.newEntry(ctx, keyValue).object != nil && (trimKeyID(provider) != provider || e.store.hasWriteKey(ctx, keyValue))
	}
	first := e.readFirstValue(ctx, prefix)
	if addEvidence(first); first != nil && !isConfirmed {
		e.scanLive(ctx, prefix, addEvidence)
	} else if first == nil && e.err == nil {
		var others []Ref
		others, e.err = e.store.listFirstRefs(ctx, ref.Prefix, 0)
		for index := 0; index < len(others) && !isConfirmed; index++ {
			addEvidence(e.readFirstValue(ctx, others[index].getResourcePrefix()))
		}
	}
	if e.err == nil {
		e.confirmedKeys[prefix] = isConfirmed
	}
	return isConfirmed
}

// readNewestVersion returns the cluster's last put of the resource of ref, which shows how the API servers store it, or nil.
func (e *evaluation) readNewestVersion(ctx context.Context, ref Ref) *entry {
	prefix := ref.getResourcePrefix()
	newest, isCached := e.newestVersions[prefix]
	if isCached || e.err != nil {
		return newest
	}
	newest, e.err = e.store.readNewestPut(ctx, prefix)
	e.newestVersions[prefix] = newest
	return newest
}

// readNewestPut ignores the puts of restores, and returns nil if prefix has no other.
func (s *Store) readNewestPut(ctx context.Context, prefix string) (*entry, error) {
	var newest *historypb.Version
	for version, err := range s.client.ListVersions(ctx, client.SelectPrefix(prefix), client.ListOptions{PageSize: newestPutPageSize}) {
		if err != nil {
			return nil, err
		}
		if !isDeletion(version) && version.GetRestoredFrom() == 0 && version.GetRevision() > newest.GetRevision() {
			newest = version
			// The versions that predate the window are in key order, so all of them must be compared.
			if !version.GetPredatesWindow() {
				break
			}
		}
	}
	if newest == nil {
		return nil, nil
	}
	for version, err := range s.client.ListVersions(ctx, client.SelectKey(string(newest.GetKey())), client.ListOptions{WithValues: true, PageSize: readsPerRequest}) {
		if err != nil {
			return nil, err
		}
		if version.GetRevision() == newest.GetRevision() {
			return s.newVersionEntry(ctx, version), nil
		}
	}
	return s.readNewestPut(ctx, prefix) // The version has expired since it was listed.
}

// checkConfiguration refuses to write a decoded object if stored values show that the EncryptionConfiguration is not
// the one that the API servers use now.
func (e *evaluation) checkConfiguration(ctx context.Context, step *Step) {
	sample, err := e.store.encryptValue(ctx, step.Key, []byte(protobufPrefix))
	if err != nil {
		e.err = err
		return
	}
	newest := e.readNewestVersion(ctx, step.Ref)
	if newest == nil {
		newest = step.source
	}
	provider, newestProvider := identifyProvider(sample), identifyProvider(newest.Value)
	var mismatch string
	switch {
	case newest.isEncrypted() && e.store.transformers != nil:
		mismatch = "cannot decrypt it"
	case provider == identityProvider && newestProvider == identityProvider:
		return
	case provider == identityProvider:
		mismatch = "would write plain text"
	// A KMS plugin chooses a new key ID, but never returns to that of the source.
	case provider != newestProvider && provider == identifyProvider(step.source.Value) && !e.isReadable(ctx, step.Ref, provider, math.MaxInt64),
		!e.isWriteKeyInUse(ctx, step.Ref, provider):
		mismatch = fmt.Sprintf("would write with %.200q, and no live value shows that the API servers have that key", provider)
	default:
		return
	}
	reason := fmt.Sprintf("the last %s was written with %.200q, but revctl %s", step.Ref.GetTypeName(), newestProvider, mismatch)
	if e.request.AllowUnreadable {
		step.addDetail("%s", reason)
	} else {
		step.setAction(ActionConflict, "%s; give the API servers' current file as --encryption-config or, if you did, --allow-unreadable", reason)
	}
}
