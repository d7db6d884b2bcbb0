package target

import (
	"io/fs"
	"path/filepath"
	"syscall"

	"github.com/prometheus/procfs"

	"github.com/voskar-cloud/revstore/internal/bench/result"
)

type processCounters struct {
	cpuMillis, writtenBytes int64
}

// SampleNodes returns each local member's resource use since the previous call. Without a proc file
// system, and for a stopped member, only the disk size is set.
func (t *Target) SampleNodes() (samples []result.NodeSample) {
	if t.Cluster == nil {
		return nil
	}
	previous := t.counters
	t.counters = map[int]processCounters{}
	for _, member := range t.Cluster.GetMembers() {
		sample, pid := result.NodeSample{DiskBytes: getAllocatedBytes(member.DataDirectory)}, member.GetPID()
		if counters, anonymousBytes, isRunning := readProcess(pid); isRunning {
			t.counters[pid] = counters
			sample.CPUMillis = counters.cpuMillis - previous[pid].cpuMillis
			sample.WrittenBytes = counters.writtenBytes - previous[pid].writtenBytes
			sample.AnonymousBytes = anonymousBytes
		}
		samples = append(samples, sample)
	}
	return samples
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
