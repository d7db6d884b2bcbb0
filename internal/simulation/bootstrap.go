package simulation

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/internal/bootstrap"
	"github.com/voskar-cloud/revstore/internal/consensus"
	"github.com/voskar-cloud/revstore/internal/replica"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

var errRepairSourceUnknown = errors.New("no peer has been polled for a repair")

// startAgent establishes the member's identity, and then opens the replica.
func (p *process) startAgent() error {
	m := p.member
	err := p.fileSystem.MakeDirectory(dataDirectory)
	if err != nil {
		return err
	}
	directory, err := bootstrap.LoadDirectory(p.fileSystem, dataDirectory)
	if err != nil {
		return err
	}
	p.agent = bootstrap.NewAgent(directory, bootstrap.Config{
		Self: m.getPeer(), Peers: m.initialCluster, Token: bootstrap.DefaultToken, IsJoining: m.isJoining,
		MemberFileDirectories: []string{"/"}, MemberFileFS: m.systemDisk.NewProcessHandle(), Environment: p, Logger: m.newLogger(),
	})
	var identity *bootstrap.Identity
	p.runTask(func() { identity, err = p.agent.EstablishIdentity(context.Background()) }, func() {
		if err == nil {
			err = p.openReplica(identity, directory.ReplicaPath, errRepairSourceUnknown)
		}
		if err != nil {
			m.handleExit(err)
		}
	})
	return nil
}

// openReplica runs outside a task and cannot wait, so Config.WaitForRepairSource returns repairError at once.
func (p *process) openReplica(identity *bootstrap.Identity, path string, repairError error) (err error) {
	m := p.member
	p.raftID = identity.MemberID
	m.cluster.observeIdentity(m, identity)
	config := p.buildConfig(identity, path)
	config.WaitForRepairSource = func(error) error { return repairError }
	config.IsReachable, config.HasStartedEmpty = true, p.agent.HasStartedEmpty()
	config.ListForgottenMembers = p.agent.ListForgottenMembers
	config.AssumesNoDiskSnapshots = m.cluster.assumesNoSnapshots && !m.mayUseSnapshots
	p.replica, err = replica.Open(config)
	if errors.Is(err, errRepairSourceUnknown) {
		p.startRepair(identity, path, err)
		return nil
	}
	if err == nil {
		err = p.agent.RecordStart(p.replica)
	}
	if err != nil {
		return err
	}
	m.process = p
	m.cluster.network.replayOldMessages(p)
	p.startWorkers()
	return nil
}

func (p *process) startRepair(identity *bootstrap.Identity, path string, cause error) {
	var err error
	p.isAwaitingRepair = true
	p.runTask(func() { err = p.agent.WaitForRepairSource(context.Background(), cause) }, func() {
		p.isAwaitingRepair = false
		if err == nil {
			err = p.openReplica(identity, path, nil)
		}
		if err != nil {
			p.member.handleExit(err)
		}
	})
}

func (p *process) checkIdentity(ctx context.Context) {
	if p.replica.GetStatus().IsServing {
		p.member.recordedVoterIDs = p.lastStatus.Membership.ListVoterIDs()
	}
	if !p.agent.CheckIdentity(ctx) {
		p.replica.GetConsensus().Stop(consensus.ErrStopped)
	}
}

// closeReplica ends the process once the agent has handled the replica's failure.
func (p *process) closeReplica(failure error) {
	m := p.member
	m.cluster.network.closeConnections(m)
	m.process = nil
	p.runTask(func() {
		shouldReopen, err := p.agent.RecordStop(context.Background(), errors.Is(failure, replica.ErrRemoved))
		switch {
		case err != nil:
			failure = err
		case shouldReopen:
			m.cluster.recordEvent("outdated id", "member %d gives up id %x", m.id, p.raftID)
			failure = replica.ErrReopen
		}
	}, func() { m.handleExit(failure) })
}

// observeIdentity checks that there is one cluster. The founders may start over only if every member that had
// completed the founding lost its disk before any election.
func (c *cluster) observeIdentity(m *member, identity *bootstrap.Identity) {
	if identity.Cluster.ID != c.clusterID {
		if len(c.leaders) > 0 || slices.ContainsFunc(c.members, func(other *member) bool { return other.hasIdentity }) {
			c.reportViolation("member %d is in a second cluster, %x, beside %x", m.id, identity.Cluster.ID, c.clusterID)
			return
		}
		c.clusterID = identity.Cluster.ID
		for i, founder := range identity.Members {
			c.members[i].raftID, c.membership.Members[i].ID = founder.GetID(), founder.GetID()
		}
		c.recordEvent("cluster id", "%x, with member ids %x", c.clusterID, c.membership.ListVoterIDs())
	}
	if !m.hasIdentity {
		m.hasIdentity = true
		c.observeTransition(m)
	}
}

// isFounded reports that every founder has had the cluster's identity.
func (c *cluster) isFounded() bool {
	return !slices.ContainsFunc(c.members[:c.founderCount], func(m *member) bool { return !m.hasIdentity })
}

// Sleep implements bootstrap.Environment.
func (p *process) Sleep(ctx context.Context, duration time.Duration) error {
	p.member.cluster.suspendWorker(p.member, duration)
	if !p.isAlive() {
		return memfs.ErrCrashed
	}
	return ctx.Err()
}

// GenerateNonce implements bootstrap.Environment.
func (p *process) GenerateNonce() string { return fmt.Sprint(p.member.cluster.random.Uint64()) }

// FetchReports implements bootstrap.Environment.
func (p *process) FetchReports(ctx context.Context, peers []bootstrap.Peer, timeout time.Duration) iter.Seq[bootstrap.Response] {
	return func(yield func(bootstrap.Response) bool) {
		c := p.member.cluster
		var arrivals []bootstrap.Response
		for _, peer := range peers {
			isAnswered := false
			answer := func(body []byte, err error) {
				if !isAnswered {
					isAnswered, arrivals = true, append(arrivals, bootstrap.Response{Peer: peer, Body: body, Err: err})
				}
			}
			c.schedule(timeout, func() { answer(nil, errUnreachable) })
			p.requestReport(peer, answer)
		}
		for i := range peers {
			for interval := c.networkLatency; len(arrivals) <= i; interval = min(2*interval, 20*time.Millisecond) {
				err := p.Sleep(ctx, interval)
				if err != nil {
					arrivals = append(arrivals, bootstrap.Response{Peer: peers[i], Err: err})
				}
			}
			if !yield(arrivals[i]) {
				return
			}
		}
	}
}

// requestReport calls answer unless the request or the response is lost.
func (p *process) requestReport(peer bootstrap.Peer, answer func(body []byte, err error)) {
	c := p.member.cluster
	index := slices.IndexFunc(c.members, func(m *member) bool { return slices.Equal(m.listPeerURLs(), peer.URLs) })
	route := link{p.member.address, c.members[index].address}
	respond := func(body []byte, err error) {
		c.network.sendOnNewConnection(link{route.to, route.from}, len(body), func() { answer(body, err) })
	}
	c.network.sendOnNewConnection(route, 0, func() {
		target := c.findHost(route.to).startedProcess
		if target == nil {
			respond(nil, errUnreachable)
		} else {
			target.schedule(0, func() { respond(target.agent.EncodeReport()) })
		}
	})
}
