package node

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"time"
	"weak"
)

// revocationCheckInterval is the longest time for which a connection outlives the trust in its certificate.
const revocationCheckInterval = time.Second

// connectionSet holds established connections without retaining them, so their owners need not report a Close.
type connectionSet struct {
	mutex sync.Mutex
	// added has the connections that closeRevokedConnections has not taken yet.
	added []weak.Pointer[tls.Conn]
}

func (s *connectionSet) takeAdded() (added []weak.Pointer[tls.Conn]) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	added, s.added = s.added, nil
	return added
}

// trackConnection subjects connection, whose handshake is complete, to closeRevokedConnections.
func (r *tlsReloader) trackConnection(connection *tls.Conn) {
	if r.settings.TrustedCAFile == "" {
		return
	}
	r.connections.mutex.Lock()
	defer r.connections.mutex.Unlock()
	r.connections.added = append(r.connections.added, weak.Make(connection))
}

// dialTLS returns a tracked connection.
func (r *tlsReloader) dialTLS(ctx context.Context, dialer *net.Dialer, network, address string) (net.Conn, error) {
	connection, err := (&tls.Dialer{NetDialer: dialer, Config: r.getConfig()}).DialContext(ctx, network, address)
	if err == nil {
		r.trackConnection(connection.(*tls.Conn))
	}
	return connection, err
}

// closeRevokedConnections runs until ctx ends. It closes each tracked connection whose certificate the revocation list
// names, or whose authority has been removed.
func (r *tlsReloader) closeRevokedConnections(ctx context.Context) {
	if r == nil || r.settings.TrustedCAFile == "" {
		return
	}
	ticker := time.NewTicker(revocationCheckInterval)
	defer ticker.Stop()
	var (
		trust trustState
		// verified has passed trust.
		verified = map[weak.Pointer[tls.Conn]]struct{}{}
	)
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		// A new connection is verified again, because its handshake may have read the previous files.
		pending := r.connections.takeAdded()
		maps.DeleteFunc(
			verified,
			func(pointer weak.Pointer[tls.Conn], _ struct{}) bool { return pointer.Value() == nil },
		)
		if trust.update(r.getConfig().RootCAs, r.settings.CRLFile) {
			pending = slices.AppendSeq(pending, maps.Keys(verified))
			clear(verified)
		}
		for _, pointer := range pending {
			connection := pointer.Value()
			if connection == nil {
				continue
			}
			err := trust.verifyCertificates(connection.ConnectionState())
			if err == nil {
				verified[pointer] = struct{}{}
			} else if connection.NetConn().Close() == nil { // A TLS alert could wait for the peer to read.
				r.logger.Warn("closed a connection", "remote", connection.RemoteAddr(), "cause", err)
			}
		}
	}
}

// trustState is the last valid content of the authority file and the revocation list.
type trustState struct {
	authorities    *x509.CertPool
	encodedList    []byte
	revokedSerials map[string]bool
}

// update keeps the previous revocation list while the file at listPath is unreadable, which refuses new connections.
func (s *trustState) update(authorities *x509.CertPool, listPath string) (isChanged bool) {
	isChanged, s.authorities = !authorities.Equal(s.authorities), authorities
	encodedList, _ := os.ReadFile(listPath)
	if bytes.Equal(encodedList, s.encodedList) {
		return isChanged
	}
	list, err := x509.ParseRevocationList(encodedList)
	if err != nil {
		return isChanged
	}
	s.encodedList, s.revokedSerials = encodedList, map[string]bool{}
	for _, entry := range list.RevokedCertificateEntries {
		s.revokedSerials[entry.SerialNumber.String()] = true
	}
	return true
}

// verifyCertificates repeats the handshake's verification. It ignores the leaf's expiry, which must not end a cluster.
func (s *trustState) verifyCertificates(state tls.ConnectionState) error {
	if len(state.VerifiedChains) == 0 {
		return nil
	}
	leaf := state.PeerCertificates[0]
	options := x509.VerifyOptions{
		Roots: s.authorities, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny},
	}
	if time.Now().After(leaf.NotAfter) {
		options.CurrentTime = leaf.NotAfter
	}
	for _, certificate := range state.PeerCertificates {
		if s.revokedSerials[certificate.SerialNumber.String()] {
			return fmt.Errorf(
				"certificate %q with serial %x is revoked",
				certificate.Subject.CommonName,
				certificate.SerialNumber,
			)
		}
		options.Intermediates.AddCert(certificate)
	}
	_, err := leaf.Verify(options)
	if err != nil {
		return fmt.Errorf("certificate %q: %w", leaf.Subject.CommonName, err)
	}
	return nil
}
