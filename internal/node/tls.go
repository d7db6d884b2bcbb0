package node

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/spf13/pflag"
)

// TLSFiles names the PEM files of a listener.
type TLSFiles struct {
	CertFile string
	KeyFile  string
	// CAFile verifies the other side. As in etcd, setting it makes certificates mandatory.
	CAFile            string
	RequireClientCert bool
}

func (f *TLSFiles) registerFlags(flags *pflag.FlagSet, prefix, role string) {
	flags.StringVar(&f.CertFile, prefix+"cert-file", "", "certificate for https "+role+" URLs")
	flags.StringVar(&f.KeyFile, prefix+"key-file", "", "key of --"+prefix+"cert-file")
	flags.StringVar(&f.CAFile, prefix+"trusted-ca-file", "", "authority that must have signed every "+role+"'s certificate")
	flags.BoolVar(&f.RequireClientCert, prefix+"client-cert-auth", false, "refuse to start without --"+prefix+"trusted-ca-file")
}

func (f *TLSFiles) validate(flagPrefix string, listenURLs URLList, hasOtherHTTPSListener bool) error {
	hasHTTPS := listenURLs.hasScheme("https") || hasOtherHTTPSListener
	switch {
	case (f.CertFile == "") != (f.KeyFile == ""):
		return fmt.Errorf("%[1]scert-file and %[1]skey-file must be given together", flagPrefix)
	case hasHTTPS && f.CertFile == "":
		return fmt.Errorf("an https listener needs %[1]scert-file and %[1]skey-file", flagPrefix)
	case f.RequireClientCert && f.CAFile == "":
		return fmt.Errorf("%[1]sclient-cert-auth needs %[1]strusted-ca-file", flagPrefix)
	case f.RequireClientCert && !listenURLs.hasScheme("https"):
		return fmt.Errorf("%sclient-cert-auth has no effect on %s; use an https URL", flagPrefix, listenURLs)
	}
	return nil
}

// tlsReloader reads a listener's files for every handshake, so replacing them takes effect without a restart. It
// is safe for concurrent use.
type tlsReloader struct {
	files  TLSFiles
	logger *slog.Logger

	mutex sync.Mutex // Guards the fields below.
	// contents holds the certificate, key and authority as last read; config is from the last valid such set.
	contents [][]byte
	config   *tls.Config
}

func newTLSReloader(files TLSFiles, logger *slog.Logger) (*tlsReloader, error) {
	reloader := &tlsReloader{files: files, logger: logger}
	_, err := reloader.reloadFiles()
	return reloader, err
}

// getConfig returns a new configuration, for use by either a server or a dialer.
func (r *tlsReloader) getConfig() *tls.Config {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isChanged, err := r.reloadFiles(); isChanged && err != nil {
		// The files cannot be replaced together, so a mismatch is usually temporary.
		r.logger.Warn("keeping the previous TLS certificates", "error", err)
	} else if isChanged {
		r.logger.Info("reloaded TLS certificates", "file", r.files.CertFile)
	}
	return r.config.Clone()
}

// registerMetrics exports the expiry of the certificate in use, if there is one.
func (r *tlsReloader) registerMetrics(registerer prometheus.Registerer, role string) {
	if r.files.CertFile == "" {
		return
	}
	promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "revstore_certificate_expiry_timestamp_seconds", Help: "Unix time at which the certificate in use expires.",
		ConstLabels: prometheus.Labels{"role": role},
	}, func() float64 { return float64(r.getConfig().Certificates[0].Leaf.NotAfter.Unix()) })
}

func (r *tlsReloader) reloadFiles() (isChanged bool, err error) {
	contents := make([][]byte, 3)
	for i, path := range []string{r.files.CertFile, r.files.KeyFile, r.files.CAFile} {
		if path != "" {
			var readErr error
			contents[i], readErr = os.ReadFile(path)
			err = errors.Join(err, readErr)
		}
	}
	if slices.EqualFunc(contents, r.contents, bytes.Equal) {
		return false, nil
	}
	r.contents = contents
	if err != nil {
		return true, err
	}
	return true, r.parseContents(contents[0], contents[1], contents[2])
}

func (r *tlsReloader) parseContents(certificatePEM, keyPEM, authorityPEM []byte) error {
	// A resumed session would outlive a change of the authority, and each record costs a system call.
	config := &tls.Config{MinVersion: tls.VersionTLS12, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true}
	if r.files.CertFile != "" {
		certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
		if err != nil {
			return fmt.Errorf("load certificate %s with key %s: %w", r.files.CertFile, r.files.KeyFile, err)
		}
		config.Certificates = []tls.Certificate{certificate}
	}
	if r.files.CAFile != "" {
		authorities := x509.NewCertPool()
		if !authorities.AppendCertsFromPEM(authorityPEM) {
			return fmt.Errorf("%s contains no PEM certificate", r.files.CAFile)
		}
		config.RootCAs, config.ClientCAs, config.ClientAuth = authorities, authorities, tls.RequireAndVerifyClientCert
	}
	r.config = config
	return nil
}
