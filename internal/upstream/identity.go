package upstream

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
)

// clusterPollInterval separates the polls of a link whose cluster no majority of the endpoints has confirmed.
const clusterPollInterval = 2 * silenceTimeout

// clusterCounts maps a cluster id to the number of endpoints that have reported it.
type clusterCounts map[uint64]int

// pollClusters asks all endpoints, until one cluster has a majority of them. majorityID is zero if none has.
func (l *FailoverClient) pollClusters(ctx context.Context) (counts clusterCounts, majorityID uint64) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel() // It ends the sessions.
	endpoints := l.config.ListEndpoints()
	sessions := make(chan *Session, len(endpoints))
	for _, endpoint := range endpoints {
		go func() {
			session, _ := l.openSession(ctx, endpoint) // An endpoint that fails counts for no cluster.
			sessions <- session
		}()
	}
	counts = clusterCounts{}
	for range endpoints {
		session := <-sessions
		if session == nil {
			continue
		}
		counts[session.getClusterID()]++
		if counts[session.getClusterID()] > len(endpoints)/2 {
			return counts, session.getClusterID()
		}
	}
	return counts, 0
}

// identifyCluster sets the link's cluster to the one that most of the answering endpoints belong to. The first session
// alone could be with another cluster that has taken over one address. Without a majority of all endpoints, the polls
// continue, and can call replaceCluster.
func (l *FailoverClient) identifyCluster(
	ctx context.Context, first *Session, replaceCluster context.CancelCauseFunc,
) error {
	if len(l.config.ListEndpoints()) == 1 {
		l.config.ClusterID = first.getClusterID()
		return nil
	}
	counts, majorityID := l.pollClusters(ctx)
	counts[first.getClusterID()] = max(1, counts[first.getClusterID()])
	maxCount := slices.Max(slices.Collect(maps.Values(counts)))
	maps.DeleteFunc(counts, func(_ uint64, count int) bool { return count < maxCount })
	ids := slices.Sorted(maps.Keys(counts))
	if len(ids) > 1 {
		return fmt.Errorf("equally many endpoints belong to the clusters %s and %s; list the servers of only one", types.ID(ids[0]), types.ID(ids[1]))
	}
	l.config.ClusterID = ids[0]
	if majorityID == 0 {
		go l.confirmCluster(ctx, ids[0], replaceCluster)
	}
	return nil
}

func (l *FailoverClient) confirmCluster(ctx context.Context, clusterID uint64, replaceCluster context.CancelCauseFunc) {
	for {
		select {
		case <-time.After(clusterPollInterval):
		case <-ctx.Done():
			return
		}
		_, majorityID := l.pollClusters(ctx)
		if majorityID == 0 {
			continue
		}
		if majorityID != clusterID {
			replaceCluster(fmt.Errorf("%w: it is %s, expected %s", ErrClusterReplaced, types.ID(majorityID), types.ID(clusterID)))
		}
		return
	}
}

func (s *Session) getClusterID() uint64 { return s.state.Load().GetClusterId() }
