package node

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

func parseArguments(arguments ...string) (*Config, *pflag.FlagSet, error) {
	config, flags := &Config{}, pflag.NewFlagSet("serve", pflag.ContinueOnError)
	config.RegisterFlags(flags)
	flags.Usage = func() {}
	return config, flags, flags.Parse(NormalizeArguments(flags, arguments))
}

func TestDefaultsFollowOtherFlags(t *testing.T) {
	config, _, err := parseArguments(strings.Fields(`--allow-plaintext --listen-client-urls=http://0.0.0.0:1 --listen-peer-urls=http://0.0.0.0:2
		--initial-cluster=default=http://127.0.0.1:2 --heartbeat-interval=100 --auto-compaction-mode=revision --auto-compaction-retention=1000`)...)
	require.NoError(t, err)
	_, err = config.resolveSettings()
	require.NoError(t, err)
	hostname, err := os.Hostname()
	require.NoError(t, err)
	require.Equal(t, "http://"+strings.ToLower(hostname)+":1", config.AdvertiseClientURLs.String())
	require.Equal(t, "http://127.0.0.1:2", config.AdvertisePeerURLs.String())
	require.Equal(t, time.Second, config.ElectionTimeout)
	require.EqualValues(t, 1000, config.AutoCompaction.revisionCount)
}

func FuzzConfigurationSources(f *testing.F) {
	f.Add("-name -a -pre-vote --listen-client-urls=unix:a", "name: 5\nlog-outputs: [a, [b]]\npeer-transport-security: {allowed-cn: [c]}")
	path := filepath.Join(f.TempDir(), "etcd.yaml")
	f.Fuzz(func(t *testing.T, commandLine, content string) {
		_, flags, _ := parseArguments(strings.Fields(commandLine)...)
		normalized := NormalizeArguments(flags, strings.Fields(commandLine))
		require.Equal(t, normalized, NormalizeArguments(flags, normalized))

		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		config, flags, err := parseArguments("--config-file", path, "--history-retention=2h")
		require.NoError(t, err)
		_, _ = config.ApplyConfigFile(flags)
		require.Equal(t, 2*time.Hour, config.HistoryRetention)
	})
}
