package kv_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/kv"
)

func TestSecretKeysAreRecognizedUnderAnyPrefix(t *testing.T) {
	for key, expected := range map[string]bool{
		"/registry/secrets/default/token": true, "/secrets/default/token": true, "/a/b/secrets/secrets/secrets": true,
		"/registry/pods/secrets/web": false, "/registry/sealedsecrets/default/token": false, "app/secrets/a/b": false,
		"/app/secrets/a/b/c": false, "": false, "/": false, "secrets": false,
	} {
		require.Equal(t, expected, kv.IsSecretKey([]byte(key)), key)
		require.Equal(t, expected, kv.NewKeyRange([]byte(key)).SelectsSecrets(), key)
	}
}

func TestOnlyRangesWithinTheResourceSelectSecrets(t *testing.T) {
	for bounds, expected := range map[[2]string]bool{
		{"/registry/secrets/", "/registry/secrets0"}:              true,
		{"/cluster/secrets/default/a\x00", "/cluster/secrets0"}:   false,
		{"/registry/secrets/default/a\x00", "/registry/secrets0"}: true,
		{"/app/secrets/", "/app/secrets0"}:                        false,
		{"/registry/pods/secrets/", "/registry/pods/secrets0"}:    false,
		{"/cluster/pods/secrets/a\x00", "/cluster/pods0"}:         false,
		{"/registry/secrets/", "\x00"}:                            false,
		{"/registry/", "/registry0"}:                              false,
	} {
		require.Equal(t, expected, kv.ParseRange([]byte(bounds[0]), []byte(bounds[1])).SelectsSecrets(), bounds)
	}
}
