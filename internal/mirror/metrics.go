package mirror

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/voskar-cloud/revstore/internal/kv"
)

type metrics struct {
	heldEvents, unheldEvents       eventMetrics
	rejectedResponses, failedLoads prometheus.Counter
	resumedScans                   prometheus.Counter
	pendingLoads                   prometheus.Gauge
}

type eventMetrics struct{ eventCount, sizeBytes prometheus.Counter }

func (m eventMetrics) addEvent(encodedBytes int) {
	m.eventCount.Inc()
	m.sizeBytes.Add(float64(encodedBytes))
}

func (c *Cache) registerMetrics() {
	factory := promauto.With(c.config.Registerer)
	addCounter := func(name, help string, labels prometheus.Labels) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help, ConstLabels: labels})
	}
	addEventMetrics := func(isHeld string) eventMetrics {
		labels := prometheus.Labels{"held": isHeld}
		return eventMetrics{
			addCounter("revstore_proxy_events_total", "Events received on the delta stream.", labels),
			addCounter("revstore_proxy_event_bytes_total", "Size of the events received on the delta stream.", labels),
		}
	}
	c.metrics = metrics{
		heldEvents:        addEventMetrics("true"),
		unheldEvents:      addEventMetrics("false"),
		rejectedResponses: addCounter("revstore_proxy_rejected_responses_total", "Responses that could not be applied, which drops all copies.", nil),
		failedLoads:       addCounter("revstore_proxy_failed_loads_total", "Loads of a range that failed or exceeded the budget.", nil),
		resumedScans:      addCounter("revstore_proxy_resumed_scans_total", "Reads of upstream history that continued with events that were read ahead.", nil),
		pendingLoads:      factory.NewGauge(prometheus.GaugeOpts{Name: "revstore_proxy_pending_loads", Help: "Watched ranges that are being loaded, or wait for that."}),
	}
	addGauge := func(name, help string, getValue func(usage) int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			_, total := c.measureUsage(kv.Range{})
			return float64(getValue(total))
		})
	}
	addGauge("revstore_proxy_held_ranges", "Ranges of which the proxy has a copy.", func(usage) int64 { return int64(len(c.mirrors.Load().mirrors)) })
	addGauge("revstore_proxy_held_keys", "Keys in the held ranges.", func(total usage) int64 { return total.keyCount })
	addGauge("revstore_proxy_memory_bytes", "Estimated memory of the held ranges.", func(total usage) int64 { return total.memoryBytes })
	addGauge("revstore_proxy_disk_bytes", "Size of the files of the held ranges.", func(total usage) int64 { return total.diskBytes })
}
