package upstream

import (
	"crypto/tls"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
)

const (
	// maxReconnectDelay replaces gRPC's two minutes.
	maxReconnectDelay = time.Second
	// defaultConnectTimeout is gRPC's default, which ConnectParams would replace by zero.
	defaultConnectTimeout = 20 * time.Second
)

// BuildReconnectOptions returns the options with which a clientv3.Client of endpoints reconnects soon after an outage,
// and reads files again for each handshake. initialConfig is from files, or nil. It applies while they are unreadable.
func BuildReconnectOptions(endpoints []string, files transport.TLSInfo, initialConfig *tls.Config) []grpc.DialOption {
	options := []grpc.DialOption{grpc.WithConnectParams(grpc.ConnectParams{
		Backoff:           backoff.Config{BaseDelay: maxReconnectDelay, Multiplier: 1, Jitter: 0.2, MaxDelay: maxReconnectDelay},
		MinConnectTimeout: defaultConnectTimeout,
	})}
	return append(options, BuildReloadOptions(endpoints, files, initialConfig)...)
}

// BuildReloadOptions is the part of BuildReconnectOptions that reads files again.
func BuildReloadOptions(endpoints []string, files transport.TLSInfo, initialConfig *tls.Config) []grpc.DialOption {
	// clientv3 uses no TLS if its first endpoint has this scheme.
	if initialConfig == nil || strings.HasPrefix(strings.ToLower(endpoints[0]), "http://") {
		return nil
	}
	return []grpc.DialOption{grpc.WithTransportCredentials(NewReloadingCredentials(func() *tls.Config {
		if config, err := files.ClientConfig(); err == nil {
			return config
		}
		return initialConfig
	}))}
}
