package scan

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/kube"
)

func FuzzIdentifyProvider(f *testing.F) {
	f.Add([]byte("\x0a\x01a\x12\x03key"))
	f.Fuzz(func(t *testing.T, ciphertext []byte) {
		identifyAfter := func(prefix string) string { return IdentifyProvider(append([]byte(prefix), ciphertext...)) }
		require.Equal(t, "aescbc:v1:first", identifyAfter("k8s:enc:aescbc:v1:first:"))
		require.Contains(t, identifyAfter("k8s:enc:kms:v2:vault:"), "kms:v2:vault")
		require.LessOrEqual(t, len(identifyAfter(kube.EncryptedPrefix)), len(ciphertext))
		if !bytes.HasPrefix(ciphertext, []byte(kube.EncryptedPrefix)) {
			require.Equal(t, IdentityProvider, identifyAfter(""))
		}
	})
}
