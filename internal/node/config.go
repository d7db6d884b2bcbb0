package node

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/voskar-cloud/revstore/internal/bootstrap"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/transport"
)

const (
	minElectionHeartbeats = 5
	maxElectionTimeout    = 50 * time.Second
	// MaxRequestBytesLimit leaves room in a peer message for the rest of a log entry. An entry that no message can
	// carry would block the log forever.
	MaxRequestBytesLimit = transport.MaxMessageBytes / 2
	// minMemoryBudget leaves room for the buffers of storage files, whose size must be the same on all members.
	minMemoryBudget = 256 << 20
)

// Config holds the settings of a member. RegisterFlags documents each and sets its default.
type Config struct {
	Name          string
	DataDirectory string

	ListenClientURLs    URLList
	AdvertiseClientURLs URLList
	ListenPeerURLs      URLList
	AdvertisePeerURLs   URLList
	ListenMetricsURLs   URLList
	ClientTLS           TLSSettings
	PeerTLS             TLSSettings
	EtcdTLS             TLSSettings
	TLSProtocol         TLSProtocol
	AllowPlaintext      bool
	EnablePprof         bool

	InitialCluster      string
	InitialClusterState string
	InitialClusterToken string

	HistoryRetention       time.Duration
	QuotaBytes             int64
	MemoryBudget           membudget.Budget
	MaxRequestBytes        int
	MaxTxnOps              int
	ProgressNotifyInterval time.Duration
	HeartbeatInterval      time.Duration
	ElectionTimeout        time.Duration

	LogLevel  slog.Level
	LogFormat string
}

// URLList is a comma-separated flag value of http and https URLs with a host and a port, in canonical spelling.
type URLList []url.URL

// Set implements pflag.Value.
func (l *URLList) Set(value string) error {
	*l = nil
	for text := range strings.FieldsFuncSeq(value, func(r rune) bool { return r == ',' || r == ' ' }) {
		parsed, err := url.Parse(strings.ToLower(text))
		if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") {
			return fmt.Errorf("%q is not a URL of the form http://host:port or https://host:port", text)
		}
		if port, err := strconv.ParseUint(parsed.Port(), 10, 16); err != nil || port == 0 {
			return fmt.Errorf("URL %q needs a port from 1 to 65535", text)
		}
		canonical := url.URL{Scheme: parsed.Scheme, Host: parsed.Host}
		if strings.TrimSuffix(parsed.String(), "/") != canonical.String() {
			return fmt.Errorf("URL %q must have only a scheme, a host and a port", text)
		}
		if !slices.Contains(*l, canonical) {
			*l = append(*l, canonical)
		}
	}
	return nil
}

// String implements pflag.Value.
func (l URLList) String() string { return strings.Join(l.formatSorted(), ",") }

// Type implements pflag.Value.
func (URLList) Type() string { return "urls" }

func (l URLList) formatSorted() []string {
	texts := make([]string, len(l))
	for i := range l {
		texts[i] = l[i].String()
	}
	slices.Sort(texts)
	return texts
}

func (l URLList) hasScheme(scheme string) bool {
	return slices.ContainsFunc(l, func(u url.URL) bool { return u.Scheme == scheme })
}

func isLoopback(u url.URL) bool {
	return u.Hostname() == "localhost" || net.ParseIP(u.Hostname()).IsLoopback()
}

// Validate checks the settings as Run does, without touching files or the network.
func (c Config) Validate() error {
	_, err := c.resolveSettings()
	return err
}

// resolveSettings fills in the defaults that depend on other settings, and reports every invalid setting by its flag name.
func (c *Config) resolveSettings() (bootstrap.Config, error) {
	if c.DataDirectory == "" {
		c.DataDirectory = c.Name + ".revstore"
	}
	if len(c.AdvertiseClientURLs) == 0 {
		c.AdvertiseClientURLs = c.ListenClientURLs
	}
	if len(c.AdvertisePeerURLs) == 0 {
		c.AdvertisePeerURLs = c.ListenPeerURLs
	}
	err := errors.Join(c.validateLimits(), c.validateServingLimits(minMemoryBudget), c.validateURLs(),
		c.resolveTLS(&c.PeerTLS), c.PeerTLS.validate("--peer-", "peer", c.ListenPeerURLs, false))
	if err != nil {
		return bootstrap.Config{}, err
	}
	self := bootstrap.Peer{Name: c.Name, URLs: c.AdvertisePeerURLs.formatSorted()}
	peers, err := parseInitialCluster(c.InitialCluster, self)
	if err != nil {
		return bootstrap.Config{}, fmt.Errorf("--initial-cluster: %w", err)
	}
	state := strings.ToLower(strings.TrimSpace(c.InitialClusterState))
	if state != "new" && state != "existing" {
		return bootstrap.Config{}, fmt.Errorf("--initial-cluster-state is %q, expected new or existing", c.InitialClusterState)
	}
	return bootstrap.Config{Self: self, Peers: peers, Token: c.InitialClusterToken, IsJoining: state == "existing"}, nil
}

// checkFlag returns nil if isValid is set.
func checkFlag(isValid bool, flagName string, value any, expected string) error {
	if isValid {
		return nil
	}
	return fmt.Errorf("--%s is %v, expected %s", flagName, value, expected)
}

