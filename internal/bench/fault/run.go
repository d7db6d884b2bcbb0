package fault

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/internal/bench/load"
	"github.com/voskar-cloud/revstore/internal/bench/result"
	"github.com/voskar-cloud/revstore/internal/bench/rpc"
	"github.com/voskar-cloud/revstore/internal/bench/target"
)

// Config describes a run.
type Config struct {
	Target target.Config
	// Load is the background load, which is verified too. Its seed also seeds the faults and the clients.
	Load     load.Config
	Rate     int
	Duration time.Duration
	// FaultNames default to all that the server is meant to survive. Running endpoints get none.
	FaultNames []string
	// ProxyCount, if not zero, makes all clients connect to that many proxies.
	ProxyCount int
}

func (c *Config) validate() error {
	isLocal := c.Target.Local.Binary != ""
	for _, name := range c.FaultNames {
		if !slices.Contains(GetFaultNames(), name) {
			return fmt.Errorf("unknown fault %q, expected one of %s", name, strings.Join(GetFaultNames(), ", "))
		}
	}
	switch {
	case !isLocal && len(c.FaultNames) > 0:
		return errors.New("faults can be injected only into a local cluster, which needs --server")
	case isLocal && c.Target.Local.MemberCount < 3:
		return fmt.Errorf("a cluster of %d nodes survives no fault; use at least 3", c.Target.Local.MemberCount)
	case isLocal && runtime.GOOS != "linux":
		return errors.New("injecting faults needs Linux")
	}
	return errors.Join(c.validateProxies(), c.Load.Validate(), load.Step{Rate: c.Rate, Duration: c.Duration}.Validate())
}

// Run records a history under faults and checks it. The record is returned even with an error,
// unless the run could not start.
func Run(ctx context.Context, config Config) (_ *Record, err error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	config.Target.RelaysPeers = true
	cluster, err := target.Open(ctx, config.Target)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil && ctx.Err() == nil {
			cluster.KeepData()
		}
		err = errors.Join(err, cluster.Close())
	}()
	config.Load.Endpoints, config.Load.TLS, config.Load.CompactInterval = cluster.Endpoints, cluster.TLS, 0
	if config.ProxyCount > 0 && cluster.IsEtcd {
		return nil, errors.New("--proxies needs a revstore cluster")
	}
	proxies, err := startProxies(ctx, cluster.Cluster, config.ProxyCount)
	defer closeProxyLinks(proxies)
	if err != nil {
		return nil, err
	}
	if len(proxies) > 0 {
		config.Load.Endpoints = listProxyEndpoints(proxies)
	}
	session, err := load.Open(ctx, config.Load)
	if err != nil {
		return nil, err
	}
	defer session.Close()
	r := &run{config: config, target: cluster, proxies: proxies, session: session}
	defer r.close()
	if err := r.startClients(ctx); err != nil {
		return nil, err
	}
	// A failure of the load does not prevent the checks, which usually explain it.
	loadError := r.runLoad(ctx)
	if ctx.Err() != nil {
		return &r.record, context.Cause(ctx)
	}
	if err := r.verifyFinalState(ctx); err != nil {
		return &r.record, errors.Join(loadError, err)
	}
	return &r.record, errors.Join(loadError, Check(&r.record))
}

// run coordinates the goroutines of one Run.
type run struct {
	recorder
	config  Config
	target  *target.Target
	proxies []proxy
	session *load.Session

	balanced    node // Connected to all endpoints.
	watchCtx    context.Context
	stopWatches context.CancelFunc
	watches     sync.WaitGroup
	positions   []*atomic.Int64 // Of the watchers that must reach the final revision.
}

func (r *run) newNode(endpoints ...string) (node, error) {
	connection, err := target.NewClient(endpoints, r.target.TLS)
	return node{connection, strings.Join(endpoints, ",")}, err
}

