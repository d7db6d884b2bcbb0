package node

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/url"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// A peer is trusted like root. This file tells peers from clients where one authority signs the certificates of both, and
// no flag names the peers. Each rule applies only if this member's own certificate satisfies it, since the others are
// issued in the same way.

const peerNamesAdvice = "set --peer-cert-allowed-cn or --peer-cert-allowed-hostname on every member, or give the peers " +
	"an authority of their own"

var errSharedAuthority = status.Error(codes.FailedPrecondition, "revstore: --peer-trusted-ca-file also accepts the "+
	"certificates of clients, and a peer is trusted like root; first "+peerNamesAdvice)

// isAuthorityShared reports whether the TLS handshake of a peer listener accepts a client's certificate.
func (n *node) isAuthorityShared() bool {
	peers := n.config.PeerTLS
	if !n.config.ListenPeerURLs.hasTLS() || len(peers.AllowedCNs)+len(peers.AllowedHostnames) > 0 {
		return false
	}
	peerAuthorities := n.peerTLS.listAuthorities()
	return slices.ContainsFunc(n.clientTLS.listAuthorities(), func(client *x509.Certificate) bool {
		return slices.ContainsFunc(peerAuthorities, func(peer *x509.Certificate) bool {
			return bytes.Equal(client.RawSubjectPublicKeyInfo, peer.RawSubjectPublicKeyInfo) ||
				bytes.Equal(client.RawIssuer, peer.RawSubject) && client.CheckSignatureFrom(peer) == nil
		})
	})
}

// checkSeparateAuthority is CheckPeerRestriction of api.Config.
func (n *node) checkSeparateAuthority() error {
	if n.isAuthorityShared() {
		return errSharedAuthority
	}
	return nil
}

// verifyPeer fails if the certificate in the connection context ctx can be a client's. current is the instance that is
// to serve it, or nil. claimedURLs are the peer URLs that the caller has named as its own.
func (n *node) verifyPeer(ctx context.Context, current *instance, claimedURLs []string) error {
	state, _ := ctx.Value(tlsStateKey{}).(*tls.ConnectionState)
	if state == nil || len(state.PeerCertificates) == 0 || !n.isAuthorityShared() {
		return nil
	}
	leaf := state.PeerCertificates[0]
	_, ownLeaf := n.peerTLS.getConfigAndDialLeaf()
	if hasServerUsage(ownLeaf) && !hasServerUsage(leaf) {
		return fmt.Errorf("certificate %q lacks the server usage, so it counts as a client's; if it is a member's, %s",
			leaf.Subject.CommonName, peerNamesAdvice)
	}
	// Without users a client is root anyway, and a removed member or one of another cluster must get an answer.
	if current == nil || !current.mayHaveUsers() ||
		!slices.ContainsFunc(n.config.AdvertisePeerURLs.formatSorted(), newURLMatcher(ownLeaf)) ||
		n.agent.HasMemberURL(ctx, newURLMatcher(leaf), claimedURLs) {
		return nil
	}
	return fmt.Errorf("certificate %q is valid for no member's peer URL, so it counts as a client's; if it is a member's, %s",
		leaf.Subject.CommonName, peerNamesAdvice)
}

// mayHaveUsers is also true for a member that has joined a cluster, and has none of its data yet.
func (i *instance) mayHaveUsers() bool {
	return i.GetStore().GetAccess().IsEnabled() || !i.isFounder && i.GetStatus().AppliedIndex == 0
}

func hasServerUsage(certificate *x509.Certificate) bool {
	usages := certificate.ExtKeyUsage
	return len(usages) == 0 || slices.Contains(usages, x509.ExtKeyUsageServerAuth) || slices.Contains(usages, x509.ExtKeyUsageAny)
}

// newURLMatcher returns a function that reports whether certificate is valid for the host of a URL.
func newURLMatcher(certificate *x509.Certificate) func(peerURL string) bool {
	return func(peerURL string) bool {
		parsed, err := url.Parse(peerURL)
		return err == nil && certificate.VerifyHostname(parsed.Hostname()) == nil
	}
}
