package node

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestHandshakeWithRSAKeyWaitsForProcessor(t *testing.T) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, key.Public(), key)
	require.NoError(t, err)
	var settings TLSSettings
	settings.CertFile = filepath.Join(t.TempDir(), "pair.pem")
	settings.KeyFile = settings.CertFile
	require.NoError(t, os.WriteFile(settings.CertFile, slices.Concat(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)}),
	), 0o600))
	synctest.Test(t, func(t *testing.T) {
		reloader, err := newTLSReloader(settings, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		require.True(t, reloader.signerSlots.TryAcquire(int64(runtime.GOMAXPROCS(0))))
		client, server := net.Pipe()
		results := make(chan error, 2)
		go func() { results <- tls.Server(server, reloader.getConfig()).Handshake() }()
		go func() { results <- tls.Client(client, &tls.Config{InsecureSkipVerify: true}).Handshake() }()
		synctest.Wait()
		require.Empty(t, results)
		reloader.signerSlots.Release(1)
		require.NoError(t, <-results)
		require.NoError(t, <-results)
	})
}
