package simulation

import (
	"flag"
	"io"
	"maps"
	"os"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	firstSeed   = flag.Uint64("seed", 0, "first seed to run")
	seedCount   = flag.Uint64("seeds", 300, "number of seeds to run")
	seedStep    = flag.Uint64("seed-step", 1, "distance between the seeds to run")
	maxFailed   = flag.Int64("max-failures", 5, "number of failed seeds after which the run stops")
	stopPattern = flag.String("failure-pattern", "", "regular expression for the failures that count toward -max-failures")
	isTraced    = flag.Bool("replay", false, "run only the first seed, and print its faults and the members' logs")
)

func TestMain(m *testing.M) {
	// The live heap is tiny, so without a ballast the collector would run hundreds of times a second.
	ballast := make([]byte, 64<<20)
	exitCode := m.Run()
	runtime.KeepAlive(ballast)
	os.Exit(exitCode)
}

func getTraceWriter() io.Writer {
	if *isTraced {
		return os.Stdout
	}
	return nil
}

func TestSeeds(t *testing.T) {
	if *isTraced {
		*seedCount = 1
	}
	var (
		group         sync.WaitGroup
		startedCount  atomic.Uint64
		failedCount   atomic.Int64
		mutex         sync.Mutex
		counts        = map[string]int{}
		totalDuration time.Duration
	)
	pattern := regexp.MustCompile(*stopPattern)
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() {
			for number := startedCount.Add(1); number <= *seedCount && failedCount.Load() < *maxFailed; number = startedCount.Add(1) {
				seed := *firstSeed + (number-1)**seedStep
				result, err := Run(seed, getTraceWriter())
				if err != nil {
					t.Errorf("-seed %d -replay: %v", seed, err)
					if pattern.MatchString(err.Error()) {
						failedCount.Add(1)
					}
				}
				mutex.Lock()
				for name, count := range result.Counts {
					counts[name] += count
				}
				totalDuration += result.Duration
				mutex.Unlock()
			}
		})
	}
	group.Wait()
	t.Logf("simulated %v", totalDuration.Round(time.Second))
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%10d %s", counts[name], name)
	}
}

func TestSeedIsReplayable(t *testing.T) {
	for seed := range uint64(10) {
		first, _ := Run(seed, nil)
		second, _ := Run(seed, io.Discard)
		require.Equal(t, first, second, "seed %d", seed)
	}
}
