package scenario

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/voskar-cloud/revstore/internal/bench/load"
	"github.com/voskar-cloud/revstore/internal/bench/rpc"
	"github.com/voskar-cloud/revstore/internal/linkemu"
	"github.com/voskar-cloud/revstore/internal/localcluster"
)

const (
	// onsetDuration is the part of a slow fault that has its own step.
	onsetDuration = 2 * time.Second
	// healDuration lets a member that was slow catch up and regain its clients.
	healDuration = 5 * time.Second
)

// slowFault has either a runPercent or a link.
type slowFault struct {
	name       string
	runPercent int
	link       linkemu.Config
}

var slowFaults = []slowFault{
	{name: "cpu-50%", runPercent: 50},
	{name: "cpu-10%", runPercent: 10},
	{name: "5-mbit", link: linkemu.Config{BitsPerSecond: 5e6}},
	{name: "20-mbit", link: linkemu.Config{BitsPerSecond: 20e6}},
	{name: "stalls", link: linkemu.Config{StallProbability: 0.01}},
}

// ListSlowFaultNames returns the valid elements of Options.SlowFaultNames.
func ListSlowFaultNames() (names []string) {
	for _, fault := range slowFaults {
		names = append(names, fault.name)
	}
	return names
}

// selectSlowFaults returns the faults with names, in that order, or all faults if names is empty.
func selectSlowFaults(names []string) (faults []slowFault, err error) {
	if len(names) == 0 {
		return slowFaults, nil
	}
	for _, name := range names {
		index := slices.Index(ListSlowFaultNames(), name)
		if index < 0 {
			return nil, fmt.Errorf("--slow-faults has %q, expected any of %s", name, strings.Join(ListSlowFaultNames(), ", "))
		}
		faults = append(faults, slowFaults[index])
	}
	return faults, nil
}

// memberSelector returns the members that get a fault, or nil if the cluster is too small.
type memberSelector func(leaderFirst []*localcluster.Member) []*localcluster.Member

func selectLeader(members []*localcluster.Member) []*localcluster.Member { return members[:1] }

func selectAllMembers(members []*localcluster.Member) []*localcluster.Member { return members }

func selectFollowers(followerCount int) memberSelector {
	return func(members []*localcluster.Member) []*localcluster.Member {
		if len(members) <= followerCount {
			return nil
		}
		return members[1:][:followerCount]
	}
}

func newSlowScript(name, description string, selectMembers memberSelector) Script {
	return Script{
		Name: name, Description: description, NeedsLocalCluster: true, PartitionsPeers: true,
		run: func(r *runner) error {
			faults, err := selectSlowFaults(r.SlowFaultNames)
			if err != nil {
				return err
			}
			return r.runSlowFaults(faults, selectMembers)
		},
	}
}

func (r *runner) runDistance() error {
	return r.runSlowFaults([]slowFault{{name: "40-ms", link: linkemu.Config{Delay: 20 * time.Millisecond}}}, selectAllMembers)
}

func (r *runner) runSlowFaults(faults []slowFault, selectMembers memberSelector) error {
	o := &slowOutage{runner: r, stopThrottle: func() {}}
	defer o.healFault()
	var steps []load.Step
	for _, fault := range faults {
		onset := load.Step{Name: fault.name + "-onset", Rate: r.Rates[0], Duration: onsetDuration}
		onset.Action = func(ctx context.Context, _ load.Measurements) error { return o.injectFault(ctx, fault, selectMembers) }
		heal := load.Step{Name: "heal", Rate: r.Rates[0], Duration: healDuration, Action: o.endFault}
		steady := load.Step{Name: fault.name, Rate: r.Rates[0], Duration: cmp.Or(r.OverloadDuration, r.Durations[0])}
		steps = append(steps, onset, steady, heal)
	}
	return r.runAfterBaseline(1, steps...)
}

// slowOutage is a fault that leaves its members running.
type slowOutage struct {
	*runner
	stopThrottle func()
	// firstTerm is the term at the start of the fault.
	firstTerm  uint64
	faultCount int
}

func (o *slowOutage) findLeader(ctx context.Context) (leader *localcluster.Member, term uint64, err error) {
	leader, err = o.target.Cluster.FindLeader(ctx)
	if err != nil {
		return nil, 0, err
	}
	status, err := leader.GetStatus(ctx)
	if err != nil {
		return nil, 0, err
	}
	return leader, status.RaftTerm, nil
}

func (o *slowOutage) injectFault(ctx context.Context, fault slowFault, selectMembers memberSelector) error {
	leader, term, err := o.findLeader(ctx)
	if err != nil {
		return err
	}
	o.firstTerm = term
	voters := o.target.Cluster.GetMembers()[:len(o.target.Endpoints)]
	index := slices.Index(voters, leader)
	followers := slices.Concat(voters[index+1:], voters[:index])
	// Consecutive faults begin at different followers, because one that is slow again soon sheds its clients for longer.
	offset := o.faultCount % 2 * len(followers) / 2
	o.faultCount++
	members := selectMembers(slices.Concat([]*localcluster.Member{leader}, followers[offset:], followers[:offset]))
	switch {
	case members == nil:
		return fmt.Errorf("a cluster of %d nodes has too few followers", len(voters))
	case fault.runPercent > 0:
		o.stopThrottle = localcluster.ThrottleMembers(fault.runPercent, members...)
	default:
		o.target.Peers.DegradeLinks(members, fault.link)
	}
	return nil
}

func (o *slowOutage) healFault() {
	o.stopThrottle()
	o.target.Peers.UnblockLinks()
}

// endFault prolongs its step until the watchers are current.
func (o *slowOutage) endFault(ctx context.Context, measurements load.Measurements) error {
	o.healFault()
	if err := rpc.Sleep(ctx, onsetDuration); err != nil {
		return err
	}
	_, term, err := o.findLeader(ctx)
	if err != nil {
		return err
	}
	measurements["elections"] = float64(term - o.firstTerm)
	return o.session.WaitUntilCurrent(ctx)
}
