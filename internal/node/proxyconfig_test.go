package node

import (
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

func TestProxyRefusesDiskBudgetWithMissingUnit(t *testing.T) {
	validateBudget := func(budget string) error {
		var config ProxyConfig
		flags := pflag.NewFlagSet("proxy", pflag.ContinueOnError)
		config.RegisterFlags(flags)
		require.NoError(t, flags.Parse([]string{"--endpoints=127.0.0.1:1", "--disk-budget=" + budget}))
		return config.Validate()
	}
	require.ErrorContains(t, validateBudget("16"), "--disk-budget is 16 bytes")
	require.NoError(t, validateBudget("0"))
	require.NoError(t, validateBudget("1MB"))
}
