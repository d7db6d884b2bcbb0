package bootstrap_test

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/bootstrap"
)

// requireWait requires that m neither founds nor joins a cluster.
func (m *testMember) requireWait(t *testing.T, duration time.Duration) {
	_, err := m.establishIdentity(t, duration)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestSingleFounderConsumesFoundingFile(t *testing.T) {
	t.Parallel()
	member := newMembers(t, 1)[0]
	var log bytes.Buffer
	member.config.NeedsFoundingFile, member.config.Logger = true, slog.New(slog.NewTextHandler(&log, nil))
	require.NoError(t, member.restart())
	path := filepath.Join(member.path, bootstrap.FoundingFileName)
	member.requireWait(t, 3*time.Second)
	require.Contains(t, log.String(), "touch '"+path+"'")

	require.NoError(t, os.WriteFile(path, nil, 0o600))
	founded := establishAll(t, member)[0]
	require.NoFileExists(t, path)
	require.NoError(t, member.restart())
	require.Equal(t, founded.Cluster, establishAll(t, member)[0].Cluster)

	member.eraseDirectory(t)
	member.requireWait(t, 100*time.Millisecond)

	member.eraseDirectory(t)
	require.NoError(t, seedMember(member, "backup"))
	require.True(t, establishAll(t, member)[0].IsFounder)
}

func TestWaitingMemberJoinsContactThatListsIt(t *testing.T) {
	t.Parallel()
	unrelated := newMembers(t, 1)[0]
	establishAll(t, unrelated)
	for name, otherPeers := range map[string][]bootstrap.Peer{
		"lists only itself":   nil,
		"lists removed peers": {{Name: "removed", URLs: []string{"http://127.0.0.1:0"}}},
	} {
		t.Run(name, func(t *testing.T) {
			members := newMembers(t, 2)
			wiped, original := members[0], establishAll(t, members...)[0]
			wiped.config.NeedsFoundingFile, wiped.config.Peers = true, append([]bootstrap.Peer{wiped.config.Self}, otherPeers...)
			wiped.eraseDirectory(t)
			wiped.agent.Load().RecordContact(unrelated.config.Self.URLs)
			wiped.requireWait(t, 200*time.Millisecond)

			wiped.agent.Load().RecordContact(members[1].config.Self.URLs)
			rejoined := establishAll(t, wiped)[0]
			require.Equal(t, original.MemberID, rejoined.MemberID)
			require.False(t, rejoined.IsFounder)
		})
	}
}

// Empty founders that an old cluster lists may be its wiped members, so only another token separates them from it.
func TestFoundersJoinContactOnlyIfTokenMatches(t *testing.T) {
	t.Parallel()
	for token, isJoinExpected := range map[string]bool{bootstrap.DefaultToken: true, "new": false} {
		t.Run(token, func(t *testing.T) {
			members := newMembers(t, 3)
			founders, original := members[:2], establishAll(t, members...)[0]
			for _, founder := range founders {
				founder.config.Token, founder.config.Peers = token, founder.config.Peers[:2]
				founder.eraseDirectory(t)
			}
			founders[0].agent.Load().RecordContact(members[2].config.Self.URLs)
			if isJoinExpected {
				establishAll(t, founders[0])
			} else {
				founders[0].requireWait(t, 200*time.Millisecond)
			}
			for _, identity := range establishAll(t, founders...) {
				require.Equal(t, isJoinExpected, identity.Cluster.ID == original.Cluster.ID)
			}
		})
	}
}
