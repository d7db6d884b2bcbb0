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
	"math/big"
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
		KeyUsage:              x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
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
	return a.IssueNamedCertificate(directory, "localhost", "localhost", "127.0.0.1", "::1")
}

// IssueNamedCertificate is IssueCertificate with the given subject. Each of hosts, a DNS name or an IP address,
// becomes a subject alternative name.
func (a *Authority) IssueNamedCertificate(directory, commonName string, hosts ...string) (CertificateFiles, error) {
	return a.issueCertificate(directory, commonName, hosts, x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth)
}

// IssueClientCertificate is IssueNamedCertificate without the server usage.
func (a *Authority) IssueClientCertificate(directory, commonName string, hosts ...string) (CertificateFiles, error) {
	return a.issueCertificate(directory, commonName, hosts, x509.ExtKeyUsageClientAuth)
}

func (a *Authority) issueCertificate(
	directory, commonName string, hosts []string, usages ...x509.ExtKeyUsage,
) (CertificateFiles, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: commonName},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: usages,
	}
	for _, host := range hosts {
		address := net.ParseIP(host)
		if address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	certificate, key, err := createCertificate(template, a)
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

// WriteRevocationList writes a DER certificate revocation list of the revoked certificates to path.
func (a *Authority) WriteRevocationList(path string, revoked ...CertificateFiles) error {
	template := &x509.RevocationList{Number: big.NewInt(1), ThisUpdate: time.Now(), NextUpdate: a.certificate.NotAfter}
	for _, files := range revoked {
		pair, err := tls.LoadX509KeyPair(files.CertFile, files.KeyFile)
		if err != nil {
			return err
		}
		template.RevokedCertificateEntries = append(template.RevokedCertificateEntries,
			x509.RevocationListEntry{SerialNumber: pair.Leaf.SerialNumber, RevocationTime: template.ThisUpdate})
	}
	encoded, err := x509.CreateRevocationList(rand.Reader, template, a.certificate, a.key)
	if err != nil {
		return err
	}
	return os.WriteFile(path, encoded, 0o600)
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
