package node

import (
	"os"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/procfs"

	"github.com/voskar-cloud/revstore/internal/buildinfo"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

// registerProcessMetrics exports the build, the clock and the processor time of a member or a proxy.
func registerProcessMetrics(registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "revstore_build_info", Help: "1, with the build's version and that of Go as labels.",
		ConstLabels: prometheus.Labels{"version": buildinfo.GetVersion(), "goversion": runtime.Version()},
	}).Set(1)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "revstore_time_seconds", Help: "The wall clock, in Unix time."},
		func() float64 { return float64(time.Now().UnixMicro()) / 1e6 })
	addCounter := func(name, help string, getSeconds func() float64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, getSeconds)
	}
	addCounter("revstore_cpu_user_seconds_total", "Processor time outside the kernel.",
		func() float64 { return time.Duration(readUsage().Utime.Nano()).Seconds() })
	addCounter("revstore_cpu_kernel_seconds_total", "Processor time in the kernel.",
		func() float64 { return time.Duration(readUsage().Stime.Nano()).Seconds() })
	addCounter("revstore_cpu_wait_seconds_total", "Time that runnable threads waited for a processor, on Linux.",
		readProcessorWaitSeconds)
}

func readUsage() *syscall.Rusage {
	usage := new(syscall.Rusage)
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, usage) // It fails only for invalid arguments.
	return usage
}

// readProcessorWaitSeconds covers the existing threads. Go ends a thread only with a goroutine that is locked to it.
func readProcessorWaitSeconds() (seconds float64) {
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		statistics, _ := thread.Schedstat()
		seconds += time.Duration(statistics.WaitingNanoseconds).Seconds()
	}
	return seconds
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
