package revctl_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/localcluster"
)

func TestReasonIsRecordedInAuditLine(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putNamespace("shop", "shop")
	term.putConfigMap("shop/settings", "", "")
	term.putValue("/config/color", "blue")
	term.deletePrefix("/")
	term.requireFailure("expected at most 1024", "undelete /config/color --yes --reason %s", strings.Repeat("x", 1025))
	require.Empty(t, term.listValues("/"))

	for target, reason := range map[string]string{"/config/color": "INC-7 für\nlevel=ERROR", "namespace/shop": "INC-8"} {
		result := runCommand(t, nil, "undelete", target, "--yes", "--wait=0", "--reason", reason,
			"--endpoints", term.cluster.GetEndpoints()[0])
		require.Zero(t, result.exitCode)
	}
	log, err := os.ReadFile(term.cluster.GetMembers()[0].LogPath)
	require.NoError(t, err)
	require.Regexp(t, `msg=audit method=Restore .* reason="INC-7 für\\nlevel=ERROR" .*/config/color`, string(log))
	require.Regexp(t, `msg=audit method=Restore .* reason=INC-8 .*/registry/namespaces/shop`, string(log))
}
