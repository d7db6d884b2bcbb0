package node

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestExpiryOfLastAuthorityIsExported(t *testing.T) {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	writeFile := func(blockType string, blocks ...[]byte) string {
		path := filepath.Join(t.TempDir(), "pem")
		var content []byte
		for _, block := range blocks {
			content = append(content, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: block})...)
		}
		require.NoError(t, os.WriteFile(path, content, 0o600))
		return path
	}
	createCertificate := func(expiryUnixSeconds int64) []byte {
		template := &x509.Certificate{NotAfter: time.Unix(expiryUnixSeconds, 0)}
		certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
		require.NoError(t, err)
		return certificate
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(privateKey)
	require.NoError(t, err)
	var settings TLSSettings
	settings.CertFile, settings.KeyFile = writeFile("CERTIFICATE", createCertificate(900)), writeFile("PRIVATE KEY", encodedKey)
	settings.TrustedCAFile = writeFile("CERTIFICATE", createCertificate(500), createCertificate(100))
	reloader, err := newTLSReloader(settings, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	registry := prometheus.NewRegistry()
	reloader.registerMetrics(registry, "peer")
	families, err := registry.Gather()
	require.NoError(t, err)
	expiryByRole := map[string]float64{}
	for _, sample := range families[0].GetMetric() {
		expiryByRole[sample.GetLabel()[0].GetValue()] = sample.GetGauge().GetValue()
	}
	require.Equal(t, map[string]float64{"peer": 900, "peer authority": 500}, expiryByRole)
}
