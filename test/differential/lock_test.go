package differential

import (
	"context"
	"encoding/json"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/api/lockpb"
)

// transcript holds the outcomes of a script on one server.
type transcript []string

func (t *transcript) addOutcome(message response, err error) {
	*t = append(*t, formatOutcome(message, err))
}

// compareScript runs script on both servers, and compares the transcripts.
func (c *comparison) compareScript(script func(*testing.T, *server, *transcript)) {
	var expected, actual transcript
	script(c.t, c.etcd, &expected)
	script(c.t, c.revstore, &actual)
	require.Equal(c.t, strings.Join(expected, "\n--\n"), strings.Join(actual, "\n--\n"))
}

func (s *server) grantLeases(t *testing.T, ids ...int64) {
	for _, id := range ids {
		_, err := s.LeaseGrant(s.ctx, &pb.LeaseGrantRequest{ID: id, TTL: leaseTTLSeconds})
		require.NoError(t, err)
	}
}

func (s *server) waitForKeyCount(t *testing.T, key string, expectedCount int64) {
	require.Eventually(t, func() bool {
		found, err := s.Range(s.ctx, &pb.RangeRequest{Key: []byte(key)})
		return err == nil && found.Count == expectedCount
	}, time.Minute, 5*time.Millisecond, key)
}

// startContender runs call until it has created key, and returns a function that waits for its outcome.
func (s *server) startContender(t *testing.T, key string, call func() (response, error)) func() (response, error) {
	var message response
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		message, err = call()
	}()
	s.waitForKeyCount(t, key, 1)
	return func() (response, error) {
		<-done
		return message, err
	}
}

func TestLockService(t *testing.T) {
	compareWithAndWithoutProxy(t, func(c *comparison) { c.compareScript(runLockScript) })
}

func runLockScript(t *testing.T, s *server, outcomes *transcript) {
	locks := lockpb.NewLockClient(s.connection)
	newLockCall := func(ctx context.Context, leaseID int64) func() (response, error) {
		return func() (response, error) {
			return locks.Lock(ctx, &lockpb.LockRequest{Name: []byte("m"), Lease: leaseID})
		}
	}
	s.grantLeases(t, 0x1a, 2, 3, 4)
	outcomes.addOutcome(newLockCall(s.ctx, 99)())
	outcomes.addOutcome(newLockCall(s.ctx, 0x1a)())
	outcomes.addOutcome(newLockCall(s.ctx, 0x1a)())

	ctx, cancel := context.WithCancel(s.ctx)
	waitForCanceled := s.startContender(t, "m/2", newLockCall(ctx, 2))
	waitForExpired := s.startContender(t, "m/3", newLockCall(s.ctx, 3))
	waitForLast := s.startContender(t, "m/4", newLockCall(s.ctx, 4))
	cancel()
	outcomes.addOutcome(waitForCanceled())
	s.waitForKeyCount(t, "m/2", 0)
	outcomes.addOutcome(s.LeaseRevoke(s.ctx, &pb.LeaseRevokeRequest{ID: 3}))
	outcomes.addOutcome(locks.Unlock(s.ctx, &lockpb.UnlockRequest{Key: []byte("m/1a")}))
	outcomes.addOutcome(waitForExpired())
	outcomes.addOutcome(waitForLast())
	outcomes.addOutcome(s.Range(s.ctx, &pb.RangeRequest{Key: []byte("m"), RangeEnd: []byte("n")}))
	outcomes.addOutcome(locks.Unlock(s.ctx, &lockpb.UnlockRequest{Key: []byte("m/1a")}))
	outcomes.addOutcome(locks.Unlock(s.ctx, &lockpb.UnlockRequest{}))

	withoutLease, err := locks.Lock(s.ctx, &lockpb.LockRequest{Name: []byte("other")})
	require.NoError(t, err)
	found, err := s.Range(s.ctx, &pb.RangeRequest{Key: withoutLease.Key})
	require.NoError(t, err)
	granted, err := s.LeaseTimeToLive(s.ctx, &pb.LeaseTimeToLiveRequest{ID: found.Kvs[0].Lease})
	require.NoError(t, err)
	require.EqualValues(t, 60, granted.GrantedTTL)
}

func TestElectionService(t *testing.T) {
	compareWithAndWithoutProxy(t, func(c *comparison) { c.compareScript(runElectionScript) })
}

func newCampaignCall(s *server, leaseID int64, value string) func() (response, error) {
	request := &lockpb.CampaignRequest{Name: []byte("e"), Lease: leaseID, Value: []byte(value)}
	return func() (response, error) { return lockpb.NewElectionClient(s.connection).Campaign(s.ctx, request) }
}

