package member

import (
	"crypto/tls"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/bootstrap"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/node"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

// tlsFixture is a cluster with mutual TLS whose members are not started.
type tlsFixture struct {
	*localcluster.Cluster
	t *testing.T
	// member is the first member, which serves peerURL and clientURL.
	member             *localcluster.Member
	peerURL, clientURL string
}

func newTLSFixture(t *testing.T, memberCount int) *tlsFixture {
	cluster := clustertest.NewCluster(t, localcluster.Config{MemberCount: memberCount, TLS: true})
	member := cluster.GetMembers()[0]
	return &tlsFixture{Cluster: cluster, t: t, member: member, peerURL: member.PeerURL + bootstrap.Path, clientURL: member.ClientURL + "/livez"}
}

// restartMember returns once the first member listens with flags.
func (f *tlsFixture) restartMember(flags ...string) {
	require.NoError(f.t, f.member.Stop())
	require.NoError(f.t, f.member.Start(flags...))
	processtest.WaitUntilSucceeds(f.t, func() error { return fetchWithTLS(nil, f.member.MetricsURL+"/livez") })
}

func (f *tlsFixture) issueCertificate(commonName string, hosts ...string) localcluster.CertificateFiles {
	files, err := f.Authority.IssueNamedCertificate(f.t.TempDir(), commonName, hosts...)
	require.NoError(f.t, err)
	return files
}

func (f *tlsFixture) fetchWithCertificate(files localcluster.CertificateFiles, url string) error {
	config, err := files.LoadClientConfig()
	require.NoError(f.t, err)
	return fetchWithTLS(config, url)
}

func fetchWithTLS(config *tls.Config, url string) error {
	_, err := processtest.FetchURL(newHTTPClient(config, false), url)
	return err
}

func TestHTTPSWithoutAuthorityNeedsOptInOffLoopback(t *testing.T) {
	t.Parallel()
	validateFlags := func(arguments string) error {
		var config node.Config
		flags := pflag.NewFlagSet("serve", pflag.ContinueOnError)
		config.RegisterFlags(flags)
		require.NoError(t, flags.Parse(strings.Fields(arguments)))
		return config.Validate()
	}
	for prefix, flags := range map[string]string{
		"--":      "--listen-client-urls=https://0.0.0.0:2379 --advertise-client-urls=https://localhost:2379 --cert-file=c --key-file=k ",
		"--peer-": "--listen-peer-urls=https://0.0.0.0:2380 --initial-advertise-peer-urls=https://localhost:2380 --peer-cert-file=c --peer-key-file=k ",
	} {
		require.ErrorContains(t, validateFlags(flags), prefix+"trusted-ca-file, or pass --allow-plaintext")
		require.NoError(t, validateFlags(flags+"--allow-plaintext"))
		require.NoError(t, validateFlags(flags+prefix+"trusted-ca-file=a"))
		require.NoError(t, validateFlags(strings.ReplaceAll(flags, "0.0.0.0", "127.0.0.1")))
	}
}

func TestInvalidTLSFlagsAreRefused(t *testing.T) {
	t.Parallel()
	fixture := newTLSFixture(t, 1)
	const withoutAuthority = " --peer-trusted-ca-file= --peer-client-cert-auth=false"
	for _, testCase := range []struct{ flags, expectedError string }{
		{"--tls-min-version=TLS1.1", "expected TLS1.2 or TLS1.3"},
		{"--tls-min-version=TLS1.3 --tls-max-version=TLS1.2", "--tls-min-version TLS1.3 exceeds --tls-max-version TLS1.2"},
		{"--cipher-suites=AES", `unexpected TLS cipher suite "AES"`},
		{"--tls-min-version=TLS1.3 --cipher-suites=TLS_AES_128_GCM_SHA256", "--cipher-suites has no effect"},
		{"--peer-cert-allowed-cn=a --peer-cert-allowed-hostname=b", "cannot be given together"},
		{"--peer-cert-allowed-cn=a" + withoutAuthority, "--peer-cert-allowed-cn needs --peer-trusted-ca-file"},
		{"--peer-cert-allowed-hostname=a" + withoutAuthority, "--peer-cert-allowed-hostname needs --peer-trusted-ca-file"},
		{"--peer-crl-file=a" + withoutAuthority, "--peer-crl-file needs --peer-trusted-ca-file"},
		{"--peer-client-cert-file=a", "--peer-client-cert-file and --peer-client-key-file must be given together"},
		{"--client-crl-file=missing.crl", "open missing.crl"},
		{"--client-crl-file=" + fixture.Certificates.CAFile, "-outform DER"},
		{"--trusted-ca-file=/dev/null", "contains no PEM certificate"},
	} {
		process, _ := processtest.StartRevstore(t, nil, slices.Concat(fixture.member.GetFlags(), strings.Fields(testCase.flags))...)
		processtest.RequireExit(t, process, 1, testCase.expectedError)
		require.NoDirExists(t, fixture.member.DataDirectory, testCase.flags)
	}
}

func TestPeerCertificateMustNameRemoteAddress(t *testing.T) {
	t.Parallel()
	fixture := newTLSFixture(t, 1)
	// kubeadm issues the API server's client certificate from the peers' authority, with no alternative name.
	refused := []localcluster.CertificateFiles{fixture.issueCertificate("peer", "127.0.0.2"), fixture.issueCertificate("kube-apiserver-etcd-client")}
	fixture.restartMember()
	for _, hosts := range [][]string{{"127.0.0.1"}, {"localhost"}, {"127.0.0.2", "localhost"}} {
		require.NoError(t, fixture.fetchWithCertificate(fixture.issueCertificate("peer", hosts...), fixture.peerURL), hosts)
	}
	for _, files := range refused {
		require.Error(t, fixture.fetchWithCertificate(files, fixture.peerURL))
		require.NoError(t, fixture.fetchWithCertificate(files, fixture.clientURL))
	}
	processtest.WaitUntilLogged(t, fixture.member.LogPath, "--peer-skip-client-san-verification")

	for _, flag := range []string{"--peer-skip-client-san-verification", "--experimental-peer-skip-client-san-verification=true"} {
		fixture.restartMember(flag)
		for _, files := range refused {
			require.NoError(t, fixture.fetchWithCertificate(files, fixture.peerURL))
		}
	}
}

func TestAllowedNamesRestrictCertificates(t *testing.T) {
	t.Parallel()
	fixture := newTLSFixture(t, 1)
	member, apiServer := fixture.issueCertificate("member", "127.0.0.1", "member.test"), fixture.issueCertificate("api", "127.0.0.1", "api.test")
	for _, flag := range []string{"--peer-cert-allowed-hostname=member.test", "--peer-cert-allowed-cn=other, member,"} {
		fixture.restartMember(flag, "--client-cert-allowed-hostname=api.test,other.test")
		require.NoError(t, fixture.fetchWithCertificate(member, fixture.peerURL))
		require.Error(t, fixture.fetchWithCertificate(apiServer, fixture.peerURL))
		require.Error(t, fixture.fetchWithCertificate(fixture.issueCertificate("", "127.0.0.1"), fixture.peerURL))
		require.NoError(t, fixture.fetchWithCertificate(apiServer, fixture.clientURL))
		require.Error(t, fixture.fetchWithCertificate(member, fixture.clientURL))
	}
	require.NoError(t, fixture.fetchWithCertificate(fixture.issueCertificate("member"), fixture.peerURL))
}

func TestRevocationListsAreAppliedWithoutRestart(t *testing.T) {
	t.Parallel()
	fixture := newTLSFixture(t, 1)
	files, listPath := fixture.issueCertificate("revoked", "127.0.0.1"), filepath.Join(t.TempDir(), "revoked.crl")
	for flag, url := range map[string]string{"--client-crl-file": fixture.clientURL, "--peer-crl-file": fixture.peerURL} {
		require.NoError(t, fixture.Authority.WriteRevocationList(listPath))
		fixture.restartMember(flag, listPath)
		require.NoError(t, fixture.fetchWithCertificate(files, url))
		require.NoError(t, fixture.Authority.WriteRevocationList(listPath, files))
		require.Error(t, fixture.fetchWithCertificate(files, url))
		require.NoError(t, fixture.fetchWithCertificate(fixture.Certificates, url))
	}
}

func TestTLSVersionsAndCipherSuitesAreRestricted(t *testing.T) {
	t.Parallel()
	fixture := newTLSFixture(t, 1)
	newConfig := func(version uint16, cipherSuites ...uint16) *tls.Config {
		config := fixture.ClientTLS.Clone()
		config.MinVersion, config.MaxVersion, config.CipherSuites = version, version, cipherSuites
		return config
	}
	for flag, configs := range map[string]struct{ accepted, refused *tls.Config }{
		"--tls-min-version=TLS1.3": {newConfig(tls.VersionTLS13), newConfig(tls.VersionTLS12)},
		"--tls-max-version=tls1.2": {newConfig(tls.VersionTLS12), newConfig(tls.VersionTLS13)},
		"--cipher-suites=TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256, TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384": {
			newConfig(tls.VersionTLS12, tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384),
			newConfig(tls.VersionTLS12, tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256),
		},
	} {
		fixture.restartMember(flag)
		for _, url := range []string{fixture.clientURL, fixture.peerURL} {
			require.NoError(t, fetchWithTLS(configs.accepted, url), flag)
			require.Error(t, fetchWithTLS(configs.refused, url), flag)
		}
	}
}

func TestMembersDialWithPeerClientCertificate(t *testing.T) {
	t.Parallel()
	fixture := newTLSFixture(t, 2)
	members := fixture.GetMembers()
	// Connections between loopback addresses originate from 127.0.0.1, so only the second member's are refused.
	unnamed, misnamed := fixture.issueCertificate("unnamed"), fixture.issueCertificate("misnamed", "127.0.0.2")
	for i, files := range []localcluster.CertificateFiles{unnamed, misnamed} {
		require.NoError(t, members[i].Start("--peer-client-cert-file", files.CertFile, "--peer-client-key-file", files.KeyFile))
	}
	processtest.WaitUntilLogged(t, members[0].LogPath, "misnamed")

	_, err := fixture.Authority.IssueNamedCertificate(filepath.Dir(misnamed.CertFile), "unnamed")
	require.NoError(t, err)
	require.NoError(t, fixture.WaitUntilReady(t.Context()))
}
