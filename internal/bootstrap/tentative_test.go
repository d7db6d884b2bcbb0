package bootstrap_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestOnlyTentativeIDFollowsNewerMemberList(t *testing.T) {
	const successorID, peerIndex = 77, 10
	for name, test := range map[string]struct {
		indexAtStart, indexAtCheck, indexAtStop uint64
		isConfirmed, isStopped, isReplaced      bool
		// isPending means that the peer's log has an unapplied addition of the tentative id.
		isPending bool
		// isMoved means that the peer lists the tentative id at another peer URL.
		isMoved   bool
		isAdopted bool
	}{
		"no state":                    {isStopped: true, isReplaced: true},
		"state from before the list":  {indexAtCheck: 5, indexAtStop: 5, isStopped: true, isReplaced: true},
		"state from after the list":   {indexAtCheck: 15, indexAtStop: 15},
		"list overtaken during stop":  {indexAtStop: 15, isStopped: true},
		"confirmed by a leader":       {indexAtCheck: 5, indexAtStop: 5, isConfirmed: true},
		"id at another peer URL":      {isMoved: true, isAdopted: true, isStopped: true, isReplaced: true},
		"own id at another peer URL":  {isMoved: true},
		"adopted and confirmed":       {isAdopted: true, isConfirmed: true},
		"addition still pending":      {isPending: true},
		"state from an earlier start": {indexAtStart: 5, indexAtCheck: 5, indexAtStop: 5},
	} {
		t.Run(name, func(t *testing.T) {
			members := newMembers(t, 2)
			member, original := members[0], establishAll(t, members...)[0]
			newerList := []*pb.Member{{ID: successorID, PeerURLs: member.config.Self.URLs}, original.Members[1]}
			if test.isMoved {
				newerList = append(newerList, &pb.Member{ID: original.MemberID, PeerURLs: newMembers(t, 1)[0].config.Self.URLs})
			}
			peerReplica := &testReplica{applied: newerList, appliedIndex: peerIndex}
			if test.isPending {
				peerReplica.pending = original.Members
			}
			require.NoError(t, members[1].agent.Load().RecordStart(peerReplica))

			// Format version 1 does not tell whether an id is tentative.
			payload := fmt.Sprintf(`{"version":1,"isAdopted":%t,"identity":{"cluster":{"id":"%d"},"memberID":"%d","name":"node0"}}`,
				test.isAdopted, original.Cluster.ID, original.MemberID)
			identityPath := filepath.Join(member.path, "identity")
			require.NoError(t, os.WriteFile(identityPath, fmt.Appendf(nil, "%s\n%x\n", payload, sha256.Sum256([]byte(payload))), 0o600))
			require.NoError(t, member.restart())
			establishAll(t, member)
			agent, replica := member.agent.Load(), &testReplica{applied: original.Members, appliedIndex: test.indexAtStart}
			require.NoError(t, agent.RecordStart(replica))

			replica.appliedIndex, replica.isConfirmed = test.indexAtCheck, test.isConfirmed
			require.Equal(t, !test.isStopped, agent.CheckIdentity(t.Context()))
			isTentative := test.indexAtStart == 0 && !test.isConfirmed
			require.Equal(t, isTentative, readGauge(t, member, "revstore_member_id_tentative") == 1)
			require.Equal(t, isTentative && test.isAdopted, agent.GetTentativeIndex() > 0)
			content, err := os.ReadFile(identityPath)
			require.NoError(t, err)
			require.Equal(t, !isTentative, bytes.HasPrefix(content, []byte(`{"version":1,`)))

			replica.appliedIndex = test.indexAtStop
			shouldReopen, err := agent.RecordStop(t.Context(), false)
			require.NoError(t, err)
			require.Equal(t, test.isStopped, shouldReopen)
			require.Equal(t, test.isReplaced, establishAll(t, member)[0].MemberID == successorID)
		})
	}
}
