package node

import (
	"bytes"
	"context"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
)

// nameLookupTimeout bounds each DNS query.
const nameLookupTimeout = 2 * time.Second

// tlsReloader reads a listener's files for every handshake, so replacing them takes effect without a restart. It
// is safe for concurrent use.
type tlsReloader struct {
	settings    TLSSettings
	logger      *slog.Logger
	connections connectionSet
	// signerSlots belongs to the limitedSigner of the server certificate.
	signerSlots *semaphore.Weighted

	mutex sync.Mutex // Guards the fields below.
	// contents holds the certificates, keys and authority as last read; config is from the last valid such set.
	contents [][]byte
	config   *tls.Config
	// dialCertificate is the certificate that config presents to servers. Its Leaf is nil if there is none.
	dialCertificate *tls.Certificate
	authorities     []*x509.Certificate
}

func newTLSReloader(settings TLSSettings, logger *slog.Logger) (*tlsReloader, error) {
	reloader := &tlsReloader{settings: settings, logger: logger, signerSlots: semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)))}
	_, err := reloader.reloadFiles()
	if err != nil || settings.CRLFile == "" {
		return reloader, err
	}
	return reloader, checkRevocationList(settings.CRLFile)
}

// checkRevocationList reports at startup what would otherwise fail every handshake.
func checkRevocationList(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	_, err = x509.ParseRevocationList(content)
	if err != nil {
		return fmt.Errorf(`%s is not a DER revocation list (convert PEM with "openssl crl -outform DER"): %w`, path, err)
	}
	return nil
}

// getConfig returns a new configuration for a dialer.
func (r *tlsReloader) getConfig() *tls.Config {
	config, _ := r.getConfigAndDialLeaf()
	return config
}

func (r *tlsReloader) getConfigAndDialLeaf() (*tls.Config, *x509.Certificate) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isChanged, err := r.reloadFiles()
	if err != nil {
		// The files cannot be replaced together, so a mismatch is usually temporary.
		r.logger.Warn("keeping the previous TLS certificates", "error", err)
	} else if isChanged {
		r.logger.Info("reloaded TLS certificates", "file", r.settings.CertFile)
	}
	return r.config.Clone(), r.dialCertificate.Leaf
}

// getServerConfig returns a new configuration for a connection that was accepted from remoteAddress.
func (r *tlsReloader) getServerConfig(ctx context.Context, remoteAddress net.Addr) *tls.Config {
	config, dialLeaf := r.getConfigAndDialLeaf()
	if r.settings.SkipClientSANVerify || remoteAddress.Network() == "unix" || r.settings.TrustedCAFile == "" {
		return config
	}
	// etcd accepts every certificate without alternative names, such as the API server's under kubeadm. That is
	// needed only where members dial with such certificates, and safe where the common name is checked instead.
	allowsNoSAN := !hasSAN(dialLeaf) || len(r.settings.AllowedCNs) > 0
	config.VerifyConnection = func(state tls.ConnectionState) error {
		leaf := state.PeerCertificates[0]
		if allowsNoSAN && !hasSAN(leaf) {
			return nil
		}
		return verifyRemoteAddress(ctx, leaf, remoteAddress)
	}
	r.settings.ConfigureCRLVerification(config)
	return config
}

func hasSAN(certificate *x509.Certificate) bool {
	return len(certificate.IPAddresses) > 0 || len(certificate.DNSNames) > 0
}

// verifyRemoteAddress returns an error unless certificate names the IP address of remoteAddress, a host that
// resolves to it, or a host that it resolves to. etcd's transport package has this check only inside a listener
// that cannot reload its authority.
func verifyRemoteAddress(ctx context.Context, certificate *x509.Certificate, remoteAddress net.Addr) error {
	address := remoteAddress.(*net.TCPAddr).IP
	isCertified := func(host string) bool { return certificate.VerifyHostname(host) == nil }
	resolvesToAddress := func(host string) bool { return slices.ContainsFunc(resolveHost(ctx, host), address.Equal) }
	if isCertified(address.String()) || slices.ContainsFunc(certificate.DNSNames, resolvesToAddress) {
		return nil
	}
	lookupCtx, cancel := context.WithTimeout(ctx, nameLookupTimeout)
	defer cancel()
	hosts, _ := net.DefaultResolver.LookupAddr(lookupCtx, address.String())
	if slices.ContainsFunc(hosts, isCertified) {
		return nil
	}
	return fmt.Errorf("certificate %q names the addresses %v and the hosts %v, none of which resolves to the remote "+
		"address %s; add that address to the certificate, or pass --%s",
		certificate.Subject.CommonName, certificate.IPAddresses, certificate.DNSNames, address, skipSANFlag)
}

