package fault

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/internal/bench/rpc"
	"github.com/voskar-cloud/revstore/internal/bench/target"
	"github.com/voskar-cloud/revstore/internal/linkemu"
	"github.com/voskar-cloud/revstore/internal/localcluster"
)

// recoveryTimeout is the time in which all members must serve again after a fault has healed.
const recoveryTimeout = 90 * time.Second

type member = *localcluster.Member

// round is one fault. It may leave members stopped or paused and the network partitioned.
type round struct {
	ctx     context.Context
	network *target.PeerNetwork
	members []member // In random order; in half of the rounds the leader is first.
	// faulted is a random minority of members, and others is the rest.
	faulted, others []member
	// faultedProxies are some or all of the proxies.
	faultedProxies []proxy
	duration       time.Duration
	isVariant      bool // Selects between the two forms that some faults have.
	// undo, if a fault sets it, runs before the members recover.
	undo func()
}

type faultKind struct {
	name string
	// losesDisk marks the faults from which etcd cannot recover without an operator.
	losesDisk bool
	inject    func(*round) error
}

var faultKinds = []faultKind{
	{"kill", false, func(r *round) error { return applyToAll(r.faulted, member.Kill) }},
	{"kill-all", false, func(r *round) error { return applyToAll(r.members, member.Kill) }},
	{"stop", false, func(r *round) error { return applyToAll(r.faulted, member.Stop) }},
	{"pause", false, func(r *round) error { return applyToAll(r.faulted, member.Pause) }},
	{"partition", false, func(r *round) error { r.network.PartitionMembers(r.faulted, r.others); return nil }},
	{"one-way-partition", false, (*round).partitionOneWay},
	{"slow-cpu", false, (*round).throttleMinority},
	{"slow-link", false, (*round).degradeMinority},
	{"slow-and-kill", false, (*round).killBesideSlowMember},
	{"wipe", true, func(r *round) error { return applyToAll(r.faulted, (*localcluster.Member).Wipe) }},
	{"rollback", true, (*round).rollBackMinority},
	{"rollback-in-quorum", true, (*round).rollBackInQuorum},
}

// GetFaultNames lists the faults that Run can inject.
func GetFaultNames() (names []string) {
	for _, kind := range slices.Concat(faultKinds, proxyFaultKinds) {
		names = append(names, kind.name)
	}
	return names
}

func applyToAll[Server any](servers []Server, action func(Server) error) error {
	var group errgroup.Group
	for _, server := range servers {
		group.Go(func() error { return action(server) })
	}
	return group.Wait()
}

func (r *round) waitForDuration() error { return rpc.Sleep(r.ctx, r.duration) }

func (r *round) partitionOneWay() error {
	if r.isVariant {
		r.network.BlockLinks(r.faulted, r.others)
	} else {
		r.network.BlockLinks(r.others, r.faulted)
	}
	return nil
}

// slowFaultDuration is added to a slow fault, so that the members react to it before it ends.
const slowFaultDuration = 2 * time.Second

func (r *round) throttleMinority() error {
	runPercent := 50
	if r.isVariant {
		runPercent = 10
	}
	r.undo = localcluster.ThrottleMembers(runPercent, r.faulted...)
	return rpc.Sleep(r.ctx, slowFaultDuration)
}

func (r *round) degradeMinority() error {
	config := linkemu.Config{BitsPerSecond: 1e6}
	if r.isVariant {
		config = linkemu.Config{StallProbability: 0.05}
	}
	r.network.DegradeLinks(r.faulted, config)
	return rpc.Sleep(r.ctx, slowFaultDuration)
}

// killBesideSlowMember kills a member while a slow one is being replaced, or is shedding its clients.
func (r *round) killBesideSlowMember() error {
	r.undo = localcluster.ThrottleMembers(20, r.members[0])
	return errors.Join(rpc.Sleep(r.ctx, r.duration/2), r.members[1].Kill())
}

func copyDirectory(source, destination string) error {
	if output, err := exec.Command("cp", "-pR", source+"/.", destination).CombinedOutput(); err != nil {
		return fmt.Errorf("copy %s: %w: %s", source, err, output)
	}
	return nil
}

func getCopyPath(m member) string { return m.DataDirectory + ".copy" }

// saveCopy copies the directory of a briefly paused member, like a disk snapshot.
func saveCopy(m member) error {
	if err := m.Pause(); err != nil {
		return err
	}
	time.Sleep(50 * time.Millisecond) // SIGSTOP is asynchronous.
	return errors.Join(copyDirectory(m.DataDirectory, getCopyPath(m)), m.Resume())
}

// restoreCopy kills a member and replaces its directory or, as the variant, overwrites its files in place.
func (r *round) restoreCopy(m member) error {
	err := m.Kill()
	if !r.isVariant {
		err = errors.Join(err, os.RemoveAll(m.DataDirectory))
	}
	return errors.Join(err, copyDirectory(getCopyPath(m), m.DataDirectory), os.RemoveAll(getCopyPath(m)))
}

func (r *round) rollBackMinority() error {
	if err := errors.Join(applyToAll(r.faulted, saveCopy), r.waitForDuration()); err != nil {
		return err
	}
	return applyToAll(r.faulted, r.restoreCopy)
}

