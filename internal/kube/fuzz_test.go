package kube

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzIdentifyProvider(f *testing.F) {
	f.Add([]byte("\x0a\x01a\x12\x03key"))
	f.Fuzz(func(t *testing.T, ciphertext []byte) {
		identifyAfter := func(prefix string) string { return identifyProvider(append([]byte(prefix), ciphertext...)) }
		require.Equal(t, "aescbc:v1:first", identifyAfter("k8s:enc:aescbc:v1:first:"))
		require.Contains(t, identifyAfter("k8s:enc:kms:v2:vault:"), "kms:v2:vault")
		require.LessOrEqual(t, len(identifyAfter(encryptedPrefix)), len(ciphertext))
		if !bytes.HasPrefix(ciphertext, []byte(encryptedPrefix)) {
			require.Equal(t, identityProvider, identifyAfter(""))
		}
	})
}
