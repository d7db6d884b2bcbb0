package localcluster

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
)

const certificateLifetime = 30 * 24 * time.Hour

// Authority is a temporary certificate authority. Its key exists only in memory.
type Authority struct {
	certificate *x509.Certificate
	key         *ecdsa.PrivateKey
}

// CertificateFiles are the paths of a PEM certificate, its key and its authority's certificate.
type CertificateFiles struct {
	CertFile, KeyFile, CAFile string
}

// NewAuthority generates an authority.
func NewAuthority() (*Authority, error) {
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "revstore local authority"},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
	}
	certificate, key, err := createCertificate(template, nil)
	if err != nil {
		return nil, err
	}
	return &Authority{certificate: certificate, key: key}, nil
}

// IssueCertificate writes a new certificate for loopback servers and clients into directory, replacing any earlier
// one.
func (a *Authority) IssueCertificate(directory string) (CertificateFiles, error) {
	certificate, key, err := createCertificate(&x509.Certificate{
		Subject:     pkix.Name{CommonName: "localhost"},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		DNSNames:    []string{"localhost"},
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1), net.IPv6loopback},
	}, a)
	if err != nil {
		return CertificateFiles{}, err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return CertificateFiles{}, err
	}
	files := CertificateFiles{
		CertFile: filepath.Join(directory, "tls.crt"),
		KeyFile:  filepath.Join(directory, "tls.key"),
		CAFile:   filepath.Join(directory, "ca.crt"),
	}
	return files, errors.Join(
		os.MkdirAll(directory, 0o700),
		writePEM(files.CertFile, "CERTIFICATE", certificate.Raw),
		writePEM(files.KeyFile, "PRIVATE KEY", encodedKey),
		writePEM(files.CAFile, "CERTIFICATE", a.certificate.Raw))
}

// LoadClientConfig returns a configuration that presents the certificate and trusts the authority.
func (f CertificateFiles) LoadClientConfig() (*tls.Config, error) {
	return transport.TLSInfo{CertFile: f.CertFile, KeyFile: f.KeyFile, TrustedCAFile: f.CAFile}.ClientConfig()
}

// createCertificate generates a key and a certificate for it, which is self-signed if issuer is nil.
func createCertificate(template *x509.Certificate, issuer *Authority) (*x509.Certificate, *ecdsa.PrivateKey, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if issuer == nil {
		issuer = &Authority{certificate: template, key: key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-time.Hour), time.Now().Add(certificateLifetime)
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.certificate, &key.PublicKey, issuer.key)
	if err != nil {
		return nil, nil, err
	}
	certificate, err := x509.ParseCertificate(encoded)
	return certificate, key, err
}

func writePEM(path, blockType string, content []byte) error {
	return os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}), 0o600)
}
