package snapshot

import (
	"bytes"
	"encoding/json"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDecodeManifestRefusesInvalidContent(t *testing.T) {
	formatFiles := func(files string) string { return fmt.Sprintf(`{"format_version":1,"files":[%s]}`, files) }
	for encoded, expectedError := range map[string]string{
		`{"format_version":2}`:                                      "format version 2",
		`{"format_version":1`:                                       "decode manifest",
		formatFiles(`{"name":""}`):                                  "file name",
		formatFiles(`{"name":".."}`):                                "file name",
		formatFiles(`{"name":"a/b"}`):                               "file name",
		formatFiles(`{"name":"a\n"}`):                               "file name",
		formatFiles(`{"name":"a"},{"name":"a"}`):                    "file name",
		formatFiles(`{"name":"a","size_bytes":-1}`):                 "invalid size",
		formatFiles(`{"name":"a","size_bytes":922337203685477580}`): "invalid size",
	} {
		_, err := decodeManifest([]byte(encoded))
		require.ErrorContains(t, err, expectedError, encoded)
	}
}

func FuzzDecodeManifest(f *testing.F) {
	f.Add([]byte(`{"format_version":1,"session_id":"s","metadata":"AQI=","files":[{"name":"1.seg","size_bytes":3,"digest":"d"}]}`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		manifest, err := decodeManifest(encoded)
		if err != nil {
			return
		}
		for _, file := range manifest.Files {
			require.Equal(t, "/staging", filepath.Dir(filepath.Join("/staging", file.Name)))
			require.GreaterOrEqual(t, file.SizeBytes, int64(0))
		}
		encoded, err = json.Marshal(manifest)
		require.NoError(t, err)
		decoded, err := decodeManifest(encoded)
		require.NoError(t, err)
		require.Equal(t, manifest, decoded)
	})
}

func FuzzReadFrame(f *testing.F) {
	var valid bytes.Buffer
	require.NoError(f, writeFrame(&valid, []byte("payload")))
	f.Add(valid.Bytes())
	f.Fuzz(func(t *testing.T, input []byte) {
		var payload, encoded bytes.Buffer
		if readFrame(bytes.NewReader(input), &payload, maxManifestBytes) == nil {
			require.NoError(t, writeFrame(&encoded, payload.Bytes()))
			require.True(t, bytes.HasPrefix(input, encoded.Bytes()))
		}
	})
}
