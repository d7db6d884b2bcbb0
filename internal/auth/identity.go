// Package auth holds users, roles and permissions with etcd's semantics, and signs tokens.
//
// A State is immutable, and each change is a deterministic function of it, so the state machine replicates it. The
// package reads no clock and no random source.
package auth

import (
	"errors"
	"net/url"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Names with a fixed meaning.
const (
	RootUser = "root"
	RootRole = "root"
	// ProxyRole lets its users read every key and name the caller of a call, who may be root.
	ProxyRole = "revstore-proxy"
)

// ErrUntrustedProxy refuses the calls of a proxy. Its code makes clients try their other endpoints.
var ErrUntrustedProxy = status.Error(codes.Unavailable, "revstore: authentication is enabled, so a proxy needs "+
	"a --cert or --user whose user has the role "+ProxyRole)

// Identity is an authenticated client. The zero value stands for an anonymous one.
type Identity struct {
	User string
	// Revision is the key sequence of the client's token, or zero for a certificate.
	Revision uint64
}

// Credentials are what a client has presented to the server that it is connected to. Token has precedence.
type Credentials struct {
	Token string
	// CertificateName is the common name of a verified certificate.
	CertificateName string
	// IsProxy is the client's own claim. It only restricts the client, which then needs ProxyRole.
	IsProxy bool
}

// IsDenial reports whether err refuses a call because of its caller.
func IsDenial(err error) bool {
	return err != nil && slices.ContainsFunc(denials, func(denial error) bool { return errors.Is(err, denial) })
}

var denials = []error{
	rpctypes.ErrGRPCPermissionDenied, rpctypes.ErrGRPCUserEmpty, rpctypes.ErrGRPCInvalidAuthToken,
	rpctypes.ErrGRPCUserNotFound, ErrUntrustedProxy,
}

const proxySuffix = ";proxy"

// Encode returns c as printable ASCII.
func (c Credentials) Encode() string {
	encoded := url.QueryEscape(c.CertificateName) + ":" + url.QueryEscape(c.Token)
	if c.IsProxy {
		return encoded + proxySuffix
	}
	return encoded
}

// DecodeCredentials is the inverse of Encode. It leaves a malformed field empty.
func DecodeCredentials(encoded string) (c Credentials) {
	encoded, c.IsProxy = strings.CutSuffix(encoded, proxySuffix)
	name, token, _ := strings.Cut(encoded, ":")
	c.CertificateName, _ = url.QueryUnescape(name)
	c.Token, _ = url.QueryUnescape(token)
	return c
}
