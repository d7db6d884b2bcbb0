package main

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/voskar-cloud/revstore/internal/localcluster"
)

//go:embed sample.yaml
var sampleApplication string

// checkKubernetesPrograms fails before anything is started if PATH lacks a program.
func checkKubernetesPrograms() error {
	for _, program := range localcluster.ControlPlanePrograms {
		if _, err := exec.LookPath(program); err != nil {
			return fmt.Errorf("--kubernetes needs %s: %w\nThey are in Kubernetes' server archive, and in conda-forge's "+
				"kubernetes-server and kubernetes-client", strings.Join(localcluster.ControlPlanePrograms, ", "), err)
		}
	}
	return nil
}

// startDevKubernetes starts a control plane, and installs the sample application unless an earlier run in directory
// has done so. The caller must close the result, also after an error.
func startDevKubernetes(
	ctx context.Context,
	cluster *localcluster.Cluster,
	directory string,
) (*localcluster.ControlPlane, error) {
	directory, err := filepath.Abs(filepath.Join(directory, "kubernetes"))
	if err == nil {
		err = os.MkdirAll(directory, 0o700)
	}
	if err != nil {
		return nil, err
	}
	plane, err := cluster.PrepareControlPlane(directory)
	if err == nil {
		err = plane.StartAPIServer(ctx)
	}
	if err == nil {
		// The Lease of an earlier run would delay the controllers by 15 s.
		err = plane.RunKubectl(ctx, nil, "delete", "-n", "kube-system", "lease/kube-controller-manager",
			"--ignore-not-found")
	}
	if err == nil {
		err = plane.StartControllers(ctx)
	}
	if err != nil {
		return plane, err
	}
	samplePath := filepath.Join(directory, "sample.yaml")
	if _, err := os.Stat(samplePath); !errors.Is(err, fs.ErrNotExist) {
		return plane, err
	}
	if err := plane.RunKubectl(ctx, strings.NewReader(sampleApplication), "apply", "-f", "-"); err != nil {
		return plane, err
	}
	return plane, os.WriteFile(samplePath, []byte(sampleApplication), 0o600)
}

func printDevKubernetes(output io.Writer, plane *localcluster.ControlPlane) {
	fmt.Fprintf(output, `Kubernetes is ready, with a sample application in the namespace shop.
Pods stay Pending without a kubelet. Try, in another terminal:

  export KUBECONFIG='%s' REVCTL_ENDPOINTS=%s
  kubectl set image deployment/web web=web:broken -n shop
  revctl changes -n shop
  revctl revert deployment/web -n shop
`, strings.ReplaceAll(plane.Kubeconfig, "'", `'\''`), strings.Join(plane.StoreEndpoints, ","))
}
