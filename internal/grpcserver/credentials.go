package grpcserver

import (
	"cmp"
	"crypto/tls"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
)

// GetCertificateSubject returns "" unless state, which may be nil, has a verified client certificate.
func GetCertificateSubject(state *tls.ConnectionState) string {
	if state == nil || len(state.VerifiedChains) == 0 {
		return ""
	}
	return state.VerifiedChains[0][0].Subject.String()
}

// GetCertificateName returns "" unless state, which may be nil, has a verified client certificate.
func GetCertificateName(state *tls.ConnectionState) string {
	if state == nil || len(state.VerifiedChains) == 0 {
		return ""
	}
	return state.VerifiedChains[0][0].Subject.CommonName
}

// ParseToken takes the values of etcd's two metadata keys for a token.
func ParseToken(token, authorization string) string {
	return strings.TrimPrefix(cmp.Or(token, authorization), "Bearer ")
}

// AppendCredentials appends those of the original client, and then those of each relay that is no member. Each element
// is only as reliable as the later ones are trusted. It appends nothing for a call that a member makes for itself.
func (s *Stream) AppendCredentials(chain []auth.Credentials) []auth.Credentials {
	var token, authorization string
	for _, field := range s.metadata {
		switch field.Name {
		case rpcmeta.CallerKey:
			chain = append(chain, auth.DecodeCredentials(field.Value))
		case rpctypes.TokenFieldNameGRPC:
			token = field.Value
		case rpctypes.TokenFieldNameSwagger:
			authorization = field.Value
		}
	}
	socket := s.connection.socket
	if socket.IsFromMember || socket.IsFromGateway {
		return chain
	}
	return append(chain, auth.Credentials{
		Token: ParseToken(token, authorization), CertificateName: socket.certificateName, IsProxy: s.IsFromProxy(),
	})
}

// EncodeCredentials returns the values of CallerKey with which a relay repeats the call.
func (s *Stream) EncodeCredentials() (values []string) {
	for _, credentials := range s.AppendCredentials(nil) {
		values = append(values, credentials.Encode())
	}
	return values
}

// IsFromProxy reports whether the call's last relay, apart from members, claims to be a proxy.
func (s *Stream) IsFromProxy() bool {
	if s.connection.socket.IsFromGateway {
		return false
	}
	for _, field := range s.metadata {
		if field.Name == rpcmeta.LinkKey && field.Value == rpcmeta.ProxyLink ||
			field.Name == rpcmeta.SharedConnectionKey {
			return true
		}
	}
	return false
}

// setEncrypter takes nil, or a connection whose handshake is complete.
func (s *Socket) setEncrypter(encrypter *tls.Conn) {
	s.encrypter = encrypter
	if encrypter != nil {
		s.certificateName = GetCertificateName(new(encrypter.ConnectionState()))
	}
}
