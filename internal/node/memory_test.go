package node

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

func TestGoMemoryLimitFollowsBudget(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(32))
	detected, err := applyMemoryBudget(0)
	require.NoError(t, err)
	require.InEpsilon(t, 0.9*float64(detected), debug.SetMemoryLimit(-1), 0.001)

	configured, err := applyMemoryBudget(2e9)
	require.NoError(t, err)
	require.EqualValues(t, 2e9, configured)
	require.EqualValues(t, 1.8e9, debug.SetMemoryLimit(-1))
	require.LessOrEqual(t, runtime.GOMAXPROCS(0), 14)
}

func TestMemoryBudgetFlagHasMinimum(t *testing.T) {
	var config Config
	flags := pflag.NewFlagSet("serve", pflag.ContinueOnError)
	config.RegisterFlags(flags)
	for _, value := range []string{"0", "256MiB", "2Gi", "1.5 GB"} {
		require.NoError(t, flags.Set("memory-budget", value))
		require.NoError(t, config.Validate(), value)
	}
	for _, value := range []string{"512", "-1GiB"} {
		require.NoError(t, flags.Set("memory-budget", value))
		require.ErrorContains(t, config.Validate(), "256MiB or more", value)
	}
}