func (r *run) startClients(ctx context.Context) (err error) {
	r.watchCtx, r.stopWatches = context.WithCancel(ctx)
	r.epoch = time.Now()
	r.prefix = fmt.Sprintf("%s/faults/%d/", r.config.Load.GetPrefix(), r.epoch.UnixNano())
	r.balanced, err = r.newNode(r.config.Load.Endpoints...)
	if err != nil {
		return err
	}
	for _, endpoint := range r.config.Load.Endpoints {
		node, err := r.newNode(endpoint)
		if err != nil {
			return err
		}
		r.nodes = append(r.nodes, node)
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	response, err := r.balanced.Get(ctx, r.prefix)
	if err != nil {
		return fmt.Errorf("read the start revision: %w", err)
	}
	r.record = Record{Version: result.FormatVersion, Seed: r.config.Load.Seed, StartRevision: response.Header.GetRevision()}
	r.latestRevision.Store(r.record.StartRevision)
	for index := range 3 {
		r.startStream(r.balanced, fmt.Sprintf("resuming watcher %d", index), r.config.Load.UsesBatches)
	}
	for _, node := range r.nodes {
		r.startRevisionLog(node, "live log of "+node.endpoint)
	}
	return nil
}

func (r *run) close() {
	r.stopWatches()
	r.watches.Wait()
	for _, node := range append(r.nodes, r.balanced) {
		if node.Client != nil {
			_ = node.Close() // It reports only its own cancellation.
		}
	}
}

// startWatch runs follow on its own gRPC stream until the final revision.
func (r *run) startWatch(watcher clientv3.Watcher, follow func(position *atomic.Int64)) {
	position := new(atomic.Int64)
	r.positions = append(r.positions, position)
	r.watches.Go(func() {
		defer watcher.Close()
		follow(position)
		position.Store(math.MaxInt64) // Check reports a watch that has failed.
	})
}

func (r *run) startStream(node node, name string, usesBatches bool) *Stream {
	watcher := clientv3.NewWatcher(node.Client.Client)
	if usesBatches {
		watcher = node.NewBatchWatcher()
	}
	stream := &Stream{Name: name, Group: AllGroups, StartRevision: r.record.StartRevision + 1, IsComplete: true}
	r.startWatch(watcher, func(position *atomic.Int64) { r.followStream(r.watchCtx, watcher, stream, position) })
	return stream
}

func (r *run) startRevisionLog(node node, name string) {
	watcher := clientv3.NewWatcher(node.Client.Client)
	r.startWatch(watcher, func(position *atomic.Int64) { r.followRevisions(r.watchCtx, watcher, name, position) })
}

func (r *run) newRandom(stream int) *rand.Rand {
	return rand.New(rand.NewPCG(r.config.Load.Seed, uint64(stream)))
}

// runLoad runs the clients, the background load and the faults, and verifies the background load.
func (r *run) runLoad(ctx context.Context) error {
	ctx, stopClients := context.WithCancel(ctx)
	var clients sync.WaitGroup
	for index := range len(r.nodes) * (clientsPerNode + 1) {
		runClient := r.runClient
		if index < len(r.nodes) {
			runClient = r.runShortStreams
		}
		clients.Go(func() { runClient(ctx, r.nodes[index%len(r.nodes)], r.newRandom(index+1)) })
	}
	step := load.Step{Name: "faults", Rate: r.config.Rate, Duration: r.config.Duration}
	if r.target.Cluster != nil {
		// Faults use this context, so that a round heals even if the load has failed.
		step.Action = func(context.Context, load.Measurements) error { return r.injectFaults(ctx) }
	}
	err := r.session.RunStep(step)
	stopClients()
	clients.Wait()
	if err != nil {
		return err
	}
	share, err := r.session.Finish()
	if err != nil {
		return err
	}
	var merger result.Merger
	if err = merger.Add(share); err == nil {
		r.record.Load, err = merger.Finish()
	}
	return err
}

func (r *run) injectFaults(ctx context.Context) (err error) {
	kinds := slices.DeleteFunc(slices.Concat(faultKinds, proxyFaultKinds), func(kind faultKind) bool {
		if len(r.config.FaultNames) > 0 {
			return !slices.Contains(r.config.FaultNames, kind.name)
		}
		return kind.losesDisk && r.target.IsEtcd || isProxyFault(kind.name) && len(r.proxies) == 0
	})
	injector := injector{r.target, r.proxies, kinds, r.newRandom(0), r.epoch, r.config.Load.Logger}
	r.record.Injections, err = injector.runRounds(ctx, time.Now().Add(r.config.Duration))
	return err
}

// verifyFinalState requires every node to serve, ends the history with a last write, and has every node replay
// and reread it.
func (r *run) verifyFinalState(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for _, node := range r.nodes {
		err := r.retryUntilDone(ctx, node, func() error {
			operation := r.executeOperation(ctx, node, Operation{Kind: Put, Key: r.getCurrentGroup() * keysPerGroup})
			if r.record.FinalRevision = operation.Revision; operation.Error != "" {
				return errors.New(operation.Error)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	var replays []*Stream
	var reads errgroup.Group
	for index, node := range r.nodes {
		replays = append(replays, r.startStream(node, "replay of "+node.endpoint, false))
		r.startRevisionLog(node, "replayed log of "+node.endpoint)
		reads.Go(func() error { return r.readHistory(ctx, node, r.newRandom(-1-index)) })
	}
	err := reads.Wait()
	r.waitForWatches()
	for _, response := range replays[0].Responses {
		head, _ := splitEvents(response.Events, r.record.FinalRevision)
		r.record.Log = append(r.record.Log, head...)
	}
	return err
}

func (r *run) retryUntilDone(ctx context.Context, node node, request func() error) error {
	for {
		err := request()
		if err == nil {
			return nil
		}
		if rpc.Sleep(ctx, rpc.RetryDelay) != nil {
			return fmt.Errorf("%s does not serve after the faults: %w", node.endpoint, err)
		}
	}
}

// readHistory reads every group at the final revision, and random groups at random revisions.
func (r *run) readHistory(ctx context.Context, node node, random *rand.Rand) error {
	const randomReadCount = 100
	groupCount := r.getCurrentGroup() + 1
	for index := range groupCount + randomReadCount {
		group, revision := index, r.record.FinalRevision
		if index >= groupCount {
			group, revision = random.IntN(groupCount), r.pickPastRevision(random, math.MaxInt32)
		}
		if err := r.retryUntilDone(ctx, node, func() error { return r.readGroup(ctx, node, group, revision) }); err != nil {
			return err
		}
	}
	return nil
}

// waitForWatches stops the watchers when all have reached the final revision or none advances any more.
func (r *run) waitForWatches() {
	for lastSum, lastAdvance := int64(0), time.Now(); time.Since(lastAdvance) < recoveryTimeout && rpc.Sleep(r.watchCtx, rpc.RetryDelay) == nil; {
		remainingSum := int64(0)
		for _, position := range r.positions {
			remainingSum += max(0, r.record.FinalRevision-position.Load())
		}
		if remainingSum == 0 {
			break
		}
		if remainingSum != lastSum {
			lastSum, lastAdvance = remainingSum, time.Now()
		}
	}
	r.stopWatches()
	r.watches.Wait()
}
