package client_test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// startExampleCluster builds and starts one member. Examples have no testing.TB, which clustertest needs.
func startExampleCluster() (endpoints []string, stopCluster func()) {
	directory, err := os.MkdirTemp("", "revstore-example")
	checkError(err)
	binary := filepath.Join(directory, "revstore")
	checkError(exec.Command("go", "build", "-buildvcs=false", "-o", binary, "../cmd/revstore").Run())
	ctx, cancel := context.WithTimeout(context.Background(), clustertest.Timeout)
	defer cancel()
	cluster, err := localcluster.Start(ctx, localcluster.Config{Binary: binary, MemberCount: 1, Directory: directory})
	checkError(err)
	return cluster.GetEndpoints(), func() { checkError(errors.Join(cluster.Close(), os.RemoveAll(directory))) }
}
