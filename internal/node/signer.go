package node

import (
	"context"
	"crypto"
	"crypto/rsa"
	"fmt"
	"io"

	"golang.org/x/sync/semaphore"
)

// limitedSigner bounds the concurrent signatures of a listener's handshakes. Each takes milliseconds, so thousands of
// runnable ones would delay every step of a heartbeat or a renewal by seconds. Other types of key are much faster.
type limitedSigner struct {
	*rsa.PrivateKey
	slots *semaphore.Weighted
}

// Sign implements crypto.Signer. It fails instead of signing for a handshake whose deadline has passed.
func (s limitedSigner) Sign(random io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), handshakeTimeout)
	defer cancel()
	if err := s.slots.Acquire(ctx, 1); err != nil {
		return nil, fmt.Errorf("wait for other TLS handshakes: %w", err)
	}
	defer s.slots.Release(1)
	return s.PrivateKey.Sign(random, digest, options)
}
