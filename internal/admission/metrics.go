package admission

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type decisionCounters struct{ admitted, delayed, refused prometheus.Counter }

type metrics struct {
	critical, foreground, background                  decisionCounters
	backgroundSeconds                                 *prometheus.CounterVec
	exemptSteps, expeditedProposals, droppedProposals prometheus.Counter
}

func (c *Controller) registerMetrics() {
	factory := promauto.With(c.config.Registerer)
	decisions := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "revstore_admission_decisions_total", Help: "Proposals and background steps that were admitted at once, expedited, delayed, refused, dropped or exempt.",
	}, []string{"class", "decision"})
	newCounters := func(class string) decisionCounters {
		return decisionCounters{
			decisions.WithLabelValues(class, "admitted"), decisions.WithLabelValues(class, "delayed"), decisions.WithLabelValues(class, "refused"),
		}
	}
	c.metrics = metrics{
		critical: newCounters("critical"), foreground: newCounters("foreground"), background: newCounters("background"),
		expeditedProposals: decisions.WithLabelValues("foreground", "expedited"),
		droppedProposals:   decisions.WithLabelValues("foreground", "dropped"),
		exemptSteps:        decisions.WithLabelValues("background", "exempt"),
		backgroundSeconds: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "revstore_admission_background_seconds_total", Help: "Time that was charged to the background share.",
		}, []string{"activity"}),
	}
	for _, activity := range []Activity{WatchCatchUp, Snapshot, Backup, Scan} {
		c.metrics.backgroundSeconds.WithLabelValues(string(activity))
	}
	addGauge := func(name, help string, getValue func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.advanceTime(c.config.Clock.ReadMonotonic())
			return getValue()
		})
	}
	addGauge("revstore_admission_queueing_delay_seconds", "Recent mean latency of writes above their base latency.",
		func() float64 { return c.signal.queueingDelay.Seconds() })
	addGauge("revstore_admission_base_latency_seconds", "Usual latency of writes.",
		func() float64 { return c.signal.baseLatency.Seconds() })
	addGauge("revstore_admission_write_window", "Writes in the log from which new ones wait.",
		func() float64 { return float64(c.windowCount.Load()) })
	addGauge("revstore_admission_write_limit", "Pending writes from which new ones are refused.",
		func() float64 { return float64(c.overload.getLimit(&c.signal)) })
	addGauge("revstore_admission_background_share", "Seconds of background work that are allowed per second.",
		func() float64 { return c.background.share })
}