func runElectionScript(t *testing.T, s *server, outcomes *transcript) {
	elections, name := lockpb.NewElectionClient(s.connection), &lockpb.LeaderRequest{Name: []byte("e")}
	s.grantLeases(t, 1, 2)
	outcomes.addOutcome(elections.Leader(s.ctx, name))
	outcomes.addOutcome(elections.Proclaim(s.ctx, &lockpb.ProclaimRequest{}))
	outcomes.addOutcome(elections.Resign(s.ctx, &lockpb.ResignRequest{}))
	outcomes.addOutcome(newCampaignCall(s, 99, "absent")())

	observer, err := elections.Observe(s.ctx, name)
	require.NoError(t, err)
	elected, err := newCampaignCall(s, 1, "first")()
	outcomes.addOutcome(elected, err)
	outcomes.addOutcome(observer.Recv())
	outcomes.addOutcome(newCampaignCall(s, 1, "repeated")())
	outcomes.addOutcome(observer.Recv())
	waitForSecond := s.startContender(t, "e/2", newCampaignCall(s, 2, "second"))

	leader := elected.(*lockpb.CampaignResponse).Leader
	outcomes.addOutcome(elections.Proclaim(s.ctx, &lockpb.ProclaimRequest{Leader: leader, Value: []byte("proclaimed")}))
	outcomes.addOutcome(observer.Recv())
	outcomes.addOutcome(elections.Leader(s.ctx, name))
	outcomes.addOutcome(elections.Resign(s.ctx, &lockpb.ResignRequest{Leader: leader}))
	outcomes.addOutcome(waitForSecond())
	outcomes.addOutcome(observer.Recv())
	outcomes.addOutcome(elections.Proclaim(s.ctx, &lockpb.ProclaimRequest{Leader: leader, Value: []byte("late")}))
	outcomes.addOutcome(elections.Resign(s.ctx, &lockpb.ResignRequest{Leader: leader}))
	outcomes.addOutcome(elections.Leader(s.ctx, name))
}

// etcd reports such a candidate as elected.
func TestCampaignFailsIfLeaseEndsWhileWaiting(t *testing.T) {
	t.Parallel()
	s := startComparison(t, 0, 1, 0, false).revstore
	s.grantLeases(t, 1, 2)
	_, err := newCampaignCall(s, 1, "first")()
	require.NoError(t, err)
	waitForSecond := s.startContender(t, "e/2", newCampaignCall(s, 2, "second"))
	for _, id := range []int64{2, 1} {
		_, err = s.LeaseRevoke(s.ctx, &pb.LeaseRevokeRequest{ID: id})
		require.NoError(t, err)
	}
	_, err = waitForSecond()
	require.ErrorContains(t, err, "mutex: session is expired")
}

var variableJSONPattern = regexp.MustCompile(`\s|"(cluster_id|member_id|raft_term)":\s*"\d+",?`)

// postJSON returns the status and the first JSON value of the response, without the cluster's identity.
func (s *server) postJSON(t *testing.T, path, body, token string) string {
	request, err := http.NewRequestWithContext(s.ctx, http.MethodPost, s.url+path, strings.NewReader(body))
	require.NoError(t, err)
	if token != "" {
		request.Header.Set("Authorization", token)
	}
	received, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer received.Body.Close()
	var value json.RawMessage
	require.NoError(t, json.NewDecoder(received.Body).Decode(&value))
	return received.Status + variableJSONPattern.ReplaceAllString(string(value), "")
}

func TestLockAndElectionOverGateway(t *testing.T) {
	const leader = `"leader": {"name": "ZQ==", "key": "ZS8x", "rev": "4", "lease": "1"}`
	compareWithAndWithoutProxy(t, func(c *comparison) {
		c.compareScript(func(t *testing.T, s *server, outcomes *transcript) {
			s.grantLeases(t, 1)
			for _, call := range [][2]string{
				{"lock/lock", `{"name": "bQ==", "lease": 99}`},
				{"lock/lock", `{"name": "bQ==", "lease": 1}`},
				{"lock/unlock", `{"key": "bS8x"}`},
				{"election/leader", `{"name": "ZQ=="}`},
				{"election/campaign", `{"name": "ZQ==", "lease": "1", "value": "YQ=="}`},
				{"election/proclaim", `{"value": "Yg==", ` + leader + `}`},
				{"election/leader", `{"name": "ZQ=="}`},
				{"election/observe", `{"name": "ZQ=="}`},
				{"election/resign", `{` + leader + `}`},
				{"election/resign", ``},
			} {
				*outcomes = append(*outcomes, s.postJSON(t, "/v3/"+call[0], call[1], ""))
			}
		})
	})
}
