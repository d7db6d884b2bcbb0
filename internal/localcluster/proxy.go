package localcluster

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

// PortsPerProxy counts a proxy's client and metrics port.
const PortsPerProxy = 2

// ProxyConfig describes a "revstore proxy" process.
type ProxyConfig struct {
	// Binary is the path of the revstore executable.
	Binary string
	// Name names the data directory and the log file in Directory.
	Name, Directory string
	// Endpoints are the URLs of the upstreams: members, other proxies, or relays of a linkemu.Link.
	Endpoints []string
	// Certificates, if set, enable mutual TLS for clients and upstreams.
	Certificates CertificateFiles
	// ExtraFlags are appended to the command line, so they override the generated flags.
	ExtraFlags []string
	// Environment holds additional NAME=value variables.
	Environment []string
}

// Proxy is a proxy process. Its exported fields are constant.
type Proxy struct {
	Server
	// ClientTLS is nil without ProxyConfig.Certificates.
	ClientTLS *tls.Config
}

// NewProxy returns a stopped proxy that belongs to no Cluster. The caller must kill it, and then call releasePorts.
func NewProxy(config ProxyConfig) (proxy *Proxy, releasePorts func(), err error) {
	var ports portAllocator
	proxy, err = newProxy(config, &ports)
	if err != nil {
		ports.releaseAll()
		return nil, nil, err
	}
	return proxy, ports.releaseAll, nil
}

// PrepareProxy returns a stopped proxy that is closed with the cluster. The empty fields of config default to the
// cluster's binary, directory and certificates, to all members as endpoints, and to the name "proxyN".
func (c *Cluster) PrepareProxy(config ProxyConfig) (*Proxy, error) {
	config.Binary = cmp.Or(config.Binary, c.config.Binary)
	config.Directory = cmp.Or(config.Directory, c.config.Directory)
	config.Certificates = cmp.Or(config.Certificates, c.Certificates)
	if len(config.Endpoints) == 0 {
		config.Endpoints = c.GetEndpoints()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	config.Name = cmp.Or(config.Name, fmt.Sprintf("proxy%d", len(c.proxies)+1))
	proxy, err := newProxy(config, &c.ports)
	if err != nil {
		return nil, err
	}
	c.proxies = append(c.proxies, proxy)
	return proxy, nil
}

// GetProxies returns all proxies, running or not, in the order of their creation.
func (c *Cluster) GetProxies() []*Proxy {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.proxies)
}

func newProxy(config ProxyConfig, ports *portAllocator) (*Proxy, error) {
	err := os.MkdirAll(config.Directory, 0o700)
	if err != nil {
		return nil, err
	}
	var addresses [PortsPerProxy]string
	for i := range addresses {
		addresses[i], err = ports.allocateAddress()
		if err != nil {
			return nil, err
		}
	}
	proxy := &Proxy{Server: Server{
		Name:          config.Name,
		ClientURL:     "http://" + addresses[0],
		MetricsURL:    "http://" + addresses[1],
		DataDirectory: filepath.Join(config.Directory, config.Name),
		LogPath:       filepath.Join(config.Directory, config.Name+".log"),
		binary:        config.Binary,
		environment:   config.Environment,
	}}
	var tlsFlags []string
	files := config.Certificates
	if files != (CertificateFiles{}) {
		proxy.ClientURL = "https://" + addresses[0]
		proxy.ClientTLS, err = files.LoadClientConfig()
		if err != nil {
			return nil, err
		}
		tlsFlags = []string{
			"--cacert=" + files.CAFile, "--cert=" + files.CertFile, "--key=" + files.KeyFile,
			"--trusted-ca-file=" + files.CAFile, "--cert-file=" + files.CertFile, "--key-file=" + files.KeyFile,
		}
	}
	proxy.flags = slices.Concat([]string{
		"proxy",
		"--endpoints=" + strings.Join(config.Endpoints, ","),
		"--data-dir=" + proxy.DataDirectory,
		"--listen-client-urls=" + proxy.ClientURL,
		"--listen-metrics-urls=" + proxy.MetricsURL,
	}, tlsFlags, config.ExtraFlags)
	return proxy, nil
}

// NewClient returns a client of the proxy. The caller must close it.
func (p *Proxy) NewClient() (*clientv3.Client, error) {
	return clientv3.New(clientv3.Config{Endpoints: []string{p.ClientURL}, TLS: p.ClientTLS, Logger: zap.NewNop()})
}
