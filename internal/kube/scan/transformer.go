package scan

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"k8s.io/apiserver/pkg/server/options/encryptionconfig"
	storagevalue "k8s.io/apiserver/pkg/storage/value"
	"k8s.io/klog/v2"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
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
	s.Transformers = encryptionconfig.StaticTransformers(config.Transformers)
	return nil
}

// FindTransformer returns nil without an EncryptionConfiguration, for a key that is not the API server's, and for the
// allocation tables, which the API server reads as plain text even if it encrypts "*.*".
func (s *Store) FindTransformer(key string) storagevalue.Transformer {
	path := kube.ParseKey(s.Prefix, key).Path
	if s.Transformers == nil || path == "" || path == kube.PathRanges {
		return nil
	}
	groupResource, _ := kube.FindGroupResource(path)
	return s.Transformers.TransformerForResource(groupResource)
}

// DecodeValue is Decode for a stored value, which it decrypts first.
func (s *Store) DecodeValue(ctx context.Context, key string, value []byte) (*kube.Object, error) {
	if s.isOpaque {
		return nil, kube.ErrNotObject
	}
	if s.Transformers == nil || !bytes.HasPrefix(value, []byte(kube.EncryptedPrefix)) {
		return kube.Decode(key, value)
	}
	transformer := s.FindTransformer(key)
	if transformer == nil {
		return nil, fmt.Errorf("%w, and --encryption-config applies only to objects under --etcd-prefix %s",
			kube.ErrEncrypted, s.Prefix)
	}
	plaintext, _, err := transformer.TransformFromStorage(ctx, value, storagevalue.DefaultContext(key))
	if err == nil {
		var object *kube.Object
		object, err = kube.Decode(key, plaintext)
		// aescbc is not authenticated, so a wrong key can yield random bytes without an error.
		if !errors.Is(err, kube.ErrNotObject) {
			return object, err
		}
	}
	return nil, fmt.Errorf("%w with %.200q, and that key is missing or wrong in --encryption-config (%s)",
		kube.ErrEncrypted, IdentifyProvider(value), err.Error())
}

// EncryptValue returns what the API server would store for plaintext now.
func (s *Store) EncryptValue(ctx context.Context, key string, plaintext []byte) ([]byte, error) {
	transformer := s.FindTransformer(key)
	if transformer == nil {
		return plaintext, nil
	}
	value, err := transformer.TransformToStorage(ctx, plaintext, storagevalue.DefaultContext(key))
	if err != nil {
		return nil, fmt.Errorf("encrypt %s: %w", key, err)
	}
	return value, nil
}

// HasWriteKey reports whether the value is stored as EncryptValue would store it. Keys can share a name, so only a
// decryption shows that.
func (s *Store) HasWriteKey(ctx context.Context, keyValue *mvccpb.KeyValue) bool {
	transformer := s.FindTransformer(string(keyValue.Key))
	if transformer == nil {
		return true
	}
	_, isStale, err := transformer.TransformFromStorage(ctx, keyValue.Value, storagevalue.DefaultContext(keyValue.Key))
	return err == nil && !isStale
}

// ReadNewestPut ignores the puts of restores, and returns nil if prefix has no other.
func (s *Store) ReadNewestPut(ctx context.Context, prefix string) (*kube.Entry, error) {
	var newest *historypb.Version
	for version, err := range s.Client.ListVersions(ctx, client.SelectPrefix(prefix), client.ListOptions{PageSize: newestPutPageSize}) {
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
	for version, err := range s.Client.ListVersions(ctx, client.SelectKey(string(newest.GetKey())), client.ListOptions{WithValues: true, PageSize: readsPerRequest}) {
		if err != nil {
			return nil, err
		}
		if version.GetRevision() == newest.GetRevision() {
			return s.newVersionEntry(ctx, version), nil
		}
	}
	return s.ReadNewestPut(ctx, prefix) // The version has expired since it was listed.
}
