package member

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

func waitForMetric(t *testing.T, member *localcluster.Member, expectedLine string) {
	processtest.WaitUntilSucceeds(t, func() error {
		metrics, err := processtest.FetchURL(http.DefaultClient, member.MetricsURL+"/metrics")
		if err == nil && !strings.Contains(metrics, "\n"+expectedLine+"\n") {
			err = fmt.Errorf("the metrics of %s lack %q", member.Name, expectedLine)
		}
		return err
	})
}

// The test is not parallel, because members that are all short of processors do not judge each other.
func TestThrottledPreferredLeaderIsReplacedAndReturns(t *testing.T) {
	c := startCluster(t, localcluster.Config{MemberCount: 3})
	preferred := c.Members[0]
	require.NoError(t, preferred.Stop())
	require.NoError(t, preferred.Start("--leader-priority=1"))
	waitForMetric(t, preferred, "etcd_server_is_leader 1")

	stopThrottle := localcluster.ThrottleMembers(5, preferred)
	defer stopThrottle()
	waitForMetric(t, preferred, "etcd_server_is_leader 0")
	processtest.WaitUntilSucceeds(t, func() error {
		output, err := c.RunRevctl("status", "--endpoints", c.Members[1].ClientURL)
		if err == nil && !strings.Contains(output, "slow (cpu): its process is paused") {
			err = fmt.Errorf("the status names no slow member:\n%s", output)
		}
		return err
	})
	waitForMetric(t, preferred, `revstore_member_slow{cause="cpu"} 1`)
	c.WriteKeys(preferred, 3)

	stopThrottle()
	waitForMetric(t, preferred, "etcd_server_is_leader 1")
	c.RequireAcknowledgedWrites()
}
