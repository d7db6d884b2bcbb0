package node

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/spf13/pflag"
)

// GatewaySettings holds the access rules of the JSON gateway.
type GatewaySettings struct {
	IsEnabled                    bool
	AllowedOrigins, AllowedHosts []string
}

func (s *GatewaySettings) registerFlags(flags *pflag.FlagSet) {
	flags.BoolVar(&s.IsEnabled, "enable-grpc-gateway", true, "serve the etcd API as JSON under /v3/ on client URLs")
	flags.Var((*nameList)(&s.AllowedOrigins), "cors", "origins of web pages that may use client URLs, or *")
	flags.Var((*nameList)(&s.AllowedHosts), "host-whitelist", "host names that plaintext HTTP requests to client URLs may have (default: any)")
}

func isListed(names []string, name string) bool {
	return slices.Contains(names, "*") || slices.Contains(names, name)
}

// newHandler returns the handler of a client listener, which passes to fallback what is not for gateway.
func (s *GatewaySettings) newHandler(gateway, fallback http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request = request.Clone(request.Context())
		if request.TLS == nil {
			request.TLS, _ = request.Context().Value(tlsStateKey{}).(*tls.ConnectionState)
		}
		origin := request.Header.Get("Origin")
		isOriginAllowed := origin != "" && isListed(s.AllowedOrigins, origin)
		if isOriginAllowed {
			writer.Header().Set("Access-Control-Allow-Origin", origin)
			writer.Header().Set("Access-Control-Allow-Headers", "Authorization, Content-Type")
			writer.Header().Set("Vary", "Origin")
		}
		version, path, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
		switch {
		case request.TLS == nil && len(s.AllowedHosts) > 0 && !isListed(s.AllowedHosts, (&url.URL{Host: request.Host}).Hostname()):
			http.Error(writer, "the Host header is not in --host-whitelist", http.StatusMisdirectedRequest)
		case isOriginAllowed && request.Method == http.MethodOptions:
		case !s.IsEnabled || version != "v3" && version != "v3beta":
			fallback.ServeHTTP(writer, request)
		case origin != "" && !isOriginAllowed:
			// A browser sends a simple POST without a preflight request, so any web page could write to a local member.
			http.Error(writer, "the Origin header is not in --cors", http.StatusForbidden)
		default:
			request.URL.Path = "/v3/" + path
			gateway.ServeHTTP(writer, request)
		}
	})
}

type tlsStateKey struct{}

// addTLSState is an http.Server's ConnContext. net/http does not find the TLS connection below a prefixedConnection.
func addTLSState(ctx context.Context, connection net.Conn) context.Context {
	prefixed, isPrefixed := connection.(*prefixedConnection)
	if isPrefixed {
		connection = prefixed.Conn
	}
	encrypted, isEncrypted := connection.(*tls.Conn)
	if !isEncrypted {
		return ctx
	}
	return context.WithValue(ctx, tlsStateKey{}, new(encrypted.ConnectionState()))
}
