package target

import (
	"context"
	"io/fs"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/prometheus/procfs"

	"github.com/voskar-cloud/revstore/internal/bench/result"
	"github.com/voskar-cloud/revstore/internal/localcluster"
)

type processCounters struct {
	cpuMillis, writtenBytes int64
}

// sampler holds the counters at the previous sample.
type sampler struct {
	host procfs.CPUStat

	mutex     sync.Mutex // Guards the maps, whose keys are process ids.
	processes map[int]processCounters
	proxies   map[int]ProxyMetrics
}

// SampleUsage returns the resource use of this machine and of the local processes since the previous call. Without a
// proc file system, and for a stopped process, only the disk size is set.
func (t *Target) SampleUsage() (usage result.Usage) {
	usage.HostBusyPermille, usage.HostStealPermille = t.sampler.sampleHost()
	for _, server := range t.getMemberServers() {
		usage.Nodes = append(usage.Nodes, t.sampler.sampleServer(server))
	}
	usage.Proxies = make([]result.NodeSample, t.config.ProxyCount)
	var group sync.WaitGroup
	for index := range usage.Proxies {
		group.Go(func() { usage.Proxies[index] = t.sampler.sampleProxy(t.Routes[index].Proxy) })
	}
	usage.Members = make([]result.MemberSample, len(t.stageSamplers))
	for index, member := range t.stageSamplers {
		group.Go(func() { usage.Members[index] = member.sampleStages() })
	}
	group.Wait()
	return usage
}

func (s *sampler) sampleHost() (busyPermille, stealPermille int) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	stat, err := fileSystem.Stat()
	if err != nil {
		return 0, 0
	}
	getBusySeconds := func(cpu procfs.CPUStat) float64 { return cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ }
	previous, current := s.host, stat.CPUTotal
	s.host = current
	busySeconds, stealSeconds := getBusySeconds(current)-getBusySeconds(previous), current.Steal-previous.Steal
	totalSeconds := busySeconds + stealSeconds + (current.Idle - previous.Idle) + (current.Iowait - previous.Iowait)
	if totalSeconds <= 0 {
		return 0, 0
	}
	return int(1000 * busySeconds / totalSeconds), int(1000 * stealSeconds / totalSeconds)
}

func (s *sampler) sampleServer(server *localcluster.Server) result.NodeSample {
	pid := server.GetPID()
	counters, anonymousBytes, isRunning := readProcess(pid)
	sample := result.NodeSample{DiskBytes: getAllocatedBytes(server.DataDirectory)}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isRunning {
		sample.CPUMillis = counters.cpuMillis - s.processes[pid].cpuMillis
		sample.WrittenBytes = counters.writtenBytes - s.processes[pid].writtenBytes
		sample.AnonymousBytes = anonymousBytes
		s.processes[pid] = counters
	}
	return sample
}

// sampleProxy leaves the received bytes to a later sample if the proxy does not answer.
func (s *sampler) sampleProxy(proxy *localcluster.Proxy) result.NodeSample {
	sample, pid := s.sampleServer(&proxy.Server), proxy.GetPID()
	metrics, err := ReadProxyMetrics(context.Background(), proxy)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil {
		sample.ReceivedBytes = metrics.ReceivedBytes - s.proxies[pid].ReceivedBytes
		s.proxies[pid] = metrics
	}
	sample.DiskBytes = s.proxies[pid].DiskBytes // Its files are unlinked, so its directory does not show them.
	return sample
}

func readProcess(pid int) (counters processCounters, anonymousBytes int64, isRunning bool) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return counters, 0, false
	}
	stat, statError := process.Stat()
	status, statusError := process.NewStatus()
	io, _ := process.IO() // Absent from kernels without I/O accounting.
	return processCounters{int64(stat.CPUTime() * 1000), int64(io.WriteBytes)}, int64(status.RssAnon), statError == nil && statusError == nil
}

// getAllocatedBytes counts allocated blocks, so preallocated space is included. It skips files that
// vanish during the walk.
func getAllocatedBytes(directory string) (totalBytes int64) {
	const blockBytes = 512
	seenInodes := map[uint64]bool{}
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			if stat := info.Sys().(*syscall.Stat_t); !seenInodes[stat.Ino] {
				seenInodes[stat.Ino] = true
				totalBytes += stat.Blocks * blockBytes
			}
		}
		return nil
	})
	return totalBytes
}
