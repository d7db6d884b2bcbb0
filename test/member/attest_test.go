package member

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

// runSuggestedAttest waits until "revctl status" suggests statement for member, and runs the command that it prints.
func (c *testCluster) runSuggestedAttest(member *localcluster.Member, statement string) {
	c.T.Helper()
	pattern := regexp.MustCompile(`(?m)run: revctl (member attest ` + statement + ` --endpoints ` + regexp.QuoteMeta(member.ClientURL) + `(?: --latest-copy)?)$`)
	processtest.WaitUntilSucceeds(c.T, func() error {
		output, _ := c.RunRevctl("status", "--endpoints", member.ClientURL) // It fails without a leader.
		match := pattern.FindStringSubmatch(output)
		if match == nil {
			return fmt.Errorf("status does not match %s:\n%s", pattern, output)
		}
		_, err := c.RunRevctl(append(strings.Fields(match[1]), "--yes")...)
		return err
	})
}

func (c *testCluster) requireWriteFails(member *localcluster.Member) {
	c.T.Helper()
	ctx, cancel := context.WithTimeout(c.Context, time.Second)
	defer cancel()
	require.Error(c.T, c.PutNewKey(ctx, c.NewClient(member)))
}

// A copied directory is unverified, like any directory after a power loss.
func TestAttestOfIntactDisksResumesBareMajority(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{MemberCount: 3})
	returning, absent := cluster.Members[:2], cluster.Members[2]
	cluster.WriteKeys(returning[0], 10)
	cluster.ApplyToEach((*localcluster.Member).Kill, cluster.Members...)
	for _, member := range returning {
		currentCopy := t.TempDir()
		processtest.CopyDirectory(t, member.DataDirectory, currentCopy)
		diskFaults["copied back"](t, member.DataDirectory, currentCopy)
	}
	cluster.ApplyToEach(startMember, returning...)

	for _, member := range returning {
		cluster.requireWriteFails(member)
		processtest.WaitUntilLogged(t, member.LogPath, "--latest-copy")
		_, err := cluster.RunRevctl("member", "attest", "--disk-not-restored", "--yes", "--endpoints", member.ClientURL)
		require.ErrorContains(t, err, "add --latest-copy")
		cluster.runSuggestedAttest(member, "--disk-not-restored")
	}
	cluster.WriteKeys(returning[1], 1)
	require.NoError(t, absent.Start())
	cluster.RequireAcknowledgedWrites()
}

func TestAttestOfLostMembersResumesFromSurvivor(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{MemberCount: 3})
	survivor, wiped := cluster.Members[0], cluster.Members[1]
	cluster.MoveLeader(survivor)
	cluster.WriteKeys(survivor, 10)
	// The statement accepts the loss of writes that only the lost member had, so the survivor must hold them all.
	require.NoError(t, cluster.Members[2].Kill())
	cluster.WriteKeys(survivor, 1)
	require.NoError(t, wiped.Kill())
	require.NoError(t, os.RemoveAll(wiped.DataDirectory))
	require.NoError(t, wiped.Start())

	processtest.WaitUntilLogged(t, wiped.LogPath, "revctl member attest --members-lost")
	_, err := cluster.RunRevctl("member", "attest", "--disk-not-restored", "--yes", "--endpoints", wiped.ClientURL)
	require.ErrorContains(t, err, "is not waiting for that statement")
	cluster.requireWriteFails(survivor)

	cluster.runSuggestedAttest(wiped, "--members-lost")
	cluster.WriteKeys(wiped, 1)
	cluster.RequireAcknowledgedWrites(survivor, wiped)
}
