package target

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/voskar-cloud/revstore/internal/linkemu"
)

// The values of LinkConfig.Scope.
const (
	MemberLinks = "member"  // Each member has its own link.
	ClusterLink = "cluster" // All members share one link, as on one machine.
	ClientLinks = "client"  // Each proxy, and the generator itself, has its own link.
)

// LinkScopes lists the values of LinkConfig.Scope.
var LinkScopes = []string{MemberLinks, ClusterLink, ClientLinks}

// LinkConfig describes the emulated links between the measured clients and the members. Without Scope there are none.
type LinkConfig struct {
	Scope             string
	MegabitsPerSecond int
	Delay             time.Duration
	QueueBytes        int
}

func (c LinkConfig) validate() error {
	switch {
	case c.Scope == "" && (c.MegabitsPerSecond != 0 || c.Delay != 0):
		return errors.New("--link-mbit and --link-delay need --link")
	case c.Scope != "" && !slices.Contains(LinkScopes, c.Scope):
		return fmt.Errorf("unknown --link %q, expected one of %s", c.Scope, strings.Join(LinkScopes, ", "))
	case c.MegabitsPerSecond < 0 || c.Delay < 0 || c.QueueBytes < 0:
		return errors.New("--link-mbit, --link-delay and --link-queue-bytes must not be negative")
	}
	return nil
}

// startLinks returns the URLs that reach t.Endpoints through new links, or t.Endpoints if links are disabled.
func (t *Target) startLinks() (endpoints []string, err error) {
	config := t.config.Links
	if config.Scope == "" {
		return t.Endpoints, nil
	}
	var link *linkemu.Link
	for _, endpoint := range t.Endpoints {
		if link == nil || config.Scope == MemberLinks {
			link = linkemu.New(linkemu.Config{BitsPerSecond: 1e6 * float64(config.MegabitsPerSecond), Delay: config.Delay, QueueBytes: config.QueueBytes})
			t.cleanups = append(t.cleanups, link.Close)
		}
		if config.Scope == MemberLinks {
			t.MemberLinks = append(t.MemberLinks, link)
		}
		relayURLs, err := link.StartRelays(t.getURL(endpoint))
		if err != nil {
			return nil, err
		}
		endpoints = append(endpoints, relayURLs...)
	}
	return endpoints, nil
}