// registerMetrics exports the earliest expiry of the certificates in use, and that of the authorities, if there are any.
func (r *tlsReloader) registerMetrics(registerer prometheus.Registerer, role string) {
	if r.settings.CertFile == "" {
		return
	}
	registerExpiry := func(role string, getUnixSeconds func() int64) {
		promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{
			Name:        "revstore_certificate_expiry_timestamp_seconds",
			Help:        "Unix time at which the certificate in use, or the last trusted authority, expires.",
			ConstLabels: prometheus.Labels{"role": role},
		}, func() float64 { return float64(getUnixSeconds()) })
	}
	registerExpiry(role, func() int64 {
		config, dialLeaf := r.getConfigAndDialLeaf()
		return min(config.Certificates[0].Leaf.NotAfter.Unix(), dialLeaf.NotAfter.Unix())
	})
	if r.settings.TrustedCAFile != "" {
		registerExpiry(role+" authority", func() int64 {
			var expiry time.Time
			for _, authority := range r.listAuthorities() { // The file can keep replaced ones.
				if authority.NotAfter.After(expiry) {
					expiry = authority.NotAfter
				}
			}
			return expiry.Unix()
		})
	}
}

// listAuthorities returns the current content of TrustedCAFile.
func (r *tlsReloader) listAuthorities() []*x509.Certificate {
	r.getConfigAndDialLeaf() // It reloads the files.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.authorities
}

// parseCertificates skips the PEM blocks of content that are no certificates.
func parseCertificates(content []byte) (certificates []*x509.Certificate) {
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil {
			certificates = append(certificates, certificate)
		}
	}
	return certificates
}

func (r *tlsReloader) reloadFiles() (isChanged bool, err error) {
	var contents [][]byte
	for _, path := range []string{r.settings.CertFile, r.settings.KeyFile, r.settings.ClientCertFile, r.settings.ClientKeyFile, r.settings.TrustedCAFile} {
		content, _ := os.ReadFile(path) // loadConfig reports the error.
		contents = append(contents, content)
	}
	if slices.EqualFunc(contents, r.contents, bytes.Equal) {
		return false, nil
	}
	r.contents = contents
	if err = r.loadConfig(); err == nil {
		r.authorities = parseCertificates(contents[len(contents)-1])
	}
	return true, err
}

// loadConfig builds one configuration for both servers and dialers.
func (r *tlsReloader) loadConfig() error {
	settings := r.settings
	serverCertificate, err := loadKeyPair(settings.CertFile, settings.KeyFile, &tls.Certificate{})
	if err != nil {
		return err
	}
	dialCertificate, err := loadKeyPair(settings.ClientCertFile, settings.ClientKeyFile, serverCertificate)
	if err != nil {
		return err
	}
	config, err := settings.ClientConfig()
	if err != nil {
		return fmt.Errorf("load authority %s: %w", settings.TrustedCAFile, err)
	}
	if config.RootCAs.Equal(x509.NewCertPool()) {
		return fmt.Errorf("%s contains no PEM certificate", settings.TrustedCAFile)
	}
	if settings.TrustedCAFile != "" {
		config.ClientCAs, config.ClientAuth = config.RootCAs, tls.RequireAndVerifyClientCert
	}
	settings.ConfigureCRLVerification(config)
	// etcd's callbacks would fail every handshake between the replacement of a certificate and that of its key.
	config.GetCertificate, config.Certificates = nil, []tls.Certificate{*serverCertificate}
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return dialCertificate, nil }
	if key, isRSA := serverCertificate.PrivateKey.(*rsa.PrivateKey); isRSA {
		config.Certificates[0].PrivateKey = limitedSigner{key, r.signerSlots}
	}
	// A resumed session would outlive a change of the authority, and each record costs a system call.
	config.SessionTicketsDisabled, config.DynamicRecordSizingDisabled = true, true
	r.config, r.dialCertificate = config, dialCertificate
	return nil
}

// loadKeyPair returns defaultCertificate if certFile is empty.
func loadKeyPair(certFile, keyFile string, defaultCertificate *tls.Certificate) (*tls.Certificate, error) {
	if certFile == "" {
		return defaultCertificate, nil
	}
	certificate, err := tls.LoadX509KeyPair(certFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("load certificate %s with key %s: %w", certFile, keyFile, err)
	}
	return &certificate, nil
}
