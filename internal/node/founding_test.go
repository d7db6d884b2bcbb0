package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFoundingFileIsNeededOffLoopback(t *testing.T) {
	for peerURLs, isNeeded := range map[string]bool{
		"http://localhost:2380": false, "http://[::1]:2380": false, "unix:peer": false,
		"http://192.0.2.1:2380": true, "http://127.0.0.1:2380,http://192.0.2.1:2380": true,
	} {
		config, _, err := parseArguments("--allow-plaintext", "--listen-peer-urls", peerURLs)
		require.NoError(t, err)
		resolved, err := config.resolveSettings()
		require.NoError(t, err)
		require.Equal(t, isNeeded, resolved.NeedsFoundingFile, peerURLs)
	}
}
