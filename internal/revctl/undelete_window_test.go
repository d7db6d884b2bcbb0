package revctl_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// deleteTwoKeys deletes /old and then /new, and returns a function that moves the window past the first deletion.
func deleteTwoKeys(t *testing.T, term *terminal) (expireFirstDeletion func()) {
	term.putValue("/old", "value")
	term.deletePrefix("/old")
	revision := term.putValue("/new", "value")
	term.deletePrefix("/new")
	return func() {
		_, err := client.Wrap(term.client).Purge(clustertest.NewContext(t), revision)
		assert.NoError(t, err)
	}
}

func TestUndeleteWritesNothingIfPlannedDeletionExpiresDuringConfirmation(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	result := term.executeCommand(callbackReader{strings.NewReader("y\n"), deleteTwoKeys(t, term)}, "undelete / --prefix")
	require.Equal(t, 1, result.exitCode)
	require.Contains(t, result.stderr, `"/old" has left the history window`)
	require.Empty(t, term.listValues("/"))
}

func TestUndeleteWritesNothingIfPlannedDeletionExpiresJustBeforeItsWrite(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	expireFirstDeletion := deleteTwoKeys(t, term)
	relay := clustertest.StartProxy(t, term.cluster.GetEndpoints()[0], clustertest.ProxyHooks{EditRequest: func(request proto.Message) {
		if restore, isRestore := request.(*historypb.RestoreRequest); isRestore && !restore.DryRun {
			expireFirstDeletion()
		}
	}})
	result := term.executeOnEndpoints([]string{relay}, nil, "undelete / --prefix --yes")
	require.Equal(t, 1, result.exitCode)
	require.Contains(t, result.stderr, `"/old" has left the history window`)
	require.Empty(t, term.listValues("/"))
}
