package fault

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/voskar-cloud/revstore/internal/linkemu"
	"github.com/voskar-cloud/revstore/internal/localcluster"
)

const (
	maxProxyCount = 64
	// chainLength proxies form a chain. The first follows the members, and each other one any of those before it.
	chainLength = 3
)

// proxy is a "revstore proxy" with the link to its endpoints.
type proxy struct {
	*localcluster.Proxy
	link *linkemu.Link
}

var proxyFaultKinds = []faultKind{
	{"proxy-kill", false, func(r *round) error { return applyToAll(r.faultedProxies, proxy.Kill) }},
	{"proxy-stop", false, func(r *round) error { return applyToAll(r.faultedProxies, proxy.Stop) }},
	{"proxy-pause", false, func(r *round) error { return applyToAll(r.faultedProxies, proxy.Pause) }},
	{"proxy-wipe", false, func(r *round) error { return applyToAll(r.faultedProxies, proxy.Wipe) }},
	{"proxy-partition", false, (*round).partitionProxies},
}

// partitionProxies, as the variant, lets requests pass and holds back their responses.
func (r *round) partitionProxies() error {
	for _, faulted := range r.faultedProxies {
		faulted.link.ToClients.Block()
		if !r.isVariant {
			faulted.link.ToServers.Block()
		}
	}
	return nil
}

// startProxies returns the proxies that it has prepared, also with an error. The caller must close their links.
func startProxies(ctx context.Context, cluster *localcluster.Cluster, proxyCount int) (proxies []proxy, err error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for index := 0; index < proxyCount && err == nil; index++ {
		endpoints := listProxyEndpoints(proxies[index-index%chainLength:])
		if len(endpoints) == 0 {
			endpoints = cluster.GetEndpoints()
		}
		added := proxy{link: linkemu.New(linkemu.Config{})}
		endpoints, err = added.link.StartRelays(endpoints...)
		if err == nil {
			added.Proxy, err = cluster.PrepareProxy(localcluster.ProxyConfig{Endpoints: endpoints})
		}
		if err == nil {
			err = recoverServer(ctx, &added.Server)
		}
		proxies = append(proxies, added)
	}
	return proxies, err
}

func listProxyEndpoints(proxies []proxy) (endpoints []string) {
	for _, listed := range proxies {
		endpoints = append(endpoints, listed.ClientURL)
	}
	return endpoints
}

func closeProxyLinks(proxies []proxy) {
	for _, closed := range proxies {
		closed.link.Close()
	}
}

func (c *Config) validateProxies() error {
	switch {
	case c.ProxyCount < 0 || c.ProxyCount > maxProxyCount:
		return fmt.Errorf("--proxies is %d, expected 0 to %d", c.ProxyCount, maxProxyCount)
	case c.ProxyCount > 0 && c.Target.Local.Binary == "":
		return errors.New("--proxies needs --server; pass running proxies as --endpoints")
	case c.ProxyCount == 0 && slices.ContainsFunc(c.FaultNames, isProxyFault):
		return errors.New("the faults of proxies need --proxies")
	default:
		return nil
	}
}

func isProxyFault(name string) bool {
	return slices.ContainsFunc(proxyFaultKinds, func(kind faultKind) bool { return kind.name == name })
}
