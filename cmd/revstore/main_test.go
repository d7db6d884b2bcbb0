package main

import (
	"os"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/node"
)

func TestAlternativeSpellingsOfFlagsTakeEffect(t *testing.T) {
	t.Parallel()
	flags := newServeCommand().Flags()
	require.NoError(t, flags.Parse([]string{
		"--experimental-watch-progress-notify-interval=5s", "--history-retention=1H 30M", "--quota-backend-bytes=8 GiB",
	}))
	require.Equal(t, "1h30m0s", flags.Lookup("history-retention").Value.String())
	require.Equal(t, "8589934592", flags.Lookup("quota-backend-bytes").Value.String())
	require.Equal(t, "5s", flags.Lookup("watch-progress-notify-interval").Value.String())
	require.Empty(t, node.ListIgnoredFlags(flags))
}

func TestAmbiguousUnitIsRefused(t *testing.T) {
	t.Parallel()
	for _, argument := range []string{"--history-retention=6M", "--quota-backend-bytes=1,5GiB", "--memory-budget=1,5GiB"} {
		require.ErrorContains(t, newServeCommand().Flags().Parse([]string{argument}), "ambiguous", argument)
	}
}

func TestManualListsEveryFlag(t *testing.T) {
	t.Parallel()
	manual := readManualPage(t, "configuration.md")
	newServeCommand().Flags().VisitAll(func(flag *pflag.Flag) {
		require.Contains(t, manual, "`--"+flag.Name+"`")
	})
}

func TestManualListsEveryProxyFlag(t *testing.T) {
	t.Parallel()
	manual := readManualPage(t, "proxy.md") + readManualPage(t, "configuration.md")
	newProxyCommand().Flags().VisitAll(func(flag *pflag.Flag) {
		require.Contains(t, manual, "`--"+flag.Name+"`")
	})
}

func readManualPage(t *testing.T, fileName string) string {
	content, err := os.ReadFile("../../docs/" + fileName)
	require.NoError(t, err)
	return string(content)
}
