package scenario

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/voskar-cloud/revstore/internal/bench/load"
	"github.com/voskar-cloud/revstore/internal/bench/result"
	"github.com/voskar-cloud/revstore/internal/bench/rpc"
	"github.com/voskar-cloud/revstore/internal/localcluster"
)

const (
	faultedNodeMeasurement = "faulted_node"
	// faultDelay lets the previous step's operations end, so that a fault affects only its own step.
	faultDelay = 250 * time.Millisecond
)

// countSurvivorErrors adds, to each step with a faulted node, the number of errors on other nodes.
func (r *runner) countSurvivorErrors(share *result.Share) {
	for _, step := range share.Steps {
		index, hasFault := step.Measurements[faultedNodeMeasurement]
		if !hasFault {
			continue
		}
		errorCount := uint64(0)
		for message, count := range step.Errors {
			if !strings.HasPrefix(message, r.faultedEndpoints[int(index)]+":") {
				errorCount += count
			}
		}
		step.Measurements["errors_on_surviving_nodes"] = float64(errorCount)
	}
}

// outage is the fault of one member, which spans several steps.
type outage struct {
	*runner
	member *localcluster.Member
}

func (o *outage) recordFaultedNode(measurements load.Measurements) {
	measurements[faultedNodeMeasurement] = float64(o.member.Index)
	o.faultedEndpoints[o.member.Index] = o.member.ClientURL
	index := slices.Index(o.target.Endpoints, o.member.ClientURL)
	if index >= 0 {
		o.faultedEndpoints[o.member.Index] = o.target.DirectRoute.WriteEndpoints[index]
	}
}

func (o *outage) checkRedundancy() error {
	voterCount := len(o.target.Endpoints)
	if voterCount < 3 {
		return fmt.Errorf("a cluster of %d nodes cannot lose one", voterCount)
	}
	return nil
}

// newFaultAction applies fault to the leader or to a follower.
func (o *outage) newFaultAction(isLeader bool, fault func(*localcluster.Member) error) load.Action {
	return func(ctx context.Context, measurements load.Measurements) (err error) {
		err = o.checkRedundancy()
		if err != nil {
			return err
		}
		if o.member, err = o.target.Cluster.FindLeader(ctx); err != nil {
			return err
		}
		if !isLeader {
			members := o.target.Cluster.GetMembers()
			o.member = members[(slices.Index(members, o.member)+1)%len(o.target.Endpoints)]
		}
		o.recordFaultedNode(measurements)
		if err := rpc.Sleep(ctx, faultDelay); err != nil {
			return err
		}
		return fault(o.member)
	}
}

// newReturnStep calls start and measures the time until the member answers a linearizable read.
func (o *outage) newReturnStep(name string, start func(context.Context) error) load.Step {
	return o.newActionStep(name, func(ctx context.Context, measurements load.Measurements) error {
		o.recordFaultedNode(measurements)
		return measureSeconds(measurements, "seconds_until_default_read", func() error {
			if err := start(ctx); err != nil {
				return err
			}
			return o.target.WaitForLinearizableRead(ctx, o.member)
		})
	})
}

func (o *outage) startMember(context.Context) error { return o.member.Start() }

func (r *runner) runRestart() error {
	o := &outage{runner: r}
	return r.runAfterBaseline(r.RepeatCount,
		r.newActionStep("kill", o.newFaultAction(false, (*localcluster.Member).Kill)),
		o.newReturnStep("restart", o.startMember), r.newStep("after", nil))
}

func (r *runner) runReturnLate() error {
	o := &outage{runner: r}
	absent := r.newStep("absent", o.newFaultAction(false, (*localcluster.Member).Kill))
	absent.Rate, absent.Duration = r.getBacklogRate(), cmp.Or(r.Absence, 20*time.Minute)
	return r.runAfterBaseline(1, absent, o.newReturnStep("return-late", o.startMember), r.newStep("after", nil))
}

func (r *runner) runReturnEmpty() error {
	o := &outage{runner: r}
	start, repeatCount := o.startMember, r.RepeatCount
	if r.target.IsEtcd {
		start, repeatCount = o.replaceMember, 1
	}
	wipe := r.newStep("wipe", o.newFaultAction(false, (*localcluster.Member).Wipe))
	return r.runAfterBaseline(repeatCount, wipe, o.newReturnStep("return-empty", start), r.newStep("after", nil))
}

// replaceMember is etcd's procedure for a lost disk: remove the member and add a new one.
func (o *outage) replaceMember(ctx context.Context) error {
	cluster := o.target.Cluster
	connection, err := cluster.NewClient()
	if err != nil {
		return err
	}
	defer connection.Close()
	list, err := connection.MemberList(ctx)
	if err != nil {
		return err
	}
	for _, member := range list.Members {
		if member.Name == o.member.Name {
			if _, err := connection.MemberRemove(ctx, member.ID); err != nil {
				return err
			}
		}
	}
	cluster.ForgetMember(o.member)
	o.member, err = cluster.AddMember(ctx, false)
	return err
}

func (r *runner) runFailover() error {
	o := &outage{runner: r}
	resumeMember := func(context.Context) error { return o.member.Resume() }
	after := r.newStep("after", nil)
	return r.runAfterBaseline(r.RepeatCount,
		r.newStep("leader-killed", o.newFaultAction(true, (*localcluster.Member).Kill)), o.newReturnStep("rejoin", o.startMember), after,
		r.newStep("leader-paused", o.newFaultAction(true, (*localcluster.Member).Pause)), o.newReturnStep("resume", resumeMember), after,
		r.newStep("leader-stopped", o.newFaultAction(true, (*localcluster.Member).Stop)), o.newReturnStep("clean-rejoin", o.startMember), after)
}

func (r *runner) runPeakFailover() error {
	capacity, err := r.getCapacity()
	if err != nil {
		return err
	}
	o := &outage{runner: r}
	return r.runSteps(
		r.newStepAtRate(result.BaselineStepName, capacity, nil),
		r.newStepAtRate("leader-killed", capacity, o.newFaultAction(true, (*localcluster.Member).Kill)),
		o.newReturnStep("peak-rejoin", o.startMember), r.newStep("after", nil))
}

func (r *runner) runSilentLeader() error {
	capacity, err := r.getCapacity()
	if err != nil {
		return err
	}
	o, peers := &outage{runner: r}, r.target.Peers
	newPartition := func(block func(leader, others []*localcluster.Member)) func(*localcluster.Member) error {
		return func(leader *localcluster.Member) error {
			others := slices.DeleteFunc(r.target.Cluster.GetMembers(), func(member *localcluster.Member) bool { return member == leader })
			block([]*localcluster.Member{leader}, others)
			return nil
		}
	}
	steps := []load.Step{r.newStepAtRate(result.BaselineStepName, capacity, nil)}
	addFault := func(name string, fault func(*localcluster.Member) error) {
		steps = append(steps, r.newStepAtRate(name, capacity, o.newFaultAction(true, fault)), o.newReturnStep("heal", func(context.Context) error {
			peers.UnblockLinks()
			return o.member.Resume()
		}), r.newStep("after", func(ctx context.Context, _ load.Measurements) error { return r.session.WaitUntilCurrent(ctx) }))
	}
	addFault("leader-paused", (*localcluster.Member).Pause)
	addFault("leader-isolated", newPartition(peers.PartitionMembers))
	addFault("leader-cannot-send", newPartition(peers.BlockLinks))
	addFault("leader-cannot-receive", newPartition(func(leader, others []*localcluster.Member) { peers.BlockLinks(others, leader) }))
	return r.runSteps(steps...)
}
