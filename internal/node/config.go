package node

import (
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/bootstrap"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/replica"
	"github.com/voskar-cloud/revstore/internal/transport"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

const (
	minElectionHeartbeats = 5
	// etcdElectionHeartbeats is the ratio of etcd's default election timeout and heartbeat interval.
	etcdElectionHeartbeats = 10
	maxElectionTimeout     = 50 * time.Second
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

	ListenClientURLs     URLList
	AdvertiseClientURLs  URLList
	ListenPeerURLs       URLList
	AdvertisePeerURLs    URLList
	ListenClientHTTPURLs URLList
	ListenMetricsURLs    URLList
	ClientTLS            TLSSettings
	PeerTLS              TLSSettings
	EtcdTLS              TLSSettings
	EtcdLogin            LoginSettings
	TLSProtocol          TLSProtocol
	AllowPlaintext       bool
	ReusePort            bool
	Gateway              GatewaySettings
	SelfSignedYears      uint
	EnablePprof          bool

	InitialCluster      string
	InitialClusterState string
	InitialClusterToken string

	HistoryRetention       time.Duration
	HideCompactedRevisions bool
	HoldClusterVersion     bool
	AssumeNoDiskSnapshots  bool
	AutoCompaction         AutoCompaction
	QuotaBytes             int64
	MemoryBudget           membudget.Budget
	MaxRequestBytes        int
	Tuning                 api.Tuning
	MaxTxnOps              int
	ProgressNotifyInterval time.Duration
	HeartbeatInterval      time.Duration
	ElectionTimeout        time.Duration
	LeaderPriority         int32
	ShedClients            bool

	LogSettings

	// replicaFS replaces the operating system's file system in tests.
	replicaFS vfs.FS
}

// Validate checks the settings as Run does, without touching files or listening.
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
		c.AdvertiseClientURLs = c.ListenClientURLs.replaceWildcards()
	}
	// A wildcard listener accepts whichever address --initial-cluster lists for this member.
	acceptsListedURLs := len(c.AdvertisePeerURLs) == 0 && slices.ContainsFunc(c.ListenPeerURLs, isWildcard)
	if len(c.AdvertisePeerURLs) == 0 {
		c.AdvertisePeerURLs = c.ListenPeerURLs.replaceWildcards()
	}
	if c.ElectionTimeout == 0 {
		c.ElectionTimeout = computeElectionTimeout(c.HeartbeatInterval)
	}
	err := errors.Join(c.validateLimits(), c.validateServingLimits(minMemoryBudget), c.validateURLs(), c.AutoCompaction.parseRetention(),
		c.resolveTLS(&c.PeerTLS), c.PeerTLS.validate("--peer-", "peer", c.ListenPeerURLs, false))
	if err != nil {
		return bootstrap.Config{}, err
	}
	peers, err := c.resolvePeers(acceptsListedURLs)
	if err != nil {
		return bootstrap.Config{}, fmt.Errorf("--initial-cluster: %w", err)
	}
	state := strings.ToLower(strings.TrimSpace(c.InitialClusterState))
	if state != "new" && state != "existing" {
		return bootstrap.Config{}, fmt.Errorf("--initial-cluster-state is %q, expected new or existing", c.InitialClusterState)
	}
	self := bootstrap.Peer{Name: c.Name, URLs: c.AdvertisePeerURLs.formatSorted()}
	return bootstrap.Config{
		Self: self, Peers: peers, Token: c.InitialClusterToken, IsJoining: state == "existing",
		NeedsFoundingFile: c.isReachable(),
	}, nil
}

func computeElectionTimeout(heartbeatInterval time.Duration) time.Duration {
	if heartbeatInterval <= replica.DefaultElectionTimeout/minElectionHeartbeats {
		return replica.DefaultElectionTimeout
	}
	return min(etcdElectionHeartbeats*heartbeatInterval, maxElectionTimeout)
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

func (c *Config) validateURLs() (err error) {
	if len(c.ListenClientHTTPURLs) > 0 {
		err = c.validateListener("--listen-client-http-urls", "--", c.ListenClientHTTPURLs, c.ClientTLS)
	}
	return errors.Join(err,
		c.validateListener("--listen-client-urls", "--", c.ListenClientURLs, c.ClientTLS),
		validateAdvertisedURLs("--advertise-client-urls", c.AdvertiseClientURLs),
		c.validateListener("--listen-peer-urls", "--peer-", c.ListenPeerURLs, c.PeerTLS),
		validateAdvertisedURLs("--initial-advertise-peer-urls", c.AdvertisePeerURLs))
}

func (s *TLSSettings) authenticatesListener(listenURL url.URL) bool {
	return usesTLS(listenURL) && s.TrustedCAFile != ""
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
		if isWildcard(u) {
			err = errors.Join(err, fmt.Errorf("%s: %s names no host; set the flag to an address that others can reach", flagName, &u))
		}
	}
	return err
}

func parseInitialCluster(value string) (map[string]URLList, error) {
	urlsByName, namesByURL := map[string]URLList{}, map[url.URL]string{}
	for pair := range strings.SplitSeq(value, ",") {
		if strings.TrimSpace(pair) == "" {
			continue
		}
		name, text, _ := strings.Cut(pair, "=")
		name = strings.TrimSpace(name)
		var urls URLList
		err := urls.Set(text)
		if err != nil {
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
	return urlsByName, nil
}

// resolvePeers returns the peers of InitialCluster, sorted by name; if that is empty, only this member. AdvertisePeerURLs
// takes the spelling of InitialCluster, by which the other members identify this one.
func (c *Config) resolvePeers(acceptsListedURLs bool) ([]bootstrap.Peer, error) {
	urlsByName, err := parseInitialCluster(c.InitialCluster)
	if err != nil {
		return nil, err
	}
	if len(urlsByName) == 0 {
		urlsByName[c.Name] = c.AdvertisePeerURLs
	}
	ownURLs, isListed := urlsByName[c.Name]
	if !isListed {
		return nil, fmt.Errorf("no member has the --name %q", c.Name)
	}
	isEquivalent := acceptsListedURLs || ownURLs.isCoveredBy(c.AdvertisePeerURLs) && c.AdvertisePeerURLs.isCoveredBy(ownURLs)
	if !isEquivalent {
		return nil, fmt.Errorf("member %q has URL %s, but --initial-advertise-peer-urls is %s", c.Name, ownURLs, c.AdvertisePeerURLs)
	}
	c.AdvertisePeerURLs = ownURLs
	var peers []bootstrap.Peer
	for _, name := range slices.Sorted(maps.Keys(urlsByName)) {
		if len(urlsByName) > 1 && slices.ContainsFunc(urlsByName[name], isListenOnly) {
			return nil, fmt.Errorf("member %q has URL %s, but other members can dial only a TCP port above 0", name, urlsByName[name])
		}
		peers = append(peers, bootstrap.Peer{Name: name, URLs: urlsByName[name].formatSorted()})
	}
	return peers, nil
}

// isReachable reports whether members on other machines can dial this one.
func (c *Config) isReachable() bool {
	return slices.ContainsFunc(c.AdvertisePeerURLs, func(u url.URL) bool { return !isLoopback(u) && !isListenOnly(u) })
}
