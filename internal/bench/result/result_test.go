package result_test

import (
	"bytes"
	"encoding/xml"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/voskar-cloud/revstore/internal/bench/result"
)

func TestHistogramQuantileIsUpperBoundWithinOneBucket(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		samples := rapid.SliceOfN(rapid.IntRange(0, 500e6), 1, 300).Draw(t, "micros")
		var histogram, decoded result.Histogram
		for _, sample := range samples {
			histogram.Record(time.Duration(sample)*time.Microsecond, 3)
		}
		text, err := histogram.MarshalText()
		require.NoError(t, err)
		require.NoError(t, decoded.UnmarshalText(text))
		actual := decoded.Summarize()
		slices.Sort(samples)
		expected := float64(samples[int(math.Ceil(0.99*float64(len(samples))))-1]) / 1000
		require.GreaterOrEqual(t, actual.P99Millis, expected)
		require.LessOrEqual(t, actual.P99Millis, expected*1.032)
		require.Equal(t, float64(slices.Max(samples))/1000, actual.MaxMillis)
		require.EqualValues(t, 3*len(samples), actual.Count)
	})
}

func FuzzHistogramUnmarshalText(f *testing.F) {
	f.Add([]byte("0000000007200720000")) // Its count is rounded up as a float64.
	f.Add([]byte("6AcBAgME"))
	f.Fuzz(func(t *testing.T, text []byte) {
		var histogram result.Histogram
		if histogram.UnmarshalText(text) == nil {
			latency := histogram.Summarize()
			require.LessOrEqual(t, latency.P50Millis, latency.MaxMillis)
		}
	})
}

// newShares returns two shares that each wrote one event to the one resource, and watched it.
func newShares(secondCount int) (shares []*result.Share) {
	for index := range 2 {
		share := &result.Share{
			Version: result.FormatVersion, Index: index, StartRevision: 5,
			Settings:     result.Settings{ResourceCount: 1, StreamCount: 2, ShareCount: 2},
			Written:      []result.Digest{{EventCount: 1, Content: 10, Deleted: 1}},
			Streams:      []result.StreamRecord{{Index: index, HasPrevious: true, Digest: result.Digest{EventCount: 2, Content: 20, Revisions: 7, Deleted: 2}}},
			InitialState: result.State{KeyCount: 1, Hash: 3}, ListedStates: []result.State{{KeyCount: 2, Hash: 6}},
			Steps: []*result.StepRecord{{Name: result.LoadStepName, Rate: 100, EndSecond: secondCount, StallMillis: 300 - 100*int64(index)}},
		}
		for range secondCount {
			share.Timeline = append(share.Timeline, new(result.SecondRecord))
		}
		share.Timeline[0].Delivery.Record(time.Duration(1+index)*time.Millisecond, 1)
		shares = append(shares, share)
	}
	return shares
}

func mergeShares(shares []*result.Share) (*result.Result, error) {
	var merger result.Merger
	for _, share := range shares {
		if err := merger.Add(share); err != nil {
			return nil, err
		}
	}
	return merger.Finish()
}

func TestMergeAddsShares(t *testing.T) {
	merged, err := mergeShares(newShares(2))
	require.NoError(t, err)
	require.Equal(t, 100, merged.Capacity)
	require.EqualValues(t, 200, merged.Steps[0].LongestStallMillis)
	require.EqualValues(t, 2, merged.Steps[0].Delivery.Count)
	require.Equal(t, 2.0, merged.Steps[0].WorstSecondDeliveryP99Millis)

	merged.Label = "<etcd & co>"
	var svg bytes.Buffer
	require.NoError(t, result.WritePlot(&svg, []*result.Result{merged}))
	var document struct {
		Texts   []string   `xml:"text"`
		Circles []struct{} `xml:"circle"`
	}
	require.NoError(t, xml.Unmarshal(svg.Bytes(), &document))
	require.Subset(t, document.Texts, []string{merged.Label, "100", "50"})
	require.Len(t, document.Circles, 1)
}

func TestMergeRejectsInconsistentShares(t *testing.T) {
	for expected, change := range map[string]func(*result.Share){
		"received 3 events":        func(share *result.Share) { share.Streams[0].Digest.EventCount++ },
		"acknowledged writes":      func(share *result.Share) { share.Written[0].Content++ },
		"wrong prev_kv":            func(share *result.Share) { share.Streams[0].Digest.Deleted++ },
		"at different revisions":   func(share *result.Share) { share.Streams[0].Digest.Revisions++ },
		"a list implies":           func(share *result.Share) { share.ListedStates[0].Hash++ },
		"started at revision":      func(share *result.Share) { share.StartRevision++ },
		"given twice":              func(share *result.Share) { share.Index = 0 },
		"has settings":             func(share *result.Share) { share.Settings.StartTime = time.Now() },
		"other rates or durations": func(share *result.Share) { share.Steps[0].Rate++ },
		"have 1 streams":           func(share *result.Share) { share.Streams = nil },
		"malformed":                func(share *result.Share) { share.Timeline = nil },
	} {
		shares := newShares(1)
		change(shares[1])
		_, err := mergeShares(shares)
		require.ErrorContains(t, err, expected)
	}
}

func TestMergeNamesEveryMissingShare(t *testing.T) {
	share := newShares(1)[1]
	share.Settings.ShareCount = 4
	_, err := mergeShares([]*result.Share{share})
	require.EqualError(t, err, "3 of 4 shares are missing, with the indexes [0 2 3]")
}

// One of 300 shares of 8,000 writes/s times about 27 writes and 45 deliveries a second.
func TestShareFilesOfLongDistributedRunStayUnder50MB(t *testing.T) {
	share, random := newShares(30 * 60)[0], rand.New(rand.NewPCG(1, 1))
	drawLatency := func() time.Duration { return time.Duration(4e6 * math.Exp(0.6*random.NormFloat64())) }
	for _, second := range share.Timeline {
		for range 27 {
			second.Write.Record(drawLatency(), 1)
		}
		for range 45 {
			second.Delivery.Record(drawLatency(), 3)
		}
		second.GeneratorCPUMillis = random.Int64N(100)
	}
	path := filepath.Join(t.TempDir(), "share")
	require.NoError(t, result.WriteShare(path, share))
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	t.Logf("%d bytes per share", len(data))
	require.Less(t, 300*len(data), 50_000_000)

	decoded, err := result.ReadShare(path)
	require.NoError(t, err)
	require.Equal(t, share.Timeline[7].Write.Summarize(), decoded.Timeline[7].Write.Summarize())
	require.NoError(t, os.WriteFile(path, data[:len(data)-1], 0o600))
	_, err = result.ReadShare(path)
	require.ErrorContains(t, err, path)
}
