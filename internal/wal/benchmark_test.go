package wal_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/wal"
)

// BenchmarkSync measures Append and Sync on the real disk while each kind of file preparation runs beside them.
func BenchmarkSync(b *testing.B) {
	for _, groupBytes := range []int{4 << 10, 64 << 10} {
		for _, mode := range []string{"growing", "zeroed", "recycled"} {
			b.Run(fmt.Sprintf("%s/%d", mode, groupBytes), func(b *testing.B) {
				log, err := wal.Open(vfs.OS{}, b.TempDir(), wal.Options{})
				require.NoError(b, err)
				go func() {
					for mode != "growing" && log.Maintain() == nil {
						time.Sleep(20 * time.Millisecond)
					}
				}()
				var latencies []time.Duration
				for data := make([]byte, groupBytes); b.Loop(); {
					start, index := time.Now(), getLastIndex(log)+1
					require.NoError(b, errors.Join(log.Append(nil, []*raftpb.Entry{newEntry(index, 1, data)}), log.Sync()))
					latencies = append(latencies, time.Since(start))
					if mode == "recycled" {
						require.NoError(b, log.TruncatePrefix(index))
					}
				}
				require.NoError(b, log.Close())
				reportLatencies(b, latencies)
			})
		}
	}
}

// BenchmarkRetainedLog appends 100 MB/s to a log that is never truncated, as while a follower is away.
func BenchmarkRetainedLog(b *testing.B) {
	const interval = time.Millisecond
	log, err := wal.Open(vfs.OS{}, b.TempDir(), wal.Options{})
	require.NoError(b, err)
	go func() {
		for log.Maintain() == nil {
			time.Sleep(50 * time.Millisecond)
		}
	}()
	var latencies []time.Duration
	data, startTime := make([]byte, 100_000), time.Now()
	getDueTime := func(index int) time.Time { return startTime.Add(time.Duration(index) * interval) }
	for appendedCount := 0; appendedCount < b.N; {
		time.Sleep(time.Until(getDueTime(appendedCount)))
		for ; appendedCount < b.N && time.Now().After(getDueTime(appendedCount)); appendedCount++ {
			require.NoError(b, log.Append(nil, []*raftpb.Entry{newEntry(getLastIndex(log)+1, 1, data)}))
		}
		require.NoError(b, log.Sync())
		for len(latencies) < appendedCount {
			latencies = append(latencies, time.Since(getDueTime(len(latencies))))
		}
	}
	require.NoError(b, log.Close())
	reportLatencies(b, latencies)
}

func reportLatencies(b *testing.B, latencies []time.Duration) {
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-µs")
}
