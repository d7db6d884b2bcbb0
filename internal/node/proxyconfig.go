package node

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/upstream"
)

const (
	defaultDiskBudgetBytes = 16 << 30
	// minDiskBudgetBytes detects a missing unit, with which the proxy would keep no copy.
	minDiskBudgetBytes = 1_000_000
)

// ProxyConfig holds the settings of a proxy. Of Config, it uses those that concern clients.
type ProxyConfig struct {
	Config
	EndpointNames   []string
	Endpoints       URLList
	UpstreamTLS     TLSSettings
	UpstreamLogin   LoginSettings
	DiskBudgetBytes int64
}

// RegisterFlags defines the flags of "revstore proxy" and sets c to their defaults.
func (c *ProxyConfig) RegisterFlags(flags *pflag.FlagSet) {
	*c = ProxyConfig{DiskBudgetBytes: defaultDiskBudgetBytes}
	flags.SortFlags = false
	flags.Var((*nameList)(&c.EndpointNames), "endpoints", "client URLs of the members, or of other proxies")
	flags.StringVar(&c.UpstreamTLS.TrustedCAFile, "cacert", "", "authority of the endpoints' certificates (default: the system's)")
	flags.StringVar(&c.UpstreamTLS.CertFile, "cert", "", "client certificate for the endpoints")
	flags.StringVar(&c.UpstreamTLS.KeyFile, "key", "", "key of --cert")
	c.UpstreamLogin.registerFlags(flags, "", "the endpoints")
	flags.StringVar(&c.DataDirectory, "data-dir", "proxy.revstore", "directory for the copies of watched ranges, which are never reused after a restart")
	flags.Var((*byteCount)(&c.DiskBudgetBytes), "disk-budget", "largest size of those copies; with 0, the proxy keeps none")
	c.registerServingFlags(flags)
}

// Validate checks the settings as RunProxy does, without touching files or the network.
func (c ProxyConfig) Validate() error { return c.resolveSettings() }

func (c *ProxyConfig) resolveSettings() error {
	errs := []error{
		c.resolveEndpoints(), c.validateServingLimits(membudget.MinBudget),
		c.validateListener("--listen-client-urls", "--", c.ListenClientURLs, c.ClientTLS),
		c.resolveTLS(&c.UpstreamTLS),
	}
	if (c.UpstreamTLS.CertFile == "") != (c.UpstreamTLS.KeyFile == "") {
		errs = append(errs, errors.New("--cert and --key must be given together"))
	}
	if c.DiskBudgetBytes != 0 && c.DiskBudgetBytes < minDiskBudgetBytes {
		errs = append(errs, fmt.Errorf("--disk-budget is %d bytes, expected 0, or 1MB or more, such as 16GiB", c.DiskBudgetBytes))
	}
	for _, listenURL := range c.ListenClientURLs {
		if slices.Contains(c.Endpoints, listenURL) {
			errs = append(errs, fmt.Errorf("--endpoints lists %s, on which this proxy listens", &listenURL))
		}
		if c.UpstreamTLS.CertFile != "" && !c.ClientTLS.authenticatesListener(listenURL) && isLoopback(listenURL) && !c.AllowPlaintext {
			errs = append(errs, fmt.Errorf("--listen-client-urls: %s would give every local process the access of --cert; use https "+
				"with --cert-file, --key-file and --trusted-ca-file, or pass --allow-plaintext", &listenURL))
		}
	}
	return errors.Join(errs...)
}

// resolveEndpoints accepts host:port, as etcdctl does.
func (c *ProxyConfig) resolveEndpoints() error {
	hasTLSFiles := c.UpstreamTLS.TrustedCAFile != "" || c.UpstreamTLS.CertFile != ""
	err := c.Endpoints.Set(strings.Join(upstream.AddDefaultSchemes(c.EndpointNames, hasTLSFiles), ","))
	switch {
	case err != nil:
		return fmt.Errorf("--endpoints: %w", err)
	case len(c.Endpoints) == 0:
		return errors.New("--endpoints is required")
	case slices.ContainsFunc(c.Endpoints, isListenOnly):
		return fmt.Errorf("--endpoints is %s, expected only TCP ports above 0", c.Endpoints)
	case hasTLSFiles && c.Endpoints.hasScheme("http"):
		return fmt.Errorf("--cacert and --cert have no effect on the http URLs of --endpoints %s", c.Endpoints)
	default:
		return nil
	}
}
