package load

import (
	"slices"

	"github.com/voskar-cloud/revstore/internal/bench/result"
	"github.com/voskar-cloud/revstore/internal/bench/rpc"
)

// maxHeartbeatStreamCount is the number of API servers that watch in the heartbeats workload.
const maxHeartbeatStreamCount = 3

// IsControlPlane reports whether the workload's connections and streams follow from its API servers.
func (c *Config) IsControlPlane() bool { return slices.Contains(ControlPlaneWorkloads, c.Workload) }

func (c *Config) isLargeCluster() bool {
	return c.Workload == LargeCluster || c.Workload == LargeClusterPlain
}

// getListedResource returns the resource that the first API server of a control plane workload lists.
func (c *Config) getListedResource() int {
	if c.isLargeCluster() {
		return podResource
	}
	return nodeLeaseResource
}

// isWatched reports whether the API server with serverIndex watches resource.
func (c *Config) isWatched(serverIndex, resource int) bool {
	return c.isLargeCluster() && resource != eventResource || !c.isLargeCluster() && serverIndex < maxHeartbeatStreamCount
}

// countAPIServerClients sets ConnectionCount and StreamCount of a control plane workload.
func (c *Config) countAPIServerClients() {
	c.ConnectionCount, c.StreamCount = c.APIServerCount*c.ResourceCount, 0
	for index := range c.ConnectionCount {
		if c.isWatched(index/c.ResourceCount, index%c.ResourceCount) {
			c.StreamCount++
		}
	}
}

// openAPIServers gives each of this share's API servers one connection per resource, for its requests and its stream.
// Consecutive connections of a resource go to consecutive poll loops.
func (s *Session) openAPIServers() error {
	config := &s.config
	serverCount := config.countOwned(config.APIServerCount)
	for resource := range config.ResourceCount {
		writers, err := s.openWriters(serverCount)
		if err != nil {
			return err
		}
		s.writers = append(s.writers, writers)
		for localIndex := range serverCount {
			serverIndex := localIndex*config.ShareCount + config.ShareIndex
			if !config.isWatched(serverIndex, resource) {
				continue
			}
			record := result.StreamRecord{Index: serverIndex*config.ResourceCount + resource, Resource: resource, HasPrevious: true}
			w := s.newWatcher(record, config.getRoute(config.ShareIndex+localIndex))
			w.isTimed = true
			w.shareClient(writers, localIndex)
			if pool, isLean := writers.(*rpc.Pool); isLean && config.sharesEndpoints() {
				w.sharedPool, w.sharedIndex = pool, localIndex
			}
			err = s.startWatcher(w, serverIndex == 0 && resource == config.getListedResource())
			if err != nil {
				return err
			}
		}
	}
	return nil
}
