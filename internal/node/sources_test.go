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

func TestAccessRestrictionTakesEffectOrPreventsStart(t *testing.T) {
	for name, test := range map[string]struct{ arguments, variable, content, expectedError, expectedSetting string }{
		"own flag":           {arguments: "--client-cert-allowed-cn=a,b", content: "name: n", expectedSetting: "client-cert-allowed-cn=a,b"},
		"own variable":       {variable: "ETCD_CLIENT_CERT_ALLOWED_CN=a", content: "name: n", expectedSetting: "client-cert-allowed-cn=a"},
		"own flag conflicts": {arguments: "--client-cert-allowed-cn=a", content: "client-transport-security: {allowed-cn: [b]}", expectedError: `both "b" and "a"`},
		"discarded flag":     {arguments: "--client-crl-file=revoked", content: "name: n", expectedError: "--client-crl-file=revoked"},
		"discarded variable": {variable: "ETCD_PEER_CLIENT_CERT_AUTH=true", content: "name: n", expectedError: "--peer-client-cert-auth=true"},
		"discarded switch":   {arguments: "--enable-grpc-gateway=false", content: "name: n", expectedError: "--enable-grpc-gateway=false"},
		"discarded listener": {arguments: "--listen-client-urls=http://127.0.0.1:1", content: "listen-client-urls: http://0.0.0.0:1", expectedError: "--listen-client-urls"},
		"repeated in file":   {arguments: "--trusted-ca-file=ca", content: "client-transport-security: {trusted-ca-file: ca}", expectedSetting: "trusted-ca-file=ca"},
		"no restriction":     {arguments: "--client-cert-auth=false", content: "client-cert-auth: true", expectedSetting: "client-cert-auth=true"},
		"client list":        {content: "client-transport-security: {crl-file: revoked, skip-client-san-verification: true}", expectedSetting: "client-crl-file=revoked"},
		"misspelled key":     {content: "peer-transport-security: {allowed_cn: [a]}", expectedError: "peer-transport-security.allowed_cn matches no flag"},
		"misspelled section": {content: "client_transport_security: {client-cert-auth: true}", expectedError: "matches no flag"},
		"obsolete variable":  {variable: "ETCD_CA_FILE=ca", content: "name: n", expectedError: "ETCD_CA_FILE matches no flag"},
		"conflicting keys":   {content: "client-cert-auth: true\nclient-transport-security: {client-cert-auth: false}", expectedError: `both "true" and "false"`},
		"repeated section":   {content: "client-transport-security: {trusted-ca-file: ca}\nclient-transport-security: {key-file: key}", expectedError: "already set"},
		"second document":    {content: "name: n\n---\n---\nclient-cert-allowed-cn: a", expectedError: "more than one YAML document"},
		"document markers":   {content: "---\nclient-cert-allowed-cn: a\n---\n# comment\n", expectedSetting: "client-cert-allowed-cn=a"},
		"mapping for flag":   {content: "client-transport-security: {allowed-cn: {a}}", expectedError: "allowed-cn is a mapping"},
		"section as list":    {content: "client-transport-security:\n- client-cert-auth: true", expectedError: "client-transport-security is not a mapping"},
		"section as string":  {content: "peer-transport-security:\n  client-cert-auth:true", expectedError: "peer-transport-security is not a mapping"},
		"misspelled list":    {content: "client_transport_security: [{trusted-ca-file: ca}]", expectedError: "client_transport_security matches no flag"},
		"unrestricted lists": {content: "name: m\npeer-transport-security: []", expectedSetting: "name=m"},
		"misspelled mapping": {content: "client-transport-security: {allowed_cn: {a}}", expectedError: "allowed_cn matches no flag"},
		"misspelled switch":  {content: "enable_grpc_gateway: false", expectedError: "enable_grpc_gateway matches no flag"},
		"misspelled URLs":    {content: "listenClientURLs: http://127.0.0.1:1", expectedError: "listenClientURLs matches no flag"},
		"misspelled SAN key": {content: "peer-transport-security: {skip_client_san_verification: false}", expectedError: "matches no flag"},
		"switch variable":    {variable: "ETCD_ENABLE_GRPCGATEWAY=false", content: "name: n", expectedError: "ETCD_ENABLE_GRPCGATEWAY matches no flag"},
		"missing letter":     {content: "client-transport-security: {allowd-cn: [a]}", expectedError: "allowd-cn matches no flag"},
		"swapped letters":    {content: "client-transport-security: {client-cert-atuh: true}", expectedError: "client-cert-atuh matches no flag"},
		"peer key typo":      {content: "peer-transport-security: {allowd-hostname: [a]}", expectedError: "allowd-hostname matches no flag"},
		"variable typo":      {variable: "ETCD_LISTEN_CLIENT_URL=http://127.0.0.1:1", content: "name: n", expectedError: "ETCD_LISTEN_CLIENT_URL matches no flag"},
		"service variable":   {variable: "ETCD_PORT=tcp://10.0.0.1:2379", content: "name: m", expectedSetting: "name=m"},
		"unrestricted value": {content: "enable_grpc_gateway: true\npeer_client_cert_auth: false", expectedError: "no flag"},
		"key case":           {content: "Data-Dir: /Data", expectedSetting: "data-dir=/Data"},
		"nested key case":    {content: "Peer-Transport-Security: {CRL-File: A}", expectedSetting: "peer-crl-file=A"},
		"two spellings":      {content: "Data-Dir: a\ndata-dir: b", expectedError: "already set as Data-Dir"},
		"misspelled path":    {content: "data_dir: a", expectedError: "data_dir matches no flag"},
		"malformed section":  {content: "client-transport-securty: a", expectedError: "matches no flag"},
		"key without flag":   {content: "experimental-snapshot-catch-up-entries: 1", expectedSetting: "name=default"},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "etcd.yaml")
			require.NoError(t, os.WriteFile(path, []byte(test.content), 0o600))
			config, flags, err := parseArguments(append(strings.Fields(test.arguments), "--config-file", path)...)
			require.NoError(t, err)
			_, err = ApplyEnvironment(flags, []string{test.variable})
			if err == nil {
				_, err = config.ApplyConfigFile(flags)
			}
			if test.expectedError != "" {
				require.ErrorContains(t, err, test.expectedError)
				return
			}
			require.NoError(t, err)
			flagName, expectedValue, _ := strings.Cut(test.expectedSetting, "=")
			require.Equal(t, expectedValue, flags.Lookup(flagName).Value.String())
		})
	}
}

func TestConfigFileKeepsFlagsThatEtcdLacks(t *testing.T) {
	path := filepath.Join(t.TempDir(), "etcd.yaml")
	require.NoError(t, os.WriteFile(path, []byte("name: first\n"), 0o600))
	config, flags, err := parseArguments("--config-file", path,
		"--leader-priority=3", "--shed-clients", "--etcd-user=root", "--etcd-password-file=password")
	require.NoError(t, err)
	_, err = config.ApplyConfigFile(flags)
	require.NoError(t, err)
	for name, expected := range map[string]string{
		"leader-priority": "3", "shed-clients": "true", "etcd-user": "root", "etcd-password-file": "password",
	} {
		require.Equal(t, expected, flags.Lookup(name).Value.String(), name)
	}
}

// A held handshake stalls every call that a load balancer sends on that connection.
func TestMemberShedsNoClientByDefault(t *testing.T) {
	config, _, err := parseArguments()
	require.NoError(t, err)
	require.Nil(t, config.selectShedEpoch(nil))
}
