package node

import (
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"

	etcdtransport "go.etcd.io/etcd/client/pkg/v3/transport"
	"go.uber.org/zap"

	"github.com/voskar-cloud/revstore/internal/bootstrap"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

// generateCertificates makes n use the certificates of --auto-tls and --peer-auto-tls. The data directory must be locked.
func (n *node) generateCertificates() error {
	c := &n.config
	err := errors.Join(c.generateCertificate(&c.ClientTLS, "client", c.ListenClientURLs), c.generateCertificate(&c.PeerTLS, "peer", c.ListenPeerURLs))
	if err != nil {
		return err
	}
	n.clientTLS, err = newTLSReloader(c.ClientTLS, n.logger)
	if err == nil {
		n.peerTLS, err = newTLSReloader(c.PeerTLS, n.logger)
	}
	return err
}

func (c *Config) generateCertificate(settings *TLSSettings, role string, listenURLs URLList) error {
	if !settings.IsSelfSigned || settings.CertFile != "" {
		return nil
	}
	var hosts []string
	for _, listenURL := range listenURLs {
		hosts = append(hosts, listenURL.Host)
	}
	directory := filepath.Join(c.DataDirectory, bootstrap.CertificateDirectoryName, role)
	generated, err := etcdtransport.SelfCert(zap.NewNop(), directory, hosts, c.SelfSignedYears, x509.ExtKeyUsageClientAuth)
	if err != nil {
		return fmt.Errorf("generate the %s certificate in %s: %w", role, directory, err)
	}
	settings.CertFile, settings.KeyFile, settings.InsecureSkipVerify = generated.CertFile, generated.KeyFile, settings.TrustedCAFile == ""
	return vfs.SyncTree(vfs.OS{}, directory)
}
