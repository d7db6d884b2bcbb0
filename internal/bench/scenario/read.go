package scenario

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/internal/bench/dataset"
	"github.com/voskar-cloud/revstore/internal/bench/load"
	"github.com/voskar-cloud/revstore/internal/bench/rpc"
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
		return r.measureCatchUp(ctx, measurements, func(ctx context.Context) error { return r.session.CatchUp(ctx, point, watcherCount) })
	})
}

func (r *runner) measureCatchUp(ctx context.Context, measurements load.Measurements, catchUp func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, r.CatchUpTimeout)
	defer cancel()
	err := measureSeconds(measurements, "seconds_until_current", func() error { return catchUp(ctx) })
	if errors.Is(err, context.DeadlineExceeded) {
		measurements["not_current_after_seconds"] = r.CatchUpTimeout.Seconds()
		return nil
	}
	return err
}

func (r *runner) runReconnect() error {
	var resume func(context.Context) error
	disconnected := r.newStep("disconnected", func(ctx context.Context, _ load.Measurements) (err error) {
		if err = rpc.Sleep(ctx, faultDelay); err == nil {
			resume, err = r.session.SuspendStreams(slices.Concat(r.target.WatchEndpoints, r.target.Endpoints)[0])
		}
		return err
	})
	disconnected.Duration = cmp.Or(r.Absence, 10*time.Second)
	return r.runAfterBaseline(1, disconnected, r.newActionStep("reconnect", func(ctx context.Context, measurements load.Measurements) error {
		return r.measureCatchUp(ctx, measurements, resume)
	}), r.newStep("after", nil))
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
