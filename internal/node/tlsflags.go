package node

import (
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/pflag"
	"go.etcd.io/etcd/client/pkg/v3/tlsutil"
	etcdtransport "go.etcd.io/etcd/client/pkg/v3/transport"
)

const skipSANFlag = "peer-skip-client-san-verification"

// TLSSettings holds the files and access rules of the client listeners, or of the peer listeners and dialers. As in
// etcd, setting TrustedCAFile makes certificates mandatory.
type TLSSettings struct {
	etcdtransport.TLSInfo
	// IsSelfSigned replaces a missing CertFile by a generated certificate.
	IsSelfSigned bool
}

// TLSProtocol holds the settings that apply to both clients and peers. A zero value selects the default.
type TLSProtocol struct {
	MinVersion, MaxVersion uint16
	CipherSuiteNames       []string
}

func (c *Config) registerPeerTLSFlags(flags *pflag.FlagSet) {
	c.PeerTLS.registerFlags(flags, "peer-", "peer")
	flags.UintVar(&c.SelfSignedYears, "self-signed-cert-validity", 1, "years for which a generated certificate is valid")
	flags.BoolVar(&c.ClientTLS.IsSelfSigned, "auto-tls", false, "generate a self-signed certificate for clients, unless --cert-file is given")
	flags.BoolVar(&c.PeerTLS.IsSelfSigned, "peer-auto-tls", false, "generate a self-signed certificate for peers, unless --peer-cert-file is given")
	flags.StringVar(&c.PeerTLS.ClientCertFile, "peer-client-cert-file", "", "certificate for dialing peers (default: --peer-cert-file)")
	flags.StringVar(&c.PeerTLS.ClientKeyFile, "peer-client-key-file", "", "key of --peer-client-cert-file")
	flags.BoolVar(&c.PeerTLS.SkipClientSANVerify, skipSANFlag, false, "accept a peer's certificate from an address that it does not name")
}

// registerEtcdTLSFlags uses the names of kube-apiserver.
func (c *Config) registerEtcdTLSFlags(flags *pflag.FlagSet) {
	flags.StringVar(&c.EtcdTLS.TrustedCAFile, "etcd-cafile", "", `authority of the etcd that "revctl migrate" replaces (default: the system's)`)
	flags.StringVar(&c.EtcdTLS.CertFile, "etcd-certfile", "", "client certificate for that etcd")
	flags.StringVar(&c.EtcdTLS.KeyFile, "etcd-keyfile", "", "key of --etcd-certfile")
	c.EtcdLogin.registerFlags(flags, "etcd-", "that etcd")
}

func (s *TLSSettings) registerFlags(flags *pflag.FlagSet, prefix, role string) {
	// Only a peer's certificate must name the address that it connects from.
	s.SkipClientSANVerify = role != "peer"
	flags.StringVar(&s.CertFile, prefix+"cert-file", "", "certificate for https "+role+" URLs")
	flags.StringVar(&s.KeyFile, prefix+"key-file", "", "key of --"+prefix+"cert-file")
	flags.StringVar(&s.TrustedCAFile, prefix+"trusted-ca-file", "", "authority that must have signed every "+role+"'s certificate")
	flags.BoolVar(&s.ClientCertAuth, prefix+"client-cert-auth", false, "refuse to start without --"+prefix+"trusted-ca-file")
	flags.StringVar(&s.CRLFile, role+"-crl-file", "", "DER list of revoked "+role+" certificates")
	flags.Var((*nameList)(&s.AllowedCNs), role+"-cert-allowed-cn", "common names, one of which every "+role+"'s certificate must have")
	flags.Var((*nameList)(&s.AllowedHostnames), role+"-cert-allowed-hostname", "hosts, for one of which every "+role+"'s certificate must be valid")
}

func (p *TLSProtocol) registerFlags(flags *pflag.FlagSet) {
	p.MinVersion = tls.VersionTLS12
	flags.Var((*tlsVersion)(&p.MinVersion), "tls-min-version", "TLS1.2 or TLS1.3")
	flags.Var((*tlsVersion)(&p.MaxVersion), "tls-max-version", "TLS1.2 or TLS1.3 (default: the highest)")
	flags.Var((*nameList)(&p.CipherSuiteNames), "cipher-suites", "cipher suites for TLS 1.2 (default: Go's)")
}

