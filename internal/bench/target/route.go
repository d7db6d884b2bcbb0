package target

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"

	"github.com/voskar-cloud/revstore/internal/bench/rpc"
	"github.com/voskar-cloud/revstore/internal/localcluster"
)

const (
	maxProxyCount = 1000
	proxyLogBytes = 2048
)

// Route is a path from the measured clients to the cluster. All routes of a Target have the same WriteTLS.
type Route struct {
	WriteEndpoints, WatchEndpoints []string
	WriteTLS, WatchTLS             *tls.Config
	Proxy                          *localcluster.Proxy // nil for a direct route.
}

// NewDirectRoute returns the route without a proxy. watchEndpoints defaults to endpoints.
func NewDirectRoute(endpoints, watchEndpoints []string, tlsConfig *tls.Config) Route {
	if len(watchEndpoints) == 0 {
		watchEndpoints = endpoints
	}
	return Route{WriteEndpoints: endpoints, WatchEndpoints: watchEndpoints, WriteTLS: tlsConfig, WatchTLS: tlsConfig}
}

func (c *Config) validateRoutes() error {
	switch {
	case c.ProxyCount < 0 || c.ProxyCount > maxProxyCount:
		return fmt.Errorf("--proxies is %d, expected 0 to %d", c.ProxyCount, maxProxyCount)
	case c.ProxyCount == 0 && (c.ProxyBinary != "" || len(c.ProxyFlags) > 0):
		return errors.New("--proxy-program and --proxy-flag need --proxies")
	case (c.ProxyCount > 0 || c.Links.Scope != "") && (c.ReplicaCount > 0 || len(c.WatchEndpoints) > 0):
		return errors.New("proxies and links cannot be combined with --replicas or --watch-endpoints")
	}
	return c.Links.validate()
}

// startRoutes starts the links and the proxies.
func (t *Target) startRoutes(ctx context.Context) error {
	endpoints, err := t.startLinks()
	if err != nil {
		return err
	}
	t.DirectRoute = NewDirectRoute(endpoints, t.WatchEndpoints, t.TLS)
	if t.config.ProxyCount == 0 {
		t.Routes = []Route{t.DirectRoute}
		return nil
	}
	config, err := t.buildProxyConfig()
	for index := 0; index < t.config.ProxyCount && err == nil; index++ {
		config.Name = fmt.Sprintf("sidecar%d", index+1)
		err = t.startProxy(config, endpoints)
	}
	if err != nil {
		return fmt.Errorf("start proxy: %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for _, route := range t.Routes {
		err = route.Proxy.WaitUntilReady(ctx)
		if err != nil {
			return fmt.Errorf("%w\n%s", err, localcluster.ReadLogTail(route.Proxy.LogPath, proxyLogBytes))
		}
		t.logServer("started proxy", &route.Proxy.Server)
	}
	return nil
}

func (t *Target) buildProxyConfig() (config localcluster.ProxyConfig, err error) {
	if t.IsEtcd {
		return config, errors.New("--proxies needs a revstore cluster")
	}
	config.Binary, err = exec.LookPath(cmp.Or(t.config.ProxyBinary, t.config.Local.Binary, "revstore"))
	if err != nil {
		return config, fmt.Errorf("%w; pass --proxy-program", err)
	}
	if t.Cluster != nil {
		config.Certificates = t.Cluster.Certificates
		config.Environment = localcluster.DivideProcessors(len(t.Endpoints) + t.config.ProxyCount)
	} else {
		err = t.createDirectory()
	}
	if err == nil && t.Cluster == nil && t.TLS != nil {
		files := t.config.TLSFiles
		config.ExtraFlags = []string{"--cacert=" + files.TrustedCAFile, "--cert=" + files.CertFile, "--key=" + files.KeyFile}
		config.Certificates, err = issueLoopbackCertificate(filepath.Join(t.directory, "tls"))
	}
	config.Directory, config.ExtraFlags = t.directory, append(config.ExtraFlags, t.config.ProxyFlags...)
	return config, err
}

// issueLoopbackCertificate is for a proxy's listener, for which the cluster's client certificate need not be valid.
func issueLoopbackCertificate(directory string) (localcluster.CertificateFiles, error) {
	authority, err := localcluster.NewAuthority()
	if err != nil {
		return localcluster.CertificateFiles{}, err
	}
	return authority.IssueCertificate(directory)
}

func (t *Target) startProxy(config localcluster.ProxyConfig, endpoints []string) (err error) {
	if t.config.Links.Scope == ClientLinks {
		endpoints, err = t.startLinks()
		if err != nil {
			return err
		}
	}
	for _, endpoint := range endpoints {
		config.Endpoints = append(config.Endpoints, t.getURL(endpoint))
	}
	proxy, releasePorts, err := localcluster.NewProxy(config)
	if err != nil {
		return err
	}
	route := NewDirectRoute([]string{proxy.ClientURL}, nil, proxy.ClientTLS)
	route.Proxy = proxy
	t.Routes, t.cleanups = append(t.Routes, route), append(t.cleanups, releasePorts)
	return proxy.Start()
}

// getURL returns the URL of an endpoint that may lack a scheme.
func (t *Target) getURL(endpoint string) string {
	if t.TLS != nil {
		return "https://" + rpc.GetAddress(endpoint)
	}
	return "http://" + rpc.GetAddress(endpoint)
}
