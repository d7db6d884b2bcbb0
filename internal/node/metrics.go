package node

import (
	"runtime"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/voskar-cloud/revstore/internal/buildinfo"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

// registerProcessMetrics exports the build and the clock of a member or a proxy.
func registerProcessMetrics(registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "revstore_build_info", Help: "1, with the build's version and that of Go as labels.",
		ConstLabels: prometheus.Labels{"version": buildinfo.GetVersion(), "goversion": runtime.Version()},
	}).Set(1)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "revstore_time_seconds", Help: "The wall clock, in Unix time."},
		func() float64 { return float64(time.Now().UnixMicro()) / 1e6 })
}

// registerSetupMetrics exports the settings of a member that "revctl doctor" checks.
func (n *node) registerSetupMetrics(registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	verifiable := factory.NewGauge(prometheus.GaugeOpts{
		Name: "revstore_disk_verifiable", Help: "1 if the file system lets a member vote at once after a crash of its process.",
	})
	if _, err := (vfs.OS{}).GetIdentity(n.config.DataDirectory); err == nil {
		verifiable.Set(1)
	}
	volatile := factory.NewGauge(prometheus.GaugeOpts{
		Name: "revstore_disk_volatile", Help: "1 if --data-dir is in memory, as on tmpfs, and is lost at a reboot.",
	})
	if vfs.IsInMemory(n.config.DataDirectory) {
		volatile.Set(1)
	}
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "revstore_data_directory_info", Help: "1, with --data-dir as a label.",
		ConstLabels: prometheus.Labels{"path": strings.ToValidUTF8(n.config.DataDirectory, "?")},
	}).Set(1)
}