// resolveTLS copies TLSProtocol into ClientTLS and other, and validates the first two.
func (c *Config) resolveTLS(other *TLSSettings) error {
	return errors.Join(
		c.TLSProtocol.applyTo(&c.ClientTLS, other),
		c.ClientTLS.validate("--", "client", slices.Concat(c.ListenClientURLs, c.ListenClientHTTPURLs), c.ListenMetricsURLs.hasTLS()))
}

func (p *TLSProtocol) applyTo(targets ...*TLSSettings) error {
	cipherSuites, err := tlsutil.GetCipherSuites(p.CipherSuiteNames)
	switch {
	case err != nil:
		return fmt.Errorf("--cipher-suites: %w; expected names such as TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256", err)
	case p.MaxVersion != 0 && p.MinVersion > p.MaxVersion:
		return fmt.Errorf("--tls-min-version %s exceeds --tls-max-version %s", (*tlsVersion)(&p.MinVersion), (*tlsVersion)(&p.MaxVersion))
	case p.MinVersion == tls.VersionTLS13 && len(cipherSuites) > 0:
		return errors.New("--cipher-suites has no effect with --tls-min-version TLS1.3, whose cipher suites are fixed")
	}
	for _, settings := range targets {
		settings.MinVersion, settings.MaxVersion, settings.CipherSuites = p.MinVersion, p.MaxVersion, cipherSuites
	}
	return nil
}

func (s *TLSSettings) validate(flagPrefix, role string, listenURLs URLList, hasOtherHTTPSListener bool) error {
	hasHTTPS := listenURLs.hasTLS()
	switch {
	case (s.CertFile == "") != (s.KeyFile == ""):
		return fmt.Errorf("%[1]scert-file and %[1]skey-file must be given together", flagPrefix)
	case (s.ClientCertFile == "") != (s.ClientKeyFile == ""):
		return fmt.Errorf("%[1]sclient-cert-file and %[1]sclient-key-file must be given together", flagPrefix)
	case (hasHTTPS || hasOtherHTTPSListener) && s.CertFile == "" && !s.IsSelfSigned:
		return fmt.Errorf("an https listener needs %[1]scert-file and %[1]skey-file", flagPrefix)
	case len(s.AllowedCNs) > 0 && len(s.AllowedHostnames) > 0:
		return fmt.Errorf("--%[1]s-cert-allowed-cn and --%[1]s-cert-allowed-hostname cannot be given together", role)
	}
	for _, restriction := range []struct {
		flagName string
		isSet    bool
	}{
		{flagPrefix + "client-cert-auth", s.ClientCertAuth},
		{"--" + role + "-crl-file", s.CRLFile != ""},
		{"--" + role + "-cert-allowed-cn", len(s.AllowedCNs) > 0},
		{"--" + role + "-cert-allowed-hostname", len(s.AllowedHostnames) > 0},
	} {
		switch {
		case restriction.isSet && s.TrustedCAFile == "":
			return fmt.Errorf("%s needs %strusted-ca-file", restriction.flagName, flagPrefix)
		case restriction.isSet && !hasHTTPS:
			return fmt.Errorf("%s has no effect on %s; use an https URL", restriction.flagName, listenURLs)
		}
	}
	return nil
}

// tlsVersion is a flag value in etcd's spelling, such as TLS1.3.
type tlsVersion uint16

func (v *tlsVersion) Set(value string) error {
	version, err := tlsutil.GetTLSVersion(strings.ToUpper(strings.ReplaceAll(value, " ", "")))
	if err != nil {
		return errors.New("expected TLS1.2 or TLS1.3")
	}
	*v = tlsVersion(version)
	return nil
}

func (v *tlsVersion) String() string {
	if *v == 0 {
		return ""
	}
	return strings.ReplaceAll(tls.VersionName(uint16(*v)), " ", "")
}

func (*tlsVersion) Type() string { return "version" }

// nameList is a comma-separated flag value. It omits empty elements, which would match a certificate without a name.
type nameList []string

func (l *nameList) Set(value string) error {
	*l = nil
	for name := range strings.SplitSeq(value, ",") {
		name = strings.TrimSpace(name)
		if name != "" {
			*l = append(*l, name)
		}
	}
	return nil
}

func (l *nameList) String() string { return strings.Join(*l, ",") }
func (*nameList) Type() string     { return "names" }
