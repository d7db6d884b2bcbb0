//go:build linux

package kubeadm

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	"sigs.k8s.io/yaml"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

const (
	imageRepository = "registry.example/revstore"
	pollInterval    = 200 * time.Millisecond
	scriptTimeout   = 3 * time.Minute
)

// node has its own network, processes, /etc, /var/lib and /var/log. It has no route to any other machine.
type node struct {
	t                        *testing.T
	name, address, directory string
	// holder is the parent of the namespaces' first process. All of them end with it.
	holder *exec.Cmd
}

func startNode(t *testing.T, number int) *node {
	n := &node{t: t, name: fmt.Sprint("cp", number), address: fmt.Sprint("10.211.0.", number), directory: t.TempDir()}
	n.holder = exec.CommandContext(t.Context(), "unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc", "bash", "-ec", `
		mkdir -p var/lib/kubelet var/log bin image
		cp -a /etc . && mkdir -p etc/kubernetes/manifests etc/kubernetes/pki/etcd
		ln -s "$1" bin/revctl; ln -s "$2" image/etcd
		for path in etc var/lib var/log; do mount --bind "$path" "/$path"; done
		ip link set lo up; echo ready; while :; do sleep 1000; done`,
		"-", clustertest.BuildProgram(t, "revctl"), clustertest.BuildProgram(t, "revstore"))
	n.holder.Dir, n.holder.Stderr = n.directory, os.Stderr
	n.holder.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	output, err := n.holder.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, n.holder.Start())
	_, err = bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	var kubelet sync.WaitGroup
	for _, name := range []string{"etcd", "revstore", "kube-apiserver"} {
		kubelet.Go(func() { n.runStaticPod(name) })
	}
	t.Cleanup(func() {
		_ = n.holder.Wait() // The context has killed it.
		kubelet.Wait()
		for _, name := range []string{"etcd", "revstore", "kube-apiserver"} {
			if t.Failed() {
				t.Logf("%s on %s:\n%s", name, n.name, localcluster.ReadLogTail(filepath.Join(n.directory, name+".log"), 2<<10))
			}
		}
	})
	return n
}

func (n *node) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	namespaces := fmt.Sprintf("/proc/%d/ns/", n.holder.Process.Pid)
	command := exec.CommandContext(ctx, "nsenter", append([]string{
		"--net=" + namespaces + "net", "--mount=" + namespaces + "mnt", "--pid=" + namespaces + "pid_for_children",
	}, arguments...)...)
	command.Env = []string{
		"PATH=" + n.directory + "/bin:" + os.Getenv("PATH"), "HOME=" + n.directory, "KUBECONFIG=/etc/kubernetes/admin.conf",
	}
	command.SysProcAttr, command.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, time.Second
	return command
}

func (n *node) executeScript(script string) (string, error) {
	ctx, cancel := context.WithTimeout(n.t.Context(), scriptTimeout)
	defer cancel()
	output, err := n.newCommand(ctx, "bash", "-ec", script).CombinedOutput()
	return string(output), err
}

func (n *node) runScript(format string, values ...any) string {
	n.t.Helper()
	script := fmt.Sprintf(format, values...)
	output, err := n.executeScript(script)
	require.NoError(n.t, err, "on %s:\n%s\n%s", n.name, script, output)
	return output
}

func (n *node) readManifest(name string) string {
	content, _ := os.ReadFile(filepath.Join(n.directory, "etc/kubernetes/manifests", name+".yaml")) // It can be absent.
	return string(content)
}

// runStaticPod keeps a process and a mirror Pod in step with the manifest name, until the test ends.
func (n *node) runStaticPod(name string) {
	for ; n.t.Context().Err() == nil; time.Sleep(pollInterval) {
		var pod corev1.Pod
		manifest := n.readManifest(name)
		if yaml.Unmarshal([]byte(manifest), &pod) != nil || len(pod.Spec.Containers) == 0 {
			continue
		}
		container := pod.Spec.Containers[0]
		arguments := append([]string{}, container.Command...)
		if strings.HasPrefix(container.Image, imageRepository) {
			arguments[0] = filepath.Join(n.directory, "image", arguments[0])
		}
		script := fmt.Sprintf(`echo $$ >%[1]s/%[2]s.pid; exec "$@" >>%[1]s/%[2]s.log 2>&1`, n.directory, name)
		process := n.newCommand(n.t.Context(), append([]string{"bash", "-c", script, "-"}, arguments...)...)
		exited := make(chan bool, 1)
		go func() { exited <- process.Run() == nil }()
		for isMirrored := false; len(exited) == 0 && n.readManifest(name) == manifest; time.Sleep(pollInterval) {
			isMirrored = isMirrored || n.createMirrorPod(pod.DeepCopy(), manifest) == nil
		}
		if len(exited) == 0 {
			// kube-apiserver would wait for its watches, and a kubelet kills it after its grace period.
			_, _ = n.executeScript(fmt.Sprintf(`pid=$(cat %s/%s.pid); kill $pid
				timeout 3 tail --pid $pid -s 0.1 -f /dev/null || kill -KILL $pid`, n.directory, name))
		}
		<-exited
	}
}

func (n *node) createMirrorPod(pod *corev1.Pod, manifest string) error {
	hash := fmt.Sprintf("%x", sha256.Sum256([]byte(manifest)))
	pod.Name, pod.Spec.NodeName = pod.Name+"-"+n.name, n.name
	if pod.Annotations == nil {
		pod.Annotations = map[string]string{}
	}
	pod.Annotations["kubernetes.io/config.hash"], pod.Annotations[corev1.MirrorPodAnnotationKey] = hash, hash
	encoded, err := json.Marshal(pod)
	if err != nil {
		return err
	}
	_, err = n.executeScript(fmt.Sprintf(`kubectl="timeout 5 kubectl -n kube-system"
$kubectl delete pod %[1]s --force --ignore-not-found --wait=false
$kubectl create -f - <<'END'
%[2]s
END
$kubectl patch pod %[1]s --subresource status -p '{"status":{"phase":"Running"}}'`, pod.Name, encoded))
	return err
}
