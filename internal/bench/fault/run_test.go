//go:build linux

package fault_test

import (
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/bench/fault"
	"github.com/voskar-cloud/revstore/internal/bench/load"
	"github.com/voskar-cloud/revstore/internal/bench/result"
	"github.com/voskar-cloud/revstore/internal/bench/target"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func TestGuaranteesHoldUnderFaults(t *testing.T) {
	binary := clustertest.BuildProgram(t, "revstore")
	var subtests sync.WaitGroup // They mostly sleep, so the limit of t.Parallel would only slow them.
	defer subtests.Wait()
	proxyCounts := map[string]int{"proxies": 3}
	for name, faultNames := range map[string][]string{
		"processes":         {"kill", "kill-all", "stop", "pause"},
		"network and disks": {"partition", "wipe", "rollback-in-quorum"},
		"slow members":      {"slow-cpu", "slow-link"},
		"proxies":           {"kill", "proxy-wipe", "proxy-pause", "proxy-partition"},
	} {
		subtests.Go(func() {
			t.Run(name, func(t *testing.T) {
				logger := slog.New(slog.NewTextHandler(t.Output(), nil))
				record, err := fault.Run(t.Context(), fault.Config{
					Target: target.Config{Local: localcluster.Config{Binary: binary, MemberCount: 3, Directory: t.TempDir()}, Logger: logger},
					Load: load.Config{
						Settings: result.Settings{
							Workload: load.StormMixed, ObjectCount: 1000, ResourceCount: 2, ConnectionCount: 3, StreamCount: 9, ShareCount: 1,
						},
						Prefix: "/test", Seed: 1, ListInterval: 5 * time.Second, LeaseTTL: time.Hour,
						RequestTimeout: 15 * time.Second, MaxInFlight: 10000, Logger: logger,
					},
					Rate: 50, Duration: time.Second, FaultNames: faultNames, ProxyCount: proxyCounts[name],
				})
				require.NoError(t, err)
				require.GreaterOrEqual(t, len(record.Injections), len(faultNames))
				require.NotEmpty(t, record.Log)
				require.NotEmpty(t, record.RangeReads)
				t.Log(record.Describe())
			})
		})
	}
}
