package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func (c *testCluster) runRevctl(arguments ...string) (string, error) {
	command := exec.CommandContext(c.ctx, clustertest.BuildProgram(c.t, "revctl"), arguments...)
	output, err := command.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("revctl %q: %w: %s", arguments, err, output)
	}
	return string(output), err
}

// runSuggestedAttest waits until "revctl status" suggests statement for member, and runs the command that it prints.
func (c *testCluster) runSuggestedAttest(member *localcluster.Member, statement string) {
	c.t.Helper()
	pattern := regexp.MustCompile(`(?m)run: revctl (member attest ` + statement + ` --endpoints ` + regexp.QuoteMeta(member.ClientURL) + `)$`)
	waitUntilSucceeds(c.t, func() error {
		output, _ := c.runRevctl("status", "--endpoints", member.ClientURL) // It fails without a leader.
		match := pattern.FindStringSubmatch(output)
		if match == nil {
			return fmt.Errorf("status does not match %s:\n%s", pattern, output)
		}
		_, err := c.runRevctl(append(strings.Fields(match[1]), "--yes")...)
		return err
	})
}

func (c *testCluster) requireWriteFails(member *localcluster.Member) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	require.Error(c.t, c.putNewKey(ctx, c.newClient(member)))
}

// A copied directory is unverified, like any directory after a power loss.
func TestAttestOfIntactDisksResumesBareMajority(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{MemberCount: 3})
	returning, absent := cluster.members[:2], cluster.members[2]
	cluster.writeKeys(returning[0], 10)
	cluster.applyToEach((*localcluster.Member).Kill, cluster.members...)
	for _, member := range returning {
		currentCopy := t.TempDir()
		copyDirectory(t, member.DataDirectory, currentCopy)
		diskFaults["copied back"](t, member.DataDirectory, currentCopy)
	}
	cluster.applyToEach(startMember, returning...)

	for _, member := range returning {
		cluster.requireWriteFails(member)
		cluster.runSuggestedAttest(member, "--disk-not-restored")
	}
	cluster.writeKeys(returning[1], 1)
	require.NoError(t, absent.Start())
	cluster.requireAcknowledgedWrites()
}

func TestAttestOfLostMembersResumesFromSurvivor(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{MemberCount: 3})
	survivor, wiped := cluster.members[0], cluster.members[1]
	cluster.moveLeader(survivor)
	cluster.writeKeys(survivor, 10)
	// The statement accepts the loss of writes that only the lost member had, so the survivor must hold them all.
	require.NoError(t, cluster.members[2].Kill())
	cluster.writeKeys(survivor, 1)
	require.NoError(t, wiped.Kill())
	require.NoError(t, os.RemoveAll(wiped.DataDirectory))
	require.NoError(t, wiped.Start())

	waitUntilLogged(t, wiped.LogPath, "revctl member attest --members-lost")
	_, err := cluster.runRevctl("member", "attest", "--disk-not-restored", "--yes", "--endpoints", wiped.ClientURL)
	require.ErrorContains(t, err, "is not waiting for that statement")
	cluster.requireWriteFails(survivor)

	cluster.runSuggestedAttest(wiped, "--members-lost")
	cluster.writeKeys(wiped, 1)
	cluster.requireAcknowledgedWrites(survivor, wiped)
}