func (c *Config) validateLimits() error {
	return errors.Join(
		checkFlag(c.Name != "" && !strings.ContainsAny(c.Name, "=,/ "), "name", strconv.Quote(c.Name),
			`a nonempty name without "=", ",", "/" or spaces`),
		checkFlag(c.HistoryRetention >= 0, "history-retention", c.HistoryRetention, "0 or more"),
		checkFlag(c.HeartbeatInterval >= time.Millisecond, "heartbeat-interval", c.HeartbeatInterval, "1ms or more"),
		checkFlag(c.ElectionTimeout/minElectionHeartbeats >= c.HeartbeatInterval && c.ElectionTimeout <= maxElectionTimeout,
			"election-timeout", c.ElectionTimeout,
			fmt.Sprintf("at least %d times --heartbeat-interval (%s) and at most %s",
				minElectionHeartbeats, c.HeartbeatInterval, maxElectionTimeout)))
}

func (c *Config) validateServingLimits(minBudget membudget.Budget) error {
	return errors.Join(
		checkFlag(c.MaxRequestBytes > 0 && c.MaxRequestBytes <= MaxRequestBytesLimit, "max-request-bytes", c.MaxRequestBytes,
			fmt.Sprint("1 to ", MaxRequestBytesLimit)),
		checkFlag(c.MemoryBudget == 0 || c.MemoryBudget >= minBudget, "memory-budget", c.MemoryBudget, fmt.Sprintf("%dMiB or more", minBudget>>20)),
		checkFlag(c.MaxTxnOps > 0, "max-txn-ops", c.MaxTxnOps, "1 or more"),
		checkFlag(c.ProgressNotifyInterval >= 0, "watch-progress-notify-interval", c.ProgressNotifyInterval, "0 or more"))
}

func (c *Config) validateURLs() error {
	return errors.Join(
		c.validateListener("--listen-client-urls", "--", c.ListenClientURLs, c.ClientTLS),
		validateAdvertisedURLs("--advertise-client-urls", c.AdvertiseClientURLs),
		c.validateListener("--listen-peer-urls", "--peer-", c.ListenPeerURLs, c.PeerTLS),
		validateAdvertisedURLs("--initial-advertise-peer-urls", c.AdvertisePeerURLs))
}

func (s *TLSSettings) authenticatesListener(listenURL url.URL) bool {
	return listenURL.Scheme == "https" && s.TrustedCAFile != ""
}

func (c *Config) validateListener(flagName, tlsPrefix string, urls URLList, settings TLSSettings) (err error) {
	if len(urls) == 0 {
		return fmt.Errorf("%s is empty", flagName)
	}
	for _, u := range urls {
		if !settings.authenticatesListener(u) && !isLoopback(u) && !c.AllowPlaintext {
			err = errors.Join(err, fmt.Errorf("%s: %s would accept unauthenticated requests from other hosts; use https "+
				"with %[3]scert-file, %[3]skey-file and %[3]strusted-ca-file, or pass --allow-plaintext", flagName, &u, tlsPrefix))
		}
	}
	return err
}

func validateAdvertisedURLs(flagName string, urls URLList) (err error) {
	for _, u := range urls {
		if u.Hostname() == "" || net.ParseIP(u.Hostname()).IsUnspecified() {
			err = errors.Join(err, fmt.Errorf("%s: %s names no host; set the flag to an address that others can reach", flagName, &u))
		}
	}
	return err
}

// parseInitialCluster returns the peers in value, sorted by name. An empty value lists only self.
func parseInitialCluster(value string, self bootstrap.Peer) ([]bootstrap.Peer, error) {
	urlsByName, namesByURL := map[string]URLList{}, map[url.URL]string{}
	for pair := range strings.SplitSeq(value, ",") {
		if strings.TrimSpace(pair) == "" {
			continue
		}
		name, text, _ := strings.Cut(pair, "=")
		name = strings.TrimSpace(name)
		var urls URLList
		if err := urls.Set(text); err != nil {
			return nil, err
		}
		if len(urls) != 1 {
			return nil, fmt.Errorf("element %q does not have the form name=URL", pair)
		}
		if otherName, isListed := namesByURL[urls[0]]; isListed {
			return nil, fmt.Errorf("URL %s is listed for both %q and %q", urls, otherName, name)
		}
		namesByURL[urls[0]], urlsByName[name] = name, append(urlsByName[name], urls[0])
	}
	if len(urlsByName) == 0 {
		return []bootstrap.Peer{self}, nil
	}
	if ownURLs, isListed := urlsByName[self.Name]; !isListed {
		return nil, fmt.Errorf("no member has the --name %q", self.Name)
	} else if !slices.Equal(ownURLs.formatSorted(), self.URLs) {
		return nil, fmt.Errorf("member %q has URL %s, but --initial-advertise-peer-urls is %s",
			self.Name, ownURLs, strings.Join(self.URLs, ","))
	}
	var peers []bootstrap.Peer
	for _, name := range slices.Sorted(maps.Keys(urlsByName)) {
		peers = append(peers, bootstrap.Peer{Name: name, URLs: urlsByName[name].formatSorted()})
	}
	return peers, nil
}
