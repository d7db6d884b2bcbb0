package kubernetes

import (
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func TestAPIServerResumesFromArchiveAfterLossOfAllMembers(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, localcluster.Config{MemberCount: 3, TLS: true})
	o := &operator{t: t, plane: startAPIServer(t, cluster), namespace: "shop"}
	ctx, cancel := context.WithCancel(t.Context())
	var background sync.WaitGroup
	stopBackground := func() {
		cancel()
		background.Wait()
	}
	defer stopBackground()
	archiver := exec.CommandContext(ctx, clustertest.BuildProgram(t, "revctl"),
		"archive", "run", "--to=archive", "--allow-unencrypted", "--interval=100ms", "--dial-timeout=1m")
	archiver.Dir, archiver.Env = o.plane.directory, o.plane.environment
	background.Go(func() { _ = archiver.Run() }) // It is killed.
	writer := clustertest.NewClient(t, cluster)
	background.Go(func() {
		for index := 0; ctx.Err() == nil; index++ {
			_, _ = writer.Put(
				ctx,
				fmt.Sprint("/load/", index%100),
				fmt.Sprint(index),
			) // It fails once the members are gone.
		}
	})
	const waitForPoint = "revctl archive status archive -o json | " +
		"awk -F '[:,]' '/^  \"revision\"/ { print ($2 >= %s) }'"
	o.waitForOutput(fmt.Sprintf(waitForPoint, "1"), "1")
	o.runScript("kubectl create namespace $NS && kubectl create configmap settings -n $NS --from-literal color=red")
	expected := o.runScript("kubectl get configmap/settings -n $NS -o json")
	o.waitForOutput(fmt.Sprintf(waitForPoint, o.getField("configmap/settings", "{.metadata.resourceVersion}")), "1")

	for _, member := range cluster.GetMembers() {
		require.NoError(t, member.Wipe())
	}
	stopBackground()
	command := "revctl snapshot restore --archive archive --data-dir DIR"
	for _, member := range cluster.GetMembers() {
		output := o.runScript(strings.Replace(command, "DIR", member.DataDirectory, 1))
		if printed := regexp.MustCompile(`revctl .* DIR`).FindString(output); printed != "" {
			command = printed
		}
		require.NoError(t, member.Start())
	}

	o.waitForOutput("kubectl get configmap/settings -n $NS -o json", expected)
	o.runScript("kubectl create configmap later -n $NS")
	// The watch cache answers this list, so it has recovered too.
	o.waitForOutput(
		`kubectl get --raw "/api/v1/namespaces/$NS/configmaps?resourceVersion=0" | grep -o '"name":"[a-z]*"'`,
		"\"name\":\"later\"\n\"name\":\"settings\"",
	)
}
