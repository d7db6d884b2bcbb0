package wire_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// BenchmarkDeltaEvent covers a member's and a proxy's work for the update of a held key.
func BenchmarkDeltaEvent(b *testing.B) {
	random := rand.NewChaCha8([32]byte{})
	newVersion := func(version int64, valueBytes int) kv.KeyValue {
		value := make([]byte, valueBytes)
		_, _ = random.Read(value)
		return kv.KeyValue{
			Key: []byte("/registry/pods/default/web-0"), Value: slices.Concat([]byte("k8s:enc:aesgcm:v1:key:"), value),
			CreateRevision: 2, ModRevision: kv.Revision(1 + version), Version: version,
		}
	}
	for name, event := range map[string]*kv.Event{
		"encrypted": {Previous: newVersion(1, 10_000), Current: newVersion(2, 10_000)},
		"delta":     {Previous: newVersion(1, 600), Current: newVersion(2, 600), Delta: make([]byte, 40), ValueHash: 1},
	} {
		b.Run(name+"/encode", func(b *testing.B) {
			for b.Loop() {
				wire.EncodeDeltaEvent(event, true)
			}
		})
		b.Run(name+"/parse", func(b *testing.B) {
			encoded := wire.EncodeDeltaEvent(event, true)
			for b.Loop() {
				_, err := wire.ParseDeltaEvent(encoded)
				if err != nil {
					require.NoError(b, err)
				}
			}
		})
	}
}
