package mvcc_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

func TestDeletedValueIsErasedAfterTheWindow(t *testing.T) {
	const secret, retention = "kq3Zr8Lw1Xv7", time.Minute
	for name, test := range map[string]struct {
		writeCount   int
		erasureDelay time.Duration
	}{
		"idle after the deletion": {0, mvcc.ErasureInterval},
		"idle after a later put":  {1, 2 * retention},
		"never idle":              {1000, mvcc.ErasureInterval},
	} {
		t.Run(name, func(t *testing.T) {
			disk := memfs.New(0)
			engine, err := segment.Open(disk, "/data")
			require.NoError(t, err)
			defer func() { require.NoError(t, engine.Close()) }()
			f := newFixtureOn(t, engine)
			defer f.Close()
			isSecretOnDisk := func() bool {
				require.NoError(t, engine.Checkpoint(f.MarshalState())())
				for hasMore := true; hasMore; {
					hasMore, err = engine.Maintain()
					require.NoError(t, err)
				}
				return slices.ContainsFunc(disk.ListFiles(), func(path string) bool {
					content, err := vfs.ReadFile(disk, path)
					require.NoError(t, err)
					return bytes.Contains(content, []byte(secret))
				})
			}
			f.execute(mvcc.EncodeClusterVersion(clusterversion.V3))
			f.execute(mvcc.EncodePolicy(mvcc.Policy{Retention: retention}))
			f.write(newPut("secret", secret))
			f.write(newDelete("secret", ""))
			require.True(t, isSecretOnDisk())
			for index := 0; f.elapsed < test.erasureDelay; index++ {
				if index < test.writeCount {
					f.write(newPut("other", ""))
				}
				if notice := f.BuildCommitNotice(); notice != nil {
					f.execute(notice)
				}
				f.advanceTime(retention / 2)
			}
			require.False(t, isSecretOnDisk())
			require.NotZero(t, f.GetErasureIndex())
		})
	}
}

func TestWindowThatStopsAfterEachWriteStartsFewErasures(t *testing.T) {
	f := newFixture(t)
	f.execute(mvcc.EncodeClusterVersion(clusterversion.V3))
	f.execute(mvcc.EncodePolicy(mvcc.Policy{Retention: time.Second}))
	erasureIndexes := map[uint64]bool{}
	for f.elapsed < 15*time.Minute {
		if f.elapsed < 5*time.Minute {
			f.write(newPut("key", ""))
		}
		for range 3 {
			if notice := f.BuildCommitNotice(); notice != nil {
				f.execute(notice)
			}
			f.advanceTime(2 * time.Second)
			erasureIndexes[f.GetErasureIndex()] = true
		}
	}
	delete(erasureIndexes, 0)
	require.Len(t, erasureIndexes, 2, "expected one erasure at the first stop, and one for all later ones")
}

// Clients keep deleting small keys, so the window never stops.
func TestDeletedValuesAreFreedUnderFewWrites(t *testing.T) {
	const retention, valueBytes = 10 * time.Minute, 2 << 20
	for name, test := range map[string]struct {
		hasAlarm bool
		maxDelay time.Duration
	}{"out of space": {true, retention * 11 / 10}, "with space": {false, retention * 21 / 10}} {
		t.Run(name, func(t *testing.T) {
			engine, err := segment.Open(memfs.New(0), "/data")
			require.NoError(t, err)
			defer func() { require.NoError(t, engine.Close()) }()
			f := newFixtureOn(t, engine)
			defer f.Close()
			f.execute(mvcc.EncodeClusterVersion(clusterversion.Max))
			f.execute(mvcc.EncodePolicy(mvcc.Policy{Retention: retention}))
			f.putKeys("event", 1000, "", 0)
			value := make([]byte, valueBytes)
			_, _ = rand.NewChaCha8([32]byte{}).Read(value)
			f.write(newPut("large", string(value)))
			if test.hasAlarm {
				f.execute(mvcc.EncodeAlarm(&pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE}))
			}
			deletedCount := 0
			deleteEvents := func(duration time.Duration) {
				for endTime := f.elapsed + duration; f.elapsed < endTime; deletedCount++ {
					f.write(newDelete(fmt.Sprintf("event%06d", deletedCount), ""))
					f.execute(f.BuildCommitNotice())
					f.advanceTime(10 * time.Second)
				}
				require.NoError(t, engine.Checkpoint(f.MarshalState())())
				for hasMore := true; hasMore; {
					hasMore, err = engine.Maintain()
					require.NoError(t, err)
				}
			}
			deleteEvents(retention * 3 / 2)
			require.Greater(t, engine.GetStats().DiskBytes, int64(valueBytes))
			f.write(newDelete("large", ""))
			deleteEvents(test.maxDelay)
			require.Less(t, engine.GetStats().DiskBytes, int64(valueBytes/2))
		})
	}
}
