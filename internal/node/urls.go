package node

import (
	"context"
	"fmt"
	"net"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
)

// URLList is a comma-separated flag value of http, https, unix and unixs URLs, in canonical spelling.
type URLList []url.URL

// Set implements pflag.Value.
func (l *URLList) Set(value string) error {
	*l = nil
	for text := range strings.FieldsFuncSeq(value, func(r rune) bool { return r == ',' || r == ' ' }) {
		canonical, err := parseURL(text)
		if err != nil {
			return err
		}
		if !slices.Contains(*l, canonical) {
			*l = append(*l, canonical)
		}
	}
	return nil
}

func parseURL(text string) (url.URL, error) {
	parsed, err := url.Parse(text)
	if err == nil && isUnixSocket(*parsed) && getSocketPath(*parsed) != "" {
		return *parsed, nil
	}
	parsed, err = url.Parse(strings.ToLower(text))
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return url.URL{}, fmt.Errorf("%q is not a URL of the form http://host:port, https://host:port or unix://path", text)
	}
	_, err = strconv.ParseUint(parsed.Port(), 10, 16)
	if err != nil {
		return url.URL{}, fmt.Errorf("URL %q needs a port from 0 to 65535", text)
	}
	canonical := url.URL{Scheme: parsed.Scheme, Host: parsed.Host}
	if strings.TrimSuffix(parsed.String(), "/") != canonical.String() {
		return url.URL{}, fmt.Errorf("URL %q must have only a scheme, a host and a port", text)
	}
	return canonical, nil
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
	return isUnixSocket(u) || u.Hostname() == "localhost" || net.ParseIP(u.Hostname()).IsLoopback()
}

func (l URLList) hasTLS() bool { return slices.ContainsFunc(l, usesTLS) }

func usesTLS(u url.URL) bool { return u.Scheme == "https" || u.Scheme == "unixs" }

func isUnixSocket(u url.URL) bool { return u.Scheme == "unix" || u.Scheme == "unixs" }

// getSocketPath accepts unix:path, unix:///path and unix://host:port, which is a file in the working directory.
func getSocketPath(u url.URL) string { return u.Opaque + u.Host + u.Path }

// isListenOnly reports whether members and proxies cannot dial u.
func isListenOnly(u url.URL) bool { return isUnixSocket(u) || u.Port() == "0" }

func isWildcard(u url.URL) bool {
	return !isUnixSocket(u) && (u.Hostname() == "" || net.ParseIP(u.Hostname()).IsUnspecified())
}

// replaceWildcards returns the URLs to advertise for the listen URLs in l.
func (l URLList) replaceWildcards() URLList {
	hostname, _ := os.Hostname() // validateAdvertisedURLs refuses an empty one.
	replaced := slices.Clone(l)
	for index, u := range l {
		if isWildcard(u) {
			replaced[index].Host = net.JoinHostPort(strings.ToLower(hostname), u.Port())
		}
	}
	return slices.Compact(replaced)
}

// isCoveredBy reports whether each URL in l has an equivalent in other.
func (l URLList) isCoveredBy(other URLList) bool {
	return !slices.ContainsFunc(l, func(u url.URL) bool {
		return !slices.Contains(other, u) && !slices.ContainsFunc(other, func(candidate url.URL) bool { return isSameAddress(u, candidate) })
	})
}

func isSameAddress(first, second url.URL) bool {
	if first.Scheme != second.Scheme || first.Port() != second.Port() {
		return false
	}
	addresses := resolveHost(context.Background(), first.Hostname())
	return slices.ContainsFunc(resolveHost(context.Background(), second.Hostname()), func(address net.IP) bool {
		return slices.ContainsFunc(addresses, address.Equal)
	})
}

// resolveHost returns nil if the lookup fails.
func resolveHost(ctx context.Context, host string) []net.IP {
	ctx, cancel := context.WithTimeout(ctx, nameLookupTimeout)
	defer cancel()
	addresses, _ := net.DefaultResolver.LookupIP(ctx, "ip", host)
	return addresses
}
