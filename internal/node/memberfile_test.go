package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMemberFileCanUseStateDirectoryOfSystemd(t *testing.T) {
	t.Setenv("STATE_DIRECTORY", "/var/lib/revstore:/var/lib/revstore-members")
	var config Config
	config.DataDirectory = "/var/lib/revstore/"
	directories, err := config.listMemberFileDirectories()
	require.NoError(t, err)
	require.Equal(t, []string{"/var/lib", "/var/lib/revstore-members"}, directories)
}