// rollBackInQuorum lets a bare majority commit writes, rolls one of its members back, pauses the
// rest, and connects that member to those that lack the writes. If it votes, the writes are lost.
func (r *round) rollBackInQuorum() error {
	middle := len(r.members) / 2
	holders, restored, outsiders := r.members[:middle], r.members[middle], r.members[middle+1:]
	r.network.PartitionMembers(r.members[:middle+1], outsiders)
	if err := errors.Join(saveCopy(restored), r.waitForDuration(), applyToAll(holders, member.Pause), r.restoreCopy(restored)); err != nil {
		return err
	}
	// Killing the outsiders discards the traffic that the partition has held back.
	if err := applyToAll(outsiders, member.Kill); err != nil {
		return err
	}
	r.network.UnblockLinks()
	return errors.Join(applyToAll(r.members[middle:], startMember), r.waitForDuration())
}

func startMember(m member) error { return m.Start() }

// injector injects one fault after another into a local cluster.
type injector struct {
	target  *target.Target
	proxies []proxy
	kinds   []faultKind
	random  *rand.Rand
	epoch   time.Time
	logger  *slog.Logger
}

// runRounds injects each kind once per cycle, in random order, until deadline and for at least one cycle.
func (i *injector) runRounds(ctx context.Context, deadline time.Time) (injections []Injection, err error) {
	var pending []int
	for err == nil && (len(injections) < len(i.kinds) || time.Now().Before(deadline)) {
		if len(pending) == 0 {
			pending = i.random.Perm(len(i.kinds))
		}
		var injection Injection
		injection, err = i.runRound(ctx, i.kinds[pending[0]])
		if injections, pending = append(injections, injection), pending[1:]; err != nil {
			return injections, fmt.Errorf("fault %d (%s, members %v): %w", len(injections), injection.Name, injection.Members, err)
		}
		err = rpc.Sleep(ctx, time.Duration(i.random.Int64N(int64(time.Second))))
	}
	return injections, err
}

func (i *injector) newRound(ctx context.Context) (*round, error) {
	const minDuration, durationSpan = 200 * time.Millisecond, 3 * time.Second
	r := &round{ctx: ctx, network: i.target.Peers, members: slices.Clone(i.target.Cluster.GetMembers()), isVariant: i.random.IntN(2) == 0}
	r.duration = minDuration + time.Duration(i.random.Int64N(int64(durationSpan)))
	i.random.Shuffle(len(r.members), func(a, b int) { r.members[a], r.members[b] = r.members[b], r.members[a] })
	faultedCount := 1 + i.random.IntN((len(r.members)-1)/2)
	r.faulted, r.others = r.members[:faultedCount], r.members[faultedCount:]
	if i.random.IntN(2) == 0 {
		leader, err := i.target.Cluster.FindLeader(ctx)
		if err != nil {
			return nil, err
		}
		index := slices.Index(r.members, leader)
		r.members[0], r.members[index] = leader, r.members[0]
	}
	if len(i.proxies) > 0 {
		for _, index := range i.random.Perm(len(i.proxies))[i.random.IntN(len(i.proxies)):] {
			r.faultedProxies = append(r.faultedProxies, i.proxies[index])
		}
	}
	return r, nil
}

func (i *injector) runRound(ctx context.Context, kind faultKind) (Injection, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, recoveryTimeout, fmt.Errorf("the cluster did not recover within %s", recoveryTimeout))
	defer cancel()
	injection := Injection{Name: kind.name, StartTime: time.Since(i.epoch)}
	r, err := i.newRound(ctx)
	if err != nil {
		return injection, err
	}
	for _, m := range r.members {
		injection.Members = append(injection.Members, m.Name)
	}
	injection.FaultedCount = len(r.faulted)
	if isProxyFault(kind.name) {
		injection.Members, injection.FaultedCount = nil, len(r.faultedProxies)
		for _, faulted := range r.faultedProxies {
			injection.Members = append(injection.Members, faulted.Name)
		}
	}
	i.logger.Info("injecting", "fault", kind.name, "members", injection.Members, "faulted", injection.FaultedCount, "variant", r.isVariant, "duration", r.duration.Round(time.Millisecond))
	err = errors.Join(kind.inject(r), r.waitForDuration())
	if r.undo != nil {
		r.undo()
	}
	if err != nil {
		return injection, err
	}
	healTime := time.Now()
	i.target.Peers.UnblockLinks()
	for _, healed := range i.proxies {
		healed.link.Heal()
	}
	err = applyToAll(r.members, func(m member) error { return recoverServer(ctx, &m.Server) })
	if err == nil {
		err = applyToAll(i.proxies, func(p proxy) error { return recoverServer(ctx, &p.Server) })
	}
	injection.RecoveryTime = time.Since(healTime)
	return injection, err
}

func recoverServer(ctx context.Context, server *localcluster.Server) (err error) {
	if server.GetProcess() == nil {
		err = server.Start()
	} else {
		err = server.Resume()
	}
	if err != nil {
		return err
	}
	// A member's readiness includes the vote, without which the next fault could exceed a minority.
	return server.WaitUntilReady(ctx)
}
