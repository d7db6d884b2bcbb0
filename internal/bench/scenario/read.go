package scenario

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/voskar-cloud/revstore/internal/bench/dataset"
	"github.com/voskar-cloud/revstore/internal/bench/load"
	"github.com/voskar-cloud/revstore/internal/bench/rpc"
	"github.com/voskar-cloud/revstore/internal/localcluster"
)

func (r *runner) runCatchUp() error {
	// The baseline step writes the rest of the backlog.
	if err := r.writeHistory("backlog", r.BacklogCount-int64(r.Durations[0].Seconds())*int64(r.Rates[0])); err != nil {
		return err
	}
	// The stalled watchers precede the lagging ones, whose memory the servers may release only slowly.
	return r.runAfterBaseline(1,
		r.newCatchUpStep("catch-up", 1),
		r.newStep("stalled", func(ctx context.Context, measurements load.Measurements) error {
			measurements["watcher_count"] = float64(r.StalledCount)
			return r.session.StartStalledWatchers(ctx, r.StalledCount)
		}),
		load.Step{Name: "stalled-close", Rate: r.Rates[0], Duration: time.Second},
		r.newCatchUpStep("lagging", r.LaggingCount),
		r.newStep("after", nil))
}

func (r *runner) newCatchUpStep(name string, watcherCount int) load.Step {
	return r.newActionStep(name, func(ctx context.Context, measurements load.Measurements) error {
		point := r.session.GetCatchUpPoint(r.BacklogCount)
		measurements["watcher_count"], measurements["revisions_behind"] = float64(watcherCount), float64(point.BacklogCount)
		return r.measureCatchUp(ctx, measurements, "current", func(ctx context.Context) error { return r.session.CatchUp(ctx, point, watcherCount) })
	})
}

// measureCatchUp measures the time until the clients are in state, or reports the timeout.
func (r *runner) measureCatchUp(ctx context.Context, measurements load.Measurements, state string, catchUp func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, r.CatchUpTimeout)
	defer cancel()
	err := measureSeconds(measurements, "seconds_until_"+state, func() error { return catchUp(ctx) })
	if errors.Is(err, context.DeadlineExceeded) {
		measurements["not_"+state+"_after_seconds"] = r.CatchUpTimeout.Seconds()
		return nil
	}
	return err
}

// newBoundedStep is newActionStep for an action that CatchUpTimeout bounds. In a distributed run the step outlasts that
// timeout, so that all shares keep the same schedule.
func (r *runner) newBoundedStep(name string, action load.Action) load.Step {
	step := r.newActionStep(name, action)
	if r.isDistributed {
		step.Duration, step.HasFixedDuration = r.CatchUpTimeout+time.Second, true
	}
	return step
}

// runAbsence interrupts the streams during the step absent, and measures their catch-up in a step with the given name.
func (r *runner) runAbsence(name string, absent load.Step, interrupt func() (resume func() error, err error)) error {
	var resume func() error
	absent.Action = func(ctx context.Context, _ load.Measurements) error {
		err := rpc.Sleep(ctx, faultDelay)
		if err == nil {
			resume, err = interrupt()
		}
		return err
	}
	return r.runAfterBaseline(1, absent, r.newBoundedStep(name, func(ctx context.Context, measurements load.Measurements) error {
		measurements["revisions_behind"] = float64(r.session.CountBacklog())
		err := resume()
		if err != nil {
			return err
		}
		return r.measureCatchUp(ctx, measurements, "current", r.session.WaitUntilCurrent)
	}), r.newStep("after", nil))
}

func (r *runner) suspendStreams(resumesOnOneEndpoint bool) (resume func() error) {
	resumeStreams := r.session.SuspendStreams(resumesOnOneEndpoint)
	return func() error {
		resumeStreams()
		return nil
	}
}

func (r *runner) runReconnect() error {
	absent := load.Step{Name: "disconnected", Rate: r.Rates[0], Duration: cmp.Or(r.Absence, 10*time.Second)}
	return r.runAbsence("reconnect", absent, func() (func() error, error) { return r.suspendStreams(true), nil })
}

func (r *runner) runResume() error {
	rate := r.getBacklogRate()
	if rate == 0 {
		return errors.New("scenario resume needs a positive --backlog-rate")
	}
	absent := load.Step{Name: "interrupted", Rate: rate, Duration: faultDelay + time.Duration(r.BacklogCount)*time.Second/time.Duration(rate), HasFixedDuration: true}
	return r.runAbsence("resume", absent, func() (func() error, error) {
		if len(r.target.GetProxyServers()) == 0 {
			return r.suspendStreams(false), nil
		}
		return func() error { return r.applyToProxies((*localcluster.Server).Resume) }, r.applyToProxies((*localcluster.Server).Pause)
	})
}

func (r *runner) applyToProxies(operation func(*localcluster.Server) error) (err error) {
	for _, proxy := range r.target.GetProxyServers() {
		err = errors.Join(err, operation(proxy))
	}
	return err
}

func (r *runner) runRelist() error {
	return r.runAfterBaseline(r.RepeatCount, r.newBoundedStep("relist", func(ctx context.Context, measurements load.Measurements) error {
		return r.measureCatchUp(ctx, measurements, "listed", r.session.Relist)
	}))
}

func (r *runner) runList() error {
	const pageSize = 500
	pastPoint, err := r.session.GetListPoint()
	if err != nil {
		return err
	}
	newListStep := func(name string, getPoint func() (load.ListPoint, error)) load.Step {
		return r.newActionStep(name, func(ctx context.Context, measurements load.Measurements) error {
			point, err := getPoint()
			if err != nil {
				return err
			}
			return measureSeconds(measurements, "list_seconds", func() error {
				keyCount, err := r.session.List(ctx, point, pageSize, dataset.AllResources)
				measurements["key_count"] = float64(keyCount)
				return err
			})
		})
	}
	return r.runAfterBaseline(r.RepeatCount,
		newListStep("list-current", r.session.GetListPoint),
		newListStep("list-past", func() (load.ListPoint, error) { return pastPoint, nil }))
}
