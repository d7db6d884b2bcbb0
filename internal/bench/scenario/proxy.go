package scenario

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/bench/load"
	"github.com/voskar-cloud/revstore/internal/bench/result"
	"github.com/voskar-cloud/revstore/internal/bench/rpc"
	"github.com/voskar-cloud/revstore/internal/bench/target"
)

// probeWarmup gives a proxy the time to load the range of a latency probe.
const probeWarmup = 500 * time.Millisecond

// getHeader returns the header of a linearizable read from endpoint.
func getHeader(ctx context.Context, endpoint string, tlsConfig *tls.Config) (*pb.ResponseHeader, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pool, err := rpc.NewPool(ctx, []string{endpoint}, 0, 1, rpc.Options{TLS: tlsConfig})
	if err != nil {
		return nil, err
	}
	var response pb.RangeResponse
	err = pool.Call(ctx, pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: []byte("health")}, &response)
	return response.Header, err
}

// findServingMember returns the index of the endpoint from which the first proxy receives its events, or 0 without proxies.
func (r *runner) findServingMember(ctx context.Context) (int, error) {
	route := r.target.Routes[0]
	if route.Proxy == nil {
		return 0, nil
	}
	expected, err := getHeader(ctx, route.Proxy.ClientURL, route.WatchTLS)
	if err != nil {
		return 0, err
	}
	for index, endpoint := range r.target.Endpoints {
		header, err := getHeader(ctx, endpoint, r.target.TLS)
		if err != nil || header.GetMemberId() == expected.GetMemberId() {
			return index, err
		}
	}
	return 0, fmt.Errorf("no endpoint belongs to the proxy's member %x", expected.GetMemberId())
}

func (r *runner) runMemberLoss() error {
	o := &outage{runner: r}
	after := r.newStep("after", nil)
	steps := []load.Step{
		o.newLossStep("member-paused", func() error { return o.member.Pause() }),
		o.newReturnStep("member-resumed", func(context.Context) error { return o.member.Resume() }), after,
	}
	links := r.target.MemberLinks
	if len(links) > 0 {
		steps = append(steps, o.newLossStep("member-cut-off", func() error {
			links[o.member.Index].Partition()
			return nil
		}), o.newReturnStep("member-reconnected", func(context.Context) error {
			links[o.member.Index].Heal()
			return nil
		}), after)
	}
	return r.runAfterBaseline(r.RepeatCount, steps...)
}

// newLossStep measures the time from fault until every stream has received a write that was committed after it.
func (o *outage) newLossStep(name string, fault func() error) load.Step {
	return o.newStep(name, func(ctx context.Context, measurements load.Measurements) error {
		index, err := o.findServingMember(ctx)
		err = errors.Join(err, o.checkRedundancy(), rpc.Sleep(ctx, faultDelay))
		if err != nil {
			return err
		}
		o.member = o.target.Cluster.GetMembers()[index]
		o.recordFaultedNode(measurements)
		return o.measureCatchUp(ctx, measurements, "continued", func(ctx context.Context) error {
			err := fault()
			if err != nil {
				return err
			}
			header, err := getHeader(ctx, o.target.Endpoints[(index+1)%len(o.target.Endpoints)], o.target.TLS)
			if err != nil {
				return err
			}
			return o.session.WaitUntilPast(ctx, header.GetRevision())
		})
	})
}

// latencyProbe writes one key at a time and watches it, both through one endpoint.
type latencyProbe struct {
	client    *client.Client
	key       string
	responses clientv3.WatchChan
	delivery  result.Histogram
}

// openProbe returns a probe that closes when ctx ends.
func (r *runner) openProbe(ctx context.Context, name, endpoint string, tlsConfig *tls.Config) (*latencyProbe, error) {
	connection, err := target.NewClient([]string{endpoint}, tlsConfig)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	prefix := fmt.Sprintf("%s/probe/%s/", r.prefix, name)
	p := &latencyProbe{client: connection, key: prefix + "key", responses: connection.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithCreatedNotify())}
	created := <-p.responses
	return p, cmp.Or(ctx.Err(), created.Err())
}

func (p *latencyProbe) measureDelivery(ctx context.Context, value string) error {
	group, ctx := errgroup.WithContext(ctx)
	startTime := time.Now()
	group.Go(func() error {
		_, err := p.client.Put(ctx, p.key, value)
		return err
	})
	select {
	case response := <-p.responses:
		p.delivery.Record(time.Since(startTime), 1)
		if ctx.Err() == nil && (len(response.Events) != 1 || string(response.Events[0].Kv.Value) != value) {
			return cmp.Or(response.Err(), result.NewWrongAnswer("the watch of key %q did not deliver exactly its latest put", p.key))
		}
	case <-ctx.Done():
	}
	return group.Wait()
}

// runProxyLatency alternates between the first proxy and its member, so that both samples see the same load.
func (r *runner) runProxyLatency() error {
	return r.runAfterBaseline(r.RepeatCount, r.newActionStep("proxy-latency", func(ctx context.Context, measurements load.Measurements) error {
		index, err := r.findServingMember(ctx)
		if err != nil {
			return err
		}
		route := r.target.Routes[0]
		direct, directError := r.openProbe(ctx, "direct", r.target.DirectRoute.WriteEndpoints[index], r.target.TLS)
		proxied, proxiedError := r.openProbe(ctx, "proxied", route.Proxy.ClientURL, route.WatchTLS)
		err = errors.Join(directError, proxiedError, rpc.Sleep(ctx, probeWarmup))
		for version, deadline := int64(1), time.Now().Add(r.Durations[0]); err == nil && time.Now().Before(deadline); version++ {
			value := string(r.session.GetKeyspace().AppendBody(nil, 0, version))
			err = errors.Join(direct.measureDelivery(ctx, value), proxied.measureDelivery(ctx, value))
		}
		if err != nil {
			return err
		}
		directLatency, proxiedLatency := direct.delivery.Summarize(), proxied.delivery.Summarize()
		measurements["count"] = float64(directLatency.Count)
		measurements["direct_p50_ms"], measurements["proxied_p50_ms"] = directLatency.P50Millis, proxiedLatency.P50Millis
		measurements["added_p50_ms"] = proxiedLatency.P50Millis - directLatency.P50Millis
		return nil
	}))
}
