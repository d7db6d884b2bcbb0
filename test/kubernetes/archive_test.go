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

// startArchiver archives to the directory "archive", and returns once that has a point.
func (o *operator) startArchiver() (killArchiver func()) {
	archiver := exec.Command(clustertest.BuildProgram(o.t, "revctl"),
		"archive", "run", "--to=archive", "--allow-unencrypted", "--interval=100ms", "--dial-timeout=1m")
	archiver.Dir, archiver.Env = o.plane.directory, o.plane.environment
	require.NoError(o.t, archiver.Start())
	killArchiver = sync.OnceFunc(func() {
		_ = archiver.Process.Kill() // waitUntilArchived fails if it has ended early.
		_ = archiver.Wait()
	})
	o.t.Cleanup(killArchiver)
	o.waitUntilArchived("1")
	return killArchiver
}

func (o *operator) waitUntilArchived(revision string) {
	o.waitForOutput(`revctl archive status archive -o json | `+
		`awk -F '[:,]' '/^  "revision"/ { print ($2 >= `+revision+`) }'`, "1")
}

// testArchivedDeletion undeletes a Namespace that is older than the archive, and whose deletion has left the window.
func testArchivedDeletion(o *operator) {
	o.createDeployment()
	o.runScript("kubectl create secret generic db -n $NS --from-literal=password=old")
	o.startArchiver()
	o.applyManifest(formatService("web", 30078, "10.96.7.8"))
	o.runScript(`kubectl patch secret/db -n $NS -p '{"stringData": {"password": "new"}}'`)
	const objects = "namespace/$NS deployment/web secret/db service/web"
	const template = "{.items[*].metadata.uid}{.items[*].data}"
	expected := o.getField(objects, template)
	o.runScript("kubectl delete namespace/$NS")
	revision := o.getRevision()
	o.waitUntilArchived(revision)
	o.runScript("revctl purge --revision " + revision + " --yes --wait 0")
	o.requireFailure("revctl undelete namespace/$NS --yes", "not found")

	require.Regexp(o.t, `(?s)delete.*update.*data\.password.*create`,
		o.runScript("revctl history secret/db -n $NS --archive archive"))
	o.runScript("revctl undelete namespace/$NS --archive archive --yes")
	o.waitForOutput(formatFieldQuery(objects, template)+" | sed -E 's/"+uidSuffixPattern.String()+"//g'",
		trimUIDSuffixes(expected))
	o.waitForOutput(podImagesQuery, "web:1 web:1")
}

func TestAPIServerResumesFromArchiveAfterLossOfAllMembers(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, localcluster.Config{MemberCount: 3, TLS: true})
	o := &operator{t: t, plane: startAPIServer(t, cluster), namespace: "shop"}
	ctx, cancel := context.WithCancel(t.Context())
	var background sync.WaitGroup
	killArchiver := o.startArchiver()
	stopBackground := func() {
		cancel()
		killArchiver()
		background.Wait()
	}
	defer stopBackground()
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
	o.runScript("kubectl create namespace $NS && kubectl create configmap settings -n $NS --from-literal color=red")
	expected := o.runScript("kubectl get configmap/settings -n $NS -o json")
	o.waitUntilArchived(o.getField("configmap/settings", "{.metadata.resourceVersion}"))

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
