package mirror_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

func TestMirrorErasesExpiredValues(t *testing.T) {
	const secret = "kq3Zr8Lw1Xv7"
	f := newFixture(t, 400<<10)
	f.selectRanges(allKeys)
	f.requireLoads(1)
	f.putValue("key/secret", secret)
	f.writeRandomValues(50)
	isSecretOnDiskAfter := func(duration time.Duration) bool {
		for end := f.clock.now + duration; f.clock.now < end; {
			f.clock.now += 5 * time.Minute
			f.requireLoads(0)
		}
		return slices.ContainsFunc(f.disk.ListFiles(), func(path string) bool {
			content, err := vfs.ReadFile(f.disk, path)
			require.NoError(t, err)
			return bytes.Contains(content, []byte(secret))
		})
	}
	require.True(t, isSecretOnDiskAfter(20*time.Minute))
	f.putValue("key/secret", "")
	require.False(t, isSecretOnDiskAfter(mvcc.ErasureInterval))
}

func TestOneMaintenanceStepBringsManyCopiesWithinTheBudget(t *testing.T) {
	const rangeCount, maxDiskBytes = 40, 200 << 10
	f := newFixture(t, maxDiskBytes)
	var ranges []kv.Range
	for index := range rangeCount {
		ranges = append(ranges, kv.Range{Start: []byte(formatKey(index * 20)), End: []byte(formatKey(index*20 + 19))})
	}
	f.selectRanges(ranges...)
	f.requireLoads(rangeCount)
	f.writeRandomValues(rangeCount * 20)
	require.NoError(t, f.exchangeMessages())
	var err error
	for err == nil {
		_, err = f.Maintain()
	}
	require.ErrorContains(t, err, "budget")
	require.NoError(t, f.exchangeMessages())
	require.NoError(t, f.finishMaintenance(), "no further copy exceeds the budget")
}
