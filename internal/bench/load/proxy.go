package load

import (
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/voskar-cloud/revstore/internal/bench/dataset"
	"github.com/voskar-cloud/revstore/internal/bench/result"
	"github.com/voskar-cloud/revstore/internal/bench/rpc"
	"github.com/voskar-cloud/revstore/internal/bench/target"
)

const (
	proxyPollInterval = 200 * time.Millisecond
	// A proxy that reports no pending load this many times in a row will not load the rest, which exceeds its budget.
	maxIdlePollCount = 25
)

// waitForProxies returns when each proxy has loaded the ranges of its streams, which were opened at startTime.
func (s *Session) waitForProxies(startTime time.Time) error {
	if s.config.Routes[0].Proxy == nil {
		return nil
	}
	s.share.Proxies = make([]result.ProxyRecord, len(s.config.Routes))
	var group errgroup.Group
	for index := range s.config.Routes {
		route, record := &s.config.Routes[index], &s.share.Proxies[index]
		record.ShareIndex = s.config.ShareIndex
		group.Go(func() error {
			err := s.countWatchedKeys(route, record)
			if err == nil {
				err = s.waitForLoads(route, record)
			}
			record.WarmupSeconds = time.Since(startTime).Seconds()
			return err
		})
	}
	return group.Wait()
}

func (s *Session) countWatchedKeys(route *target.Route, record *result.ProxyRecord) error {
	resources := map[int]bool{}
	for _, w := range s.watchers {
		if w.route == route {
			resources[w.record.Resource] = true
		}
	}
	record.ResourceCount = len(resources)
	if resources[dataset.AllResources] {
		resources, record.ResourceCount = map[int]bool{dataset.AllResources: true}, s.config.ResourceCount
	}
	for resource := range resources {
		request, response := &pb.RangeRequest{CountOnly: true}, new(pb.RangeResponse)
		request.Key, request.RangeEnd = s.keyspace.GetRange(resource)
		err := s.control.Call(s.ctx, pb.KV_Range_FullMethodName, request, response)
		if err != nil {
			return err
		}
		record.WatchedKeyCount += response.Count
	}
	return nil
}

func (s *Session) waitForLoads(route *target.Route, record *result.ProxyRecord) error {
	logger, progressLog := s.config.Logger.With("proxy", route.Proxy.Name, "watched_keys", record.WatchedKeyCount), rate.Sometimes{Interval: progressInterval}
	timeout := s.config.getReadyTimeout()
	for idlePollCount, deadline := 0, time.Now().Add(timeout); idlePollCount < maxIdlePollCount; {
		metrics, err := target.ReadProxyMetrics(s.ctx, route.Proxy)
		record.HeldKeyCount = metrics.HeldKeyCount
		switch {
		case route.Proxy.GetPID() == 0:
			return fmt.Errorf("%s has exited", route.Proxy.Name)
		case time.Now().After(deadline):
			return fmt.Errorf("%s holds %d of %d keys after %s", route.Proxy.Name, record.HeldKeyCount, record.WatchedKeyCount, timeout)
		case err != nil || metrics.PendingLoadCount > 0:
			idlePollCount = 0
			progressLog.Do(func() { logger.Info("waiting for the proxy's loads", "held_keys", record.HeldKeyCount, "error", err) })
		case record.HeldKeyCount >= record.WatchedKeyCount:
			return nil
		default:
			idlePollCount++
		}
		err = rpc.Sleep(s.ctx, proxyPollInterval)
		if err != nil {
			return err
		}
	}
	logger.Warn("the proxy does not hold all watched keys", "held_keys", record.HeldKeyCount)
	return nil
}
